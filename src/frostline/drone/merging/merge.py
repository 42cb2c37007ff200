"""Merging several archives into one: those of teams that flew apart, or an archive and its backups.

A merge keeps every reading, report, flight and share that is sound in any of them, in any order and however
often, and decodes what the pooled shares allow. A value that no checksum covers never replaces a value that
has one.

A flight's *cover* is the time for which it fetched all that sealed. It stays true in an archive that holds
more. The *survey state* is what a drone remembers of rosters, keys, clocks and devices. A *branch* is one
archive's flights with its survey state. The table `damage` records what an archive has lost.

Which flights are the same is in same_flights.py, and what cannot be pooled in branches.py.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from math import inf, nextafter
from pathlib import Path
from typing import NamedTuple

import msgspec

from frostline.drone.archive import blocks, saves, series, visits
from frostline.drone.archive.building import SMALL, Contents, Progress, fill, new_archive
from frostline.drone.archive.checking import is_signed
from frostline.drone.archive.earlier import lacks_checksums
from frostline.drone.archive.file import open_archive, replacing, sole_flight
from frostline.drone.archive.salvage import head_of
from frostline.drone.archive.same_flights import LOST, FlightKey, FlightRow, flight_rows, keys_of, one_flight
from frostline.drone.archive.series import BATCH, FLIGHT, STATE
from frostline.drone.archive.tables import CONFINED, LAST_HOUR, STRUCTURE, SUM_MASK, Row, select
from frostline.drone.archive.updates import Archive
from frostline.drone.haul import Haul
from frostline.drone.merging.branches import (
    Branch,
    Orders,
    combined,
    copies_that_count,
    in_order_flown,
    tips_of,
)
from frostline.drone.merging.team_boards import sightings_between
from frostline.drone.numbered import united
from frostline.drone.state.stored import unflattened
from frostline.formats.batch import BatchName
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import UNKNOWN
from frostline.geo.places import Places, add_layout, name_differences

_STATES = "unvisited", "current", "behind", "silent"  # of one visit, in the order in which they can follow
_MAY_TAKE_VISITS = "motes", "damage"
_OF_DECODING = "batches", "awaiting_seal", "missing", "codewords"


class Merged(NamedTuple):
    """What a merge has added, and what is left for the operator."""

    flights: int
    readings: int
    orders: Orders
    voided: int  # flights that have lost some of their cover
    has_ended_a_flight: bool  # that waited for another sortie
    overruled_layout: str  # in words: how one team's differs from the one that counts
    is_still_damaged: bool  # by what an archive was telling of. Another team's later flights do not end that


def merge_archives(
    path: Path, others: Sequence[Path], survey: Survey, progress: Progress = lambda *_: None
) -> Merged:
    """Merge `others` into the archive at `path`, which need not exist.

    That file is replaced in one step, and the others are only read.
    """
    with sole_flight(path), ExitStack() as stack:
        archives = []
        for one in [path] * path.exists() + list(others):
            archives.append(archive := stack.enter_context(open_archive(one, False, False, survey, progress)))
            archive.require_of(survey)
            archive.check_apart()
        own = archives[: path.exists()]
        is_kept = any(one.tables.is_a_copy or one.damaged_hours() for one in archives)
        with replacing(path, is_kept) as draft:
            with new_archive(draft) as new:
                merge = _Merge(archives, survey)
                fill(new, merge.contents(), progress)
                flights, before = new.flights(), [flight for one in own for flight in one.flights()]
                readings = sum(one.new_readings for one in flights) - sum(one.new_readings for one in before)
                is_still_damaged = any(one.damage() for one in merge.unhealed)
                is_ended = any(tip.paused for tip in merge.tips) and not new.paused()
            for archive in archives:
                archive.tables.require_unchanged()
            stack.close()
    layout = max((name_differences(merge.places, tip.places) for tip in merge.tips), default="")
    return Merged(
        len(flights) - len(before), readings, merge.orders, merge.voided, is_ended, layout, is_still_damaged
    )


class _Input:
    """One of the archives that go into a merge. `keys` identifies its flights across archives (`keys_of`)."""

    def __init__(self, archive: Archive, is_checked: bool, keys: dict[FlightKey, FlightKey]) -> None:
        self.archive, self.is_checked, self.keys = archive, is_checked, list(keys.values())
        self.tables = tables = {table: archive.tables.run(select(table)).fetchall() for table in SMALL}
        self.damage = list(tables["damage"])  # as the merged archive would have it
        rosters, places, paused = archive.rosters(), archive.places(), archive.paused()
        rows, is_lost = flight_rows(archive), rosters is not None and rosters.staleness.is_lost
        self.branch = Branch(
            self.keys,
            [one.steps for one in rows],
            None if is_lost else rosters,
            {row.mote: row.health.heard_s for row in archive.motes() if row.health},
            sorted(tables["missing"], key=repr),
            [],
            [(paused,)] if paused else [],
            list(places.positions_m),
            places.geography,
            rows,
            saves.pooled([saves.saves_in(archive.tables)]),
            rosters if is_lost else None,
            [row.mote for row in archive.motes() if not row.is_dated],
            max((row[0] for row in self.damage if row[1] in _MAY_TAKE_VISITS), default=0),
        )
        kept = [
            msgspec.msgpack.decode(raw, type=Branch, dec_hook=unflattened) for (raw,) in tables["branches"]
        ]
        are_of_it = {key for one in kept for key in one.flights} == keys.keys()  # or damage has taken a row
        self.branches = [self._as_named_now(one, keys) for one in kept if are_of_it] or [self.branch]

    def _as_named_now(self, kept: Branch, keys: dict[FlightKey, FlightKey]) -> Branch:
        kept = kept._replace(flights=[keys[key] for key in kept.flights])
        if kept.rows:
            return kept
        rows = dict(zip(self.keys, self.branch.rows, strict=True))  # since 0.4.0 kept none in a branch
        noted = saves.of_earlier_release(kept.rosters.clocks.in_the_air_s if kept.rosters else {})
        return kept._replace(rows=[rows[key] for key in kept.flights], saves=saves.pooled([noted]))

    def has_every_visit_of(self, other: "_Input", flights: Container[FlightKey]) -> bool:
        """Whether this archive surely has every visit that `other` made in these `flights`.

        It does unless its own last flight is one of them and is unfinished, as in a copy made in mid-flight.
        Their visits are then compared.
        """
        if not self.keys or self.keys[-1] not in flights or self.branch.rows[-1].finished:
            return True
        flight, query = other.keys.index(self.keys[-1]), "SELECT mote, heard_s FROM health WHERE flight = ?"
        own = self.archive.tables.run(query, (len(self.keys) - 1,))
        return flight == len(other.keys) - 1 and (
            set(other.archive.tables.run(query, (flight,))) <= set(own)
            and all(
                at_s <= self.branch.heard_s.get(mote, -inf) for mote, at_s in other.branch.heard_s.items()
            )
        )

    def has_the_covers_of(self, later: "_Input") -> bool:
        """Whether this archive is a backup of `later`, and `later` has not since changed its flights' covers
        or dates.
        """
        own, theirs = self.branch.saves, later.branch.saves
        if not (self.keys and self.branch.rosters and later.branch.rosters) or saves.lacking_in(theirs, own):
            return False
        are_in_order = min(saves.lacking_in(own, theirs), default=inf) >= max(self.keys)[0]
        return are_in_order and saves.count_of(own) >= saves.covers_stand_since(later.archive.tables)

    def confine_damage(self, others: Sequence["_Input"]) -> None:
        """Limit the effect of damage that puts all of this archive's hours in doubt, by using the `others`.

        It then cancels only the covers of flights that no other team's archive has.
        """
        own = self.branch
        teams = [
            one.branch
            for one in others
            if all(row[3] != LAST_HOUR or row[4] == CONFINED for row in one.tables["damage"])
            and one.branch.beyond(own)
            and not own.may_void(one.branch)
        ]
        for place, (flight, *rest, last_hour, ids) in enumerate(self.tables["damage"]):
            if teams and last_hour == LAST_HOUR and ids != CONFINED:
                alone = set(self.keys[:flight]).intersection(*map(own.beyond, teams))
                self.branch, *self.branches = (
                    one.without_covers(alone) for one in (self.branch, *self.branches)
                )
                self.damage[place] = flight, *rest, last_hour, CONFINED

    def lacks_only(self, other: "_Input", but: Row) -> bool:
        """Whether this archive has no damage that `other` did not already have, as is true of a backup of
        `other`.

        `but` is the later damage to `other` that the merge is to repair.
        """
        earlier = {row for row in other.tables["damage"] if row[0] <= but[0] and row[:4] != but}
        return all(row[1] == STRUCTURE or row in earlier for row in self.tables["damage"])

    @cached_property
    def file(self) -> str:
        """A name that only copies of this file share, made from its overall checksum. It is empty if that is
        lost.
        """
        with suppress(OSError):  # a sector that the disk cannot read
            if head := head_of(self.archive.path):
                return f"?{head.total:x}"
        return ""

    @property
    def may_hide_flights(self) -> bool:
        """Whether this archive's last damage may have erased every trace of some flights."""
        lost = {row[1] for row in self.tables["damage"] if row[0] == len(self.keys)}
        return lost >= {"flights", "rosters"} and ("health" in lost or not self.keys)

    @property
    def is_whole(self) -> bool:
        return all(row[1] == STRUCTURE for row in self.tables["damage"])


class _Merge:
    """Works out the contents of the merged archive.

    They depend only on the set of archives, not on its order.
    """

    def __init__(self, archives: Sequence[Archive], survey: Survey) -> None:
        are_checked = [not lacks_checksums(one.path) for one in archives]
        self._survey = survey
        self.unhealed: list[Archive] = []  # of their last damage, as of `contents`
        self._all = list(map(_Input, archives, are_checked, keys_of(archives, are_checked)))
        sound = [one.branch for one in self._all if one.is_checked and one.is_whole]
        # The others can add only readings, which their MACs have checked, or else flipped bits.
        self._inputs = [
            one for one in self._all if one.is_checked or not any(its.continues(one.branch) for its in sound)
        ]
        for one in self._inputs:
            one.confine_damage(self._inputs)
        whole = {one.file: one for one in self._inputs if one.is_whole and one.file}
        doubted_files = {name for one in self._inputs for name in one.branch.saves}
        for file in whole.keys() & doubted_files:  # an earlier merge had only a damaged copy of it
            one = whole[file]
            one.branch, *one.branches = (branch.as_copy_of(file) for branch in (one.branch, *one.branches))
        branches = [branch for one in self._inputs for branch in one.branches]
        unchecked = [one.branch for one in self._inputs if not one.is_checked]
        self.tips = tips_of(branches, unchecked)
        plain, doubted = copies_that_count(branches, self.tips, survey)
        self._flights = {key: self._one_flight(key, copies) for key, copies in doubted.items()}
        self.voided = sum(self._one_flight(key, plain[key]) != row for key, row in self._flights.items())
        self.numbers = {key: number for number, key in enumerate(in_order_flown(self.tips, self._flights))}
        self._numbers_of = {
            one: {own: self.numbers[key] for own, key in enumerate(one.keys) if key in self.numbers}
            for one in self._all
        }
        if lost := {one.file for one in self._inputs if one.may_hide_flights} - whole.keys():
            self.tips = [one.with_lost_flights(sorted(lost)) for one in self.tips]
        self.orders = combined(self.tips, self.numbers, survey)
        self.places = self._places()

    def _one_flight(self, key: FlightKey, copies: list[FlightRow]) -> FlightRow:
        """Combine the archives' rows for one flight into one row. If damage has taken them all, use a
        backup's.

        The table `damage` says how far that row's cover still counts.
        """
        if all(one.is_lost for one in copies):
            copies = [one.branch.rows[one.keys.index(key)] for one in self._inputs if key in one.keys]
        return one_flight(copies)

    def contents(self) -> Contents:
        tables = {table: self._declared(table) for table in ("survey", "start", "depths")}
        tables["flights"] = list(self._numbered_flights())
        tables["frontiers"] = sorted(set(self._pooled("frontiers", has_flight=True)))
        tables["flown_by"] = sorted(set(self._pooled("flown_by", has_flight=True)))
        tables["visits"] = visits.pooled(self._visits())
        tables["merges"] = self._merges()
        tables["site_files"] = sorted(set(self._pooled("site_files")))
        tables["damage"], healers = self._damage()
        if len(self.tips) > 1:
            tables["branches"] = [(one.pack(),) for one in self.tips]
        elif self.tips:
            last = self.numbers[self.tips[0].flights[-1]]
            tables["paused"] = [(last, record) for (record,) in self.tips[0].paused]
        if rosters := self.orders.rosters:
            for mote, sighting in sightings_between(self.tips, self._reports_of):
                rosters.devices.note_sightings(mote, sighting)
            saved = saves.pooled(one.saves for one in self.tips)
            newest = (one.archive.tables for one in self._inputs if one.branch.saves == saved)
            stand_since = max(map(saves.covers_stand_since, newest), default=saves.count_of(saved))
            tables["rosters"] = [(saves.text_of(rosters, saved, stand_since),)]
        missing = {self._due(one, row) for one in (*self.tips, *healers) for row in one.missing}
        sealed = self._pool_batches(tables, missing)
        decoded = self._decode(tables)

        def rows_of(table: str, mote: int) -> Iterator[Row]:
            if table == "health":
                yield from self._reports_of(mote)
                return
            for row in self._readings_of(mote, decoded.get(mote, [])):
                yield row
                if row[0] in sealed:
                    yield *row[:STATE], "sealed", sealed[row[0]], row[-1]

        sources = sorted({mote for one in self._all for mote in one.archive.sources()}.union(decoded))
        return Contents(tables | self._motes(), sources, rows_of, [one.archive.tables for one in self._all])

    def _declared(self, table: str) -> list[Row]:
        told = ((one.is_checked, one.tables[table]) for one in self._inputs if one.tables[table])
        return max(told, key=lambda pair: (pair[0], len(pair[1]), pair[1]), default=(False, []))[1]

    def _series_of(self, inputs: Iterable[_Input], table: str, mote: int) -> list[Row]:
        """The rows that these archives have, with their flights' merged numbers.

        Most blocks are from before the teams parted, and each of those is unpacked only once.
        """
        at, rows = FLIGHT[table], list[Row]()
        seen: dict[Row, tuple[list[int], list[int]]] = {}  # by block: its flights, as stored and as merged
        for one in inputs:
            closed, loose = series.stored_of(one.archive.tables, table, mote)
            numbers, fresh = self._numbers_of[one], []
            for block in closed:
                stored, merged = seen.get(block, ((), None))
                if [numbers[flight] for flight in stored] != merged:
                    fresh.append(columns := blocks.columns_in(block))
                    stored = list(set(columns[at]))
                    seen[block] = stored, [numbers[flight] for flight in stored]
            for columns in *fresh, series.joined(table, (), loose):
                columns[at] = [numbers[flight] for flight in columns[at]]
                rows += zip(*columns, strict=True)
        return rows

    def _readings_of(self, mote: int, decoded: list[Row]) -> list[Row]:
        def of(is_checked: bool) -> list[Row]:
            return self._series_of(
                (one for one in self._all if one.is_checked == is_checked), "readings", mote
            )

        rows = of(is_checked=True)
        for more in filter(None, (of(is_checked=False), decoded)):  # which count only where they know more
            known = {row[0]: _knowledge_of(row) for row in sorted(rows, key=_knowledge_of)}
            rows += [row for row in more if _knowledge_of(row) > known.get(row[0], ())]
        # A flipped bit may have got a checksum at an upgrade. The MAC then tells which copy is true.
        last = {row[0]: row for row in rows}
        disputed = {
            row[0] for row in rows if (other := last[row[0]]) is not row and row[:STATE] != other[:STATE]
        }
        return [row for row in rows if row[0] not in disputed or is_signed(self._survey, row)]

    def _reports_of(self, mote: int) -> list[Row]:
        checked, others = (
            self._series_of((one for one in self._inputs if one.is_checked == is_checked), "health", mote)
            for is_checked in (True, False)
        )
        flights = {row[1] for row in checked}
        return checked + [row for row in others if row[1] not in flights]

    def _pooled(self, table: str, has_flight: bool = False) -> Iterator[Row]:
        for one in self._inputs:
            for row in one.tables[table]:
                if not has_flight:
                    yield row
                elif row[0] < len(one.keys):
                    yield self.numbers[one.keys[row[0]]], *row[1:]

    def _visits(self) -> Iterator[Row]:
        for one in self._inputs:
            numbers = self._numbers_of[one]
            yield from (
                (row[0], numbers[row[1]], *row[2:]) for row in one.tables["visits"] if row[1] in numbers
            )

    def _merges(self) -> list[Row]:
        """The spans of flights that teams flew apart, in this merge or an earlier one."""
        apart = [[key for one in self.tips for other in self.tips for key in one.beyond(other)]]
        apart += (one.keys[first:stop] for one in self._inputs for first, stop in one.tables["merges"])
        spans = filter(None, (sorted(self.numbers[key] for key in keys) for keys in apart))
        return list(united((numbers[0], numbers[-1] + 1) for numbers in spans))

    def _numbered_flights(self) -> Iterator[Row]:
        before_s = 0.0
        for key, number in self.numbers.items():
            flight = self._flights[key]
            before_s = max(flight.at_s, before_s) if flight.has_its_date else nextafter(before_s, inf)
            if flight.is_lost and len(self.tips) > 1:  # the kept branches name it by this
                flight = flight._replace(began_s=key[0], saves=LOST)
            yield number, *flight._replace(at_s=before_s)

    def _since(self, keys: Sequence[FlightKey], flight: int) -> int:
        """The first flight number in the merged archive that comes after all the flights in
        `keys[:flight]`.
        """
        return max((self.numbers[key] + 1 for key in keys[:flight]), default=0)

    def _due(self, branch: Branch, missing: Row) -> Row:
        *row, flight = missing
        return *row, None if flight is None else self._since(branch.flights, flight)

    def _pool_batches(self, tables: dict[str, list[Row]], missing: set[Row]) -> dict[str, str]:
        """Pool all the archives' tables of batches into `tables`.

        Returns the readings that one archive had and another knew to have sealed, each with its batch's name.
        """
        due = {row[0] for row in missing if row[-1] is not None}
        surest = sorted(self._pooled("batches"), key=lambda row: (row[0], not row[2], row[1]))
        batches = {name: (name, sealed or int(name in due), *rest) for name, sealed, *rest in surest}
        tables["batches"] = list(batches.values())
        rebuilt = {name: sealed for name, sealed, is_in_doubt, _ in batches.values() if not is_in_doubt}
        awaiting = sorted(set(self._pooled("awaiting_seal")))
        tables["awaiting_seal"] = [row for row in awaiting if not rebuilt.get(row[0])]
        tables["missing"] = [row for row in missing if row[0] not in rebuilt]
        tables["codewords"] = sorted(set(self._pooled("codewords")))
        return {reading: str(BatchName.unpack(name)) for name, reading in awaiting if rebuilt.get(name)}

    def _decode(self, tables: dict[str, list[Row]]) -> dict[int, list[Row]]:
        """Decode the pooled shares, as the last flight would have. Return the readings by source."""
        decoded = defaultdict(list)
        with new_archive(Path(":memory:")) as scratch:
            for table in _OF_DECODING:
                scratch.tables.insert(table, tables[table])
            due = {BatchName.unpack(row[0]) for row in tables["missing"] if row[-1] is not None}
            Haul(self._survey, scratch).decode_what_is_kept(sorted(due))
            for table in _OF_DECODING:
                tables[table] = sorted(scratch.tables.run(select(table)), key=repr)
            for row in scratch.tables.run(select("readings")):
                decoded[row[1]].append((*row[:-1], len(self.numbers) - 1))
            scratch.tables.run("DELETE FROM readings")  # which are of no flight
        return decoded

    def _damage(self) -> tuple[list[Row], list[Branch]]:
        """The damage that no other archive makes good, and the branches that can restore lost records of
        missing batches.
        """
        left, healers = set(), []
        for one in self._inputs:
            for flight, what, first, last, ids in one.damage:
                # A later flight may have voided a lost row's cover.
                then = set(one.keys if what == "flights" else one.keys[:flight])
                whole = [
                    other.branch
                    for other in self._inputs
                    if other.lacks_only(one, (flight, what, first, last))
                    and then.isdisjoint(one.branch.beyond(other.branch))
                    and other.has_every_visit_of(one, then)
                ]
                is_healed = whole or (ids not in (None, CONFINED) and ids == self._ids_of(then, first, last))
                if what == "flights":
                    ids = self._ids_of_lost_flights(one, (flight, what, first, last, ids))
                if what != STRUCTURE and not is_healed:
                    left.add((self._since(one.keys, flight), what, first, last, ids))
                    self.unhealed += [one.archive] * (flight == one.archive.first_sound_flight())
                healers += whole * (what == "missing")
        return sorted(left, key=repr), healers

    def _ids_of_lost_flights(self, one: _Input, damage: Row) -> int | None:
        """The value of the column `ids` in a row of `damage` which says that flights were lost.

        It is `CONFINED` if other archives' rows for those flights can be trusted, so that the damage costs no
        verdict.
        """
        if len(self.tips) == 1 and any(
            other.is_whole and other.has_the_covers_of(one) for other in self._inputs
        ):
            return CONFINED
        rows = zip(one.keys, one.branch.rows, strict=True)
        has_new_rows = any(row.is_lost and not self._flights[key].is_lost for key, row in rows)
        is_from_an_earlier_merge = damage in one.tables["damage"]
        return None if has_new_rows and is_from_an_earlier_merge else damage[-1]

    def _ids_of(self, flights: Iterable[FlightKey], first_hour: int, last_hour: int) -> int:
        """The checksum of the ids of the readings in these hours that any archive has from these flights.

        It is summed as the table `hours` sums them.
        """
        wanted, found = set(flights), set()
        from_s, until_s = first_hour * HOUR_S, (last_hour + 1) * HOUR_S
        for one in self._all:
            for mote in one.archive.sources():
                columns = series.columns_of(one.archive.tables, "readings", mote, from_s, until_s)
                for row in zip(*columns, strict=True):
                    if from_s <= row[2] < until_s and one.keys[row[-1]] in wanted:
                        found.add(row[0])
        return sum(map(series.digest_of_id, found)) & SUM_MASK

    def _places(self) -> Places:
        """The motes' positions, from the archive that corrected them most often, or else flew last.

        Positions that it lacks are taken from backups.
        """
        is_any_lost = any(row[1] in ("motes", "geography") for row in self._pooled("damage"))
        backups = sorted((one.branch for one in self._inputs if is_any_lost), key=lambda one: one.flights)
        places = Places()
        for one in (
            *backups,
            *sorted(self.tips, key=lambda one: one.rosters.facts.layouts_mended if one.rosters else 0),
        ):
            places = add_layout(places, one.places, self._all[-1].archive.path, True)
        return places

    def _motes(self) -> dict[str, list[Row]]:
        """The merged tables of motes, links and geography, with each mote as it was last heard."""
        places = self.places
        links: dict[int, tuple[int, list[Row]]] = {}
        heard = []
        for one in self._inputs:
            told, misdated_s = defaultdict(list), {}
            for row in sorted(one.tables["links"]):
                told[row[0]].append(row)
            for mote, report in one.archive.last_health().items():
                key = one.keys[report.flight]
                links[mote] = max(
                    links.get(mote, (-1, [])),
                    (self.numbers[key], told[mote]),
                    key=lambda pair: (pair[0], len(pair[1]), pair[1]),  # since damage may have taken some
                )
                if report.is_dated and self._flights[key].is_undated:  # by another archive
                    misdated_s[mote] = report.heard_s
            heard += [row for row in one.tables["motes"] if (row[4] or 0) < misdated_s.get(row[0], inf)]
        heard.sort(key=lambda row: (row[0], row[4] or 0, _STATES.index(row[3]), repr(row[5:])))
        positions_m = dict(enumerate(places.positions_m))
        motes = {row[0]: (row[0], *(positions_m.get(row[0]) or (None, None)), *row[3:]) for row in heard}
        geography = [(msgspec.json.encode(places.geography).decode(),)] * (places.geography != UNKNOWN)
        told_links = sorted(row for _, rows in links.values() for row in rows)
        return {"motes": list(motes.values()), "links": told_links, "geography": [*geography]}


def _knowledge_of(reading: Row) -> tuple[bool, ...]:
    return reading[STATE] == "sealed", bool(reading[BATCH])
