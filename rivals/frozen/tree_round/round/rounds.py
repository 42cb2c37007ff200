"""The rounds of the protocol `guided`. Only this file knows which of a mote's parts each piece uses."""

from collections.abc import Iterable
from functools import partial

from frostline.formats.frames import (
    BATCH_BITS,
    CODED,
    REPEATED,
    Decision,
    Message,
    RoundQuery,
    RoundReply,
    SubtreeReport,
    TreeBeacon,
)
from frostline.mote.disseminate.disseminator import Disseminator
from frostline.mote.link.rtt import timeout_scale
from frostline.mote.round.collect import Collector
from frostline.mote.round.election import RootElection
from frostline.mote.round.hints import Hints
from frostline.mote.round.pacing import FlashRoom, Pacing
from frostline.mote.round.parent_selection import SeekingParent
from frostline.mote.round.participant import Participant, Votes
from frostline.mote.round.relay_cost import RelayCost, own_load
from frostline.mote.round.reporting import Collecting
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.round.root import Root, SealRule
from frostline.mote.round.round import Round
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import Inviter, TreeBuilder
from frostline.mote.rounds import RoundParts, Rounds
from frostline.mote.seal_bound import usual_slack
from frostline.mote.time.timers import Timers

_UNEVEN = 2  # times the mean backlog, which many motes may have while the root has none
_USUAL_HOURS = 2  # of traffic, which a round may take on when there is nothing to spare


class TreeRounds(Rounds):
    """About once an hour the motes grow a tree, and commit the pending readings over it."""

    def __init__(self, parts: RoundParts) -> None:
        self.parts = parts
        self._retry_times = RetryTimes(parts.state.clock, parts.radio.layer.retry_every_s())
        self._votes = Votes()
        self.election = RootElection(
            parts.config,
            parts.rng,
            parts.timers,
            parts.radio,
            parts.state,
            parts.roster,
            parts.source,
            parts.telemetry,
            self._retry_times,
            self.new_round,
            parts.on_missed,
        )
        self._hints = Hints(parts.state, parts.radio, self.election)

    def is_in_round(self) -> bool:
        return self.election.round is not None

    def last_vote(self) -> int:
        return self._votes.last

    def resume(self) -> bool:
        return self._hints.resume()

    def start(self, has_resumed: bool) -> None:
        if not has_resumed:
            self.election.await_first_round()

    def take_frame(self, sender: int, frame: bytes) -> bool | None:
        """Most frames are codewords for others, which are not worth opening."""
        current = self.election.round
        first = frame[0] if frame else 0
        is_repeated = first & REPEATED != 0
        if not first & CODED or (current and current.wants_codeword(sender, first & BATCH_BITS, is_repeated)):
            return None
        self.parts.radio.skip(sender, frame)
        return False

    def receive(self, sender: int, message: Message) -> None:
        if isinstance(message, TreeBeacon):
            self.parts.note_version(sender, message.roster_version)
            self.election.on_beacon(sender, message)
        elif isinstance(message, RoundQuery):
            self.election.on_query(sender, message)
        elif isinstance(message, RoundReply):
            self.election.on_reply(sender, message)
        elif current := self.election.round:
            current.receive(sender, message)

    def expect(self, mote: int) -> None:
        self.election.expect(mote)

    def ask(self) -> None:
        self.election.queries.ask()

    def on_clock_gap(self) -> None:
        self.election.on_clock_gap()

    def on_key_change(self) -> None:
        self.election.on_key_change()

    def tend(self) -> None:
        self._hints.save()
        if self.parts.source.pending_count:
            self.election.mind_deadlines()

    def new_round(self, beacon: TreeBeacon, last: Decision | None, expected: Iterable[int]) -> Round:
        parts = self.parts
        config, shape, state, radio, rng = parts.config, parts.shape, parts.state, parts.radio, parts.rng
        participant = Participant(
            config, shape, state, parts.roster, parts.source, self._votes, parts.telemetry, beacon, last
        )
        timers = Timers(state.clock, parts.timers, timeout_scale(beacon.timeout_eighths))
        rule = SealRule(config.quorum, config.holders, parts.roster.electorate(participant.stripe), shape)
        tree = Tree(radio, timers, parts.telemetry, usual_slack(config.quorum), beacon.is_fading > 0)
        load = own_load(radio, has_just_booted=last is None)
        cost = RelayCost(config, shape, rng, radio, load, last)
        return Round(
            participant=participant,
            tree=tree,
            builder=(Inviter if radio.is_addressed else TreeBuilder)(tree, cost, beacon, expected, last),
            seeking=SeekingParent(tree, state.clock, rng, load, state.is_first_boot),
            collecting=Collecting(participant, tree, Collector(state, shape.readings), cost),
            seal_rule=rule,
            new_root=partial(self.new_root, beacon.nonce, last, rule),
            new_disseminator=partial(Disseminator, shape, rng, radio, timers),
            telemetry=parts.telemetry,
        )

    def new_root(
        self, nonce: int, last: Decision | None, rule: SealRule, report: SubtreeReport, grew_s: float
    ) -> Root:
        """Its own flash stands for any mote's. Thick shares and a backlog may take only what is to spare."""
        parts, store = self.parts, self.parts.state.store
        usual_bytes = store.room.batch_bytes
        spare_bytes = store.spare_bytes(_UNEVEN * report.backlog // max(report.motes, 1))
        usual = 1 + _USUAL_HOURS * store.room.hour_bytes // store.room.filled_bytes
        room = FlashRoom(
            batches=usual + spare_bytes // usual_bytes,
            spare_batches=spare_bytes // usual_bytes,
            batch_bytes=usual_bytes + spare_bytes // max(report.batches, 1),
            share_bytes=parts.state.room_bytes(),
        )
        pacing = Pacing(
            parts.config, parts.shape, parts.rng, parts.radio, self._retry_times, room, last, report, grew_s
        )
        return Root(nonce, self._votes.last, rule, pacing, parts.telemetry)
