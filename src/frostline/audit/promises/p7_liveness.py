"""Checking promise 7: 99% of the readings seal in time.

The deadline depends on how many motes of the roster are silent, in two *tiers*: 90 minutes and 3 hours. A
reading that fits neither tier, because too many were silent or its source was cut off, joins the *backlog*.
That has a deadline of its own once sealing is possible again.

A *neck* is a bottleneck of the mesh. It *binds* in an hour in which its load is too high, and then excuses a
delay.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

import math
from collections import Counter, defaultdict
from functools import cache, cached_property
from itertools import groupby
from typing import NamedTuple

import numpy as np

from frostline.audit.history import History
from frostline.audit.necks import Neck, binding_necks, lasting_split
from frostline.audit.promises.base import Checker
from frostline.audit.promises.p7_roll_calls import check_roll_calls
from frostline.audit.promises.p7_urgent import check_surges, check_urgent
from frostline.audit.record import LedgerRow
from frostline.mote.protocols import DEFAULT_PROTOCOL

PACED_MOTES = 3_000  # beyond this the promise sets no pace
PERCENT_IN_TIME = 99
_BACKLOG_HOURS = 6


class Tier(NamedTuple):
    """A deadline for sealing, which applies while at most so many motes are silent."""

    figure: str
    hours: float
    silent_sixths: int  # of a quorum


FAST_TIER = Tier("90_minutes", 1.5, 1)
SLOW_TIER = Tier("3_hours", 3, 4)


class Liveness(Checker):
    """Checks the ledger's seal times against promise 7: the tiers, backlogs and bottlenecks."""

    promise = "7"
    title = "Sealing goes on"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self.judged: set[LedgerRow] = set()  # the readings that `conclude` held to a deadline

    def conclude(self) -> None:
        survey = self.record.survey
        finding = self.finding
        finding.figures.update(most_silent=max(self.history.silent), silent_at_end=self.history.silent[-1])
        stopped = {mote for fault, _ in self.history.stoppages for mote in fault.motes}
        finding.figures["motes_excused_for_a_stopped_clock"] = len(stopped)
        sealed = [row.at for row in self.record.ledger if row.sealed_at < math.inf]
        finding.figures["newest_sealed_hour"] = max(sealed, default=0)
        if survey.deployed > PACED_MOTES:
            margins = [self._check_any_seal()]
        elif survey.protocol == DEFAULT_PROTOCOL:
            margins = [self._check_tier(FAST_TIER), self._check_tier(SLOW_TIER), self._check_backlogs()]
            margins.append(check_urgent(self.history, finding))
            margins.append(check_surges(self.history, finding))
            margins.append(check_roll_calls(self.history, finding, self._necks))
        else:
            margins = [self._check_tier(FAST_TIER)]
        self._check_necks_pass_some()
        finding.margin = "; ".join(filter(None, margins))
        finding.notes += [f"hour {neck.hour}: {neck.description}" for neck in self._necks]
        finding.notes += filter(None, [lasting_split(self.history)])

    @cached_property
    def _necks(self) -> list[Neck]:
        return binding_necks(self.history, self.jobs)

    @cached_property
    def _load(self) -> Counter[int]:
        """The readings offered in each hour to motes that were up."""
        history = self.history
        offered = (row for row in self.record.ledger if history.up[history.interval_at(row.at), row.mote])
        return Counter(int(row.at) for row in offered)

    def _is_quiet(self, tier: Tier, silent: int) -> bool:
        return 6 * silent <= tier.silent_sixths * self.record.survey.quorum

    def _is_in(self, tier: Tier, row: LedgerRow) -> bool:
        history = self.history
        deadline = row.at + tier.hours
        return (
            deadline <= self.record.hours
            and self._is_quiet(tier, max(history.may_be_silent[history.intervals(row.at, deadline)]))
            and history.stays(history.settled, row.mote, row.at, deadline)
            and not history.may_have_lost(row.mote, row.at, deadline)
        )

    def _tally(self, deadlines: list[tuple[LedgerRow, float]]) -> tuple[int, int, list[LedgerRow]]:
        """Count the readings that were due by these deadlines and those that missed them, and list the late
        ones.

        The list begins with the worst hour. Of an hour with more than k readings, only k are due. A delay
        that a bottleneck excuses is left out.
        """
        offered: Counter[int] = Counter()
        late: dict[int, list[LedgerRow]] = defaultdict(list)
        for row, deadline in deadlines:
            is_late = row.sealed_at > deadline
            if is_late and self._is_excused_by_a_neck(row, deadline):
                self.finding.count("delays_excused_by_a_neck")
                continue
            self.judged.add(row)
            offered[int(row.at)] += 1
            if is_late:
                late[int(row.at)].append(row)
        k = self.record.survey.readings_per_hour
        owed = {hour: count * k // max(k, self._load[hour]) for hour, count in offered.items()}
        missed = {hour: max(0, owed[hour] - offered[hour] + len(late[hour])) for hour in offered}
        worst_first = sorted(missed, key=lambda hour: -missed[hour])
        return sum(owed.values()), sum(missed.values()), [row for hour in worst_first for row in late[hour]]

    def _is_excused_by_a_neck(self, row: LedgerRow, deadline: float) -> bool:
        """Whether a reading's delay is excused by a bottleneck that was at its capacity.

        Such a reading counts as backlog from the end of that hour, and must meet a backlog's deadline
        instead.
        """
        due = deadline
        is_held = False
        for neck in self._necks:
            if row.at - 1 < neck.hour < due:
                freed = neck.hour + 1
                is_held = True
                due = max(due, freed + max(_BACKLOG_HOURS, 2 * (freed - row.at)))
        return is_held and (
            row.sealed_at <= due
            or row.outcome != "accepted"
            or due > row.at + self.record.survey.window_hours
            or not self._is_in(SLOW_TIER._replace(hours=due - row.at), row)
        )

    def _check_necks_pass_some(self) -> None:
        """Check that while a bottleneck binds, at least a third of its capacity seals, or k an hour if that
        is less.
        """
        history = self.history
        record = self.record
        tiers = (FAST_TIER, SLOW_TIER) if record.survey.protocol == DEFAULT_PROTOCOL else (FAST_TIER,)

        def due(neck: Neck) -> float | None:
            for tier in tiers:
                deadline = neck.hour + 1 + tier.hours
                silent = max(history.may_be_silent[history.intervals(neck.hour, deadline)])
                if deadline <= record.hours and self._is_quiet(tier, silent):
                    return deadline
            return None

        judged = [(neck, deadline) for neck in self._necks if (deadline := due(neck))]
        for _, group in groupby(enumerate(judged), lambda entry: entry[1][0].hour - entry[0]):
            necks, deadlines = zip(*(entry for _, entry in group), strict=True)
            owed = sum(min(neck.capacity / 3, record.survey.readings_per_hour) for neck in necks)
            sealed = sum(necks[0].hour <= row.sealed_at <= max(deadlines) for row in record.ledger)
            if sealed < owed:
                hours = f"hours {necks[0].hour} to {necks[-1].hour}"
                self.finding.breach(
                    f"under a third of a neck's capacity sealed in {hours}", [f"{sealed:,} of {owed:,.0f}"]
                )

    def _check_tier(self, tier: Tier) -> str:
        rows = [row for row in self.record.ledger if self._is_in(tier, row)]
        owed, missed, late = self._tally([(row, row.at + tier.hours) for row in rows])
        if not owed:
            return ""
        self.finding.figures |= {f"owed_in_{tier.figure}": owed, f"sealed_in_{tier.figure}": owed - missed}
        summary = f"{1 - missed / owed:.2%} of {owed:,} within {tier.figure.replace('_', ' ')}"
        if 100 * (owed - missed) < PERCENT_IN_TIME * owed:
            hours = ", ".join(
                f"{count} of hour {hour}"
                for hour, count in Counter(int(row.at) for row in late).most_common(4)
            )
            self.finding.breach(
                f"only {summary} (late: {hours}){self._cause_of(late)}", [_fate(row) for row in late]
            )
        return summary

    def _cause_of(self, late: list[LedgerRow]) -> str:
        """A phrase on how many of the late readings waited because most of the roster was out of reach, or
        "".

        That is no excuse, but it tells the delays that safety demands from the others.
        """
        waited = sum(map(self._has_waited_for_a_majority, late))
        return f", and {waited:,} of the {len(late):,} late ones had no majority (S8)" if waited else ""

    def _has_waited_for_a_majority(self, row: LedgerRow) -> bool:
        """Whether the reading was late only because most of the roster was out of reach, and sealed in time
        after that.
        """
        due, has_waited = row.at + SLOW_TIER.hours, False
        for since, until in self.history.without_a_majority:
            if since < due and row.at < until:
                due, has_waited = until + max(_BACKLOG_HOURS, 2 * (until - since)), True
        is_owed = due < row.at + self.record.survey.window_hours
        is_owed &= row.outcome == "accepted" and self._is_in(SLOW_TIER._replace(hours=due - row.at), row)
        return has_waited and (row.sealed_at <= due or not is_owed)

    def _check_backlogs(self) -> str:
        deadlines = self._backlog_deadlines()
        owed, missed, late = self._tally(deadlines)
        if not owed:
            return ""
        self.finding.figures |= {"owed_in_backlogs": owed, "sealed_in_backlogs": owed - missed}
        if missed:
            due = dict(deadlines)
            self.finding.breach(
                f"a backlog is late{self._cause_of(late)}",
                [f"{_fate(row)}, due by {due[row]:.3f}" for row in late],
            )
        return f"{owed - missed:,} of {owed:,} in backlogs on time"

    def _backlog_deadlines(self) -> list[tuple[LedgerRow, float]]:
        history = self.history
        quiet = np.array([self._is_quiet(SLOW_TIER, silent) for silent in history.may_be_silent])

        @cache
        def clear_stretches(mote: int) -> list[tuple[float, float]]:
            return history.stretches(quiet & history.settled[:, mote])

        backlogs = defaultdict(list)
        for row in self.record.ledger:
            if row.outcome == "accepted" and not self._is_in(SLOW_TIER, row):
                for healed, until in clear_stretches(row.mote):
                    if row.at < healed < row.sealed_at and not self._is_gone(row, healed):
                        backlogs[healed].append((row, until))
        deadlines: dict[LedgerRow, float] = {}
        for healed, waiting in sorted(backlogs.items()):
            wait_hours = healed - min(row.at for row, _ in waiting)
            deadline = healed + max(_BACKLOG_HOURS, 2 * wait_hours)
            for row, until in waiting:
                window_end = row.at + self.record.survey.window_hours
                if (
                    deadline <= min(until, self.record.hours, window_end)
                    and history.stays(history.up, row.mote, row.at, healed)
                    and not history.may_have_lost(row.mote, row.at, deadline)
                ):
                    deadlines.setdefault(row, deadline)
        return list(deadlines.items())

    def _is_gone(self, row: LedgerRow, by: float) -> bool:
        """Whether by that hour the reading has left the window or was lost with its source's flash."""
        is_lost = row.sealed_at == math.inf and self.history.may_have_lost(row.mote, row.at, by)
        return is_lost or row.at + self.record.survey.window_hours <= by

    def _check_any_seal(self) -> str:
        rows = [row for row in self.record.ledger if self._is_in(SLOW_TIER, row)]
        sealed = sum(row.sealed_at < math.inf for row in rows)
        if rows and not sealed and not self._necks:
            self.finding.breach("nothing sealed", [_fate(row) for row in rows])
        if not rows:
            return ""
        if sealed:
            self._check_no_stop(rows)
        in_time = sum(row.sealed_at <= row.at + SLOW_TIER.hours for row in rows) / len(rows)
        return f"{in_time:.2%} of {len(rows):,} within 3 hours, though no pace is promised at this size"

    def _check_no_stop(self, rows: list[LedgerRow]) -> None:
        """Check that sealing did not stop for good: hardly any readings may be left waiting after the run's
        last seal.
        """
        last_seal = max(row.sealed_at for row in self.record.ledger if row.sealed_at < math.inf)
        tier = SLOW_TIER if self.record.survey.protocol == DEFAULT_PROTOCOL else FAST_TIER
        patient = tier._replace(hours=_BACKLOG_HOURS)
        stuck = [_fate(row) for row in rows if row.at > last_seal and self._is_in(patient, row)]
        is_excused = any(neck.hour + 1 > last_seal for neck in self._necks)
        if not is_excused and 100 * (len(rows) - len(stuck)) < PERCENT_IN_TIME * len(rows):
            self.finding.breach(f"nothing sealed after hour {last_seal:.3f}", stuck)


def _fate(row: LedgerRow) -> str:
    fate = f"sealed at {row.sealed_at:.3f}" if row.sealed_at < math.inf else "never sealed"
    return f"mote {row.mote}'s reading of hour {row.at:.3f}, {row.outcome}, {fate}"
