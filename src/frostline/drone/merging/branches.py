"""Combining the survey states of teams that flew apart into one (docs/archive.md).

The *survey state*, which the code also calls the *record*, is what a drone remembers of rosters, keys, clocks
and devices. A *branch* is one archive's line of flights, with its survey state. A branch is dropped only if
another has all its flights and every save of its state (saves.py), as with a backup. The rest are the *tips*.
The result depends only on the set of tips, and the merged archive keeps them until its next flight. So the
order of merges does not matter.

One branch must have made every roster and key that any has, and then it *leads*. Otherwise one version number
has two meanings, and it takes a *recovery*: a flight that makes a roster and a key above all others.

A branch has *doubts* if motes have shown it signs of a flight that it lacks. A doubt is dropped only if
another branch explains it. A flight's *cover* is the span of time for which it fetched all that sealed. To
*void* a cover is to cancel it, so that it confirms no hour.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from copy import deepcopy
from dataclasses import replace
from math import inf, nextafter
from typing import NamedTuple

from msgspec.msgpack import encode

from frostline.drone.archive.dates import DISPLACED
from frostline.drone.archive.same_flights import LOST, FlightKey, FlightRow
from frostline.drone.archive.saves import Saved, Saves, has_save, lacking_in, pooled
from frostline.drone.archive.tables import Row
from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.state import SurveyState
from frostline.drone.state.clocks import Clocks
from frostline.drone.state.devices import Boards
from frostline.drone.state.staleness import MissedVisits, visit_that_gave
from frostline.drone.state.stored import flattened
from frostline.drone.state.team_clocks import TeamClocks, may_be_after_parting
from frostline.drone.state.visit_names import VisitName
from frostline.formats.survey import Survey
from frostline.geo.geography import Geography, Point
from frostline.geo.places import Places

_Copies = Mapping[FlightKey, list[FlightRow]]


class Branch(NamedTuple):
    """The part of an archive that a merge cannot simply pool. Its flights keep that archive's numbers."""

    flights: list[FlightKey]
    steps: list[int]  # by flight, as in its row
    rosters: SurveyState | None
    heard_s: dict[int, float]  # by mote
    missing: list[Row]
    short: list[bytes]  # unused. It keeps its place, so that an earlier release's branch can be read
    paused: list[Row]
    positions_m: list[Point | None]
    geography: Geography
    rows: list[FlightRow] = []  # noqa: RUF012
    saves: Saves = {}  # noqa: RUF012
    since_a_loss: SurveyState | None = None  # what its flights have noted since damage took `rosters`
    undated: list[int] = []  # noqa: RUF012 (the motes whose `heard_s` is no true time)
    forgotten: int = 0  # so many of its first flights, of which damage may have taken whom they heard

    @property
    def places(self) -> Places:
        return Places(self.positions_m, self.geography)

    def pack(self) -> bytes:
        return encode(self, enc_hook=flattened)

    def beyond(self, other: "Branch") -> list[FlightKey]:
        """This branch's flights that `other` lacks, in whole or in part.

        Two teams may each have flown different last sorties of the same flight.
        """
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
        """The first take-off among `flights`, or 0 if one of them has lost its date."""
        rows = (row for key, row in zip(self.flights, self.rows, strict=True) if key in flights)
        return 0 if any(row.is_undated == DISPLACED for row in rows) else min(flights)[0]

    def may_have_heard_undated(self, mote: int, other: "Branch") -> bool:
        """Whether this branch may have visited the mote at an unknown time, in a flight that `other` lacks.

        Such a visit cannot be put in order among the other branch's visits.
        """
        if mote not in self.undated:
            return False
        rows = dict(zip(self.flights, self.rows, strict=True))
        return not all(rows[key].has_its_date and rows[key].finished for key in self.beyond(other))

    def can_show_whom_it_heard(self, other: "Branch") -> bool:
        """Whether this branch still knows which motes it heard in the flights that `other` lacks.

        That takes its survey state and its table of motes, both undamaged.
        """
        alone = self.beyond(other)
        return not alone or (bool(self.rosters) and set(self.flights[: self.forgotten]).isdisjoint(alone))

    def may_void(self, other: "Branch") -> bool:
        """Whether this branch has doubts that `other` lacks, and so may have had reason to void the other's
        covers.
        """
        return not self.rosters or not other.rosters or _has_further_doubts(self.rosters, other.rosters)

    def without_covers(self, flights: Container[FlightKey]) -> "Branch":
        pairs = zip(self.flights, self.rows, strict=True)
        return self._replace(rows=[row.doubted_from(0, inf) if key in flights else row for key, row in pairs])

    def with_lost_flights(self, files: Collection[str]) -> "Branch":
        """This branch, with a doubt added because the damaged archives named by `files` have lost some
        flights.

        Such a flight may have changed the roster, so any cover may have counted motes that were no longer on
        it. The doubt counts as a save, so that no backup passes for a copy of the result.
        """
        if not (record := deepcopy(self.rosters)):
            return self
        take_off_s = max(self.flights)[0]
        after_s = max([0, date_of(take_off_s), *record.clocks.in_the_air_s.values()]) + SURELY_LATER_S
        files = [file or f"?at {after_s}" for file in files]
        record.note_lost_flights([VisitName(file, 2, 0) for file in files], after_s)
        saves = pooled([self.saves, dict.fromkeys(files, Saved(take_off_s, 1))])
        return self._replace(rosters=record, saves=saves)

    def as_copy_of(self, file: str) -> "Branch":
        """This branch, marked as having everything that the damaged archive `file` had.

        That ends the doubt that `with_lost_flights` added.
        """
        return self._replace(saves=pooled([self.saves, {file: Saved(max(self.flights)[0], 2)}]))

    def continues(self, other: "Branch") -> bool:
        has_its_record = (self.rosters or not other.rosters) and not lacking_in(self.saves, other.saves)
        return bool(has_its_record) and not other.beyond(self)


class Orders(NamedTuple):
    """The result of combining the branches' survey states, with the conflicts that were found."""

    rosters: SurveyState | None
    rival_rosters: Sequence[int] = ()  # the standing versions, if no branch leads
    has_rival_keys: bool = False
    disputed: Sequence[int] = ()  # the motes that only some have retired
    taken_back: Sequence[int] = ()  # likewise, but another has since reinstated them


def tips_of(branches: Iterable[Branch], unchecked: Sequence[Branch] = ()) -> list[Branch]:
    """The branches that no other branch includes and continues, with the one that flew last at the end."""

    def order(one: Branch) -> tuple[object, ...]:
        """The key for sorting branches by their last flights. Of two copies of one branch, the less damaged
        sorts later.
        """
        is_checked, packed = one not in unchecked, one.pack()
        return (
            one.flights[-1:],
            is_checked,
            -one.steps.count(LOST),
            len(one.missing),
            len(packed),
            packed,
        )

    tips: list[Branch] = []
    for one in sorted(branches, key=order):
        if one.flights and not _is_outdone(one, tips):
            tips = [*(tip for tip in tips if not one.continues(tip)), one]
    return tips


def _is_outdone(one: Branch, others: Iterable[Branch]) -> bool:
    return any(other.continues(one) and not one.continues(other) for other in others)


def in_order_flown(tips: Sequence[Branch], rows: Mapping[FlightKey, FlightRow]) -> list[FlightKey]:
    """The flights in order of their dates.

    A flight with no date follows the flight before it in its branch, or goes by its first report.
    """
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
    """Choose which branches' rows for each flight go into the merge.

    Returns them twice: as they are, and with their covers cut back where another team may have changed the
    roster. Two kinds of row are left out:

    - a backup's, since the archive that went on from it knows all that it knew;
    - that of a team which voided its covers only because it met a roster or a key that the other team has
      made.
    """
    plain, doubted = defaultdict(list), defaultdict(list)
    others = [_without_explained_doubts(one, tips) for one in tips]
    clocks = TeamClocks(map(_clocks_of, tips))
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
    """Yield the flights of `one` whose covers are in doubt, since `other` may have changed the roster before
    them.

    Each comes with the time from which it is in doubt, and the time since which its cover holds under any
    roster.
    """
    own, theirs = one.rosters or SurveyState.at_deployment(survey.deployed), other.rosters
    has_doubts = theirs is not None and _has_further_doubts(theirs, own)
    if (unknown := other.beyond(one)) and (has_doubts or not (theirs and _allows_for_rosters(own, other))):
        certain_s = (
            own.deadline.certain_since_s
            if own.deadline.certain_ids >= (theirs or own).deadline.certain_ids
            else {}
        )
        for key in one.beyond(other):
            is_unordered = has_doubts or any(
                clocks.differ(own.clocks, key[0], _clocks_of(other), at_s) for at_s, _ in unknown
            )
            yield (
                key,
                0 if is_unordered else other.earliest_s(unknown),
                certain_s.get(one.flights.index(key), inf),
            )


def _was_outdated_only_by(one: Branch, other: Branch, tips: Sequence[Branch]) -> bool:
    record, maker = _without_explained_doubts(one, tips).rosters, other.rosters
    if (
        not record
        or not maker
        or not record.staleness.outdated_by
        or record.staleness.is_forked
        or maker.staleness.is_old
    ):
        return False
    leads = _allows_for_rosters(maker, one) and _allows_for_keys(maker, one)
    return (
        leads
        and _has_made_all_that_was_strange(maker, record, tips)
        and not _has_further_doubts(record, maker)
    )


def _has_only_missed_ids(record: SurveyState, tips: Sequence[Branch]) -> bool:
    """Whether a team's only doubt came from motes with ids that its survey's file lacked, and another team
    added those.
    """
    if record.keys.key_epoch != record.keys.next_key_epoch:  # a third team may have put that key to use
        return False
    return _are_all_missed_visits_here(record, tips) and any(
        not one.staleness.is_old
        and record.staleness.known_ids <= one.deadline.certain_ids
        # A mote that a recovery has not asked may know of ids from before that.
        and all(
            one.keys.given_epochs.get(mote, 0) >= record.keys.recovered_epoch
            for mote in record.staleness.outdated_by
        )
        for one in (tip.rosters for tip in tips if tip.rosters)
    )


def _has_made_all_that_was_strange(maker: SurveyState, record: SurveyState, tips: Sequence[Branch]) -> bool:
    """Whether the survey state `maker` made every unknown roster and key that the state `record` has met on
    motes.

    The version alone does not show it, since a third team's roster may have the same.
    """
    is_recovered = record.staleness.strange_version < maker.staleness.recovered_version
    has_other_news = (record.news, record.keys.next_key_epoch) != (maker.news, maker.keys.next_key_epoch)
    return (
        (has_other_news or _has_only_missed_ids(record, tips))
        and record.staleness.strange_version <= maker.members.standing.version
        and (
            is_recovered
            or record.staleness.strange_digests
            <= {*maker.members.every_digest().values(), *maker.staleness.too_high}
        )
        and (
            record.staleness.strange_epoch in maker.keys.key_epochs
            or record.staleness.strange_epoch < maker.keys.recovered_epoch
        )
        and record.staleness.known_ids <= max(maker.staleness.known_ids, maker.deadline.certain_ids)
    )


def _missed_by_all(record: SurveyState, tips: Sequence[Branch]) -> MissedVisits:
    """The visits that `record` learned of from motes but lacks, and that no branch in the merge has made."""
    others = [one.rosters for one in tips if one.rosters]
    saves = pooled(one.saves for one in tips if one.rosters)
    sorties, unnamed_s, times_s = record.staleness.missed_visits
    flown = {sortie for one in others for sortie in one.clocks.in_the_air_s.items()}
    flown -= record.clocks.in_the_air_s.items()
    of_keys = {visit_that_gave(epoch) for one in others for epoch in one.keys.key_epochs}

    def is_flown(at_s: int) -> bool:
        return any(first_s - 1 <= at_s <= last_s for first_s, last_s in flown)

    def is_made(mote: int, at_s: int) -> bool:
        """Whether some branch made the visit to this mote at `at_s`, which is known only by its time.

        Releases up to 0.5.0 gave their visits no names.
        """
        made_s = [own_s for one in others for own_s in one.staleness.unnamed_visits_s.get(mote, ())]
        return at_s in made_s or (is_flown(at_s) and at_s < max(made_s, default=0))

    return MissedVisits(
        {sortie: count for sortie, count in sorties.items() if not has_save(saves, sortie, count)},
        {mote: at_s for mote, at_s in unnamed_s.items() if not is_made(mote, at_s)},
        {at_s for at_s in times_s - of_keys if not is_flown(at_s)},
    )


def _are_all_missed_visits_here(record: SurveyState, tips: Sequence[Branch]) -> bool:
    return any(record.staleness.missed_visits) and not any(_missed_by_all(record, tips))


def _without_explained_doubts(one: Branch, tips: Sequence[Branch]) -> Branch:
    """The branch without the doubts that came from flights which it had missed, if the merge has all those
    flights.
    """
    if (
        not (record := one.rosters)
        or record.keys.recovered_epoch
        or not _are_all_missed_visits_here(record, tips)
    ):
        return one
    members, explained = (record := deepcopy(record)).members, []
    for mote, at_s in members.doubted_s.items():
        # That doubt may have taken the place of one for another board, or for a roster of its own.
        boards = record.devices.boards_of(mote)
        if (
            at_s == record.staleness.upheld_s
            and mote not in members.off_until_s
            and boards == Boards(boards.own)
        ):
            explained.append(mote)
    members.drop_doubts(explained)
    return one._replace(rosters=record)


def _has_further_doubts(record: SurveyState, other: SurveyState) -> bool:
    """Whether the survey state `record` suspects some unknown roster that the state `other` does not."""
    is_doubting = any(
        at_s > other.members.doubted_s.get(mote, 0) for mote, at_s in record.members.doubted_s.items()
    )
    return is_doubting or record.keys.recovered_epoch > other.keys.recovered_epoch


def combined(tips: Sequence[Branch], numbers: Mapping[FlightKey, int], survey: Survey) -> Orders:
    """Combine the survey states of these branches.

    `numbers` has each flight's number in the merged archive.
    """
    tips = [_without_explained_doubts(one, tips) for one in tips]
    kept = [(one, _renumbered(one, one.rosters, numbers)) for one in tips if one.rosters]
    partial = [(one, _renumbered(one, one.since_a_loss, numbers)) for one in tips if one.since_a_loss]
    if not kept:
        kept, partial = [(one._replace(rosters=record), record) for one, record in partial], []
    if not kept:
        return Orders(None)
    records, every = [record for _, record in kept], [record for _, record in (*kept, *partial)]
    clocks = TeamClocks(one.clocks for one in every)
    disputed = set.union(*(one.members.retired for one in every)) - set.intersection(
        *(one.members.retired for one in records)
    )
    taken_back = {mote for mote in disputed if _is_taken_back(mote, every)}
    disputed -= taken_back
    for one, record in *kept, *partial:
        for mote in sorted(record.members.retired - record.members.speaking):
            if any(_doubts_silence(other, one, mote, clocks) for other in tips):
                record.note_speaking(survey, mote)
    by_rosters = [own for own in records if all(_allows_for_rosters(own, other) for other, _ in kept)]
    leaders = [own for own in by_rosters if all(_allows_for_keys(own, other) for other, _ in kept)]
    merged = deepcopy((leaders or records)[-1])
    # A key that waits already shuts out the motes that were retired in every state that has it.
    with_the_key = [one for one in records if merged.keys.next_key_epoch in one.keys.key_epochs]
    may_get_the_key = disputed - set.intersection(*(one.members.retired for one in with_the_key))
    if len(every) > 1:
        _pool(merged, [*kept, *partial], clocks)
        _pool_doubts(merged, [one._replace(rosters=record) for one, record in kept], every)
        merged.deadline.note_unwatched(min(kept, key=lambda pair: pair[0].flights[0])[1].deadline.unwatched_s)
    ids = max([survey.motes, *(mote + 1 for mote in taken_back)])  # the survey's file may be an old one
    merged.reinstate(replace(survey, added=ids - survey.deployed), taken_back)
    merged.members.note_disputed(disputed)
    if may_get_the_key and merged.keys.next_key_epoch > merged.keys.key_epoch:
        merged.keys.doubt_retirements()
    for one in tips:  # damage took its record, and with it the orders of these flights
        if unknown := set.intersection(*(set(one.beyond(other)) for other, _ in kept)):
            merged.note_missed_flight(*2 * [date_of(one.earliest_s(unknown))])
    if leaders:
        return Orders(merged, disputed=sorted(disputed), taken_back=sorted(taken_back))
    versions = sorted(one.members.standing.version for one in records)
    merged.staleness.note_fork()
    merged.deadline.forget_fetched()
    merged.staleness.note_strange_version(max(versions))
    merged.staleness.note_strange_key(max(one.keys.next_key_epoch for one in records))
    merged.staleness.note_ids(max(merged.members.added, default=-1) + 1)
    has_rival_keys = len({(one.keys.key_epoch, one.keys.next_key_epoch) for one in records}) > 1
    rivals = versions * (len({one.members.standing for one in records}) > 1)
    return Orders(merged, rivals, has_rival_keys, sorted(disputed), sorted(taken_back))


def _allows_for_rosters(own: SurveyState, other: Branch) -> bool:
    assert other.rosters
    made, theirs = own.members.every_digest(), other.rosters.members.every_digest()
    is_made = all(made.get(version, digest) == digest for version, digest in theirs.items())
    is_known = max(theirs) in made or not max(theirs)
    return (is_made and is_known) or _has_recovered_from(own, other)


def _allows_for_keys(own: SurveyState, other: Branch) -> bool:
    assert other.rosters
    is_made = (
        set(other.rosters.keys.key_epochs) <= set(own.keys.key_epochs)
        and other.rosters.keys.key_epoch <= own.keys.key_epoch
    )
    return is_made or _has_recovered_from(own, other)


def _has_recovered_from(own: SurveyState, other: Branch) -> bool:
    """Whether `own` has made a recovery that supersedes all of `other`, as when a lost archive is found
    again.
    """
    theirs = other.rosters
    return (
        theirs is not None
        and theirs.members.standing.version < own.staleness.recovered_version
        and theirs.keys.next_key_epoch < own.keys.recovered_epoch <= own.keys.key_epoch
        and max(theirs.members.added, default=0) < own.staleness.known_ids
        and max([other.flights[-1][0], *theirs.clocks.in_the_air_s]) <= own.staleness.upheld_s
    )


def _is_taken_back(mote: int, records: Sequence[SurveyState]) -> bool:
    """Whether a retired mote is back in service after the merge.

    It is if one team has reinstated it, and no other has since retired it again or made a key that shuts it
    out. Retirements are told apart by their random marks, since two branches may give them the same number.
    """
    retiring = [one for one in records if mote in one.members.retired]
    return any(
        all(
            one.members.retirements.get(mote, 0) <= own.members.reinstated[mote]
            and all(named != mote for named, _ in one.members.retirement_marks - own.members.retirement_marks)
            and set(one.keys.key_epochs) <= set(own.keys.key_epochs)
            for one in retiring
        )
        for own in records
        if mote in own.members.reinstated and mote not in own.members.retired
    )


def _doubts_silence(other: Branch, own: Branch, mote: int, clocks: TeamClocks) -> bool:
    """Whether `other` may have heard a mote that `own` has retired, or may have reinstated that mote."""
    if not other.can_show_whom_it_heard(own):
        return True
    own_s, other_s = own.heard_s.get(mote, -inf), other.heard_s.get(mote, -inf)
    ours, theirs = _clocks_of(own), _clocks_of(other)
    is_later = clocks.likely_s(theirs, other_s) > clocks.likely_s(ours, own_s)
    if is_later or clocks.differ(ours, own_s, theirs, other_s):
        return True
    if other.may_have_heard_undated(mote, own):
        return True
    take_offs_s = [at_s for at_s, _ in other.beyond(own)]
    if own.may_have_heard_undated(mote, other) and any(at_s <= other_s for at_s in take_offs_s):
        return True
    if may_be_after_parting(ours, theirs, other_s, take_offs_s):
        return True
    if not (record := other.rosters or other.since_a_loss):
        return False
    if take_offs_s and mote in record.members.broken_off - record.members.retired:
        return True
    has_reopened = any(
        one.closed_s is not None for one in record.members.open
    )  # 0.4.0 noted no reinstatement
    return (
        mote in record.members.speaking
        or mote in record.members.reinstated
        or (has_reopened and mote not in record.members.retired)
    )


def _clocks_of(branch: Branch) -> Clocks | None:
    return branch.rosters.clocks if branch.rosters else None


def _renumbered(branch: Branch, record: SurveyState, numbers: Mapping[FlightKey, int]) -> SurveyState:
    record = deepcopy(record)
    for subject in record.deadline, record.devices:
        subject.renumber([numbers[key] for key in branch.flights])
    return record


def _pool(merged: SurveyState, kept: Sequence[tuple[Branch, SurveyState]], clocks: TeamClocks) -> None:
    """Add to `merged` all that the teams have observed of the motes."""

    def last_to_meet(mote: int) -> SurveyState:
        _, last = max(kept, key=lambda pair: clocks.likely_s(pair[1].clocks, pair[0].heard_s.get(mote, -inf)))
        return last

    records, met = [record for _, record in kept], sorted({mote for one, _ in kept for mote in one.heard_s})
    merged.members.merge([one.members for one in records])
    merged.clocks.merge([one.clocks for one in records])
    lasts = {mote: last_to_meet(mote) for mote in met}
    merged.devices.merge([one.devices for one in records], {mote: lasts[mote].devices for mote in met})
    merged.sizings.merge([one.sizings for one in records], {mote: lasts[mote].sizings for mote in met})
    merged.staleness.merge([one.staleness for one in records])
    merged.deadline.merge([one.deadline for one in records])
    merged.facts.merge([one.facts for one in records])


def _pool_doubts(merged: SurveyState, tips: Sequence[Branch], every: Sequence[SurveyState]) -> None:
    """Give `merged` those of the teams' doubts that no other team explains.

    Each team may have seen signs of the others' flights, so only signs of some further team remain. `every`
    has all the survey states, including any that were begun afresh after damage.
    """
    may_lack_retirements = False
    for record in (tip.rosters for tip in tips if tip.rosters):
        stale = record.staleness
        if record.deadline.reopened_s is not None:
            merged.deadline.void_since(record.deadline.reopened_s)
        if stale.outdated_by and not _has_made_all_that_was_strange(merged, record, tips):
            merged.staleness.note_outdated_by(stale.outdated_by)
            merged.deadline.void_since(0)
        if stale.is_forked and record.keys.next_key_epoch >= merged.keys.recovered_epoch:
            merged.staleness.note_fork()
        if not _are_all_missed_visits_here(record, tips):
            may_lack_retirements |= record.keys.may_lack_retirements
            if record.keys.may_lack_retirements or stale.has_missed_a_flight:
                merged.staleness.keep_doubts_of(stale, _missed_by_all(record, tips))
    merged.keys.merge([one.keys for one in every], may_lack_retirements)
