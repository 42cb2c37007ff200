"""A mote as a participant in the commit: all that a round takes from its flash, and all that it puts there.

Its share is gathered in RAM, and is written, synced and read back just before the vote that stands for it.
"""

from contextlib import suppress
from enum import Enum, IntEnum, auto
from functools import partial

from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.frames import (
    ACCEPTED_MAX,
    FULL_SHARE,
    Assignment,
    Decision,
    Outcome,
    RoundName,
    TreeBeacon,
    Vote,
)
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.share_maker import ShareMaker
from frostline.mote.events import RoundEnded, Telemetry, TwinFound
from frostline.mote.retry import succeeds
from frostline.mote.roster import RosterStore
from frostline.mote.source import Source
from frostline.mote.state import OwnReading, State
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.mote.store.spreading import sample_of
from frostline.mote.store.store import NoRoom


class Votes:
    """What a boot remembers of its votes."""

    def __init__(self) -> None:
        self.last = 0  # the nonce of the last round that could seal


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


class Participant:
    """One mote's own stake in one round. `last` is the last decision since its boot."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        state: State,
        roster: RosterStore,
        source: Source,
        votes: Votes,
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
        self.missed_something = False  # so that it should ask its neighbours for codewords
        self.has_flash = True  # that worked when it reported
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
        self._source = source
        self._votes = votes
        self._roster_name = beacon.roster_version, beacon.roster_mark
        self._maker: ShareMaker | None = None  # from the assignment until the share is stored
        self._held = 0  # the batches that are on flash
        self._positions: list[int] = []
        self._fresh = 0

    def _is_member(self) -> bool:
        """A mote that has moved to a newer roster backs no seal under the old, so that the old one closes."""
        return self._roster.is_standing(*self._roster_name) and self._roster.is_member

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
    def is_in_doubt(self) -> bool:
        """Whether it is a member that may have lost a later roster than the round's."""
        return self.role is Role.MEMBER and self._roster.is_in_doubt

    def choose_readings(self, is_alone: bool = False) -> tuple[list[OwnReading], int]:
        """Its own readings for this round, and the size of its backlog."""
        if not self.has_flash:  # it could not note their seal
            return [], 0
        if is_alone:  # a round of one mote would only store the readings beside themselves
            self._held_back = self._source.pending_count
            return [], self._held_back
        last = self._last
        # Where rounds lag, an abort means only that a branch was lost, and the oldest readings cannot wait.
        is_retry = last and last.outcome == Outcome.ABORTED and (last.is_fading or last.age_min_s)
        can_seal = last is None or last.outcome == Outcome.SEALED or bool(is_retry)
        self._sent, backlog = self._source.choose(can_seal, last.backlog_share / FULL_SHARE if last else 0)
        if last and last.age_min_s:
            self._sent = [one for one in self._sent if self.clock.age_s(one.created) >= last.age_min_s]
        self._held_back = max(self._source.pending_count - len(self._sent), 0)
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

    def pack(self, number: int, readings: list[bytes]) -> bytes:
        """The content of a batch that was closed here."""
        assert self._assignment
        name = BatchName(*self.name, number, self._assignment.max_age_hours)
        return pack_batch(self.config.mesh_key, name, readings, self._shape.coefficient_bytes)

    def oldest_sent_s(self) -> float:
        return max(map(self._source.age_max_s, self._sent), default=0)

    def was_up_for(self, previous: int) -> bool:
        return previous != 0 and self._votes.last == previous

    def take_assignment(self, assignment: Assignment) -> None:
        self._assignment = assignment
        self._fresh = min(self._source.note_assignment(self._sent), ACCEPTED_MAX)
        if self.role is Role.MEMBER and not self._is_member():
            self.role = Role.NON_VOTING
        if assignment.previous not in (0, self._votes.last):
            self.missed_something = all(name.nonce != assignment.previous for name in self._state.rounds)
        if self.role is not Role.RELAY_ONLY:
            self._maker = ShareMaker(self.config, self._shape, self.name, assignment)

    def store_codeword(self, number: int, row: bytes) -> None:
        if self._maker:
            self._maker.add(number, row)

    def _store_share(self) -> None:
        maker, self._maker = self._maker, None
        if maker and maker.held and self._assignment:
            shares, can_seal = maker.pack(SHARE_BYTES_MAX), bool(self._assignment.can_seal)
            is_vote = self.role is Role.MEMBER or maker.held == self._assignment.every_batch
            with suppress(OSError, NoRoom):
                self._positions = self._state.pages.add_share(
                    self.name.pack(), shares, can_seal, self._state.now_s, is_vote
                )
                self._held = maker.held

    def vote(self) -> Vote:
        assert self._assignment
        self._store_share()
        lacking = self._assignment.every_batch & ~self._held
        if not self._assignment.can_seal:  # sources will not send their readings to these motes again
            is_served = not lacking or self.stripe != self.config.stripe
            sample = sample_of(self.config.mote, self.config.deployed) * is_served
            holds = int(not lacking and self.role is Role.MEMBER and not self._state.is_disowned)
            return Vote(non_voting=holds, accepted=self._fresh, sample=sample)
        if self.role is Role.RELAY_ONLY or self._state.is_disowned:
            return Vote(accepted=self._fresh)
        self._votes.last = self.name.nonce
        if self.role is Role.NON_VOTING:
            return Vote(non_voting=int(not lacking), accepted=self._fresh)
        return Vote(backed=1, short=lacking, accepted=self._fresh)

    def take_decision(self, decision: Decision, passed: list[OwnReading]) -> None:
        assignment, source = self._assignment, self._source
        sealed = passed if assignment and decision.sealed else []
        if assignment and decision.follows_votes:
            self._store_share()  # a root may decide without a slow branch
            source.note_decision(self._sent)
            source.seal(sealed)
            if decision.outcome != Outcome.SEALED:
                members = self._roster.electorate(self.stripe).members
                source.note_spread(passed, max(members - decision.absent, 1), decision.sample)
            self._note_outcome(assignment, decision)
        self.missed_something |= self._may_lack_a_page(decision)
        self._maker = None
        self._report_end(decision, len(sealed))

    def _may_lack_a_page(self, decision: Decision) -> bool:
        """Of this round, or of those that others had while its own could not seal."""
        was_apart = self._last is not None and self._last.outcome != Outcome.SEALED
        lacks_this = not self._held and (bool(decision.sealed) or not decision.follows_votes)
        return lacks_this or (was_apart and decision.outcome == Outcome.SEALED)

    def _note_outcome(self, assignment: Assignment, decision: Decision) -> None:
        own = self._state
        if self._held:
            own.store.note_fresh(decision.accepted, own.now_s)
            with suppress(OSError, NoRoom):
                if assignment.can_seal:
                    name = self.name.pack()
                    own.pages.note_outcome(name, self._positions, self._held, decision.sealed, own.now_s)
                own.store.save_marks()

    def _report_end(self, decision: Decision, sealed: int) -> None:
        if decision.outcome != Outcome.PARENT_LOST:
            outcome = Outcome(decision.outcome).name
            event = RoundEnded(self.name.nonce, outcome, len(self._sent), sealed, self._held_back)
            self._telemetry.report(event)
