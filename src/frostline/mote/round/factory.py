"""Putting a round together. This is the one place that knows which of the mote's parts each piece uses."""

from collections.abc import Callable, Iterable
from functools import partial
from random import Random
from typing import NamedTuple

from frostline.formats.frames import Decision, SubtreeReport, TreeBeacon
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.events import Telemetry
from frostline.mote.link.rtt import timeout_scale
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.repair.freshness import Freshness
from frostline.mote.round.collect import Collector
from frostline.mote.round.flash_room import FlashRoom, flash_room
from frostline.mote.round.pacing import Pacing
from frostline.mote.round.parent_selection import SeekingParent
from frostline.mote.round.participant import Participant, Stake
from frostline.mote.round.relay_cost import RelayCost, own_load
from frostline.mote.round.reporting import Collecting
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.round.root import Root, SealRule
from frostline.mote.round.round import Round
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import Inviter, TreeBuilder
from frostline.mote.seal_bound import usual_slack
from frostline.mote.source import Source
from frostline.mote.storage.roster import RosterStore
from frostline.mote.storage.store import Store
from frostline.mote.store.ports import State
from frostline.mote.time.timers import Timers


class RoundParts:
    """Builds rounds, on either store. It is never handed to what it builds."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        strategy: type[Disseminator],
        rng: Random,
        timers: Timers,
        radio: Transceiver,
        state: State,
        roster: RosterStore,
        telemetry: Telemetry,
    ) -> None:
        self.config = config
        self.shape = shape
        self.strategy = strategy
        self.rng = rng
        self.timers = timers
        self.radio = radio
        self.state = state
        self.roster = roster
        self.telemetry = telemetry
        self.retry_times = RetryTimes(state.clock, radio.layer.retry_every_s())

    def round_of(
        self,
        participant: Stake,
        new_root: Callable[[SealRule, SubtreeReport, float], Root],
        beacon: TreeBeacon,
        last: Decision | None,
        expected: Iterable[int],
    ) -> Round:
        clock = self.state.clock
        timers = Timers(clock, self.timers, timeout_scale(beacon.timeout_eighths))
        electorate = self.roster.electorate(participant.stripe)
        rule = SealRule(self.config.quorum, self.config.holders, electorate, self.shape, self.strategy)
        tree = Tree(self.radio, timers, self.telemetry, usual_slack(self.config.quorum), beacon.is_fading > 0)
        load = own_load(self.radio, has_just_booted=last is None)
        cost = RelayCost(self.config, self.strategy, self.rng, self.radio, load, last)
        return Round(
            participant=participant,
            tree=tree,
            builder=(Inviter if self.radio.is_addressed else TreeBuilder)(tree, cost, beacon, expected, last),
            seeking=SeekingParent(tree, clock, self.rng, load, self.state.is_first_boot),
            collecting=Collecting(participant, tree, Collector(self.state, self.shape.readings), cost),
            seal_rule=rule,
            new_root=partial(new_root, rule),
            new_disseminator=partial(self.strategy, self.shape, self.rng, self.radio, timers),
            telemetry=self.telemetry,
        )

    def pacing(self, room: FlashRoom, last: Decision | None, report: SubtreeReport, grew_s: float) -> Pacing:
        return Pacing(
            self.config, self.shape, self.rng, self.radio, self.retry_times, room, last, report, grew_s
        )


class RoundFactory(NamedTuple):
    """The rounds of a mote that stores whole codewords."""

    parts: RoundParts
    store: Store
    freshness: Freshness
    source: Source

    def new_round(self, beacon: TreeBeacon, last: Decision | None, expected: Iterable[int]) -> Round:
        parts = self.parts
        participant = Participant(
            parts.config, parts.shape, self.store, self.freshness, self.source, parts.telemetry, beacon, last
        )
        return parts.round_of(participant, partial(self.new_root, beacon.nonce, last), beacon, last, expected)

    def new_root(
        self, nonce: int, last: Decision | None, rule: SealRule, report: SubtreeReport, grew_s: float
    ) -> Root:
        parts = self.parts
        pacing = parts.pacing(flash_room(self.store, parts.shape, report), last, report, grew_s)
        previous = self.freshness.last_round_of(nonce % parts.config.stripes)
        return Root(nonce, previous, rule, pacing, parts.telemetry)
