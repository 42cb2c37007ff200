"""Making one archive of several: those of teams that flew apart, or an archive and its backups.

Readings, reports and flights are pooled. A flight's cover says what its own archive held, and stays true of
one that holds more. Where two copies of a flight differ, the one that claims less has learnt something, and
counts. What cannot be pooled is in branches.py.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from math import inf, nextafter
from pathlib import Path
from typing import NamedTuple

import msgspec

from frostline.drone.archive import series
from frostline.drone.archive.branches import Branch, FlightKey, Orders, combined, in_order, overtaken, tips_of
from frostline.drone.archive.building import SMALL, Contents, Progress, fill, new_archive
from frostline.drone.archive.file import open_archive, replacing, sole_flight
from frostline.drone.archive.series import FLIGHT, STATE
from frostline.drone.archive.tables import STRUCTURE, SUM_MASK, Row, select
from frostline.drone.archive.updates import Archive
from frostline.drone.coverage import Cover
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import UNKNOWN
from frostline.geo.places import Places, add_layout

_STATES = "unvisited", "current", "behind", "silent"  # of one visit, in the order in which they can follow


class _Flight(NamedTuple):
    """A row of `flights`, without its number."""

    at_s: float
    since_s: float
    in_round_s: int
    finished: int
    given_up_s: float
    began_s: float | None
    is_undated: int
    saves: int


class Merged(NamedTuple):
    """What a merge has added, and what is left for the operator."""

    flights: int
    readings: int
    orders: Orders
    voided: int  # flights that have lost some of their cover
    has_ended_a_flight: bool  # that waited for another sortie


def merge_archives(
    path: Path, others: Sequence[Path], survey: Survey, progress: Progress = lambda *_: None
) -> Merged:
    """Into the first, which need not exist. It is replaced in one step, and the others are only read."""
    with sole_flight(path), ExitStack() as stack:
        archives = []
        for one in [path] * path.exists() + list(others):
            archives.append(archive := stack.enter_context(open_archive(one, progress=progress)))
            archive.require_of(survey)
            archive.check()
        own = archives[: path.exists()]
        is_kept = any(one.tables.is_a_copy or one.damaged_hours() for one in archives)
        with replacing(path, is_kept) as draft:
            with new_archive(draft) as new:
                merge = _Merge(archives)
                orders = combined(merge.tips, merge.numbers, survey)
                fill(new, merge.contents(orders), progress)
                flights, before = new.flights(), [flight for one in own for flight in one.flights()]
                readings = sum(one.new_readings for one in flights) - sum(one.new_readings for one in before)
                is_ended = any(tip.paused for tip in merge.tips) and not new.paused()
            for archive in archives:
                archive.tables.require_unchanged()
            stack.close()
    return Merged(len(flights) - len(before), readings, orders, merge.voided, is_ended)


class _Merge:
    """All that it gives depends only on the set of the archives."""

    def __init__(self, archives: Sequence[Archive]) -> None:
        self._archives = archives
        self._tables = [
            {table: one.tables.run(select(table)).fetchall() for table in SMALL} for one in archives
        ]
        flights = [[_Flight(*row[1:]) for row in sorted(one["flights"])] for one in self._tables]
        self._keys = [_keys_of(own, flights) for own in flights]
        self._branches = list(map(_branch_of, archives, self._tables, flights, self._keys))
        kept = [
            [msgspec.msgpack.decode(raw, type=Branch) for (raw,) in one["branches"]] for one in self._tables
        ]
        self.tips = tips_of(
            one for own, some in zip(self._branches, kept, strict=True) for one in some or [own]
        )
        copies = defaultdict[FlightKey, list[_Flight]](list)
        for keys, own in zip(self._keys, flights, strict=True):
            for key, flight in zip(keys, own, strict=True):
                copies[key].append(flight)
        pooled = {key: _one_flight(some) for key, some in copies.items()}
        self._flights = dict(pooled)
        for key, from_s, certain_s in overtaken(self.tips):
            flight = self._flights[key]
            if (left := Cover(*flight[:3]).doubted_from(from_s, certain_s)) != flight[:3]:
                self._flights[key] = flight._replace(**left._asdict(), given_up_s=0.0)
        self.voided = sum(pooled[key] != flight for key, flight in self._flights.items())
        self.numbers = {key: number for number, key in enumerate(sorted(copies, key=self._place_of))}

    def _place_of(self, key: FlightKey) -> tuple[float, int, FlightKey]:
        """An undated flight is a few of a float's steps after the one before, whichever that is."""
        flight = self._flights[key]
        return round(flight.at_s, 4), flight.is_undated or flight.at_s != flight.began_s, key

    def contents(self, orders: Orders) -> Contents:
        tables: dict[str, list[Row]] = {
            table: max((one[table] for one in self._tables), key=lambda rows: (len(rows), rows))
            for table in ("survey", "start", "depths")
        }
        tables["flights"] = list(self._numbered_flights())
        tables["frontiers"] = sorted(set(self._pooled("frontiers", has_flight=True)))
        tables["damage"], healers = self._damage()
        tables["batches"] = batches = self._batches()
        rebuilt = {name: sealed for name, sealed, is_in_doubt, _ in batches if not is_in_doubt}
        awaiting = sorted(set(self._pooled("awaiting_seal")))
        tables["awaiting_seal"] = [row for row in awaiting if not rebuilt.get(row[0])]
        sealed = {reading: str(BatchName.unpack(name)) for name, reading in awaiting if rebuilt.get(name)}
        missing = {self._due(one, row) for one in (*self.tips, *healers) for row in one.missing}
        tables["missing"] = sorted((row for row in missing if row[0] not in rebuilt), key=repr)
        short = {name for one in self.tips for name in one.short}
        tables["codewords"] = sorted({row for row in self._pooled("codewords") if row[0] in short})
        if len(self.tips) > 1:
            tables["branches"] = [(one.pack(),) for one in self.tips]
        elif self.tips:
            last = self.numbers[self.tips[0].flights[-1]]
            tables["paused"] = [(last, record) for (record,) in self.tips[0].paused]
        if orders.rosters:
            tables["rosters"] = [(msgspec.json.encode(in_order(orders.rosters)).decode(),)]

        def rows_of(table: str, mote: int) -> Iterator[Row]:
            at = FLIGHT[table]
            for archive, keys in zip(self._archives, self._keys, strict=True):
                for row in series.rows_of(archive.tables, table, mote):
                    if table == "readings" and row[0] in sealed:
                        yield *row[:STATE], "sealed", sealed[row[0]], self.numbers[keys[row[at]]]
                    yield *row[:at], self.numbers[keys[row[at]]], *row[at + 1 :]

        sources = sorted({mote for one in self._archives for mote in one.sources()})
        return Contents(tables | self._motes(), sources, rows_of)

    def _pooled(self, table: str, has_flight: bool = False) -> Iterator[Row]:
        for tables, keys in zip(self._tables, self._keys, strict=True):
            for row in tables[table]:
                if not has_flight:
                    yield row
                elif row[0] < len(keys):
                    yield self.numbers[keys[row[0]]], *row[1:]

    def _numbered_flights(self) -> Iterator[Row]:
        before_s = 0.0
        for key, number in self.numbers.items():
            flight = self._flights[key]
            before_s = nextafter(before_s, inf) if self._place_of(key)[1] else max(flight.at_s, before_s)
            began_s = key[0] if len(self.tips) > 1 else flight.began_s  # by which the kept branches name it
            yield number, *flight._replace(at_s=before_s, began_s=began_s)

    def _since(self, keys: Sequence[FlightKey], flight: int) -> int:
        """The number of the first flight after all of these that were before that one."""
        return max((self.numbers[key] + 1 for key in keys[:flight]), default=0)

    def _due(self, branch: Branch, missing: Row) -> Row:
        *row, flight = missing
        return *row, None if flight is None else self._since(branch.flights, flight)

    def _batches(self) -> list[Row]:
        surest = sorted(self._pooled("batches"), key=lambda row: (row[0], not row[2], row[1]))
        return list({row[0]: row for row in surest}.values())

    def _damage(self) -> tuple[list[Row], list[Branch]]:
        """What no other archive makes good, and the branches that give back lost rows of `missing`."""
        left, healers = set(), []
        for own, tables in zip(self._branches, self._tables, strict=True):
            for flight, what, first, last, ids in tables["damage"]:
                until = (
                    None if what == "flights" else flight
                )  # a later one may have voided a lost row's cover
                then = own._replace(flights=own.flights[:until], steps=own.steps[:until])
                whole = [
                    other
                    for other, its in zip(self._branches, self._tables, strict=True)
                    if set(then.flights) <= set(other.flights)
                    and not then.beyond(other)
                    and all(row[1] == STRUCTURE for row in its["damage"])
                    and all(row[4] for row in sorted(its["flights"])[flight - 1 :][-1:])
                ]
                is_healed = bool(whole) if ids is None else ids == self._ids_of(then.flights, first, last)
                if what != STRUCTURE and not is_healed:
                    left.add((self._since(own.flights, flight), what, first, last, ids))
                healers += whole * (what == "missing")
        return sorted(left, key=repr), healers

    def _ids_of(self, flights: Iterable[FlightKey], first_hour: int, last_hour: int) -> int:
        """The sum of those that any archive has from these flights, as `hours` has it."""
        wanted, found = set(flights), set()
        from_s, until_s = first_hour * HOUR_S, (last_hour + 1) * HOUR_S
        for archive, keys in zip(self._archives, self._keys, strict=True):
            for mote in archive.sources():
                for row in zip(
                    *series.columns_of(archive.tables, "readings", mote, from_s, until_s), strict=True
                ):
                    if from_s <= row[2] < until_s and keys[row[-1]] in wanted:
                        found.add(row[0])
        return sum(map(series.digest_of_id, found)) & SUM_MASK

    def _motes(self) -> dict[str, list[Row]]:
        """Each as it was last heard, at its place by the branch that flew last."""
        places = Places()
        for tip in self.tips:
            places = add_layout(places, Places(tip.positions_m, tip.geography), self._archives[-1].path, True)
        links: dict[int, tuple[int, list[Row]]] = {}
        heard = []
        for archive, tables, keys in zip(self._archives, self._tables, self._keys, strict=True):
            told, misdated_s = defaultdict(list), {}
            for row in sorted(tables["links"]):
                told[row[0]].append(row)
            for mote, report in archive.last_health().items():
                links[mote] = max(links.get(mote, (-1, [])), (self.numbers[keys[report.flight]], told[mote]))
                if report.is_dated and self._flights[keys[report.flight]].is_undated:  # by another archive
                    misdated_s[mote] = report.heard_s
            heard += [row for row in tables["motes"] if (row[4] or 0) < misdated_s.get(row[0], inf)]
        heard.sort(key=lambda row: (row[0], row[4] or 0, _STATES.index(row[3]), repr(row[5:])))
        positions_m = dict(enumerate(places.positions_m))
        motes = {row[0]: (row[0], *(positions_m.get(row[0]) or (None, None)), *row[3:]) for row in heard}
        geography = [(msgspec.json.encode(places.geography).decode(),)] * (places.geography != UNKNOWN)
        told_links = sorted(row for _, rows in links.values() for row in rows)
        return {"motes": list(motes.values()), "links": told_links, "geography": [*geography]}


def _keys_of(own: Sequence[_Flight], every: Iterable[Sequence[_Flight]]) -> list[FlightKey]:
    """Damage, or an earlier release, may have left a flight no take-off. Another copy may have it."""
    began_s = [one.began_s for one in own]
    for other in sorted(every, key=repr) if None in began_s else ():
        pairs = list(zip(began_s, (one.began_s for one in other), strict=False))
        if all(mine == theirs or None in (mine, theirs) for mine, theirs in pairs):
            began_s[: len(pairs)] = [theirs if mine is None else mine for mine, theirs in pairs]
    keys, seen = [], Counter[float]()
    for known_s, flight in zip(began_s, own, strict=True):
        at_s = flight.at_s if known_s is None else known_s
        keys.append((at_s, seen[at_s]))
        seen[at_s] += 1
    return keys


def _one_flight(copies: Sequence[_Flight]) -> _Flight:
    known = [one for one in copies if one.began_s is not None] or copies
    furthest = max(known, key=lambda one: (one.finished, one.saves, one.at_s))
    if undated := [one.at_s for one in copies if one.is_undated]:
        return furthest._replace(**Cover(min(undated))._asdict(), given_up_s=0.0, is_undated=1)
    landed = [one for one in known if one.finished] or [furthest]
    return furthest._replace(
        since_s=max(one.since_s for one in landed),
        in_round_s=max(one.in_round_s for one in landed),
        given_up_s=min(one.given_up_s for one in landed),
    )


def _branch_of(
    archive: Archive, tables: dict[str, list[Row]], flights: list[_Flight], keys: list[FlightKey]
) -> Branch:
    rosters, places, paused = archive.rosters(), archive.places(), archive.paused()
    return Branch(
        keys,
        [-1 if one.began_s is None else one.saves + one.finished for one in flights],
        None if rosters and rosters.is_lost else rosters,
        {row.mote: row.health.heard_s for row in archive.motes() if row.health},
        sorted(tables["missing"], key=repr),
        sorted({row[0] for row in tables["codewords"]}),
        [(paused,)] if paused else [],
        list(places.positions_m),
        places.geography,
    )
