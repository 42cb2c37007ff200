"""The signs that this archive is stale: that the motes know of a flight which it lacks (docs/drone.md).

They are a part of the *survey state*, or *record*, which the archive keeps between flights. There are two
degrees.

- The archive has *missed a flight* if a mote reports a visit that the archive lacks. That flight may have
  called the roll and told only a few motes. So a later flight confirms no hour until so many motes
  (*upholders*) have shown no newer roster that the rest cannot have sealed under one.
- The archive is *old* if a mote shows a roster or a key that the archive never made, or if damage or a merge
  has left it with no sound record. It then confirms nothing and gives no order, until a *recovery* makes a
  roster and a key above all that motes have shown.

Each visit leaves a *name* with its mote, which identifies the archive's last save. Releases up to 0.5.0 left
none. A key's version is called its *epoch*.

Invariants:
- A sign is on disk before the visit that found it sets the mote's clock, since the setting erases the sign.
- A visit is this record's own only if the archive has the save that names it (visit_names.py).
- `upholders` is None unless a missed flight is still in doubt.
- `strange_version` and `strange_epoch` are the highest that any mote has shown.

In a merge, a team's doubt ends only if another team's record explains it.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from frostline.drone.clock_history import sortie_at
from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.state.by_mote import keep_highest
from frostline.drone.state.clocks import Clocks
from frostline.drone.state.visit_names import VisitName
from frostline.formats.visit import FreshnessReport, KeyReport
from frostline.mote.time.clock import LAST_S

UNKNOWN_VISIT_S = -2  # stands for a missed visit of which the time is not known
# A mote that shows more is lying, and there would be no room above it.
_VERSION_MAX = 1 << 15
EPOCH_MAX = 1 << 48


class MissedVisits(NamedTuple):
    """The visits that a survey state lacks, as far as a merge needs to know them."""

    sorties: dict[str, int]
    unnamed_s: dict[int, int]
    times_s: set[int]


class Staleness(Struct):
    """What the motes have shown of flights, rosters and keys that this survey state lacks."""

    # Of a missed flight:
    upholders: set[int] | None = None  # the motes that were met since, and had no newer roster
    shown_ids: dict[int, int] = {}  # by such a mote: how many ids it knew the survey to have
    missed_s: int = 0  # the earliest time at which a missed flight can have flown
    shown_s: int = 0  # when the first flew that a mote remembers, if that is later
    harmless_s: int = 0  # nothing had sealed under a roster of the missed flight by this time
    missed_sorties: dict[str, int] = {}  # by sortie: the most saves that the name of a missed visit had
    missed_unnamed_s: dict[int, int] = {}  # by mote: the time of a missed visit that had no name
    missed_visits_s: set[int] = set()  # the times of missed visits that no mote is known to have had
    reported: dict[int, str] = {}  # by mote: the name, or else the time, of its last missed visit
    upheld_s: int = 0  # when all motes had last upheld the record, or it was recovered
    tells_ids_s: int = LAST_S  # flights since then have told the motes of ids, which earlier releases did not
    # Of the visits by release 0.5.0 or earlier, which had no names:
    unnamed_visits_s: dict[int, list[int]] = {}  # by mote: the times of the last such visits by this record
    yet_to_name: set[int] = set()  # the motes of that table that have had no named visit since
    allows_unnamed: bool = False  # a recovery has since allowed for all of them, whoever made them
    # Of an old archive:
    is_lost: bool = False  # damage has taken the record
    is_forked: bool = False  # a merge has found rival rosters or keys
    outdated_by: set[int] = set()  # the motes that showed a roster or a key which this record lacks
    strange_version: int = 0  # the highest version of such a roster
    strange_epoch: int = 0  # the highest epoch of such a key
    strange_digests: set[bytes] = set()  # of such rosters, for a merge to account for
    too_high: set[bytes] = set()  # the digests of such rosters whose versions leave no room above them
    known_ids: int = 0  # the most ids that such a roster has shown, or that a recovery has known
    recovered_version: int = 0  # of the last recovery's roster, or 0 if an earlier release made it

    @property
    def is_old(self) -> bool:
        return self.is_lost or self.is_forked or bool(self.outdated_by)

    @property
    def has_missed_a_flight(self) -> bool:
        return self.upholders is not None

    @property
    def first_shown_s(self) -> int:
        return max(self.missed_s, self.shown_s)

    @property
    def missed_visits(self) -> MissedVisits:
        return MissedVisits(self.missed_sorties, self.missed_unnamed_s, self.missed_visits_s)

    def surely_lacks_a_flight(self, clocks: Clocks) -> bool:
        """Whether the archive surely lacks a flight.

        It is not sure if the unknown visits have no names, and fall within its own sorties, which may not
        have recorded them.
        """
        are_own = [
            sortie_at(clocks.in_the_air_s, at_s) is not None for at_s in self.missed_unnamed_s.values()
        ]
        return bool(self.missed_sorties or self.missed_visits_s or not are_own or not all(are_own))

    def may_have_missed_visits_after(self, at_s: float, clocks: Clocks) -> bool:
        """Whether a flight that the archive surely lacks may have flown after this time."""
        return (self.has_missed_a_flight or at_s <= self.upheld_s) and self.surely_lacks_a_flight(clocks)

    # Whose visit it was

    def knows_unnamed(self, clocks: Clocks, mote: int, visited_s: int, within_s: int) -> bool:
        """Whether a mote's last visit, which has no name, is one that this record knows of or can explain.

        If this archive has already left a name with the mote, the explanation is that the mote was rolled
        back.
        """
        has_been_named = mote in clocks.set_s and mote not in self.yet_to_name
        is_own = any(abs(visited_s - at_s) <= within_s for at_s in self.unnamed_visits_s.get(mote, ()))
        return not visited_s or is_own or has_been_named or self.allows_unnamed

    def note_named(self, mote: int) -> None:
        self.yet_to_name.discard(mote)

    def note_reported(self, mote: int, told: FreshnessReport) -> bool:
        """Record the missed visit that a mote reports, and return whether it is new.

        A mote repeats its report until it is told the time.
        """
        visit = told.visit_name.hex() or str(told.visited_s)
        is_news, self.reported[mote] = self.reported.get(mote) != visit, visit
        return is_news

    def note_missed_name(self, name: VisitName) -> None:
        keep_highest(self.missed_sorties, {name.sortie: name.saves})

    def note_missed_unnamed(self, mote: int, visited_s: int) -> None:
        self.missed_unnamed_s[mote] = visited_s

    def note_missed_time(self, visited_s: int = UNKNOWN_VISIT_S) -> None:
        self.missed_visits_s.add(visited_s)

    # A missed flight

    def note_missed_flight(self, clocks: Clocks, latest_s: int, missed_s: int, shown_s: int = 0) -> None:
        """Record that the archive has missed a flight at some time between `missed_s` and `latest_s`.

        The flights since then are in doubt. Motes that were met before `latest_s` no longer count as
        upholders, since the missed flight may have come after that. A mote may remember it at `shown_s`.
        """
        before = self.upholders
        if before is None:
            self.upholders, self.shown_ids = set(), {}
        elif any(
            self.missed_s <= own_s <= latest_s for own_s in clocks.in_the_air_s
        ):  # so it is a second one
            self.upholders = {mote for mote in before if clocks.set_s.get(mote, 0) >= latest_s}
            self.shown_ids = {}
        self.shown_s = min(max(missed_s, shown_s), LAST_S if before is None else self.first_shown_s)
        if before is None or missed_s < self.missed_s:
            self.missed_s, self.harmless_s = missed_s, 0

    def note_flown_by(self, take_off_s: float) -> None:
        self.missed_s = min(self.missed_s, date_of(take_off_s))
        self.shown_s = min(self.shown_s, date_of(take_off_s))

    def note_no_doubt(self, now_s: float) -> None:
        self.tells_ids_s = min(self.tells_ids_s, date_of(now_s))

    def add_upholders(self, motes: Iterable[int], ids: Mapping[int, int]) -> set[int]:
        """Add motes that have shown no newer roster to the upholders, and return all the upholders."""
        self.upholders = {*(self.upholders or ()), *motes}
        self.shown_ids = {**ids, **self.shown_ids}
        return self.upholders

    def lose_witnesses(self, motes: set[int]) -> None:
        """Start collecting upholders afresh, if any of `motes` is lost or wiped before it has become one.

        Such a mote can no longer show what it held, and may have passed a newer roster to the upholders.
        """
        if self.upholders and motes - self.upholders:
            self.upholders = set()

    def note_harmless(self, now_s: float) -> None:
        self.harmless_s = date_of(now_s) + SURELY_LATER_S

    def note_upheld(self, now_s: float) -> None:
        self.upholders, self.upheld_s = None, max(self.upheld_s, date_of(now_s))
        self.shown_ids = {}

    def forget_missed_visits(self) -> None:
        """Forget the missed visits, once the operator has listed all the motes that they still have.

        It then no longer matters whom the missed flights retired.
        """
        self.missed_sorties, self.missed_unnamed_s, self.missed_visits_s = {}, {}, set()

    # An old archive

    def note_lost(self) -> None:
        self.is_lost = True

    def note_fork(self) -> None:
        self.is_forked = True

    def note_outdated_by(self, motes: set[int]) -> bool:
        """Record that these motes have shown an unknown roster or key. Return whether that is news."""
        is_news = not motes <= self.outdated_by
        self.outdated_by |= motes
        return is_news

    def note_ids(self, ids: int) -> None:
        self.known_ids = max(self.known_ids, ids)

    def note_strange_key(self, epoch: int) -> None:
        self.strange_epoch = max(self.strange_epoch, epoch)

    def note_strange_version(self, version: int) -> None:
        self.strange_version = max(self.strange_version, version)

    def note_strange_roster(self, told: KeyReport) -> None:
        if told.roster_digest:
            self.strange_digests.add(told.roster_digest)
        if told.roster_version < _VERSION_MAX:
            self.note_strange_version(told.roster_version)
        else:
            self.too_high.add(told.roster_digest)

    def note_recovered_version(self, version: int) -> None:
        self.recovered_version = version

    def note_recovery(self, version: int) -> None:
        self.outdated_by, self.is_lost, self.is_forked = set(), False, False
        self.strange_digests = set()  # whose rosters no merge need account for any more
        self.upholders, self.recovered_version, self.allows_unnamed = None, version, True
        self.upheld_s = LAST_S  # `bring_back_to` or `date_recovery` dates it

    def date_recovery(self, earliest_s: float) -> None:
        """Give the time `earliest_s` to a recovery that was flown with an untrusted clock.

        Otherwise a merge would take later flights to have come before the recovery.
        """
        if self.upheld_s == LAST_S:
            self.upheld_s = min(max(date_of(earliest_s), 1), LAST_S)

    def bring_back_to(self, now_s: float) -> None:
        self.upheld_s, self.missed_s = min(self.upheld_s, date_of(now_s)), min(self.missed_s, date_of(now_s))
        self.shown_s = min(self.shown_s, date_of(now_s))
        self.harmless_s = min(self.harmless_s, date_of(now_s) + SURELY_LATER_S)

    # Merging

    def merge(self, teams: Sequence["Staleness"]) -> None:
        """Pool the `teams`' observations, and clear all doubts. `keep_doubts_of` then restores those that
        remain.
        """
        for team in teams:
            self.note_ids(team.known_ids)
            self.note_strange_version(team.strange_version)
            self.note_strange_key(team.strange_epoch)
            self.tells_ids_s = max(self.tells_ids_s, team.tells_ids_s)
            self.too_high |= team.too_high
            self.strange_digests |= team.strange_digests
            self.reported = team.reported | self.reported
            for mote, times_s in team.unnamed_visits_s.items():
                self.unnamed_visits_s[mote] = sorted({*self.unnamed_visits_s.get(mote, ()), *times_s})
            self.yet_to_name |= team.yet_to_name
        self.outdated_by, self.upholders, self.shown_ids = set(), None, {}
        self.forget_missed_visits()

    def keep_doubts_of(self, team: "Staleness", missed: MissedVisits) -> None:
        """In a merge, keep the doubts of one `team`, because no other team made the visits that it has
        `missed`.
        """
        keep_highest(self.missed_sorties, missed.sorties)
        keep_highest(self.missed_unnamed_s, missed.unnamed_s)
        self.missed_visits_s.update(missed.times_s if any(missed) else [UNKNOWN_VISIT_S])
        if team.upholders is not None:
            self.shown_s = min(team.first_shown_s, LAST_S if self.upholders is None else self.first_shown_s)
            if self.upholders is None or team.missed_s < self.missed_s:
                self.missed_s, self.harmless_s = team.missed_s, team.harmless_s
            self.upholders = set()


def visit_that_gave(epoch: int) -> int:
    """A negative number that stands in for the time of a missed visit, which is known only by the key that it
    gave.

    In a merge, the team that made that key then explains the visit.
    """
    return UNKNOWN_VISIT_S - 1 - epoch
