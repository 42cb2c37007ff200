"""A mote with thin shares as a participant in the commit.

Its share is gathered in RAM, and is written, synced and read back just before the vote that stands for it.
"""

from contextlib import suppress
from typing import ClassVar

from frostline.formats.frames import ACCEPTED_MAX, Assignment, Decision, Outcome, TreeBeacon, Vote
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.thin import ShareMaker
from frostline.mote.events import Telemetry
from frostline.mote.round.participant import Role, Stake
from frostline.mote.storage.index import OwnReading
from frostline.mote.storage.roster import RosterStore
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.mote.store.spreading import sample_of
from frostline.mote.store.store import NoRoom
from frostline.thin.source import Source
from frostline.thin.state import State


class Votes:
    """What a boot remembers of its votes."""

    def __init__(self) -> None:
        self.last = 0  # the nonce of the last round that could seal


class ThinParticipant(Stake):
    trims: ClassVar[bool] = True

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
        super().__init__(config, shape, state, roster, telemetry, beacon, last)
        self._own = state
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

    def _choose(self, can_seal: bool, backlog_share: float, is_alone: bool) -> tuple[list[OwnReading], int]:
        """A round of one mote would only store the readings beside themselves."""
        if is_alone:
            return [], self._source.pending_count
        return self._source.choose(can_seal, backlog_share)

    def _pending_count(self) -> int:
        return self._source.pending_count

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
            self.missed_something = all(name.nonce != assignment.previous for name in self._own.rounds)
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
                self._positions = self._own.pages.add_share(
                    self.name.pack(), shares, can_seal, self._own.now_s, is_vote
                )
                self._held = maker.held

    def vote(self) -> Vote:
        assert self._assignment
        self._store_share()
        lacking = self._assignment.every_batch & ~self._held
        if not self._assignment.can_seal:  # sources will not send their readings to these motes again
            is_served = not lacking or self.stripe != self.config.stripe
            sample = sample_of(self.config.mote, self.config.deployed) * is_served
            holds = int(not lacking and self.role is Role.MEMBER and not self._own.is_disowned)
            return Vote(non_voting=holds, accepted=self._fresh, sample=sample)
        if self.role is Role.RELAY_ONLY or self._own.is_disowned:
            return Vote(accepted=self._fresh)
        self._votes.last = self.name.nonce
        if self.role is Role.NON_VOTING:
            return Vote(non_voting=int(not lacking), accepted=self._fresh)
        return Vote(backed=1, short=lacking, accepted=self._fresh)

    def take_decision(self, decision: Decision, passed: list[OwnReading], neighbours: list[int]) -> None:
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
        own = self._own
        if self._held:
            own.store.note_fresh(decision.accepted)
            with suppress(OSError, NoRoom):
                if assignment.can_seal:
                    name = self.name.pack()
                    own.pages.note_outcome(name, self._positions, self._held, decision.sealed, own.now_s)
                own.store.save_marks()
