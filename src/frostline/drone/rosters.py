"""The drone's record of rosters, and its judgement of who is `current` (docs/seal.md).

A roster that has been replaced is *open* while enough of its members may still hold it to seal under it.
Such a seal takes no account of motes that are not on it. So the record keeps each open roster, and for every
mote the time at which the last roster without it was known to be closed.

A retired mote is presumed to hold no roster, until the drone hears it. A roster that closed on that
presumption is kept, so that it can open again. A record that proves to be old or lost knows too little to
vouch for anything, and must `recover`.

It is plain data. Whoever keeps it must make a new roster or key durable before any mote hears of it, and so
each time that a real mote is sent: a visit that the record lacks is another team's.
The rest may be saved late, since to forget that a roster closed only makes the drone more careful.
"""

import secrets
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from math import inf
from typing import NamedTuple

from msgspec import UNSET, UnsetType

from frostline.drone.clock_check import allowed_s
from frostline.drone.clock_history import ClockHistory, Jump
from frostline.drone.corrections import Correction, Doubt
from frostline.drone.coverage import SURELY_LATER_S, date_of, whole_hour_s
from frostline.drone.rival_boards import Sighting, pooled
from frostline.drone.slow_clocks import SlowClocks
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.stripes import stripe_sizes
from frostline.formats.survey import HOUR_S, Survey, ids_max
from frostline.formats.visit import KeyReport
from frostline.mote.roster import digest_of, parts_of
from frostline.mote.time.clock import LAST_S

UNKNOWN_VISIT_S = -2  # stands for a missed visit of which the time is not known
_UNKNOWN_SORTIE = -LAST_S
_LATELY_S = HOUR_S  # about a flight
_AHEAD_S = 60  # a flight notes that it is in the air so far ahead, to spare a write at each visit
_UNSAVED_S = 2 * _AHEAD_S  # of a sortie's end, in which a kill may have kept 0.4.0's visits from its record
_UNSENT_MAX = 4  # of each mote's visits by other teams
_STEP_S_MIN = 10 * 60  # a smaller setting hardly changes how long a reading seems to have waited
_RANDOM_BITS = 32  # of a real drone's epoch, below its count. So no copy of a record makes the same key
_LEAP = 16  # of versions and keys, at a recovery: over those that only motes which were not met have seen
_KEY_COUNT_S = (
    3 * HOUR_S
)  # of the clock, for each count of a recovery's key. Ten years take under half of all
# A mote that shows more is lying, and there would be no room above it.
_VERSION_MAX = 1 << 15
_EPOCH_MAX = 1 << 48

Spell = tuple[int, int, int]  # of a mote's refusals: the first and the last by its clock, and their number
Sending = tuple[int, int]  # a sortie, and a time that it sent


class RollCall(NamedTuple):
    """How one went. It stands if more than half of the roster answered, and a quorum in all."""

    stands: bool
    members: int  # of the roster before it, less the retired
    members_heard: int
    heard: int  # in all, less the retired


class Boards(NamedTuple):
    """The EUI-64s of the radios that have answered for one mote."""

    own: bytes = b""
    left: tuple[bytes, ...] = ()  # on the operator's word
    other: bytes | None = None  # that of its last visit, if that board was not the mote
    is_awaited: bool = False  # a board was dismissed, and no flight has yet fetched all that it holds
    dismissal: bytes = b""  # the name of the last whose board a dated visit has read through


@dataclass(slots=True)
class OpenRoster:
    """One that has been replaced, but under which a round may still be planned and sealed."""

    roster: Roster
    moved: set[int]  # its members that hold a later version, or are retired
    wanted: list[int]  # by stripe: how many more must move before the rest are no majority
    closed_s: int | None = None  # when it was last taken to be closed
    is_unknown: bool = False  # it stands for all that a lost record had. Any mote may be on them, or off
    certain: set[int] = field(default_factory=set)  # of `moved`: those that were not merely presumed silent
    is_from_upgrade: bool = False  # it stands for those that an earlier release closed, at no known time
    may_be_off: set[int] = field(default_factory=set)  # its members that one of those left out

    def may_lack(self, mote: int) -> bool:
        return self.is_unknown or mote not in self.roster or mote in self.may_be_off

    @property
    def was_overlooked(self) -> bool:
        """Whether motes may have been told that they are on every roster, while it could still seal."""
        return self.is_unknown or self.closed_s is not None


@dataclass(slots=True)
class Rosters:
    """All that the drone must remember of its roll calls."""

    standing: Roster
    retired: set[int] = field(default_factory=set)
    open: list[OpenRoster] = field(default_factory=list)
    off_until_s: dict[int, int] = field(default_factory=dict)  # by mote that a closed roster left out
    added: set[int] = field(default_factory=set)  # later motes that have answered a roll call which stood
    key_epoch: int = 0  # of the mesh key in use
    next_key_epoch: int = 0  # if higher, of the key that the next roll call to stand will put to use
    key_epochs: list[int] = field(default_factory=lambda: [0])  # all that were ever made, in order
    corrections: dict[int, list[Correction]] = field(default_factory=dict)  # by mote, of its readings' times
    # Of real devices only, by mote:
    outdated_by: set[int] = field(default_factory=set)  # it showed a roster or a key that this record lacks
    set_s: dict[int, int] = field(default_factory=dict)  # when its clock was last set
    set_in_ram_s: dict[int, int] = field(
        default_factory=dict
    )  # its time then, if its flash did not take that
    set_by: dict[int, tuple[int, int]] = field(
        default_factory=dict
    )  # a time of two sorties, and which set it
    set_in_ram_flight: dict[int, int] = field(default_factory=dict)  # the first that found it so
    doubts: dict[int, list[Doubt]] = field(default_factory=dict)  # of its readings' times
    lives: dict[int, int] = field(default_factory=dict)  # the `life` of the flash that it was last met with
    replaced_s: dict[int, int] = field(default_factory=dict)  # when that was first met
    untold_boots: dict[int, tuple[bytes, int]] = field(default_factory=dict)  # a mark, and when it was met
    unwatched_s: int | None = None  # the start of the first hour after the survey's first flight
    refusals: dict[int, list[Spell]] = field(default_factory=dict)  # in order
    awaited: dict[int, Spell] = field(default_factory=dict)  # refusals that a retry may undo; 0 once it has
    window_s: int = 0  # the survey's, for whoever reads the archive without its file
    quorum: int = 0  # likewise
    flash_bytes: int = 0  # likewise
    called_s: int = 0  # the take-off of the last flight that called the roll, whether or not that stood
    layouts_mended: int = 0  # how often motes were renamed or moved, so that no merge takes that back
    deployed: int = 0  # likewise
    numbered_s: int | None = None  # readings from this time on have numbers (numbered.py)
    reflashed: set[int] = field(default_factory=set)  # that flash is not the first that it was met with
    twins: set[int] = field(default_factory=set)  # at their last visit they only relayed
    boards: dict[int, Boards] | UnsetType = UNSET  # a testbed has none, and its record leaves this out
    sightings: dict[int, list[Sighting]] = field(default_factory=dict)  # of other boards and flashes
    saved_s: dict[int, int] = field(default_factory=dict)  # an earlier visit that may be its flash's last
    steps: dict[int, tuple[int, int]] = field(default_factory=dict)  # its last large setting: when, and lead
    jumps: dict[int, list[Jump]] = field(default_factory=dict)  # beyond what its clock can drift
    digests: dict[int, bytes] = field(default_factory=dict)  # by version, of the rosters that were replaced
    clocks: ClockHistory = field(default_factory=ClockHistory)  # change it through `note_clocks`
    slow_clocks: SlowClocks = field(default_factory=SlowClocks)  # which follows from that
    # What the retired have shown:
    speaking: set[int] = field(default_factory=set)  # they were heard since the operator last named them
    broken_off: set[int] = field(default_factory=set)  # any mote that has answered since its last whole visit
    retirements: dict[int, int] = field(default_factory=dict)  # by mote: how often it was named so
    reinstated: dict[int, int] = field(default_factory=dict)  # by mote: how many of those were taken back
    retirement_marks: set[tuple[int, int]] = field(default_factory=set)  # a mote, and chance, for each
    presumed_closed: list[OpenRoster] = field(default_factory=list)  # only while the others stay silent
    reopened_s: int | None = None  # covers since then are void. Whoever has them voids them, and clears this
    doubted_s: dict[int, int] = field(default_factory=dict)  # by mote: it vouches for nothing before this
    # Of a record that proved old, or was lost:
    is_lost: bool = False
    is_forked: bool = False  # a merge has found rival rosters or keys
    in_the_air_s: dict[int, int] = field(default_factory=dict)  # from and until when its sorties set clocks
    upholders: set[int] | None = None  # those met with no later roster, since one told of a flight it lacks
    missed_s: int = 0  # when that flight was, at the latest
    harmless_s: int = 0  # a flight has shown that no roster of its making had sealed by then
    missed_visits_s: set[int] = field(default_factory=set)  # one a minute, for a merge to account for
    shown_ids: dict[int, int] = field(default_factory=dict)  # by mote: how many it first knew of after it
    tells_ids_s: int = LAST_S  # flights since then have told the motes of ids, which earlier releases did not
    upheld_s: int = 0  # when they were last all, or it was recovered. Flights before that are allowed for
    may_lack_retirements: bool = False  # those of such a flight, until the operator names the motes
    sent_to: dict[int, bytes] = field(default_factory=dict)  # by sortie: a bit for each mote sent a time
    last_sent: dict[int, list[Sending]] = field(default_factory=dict)  # by mote: all of the last such sortie
    # By mote: between which times the record surely sent it none, and it had a visit at the second.
    unsent_s: dict[int, list[tuple[int, int]]] = field(default_factory=dict)
    given_epochs: dict[int, int] = field(default_factory=dict)  # by mote: of the newest key that it was sent
    newly_retired: set[int] = field(default_factory=set)  # by name, since a flight last landed
    newly_replaced: set[int] = field(default_factory=set)  # likewise, those found with another flash
    given_next_key: set[int] = field(default_factory=set)  # until it is used, they take no neighbour's roster
    stray_epochs: dict[int, int] = field(default_factory=dict)  # by mote: likewise, of another record's key
    strange_version: int = 0  # the highest that a mote has shown, of rosters that it never made
    strange_epoch: int = 0  # likewise, of keys
    strange_digests: set[bytes] = field(default_factory=set)  # of such rosters, for a merge to account for
    too_high: set[bytes] = field(default_factory=set)  # the digests of such rosters that it cannot go above
    known_ids: int = 0  # the most that such a roster has shown the survey to have, or a recovery has known
    recovered_epoch: int = 0  # of the key that its last recovery made
    upheld_before_s: int | None = None  # if motes have since upheld it, each as of its own visit
    before_recovery_s: dict[int, int] = field(default_factory=dict)  # by mote: the last visit that it told of
    recovered_version: int = 0  # of its roster, above all that its flight met. Or 0, from an earlier release
    named: set[int] | None = None  # the only motes that get keys, since the operator has named them
    named_epoch: int = 0  # of the key that was made then
    unnamed: set[int] = field(default_factory=set)  # they are retired only since their ids are new since
    certain_since_s: dict[int, float] = field(default_factory=dict)  # by flight: its cover under any roster
    certain_frontiers: list[tuple[bytes, float]] = field(default_factory=list)  # the last one's
    behind_s: dict[int, int] = field(default_factory=dict)  # the horizon of each that was last behind
    certain_ids: int = 0  # that those flights knew of
    # Of what was fetched where no cover shows it. These bear on the deadline, and on no verdict:
    holders: set[int] | None = None  # they may hold what no flight has fetched. None for all in service
    emptied_s: float = 0  # by when each of those had last given all that it held
    claimed_s: float = 0  # the last take-off that left nothing, by the word of motes that were newly met

    def __post_init__(self) -> None:
        if self.clocks == ClockHistory() and self.slow_clocks != SlowClocks():
            self.note_clocks(ClockHistory.of_earlier_release(self.slow_clocks, self.jumps, self.in_the_air_s))

    @classmethod
    def at_deployment(cls, deployed: int) -> "Rosters":
        return cls(Roster.everyone(deployed))

    @property
    def news(self) -> tuple[int, int]:
        """It changes when a roll call leaves the drone with something to tell the motes."""
        return self.standing.version, self.key_epoch

    def in_service(self, survey: Survey) -> set[int]:
        """The motes that are thought to be in the basin. A spare is not, until a roll call has heard it."""
        return self.added.union(range(survey.deployed)) - self.retired

    @property
    def is_old(self) -> bool:
        return self.is_lost or self.is_forked or bool(self.outdated_by)

    @property
    def newest_key_epoch(self) -> int:
        """Of the keys that may be handed out and put to use."""
        return self.key_epoch if self.may_lack_retirements else self.next_key_epoch

    @property
    def is_recovering(self) -> bool:
        return self.named_epoch == self.recovered_epoch > self.key_epoch and not self.may_lack_retirements

    def change_key(self, may_be_a_backup: bool = False, leap: int = 1) -> None:
        """Make a mesh key that no mote which is retired by now will ever be given (docs/drone.md)."""
        if may_be_a_backup:
            count = (self.next_key_epoch >> _RANDOM_BITS) + leap
            self.next_key_epoch = count << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)
        else:
            self.next_key_epoch += 1
        self.key_epochs.append(self.next_key_epoch)

    def note_key_given(self, mote: int, epoch: int) -> bool:
        """Return whether it is news, which must be durable before the mote is sent that key."""
        if is_news := epoch > self.given_epochs.get(mote, 0):
            self.given_epochs[mote] = epoch
        return is_news

    def may_lack_newest_key(self, mote: int) -> bool:
        """After a visit of which only this record is left."""
        return self.given_epochs.get(mote, 0) < self.newest_key_epoch

    def given_key_in_use(self, motes: Iterable[int]) -> set[int]:
        """Those of them that this record knows to have been sent it. No flight sends the deployment's."""
        return {mote for mote in motes if self.given_epochs.get(mote, 0) >= self.key_epoch > 0}

    def has_made_roster(self, told: KeyReport) -> bool:
        """A mote or a record of an earlier release has no digest, and then only the version can tell."""
        version = told.roster_version
        is_standing = version == self.standing.version
        made = digest_of(parts_of(self.standing)) if is_standing else self.digests.get(version)
        return version <= self.standing.version and (not made or told.roster_digest in (b"", made))

    def is_stray_key(self, told: KeyReport) -> bool:
        """Whether the mote's next key is from another copy of this record, and can simply be withdrawn."""
        is_waiting = told.epoch_in_use in self.key_epochs and told.epoch not in self.key_epochs
        has_no_rival = self._has_missed_a_roll_call(told) or self.next_key_epoch == self.key_epoch
        return is_waiting and has_no_rival and self.has_made_roster(told) and not self.is_old

    def note_stray_key(self, mote: int, told: KeyReport, take_off_s: int, has_told_when: bool) -> None:
        """Its maker may know of a theft, unless the operator has named the motes since."""
        self.stray_epochs[mote] = told.epoch
        if told.epoch > self.named_epoch and not self.is_recovering:
            self.may_lack_retirements = True
            if not (has_told_when or self._has_missed_a_roll_call(told)):  # it flew since the mote was met
                met_s = self.set_s.get(mote, 0)
                landings_s = (end_s for start_s, end_s in self.in_the_air_s.items() if start_s <= met_s + 1)
                self.note_missed_flight(max(landings_s, default=0), take_off_s)
            self.missed_visits_s.add(visit_that_gave(told.epoch))

    def may_leave_key(self, told: KeyReport) -> bool:
        """Whether a stray key may be another team's, whose roll call counts on the mote's having it."""
        return self.next_key_epoch == self.key_epoch and not self._has_missed_a_roll_call(told)

    @property
    def with_unwanted_key(self) -> set[int]:
        """Their next keys will not be put to use, and keep them from taking a roster from neighbours."""
        stray = {mote for mote, epoch in self.stray_epochs.items() if epoch not in self.key_epochs}
        return stray | self.given_next_key if self.may_lack_retirements else stray

    def _has_missed_a_roll_call(self, told: KeyReport) -> bool:
        """Then so had the maker of its key, who can call none without meeting a mote that knows better."""
        return told.roster_version < self.standing.version or told.epoch_in_use < self.key_epoch

    def is_declined_key(self, told: KeyReport) -> bool:
        """Whether the mote's next key is this record's, and will not be put to use."""
        is_waiting = told.epoch in self.key_epochs and told.epoch > max(told.epoch_in_use, self.key_epoch)
        return is_waiting and self.may_lack_retirements and not self.is_old

    def note_in_the_air(self, since_s: int, now_s: int) -> bool:
        """Return whether it is news, which must be durable before a mote is told the time."""
        if is_news := self.in_the_air_s.get(since_s, -1) < now_s:
            self.in_the_air_s[since_s] = now_s + _AHEAD_S
        return is_news

    def note_set(self, mote: int, at_s: int, sortie: int) -> None:
        self.set_s[mote] = at_s
        self.set_by.pop(mote, None)
        if self.clocks.setter_of(self.in_the_air_s, at_s, sortie, None) is not None:
            self.set_by[mote] = at_s, sortie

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

    def note_unsent(self, mote: int, visited_s: int) -> None:
        span = min(self._latest_sent_s(mote), visited_s - 1), visited_s
        self.unsent_s[mote] = sorted({*self.unsent_s.get(mote, []), span})[-_UNSENT_MAX:]

    def _latest_sent_s(self, mote: int) -> int:
        return max([self.set_s.get(mote, 0), *self.last_sent_s(mote)])

    def may_have_sent(self, mote: int, at_s: int) -> bool:
        """Whether one of its sorties may have told that mote that time. Two teams may fly at once.

        Of the last that sent it any, it knows exactly. A rollback can bring back an earlier one's.
        """
        if any(after_s < at_s <= until_s for after_s, until_s in self.unsent_s.get(mote, [])):
            return False
        last = {sortie for sortie, _ in self.last_sent.get(mote, ())}
        return at_s in self.last_sent_s(mote) or any(
            int.from_bytes(self.sent_to[first_s]) >> mote & 1
            if first_s in self.sent_to
            else at_s <= self._latest_sent_s(mote) or at_s >= last_s - _UNSAVED_S  # an earlier release's
            for first_s, last_s in self.in_the_air_s.items()
            if first_s - 1 <= at_s <= last_s and first_s not in last
        )

    def note_clocks(self, clocks: ClockHistory) -> None:
        self.clocks, self.slow_clocks = clocks, clocks.doubts(self.in_the_air_s)

    def allowed_for_s(self, mote: int) -> float:
        """Until when the mote may have had visits that the record lacks, and no harm done."""
        if self.slow_clocks.may_be_fast(self.upheld_s):  # so it was before then
            return max(
                (
                    at_s
                    for at_s in self.in_the_air_s
                    if at_s < self.upheld_s and not self.slow_clocks.may_be_fast(at_s)
                ),
                default=0,
            )
        is_undated = self.recovered_epoch and not self.upheld_s  # an earlier release's recovery
        return self.doubted_until_s(mote) if is_undated else self.upheld_s

    def came_after_upholding(self, mote: int, visited_s: int) -> bool:
        """Whether the mote had that visit after it had upheld the record, though perhaps before all had."""
        if self.upheld_before_s is None or mote in self.retired:
            return False
        is_new = all(visited_s != told_s for _, told_s in self.unsent_s.get(mote, []))
        return is_new and visited_s > max(self.upheld_before_s, self._latest_sent_s(mote))

    def note_missed_flight(self, visited_s: int, take_off_s: int, after_s: int = 0) -> bool:
        """It may have called the roll, and retired motes. Return whether this is news.

        Whatever its clock showed, it came after the record's own last visit to that mote.
        """
        before, shown_before = self.upholders, self.shown_ids
        if self.may_lack_retirements and not self.missed_visits_s:  # by an earlier release
            self.missed_visits_s.add(UNKNOWN_VISIT_S)
        if is_new := self.missed_visits_s.isdisjoint(range(visited_s - _AHEAD_S, visited_s + _AHEAD_S)):
            self.missed_visits_s.add(visited_s)
        if before is None:
            self.upholders, self.shown_ids = set(), {}
        elif any(self.missed_s <= own_s <= visited_s for own_s in self.in_the_air_s):  # so it is a second one
            self.upholders = {mote for mote in before if self.set_s.get(mote, 0) >= visited_s}
            self.shown_ids = {}
        missed_s = min(max(visited_s, after_s + SURELY_LATER_S), take_off_s)
        if before is None or missed_s < self.missed_s:
            self.missed_s, self.harmless_s = missed_s, 0
        self.may_lack_retirements = True
        if visited_s < min(self.in_the_air_s, default=LAST_S):  # so its own first flight was not the survey's
            self.unwatched_s = 0
        return is_new or (self.upholders, self.shown_ids) != (before, shown_before)

    def note_missed_ids(self, survey: Survey, ids: Mapping[int, int]) -> bool:
        """A missed flight that knew of more motes may have a roster of them. Return whether it is news."""
        if self.upholders is None:
            return False
        knowing = {mote for mote, count in ids.items() if count > survey.motes} - self.outdated_by
        self.known_ids = max([self.known_ids, *(ids[mote] for mote in knowing)])
        return self._note_outdated_by(knowing)

    def _note_outdated_by(self, motes: set[int]) -> bool:
        """Nothing dates the fork, so any flight may have counted motes that a roster had left out."""
        if is_news := not motes <= self.outdated_by:
            self.outdated_by |= motes
            self._void_since(0)
        return is_news

    @property
    def in_doubt_from_s(self) -> int:
        """The flights since then may have met only motes that a missed one wrote off."""
        return max(self.missed_s, 0 if self.slow_clocks.may_be_fast(self.harmless_s) else self.harmless_s)

    def yet_to_uphold(self, survey: Survey) -> set[int]:
        """Any one of them may hold the roster of a missed flight, and pass it on."""
        return set() if self.upholders is None else set(range(survey.motes)) - self.upholders - self.retired

    def uphold(self, survey: Survey, motes: Collection[int], ids: Mapping[int, int], now_s: float) -> bool:
        """These have shown one flight no later roster. Return whether it may rely on the record.

        `ids` is by mote: how many it knew the survey to have, before that flight told it.
        """
        if self.upholders is None:
            self.tells_ids_s = min(self.tells_ids_s, date_of(now_s))
            return True
        self.upholders.update(motes)
        self.shown_ids = {**ids, **self.shown_ids}
        if self.yet_to_uphold(survey):
            if is_harmless := not self._may_have_sealed_without(survey, motes):
                self.harmless_s = date_of(now_s) + SURELY_LATER_S
            return is_harmless
        if self._may_have_sealed_without(survey, self.upholders):
            self.doubted_s |= dict.fromkeys(range(survey.motes), date_of(now_s))
            self._void_since(self.in_doubt_from_s)
            # That flight may also have reinstated those on whose silence a roster had closed, or will close.
            at_risk = [one for one in self.presumed_closed if self._may_reopen(survey, one)]
            presumed = {mote for one in (*at_risk, *self.open) for mote in one.moved - one.certain}
            presumed |= {mote for mote in self.retired if mote in self.standing}
            for mote in sorted(presumed & self.retired - self.newly_retired):
                self._doubt_silence(survey, mote)
        self.upheld_before_s = self.upheld_s if self.upheld_before_s is None else self.upheld_before_s
        self.upholders, self.upheld_s = None, max(self.upheld_s, date_of(now_s))
        self.shown_ids = {}
        return True

    def _lose_witnesses(self, motes: set[int]) -> None:
        """They can no longer show what they held. The upholders may since have had it from them."""
        if self.upholders and motes - self.upholders:
            self.upholders = set()

    def _may_have_sealed_without(self, survey: Survey, motes: Collection[int]) -> bool:
        """Under a missed roster. It has a quorum, and most must hold it. A new flash may have forgotten.

        Any mote may have been taken in, also one that this record has written off or retired.
        """
        never_held = {mote for mote in motes if self.replaced_s.get(mote, 0) < self.missed_s} - self.retired
        # A roll call tells a quorum of each id that it takes in. So ids that too few knew of are newer.
        known = {mote: self.shown_ids[mote] for mote in never_held & self.shown_ids.keys()}
        could_be_on_it = set(range(survey.motes))
        if self.tells_ids_s < self.missed_s and not survey.is_quorum(could_be_on_it - known.keys()):
            could_be_on_it &= self.added.union(range(max([survey.deployed, *known.values()])))
        others = Counter(map(survey.stripe_of, could_be_on_it - never_held))
        return max(others.values(), default=0) > survey.stripe_quorum // 2

    def note_strange(self, mote: int, told: KeyReport, is_recovery_flight: bool) -> bool:
        """Return whether this is news that the record is old. What a recovery has yet to replace is none."""
        is_strange_key = told.epoch > self.named_epoch and told.epoch not in self.key_epochs
        has_made_roster = self.has_made_roster(told)
        if is_strange_key:
            self.strange_epoch = max(self.strange_epoch, min(told.epoch, _EPOCH_MAX))
        if not has_made_roster and told.roster_digest:
            self.strange_digests.add(told.roster_digest)
        if not has_made_roster and told.roster_version < _VERSION_MAX:
            self.strange_version = max(self.strange_version, told.roster_version)
        is_excused = has_made_roster or self._predates_recovery(told, is_recovery_flight)
        if not has_made_roster and told.roster_version >= _VERSION_MAX:
            self.too_high.add(told.roster_digest)  # it is excused already, or the record must now recover
        is_proof = is_strange_key or not is_excused
        # Only a roll call puts a key to use.
        is_proof |= told.epoch_in_use > self.key_epoch and told.epoch_in_use >= self.named_epoch
        # A recovery that knew of too few motes would take a roster of the others to be closed.
        # A mote that has the recovery's key was asked before, and may since have been told of later ids.
        is_unasked = told.epoch < self.recovered_epoch and not self._has_told_of_ids(told)
        if told.roster_ids > self.known_ids and (is_unasked or not has_made_roster):
            self.known_ids, is_proof = told.roster_ids, True
        return is_proof and self._note_outdated_by({mote})

    def _predates_recovery(self, told: KeyReport, is_recovery_flight: bool) -> bool:
        """Whether no later copy of this record can have made the mote's roster.

        While the recovery's key is not in use, such a roster spreads to motes that lack that key.
        No version is too high for a later copy, since that may have leapt over a forged one.
        """
        is_earlier = told.roster_version < self.recovered_version or told.roster_digest in self.too_high
        is_key_in_use = self.key_epoch == self.recovered_epoch
        return told.epoch < self.recovered_epoch and (is_recovery_flight or is_earlier or is_key_in_use)

    def _has_told_of_ids(self, told: KeyReport) -> bool:
        """Whether the mote has them from a roster of this record's, which it can get without the key."""
        is_own = told.roster_digest in (digest_of(parts_of(self.standing)), *self.digests.values())
        return is_own and told.roster_ids <= max(self.added, default=-1) + 1

    def surpass(self, survey: Survey) -> bool:
        """Keep a recovery's roster above all that it meets. Return whether that took a new one.

        Otherwise each mote would have to drop its own, and be in doubt until the drone came back.
        """
        if is_due := self.is_recovering and not self.is_old and self.strange_version >= self.standing.version:
            self.recovered_version = self.strange_version + _LEAP
            self._move_to(survey, replace(self.standing, version=self.recovered_version), None)
        return is_due

    def surpass_key(self, told: KeyReport) -> bool:
        """Likewise its key. Motes that were sent the last one then `may_lack_newest_key`."""
        is_outdone = self.next_key_epoch == self.recovered_epoch < told.epoch <= _EPOCH_MAX
        if is_due := self.is_recovering and not self.is_old and is_outdone:
            if self.recovered_epoch not in self.given_epochs.values():
                self.key_epochs.remove(self.recovered_epoch)
            self.next_key_epoch = self.strange_epoch = told.epoch
            self.change_key(may_be_a_backup=True, leap=_LEAP)
            self.named_epoch = self.recovered_epoch = self.next_key_epoch
        return is_due

    def recover(self, survey: Survey, named: Collection[int], clock_s: float = 0) -> None:
        """Go on with a roster and a key above all that motes have shown, and vouch for nothing earlier.

        However sound the record looks, since only the operator may know that a newer one was lost.
        The drone's clock only makes it likely that the key is above those of motes that it has yet to meet.
        """
        count = min(max(date_of(clock_s), 0), LAST_S) // _KEY_COUNT_S
        members = self._name(survey, named, count << _RANDOM_BITS)
        for mote in sorted(set(named) - members):  # a lost flight may have reinstated it
            self.note_speaking(survey, mote)
        self._void_since(0)
        version = max(self.standing.version, self.strange_version) + _LEAP
        self.open = [_unknown_rosters(survey, version)]
        self.presumed_closed, self.outdated_by, self.is_lost, self.is_forked = [], set(), False, False
        self.upholders, self.upheld_before_s, self.recovered_version = None, None, version
        self.recovered_epoch, self.upheld_s = self.next_key_epoch, LAST_S  # `bring_back_to` dates it
        self.added.update(mote for mote in members if mote >= survey.deployed)
        self.digests[self.standing.version] = digest_of(parts_of(self.standing))
        self.standing = self._roster_of(survey, version, members)
        self._presume_silent(survey, self.retired, None)

    def note_last_visit(self, mote: int, visited_s: int) -> None:
        """One of which a recovery is told came before it, even if that never gets a date."""
        if self.upheld_s == LAST_S:
            self.before_recovery_s[mote] = visited_s

    def date_recovery(self, earliest_s: float) -> None:
        """If its flight had no date. A later flight's date would allow for those that were missed between."""
        if self.upheld_s == LAST_S:
            self.upheld_s = min(max(date_of(earliest_s), 1), LAST_S)

    def change_key_for(self, survey: Survey, named: Collection[int]) -> None:
        """Where only the list of the retired is in doubt, a key is enough."""
        if retired := (self.retired - self.unnamed - self.newly_retired).intersection(named):
            raise UserError(  # a missed flight may have reinstated them
                f"this archive has motes {', '.join(map(str, sorted(retired)))} as retired; --reinstate those"
                " that are yours, and leave the others out of --new-key-for"
            )
        self._name(survey, named)
        self._presume_silent(survey, self.retired, None)

    def _name(self, survey: Survey, named: Collection[int], least_epoch: int = 0) -> set[int]:
        """Retire all the others, and make a key. Return the motes that may have it."""
        _require_ids(survey, named, "keep")
        if (ids := min(self.known_ids, ids_max(survey.deployed))) > survey.motes:
            raise UserError(
                f"motes have shown that ids run to {ids - 1}, so the survey's file is an old one; use the"
                f" newest, or name each of motes {survey.motes}-{ids - 1} in --recover or in --retire"
            )
        self.known_ids = max(self.known_ids, survey.motes)
        self.reinstate(survey, self.unnamed.intersection(named))
        members = set(named) - self.retired
        if not survey.is_quorum(members):
            raise UserError(f"it takes a quorum of {survey.quorum:,} motes to go on; name all that you have")
        # An id that no roll call has heard may be retired only since an earlier recovery did not know it.
        unheard = set(named) - self.added.union(range(survey.deployed))
        self.speaking |= unheard & self.retired
        self.next_key_epoch = max(self.next_key_epoch, self.strange_epoch, least_epoch)
        self.change_key(may_be_a_backup=True, leap=_LEAP)
        self.named, self.named_epoch, self.may_lack_retirements = members, self.next_key_epoch, False
        self.retire_the_unnamed(survey)
        self.unnamed, self.missed_visits_s = set(), set()
        return members

    def upgrade(self, survey: Survey, versions: Mapping[int, int]) -> None:
        """An earlier release kept no digests, nor the rosters that it closed on the word of `--retire`.

        `versions` is by mote: of the roster that it last showed. Any other may still hold one of those.
        """
        if 0 in self.digests or self.recovered_epoch or not self.standing.version:
            return
        self.digests[0] = digest_of(parts_of(Roster.everyone(survey.deployed)))
        if not self.retired or len(self.open) == self.standing.version:  # or it closed none
            return
        if self.standing.version == 1:
            one = _replaced(survey, Roster.everyone(survey.deployed))
        else:
            members = self.in_service(survey) | self.retired
            one = _any_roster_of(survey, Roster.of(self.standing.version - 1, members, survey.deployed))
            gone = {mote for mote in self.retired if mote not in self.standing}
            one.is_unknown = bool(self.off_until_s.keys() - gone)  # or else it lacks only later motes
            one.may_be_off = gone & self.off_until_s.keys()
        one.is_from_upgrade = True
        seen = {mote for mote in versions if versions[mote] == self.standing.version}
        one.moved = {mote for mote in seen | self.retired if mote in one.roster}
        one.closed_s, one.certain = 0, one.moved - self.retired
        moved = Counter(map(survey.stripe_of, one.moved))
        one.wanted = [wanted - moved[stripe] for stripe, wanted in enumerate(one.wanted)]
        self.presumed_closed.append(one)
        for mote in sorted(self.speaking):
            self.note_speaking(survey, mote)

    def wanted_to_close_again(self, survey: Survey) -> int:
        """How many more motes must move, before those count that a roster which has opened again lacks."""
        again = [one for one in self.open if one.closed_s is not None and not one.is_unknown]
        lacking = [one for one in again if any(map(one.may_lack, self.in_service(survey)))]
        return max((sum(max(count, 0) for count in one.wanted) for one in lacking), default=0)

    def may_be_overlooked(self, mote: int) -> bool:
        """Whether its id is new since a recovery. It may be on a lost roster, even if it is shut out."""
        return self.recovered_epoch > 0 and mote >= self.known_ids and mote not in self.added

    def is_shut_out(self, mote: int) -> bool:
        """Whether the drone must not believe it. A change of key says that a retired mote may be captured."""
        return self.next_key_epoch > 0 and mote in self.retired

    def retire(self, survey: Survey, motes: Iterable[int], now_s: float | None) -> None:
        """Take the operator's word that these will never speak again."""
        named = set(motes)
        _require_ids(survey, named, "retire")
        self._lose_witnesses(named - self.retired)
        self.retired |= named
        self.newly_retired |= named
        for mote in sorted(named):
            self.retirements[mote] = self.retirements.get(mote, 0) + 1
            self.reinstated.pop(mote, None)
        self.speaking -= named
        self.unnamed -= named
        self.holders = self.holders and self.holders - named
        self._presume_silent(survey, named, now_s)

    def retire_the_unnamed(self, survey: Survey) -> None:
        """After a recovery, an id that is new to the record may be that of a mote which was stolen."""
        if self.named is not None:
            unnamed = set(range(survey.motes)) - self.named - self.retired
            self.unnamed |= unnamed
            self.retired |= unnamed
            self.holders = self.holders and self.holders - unnamed

    def note_speaking(self, survey: Survey, mote: int) -> None:
        """A retired mote has answered under its own key. It may hold any roster it was not seen to leave."""
        if self.holders is not None:
            self.holders.add(mote)
        self._doubt_silence(survey, mote)

    def _doubt_silence(self, survey: Survey, mote: int) -> None:
        self.speaking.add(mote)
        for one in *self.open, *self.presumed_closed:
            if mote not in one.moved or mote in one.certain:
                continue
            one.moved.remove(mote)
            one.wanted[survey.stripe_of(mote)] += 1
            if one in self.presumed_closed and max(one.wanted) > 0:
                self.presumed_closed.remove(one)
                self.open.append(one)
                if one.closed_s is not None and self._outsiders(one, survey.deployed):
                    self._void_since(one.closed_s)

    def _void_since(self, since_s: int) -> None:
        """The flights since then may have left sealed readings behind, so they put no other off."""
        self.reopened_s = min(since_s, LAST_S if self.reopened_s is None else self.reopened_s)
        if self.claimed_s + 1 >= since_s:
            self.claimed_s = 0
        if self.emptied_s + 1 >= since_s:  # until a landing has asked it of all that may have sealed
            self.emptied_s = 0

    def note_emptied(self, survey: Survey, emptied_s: Mapping[int, float], has_left_nothing: bool) -> None:
        """With no cover, only all the motes that a seal may have counted can show that nothing is left."""
        holders = self.in_service(survey) | self.speaking if self.holders is None else self.holders
        rosters = [self.standing, *(one.roster for one in self.open)]
        is_in_doubt = self.is_old or self.upholders is not None  # so any mote may be on a roster
        ids = range(max(survey.motes, self.known_ids))
        members = {mote for mote in ids if is_in_doubt or any(mote in one for one in rosters)}
        self.holders = (holders & self.retired if has_left_nothing else holders) | (members - self.retired)
        self.emptied_s = min((emptied_s.get(mote, 0) for mote in self.holders), default=0)

    def note_ids(self, survey: Survey) -> None:
        """A roster of motes that a flight did not know of may have sealed with none that it met."""
        if (ids := max(survey.motes, self.known_ids)) > self.certain_ids:
            self.certain_since_s, self.certain_frontiers, self.certain_ids = {}, [], ids

    def reinstate(self, survey: Survey, motes: Iterable[int]) -> None:
        """Take a retirement back. The mote rejoins at the next roll call that it answers."""
        named = set(motes)
        _require_ids(survey, named, "reinstate")
        for mote in named & self.retired:
            self.note_speaking(survey, mote)
            self.reinstated[mote] = self.retirements.get(mote, 0)
        self.retired -= named
        self.speaking -= named
        if self.named is not None:
            self.named |= named

    def call_roll(
        self, survey: Survey, answered: Collection[int], now_s: float, living: Iterable[int] = ()
    ) -> RollCall:
        """Those who answered become the roster, under the newest key. If too few did, nothing changes.

        A member that is only known to be `living` stays on it, and helps no roll call to stand.
        """
        old = self.standing
        heard = set(answered) - self.retired
        members = old.size - sum(mote in old for mote in self.retired)
        members_heard = sum(mote in old for mote in heard)
        stands = (2 * members_heard > members or not members) and survey.is_quorum(heard)
        if stands:
            self.added.update(mote for mote in heard if mote >= survey.deployed)
            self.key_epoch = self.newest_key_epoch
            self.given_next_key.clear()
        staying = {mote for mote in living if mote in old and not self.may_lack_newest_key(mote)}
        staying -= self.retired | self.twins | self.with_unwanted_key
        called = self._roster_of(survey, max(old.version, self.strange_version) + 1, heard | staying)
        is_surpassed = self.strange_version >= max(old.version, 1)
        if stands and (is_surpassed or (called.members, called.in_service) != (old.members, old.in_service)):
            self._move_to(survey, called, now_s)
        return RollCall(stands, members, members_heard, len(heard))

    def note_version(self, survey: Survey, mote: int, version: int, now_s: float | None) -> None:
        """The mote has said that this version is on its flash. No roster closes until the time is known."""
        # Those met just after a presumed closing may make it certain. It then dates from the last of them.
        for one in *self.open, *self.presumed_closed:
            is_open = one in self.open
            if not (is_open or one.is_from_upgrade or (now_s or inf) <= (one.closed_s or 0) + _LATELY_S):
                continue
            may_move = mote in one.roster and mote not in one.moved and mote not in self.speaking
            if has_moved := may_move and one.roster.version < version:
                one.moved.add(mote)
                one.certain |= {mote} - self.retired
                one.wanted[survey.stripe_of(mote)] -= 1
            closes_anew = has_moved and not one.is_from_upgrade
            if now_s is not None and max(one.wanted) <= 0 and (is_open or closes_anew):
                self._close(survey, one, now_s)

    def note_life(self, mote: int, life: int, now_s: float | None, is_another: bool = False) -> bool:
        """Return whether it is news. Such a flash vouches for nothing before now, whatever it says itself.

        Even the first that the drone meets may be a first image, put in place of a flash that had voted.
        If the time is not known, `bring_back_to` dates it.
        """
        if is_news := is_another or self.lives.get(mote, 0) != life:
            self.reflashed.update({mote} & self.lives.keys())
            self.lives[mote], self.replaced_s[mote] = life, LAST_S if now_s is None else date_of(now_s)
            self._lose_witnesses({mote})
        return is_news

    def note_correction(self, mote: int, correction: Correction) -> bool:
        """Return whether it is news. The first of a run stands, since the clock has drifted least by then.

        If a later one contradicts it, some clock was wrong, and the run is left in doubt.
        """
        known = {old.first_salt: old for old in self.sound_corrections(mote)}
        first = known.setdefault(correction.first_salt, correction)
        if first.contradicts(correction):
            known[first.first_salt] = first._replace(readings=0)
        elif 0 < first.readings < correction.readings:  # the run went on, as that visit did not set the clock
            known[first.first_salt] = correction
        is_news = self.corrections.get(mote) != [*known.values()]
        self.corrections[mote] = [*known.values()]
        return is_news

    def sound_corrections(self, mote: int) -> list[Correction]:
        """Without those that a wrong clock may have made."""
        made = self.corrections.get(mote, [])
        return [one for one in made if not self.slow_clocks.may_be_wrong(one.made_s)]

    def note_doubt(self, mote: int, doubt: Doubt) -> None:
        """A visit may note it twice, and knows more the second time."""
        self.doubts[mote] = [*(old for old in self.doubts.get(mote, []) if old[:2] != doubt[:2]), doubt]

    def all_doubts(self, mote: int) -> list[Doubt]:
        """A setting that is in RAM alone may be lost at any time, and only the next visit can tell."""
        if mote not in self.set_in_ram_s:
            return self.doubts.get(mote, [])
        still_open = Doubt(self.set_in_ram_s[mote], LAST_S, from_flight=self.set_in_ram_flight.get(mote, 0))
        return [*self.doubts.get(mote, []), still_open]

    def bring_back_to(self, now_s: float) -> None:
        """All that is recorded has happened by now, whatever an earlier flight's clock said."""
        for mote, at_s in self.set_s.items():
            if at_s > date_of(now_s) and self.in_the_air_s:  # an earlier release noted that time only here
                self.last_sent.setdefault(mote, [(_UNKNOWN_SORTIE, at_s)])
        for times_s in self.off_until_s, self.set_s, self.replaced_s, self.doubted_s, self.behind_s:
            times_s.update({mote: date_of(now_s) for mote, at_s in times_s.items() if at_s > now_s})
        self.upheld_s, self.missed_s = min(self.upheld_s, date_of(now_s)), min(self.missed_s, date_of(now_s))
        self.harmless_s = min(self.harmless_s, date_of(now_s) + SURELY_LATER_S)
        if max(self.claimed_s, self.emptied_s) > now_s:  # so it is not known when
            self.claimed_s = self.emptied_s = 0
        if self.called_s > date_of(now_s):
            self.called_s = 0
        self.steps = {mote: step for mote, step in self.steps.items() if step[0] <= date_of(now_s)}
        if self.unwatched_s:
            self.unwatched_s = min(self.unwatched_s, whole_hour_s(now_s))
        for known in self.corrections.values():
            known[:] = [one for one in known if one.made_s <= date_of(now_s)]
        for one in self.presumed_closed:
            if one.closed_s is not None and one.closed_s > now_s:  # so it is not known when
                one.closed_s = 0

    def is_on_every_roster(self, mote: int) -> bool:
        """Whether the mote is on every roster that can still seal."""
        is_member = mote in self.standing and mote not in self.retired
        return is_member and not any(one.may_lack(mote) for one in self.open)

    def doubted_until_s(self, mote: int) -> float:
        """Before this the mote vouches for nothing, whatever it has been told or has proved since."""
        is_in_doubt = any(one.was_overlooked and one.may_lack(mote) for one in self.open)
        return inf if is_in_doubt else self.doubted_s.get(mote, 0)

    def vouches_from_s(self, mote: int) -> float:
        """Nothing that the mote holds makes it count for an earlier time."""
        return max(self.doubted_until_s(mote), self.replaced_s.get(mote, 0))

    def note_told_refusals(self, mote: int, told: list[Spell], visited_s: int) -> bool:
        """Return whether it is news. What a mote had awaited counts for good if it has forgotten it."""
        was = self.awaited.get(mote)
        has_news = self.note_refusals(mote, [one for one in told if one[2] > 0])
        now = next(((first_s, last_s, -count) for first_s, last_s, count in told if count < 0), None)
        reflashed_s = self.replaced_s.get(mote, 0) if mote in self.reflashed else 0
        has_forgotten = was and (0 < visited_s < was[0] or reflashed_s > was[1] + 60)
        if was and was[2] and has_forgotten and not (now and now[0] <= was[1]):
            self.note_refusals(mote, [was])
        if now := now or (was and (was[0], was[1], 0)):
            self.awaited[mote] = now
        return has_news or now != was

    def note_refusals(self, mote: int, told: Iterable[Spell]) -> bool:
        """Return whether it is news. The mote tells all that it remembers, and merges spells for room."""
        known = before = self.refusals.get(mote, [])
        for first_s, last_s, count in told:
            within = [one for one in known if one[0] <= last_s and first_s <= one[1]]
            counted = sum(one[2] for one in within)
            if count > counted or first_s < within[0][0] or last_s > max(one[1] for one in within):
                ends_s = [first_s, last_s, *(at_s for one in within for at_s in one[:2])]
                merged = min(ends_s), max(ends_s), max(count, counted + 1)
                known = self.refusals[mote] = sorted({*known, merged}.difference(within))
        return known != before

    def boards_of(self, mote: int) -> Boards:
        return Boards() if self.boards is UNSET else self.boards.get(mote, Boards())

    def note_board(
        self, mote: int, eui64: bytes, is_another: bool, now_s: float | None, had_stopped: bool = False
    ) -> bool:
        """Return whether it is news. A seal may have counted another board, or one that the id had left."""
        before = self.boards_of(mote)
        if (is_another or eui64 in before.left) and not had_stopped:
            self.doubted_s[mote] = LAST_S if now_s is None else date_of(now_s)
        after = before._replace(
            other=eui64 if is_another else None, is_awaited=before.is_awaited or is_another
        )
        if eui64 and not is_another:
            after = after._replace(own=eui64, left=tuple(sorted({*before.left, before.own} - {eui64, b""})))
            after = after._replace(is_awaited=before.is_awaited and eui64 == before.own)  # or it moved there
        if after != before:
            self.boards = {} if self.boards is UNSET else self.boards
            self.boards[mote] = after
        return is_another or after != before

    def note_sightings(self, mote: int, *sightings: Sighting) -> None:
        self.sightings[mote] = pooled([*self.sightings.get(mote, []), *sightings])

    def note_board_read(self, mote: int, dismissal: bytes, stays: bool) -> None:
        if self.boards is not UNSET:
            self.boards[mote] = self.boards_of(mote)._replace(is_awaited=stays, dismissal=dismissal)

    def note_twin(self, mote: int, is_twin: bool) -> bool:
        """Return whether it is news."""
        if is_news := is_twin != (mote in self.twins):
            self.twins ^= {mote}
        return is_news

    def note_setting(self, mote: int, its_clock_s: int, now_s: int) -> None:
        if abs(its_clock_s - now_s) > _STEP_S_MIN:
            self.steps[mote] = now_s, its_clock_s - now_s

    def note_jump(self, mote: int, its_clock_s: int, now_s: int) -> bool:
        """Before `set_s` has this visit. Return whether it is news."""
        before_s, lead_s = min(self.set_s.get(mote, 0), now_s), its_clock_s - now_s
        if has_jumped := abs(lead_s) > allowed_s(now_s - before_s):
            known = self.jumps.setdefault(mote, [])
            if (
                known
                and known[-1][0] == before_s
                and abs(known[-1][2] - lead_s) <= allowed_s(now_s - known[-1][1])
            ):
                del known[-1]  # the visit that found it did not set the clock
            known.append((before_s, now_s, lead_s))
        return has_jumped

    def jumps_of(self, mote: int) -> list[Jump]:
        """The last has no end, if no visit has put it right."""
        known = self.jumps.get(mote, [])
        if known and self.set_s.get(mote, 0) == known[-1][0] < known[-1][1] - allowed_s(0):
            return [*known[:-1], (known[-1][0], LAST_S, known[-1][2])]
        return known

    def horizon_s(self, mote: int, its_version: int) -> float:
        """The rosters let the mote count towards the quorum for every page that was assigned after this."""
        if its_version != self.standing.version or not self.is_on_every_roster(mote):
            return inf
        horizon_s = max(self.off_until_s.get(mote, 0), self.doubted_until_s(mote))
        return horizon_s if horizon_s < LAST_S else inf

    def _roster_of(self, survey: Survey, version: int, members: Iterable[int]) -> Roster:
        return replace(Roster.of(version, members, survey.deployed), in_service=len(self.in_service(survey)))

    def _move_to(self, survey: Survey, roster: Roster, now_s: float | None) -> None:
        old = self.standing
        self.open.append(_replaced(survey, old))
        self.digests[old.version] = digest_of(parts_of(old))
        self.standing = roster
        self._presume_silent(survey, self.retired, now_s)

    def _presume_silent(self, survey: Survey, motes: Iterable[int], now_s: float | None) -> None:
        for mote in sorted(motes):
            self.note_version(survey, mote, self.standing.version, now_s)

    def _may_reopen(self, survey: Survey, closed: OpenRoster) -> bool:
        presumed = Counter(map(survey.stripe_of, closed.moved & self.retired))
        return any(closed.wanted[stripe] + count > 0 for stripe, count in presumed.items())

    def _outsiders(self, one: OpenRoster, deployed: int) -> list[int]:
        motes = {*range(deployed), *self.added, *(self.retired if one.is_unknown else ())}
        return sorted(filter(one.may_lack, motes))

    def _close(self, survey: Survey, closed: OpenRoster, now_s: float) -> None:
        is_open = closed in self.open
        if is_open or date_of(now_s) != closed.closed_s:
            is_doubted = is_open and closed.was_overlooked
            for times_s in (self.off_until_s, self.doubted_s) if is_doubted else (self.off_until_s,):
                for mote in self._outsiders(closed, survey.deployed):
                    times_s[mote] = max(times_s.get(mote, 0), date_of(now_s))
        (self.open if is_open else self.presumed_closed).remove(closed)
        closed.is_from_upgrade = False
        if self._may_reopen(survey, closed):
            closed.closed_s = date_of(now_s) if is_open else closed.closed_s
            self.presumed_closed.append(closed)


def are_of_one_flight(first_s: int, second_s: int) -> bool:
    """Of two missed visits, so that the record may have noted only one."""
    return abs(first_s - second_s) <= _AHEAD_S


def visit_that_gave(epoch: int) -> int:
    """It stands for a missed visit that is known only by its key. The record which made that explains it."""
    return UNKNOWN_VISIT_S - 1 - epoch


def _replaced(survey: Survey, roster: Roster) -> OpenRoster:
    sizes = stripe_sizes(survey.mesh_key, survey.stripes, roster.members)
    return OpenRoster(roster, set(), [size - size // 2 for size in sizes])


def _unknown_rosters(survey: Survey, version: int) -> OpenRoster:
    """It stands for any before that version."""
    everyone = replace(Roster.everyone(survey.motes), version=version - 1)
    return replace(_any_roster_of(survey, everyone), is_unknown=True)


def _any_roster_of(survey: Survey, motes: Roster) -> OpenRoster:
    """Every roster has a quorum, so half of one is a majority of none."""
    sizes = stripe_sizes(survey.mesh_key, survey.stripes, motes.members)
    return OpenRoster(motes, set(), [size - survey.stripe_quorum // 2 for size in sizes])


def _require_ids(survey: Survey, motes: Iterable[int], purpose: str) -> None:
    if unknown := [mote for mote in motes if not 0 <= mote < survey.motes]:
        raise UserError(f"there is no mote {min(unknown)} to {purpose}; ids run to {survey.motes - 1}")
