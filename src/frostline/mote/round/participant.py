"""A mote as a participant in the commit: all that a round takes from its flash, and all that it puts there.

The order of the writes is what makes a seal safe. Codewords are synced before the vote that stands for them,
and a reading is marked sealed only by a decision that says so. A reboot forgets this object, and with it
which codewords were stored, so the next boot cannot vote for them.
"""

from enum import Enum, IntEnum, auto
from functools import partial
from typing import ClassVar

from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.frames import FULL_SHARE, Assignment, Decision, Outcome, RoundName, TreeBeacon, Vote
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import RoundEnded, Telemetry, TwinFound
from frostline.mote.repair.freshness import Freshness
from frostline.mote.source import Source
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.index import OwnReading
from frostline.mote.storage.roster import RosterStore
from frostline.mote.storage.store import Store
from frostline.mote.store.ports import State
from frostline.mote.time.clock import NEVER


class Role(Enum):
    """What a mote does for one round."""

    RELAY_ONLY = auto()  # it is of another stripe, or its flash is failing, and it stores nothing
    NON_VOTING = auto()  # it stores codewords, but is not on the round's roster
    MEMBER = auto()


class Evidence(IntEnum):
    """What it shows that a round names this mote's id as a twin's (docs/seal.md)."""

    NONE = auto()
    HEARSAY = auto()  # it may be a replay, or come of a graft
    LIVE = auto()  # the round has answered this boot, though perhaps only after it made the assignment
    SURE = auto()  # the assignment was made from this boot's report, in a round that began after the boot


class Stake:
    """One mote's own stake in one round, whichever its store. `last` is the last decision since its boot."""

    trims: ClassVar[bool] = False  # the zeros at the end of payloads, in the batches that it closes

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        state: State,
        roster: RosterStore,
        telemetry: Telemetry,
        beacon: TreeBeacon,
        last: Decision | None,
    ) -> None:
        self.config = config
        self.clock = state.clock
        self.name = RoundName(beacon.start_tick, beacon.nonce)
        self.stripe = beacon.nonce % config.stripes
        self.role = Role.RELAY_ONLY  # until it reports
        self.joined_s = self.clock.monotonic_s
        self.joined_after_s = self.clock.visited_s  # by true time
        self.missed_something = False  # so that it should ask its neighbours for codewords
        self.has_flash = True  # that worked when it reported
        self.abstains = False  # it has told the drone that no seal of this round will count it
        self._shape = shape
        self._state = state
        self._roster = roster
        self._telemetry = telemetry
        self._last = last
        self._sent: list[OwnReading] = []
        self._joined_hardware_s = self.clock.hardware_s
        self._evidence = Evidence.NONE
        self._held_back = 0
        self._assignment: Assignment | None = None

    @property
    def elapsed_s(self) -> float:
        return self.clock.monotonic_s - self.joined_s

    def take_role(self) -> None:
        """A mote whose flash is failing says so now, so that the root reckons without it."""
        self.has_flash = self._state.works()
        is_member = self._is_member()
        # A twin that knows it is one gives up the id, since the other may never learn, and be `current`.
        if self.stripe == self.config.stripe and self.has_flash and not self._state.is_disowned:
            self.role = Role.MEMBER if is_member else Role.NON_VOTING

    @property
    def is_unproven(self) -> bool:
        """Whether it is a member that has just booted or rejoined, and so must hear the decision."""
        return False

    @property
    def is_in_doubt(self) -> bool:
        """Whether it is a member that may have lost a later roster than the round's."""
        return self.role is Role.MEMBER and self._roster.is_in_doubt

    @property
    def serial(self) -> int:
        return 0

    def choose_readings(self, is_alone: bool = False) -> tuple[list[OwnReading], int]:
        """Its own readings for this round, and the size of its backlog."""
        if not self.has_flash:  # it could not note their seal
            return [], 0
        last = self._last
        # Where rounds lag, an abort means only that a branch was lost, and the oldest readings cannot wait.
        is_retry = last and last.outcome == Outcome.ABORTED and (last.is_fading or last.age_min_s)
        can_seal = last is None or last.outcome == Outcome.SEALED or bool(is_retry)
        self._sent, backlog = self._choose(can_seal, last.backlog_share / FULL_SHARE if last else 0, is_alone)
        if last and last.age_min_s:
            self._sent = [one for one in self._sent if self.clock.age_s(one.created) >= last.age_min_s]
        self._held_back = max(self._pending_count() - len(self._sent), 0)
        return self._sent, backlog

    @property
    def is_recent(self) -> bool:
        """Whether it joined so lately that no mote can have forgotten this round an hour ago."""
        return max(self.elapsed_s, abs(self.clock.hardware_s - self._joined_hardware_s)) < HOUR_S / 2

    def note_twin(self, evidence: Evidence) -> None:
        """This mote's id was in the round twice. Both may have been this device, if it has forgotten one."""
        store = self._state
        if evidence <= self._evidence or self.joined_s - store.remembers_since_s <= HOUR_S:
            return
        self._evidence = evidence
        is_again = evidence is Evidence.LIVE and store.named_in not in (None, self.name.nonce)
        is_sure = evidence is Evidence.SURE or is_again
        self._telemetry.report(TwinFound(self.name.nonce, is_sure))
        if evidence >= Evidence.LIVE:
            store.named_in = self.name.nonce
            succeeds(partial(store.disown, for_good=is_sure))

    def _batch_name(self, number: int) -> BatchName:
        assert self._assignment
        return BatchName(*self.name, number, self._assignment.max_age_hours)

    def pack(self, number: int, readings: list[bytes]) -> bytes:
        """The content of a batch that was closed here."""
        name = self._batch_name(number)
        return pack_batch(self.config.mesh_key, name, readings, self._shape.coefficient_bytes, self.trims)

    def _report_end(self, decision: Decision, sealed: int) -> None:
        if decision.outcome != Outcome.PARENT_LOST:
            outcome = Outcome(decision.outcome).name
            event = RoundEnded(self.name.nonce, outcome, len(self._sent), sealed, self._held_back)
            self._telemetry.report(event)

    # What each store does in its own way

    def _is_member(self) -> bool:
        raise NotImplementedError

    def _choose(self, can_seal: bool, backlog_share: float, is_alone: bool) -> tuple[list[OwnReading], int]:
        raise NotImplementedError

    def _pending_count(self) -> int:
        raise NotImplementedError

    def oldest_sent_s(self) -> float:
        raise NotImplementedError

    def was_up_for(self, previous: int) -> bool:
        """Whether this boot voted in that round. If the root did too, this round began after the boot."""
        raise NotImplementedError

    def take_assignment(self, assignment: Assignment) -> None:
        raise NotImplementedError

    def store_codeword(self, number: int, row: bytes) -> None:
        raise NotImplementedError

    def vote(self) -> Vote:
        """What this mote alone may be counted for. That is nothing until its flash is synced."""
        raise NotImplementedError

    def take_decision(self, decision: Decision, passed: list[OwnReading], neighbours: list[int]) -> None:
        """Put the outcome on flash, and seal the own readings that `passed`."""
        raise NotImplementedError


class Participant(Stake):
    """That of a mote which stores a whole codeword of each batch."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        store: Store,
        freshness: Freshness,
        source: Source,
        telemetry: Telemetry,
        beacon: TreeBeacon,
        last: Decision | None,
    ) -> None:
        super().__init__(config, shape, store, freshness.roster, telemetry, beacon, last)
        self._store = store
        self._freshness = freshness
        self._source = source
        self._membership = freshness.membership_in(beacon.nonce, beacon.roster_version, beacon.roster_mark)
        self._assigned = NEVER  # the timestamp of this round's codewords
        self._accepted = 0  # readings, since the assignment's `previous` round
        self._follows_previous: bool | None = None  # whether its last vote was in that; None until it votes
        self._room = 0  # for codewords
        self._stored = 0  # the batches of which a codeword has been written

    # Reporting

    def _is_member(self) -> bool:
        self._membership = self._freshness.membership_in(self.name.nonce, *self._membership.roster)
        return self._membership.is_member

    @property
    def is_unproven(self) -> bool:
        return self.role is Role.MEMBER and self._freshness.awaits_continuity

    def _choose(self, can_seal: bool, backlog_share: float, is_alone: bool) -> tuple[list[OwnReading], int]:
        return self._source.choose(can_seal, backlog_share, is_alone)

    def _pending_count(self) -> int:
        return len(self._store.pending)

    def oldest_sent_s(self) -> float:
        return max(map(self._source.age_max_s, self._sent), default=0)

    @property
    def serial(self) -> int:
        return self._store.serial

    # Preparing

    def take_assignment(self, assignment: Assignment) -> None:
        self._assignment = assignment
        self._assigned = self.clock.timestamp()
        self._source.note_assignment(self._assigned)
        if self.role is not Role.RELAY_ONLY:
            self._room = self._store.room_bytes() // self._shape.footprint
        if self._freshness.last_round_of(self.stripe) == assignment.previous:
            self._accepted = self._source.uncounted(self.stripe)
        if assignment.can_seal:
            self._note_previous(assignment.previous)

    def was_up_for(self, previous: int) -> bool:
        return previous != 0 and self._freshness.has_voted and self._store.last_vote == previous

    def _note_previous(self, previous: int) -> None:
        self._source.note_counted(self.stripe)
        if self.role is Role.RELAY_ONLY:
            self._freshness.note_relayed(self.name.nonce)
            return
        if not self._freshness.is_counted(self._membership):
            self.role = Role.NON_VOTING
        if previous not in (0, self._store.last_vote):
            self.missed_something = all(name.nonce != previous for name in self._store.rounds)

    def store_codeword(self, number: int, row: bytes) -> None:
        if self._room > 0 and self._store.add_codeword(self._batch_name(number), self._assigned, row):
            self._room -= 1
            self._stored |= 1 << number

    def vote(self) -> Vote:
        return self._vote_for_codewords()._replace(accepted=self._accepted)

    def _vote_for_codewords(self) -> Vote:
        assert self._assignment
        if self.role is Role.RELAY_ONLY or self._store.is_disowned:
            return Vote()
        if not self._assignment.can_seal:  # sources will not send their readings to these motes again
            holds_all = self._stored == self._assignment.every_batch
            is_durable = self._stored != 0 and succeeds(self._store.sync)
            return Vote(non_voting=int(holds_all and is_durable and self.role is Role.MEMBER))
        self._follows_previous = self._store.last_vote == self._assignment.previous
        is_witness = self._freshness.note_vote(self._membership, self._assignment.previous)
        if not self._freshness.make_durable():
            return Vote()
        self._stored &= self._store.read_back(self.name)  # the first may have been written minutes ago
        lacking = self._assignment.every_batch & ~(0 if self.abstains else self._stored)
        if self.role is Role.NON_VOTING:
            return Vote(non_voting=0 if lacking else 1)
        return Vote(backed=1, witnesses=int(is_witness), short=lacking)

    # Committing

    def take_decision(self, decision: Decision, passed: list[OwnReading], neighbours: list[int]) -> None:
        assignment = self._assignment
        holds_all = decision.follows_votes and not decision.sealed & ~self._stored
        if assignment and assignment.can_seal and self.role is not Role.RELAY_ONLY:
            self.missed_something |= not holds_all or self._may_have_missed_a_round(decision)
        sealed: list[OwnReading] = []
        if assignment and decision.follows_votes:
            self._source.note_decision()
            if decision.outcome == Outcome.SEALED:
                for reading in self._sent:
                    reading.was_sent = True
            else:
                members = self._freshness.roster.electorate(self.stripe).members
                self._source.note_spread(passed, max(members - decision.absent, 1), neighbours)
            sealed = passed if decision.sealed else []
            accepted = self._newly_accepted(decision)
            succeeds(partial(self._store.set_outcome, self.name, decision.sealed, decision.serial, accepted))
            if not assignment.can_seal and self._last_voted_in(assignment.previous):
                self._store.note_uncounted(decision.accepted)
            self._source.seal(sealed)
            # Or after a blackout no holder could witness a seal, and an unsealed round would be pinned.
            if decision.sealed or self._stored:
                succeeds(self._store.sync)
            if decision.proves_continuity:
                self._freshness.confirm_continuity(self.name.nonce, holds_all)
        if decision.outcome != Outcome.PARENT_LOST and not decision.sealed and not self._stored:
            self._freshness.empty_rounds.append(self.name)
        self._report_end(decision, len(sealed))

    def _last_voted_in(self, previous: int) -> bool:
        return self.role is not Role.RELAY_ONLY and self._store.last_vote == previous != 0

    def _newly_accepted(self, decision: Decision) -> int | None:
        """The readings since `previous`, unless that round may be older than the mote's own last."""
        if self._follows_previous is None:
            return None
        has_only_missed_it = decision.proves_continuity and decision.serial > self._store.serial + 1
        return decision.accepted if self._follows_previous or has_only_missed_it else 0

    def _may_have_missed_a_round(self, decision: Decision) -> bool:
        """One that its root missed or forgot. Of many rounds without continuity, only the first is a sign."""
        was_unproven = self._last is not None and _lacks_continuity(self._last)
        return _lacks_continuity(decision) and not was_unproven


def _lacks_continuity(decision: Decision) -> bool:
    return decision.outcome == Outcome.SEALED and not decision.proves_continuity
