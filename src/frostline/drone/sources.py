"""What the archive knows of each source's own readings (docs/data.md).

A verdict speaks only of sealed readings. One that was refused, or was still pending when its source was lost,
is in no verdict. A visit takes all that a source keeps, and ends with its health report. So two reports of
one boot, at most a window apart, account for all that it accepted between them. Any other time is a
*silence*, unless the readings' numbers say what it held (numbered.py). Times are survey seconds at which the
mote took a reading.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate, starmap
from math import ceil, floor, inf
from typing import NamedTuple

from frostline.drone.archive import Archive, HealthRow, with_the_one_before
from frostline.drone.coverage import name_spans
from frostline.drone.numbered import Hole, Proof, Span, proof_by, surely, without
from frostline.drone.rosters import Rosters, Spell
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S

_NAMED_MAX = 8
_CLOCK_ERROR_S = 60  # of a mote's, as promised


class Refusal(NamedTuple):
    """So many readings were offered in vain, at some times between these."""

    from_s: float
    until_s: float
    readings: int


class Account(NamedTuple):
    """Where one source's readings may be incomplete, whatever the verdicts say."""

    first_s: float  # when it is first known to have run
    heard_s: float | None  # its last report that has a date
    refusals: list[Refusal]
    silences: list[Span]  # in order. The last has no end
    holes: Sequence[Hole] = ()
    proved: Sequence[Span] = ()  # whole by the numbers, whatever the hours' verdicts

    def is_whole(self, from_s: float, until_s: float) -> bool:
        doubts = *self.refusals, *self.silences, *self.holes
        return not any(one[0] < until_s and from_s <= one[1] for one in doubts)

    def is_proved(self, from_s: float, until_s: float) -> bool:
        return any(first_s <= from_s and until_s <= last_s for first_s, last_s in self.proved)

    def rows(self) -> Iterator[tuple[str, float, float, int | None, int | None]]:
        """Each stretch: its kind, its ends, how many readings, and the number of the first."""
        yield from (("missing", *one) for one in self.holes)
        yield from (("refused", *one, None) for one in self.refusals)
        yield from (("silent", *one, None, None) for one in self.silences_in_service)

    @property
    def silences_in_service(self) -> list[Span]:
        """Without the time before it is known to have run, since most motes are switched on after hour 0."""
        return [(max(first, self.first_s), last) for first, last in self.silences if last > self.first_s]


class HourDoubts(NamedTuple):
    """How many sources may lack readings of an hour."""

    refusing_sources: int
    silent_sources: int
    lacking_sources: int = 0  # their numbers show readings to be missing


def accounts_of(archive: Archive) -> dict[int, Account]:
    """By mote, for each that has given a report or a reading."""
    summaries = archive.summaries()
    window_s = archive.window_s()
    rosters = archive.rosters() or Rosters.at_deployment(0)
    accounts = {
        mote: _account_of(one.reports, one.first_s, window_s)
        if one.reports
        else Account(one.first_s, None, [], [(0, inf)])
        for mote, one in summaries.items()
    }
    for mote, spells in rosters.refusals.items():
        account = accounts.get(mote) or Account(spells[0][0], None, [], [(0, inf)])
        # Its counter spans all the time between two reports, and is needed only where the mote tells no more.
        counted = [one for one in account.refusals if not any(_meet(one, spell) for spell in spells)]
        accounts[mote] = account._replace(refusals=sorted([*counted, *starmap(Refusal, spells)]))
    for mote, one in summaries.items():
        if one.readings and (since_s := rosters.numbered_s) is not None:
            met_s = (row.heard_s for row in one.reports if row.is_dated and row.heard_s + 1 >= since_s)
            proof = proof_by(one.numbered, min(met_s, default=inf) if since_s else None)
            whole = surely(proof.whole, rosters.jumps.get(mote, ()))
            accounts[mote] = _with_proof(accounts[mote], proof._replace(whole=sorted(whole)))
    return dict(sorted(accounts.items()))


def _with_proof(account: Account, proof: Proof) -> Account:
    """The source has told its last visit of no later number, so its last run reaches to there."""
    proved = proof.whole
    holes = [one._replace(from_s=max(one.from_s, min(account.first_s, one.until_s))) for one in proof.holes]
    untold = [span for span in proof.refusals if not any(_meet(one, span) for one in account.refusals)]
    refusals = sorted([*account.refusals, *(Refusal(*span, 1) for span in untold)])
    silences = without(account.silences, proved)
    account = account._replace(refusals=refusals, silences=silences, holes=holes)
    if proved and account.heard_s and account.is_whole(proved[-1][1], account.heard_s):
        proved = [*proved[:-1], (proved[-1][0], max(proved[-1][1], account.heard_s))]
    return account._replace(proved=proved)


def _meet(counted: Refusal, spell: Spell | Span) -> bool:
    return spell[0] - _CLOCK_ERROR_S <= counted.until_s and counted.from_s <= spell[1] + _CLOCK_ERROR_S


def _account_of(reports: Sequence[HealthRow], first_s: float, window_s: float) -> Account:
    dated = [row for row in reports if row.is_dated]
    silences: list[Span] = []
    for before, row in with_the_one_before(dated):
        from_s = before.heard_s if before else 0
        is_same_boot = before is not None and row.continues(before)
        faults = _faults(before) if before and is_same_boot else 0
        kept_since_s = max(row.heard_s - window_s, from_s if is_same_boot else row.booted_s)
        until_s = row.heard_s if _faults(row) > faults else kept_since_s
        if until_s > from_s and not row.is_bridged:
            silences.append((from_s, until_s))
    heard_s = dated[-1].heard_s if dated else None
    booted_s = dated[0].booted_s if dated else reports[0].heard_s
    first_s = first_s if first_s < booted_s - _CLOCK_ERROR_S else booted_s
    return Account(max(first_s, 0), heard_s, list(_refusals(reports)), [*silences, (heard_s or 0, inf)])


def _faults(row: HealthRow) -> int:
    """Each may have cost a reading at some unknown time. A mote that is frozen sees a gap of its clock."""
    return row.vitals.damage_found + row.vitals.flash_errors + row.vitals.clock_gaps


def _refusals(reports: Sequence[HealthRow]) -> Iterator[Refusal]:
    """A report that has no date came at some time before the next that has one."""
    for place, (before, row) in enumerate(with_the_one_before(reports)):
        counted = before.vitals.readings_refused if before and row.continues(before) else 0
        if (readings := row.vitals.readings_refused - counted) and not row.is_bridged:
            from_s = max(before.heard_s if before else 0, 0 if row.vitals.clock_gaps else row.booted_s)
            yield Refusal(
                from_s, next((one.heard_s for one in reports[place:] if one.is_dated), inf), readings
            )


def doubts_by_hour(accounts: Mapping[int, Account], hours: int) -> list[HourDoubts]:
    """From hour 0."""
    refusing = _count_by_hour((one.refusals for one in accounts.values()), hours)
    silent = _count_by_hour((one.silences_in_service for one in accounts.values()), hours)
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


def source_lines(accounts: Mapping[int, Account], archive: Archive, since_s: float = 0) -> list[str]:
    """For the user, of what has come to light since that time. A finished run's record has no reports."""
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
    lacking, refused, broken, unheard = {}, {}, {}, {}
    for mote, account in accounts.items():
        *closed, last = account.silences_in_service
        if holes := [one for one in account.holes if one.until_s >= since_s]:
            lacking[mote] = holes
        if refusals := [one for one in account.refusals if one.until_s >= since_s]:
            refused[mote] = refusals
        if has_reports and (silences := [one for one in closed if one[1] >= since_s]):
            broken[mote] = silences
        if has_reports and last[0] < take_offs_s[-1] and not (since_s and mote in retired):
            unheard[mote] = [last]
    lines = []
    if lacking:
        motes, when = name(lacking)
        readings = sum(one.readings for some in lacking.values() for one in some)
        lines.append(
            f"MISSING: motes {motes} took {readings:,} readings within {when} that the archive lacks;"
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
    ):
        if spans:
            motes, when = name(spans)
            lines.append(
                f"SILENT: motes {motes} {why}, so readings of {when} that had not sealed may be missing;"
                " a visit brings those that they still keep"
            )
    return lines
