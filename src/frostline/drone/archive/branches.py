"""One record of rosters from those of teams that flew apart (docs/drone.md).

A *branch* is what one line of flights has ordered and seen. It is dropped only if another has all its
flights and every save of its record (saves.py), as with a backup.
The rest are combined by a function of their set alone, and the merged archive keeps them until
its next flight. That is why the order of merges does not matter.

One branch must have made every roster and key that any has, and then it *leads*. Otherwise motes hold two
meanings of one version, and only a recovery goes above both. No doubt is dropped unless a branch explains it.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from copy import deepcopy
from dataclasses import fields, replace
from math import inf, nextafter
from typing import Any, NamedTuple

from msgspec import UNSET
from msgspec.msgpack import encode

from frostline.drone.archive.dates import DISPLACED
from frostline.drone.archive.same_flights import LOST, FlightKey, FlightRow
from frostline.drone.archive.saves import Saved, Saves, lacking_in, pooled
from frostline.drone.archive.tables import Row
from frostline.drone.archive.team_clocks import TeamClocks, may_be_after_parting
from frostline.drone.clock_history import ClockHistory
from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.rival_boards import renumbered
from frostline.drone.rosters import UNKNOWN_VISIT_S, Boards, Rosters, are_of_one_flight, visit_that_gave
from frostline.formats.survey import Survey
from frostline.geo.geography import Geography, Point
from frostline.geo.places import Places
from frostline.mote.roster import digest_of, parts_of

_Copies = Mapping[FlightKey, list[FlightRow]]

# By each key:
_LATEST = (
    "set_s",
    "replaced_s",
    "doubted_s",
    "behind_s",
    "off_until_s",
    "given_epochs",
    "in_the_air_s",
    "retirements",
    "reinstated",
)
_HIGHEST = (
    "known_ids",
    "certain_ids",
    "strange_version",
    "strange_epoch",
    "tells_ids_s",
    "window_s",
    "layouts_mended",
    "quorum",
    "deployed",
    "flash_bytes",
    "called_s",
)
_OF_ANY = (
    "retired",
    "added",
    "speaking",
    "broken_off",
    "newly_retired",
    "newly_replaced",
    "reflashed",
    "too_high",
    "strange_digests",
    "retirement_marks",
)


class Branch(NamedTuple):
    """What an archive holds that two cannot simply pool. Its flights are numbered as it had them."""

    flights: list[FlightKey]
    steps: list[int]  # by flight, as in its row
    rosters: Rosters | None
    heard_s: dict[int, float]  # by mote
    missing: list[Row]
    short: list[bytes]  # unused. It keeps its place, so that an earlier release's branch can be read
    paused: list[Row]
    positions_m: list[Point | None]
    geography: Geography
    rows: list[FlightRow] = []  # noqa: RUF012
    saves: Saves = {}  # noqa: RUF012
    since_a_loss: Rosters | None = None  # what its flights have noted since damage took `rosters`
    undated: list[int] = []  # noqa: RUF012 (the motes whose `heard_s` is no true time)
    forgotten: int = 0  # so many of its first flights, of which damage may have taken whom they heard

    @property
    def places(self) -> Places:
        return Places(self.positions_m, self.geography)

    def pack(self) -> bytes:
        rosters, since_a_loss = (one and in_order(one) for one in (self.rosters, self.since_a_loss))
        return encode(self._replace(rosters=rosters, since_a_loss=since_a_loss))

    def beyond(self, other: "Branch") -> list[FlightKey]:
        """Its flights that the other lacks, in whole or in part. Two teams may each have ended one flight."""
        known = dict(zip(other.flights, zip(other.steps, other.rows, strict=True), strict=True))
        unsaved = {
            max((key for key in self.flights if date_of(key[0]) <= date_of(at_s)), default=first)
            for at_s in (lacking_in(other.saves, self.saves) if other.rosters else ())
            for first in self.flights[:1]
        }

        def is_further(steps: int, their_steps: int, theirs: FlightRow) -> bool:
            if their_steps == LOST:  # then only the saves can tell
                return steps != LOST and not other.rosters
            return steps > their_steps or (steps == LOST and not self.rosters and not theirs.finished)

        return [
            key
            for key, steps in zip(self.flights, self.steps, strict=True)
            if key not in known or key in unsaved or is_further(steps, *known[key])
        ]

    def earliest_s(self, flights: Collection[FlightKey]) -> float:
        """The first of their take-offs, or 0 if one of them has lost its date."""
        rows = (row for key, row in zip(self.flights, self.rows, strict=True) if key in flights)
        return 0 if any(row.is_undated == DISPLACED for row in rows) else min(flights)[0]

    def may_have_heard_undated(self, mote: int, other: "Branch") -> bool:
        """In a flight that the other lacks. Nothing orders that among the other's."""
        if mote not in self.undated:
            return False
        rows = dict(zip(self.flights, self.rows, strict=True))
        return not all(rows[key].has_its_date and rows[key].finished for key in self.beyond(other))

    def can_show_whom_it_heard(self, other: "Branch") -> bool:
        """In the flights that the other lacks. That takes its record and its table of motes, both whole."""
        alone = self.beyond(other)
        return not alone or (bool(self.rosters) and set(self.flights[: self.forgotten]).isdisjoint(alone))

    def may_void(self, other: "Branch") -> bool:
        """Whether it may have voided the other's covers, for a cause that `combined` does not carry over."""
        return not self.rosters or not other.rosters or _has_further_doubts(self.rosters, other.rosters)

    def without_covers(self, flights: Container[FlightKey]) -> "Branch":
        pairs = zip(self.flights, self.rows, strict=True)
        return self._replace(rows=[row.doubted_from(0, inf) if key in flights else row for key, row in pairs])

    def with_a_lost_flight(self) -> "Branch":
        """After its last. That counts as a save, so that no backup passes for a copy of the result."""
        if not (record := deepcopy(self.rosters)):
            return self
        take_off_s = max(self.flights)[0]
        after_s = max([0, date_of(take_off_s), *record.in_the_air_s.values()]) + SURELY_LATER_S
        record.note_missed_flight(after_s, after_s)
        record.missed_visits_s.add(UNKNOWN_VISIT_S)
        saves = pooled([self.saves, {f"?{after_s}": Saved(take_off_s, 1)}])
        return self._replace(rosters=record, saves=saves)

    def continues(self, other: "Branch") -> bool:
        has_its_record = (self.rosters or not other.rosters) and not lacking_in(self.saves, other.saves)
        return bool(has_its_record) and not other.beyond(self)


class Orders(NamedTuple):
    """What came of combining the branches' records."""

    rosters: Rosters | None
    rival_rosters: Sequence[int] = ()  # the standing versions, if no branch leads
    has_rival_keys: bool = False
    disputed: Sequence[int] = ()  # the motes that only some have retired
    taken_back: Sequence[int] = ()  # likewise, but another has since reinstated them


def in_order(record: Rosters) -> Rosters:
    """Only to be encoded, since its sets are lists. So its bytes do not depend on how those were filled."""
    values = {field.name: getattr(record, field.name) for field in fields(record)}
    lists: dict[str, Any] = {name: sorted(one) for name, one in values.items() if isinstance(one, set)}
    return replace(record, **lists)


def tips_of(branches: Iterable[Branch], unchecked: Sequence[Branch] = ()) -> list[Branch]:
    """Those that no other continues, the one that flew last at the end."""

    def order(one: Branch) -> tuple[object, ...]:
        """Of two copies of one branch, the longer has lost less to damage."""
        is_checked, packed = one not in unchecked, one.pack()
        return one.flights[-1:], is_checked, -one.steps.count(LOST), len(one.missing), len(packed), packed

    tips: list[Branch] = []
    for one in sorted(branches, key=order):
        if one.flights and not _is_outdone(one, tips):
            tips = [*(tip for tip in tips if not one.continues(tip)), one]
    return tips


def _is_outdone(one: Branch, others: Iterable[Branch]) -> bool:
    return any(other.continues(one) and not one.continues(other) for other in others)


def in_order_flown(tips: Sequence[Branch], rows: Mapping[FlightKey, FlightRow]) -> list[FlightKey]:
    """By their dates. One with none follows the one before it in its branch, or goes by its first report."""
    places: dict[FlightKey, tuple[float, bool, int]] = {}
    for one in tips:
        at_s = 0.0
        for place, key in enumerate(one.flights):
            if (row := rows[key]).has_its_date:
                at_s = row.at_s
            elif row.is_lost and not row.is_undated:
                later_s = (rows[other].at_s for other in one.flights[place:] if rows[other].has_its_date)
                at_s = max(at_s, min(key[0], nextafter(next(later_s, inf), 0)))
            found = at_s, not row.has_its_date, place
            places[key] = max(found, places.get(key, found))
    return sorted(places, key=lambda key: (places[key], key))


def copies_that_count(
    branches: Iterable[Branch], tips: Sequence[Branch], survey: Survey
) -> tuple[_Copies, _Copies]:
    """Of each flight's row: as they are, and with what other branches' rosters leave of their covers.

    A backup's does not count, since the archive that went on from it knows all that it knew. Nor does that of
    a team which voided its covers only because it met a roster or a key that the other team has made.
    """
    plain, doubted = defaultdict(list), defaultdict(list)
    others = [_without_explained_doubts(one, tips) for one in tips]
    clocks = TeamClocks(one.rosters for one in tips)
    for one in (one for one in branches if not _is_outdone(one, tips)):
        outdone = {
            key for other in others if _was_outdated_only_by(one, other, tips) for key in other.flights
        }
        rows = dict(zip(one.flights, one.rows, strict=True))
        left = dict(rows)
        for other in others:
            for key, from_s, certain_s in _overtaken(
                _without_explained_doubts(one, tips), other, survey, clocks
            ):
                left[key] = left[key].doubted_from(from_s, certain_s)
        for key in rows:
            if key not in outdone or rows[key].is_undated:
                plain[key].append(rows[key])
                doubted[key].append(left[key])
            else:  # it still shows how far the flight had got
                doubted[key].append(rows[key]._replace(finished=0))
                plain[key].append(doubted[key][-1])
    return plain, doubted


def _overtaken(
    one: Branch, other: Branch, survey: Survey, clocks: TeamClocks
) -> Iterable[tuple[FlightKey, float, float]]:
    """Its flights that may have counted motes which the other's roster left out.

    Each comes with the arguments of `Cover.doubted_from`.
    """
    own, theirs = one.rosters or Rosters.at_deployment(survey.deployed), other.rosters
    has_doubts = theirs is not None and _has_further_doubts(theirs, own)
    if (unknown := other.beyond(one)) and (has_doubts or not (theirs and _allows_for_rosters(own, other))):
        certain_s = own.certain_since_s if own.certain_ids >= (theirs or own).certain_ids else {}
        for key in one.beyond(other):
            is_unordered = has_doubts or any(clocks.differ(own, key[0], theirs, at_s) for at_s, _ in unknown)
            yield (
                key,
                0 if is_unordered else other.earliest_s(unknown),
                certain_s.get(one.flights.index(key), inf),
            )


def _was_outdated_only_by(one: Branch, other: Branch, tips: Sequence[Branch]) -> bool:
    record, maker = _without_explained_doubts(one, tips).rosters, other.rosters
    if not record or not maker or not record.outdated_by or record.is_forked or maker.is_old:
        return False
    leads = _allows_for_rosters(maker, one) and _allows_for_keys(maker, one)
    records = [tip.rosters for tip in tips if tip.rosters]
    return (
        leads
        and _has_made_all_that_was_strange(maker, record, records)
        and not _has_further_doubts(record, maker)
    )


def _has_only_missed_ids(record: Rosters, records: Sequence[Rosters]) -> bool:
    """Whether its survey's file was old, and the flights that told the motes of more ids are all here."""
    if record.key_epoch != record.next_key_epoch:  # a third team may have put that key to use
        return False
    return (
        bool(record.missed_visits_s)
        and not _missed_by_all(record, records)
        and any(
            not one.is_old
            and record.known_ids <= one.certain_ids
            # A mote that a recovery has not asked may know of ids from before that.
            and all(one.given_epochs.get(mote, 0) >= record.recovered_epoch for mote in record.outdated_by)
            for one in records
        )
    )


def _has_made_all_that_was_strange(maker: Rosters, record: Rosters, records: Sequence[Rosters]) -> bool:
    """Or has recovered from it. A third team's roster may have the version of one of the maker's."""
    is_recovered = record.strange_version < maker.recovered_version
    has_other_news = (record.news, record.next_key_epoch) != (maker.news, maker.next_key_epoch)
    return (
        (has_other_news or _has_only_missed_ids(record, records))
        and record.strange_version <= maker.standing.version
        and (is_recovered or record.strange_digests <= {*_digests_of(maker).values(), *maker.too_high})
        and (record.strange_epoch in maker.key_epochs or record.strange_epoch < maker.recovered_epoch)
        and record.known_ids <= max(maker.known_ids, maker.certain_ids)
    )


def _missed_by_all(record: Rosters, others: Sequence[Rosters]) -> set[int]:
    """The visits that it has missed, and that none of the others can have made."""
    flown = {sortie for one in others for sortie in one.in_the_air_s.items()} - record.in_the_air_s.items()
    of_keys = {visit_that_gave(epoch) for one in others for epoch in one.key_epochs}
    told = [(mote, at_s) for mote, spans in record.unsent_s.items() for _, at_s in spans]
    strange_s = [at_s for mote, at_s in told if not any(one.may_have_sent(mote, at_s) for one in others)]
    made_s = {at_s for _, at_s in told}.difference(strange_s)  # perhaps in a sortie of which it has a part
    return {
        at_s
        for at_s in record.missed_visits_s - of_keys
        if not (at_s in made_s or any(a - 1 <= at_s <= b for a, b in flown))
        or any(are_of_one_flight(at_s, one) for one in strange_s)
    }


def _without_explained_doubts(one: Branch, tips: Sequence[Branch]) -> Branch:
    """`Rosters.uphold` doubts every mote if a missed flight may have made a roster, and this may know it."""
    record, records = one.rosters, [other.rosters for other in tips if other.rosters]
    if not record or not record.missed_visits_s or record.recovered_epoch or _missed_by_all(record, records):
        return one
    doubted_s = {  # that doubt may have taken the place of one for another board, or for a roster of its own
        mote: at_s
        for mote, at_s in record.doubted_s.items()
        for boards in [record.boards_of(mote)]
        if at_s != record.upheld_s or mote in record.off_until_s or boards != Boards(boards.own)
    }
    return one._replace(rosters=replace(record, doubted_s=doubted_s))


def _has_further_doubts(record: Rosters, other: Rosters) -> bool:
    """Whether it has allowed for some roster that neither of them knows, and that may be of any age."""
    is_doubting = any(at_s > other.doubted_s.get(mote, 0) for mote, at_s in record.doubted_s.items())
    return is_doubting or record.recovered_epoch > other.recovered_epoch


def combined(tips: Sequence[Branch], numbers: Mapping[FlightKey, int], survey: Survey) -> Orders:
    """`numbers` are those of the flights in the merged archive."""
    tips = [_without_explained_doubts(one, tips) for one in tips]
    kept = [(one, _renumbered(one, one.rosters, numbers)) for one in tips if one.rosters]
    partial = [(one, _renumbered(one, one.since_a_loss, numbers)) for one in tips if one.since_a_loss]
    if not kept:
        kept, partial = [(one._replace(rosters=record), record) for one, record in partial], []
    if not kept:
        return Orders(None)
    records, every = [record for _, record in kept], [record for _, record in (*kept, *partial)]
    clocks = TeamClocks(every)
    disputed = set.union(*(one.retired for one in every)) - set.intersection(
        *(one.retired for one in records)
    )
    taken_back = {mote for mote in disputed if _is_taken_back(mote, every)}
    disputed -= taken_back
    for one, record in *kept, *partial:
        for mote in sorted(record.retired - record.speaking):
            if any(_doubts_silence(other, one, mote, clocks) for other in tips):
                record.note_speaking(survey, mote)
    by_rosters = [own for own in records if all(_allows_for_rosters(own, other) for other, _ in kept)]
    leaders = [own for own in by_rosters if all(_allows_for_keys(own, other) for other, _ in kept)]
    merged = deepcopy((leaders or records)[-1])
    if len(every) > 1:
        _pool(merged, every)
        _pool_by_last_visit(merged, [*kept, *partial], clocks)
        _pool_settings(merged, every, clocks)
        _pool_doubts(merged, records)
        merged.unwatched_s = min(kept, key=lambda pair: pair[0].flights[0])[1].unwatched_s
    ids = max([survey.motes, *(mote + 1 for mote in taken_back)])  # the survey's file may be an old one
    merged.reinstate(replace(survey, added=ids - survey.deployed), taken_back)
    merged.reinstated = {
        mote: count for mote, count in merged.reinstated.items() if mote not in merged.retired
    }
    merged.newly_retired |= disputed
    merged.may_lack_retirements |= bool(disputed) and merged.next_key_epoch > merged.key_epoch
    for one in tips:  # damage took its record, and with it the orders of these flights
        if unknown := set.intersection(*(set(one.beyond(other)) for other, _ in kept)):
            merged.note_missed_flight(*2 * [date_of(one.earliest_s(unknown))])
    if leaders:
        return Orders(merged, disputed=sorted(disputed), taken_back=sorted(taken_back))
    versions = sorted(one.standing.version for one in records)
    merged.is_forked, merged.claimed_s, merged.holders, merged.emptied_s = True, 0, None, 0
    merged.strange_version = max(merged.strange_version, *versions)
    merged.strange_epoch = max(merged.strange_epoch, *(one.next_key_epoch for one in records))
    merged.known_ids = max([merged.known_ids, *(mote + 1 for mote in merged.added)])
    has_rival_keys = len({(one.key_epoch, one.next_key_epoch) for one in records}) > 1
    rivals = versions * (len({one.standing for one in records}) > 1)
    return Orders(merged, rivals, has_rival_keys, sorted(disputed), sorted(taken_back))


def _allows_for_rosters(own: Rosters, other: Branch) -> bool:
    assert other.rosters
    made, theirs = _digests_of(own), _digests_of(other.rosters)
    is_made = all(made.get(version, digest) == digest for version, digest in theirs.items())
    is_known = max(theirs) in made or not max(theirs)
    return (is_made and is_known) or _has_recovered_from(own, other)


def _digests_of(record: Rosters) -> dict[int, bytes]:
    return record.digests | {record.standing.version: digest_of(parts_of(record.standing))}


def _allows_for_keys(own: Rosters, other: Branch) -> bool:
    assert other.rosters
    is_made = (
        set(other.rosters.key_epochs) <= set(own.key_epochs) and other.rosters.key_epoch <= own.key_epoch
    )
    return is_made or _has_recovered_from(own, other)


def _has_recovered_from(own: Rosters, other: Branch) -> bool:
    """As when an archive that was given up for lost is found again."""
    theirs = other.rosters
    return (
        theirs is not None
        and theirs.standing.version < own.recovered_version
        and theirs.next_key_epoch < own.recovered_epoch <= own.key_epoch
        and max(theirs.added, default=0) < own.known_ids
        and max([other.flights[-1][0], *theirs.in_the_air_s]) <= own.upheld_s
    )


def _is_taken_back(mote: int, records: Sequence[Rosters]) -> bool:
    """Whether one has reinstated it, and no other has since named it again or made a key without it.

    Two branches may each have counted up to the same number, so only the marks tell retirements apart.
    """
    retiring = [one for one in records if mote in one.retired]
    return any(
        all(
            one.retirements.get(mote, 0) <= own.reinstated[mote]
            and all(named != mote for named, _ in one.retirement_marks - own.retirement_marks)
            and set(one.key_epochs) <= set(own.key_epochs)
            for one in retiring
        )
        for own in records
        if mote in own.reinstated and mote not in own.retired
    )


def _doubts_silence(other: Branch, own: Branch, mote: int, clocks: TeamClocks) -> bool:
    """Whether it may have heard a mote that `own` has retired, or have taken that retirement back."""
    if not other.can_show_whom_it_heard(own):
        return True
    own_s, other_s = own.heard_s.get(mote, -inf), other.heard_s.get(mote, -inf)
    is_later = clocks.likely_s(other.rosters, other_s) > clocks.likely_s(own.rosters, own_s)
    if is_later or clocks.differ(own.rosters, own_s, other.rosters, other_s):
        return True
    if other.may_have_heard_undated(mote, own):
        return True
    take_offs_s = [at_s for at_s, _ in other.beyond(own)]
    if own.may_have_heard_undated(mote, other) and any(at_s <= other_s for at_s in take_offs_s):
        return True
    if may_be_after_parting(own.rosters, other.rosters, other_s, take_offs_s):
        return True
    if not (record := other.rosters or other.since_a_loss):
        return False
    if take_offs_s and mote in record.broken_off - record.retired:
        return True
    has_reopened = any(one.closed_s is not None for one in record.open)  # 0.4.0 noted no reinstatement
    return (
        mote in record.speaking or mote in record.reinstated or (has_reopened and mote not in record.retired)
    )


def _renumbered(branch: Branch, record: Rosters, numbers: Mapping[FlightKey, int]) -> Rosters:
    """A doubt from one flight on takes in all that other branches flew since the one before."""

    def since(flight: int) -> int:
        return numbers[branch.flights[:flight][-1]] + 1 if flight > 0 else 0

    record = deepcopy(record)
    certain_s = record.certain_since_s
    record.certain_since_s = {
        numbers[key]: certain_s[at] for at, key in enumerate(branch.flights) if at in certain_s
    }
    record.set_in_ram_flight = {mote: since(flight) for mote, flight in record.set_in_ram_flight.items()}
    flights = [numbers[key] for key in branch.flights]
    for sightings in record.sightings.values():
        sightings[:] = [renumbered(one, flights) for one in sightings]
    for doubts in record.doubts.values():
        doubts[:] = [one._replace(from_flight=since(one.from_flight)) for one in doubts]
    return record


def _pool(merged: Rosters, records: Sequence[Rosters]) -> None:
    if any(one.certain_ids > merged.certain_ids for one in records):
        merged.certain_frontiers = []
    for record in records:
        for field in _LATEST:
            known = getattr(merged, field)
            known |= {key: max(value, known.get(key, value)) for key, value in getattr(record, field).items()}
        for field in _HIGHEST:
            setattr(merged, field, max(getattr(merged, field), getattr(record, field)))
        for field in _OF_ANY:
            getattr(merged, field).update(getattr(record, field))
        for sortie, bits in record.sent_to.items():
            merged.note_sent_to(sortie, int.from_bytes(bits))
        for mote, sent in record.last_sent.items():
            merged.last_sent[mote] = sorted({*merged.last_sent.get(mote, []), *sent})
        merged.set_in_ram_s = record.set_in_ram_s | merged.set_in_ram_s
        merged.set_in_ram_flight = record.set_in_ram_flight | merged.set_in_ram_flight
        for mote, corrections in record.corrections.items():
            for correction in corrections:
                merged.note_correction(mote, correction)
            spoilt = {one.first_salt for one in corrections if not one.readings}
            known = merged.corrections.setdefault(mote, [])
            known[:] = [one._replace(readings=0) if one.first_salt in spoilt else one for one in known]
        for mote, doubts in record.doubts.items():
            merged.doubts[mote] = list(dict.fromkeys([*merged.doubts.get(mote, []), *doubts]))
        for mote, jumps in record.jumps.items():
            merged.jumps[mote] = sorted({*merged.jumps.get(mote, []), *jumps})
        for mote, sightings in record.sightings.items():
            merged.note_sightings(mote, *sightings)
        for mote, spells in record.refusals.items():
            merged.note_refusals(mote, spells)
        for mote, spell in record.awaited.items():
            merged.awaited[mote] = max(
                spell, merged.awaited.get(mote, spell), key=lambda one: (one[1], -one[2])
            )
        merged.holders = (
            None
            if None in (merged.holders, record.holders)
            else {*(merged.holders or ()), *(record.holders or ())}
        )
    merged.emptied_s = min(one.emptied_s for one in records)
    merged.numbered_s = max((one.numbered_s for one in records if one.numbered_s is not None), default=None)
    certain = (one.certain_since_s for one in records if one.certain_ids == merged.certain_ids)
    merged.certain_since_s = {flight: since_s for some in certain for flight, since_s in some.items()}
    merged.note_clocks(ClockHistory.pooled([one.clocks for one in records], merged.in_the_air_s))


def _pool_settings(merged: Rosters, records: Sequence[Rosters], clocks: TeamClocks) -> None:
    """Where nothing orders two teams' last visits to a mote, it may remember either."""
    for mote in merged.set_s:
        setting = [one for one in records if mote in one.set_s]
        last = max(setting, key=lambda one: clocks.likely_s(one, one.set_s[mote]))
        at_s = merged.set_s[mote] = last.set_s[mote]
        unordered = (one for one in setting if clocks.differ(last, at_s, one, one.set_s[mote]))
        merged.saved_s.pop(mote, None)
        if (saved_s := min(one.saved_s.get(mote, one.set_s[mote]) for one in (last, *unordered))) < at_s:
            merged.saved_s[mote] = saved_s
        if mote in last.set_by:
            merged.set_by[mote] = last.set_by[mote]


def _pool_by_last_visit(merged: Rosters, kept: Sequence[tuple[Branch, Rosters]], clocks: TeamClocks) -> None:
    for mote in sorted({mote for one, _ in kept for mote in one.heard_s}):
        _, last = max(kept, key=lambda pair: clocks.likely_s(pair[1], pair[0].heard_s.get(mote, -inf)))
        if len({record.lives[mote] for _, record in kept if mote in record.lives}) > 1:
            merged.reflashed.add(mote)
        if mote in last.lives:
            merged.lives[mote] = last.lives[mote]
        if mote in merged.replaced_s and mote not in merged.reflashed:  # so all have met the same flash
            merged.replaced_s[mote] = min(one.replaced_s[mote] for _, one in kept if mote in one.replaced_s)
        merged.note_twin(mote, mote in last.twins)
        if last.boards is not UNSET and mote in last.boards:
            merged.boards = {} if merged.boards is UNSET else merged.boards
            met = {board for _, one in kept for board in (one.boards_of(mote).own, *one.boards_of(mote).left)}
            left = met - {last.boards[mote].own, b""}
            merged.boards[mote] = last.boards[mote]._replace(
                left=tuple(sorted(left)), is_awaited=any(one.boards_of(mote).is_awaited for _, one in kept)
            )


def _pool_doubts(merged: Rosters, records: Sequence[Rosters]) -> None:
    """Each branch may have seen signs of the others. Only signs of some further one remain."""
    merged.outdated_by, merged.missed_visits_s, merged.shown_ids = set(), set(), {}
    merged.upholders, merged.may_lack_retirements = None, False
    merged.unsent_s = {}
    unsent = {(mote, span) for one in records for mote, spans in one.unsent_s.items() for span in spans}
    for mote, span in sorted(unsent):
        if not any(one.may_have_sent(mote, span[1]) for one in records):
            merged.unsent_s.setdefault(mote, []).append(span)
    voided_s = [one.reopened_s for one in records if one.reopened_s is not None]
    for record in records:
        if record.outdated_by and not _has_made_all_that_was_strange(merged, record, records):
            merged.outdated_by |= record.outdated_by
            voided_s.append(0)
        merged.is_forked |= record.is_forked and record.next_key_epoch >= merged.recovered_epoch
        visits_s = _missed_by_all(record, records)
        if visits_s or not record.missed_visits_s:
            merged.may_lack_retirements |= record.may_lack_retirements
            if record.may_lack_retirements or record.upholders is not None:
                merged.missed_visits_s |= visits_s or {UNKNOWN_VISIT_S}
            if record.upholders is not None:
                is_first = merged.upholders is None
                if is_first or record.missed_s < merged.missed_s:
                    merged.missed_s, merged.harmless_s = record.missed_s, record.harmless_s
                merged.upholders = set()
    merged.reopened_s = min(voided_s, default=None)
    if merged.reopened_s is not None and merged.claimed_s + 1 >= merged.reopened_s:
        merged.claimed_s = 0
    if merged.reopened_s is not None and merged.emptied_s + 1 >= merged.reopened_s:
        merged.emptied_s = 0
