"""One record of rosters from those of teams that flew apart (docs/drone.md).

A *branch* is what one line of flights has ordered and seen. One that another continues is dropped, as a
backup's is. The rest are combined by a function of their set alone, and the merged archive keeps them until
its next flight. That is why the order of merges does not matter.

One branch must have made every roster and key that any has, and then it *leads*. Otherwise motes hold two
meanings of one version, and only a recovery goes above both. No doubt is dropped unless a branch explains it.
"""

from collections.abc import Iterable, Mapping, Sequence
from copy import deepcopy
from dataclasses import fields, replace
from math import inf
from typing import Any, NamedTuple

from msgspec import UNSET
from msgspec.msgpack import encode

from frostline.drone.archive.tables import Row
from frostline.drone.clock_history import ClockHistory
from frostline.drone.coverage import date_of
from frostline.drone.rosters import UNKNOWN_VISIT_S, Rosters
from frostline.formats.survey import Survey
from frostline.geo.geography import Geography, Point
from frostline.mote.roster import digest_of, parts_of

FlightKey = tuple[float, int]  # the drone's clock at the take-off, and how many flights had that before

# By each key:
_LATEST = "set_s", "replaced_s", "doubted_s", "behind_s", "off_until_s", "given_epochs", "in_the_air_s"
_HIGHEST = "known_ids", "certain_ids", "strange_version", "strange_epoch", "tells_ids_s", "window_s"
_OF_ANY = "retired", "added", "speaking", "newly_retired", "reflashed", "too_high"


class Branch(NamedTuple):
    """What an archive holds that two cannot simply pool. Its flights are numbered as it had them."""

    flights: list[FlightKey]
    steps: list[int]  # by flight: how far it had got, or -1 if its key is unknown
    rosters: Rosters | None
    heard_s: dict[int, float]  # by mote
    missing: list[Row]
    short: list[bytes]  # the names of its codewords
    paused: list[Row]
    positions_m: list[Point | None]
    geography: Geography

    def pack(self) -> bytes:
        return encode(self._replace(rosters=self.rosters and in_order(self.rosters)))

    def beyond(self, other: "Branch") -> list[FlightKey]:
        """Its flights that the other lacks, in whole or in part."""
        known = dict(zip(other.flights, other.steps, strict=True))
        return [
            key for key, steps in zip(self.flights, self.steps, strict=True) if steps > known.get(key, -1)
        ]

    def continues(self, other: "Branch") -> bool:
        return not other.beyond(self) and (self.rosters is not None or other.rosters is None)


class Orders(NamedTuple):
    """What came of combining the branches' records."""

    rosters: Rosters | None
    rival_rosters: Sequence[int] = ()  # the standing versions, if no branch leads
    has_rival_keys: bool = False
    disputed: Sequence[int] = ()  # the motes that only some have retired


def in_order(record: Rosters) -> Rosters:
    """Only to be encoded, since its sets are lists. So its bytes do not depend on how those were filled."""
    values = {field.name: getattr(record, field.name) for field in fields(record)}
    lists: dict[str, Any] = {name: sorted(one) for name, one in values.items() if isinstance(one, set)}
    return replace(record, **lists)


def tips_of(branches: Iterable[Branch]) -> list[Branch]:
    """Those that no other continues, the one that flew last at the end."""
    tips: list[Branch] = []
    for one in sorted(branches, key=lambda one: (one.flights[-1:], len(one.missing), *_sized(one.pack()))):
        if one.flights and not any(tip.continues(one) and not one.continues(tip) for tip in tips):
            tips = [*(tip for tip in tips if not one.continues(tip)), one]
    return tips


def _sized(packed: bytes) -> tuple[int, bytes]:
    """Of two copies of one branch, the longer has lost less to damage."""
    return len(packed), packed


def overtaken(tips: Sequence[Branch]) -> Iterable[tuple[FlightKey, float, float]]:
    """The flights that may have counted motes which another branch's roster left out.

    Each comes with the arguments of `Cover.doubted_from`.
    """
    for one in tips:
        for other in tips:
            own, theirs = one.rosters, other.rosters
            if not own or not (unknown := other.beyond(one)):
                continue
            has_doubts = theirs is not None and _has_further_doubts(theirs, own)
            if has_doubts or not (theirs and _allows_for_rosters(own, other)):
                certain_s = own.certain_since_s if own.certain_ids >= (theirs or own).certain_ids else {}
                for key in one.beyond(other):
                    yield (
                        key,
                        0 if has_doubts else min(unknown)[0],
                        certain_s.get(one.flights.index(key), inf),
                    )


def _has_further_doubts(record: Rosters, other: Rosters) -> bool:
    """Whether it has allowed for some roster that neither of them knows, and that may be of any age."""
    is_doubting = any(at_s > other.doubted_s.get(mote, 0) for mote, at_s in record.doubted_s.items())
    return is_doubting or record.recovered_epoch > other.recovered_epoch


def combined(tips: Sequence[Branch], numbers: Mapping[FlightKey, int], survey: Survey) -> Orders:
    """`numbers` are those of the flights in the merged archive."""
    kept = [(one, _renumbered(one, one.rosters, numbers)) for one in tips if one.rosters]
    if not kept:
        return Orders(None)
    records = [record for _, record in kept]
    disputed = set.union(*(one.retired for one in records)) - set.intersection(
        *(one.retired for one in records)
    )
    for one, record in kept:
        for mote in sorted(record.retired - record.speaking):
            if any(_doubts_silence(other, one, mote) for other in tips):
                record.note_speaking(survey, mote)
    by_rosters = [own for own in records if all(_allows_for_rosters(own, other) for other, _ in kept)]
    leaders = [own for own in by_rosters if all(_allows_for_keys(own, other) for other, _ in kept)]
    merged = deepcopy((leaders or records)[-1])
    if len(kept) > 1:
        _pool(merged, records)
        _pool_by_last_visit(merged, kept)
        _pool_doubts(merged, records)
        merged.unwatched_s = min(kept, key=lambda pair: pair[0].flights[0])[1].unwatched_s
    merged.newly_retired |= disputed
    merged.may_lack_retirements |= bool(disputed) and merged.next_key_epoch > merged.key_epoch
    for one in tips:  # damage took its record, and with it the orders of these flights
        if unknown := set.intersection(*(set(one.beyond(other)) for other, _ in kept)):
            merged.note_missed_flight(*2 * [date_of(min(unknown)[0])])
    if leaders:
        return Orders(merged, disputed=sorted(disputed))
    versions = sorted(one.standing.version for one in records)
    merged.is_forked, merged.claimed_s, merged.holders, merged.emptied_s = True, 0, None, 0
    merged.strange_version = max(merged.strange_version, *versions)
    merged.strange_epoch = max(merged.strange_epoch, *(one.next_key_epoch for one in records))
    merged.known_ids = max([merged.known_ids, *(mote + 1 for mote in merged.added)])
    has_rival_keys = len({(one.key_epoch, one.next_key_epoch) for one in records}) > 1
    rivals = versions * (len({one.standing for one in records}) > 1)
    return Orders(merged, rivals, has_rival_keys, sorted(disputed))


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
        and theirs.next_key_epoch < own.recovered_epoch == own.key_epoch
        and max(theirs.added, default=0) < own.known_ids
        and max([other.flights[-1][0], *theirs.in_the_air_s]) <= own.upheld_s
    )


def _doubts_silence(other: Branch, own: Branch, mote: int) -> bool:
    """Whether it has heard a mote that `own` has retired, or may have taken that retirement back."""
    if other.heard_s.get(mote, -inf) > own.heard_s.get(mote, -inf):
        return True
    if not (record := other.rosters):
        return False
    has_reopened = any(one.closed_s is not None for one in record.open)
    return mote in record.speaking or (has_reopened and mote not in record.retired)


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
        for mote, spells in record.refusals.items():
            merged.note_refusals(mote, spells)
        merged.holders = (
            None
            if None in (merged.holders, record.holders)
            else {*(merged.holders or ()), *(record.holders or ())}
        )
    merged.emptied_s = min(one.emptied_s for one in records)
    merged.numbered_s = max((one.numbered_s for one in records if one.numbered_s is not None), default=None)
    certain = (one.certain_since_s for one in records if one.certain_ids == merged.certain_ids)
    merged.certain_since_s = {flight: since_s for some in certain for flight, since_s in some.items()}
    merged.note_clocks(ClockHistory.pooled([one.clocks for one in records]))


def _pool_by_last_visit(merged: Rosters, kept: Sequence[tuple[Branch, Rosters]]) -> None:
    for mote in sorted({mote for one, _ in kept for mote in one.heard_s}):
        _, last = max(kept, key=lambda pair: pair[0].heard_s.get(mote, -inf))
        if len({record.lives[mote] for _, record in kept if mote in record.lives}) > 1:
            merged.reflashed.add(mote)
        if mote in last.lives:
            merged.lives[mote] = last.lives[mote]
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
    voided_s = [one.reopened_s for one in records if one.reopened_s is not None]
    for record in records:
        is_outdone = (record.news, record.next_key_epoch) != (merged.news, merged.next_key_epoch)
        is_explained = record.strange_version <= merged.standing.version and (
            record.strange_epoch in merged.key_epochs or record.strange_epoch < merged.recovered_epoch
        )
        if record.outdated_by and not (is_outdone and is_explained):
            merged.outdated_by |= record.outdated_by
            voided_s.append(0)
        merged.is_forked |= record.is_forked and record.next_key_epoch >= merged.recovered_epoch
        flown = merged.in_the_air_s.items() - record.in_the_air_s.items()
        visits_s = {at_s for at_s in record.missed_visits_s if not any(a - 1 <= at_s <= b for a, b in flown)}
        if visits_s or not record.missed_visits_s:
            merged.may_lack_retirements |= record.may_lack_retirements
            if record.may_lack_retirements or record.upholders is not None:
                merged.missed_visits_s |= visits_s or {UNKNOWN_VISIT_S}
            if record.upholders is not None:
                is_first = merged.upholders is None
                merged.missed_s = record.missed_s if is_first else min(merged.missed_s, record.missed_s)
                merged.upholders = set()
    merged.reopened_s = min(voided_s, default=None)
    if merged.reopened_s is not None and merged.claimed_s + 1 >= merged.reopened_s:
        merged.claimed_s = 0
