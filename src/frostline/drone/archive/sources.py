"""Accounting for each source's own readings: which are missing, refused or unknown (docs/data.md).

A verdict speaks only of sealed readings. It says nothing of one that was refused, or was still pending when
its source was lost. So each source also has an *account*.

A visit learns the range of numbers that the source's boot has used, takes all that the source keeps, and ends
with its health report. A number of that range that is not at home is *missing*. So two reports of one boot,
at most a window apart, *vouch for* all else that it accepted between them. Any other time is a *silence*, in
which readings may have been lost, unless their serial numbers show otherwise (numbered.py, placing.py). These
are silences too:

- a time in which the source's clock went wrong, since its uptime then dates no restart;
- a time whose readings damage may have taken from the archive, until the source has given them again.

Where only the source's own clock says when a silence was, the rest of the time between the two reports is
*unchecked*, since the clock may have jumped unseen. So is the time before a boot's first reading at home, if
no visit has learnt the boot's first number, since the source may have erased earlier ones. Times are survey
seconds at which the mote took a reading.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate
from math import ceil, floor, inf
from typing import NamedTuple

from frostline.drone.archive.placing import Interval, intervals_of
from frostline.drone.archive.queries import Queries
from frostline.drone.archive.refused import Refusal, refusals_of
from frostline.drone.archive.rows import HealthRow, with_the_one_before
from frostline.drone.archive.summaries import Summary
from frostline.drone.archive.true_times import Lead, Period
from frostline.drone.archive.visits import is_dated, with_second_boards
from frostline.drone.coverage import date_of, name_spans
from frostline.drone.numbered import (
    RIGHT_TO_S,
    Boot,
    Hole,
    Numbered,
    Span,
    ToldBoot,
    boots_of,
    proof_of_all,
    united,
    without,
)
from frostline.drone.rival_boards import Rival, rivals_of, stretches, was_up_at
from frostline.drone.slow_clocks import SlowClocks
from frostline.drone.state import SurveyState
from frostline.drone.state.devices import Spell
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S
from frostline.formats.windows import Windows

_NAMED_MAX = 8
# Each may have cost a reading at some unknown time. A mote that is frozen sees a gap of its clock.
_FAULTS = "damage_found", "flash_errors", "clock_gaps"


class Account(NamedTuple):
    """Where one source's readings may be incomplete, whatever the verdicts say."""

    first_s: float  # when it is first known to have run
    heard_s: float | None  # its last report that has a date
    refusals: list[Refusal]
    silences: list[Span]  # in order. The last has no end
    holes: Sequence[Hole] = ()
    proved: Sequence[Span] = ()  # whole by the numbers, whatever the hours' verdicts
    unchecked: Sequence[Span] = ()  # nothing is known to be missing, but no visit has been able to check that
    shared: Sequence[Span] = ()  # of the silences: a second board had its id
    # By the numbers that gateways have brought since the last flight, and that no visit has confirmed yet:
    unrelayed: Sequence[Hole] = ()  # which are usually safe on the motes
    unreported: Sequence[Refusal] = ()  # of at least one reading each

    def with_the_latest(self) -> "Account":
        """This account, with the holes and refusals that only the gateways' readings show."""
        return self._replace(
            holes=[*self.holes, *self.unrelayed],
            refusals=[*self.refusals, *self.unreported],
            unrelayed=(),
            unreported=(),
        )

    def is_whole(self, from_s: float, until_s: float) -> bool:
        doubts = *self.refusals, *self.silences, *self.holes
        return not any(one[0] < until_s and from_s <= one[1] for one in doubts)

    def is_proved(self, from_s: float, until_s: float) -> bool:
        return any(first_s <= from_s and until_s <= last_s for first_s, last_s in self.proved)

    def rows(self) -> Iterator[tuple[str, float, float, int | None, int | None]]:
        """Yield each doubtful stretch: its kind, its two ends, how many readings, and the number of the
        first.
        """
        yield from (("missing", *one) for one in self.holes)
        yield from (("refused", *one, None) for one in self.refusals)
        yield from (("unchecked", *one, None, None) for one in self.unchecked)
        yield from (("silent", *one, None, None) for one in self.named_silences)

    @property
    def named_silences(self) -> list[Span]:
        """The silences that are shown to users.

        They include the time before the mote is first known to have run, unless that is under a minute, since
        it may have run then and been wiped.
        """
        return self.silences if self.first_s > RIGHT_TO_S else self.silences_in_service

    @property
    def silences_in_service(self) -> list[Span]:
        """The silences after the mote is first known to have run, since most motes are switched on after hour
        0.
        """
        return [(max(first, self.first_s), last) for first, last in self.silences if last > self.first_s]


class HourDoubts(NamedTuple):
    """How many sources may lack readings of an hour."""

    refusing_sources: int
    silent_sources: int
    lacking_sources: int = 0  # their numbers show readings to be missing


class _Ground(NamedTuple):
    """The facts about the archive that every source's account needs."""

    windows: Windows
    numbered_s: float | None
    damaged_s: Sequence[tuple[int, float, float]]  # as in `Archive`, up to when the flights before had landed
    landed_s: float  # the last flight
    slow: SlowClocks = SlowClocks()  # the flights that only seem slow, and so keep their dates


def accounts_of(archive: Queries) -> dict[int, Account]:
    """The account of each mote.

    Where motes give reports, a mote that has given nothing at all has one too.
    """
    summaries = archive.summaries()
    rosters = archive.rosters() or SurveyState.at_deployment(0)
    landings_s = archive.landings_s()
    damaged_s = [
        (flight, from_s, min(until_s, max(landings_s.get(flight - 1, 0), from_s + HOUR_S)))
        for flight, from_s, until_s in archive.damaged_times_s()
    ]
    ground = _Ground(archive.windows(), archive.numbered_s(), damaged_s, max(landings_s.values(), default=0))
    ground = ground._replace(
        slow=rosters.clocks.history.doubts(rosters.clocks.in_the_air_s, only_of_the_dated=True)
    )
    lost_s, wrong = archive.rosters_lost_s(), archive.wrong_periods()
    forgotten = [Rival(0, lost_s, False, None)] if lost_s else []
    listed = (row.mote for row in archive.motes()) if archive.last_health() or archive.damage() else ()
    accounts = {}
    for mote in sorted({*summaries, *rosters.devices.refusals, *rosters.devices.awaited, *listed}):
        summary, told = summaries.get(mote, Summary()), _told_boots(archive, mote)
        accounts[mote] = _account_of(
            summary,
            rosters.devices.refusals.get(mote, ()),
            rosters.devices.awaited.get(mote),
            wrong.get(mote, ()),
            ground,
            _rivals_of(archive, mote, rosters) + forgotten,
            told,
        )
        if later := archive.numbered_since_flight(mote):
            has_unnumbered = bool(landings_s) and ground.numbered_s != 0 and not summary.numbered
            accounts[mote] = _with_later(accounts[mote], summary.numbered, later, told, has_unnumbered)
    return accounts


def _with_later(
    account: Account,
    earlier: Sequence[Numbered],
    later: Sequence[Numbered],
    told: Sequence[ToldBoot],
    has_unnumbered: bool,
) -> Account:
    """The account, with what the numbers of the readings since the last flight show.

    `has_unnumbered` says that the archive may have readings from before those whose numbers it has not kept.
    """
    ends = {one.number for one in later}
    proof = proof_of_all(boots_of(sorted([*earlier, *later], key=lambda one: one.number), told=told))
    named = {one.first_number: one.readings for one in account.holes}
    unrelayed = []
    for hole in proof.holes:
        first, count = hole.first_number, named.get(hole.first_number, 0)
        if (
            first + hole.readings in ends
            and count < hole.readings
            and (first - 1 in ends or not has_unnumbered)
        ):
            unrelayed.append(hole._replace(readings=hole.readings - count, first_number=first + count))
    since_s = account.heard_s or -inf
    marked = {one.between_s[1] if one.between_s else one.at_s for one in later if one.follows_refusal}
    refusals = [
        Refusal(*span, 1)
        for span in proof.refusals
        if span[1] in marked and not any(one.meets(span) and span[0] <= since_s for one in account.refusals)
    ]
    return account._replace(unrelayed=unrelayed, unreported=refusals)


def _rivals_of(archive: Queries, mote: int, rosters: SurveyState) -> list[Rival]:
    sightings = rosters.devices.sightings.get(mote, ())
    return rivals_of(with_second_boards(sightings, archive.visits_of(mote), archive.dates()), archive)


def _told_boots(archive: Queries, mote: int) -> list[ToldBoot]:
    """The mote's boots whose first numbers the visits have learnt."""
    boots: dict[int, ToldBoot] = {}
    dates, visits_s, rows = archive.dates(), [0.0], archive.visits_of(mote)
    for row in rows:
        has_date = is_dated(row, dates) and row.flight not in dates.misleading
        if (first := row.first_number) is not None:
            earlier_s = (at_s for at_s in visits_s if not was_up_at(at_s, row.at_s, row.up_s))
            one = boots.get(first) or ToldBoot(first, first, first, max(earlier_s, default=0) * has_date, inf)
            if row.is_emptied and row.next_number > one.emptied:
                until_s = row.at_s if has_date else archive.landed_s(row.flight)
                one = one._replace(emptied=row.next_number, until_s=until_s)
            boots[first] = one._replace(next=max(one.next, row.next_number))
        visits_s += [row.at_s] * has_date
    if since_s := archive.numbered_s():  # a summary has no numbers of the readings that came before that
        for row in rows:
            is_early = archive.landed_s(row.flight) + 1 < since_s
            if is_early or (row.at_s - row.up_s < since_s and archive.lost_before("rosters")):
                boots.pop(row.first_number or 0, None)
    return list(boots.values())


def _with_rivals(account: Account, rivals: Sequence[Rival]) -> Account:
    shared = united(stretches(rivals, is_sure=True))
    silences = united([*account.silences, *shared])
    unchecked = without(united([*account.unchecked, *stretches(rivals, is_sure=False)]), silences)
    return account._replace(
        silences=silences, proved=without(account.proved, shared), unchecked=unchecked, shared=shared
    )


def _account_of(
    summary: Summary,
    spells: Sequence[Spell],
    awaited: Spell | None,
    wrong: Sequence[Period],
    ground: _Ground,
    rivals: Sequence[Rival] = (),
    told: Sequence[ToldBoot] = (),
) -> Account:
    dated = [row for row in summary.reports if row.is_dated]
    boots = _boots_of(summary, dated, ground.numbered_s, told)
    proof = proof_of_all(boots)
    jumps = [(*one.span_s, lead_s) for one in wrong for lead_s in one.leads_s]
    unwatched, silences, beside_silences = [], [], [span for one in boots for span in one.unchecked]
    for interval in intervals_of(dated):
        if (until_s := _latest_vouched_from_s(interval, ground)) > interval.from_s:
            unwatched.append((interval.from_s, min(until_s, ground.landed_s + HOUR_S)))
            silences += (left := without([(interval.from_s, until_s)], interval.surely_whole(boots)))
            if left or not interval.is_one_boot:
                beside_silences.append((interval.from_s, until_s))
        if (report := interval.report) and not report.is_bridged and interval.gain_s:
            beside_silences.append((interval.from_s, report.booted_s + interval.gain_s))
    for one in (one for one in wrong if one.until.at_s < inf and not one.is_unbroken):
        # Most motes are switched on between hour 0 and their first visit, and that is no cause for a warning.
        (silences if one.since.flight >= 0 else beside_silences).extend(without([one.span_s], proof.whole))
    silences = united([*silences, *_lost_to_damage(dated, proof.whole, jumps, ground)])
    proved = without(proof.whole, silences)
    first_s = _first_s(summary, dated)
    refusals = refusals_of(summary.reports, spells, proof.refusals, jumps, unwatched, bool(rivals))
    if awaited and awaited[2]:
        refusals = sorted([*refusals, Refusal(*awaited)])
    refusals = [one._replace(until_s=one.until_s + _lag_s(one.until_s, ground)) for one in refusals]
    holes = [one._replace(until_s=one.until_s + _lag_s(one.until_s, ground)) for one in proof.holes]
    account = Account(first_s, dated[-1].heard_s if dated else None, refusals, silences, holes)
    # The source has told its last visit of no later number, so its last run reaches to there.
    if proved and account.heard_s and account.is_whole(proved[-1][1], account.heard_s):
        proved = [*proved[:-1], (proved[-1][0], max(proved[-1][1], account.heard_s))]
    unchecked = [one for one in without(united(beside_silences), silences) if one[0] + RIGHT_TO_S < one[1]]
    account = account._replace(proved=proved, unchecked=unchecked)
    return _with_rivals(account, rivals) if rivals else account


def _boots_of(
    summary: Summary, dated: Sequence[HealthRow], since_s: float | None, told: Sequence[ToldBoot]
) -> list[Boot]:
    if since_s is None:
        return []
    met_s = min((row.heard_s for row in dated if row.heard_s + 1 >= since_s), default=inf)
    up_s = [(row.booted_s, row.heard_s) for row in dated if not row.vitals.clock_gaps]
    ran_s, from_s = [], inf
    for before, row in with_the_one_before(dated):  # an uptime may leave out the gaps of its clock
        from_s = min(from_s, row.booted_s) if before and row.continues(before) else row.booted_s
        if row.vitals.clock_gaps:
            ran_s.append((from_s, row.heard_s))
    return boots_of(summary.numbered, up_s, met_s if since_s else None, ran_s, told)


def _first_s(summary: Summary, dated: Sequence[HealthRow]) -> float:
    if not summary.reports:
        return summary.first_s if summary.readings else 0
    booted_s = dated[0].booted_s if dated else summary.reports[0].heard_s
    return max(summary.first_s if summary.first_s < booted_s - RIGHT_TO_S else booted_s, 0)


def _vouched_from_s(interval: Interval, windows: Windows) -> float:
    """The time since which a mote's visit at the end of `interval` is sure to have fetched all
    its readings.
    """
    if not (report := interval.report):
        return inf
    if report.is_bridged:
        return interval.from_s
    if interval.new(*_FAULTS):
        return report.heard_s
    booted_s = report.booted_s + interval.gain_s * bool(interval.before)
    window_s = windows.at(report.heard_s)
    return max(report.heard_s - window_s, interval.from_s if interval.is_one_boot else booted_s)


def _latest_vouched_from_s(interval: Interval, ground: _Ground) -> float:
    """The time since which a visit surely fetched all of a mote's readings, allowing for a slow clock on the
    drone.
    """
    from_s = _vouched_from_s(interval, ground.windows)
    if not (report := interval.report) or (from_s <= interval.from_s and interval.is_one_boot):
        return from_s
    return from_s + _lag_s(report.heard_s, ground)


def _lag_s(at_s: float, ground: _Ground) -> float:
    """By how much the time `at_s` may be too early, if a drone with a slow clock recorded it."""
    return ground.slow.latest_s(date_of(at_s)) - date_of(at_s) if at_s < inf else 0


def _lost_to_damage(
    dated: Sequence[HealthRow], whole: Sequence[Span], jumps: Sequence[Lead], ground: _Ground
) -> Iterator[Span]:
    """Yield the spans of time whose readings damage may have taken from the archive, and no visit has fetched
    again.

    Reports from before the damage no longer vouch for those spans.
    """
    for flight, *stamps_s in ground.damaged_s:
        report = next((row._replace(is_bridged=False) for row in dated if row.flight >= flight), None)
        given_again_s = _vouched_from_s(Interval(None, report), ground.windows)
        for first_s, last_s in without([(stamps_s[0], stamps_s[1])], whole):
            leads_s = [
                0,
                *(
                    lead_s
                    for set_s, at_s, lead_s in jumps
                    if set_s <= last_s - lead_s and first_s - lead_s <= at_s
                ),
            ]
            from_s, until_s = max(first_s - max(leads_s), 0), min(last_s - min(leads_s), given_again_s)
            if from_s < until_s:
                yield from_s, until_s


def doubts_by_hour(accounts: Mapping[int, Account], hours: int) -> list[HourDoubts]:
    """How many sources may lack readings of each hour, from hour 0."""
    refusing = _count_by_hour((one.refusals for one in accounts.values()), hours)
    silent = _count_by_hour((one.named_silences for one in accounts.values()), hours)
    lacking = _count_by_hour((one.holes for one in accounts.values()), hours)
    return list(map(cache(HourDoubts), refusing, silent, lacking))


def _count_by_hour(by_source: Iterable[Sequence[Span | Refusal | Hole]], hours: int) -> list[int]:
    steps = [0] * (hours + 1)
    for spans in by_source:
        counted = 0  # the hours before this
        for start, stop in sorted(
            (one.start, one.stop) for one in (_hours_of(span, hours) for span in spans)
        ):
            if (start := max(start, counted)) < stop:
                steps[start] += 1
                steps[counted := stop] -= 1
    return list(accumulate(steps[:hours]))


def _hours_of(span: Span | Refusal | Hole, hours: int) -> range:
    first = floor(span[0] / HOUR_S)
    return range(first, min(max(ceil(min(span[1] / HOUR_S, hours)), first + 1), hours))


def source_lines(accounts: Mapping[int, Account], archive: Queries, since_s: float = 0) -> list[str]:
    """Warnings for the user of readings found missing, refused or unaccounted for since `since_s`.

    A finished run's record has no health reports, so it gives no warning that rests on them.
    """
    take_offs_s = [one.at_s for one in archive.flights()]
    if not take_offs_s:
        return []
    has_reports = bool(archive.last_health())
    hours, geography = floor(take_offs_s[-1] / HOUR_S) + 1, archive.geography()
    calendar = Calendar(archive.start())

    def name(spans: Mapping[int, Sequence[Span | Refusal | Hole]]) -> tuple[str, str]:
        motes = [geography.label(mote) for mote in spans]
        more = f" and {len(motes) - _NAMED_MAX:,} more" if len(motes) > _NAMED_MAX else ""
        first_s = min(one[0] for some in spans.values() for one in some)
        touched = _hours_of((first_s, max(one[1] for some in spans.values() for one in some)), hours)
        return ", ".join(motes[:_NAMED_MAX]) + more, name_spans([(touched.start, touched.stop - 1)], calendar)

    retired = {row.mote for row in archive.motes() if row.state == "retired"}
    lacking, refused, broken, unheard, shared = {}, {}, {}, {}, {}
    for mote, account in accounts.items():
        *closed, last = account.silences_in_service
        if holes := [one for one in account.holes if one.until_s >= since_s]:
            lacking[mote] = holes
        if refusals := [one for one in account.refusals if one.until_s >= since_s]:
            refused[mote] = refusals
        if lately := [one for one in account.shared if one[1] >= since_s]:
            shared[mote], closed = lately, without(closed, lately)
            last = max(last[0], account.heard_s or 0), inf
        closed = [one for one in closed if one[1] >= since_s]
        unreported = [one for one in closed if one[0] >= (account.heard_s or 0)]
        if has_reports and (silences := closed[: len(closed) - len(unreported)]):
            broken[mote] = silences
        unreported += [last] * (last[0] < take_offs_s[-1] and not (since_s and mote in retired))
        if has_reports and unreported:
            unheard[mote] = unreported
    lines = []
    if lacking:
        motes, when = name(lacking)
        readings = sum(one.readings for some in lacking.values() for one in some)
        least = "at least " * any(one.is_least for some in lacking.values() for one in some)
        lines.append(
            f"MISSING: motes {motes} took {least}{readings:,} readings within {when} that the archive lacks;"
            " a visit brings those that they still keep"
        )
    if refused:
        motes, when = name(refused)
        readings = sum(one.readings for some in refused.values() for one in some)
        lines.append(
            f"REFUSED: motes {motes} refused {readings:,} readings within {when}; no verdict counts these."
            " Submit them again from the logger, or sample less often"
        )
    for spans, why in (
        (unheard, "gave the last flight no report"),
        (broken, "restarted, stalled, had flash faults or went over a window unvisited"),
        (shared, "had a second board under their id"),
    ):
        if spans:
            motes, when = name(spans)
            lines.append(
                f"SILENT: motes {motes} {why}, so readings of {when} that had not sealed may be missing;"
                " a visit brings those that they still keep"
            )
    return lines
