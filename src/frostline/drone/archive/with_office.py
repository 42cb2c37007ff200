"""The archive as its readers see it: what flights have brought, and what only the office has.

A reading that both have is there once, as the drone has it. Any other counts as brought by the first flight
that took off after it arrived, which may be yet to come. So the visits judge its time as they judge any
reading that came through other motes. It is `pending`, since no gateway's word is evidence of a seal. Either
kind is in doubt if its stamp is later than its arrival at the office.

Verdicts rest on the flights alone. A source's account is as of the last flight: it counts the office's
readings up to then, and says nothing of the later ones, whose gaps may merely be on their way.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from math import inf
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from frostline.drone.archive import series
from frostline.drone.archive.file import open_archive
from frostline.drone.archive.office_access import OfficeReader
from frostline.drone.archive.office_file import is_lost, office_file_of
from frostline.drone.archive.record import remembered
from frostline.drone.archive.rows import HourVerdict, MoteRow, Readings
from frostline.drone.archive.summaries import Basis, Summary
from frostline.drone.archive.tables import Row, checksum
from frostline.drone.archive.true_times import VISIT_S_MAX
from frostline.drone.archive.updates import Archive
from frostline.drone.decode import HourSummary
from frostline.drone.numbered import HOLE_MAX, Numbered, numbered, runs_of
from frostline.drone.verdicts import Verdict
from frostline.errors import UserError
from frostline.formats.numbers import NUMBERS, number_in
from frostline.formats.reading import salt_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import Geography
from frostline.geo.places import Places

_KEPT_BYTES_MAX = 256 << 20  # about two million readings
_READINGS = msgspec.msgpack.Decoder(Readings)


class _Kept(dict[int, bytes]):
    """The readings that only the office has, packed by mote. A reader asks for each several times."""

    size = 0


@contextmanager
def open_with_office(path: Path, survey: Survey | None = None) -> Iterator[Archive]:
    """Open the archive for reading, joined with the office's file if one lies beside it."""
    with open_archive(path, survey=survey) as flown, ExitStack() as stack:
        if not (file := office_file_of(path)).exists():
            yield flown
            return
        own = flown.tables.run("SELECT fingerprint FROM survey").fetchone()
        office = stack.enter_context(closing(OfficeReader(file, survey)))
        if own and office.head.fingerprint not in (own[0], b""):  # it is empty if damage has taken it
            raise UserError(f"{file} is of another survey than {path.name}; move it away")
        yield WithOffice(flown, office)


class WithOffice(Archive):
    """An archive and the office's file, for reading only. `flown` is the archive alone."""

    def __init__(self, flown: Archive, office: OfficeReader) -> None:
        super().__init__(flown.path, flown.tables)
        self.flown, self.office, self._head = flown, office, office.head
        self._unreadable: set[int] = set()  # the numbers of damaged rows that no flight has made good

    # What only the flights can say

    def judged(self) -> list[HourVerdict]:
        return self.flown.judged()

    def closed_until_s(self, mote: int) -> float:
        return self.flown.closed_until_s(mote)

    def damage(self) -> list[str]:
        self.summaries()
        line = (
            f"DAMAGED: some readings in {office_file_of(self.path)} cannot be read; merge a backup with"
            " `frostline archive merge`, or fly at once: a flight fetches what the motes still hold"
        )
        return [*super().damage(), *[line] * bool(self._unreadable)]

    # The layout, until a flight has brought it

    @remembered()
    def _layout(self) -> Places | None:
        if self.flights() or not self._head.places:
            return None
        return msgspec.json.decode(self._head.places, type=Places)

    def geography(self) -> Geography:
        return layout.geography if (layout := self._layout()) else super().geography()

    def _listed_motes(self) -> list[MoteRow]:
        if not (layout := self._layout()):
            return self.flown._listed_motes()
        places_m = (place_m or (None, None) for place_m in layout.positions_m)
        return [MoteRow(mote, x_m, y_m, "unvisited", None) for mote, (x_m, y_m) in enumerate(places_m)]

    # Readings

    def sources(self) -> list[int]:
        return sorted(self.summaries())

    def columns_of(self, mote: int, from_s: float = -inf, until_s: float = inf) -> Readings:
        return _joined(super().columns_of(mote, from_s, until_s), self.added_to(int(mote), from_s, until_s))

    def pending_or_since(self, mote: int, since_s: float) -> Readings:
        """The archive's readings that are pending or recent, and the office's readings since `since_s`.

        The office's older readings are left out, since they are `pending` only for lack of news.
        """
        found = super().pending_or_since(mote, since_s)
        return found if since_s == inf else _joined(found, self.added_to(mote, since_s))

    def _dated(self, stored: Sequence[Sequence[Any]]) -> Readings:
        dated = super()._dated(stored)
        came_s = self._early_arrivals_s().get(dated.mote[0]) if dated.mote else None
        return _bounded(dated, came_s) if came_s else dated

    @remembered("survey")
    def _early_arrivals_s(self) -> dict[int, dict[str, float]]:
        """When each reading arrived whose stamp is later than that, by mote and then by id."""
        came_s: dict[int, dict[str, float]] = {}
        for reading, mote, _, _, at_s, *_ in self.office.stamped_after_arrival(VISIT_S_MAX):
            came_s.setdefault(mote, {})[reading] = at_s
        return came_s

    @remembered()
    def _refuted(self) -> dict[int, Readings]:
        """All the flown readings of each mote of which the office knows some time better than the flights."""
        every = {mote: Archive.columns_of(self, mote) for mote in self._early_arrivals_s()}
        return {mote: its for mote, its in every.items() if its != self.flown.columns_of(mote)}

    def added_to(self, mote: int, from_s: float = -inf, until_s: float = inf) -> Readings:
        """The mote's readings of these times that only the office has, in order of time."""
        kept = self._kept_readings()
        if mote in kept:
            return _READINGS.decode(kept[mote]).between(from_s, until_s)
        added = self._read_added(mote, from_s, until_s)
        if (from_s, until_s) == (-inf, inf) and kept.size < _KEPT_BYTES_MAX:
            kept[mote] = msgspec.msgpack.encode(added)
            kept.size += len(kept[mote])
        return added

    @remembered()
    def _kept_readings(self) -> _Kept:
        return _Kept()

    def _read_added(self, mote: int, from_s: float, until_s: float) -> Readings:
        stamps_s = (-inf, inf) if from_s <= self._errors_of(mote).moved_until_s else (from_s, until_s)
        if not (rows := self.unflown_rows(mote, *stamps_s)):
            return Readings()
        if any((dated := self.dated_as_arrived(rows)).between_s):
            dated = _bounded(dated, {row[0]: row[4] for row in rows})
        return dated.between(from_s, until_s)

    def unflown_rows(self, mote: int, from_s: float = -inf, until_s: float = inf) -> list[Row]:
        """The office's sound rows with these stamps that the archive lacks."""
        mark = self._sure_mark()
        found = self.office.unmarked(mote, mark, from_s, until_s)
        if found and self.tables.total("readings", mote):  # a source keeps some of its readings loose
            stamps_s = [row[2] for row in found]
            flown = set(series.columns_of(self.tables, "readings", mote, min(stamps_s), max(stamps_s))[0])
            if mark != self._sure_mark():  # so the archive has just proved damaged
                return self.unflown_rows(mote, from_s, until_s)
            found = [row for row in found if row[0] not in flown]
        self._unreadable.update(row[-1] for row in found if is_lost(row))
        return [row for row in found if not is_lost(row)]

    @remembered()
    def _sure_mark(self) -> int:
        """The lowest value of a row's `mark` which proves that the archive has that reading too
        (office_file.py).
        """
        head = self._head
        is_index_true = head.flights <= len(self.flights()) and self.lineage(head.flights) == head.lineage
        return head.mark + (not is_index_true)

    # What they add up to

    def summaries(self) -> dict[int, Summary]:
        return self._added()[0]

    @remembered()
    def _added(self) -> tuple[dict[int, Summary], Counter[int], dict[int, int]]:
        """The summaries with the office's readings, the count of those by hour, and a digest by mote."""
        summaries, hours, digests = dict(self.flown.summaries()), Counter[int](), {}
        for mote, flown in self._refuted().items():
            summaries[mote] = self._summed_anew(summaries[mote], flown)
        for mote in self.office.contents().sources:
            if (added := self.added_to(mote)).reading:
                summaries[mote] = self._summary_with(mote, summaries.get(mote, Summary()), added)
                hours.update(int(at_s // HOUR_S) for at_s in added.at_s)
                digests[mote] = checksum("summaries", [added.reading, added.at_s, added.between_s])
        return summaries, hours, digests

    def _summary_with(self, mote: int, flown: Summary, added: Readings) -> Summary:
        landings_s, are_earlier = (
            self.landings_s(),
            _are_earlier(added, self._numbers_flown(mote, flown), len(self.flights())),
        )
        earlier, later = Readings(), added
        if any(are_earlier):
            earlier = added.at([place for place, is_earlier in enumerate(are_earlier) if is_earlier])
            later = added.at([place for place, is_earlier in enumerate(are_earlier) if not is_earlier])
        basis = Basis(self.windows(), self.numbered_s(), landings_s, ())
        summary = flown.after(earlier, (), basis) if earlier.reading else flown
        if summary is None:  # its numbers fall among those that the summary has left out
            summary = self._summed_anew(flown, _joined(super().columns_of(mote), earlier))
        whole = summary.after(later, (), basis._replace(numbered_s=None))
        assert whole
        return whole

    def numbered_since_flight(self, mote: int) -> list[Numbered]:
        return self._numbered_since_flight().get(mote, [])

    @remembered()
    def _numbered_since_flight(self) -> dict[int, list[Numbered]]:
        return {mote: self._ends_of_later_runs(mote) for mote in self._added()[2]}

    def _ends_of_later_runs(self, mote: int) -> list[Numbered]:
        added, flights = self.added_to(mote), len(self.flights())
        are_earlier = _are_earlier(
            added, self._numbers_flown(mote, self.flown.summaries().get(mote)), flights
        )
        later = added.at([place for place, is_earlier in enumerate(are_earlier) if not is_earlier])
        taken = np.array([number_in(salt_of(one)) for one in later.reading], np.int64)
        order = np.argsort(taken)
        runs = runs_of(later.reading)[order]
        begins, ends = np.diff(runs, prepend=-1) != 0, np.diff(runs, append=-1) != 0
        rows = later.at(order[begins | ends].tolist()).rows()
        return [
            numbered(one, inf, flights)._replace(is_bridged=not is_first)
            for one, is_first in zip(rows, begins[begins | ends].tolist(), strict=True)
        ]

    def _summed_anew(self, summary: Summary, readings: Readings) -> Summary:
        """The `summary`, with these readings in place of its own."""
        anew = Summary().after(readings, (), self.flown._basis())
        assert anew
        return anew._replace(
            reports=summary.reports, longest_s=summary.longest_s, discharge=summary.discharge
        )

    def _numbers_flown(self, mote: int, flown: Summary | None) -> list[int]:
        """Some numbers of readings that the mote had taken by the last flight, with each boot's highest."""
        told = (row.next_number - 1 for row in self.visits_of(mote) if row.first_number is not None)
        return [*(one.number for one in (flown.numbered if flown else ())), *told]

    @remembered()
    def every_hour(self) -> list[HourSummary]:
        """Each hour's verdict and counts, with the office's readings.

        The hours since the last flight are `unconfirmed`.
        """
        flown, added = self.flown.every_hour(), self._added()[1]
        verdicts: list[Verdict] = [one.verdict for one in flown]
        # A clock that runs ahead stamps hours that have yet to begin.
        came_s = self.office.contents().latest_came_s
        last = max((hour for hour in added if hour * HOUR_S <= came_s), default=-1)
        while len(verdicts) <= last:
            verdicts.append("unconfirmed")
        counts = self.flown.counts_by_hour()
        return [
            HourSummary(hour, verdict, *(count + added[hour] for count in counts.get(hour, (0, 0))))
            for hour, verdict in enumerate(verdicts)
        ]

    def _stored_by_hour(self) -> Counter[int]:
        return super()._stored_by_hour() + self._added()[1]

    # By which an export knows what has changed

    def version_of(self, mote: int) -> object:
        return super().version_of(mote), self._added()[2].get(mote), self._doubts_before(inf, [mote])

    def version_before(self, until_s: float, motes: Iterable[int]) -> int:
        motes = list(motes)
        some = (self.added_to(mote, until_s=until_s) for mote in motes if mote in self._added()[2])
        added = [[one.reading, one.at_s, one.between_s] for one in some if one.reading]
        added += self._doubts_before(until_s, motes)
        return checksum("hours", [self.flown.version_before(until_s, motes), added])

    def _doubts_before(self, until_s: float, motes: Iterable[int]) -> list[list[Any]]:
        """The bounds of these motes' flown readings from before `until_s`, if the office has changed any."""
        refuted = self._refuted()
        return [[mote, refuted[mote].between(-inf, until_s).between_s] for mote in motes if mote in refuted]

    def office_extent(self) -> tuple[int, ...]:
        return self.office.extent_at(self.office.last)

    def has_office_extent(self, extent: Sequence[int]) -> bool:
        if not extent:
            return True
        self.summaries()
        return not self._unreadable and self.office.extent_at(extent[1]) == tuple(extent)


def _are_earlier(added: Readings, flown: Sequence[int], flights: int) -> list[bool]:
    """For each of the office's readings, whether it was surely taken before the last flight, whatever its
    time says.

    It was if it arrived before that flight, or if its serial number is just below that of such a reading.
    `flown` has the numbers of some of those.
    """
    if not flights:
        return [False] * len(added.reading)
    numbers = [number_in(salt_of(one)) for one in added.reading]
    known = list(flown)
    known += (number for number, flight in zip(numbers, added.flight, strict=True) if flight < flights)
    known = [*sorted(known), NUMBERS + HOLE_MAX]
    return [known[bisect_left(known, number)] - number <= HOLE_MAX for number in numbers]


def _joined(first: Readings, second: Readings) -> Readings:
    """Merge two sets of one mote's readings, each of which is in order of time."""
    if not (first.reading and second.reading):
        return first if first.reading else second
    columns: list[Any] = [[*one, *other] for one, other in zip(first, second, strict=True)]
    both = Readings._make(columns)
    if first.at_s[-1] < second.at_s[0]:
        return both
    ids, ats_s = both.reading, both.at_s
    return both.at(sorted(range(len(ids)), key=lambda place: (ats_s[place], len(ids[place]), ids[place])))


def _bounded(dated: Readings, came_s: dict[str, float]) -> Readings:
    """Limit each reading's latest possible time to its arrival at the office.

    A reading that is stamped later than that had a clock that was ahead, so its time is in doubt.
    """
    between_s = list(dated.between_s)
    for place, (reading, at_s, bounds_s) in enumerate(zip(dated.reading, dated.at_s, between_s, strict=True)):
        latest_s = max(came_s.get(reading, inf), 0) + VISIT_S_MAX
        if bounds_s and bounds_s[0] <= latest_s:
            between_s[place] = bounds_s[0], min(bounds_s[1], latest_s)
        elif bounds_s or at_s > latest_s:
            between_s[place] = 0.0, latest_s
    return dated._replace(between_s=between_s)
