"""The signs that this archive is stale: that the motes know of a flight which it lacks (docs/drone.md).

There are two degrees.

- The archive has *missed a flight* if a mote reports a visit that the archive lacks. That flight may have
  called the roll and told only a few motes. So a later flight confirms no hour until so many motes have
  *upheld* the record, by showing no newer roster, that the rest cannot have sealed under one.
- The archive is *old* if a mote shows a roster or a key that the archive never made, or if damage or a merge
  has left it with no sound record. It then confirms nothing and gives no order, until a recovery makes a
  roster and a key above all that motes have shown.

Invariants:
- A sign is on disk before the visit that found it sets the mote's clock, since the setting erases the sign.
- `upholders` is None unless a missed flight is still in doubt.
- `strange_version` and `strange_epoch` are the highest that any mote has shown.

In a merge, a team's doubt ends only if another team's record explains it.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec import Struct

from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.state.clocks import AHEAD_S, Clocks
from frostline.formats.visit import KeyReport
from frostline.mote.time.clock import LAST_S

UNKNOWN_VISIT_S = -2  # stands for a missed visit of which the time is not known
_UNKNOWN_SORTIE = -LAST_S
_UNSAVED_S = 2 * AHEAD_S  # of a sortie's end, in which a kill may have kept 0.4.0's visits from its record
_UNSENT_MAX = 4  # of each mote's visits by other teams
# A mote that shows more is lying, and there would be no room above it.
_VERSION_MAX = 1 << 15
EPOCH_MAX = 1 << 48

Sending = tuple[int, int]  # a sortie, and a time that it sent


class Staleness(Struct):
    """What the motes have shown of flights, rosters and keys that this record lacks."""

    # Of a missed flight:
    upholders: set[int] | None = None  # the motes that were met since, and had no newer roster
    shown_ids: dict[int, int] = {}  # by such a mote: how many ids it knew the survey to have
    missed_s: int = 0  # the latest time at which the missed flight can have flown
    harmless_s: int = 0  # nothing had sealed under a roster of the missed flight by this time
    missed_visits_s: set[int] = set()  # its visits, one a minute, for a merge to account for
    upheld_s: int = 0  # when all motes had last upheld the record, or it was recovered
    upheld_before_s: int | None = None  # `upheld_s` as it was before motes first upheld the record
    tells_ids_s: int = LAST_S  # flights since then have told the motes of ids, which earlier releases did not
    # Of the record's own visits:
    sent_to: dict[int, bytes] = {}  # by sortie: a bit for each mote that was sent a time
    last_sent: dict[int, list[Sending]] = {}  # by mote: the times that the last such sortie sent it
    unsent_s: dict[int, list[tuple[int, int]]] = {}  # by mote: spans that end in another team's visit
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
    before_recovery_s: dict[int, int] = {}  # by mote: the last visit that it reported to that recovery

    @property
    def is_old(self) -> bool:
        return self.is_lost or self.is_forked or bool(self.outdated_by)

    @property
    def has_missed_a_flight(self) -> bool:
        return self.upholders is not None

    # Whose visit it was

    def note_sending(self, mote: int, at_s: int, sortie: int) -> bool:
        """Return whether it is news, which must be durable before the time goes."""
        known = {one for one in self.last_sent.get(mote, []) if one[0] == sortie}
        self.last_sent[mote] = sorted(known | {(sortie, at_s)})
        self.note_sent_to(sortie, 1 << mote)
        return (sortie, at_s) not in known

    def note_sent_to(self, sortie: int, bits: int) -> None:
        bits |= int.from_bytes(self.sent_to.get(sortie, b""))
        self.sent_to[sortie] = bits.to_bytes((bits.bit_length() + 7) // 8)

    def last_sent_s(self, mote: int) -> set[int]:
        return {at_s for _, at_s in self.last_sent.get(mote, ())}

    def note_unsent(self, clocks: Clocks, mote: int, visited_s: int) -> None:
        span = min(self.latest_sent_s(clocks, mote), visited_s - 1), visited_s
        self.unsent_s[mote] = sorted({*self.unsent_s.get(mote, []), span})[-_UNSENT_MAX:]

    def latest_sent_s(self, clocks: Clocks, mote: int) -> int:
        return max([clocks.set_s.get(mote, 0), *self.last_sent_s(mote)])

    def may_have_sent(self, clocks: Clocks, mote: int, at_s: int) -> bool:
        """Whether one of the record's sorties may have told that mote that time."""
        if any(after_s < at_s <= until_s for after_s, until_s in self.unsent_s.get(mote, [])):
            return False
        last = {sortie for sortie, _ in self.last_sent.get(mote, ())}
        return at_s in self.last_sent_s(mote) or any(
            int.from_bytes(self.sent_to[first_s]) >> mote & 1
            if first_s in self.sent_to
            else at_s <= self.latest_sent_s(clocks, mote) or at_s >= last_s - _UNSAVED_S
            for first_s, last_s in clocks.in_the_air_s.items()
            if first_s - 1 <= at_s <= last_s and first_s not in last
        )

    def came_after_upholding(self, clocks: Clocks, mote: int, visited_s: int) -> bool:
        """Whether the mote had that visit after it had upheld the record, though perhaps before all had."""
        if self.upheld_before_s is None:
            return False
        is_new = all(visited_s != told_s for _, told_s in self.unsent_s.get(mote, []))
        return is_new and visited_s > max(self.upheld_before_s, self.latest_sent_s(clocks, mote))

    # A missed flight

    def note_missed_flight(self, clocks: Clocks, visited_s: int, take_off_s: int, after_s: int) -> bool:
        """Return whether it is news. The flight came after `after_s`, whatever its clock showed."""
        before, shown_before = self.upholders, self.shown_ids
        if is_new := self.missed_visits_s.isdisjoint(range(visited_s - AHEAD_S, visited_s + AHEAD_S)):
            self.missed_visits_s.add(visited_s)
        if before is None:
            self.upholders, self.shown_ids = set(), {}
        elif any(self.missed_s <= own_s <= visited_s for own_s in clocks.in_the_air_s):  # so it is a second
            self.upholders = {mote for mote in before if clocks.set_s.get(mote, 0) >= visited_s}
            self.shown_ids = {}
        missed_s = min(max(visited_s, after_s + SURELY_LATER_S), take_off_s)
        if before is None or missed_s < self.missed_s:
            self.missed_s, self.harmless_s = missed_s, 0
        return is_new or (self.upholders, self.shown_ids) != (before, shown_before)

    def note_undated_visit(self, stand_in_s: int = UNKNOWN_VISIT_S) -> None:
        self.missed_visits_s.add(stand_in_s)

    def note_flown_by(self, take_off_s: float) -> None:
        self.missed_s = min(self.missed_s, date_of(take_off_s))

    def note_no_doubt(self, now_s: float) -> None:
        self.tells_ids_s = min(self.tells_ids_s, date_of(now_s))

    def add_upholders(self, motes: Iterable[int], ids: Mapping[int, int]) -> set[int]:
        """Return all the upholders."""
        self.upholders = {*(self.upholders or ()), *motes}
        self.shown_ids = {**ids, **self.shown_ids}
        return self.upholders

    def lose_witnesses(self, motes: set[int]) -> None:
        """These motes can no longer show what they held, and may have passed a roster to the upholders."""
        if self.upholders and motes - self.upholders:
            self.upholders = set()

    def note_harmless(self, now_s: float) -> None:
        self.harmless_s = date_of(now_s) + SURELY_LATER_S

    def note_upheld(self, now_s: float) -> None:
        self.upheld_before_s = self.upheld_s if self.upheld_before_s is None else self.upheld_before_s
        self.upholders, self.upheld_s = None, max(self.upheld_s, date_of(now_s))
        self.shown_ids = {}

    def forget_missed_visits(self) -> None:
        """The operator has listed all the motes, so a missed flight's retirements no longer matter."""
        self.missed_visits_s = set()

    # An old archive

    def note_lost(self) -> None:
        self.is_lost = True

    def note_fork(self) -> None:
        self.is_forked = True

    def note_outdated_by(self, motes: set[int]) -> bool:
        """Return whether it is news."""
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
        self.upholders, self.upheld_before_s, self.recovered_version = None, None, version
        self.upheld_s = LAST_S  # `bring_back_to` or `date_recovery` dates it

    def note_last_visit(self, mote: int, visited_s: int) -> None:
        """A visit of which a recovery is told came before it, even if the recovery never gets a date."""
        if self.upheld_s == LAST_S:
            self.before_recovery_s[mote] = visited_s

    def date_recovery(self, earliest_s: float) -> None:
        """Date a recovery whose flight had no date. A later date would excuse the flights in between."""
        if self.upheld_s == LAST_S:
            self.upheld_s = min(max(date_of(earliest_s), 1), LAST_S)

    def bring_back_to(self, clocks: Clocks, now_s: float) -> None:
        for mote, at_s in clocks.set_s.items():
            if at_s > date_of(now_s) and clocks.in_the_air_s:  # an earlier release noted that time only there
                self.last_sent.setdefault(mote, [(_UNKNOWN_SORTIE, at_s)])
        self.upheld_s, self.missed_s = min(self.upheld_s, date_of(now_s)), min(self.missed_s, date_of(now_s))
        self.harmless_s = min(self.harmless_s, date_of(now_s) + SURELY_LATER_S)

    # Merging

    def merge(self, teams: Sequence["Staleness"]) -> None:
        """Pool what the teams have seen, and drop their doubts. `keep_doubts_of` brings back what is left."""
        for team in teams:
            self.note_ids(team.known_ids)
            self.note_strange_version(team.strange_version)
            self.note_strange_key(team.strange_epoch)
            self.tells_ids_s = max(self.tells_ids_s, team.tells_ids_s)
            self.too_high |= team.too_high
            self.strange_digests |= team.strange_digests
            for sortie, bits in team.sent_to.items():
                self.note_sent_to(sortie, int.from_bytes(bits))
            for mote, sent in team.last_sent.items():
                self.last_sent[mote] = sorted({*self.last_sent.get(mote, []), *sent})
        self.outdated_by, self.missed_visits_s, self.shown_ids, self.unsent_s = set(), set(), {}, {}
        self.upholders = None

    def keep_unsent(self, mote: int, span: tuple[int, int]) -> None:
        self.unsent_s.setdefault(mote, []).append(span)

    def keep_doubts_of(self, team: "Staleness", visits_s: Collection[int]) -> None:
        """No other team made these visits, which that team has missed."""
        self.missed_visits_s.update(visits_s or [UNKNOWN_VISIT_S])
        if team.upholders is not None:
            if self.upholders is None or team.missed_s < self.missed_s:
                self.missed_s, self.harmless_s = team.missed_s, team.harmless_s
            self.upholders = set()


def are_of_one_flight(first_s: int, second_s: int) -> bool:
    """Of two missed visits, so that the record may have noted only one."""
    return abs(first_s - second_s) <= AHEAD_S


def visit_that_gave(epoch: int) -> int:
    """Stands for a missed visit that is known only by its key. The record which made that explains it."""
    return UNKNOWN_VISIT_S - 1 - epoch
