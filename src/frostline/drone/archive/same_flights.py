"""Which flights of several archives are the same, and what their copies come to.

A flight is known by its take-off. Where damage has taken that, or no checksum covers it, it is known by its
health reports, of which no two flights have one in common, or by the take-off that its saves have noted.
A number alone never joins a flight that has reports to another, since two teams number theirs alike.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import count
from math import inf

from frostline.drone.archive import series
from frostline.drone.archive.dates import DISPLACED, StoredFlight
from frostline.drone.archive.saves import exact_take_offs_s, saves_in
from frostline.drone.archive.tables import checksum, select
from frostline.drone.archive.updates import Archive
from frostline.drone.coverage import Cover, date_of

FlightKey = tuple[float, int]  # the drone's clock at the take-off, and how many flights had that before
LOST = -1  # in place of the saves of a flight whose row damage has taken
_FILED_WITHIN_S = 1e-4  # an undated flight and its reports are a few of a float's steps after the one before


class FlightRow(StoredFlight):
    """With what a merge asks of it."""

    @property
    def is_lost(self) -> bool:
        """An earlier release kept no take-off of an undated flight, which comes to the same."""
        return self.began_s is None or self.saves == LOST

    @property
    def steps(self) -> int:
        """How far it had got."""
        return LOST if self.is_lost else self.saves + self.finished

    @property
    def has_its_date(self) -> bool:
        """Or else it is filed just after the flight before, whichever that is."""
        return not (self.is_lost or self.is_undated) and self.at_s == self.began_s

    def doubted_from(self, from_s: float, certain_since_s: float) -> "FlightRow":
        at_s = self.began_s if self.is_undated == DISPLACED and self.began_s else self.at_s
        _, since_s, in_round_s = Cover(at_s, *self[1:3]).doubted_from(from_s, certain_since_s)
        left = self._replace(since_s=since_s, in_round_s=in_round_s)
        return self if left == self else left._replace(given_up_s=0.0)


def flight_rows(archive: Archive) -> list[FlightRow]:
    return [FlightRow(*row[1:]) for row in archive.tables.run(f"{select('flights')} ORDER BY flight")]


def one_flight(copies: Sequence[FlightRow]) -> FlightRow:
    """Of copies that are equally new, the one that claims less has learnt something."""
    known = [one for one in copies if not one.is_lost] or copies
    furthest = max(known, key=lambda one: (one.finished, one.saves, one.at_s))
    furthest = furthest._replace(saves=max(one.saves for one in known))
    if undated := [one.at_s for one in copies if one.is_undated]:
        if any(one.is_undated not in (0, DISPLACED) for one in copies):
            return furthest._replace(**Cover(min(undated))._asdict(), given_up_s=0.0, is_undated=1)
        furthest = furthest._replace(at_s=min(undated), is_undated=DISPLACED)
    landed = [one for one in known if one.finished] or [furthest]
    return furthest._replace(
        since_s=max(one.since_s for one in landed),
        in_round_s=max(one.in_round_s for one in landed),
        given_up_s=min(one.given_up_s for one in landed),
    )


def keys_of(archives: Sequence[Archive], are_checked: Sequence[bool]) -> list[dict[FlightKey, FlightKey]]:
    """By archive, in the order of its flights: the key that each has there, and the one it has in all."""
    rows = list(map(flight_rows, archives))
    if all(are_checked) and not any(one.is_lost for own in rows for one in own):
        return [{key: key for key in _own_keys(own, {}, set())} for own in rows]
    lines = sorted(map(_Line, range(len(rows)), archives, are_checked), key=_Line.order)
    for place, line in enumerate(lines):
        line.match([*lines[:place], *lines[place + 1 :]])
    return [dict(zip(one.own, one.keys, strict=True)) for one in sorted(lines, key=lambda one: one.place)]


class _Line:
    """One archive's flights, as they are matched with others'."""

    def __init__(self, place: int, archive: Archive, is_checked: bool) -> None:
        self.place = place
        self._rows, self._is_checked = flight_rows(archive), is_checked
        saves = saves_in(archive.tables)
        self._take_offs_s = {date_of(one.take_off_s) for one in saves.values()}
        self._reports: list[list[int]] = [[] for _ in self._rows]  # their digests
        first_s: dict[int, float] = {}
        for mote in archive.sources():
            for _, flight, heard_s, *told in series.rows_of(archive.tables, "health", mote):
                self._reports[flight].append(checksum("health", [mote, float(heard_s), told]))
                first_s[flight] = min(heard_s, first_s.get(flight, inf))
        self._flight_of = {one: flight for flight, some in enumerate(self._reports) for one in some}
        self.own = _own_keys(self._rows, first_s, exact_take_offs_s(saves))
        self.keys = list(self.own)
        self._settled = {flight for flight, one in enumerate(self._rows) if is_checked and not one.is_lost}

    def order(self) -> tuple[bool, int, list[FlightKey]]:
        return not self._is_checked, sum(one.is_lost for one in self._rows), self.own

    def match(self, others: Sequence["_Line"]) -> None:
        for find in self._by_reports, self._by_place:
            for flight in sorted(set(range(len(self.keys))) - self._settled):
                taken = {self.keys[one] for one in self._settled}
                if found := [key for other in others for key in find(flight, other) if key not in taken]:
                    self.keys[flight] = found[0]
                    self._settled.add(flight)
        for flight in sorted(set(range(len(self.keys))) - self._settled):
            taken, (at_s, place) = {self.keys[one] for one in self._settled}, self.keys[flight]
            self.keys[flight] = next((at_s, one) for one in count(place) if (at_s, one) not in taken)
            self._settled.add(flight)

    def _by_reports(self, flight: int, other: "_Line") -> Iterator[FlightKey]:
        shared = Counter(other._flight_of[one] for one in self._reports[flight] if one in other._flight_of)
        return (other.keys[theirs] for theirs, _ in shared.most_common() if other._is_named(theirs))

    def _by_place(self, flight: int, other: "_Line") -> Iterator[FlightKey]:
        """One with neither a row nor a report is the other's next, unless their records tell them apart."""
        before = self.keys[:flight][-1:]
        if self._reports[flight] or not self._rows[flight].is_lost or not set(before) <= set(other.keys):
            return
        theirs = other.keys.index(before[0]) + 1 if before else 0
        strange_s = other._take_offs_s - self._take_offs_s if self._take_offs_s else set()
        if other._is_named(theirs) and date_of(other.keys[theirs][0]) not in strange_s:
            yield other.keys[theirs]

    def _is_named(self, flight: int) -> bool:
        return flight in self._settled or (flight < len(self._rows) and not self._rows[flight].is_lost)


def _own_keys(
    rows: Sequence[FlightRow], first_reports_s: Mapping[int, float], saved_s: set[float]
) -> list[FlightKey]:
    """A lost take-off is the last before the flight's first report, of those that the record has saved."""
    times_s, unused_s = [], saved_s - {row.began_s for row in rows}
    for flight, row in reversed(list(enumerate(rows))):
        at_s = first_reports_s.get(flight, row.at_s) if row.began_s is None else row.began_s
        if row.began_s is None and flight in first_reports_s:
            last_s = max((one for one in unused_s if one <= at_s), default=at_s)
            if not 0 < at_s - last_s < _FILED_WITHIN_S:  # or it is undated, and that is another's take-off
                unused_s.discard(at_s := last_s)
        times_s.append(float(at_s))
    keys, seen = [], Counter[float]()
    for at_s in reversed(times_s):
        keys.append((at_s, seen[at_s]))
        seen[at_s] += 1
    return keys
