"""Promise 8: with a gateway, the office has the readings within an hour, and knows who has fallen silent.

That a gateway only adds is checked by all the other promises, none of which makes any allowance for one.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

import math
from collections import Counter, deque
from itertools import groupby

import numpy as np

from frostline.audit.gateways import Gateways
from frostline.audit.history import History
from frostline.audit.necks import binding_necks
from frostline.audit.promises.base import Checker
from frostline.audit.promises.p7_liveness import PACED_MOTES, PERCENT_IN_TIME
from frostline.audit.record import OUTAGES, LedgerRow
from frostline.formats.survey import Survey

_HOME_HOURS = 1
_BACKLOG_HOURS = 12  # after an unlimited uplink is back
_REGION_MOTES = 10
_NAMED_HOURS = 1
_ALARM_HOURS = 1.5  # an alarm is true if ten of its motes were silent at some time in so many hours before it
_UNKNOWN_HOURS = 1.25  # after the last upload, by when the office must know nothing of any mote
_DEAD_HOURS = 2  # for each stripe. No mote that has been down so long is still `heard`
# An uplink suffices if it has so many bytes an hour for news and handshakes, and so many for each reading.
_NEWS_BYTES = 12_000
_READING_TIMES = 1.3
_READING_HEAD_BYTES = 11


def bytes_that_suffice(survey: Survey, readings_per_hour: int) -> int:
    return math.ceil(
        _NEWS_BYTES + _READING_TIMES * readings_per_hour * (_READING_HEAD_BYTES + survey.record_bytes)
    )


class GatewayService(Checker):
    """Checks home.csv, silences.csv and uplinks.csv against the ledger and the faults."""

    promise = "8"
    title = "A gateway only adds"

    def __init__(self, history: History, jobs: int) -> None:
        super().__init__(history, jobs)
        self._gateways = Gateways(history)
        self._home_at = {row.reading: row.at for row in reversed(self._gateways.home)}
        self._load = Counter(int(row.at) for row in self.record.ledger if row.outcome == "accepted")

    def conclude(self) -> None:
        margins = [self._check_limits()]
        if self._gateways.has_office:
            self._check_archived_once()
            self._check_nothing_called_well()
            margins += [
                self._check_in_time(),
                self._check_backlog(),
                self._check_named(),
                self._check_alarms(),
            ]
        self.finding.margin = "; ".join(filter(None, margins))

    # The uplink

    def _check_limits(self) -> str:
        shares, cases = [], []
        for gateway, limit in self._gateways.limits.items():
            hour: deque[tuple[float, int]] = deque()
            most = spent = 0
            for attempt in (one for one in self._gateways.attempts if one.gateway == gateway):
                hour.append((attempt.at, attempt.size))
                spent += attempt.size
                while hour[0][0] <= attempt.at - 1:
                    spent -= hour.popleft()[1]
                if spent > max(limit, most):
                    cases.append(f"gateway {gateway} sent {spent:,} bytes in the hour to {attempt.at:.3f}")
                most = max(most, spent)
            self.finding.most("most_uplink_bytes_an_hour", most)
            shares += [most / limit] * (limit < math.inf)
        self.finding.breach("an uplink's limit was passed", cases)
        return f"uplinks used up to {max(shares):.0%} of their limits" if shares else ""

    # Readings

    def _check_archived_once(self) -> None:
        offered = {row.reading: row for row in self.record.ledger if row.outcome == "accepted"}
        unanswered = Counter(row.mote for row in self.record.ledger if row.outcome == "unknown")
        home, lag = self._gateways.home, self.record.lag_hours
        counts = Counter(row.reading for row in home)
        self.finding.breach(
            "a reading was archived twice", [one for one, count in counts.items() if count > 1]
        )
        strange = Counter(int(one.partition("-")[0]) for one in counts if one not in offered) - unanswered
        self.finding.breach(
            "the office has a reading that nobody offered", [f"of mote {one}" for one in strange]
        )
        early = [one for one in home if one.reading in offered and one.at + lag < offered[one.reading].at]
        self.finding.breach("a reading was home before it was offered", [one.reading for one in early])
        stored = {(one.at, one.gateway) for one in self._gateways.attempts if one.is_stored}
        unsent = [one.reading for one in home if (one.at, one.gateway) not in stored]
        self.finding.breach("a reading came home in no upload", unsent)

    def _suffices(self, gateway: int, at: float) -> bool:
        readings = max(self._load[hour] for hour in range(int(at) - 1, int(at) + 2))
        return self._gateways.limits[gateway] >= bytes_that_suffice(self.record.survey, readings)

    def _takers(self, row: LedgerRow) -> list[int]:
        """The gateways that could take this reading: those that good links joined to its source for the next
        hour.
        """
        end = row.at + _HOME_HOURS
        is_owed = row.outcome == "accepted" and end <= self.record.hours
        if not is_owed or self.history.may_have_lost(row.mote, row.at, end):
            return []
        return [one for one in self._gateways.limits if self._gateways.joined_to(one, row.at, end)[row.mote]]

    def _check_in_time(self) -> str:
        gateways = self._gateways
        due = [
            (row, row.at + _HOME_HOURS)
            for row in self.record.ledger
            if any(
                self._suffices(one, row.at) and gateways.has_uplink(one, row.at, row.at + _HOME_HOURS)
                for one in self._takers(row)
            )
        ]
        return self._tally(due, "in_an_hour", "home within an hour")

    def _check_backlog(self) -> str:
        """Check that readings which a gateway took while its uplink was down come home once that is back."""
        gateways, due = self._gateways, []
        back_for: dict[tuple[int, float], float] = {}
        for row in self.record.ledger:
            end, takers = row.at + _HOME_HOURS, self._takers(row)
            if not any(gateways.has_uplink(one, row.at, end) for one in takers):
                keys = [(one, math.ceil(10 * end) / 10) for one in takers if gateways.limits[one] == math.inf]
                back_for |= {
                    key: gateways.back_for(*key, _BACKLOG_HOURS) for key in keys if key not in back_for
                }
                if (deadline := min((back_for[key] for key in keys), default=math.inf)) < math.inf:
                    due.append((row, deadline))
        return self._tally(due, "after_an_outage", "home after an outage of the uplink")

    def _tally(self, due: list[tuple[LedgerRow, float]], figure: str, words: str) -> str:
        """Check that 99% of the readings in `due` reached the office by their deadlines, and return a
        summary.

        As in promise 7, only k readings of an hour count, and none while a bottleneck is overloaded.
        """
        survey, lag = self.record.survey, self.record.lag_hours
        late = {row for row, deadline in due if self._home_at.get(row.reading, math.inf) > deadline + lag}
        if late and survey.deployed <= PACED_MOTES:
            bound = {
                neck.hour + hours for neck in binding_necks(self.history, self.jobs) for hours in (-1, 0, 1)
            }
            due = [(row, deadline) for row, deadline in due if not (row in late and int(row.at) in bound)]
        offered = Counter(int(row.at) for row, _ in due)
        in_time = Counter(int(row.at) for row, _ in due if row not in late)
        k = survey.readings_per_hour
        owed_in = {hour: count * k // max(k, self._load[hour]) for hour, count in offered.items()}
        owed, kept = sum(owed_in.values()), sum(min(count, in_time[hour]) for hour, count in owed_in.items())
        if not owed:
            return ""
        self.finding.figures |= {f"owed_{figure}": owed, f"home_{figure}": kept}
        summary = f"{kept / owed:.2%} of {owed:,} {words}"
        if 100 * kept < PERCENT_IN_TIME * owed and survey.deployed <= PACED_MOTES:
            self.finding.breach(f"only {summary}", [self._fate(row) for row, _ in due if row in late])
        return summary

    def _fate(self, row: LedgerRow) -> str:
        home_at = self._home_at.get(row.reading)
        fate = "never home" if home_at is None else f"home at {home_at:.3f}"
        return f"mote {row.mote}'s reading of hour {row.at:.3f}, {fate}"

    # Silences

    def _check_named(self) -> str:
        """Check that the office names a region of dead motes within an hour.

        A region is ten or more motes that one fault stops for an hour, and that were joined to a gateway
        which keeps running. A gateway that has lost half of the motes may itself be cut off, so `unknown`
        then counts as naming them.
        """
        history, gateways, cases, regions = self.history, self._gateways, [], 0
        for fault in self.record.faults:
            due = fault.at + _NAMED_HOURS
            if fault.kind not in OUTAGES or due > min(fault.until, self.record.hours):
                continue
            for gateway in gateways.limits:
                before = gateways.joined_to(gateway, fault.at - 1, fault.at - 1e-6)
                after = gateways.joined_to(gateway, fault.at, due)
                fallen = [
                    one for one in fault.motes if before[one] and gateways.said_of(one, fault.at) == "heard"
                ]
                can_tell = self._suffices(gateway, fault.at) and gateways.has_uplink(gateway, fault.at, due)
                if len(fallen) >= _REGION_MOTES and can_tell and after[gateway]:
                    words = ("silent",) if 2 * after.sum() > history.up[0].sum() else ("silent", "unknown")
                    at = due + self.record.lag_hours
                    if unnamed := [one for one in fallen if gateways.said_of(one, at) not in words]:
                        cases.append(f"{len(unnamed):,} of the {len(fallen):,} that fell at {fault.at:.3f}")
                    regions += 1
                    break
        self.finding.figures |= {"silent_regions": regions, "named_in_an_hour": regions - len(cases)}
        if self.record.survey.deployed <= PACED_MOTES:
            self.finding.breach("silent motes were not named within an hour", cases)
        return f"{regions - len(cases)} of {regions} silent regions named within an hour" if regions else ""

    def _check_alarms(self) -> str:
        gateways, alarms, false = self._gateways, 0, []
        for at, changes in groupby(gateways.changes, lambda change: change.at):
            named = [one.mote for one in changes if one.state == "silent"]
            if len(named) >= _REGION_MOTES:
                alarms += 1
                parts = [gateways.joined_to(one, at - _ALARM_HOURS, at) for one in gateways.limits]
                if (silent := int((~np.any(parts, axis=0))[named].sum())) < _REGION_MOTES:
                    false.append(f"{len(named):,} motes at {at:.3f}, of which {silent} had been silent")
        self.finding.figures |= {"alarms": alarms, "false_alarms": len(false)}
        if 100 * len(false) >= alarms:
            self.finding.breach(f"{len(false)} of {alarms} alarms were false", false)
        return f"{len(false)} of {alarms} alarms false" if alarms else ""

    def _check_nothing_called_well(self) -> None:
        record, gateways = self.record, self._gateways
        uploads = [one.at for one in gateways.attempts if one.is_stored]
        cases = []
        for last, then in zip(uploads, [*uploads[1:], record.hours], strict=False):
            if then - last > _UNKNOWN_HOURS + record.lag_hours:
                at = last + _UNKNOWN_HOURS + record.lag_hours
                if known := sum(gateways.said_of(one, at) != "unknown" for one in range(record.survey.motes)):
                    cases.append(f"{known:,} motes at {at:.3f}, with no upload since {last:.3f}")
        self.finding.breach("motes were not called unknown while no gateway was heard", cases)
        dead_hours = _DEAD_HOURS * record.survey.stripes + record.lag_hours
        dead = [
            f"mote {mote} at {at:.3f}, down since {fault.at:.3f}"
            for fault in record.faults
            if fault.kind in OUTAGES and (at := min(fault.until, record.hours) - 1e-6) > fault.at + dead_hours
            for mote in fault.motes
            if "heard" in (gateways.said_of(mote, fault.at + dead_hours), gateways.said_of(mote, at))
        ]
        self.finding.breach("a mote that had long been down was called heard", dead)
