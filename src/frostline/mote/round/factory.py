"""Putting a round together. This is the one place that knows which of the mote's parts each piece uses."""

from collections.abc import Iterable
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
from frostline.mote.round.flash_room import flash_room
from frostline.mote.round.pacing import Pacing
from frostline.mote.round.parent_selection import SeekingParent
from frostline.mote.round.participant import Participant
from frostline.mote.round.relay_cost import RelayCost, own_load
from frostline.mote.round.reporting import Collecting
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.round.root import Root, SealRule
from frostline.mote.round.round import Round
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import Inviter, TreeBuilder
from frostline.mote.seal_bound import usual_slack
from frostline.mote.source import Source
from frostline.mote.storage.store import Store
from frostline.mote.time.timers import Timers


class RoundFactory(NamedTuple):
    """Builds rounds. It is never handed to what it builds."""

    config: MoteConfig
    shape: BatchShape
    strategy: type[Disseminator]
    rng: Random
    timers: Timers
    radio: Transceiver
    store: Store
    freshness: Freshness
    source: Source
    telemetry: Telemetry
    retry_times: RetryTimes

    def new_round(self, beacon: TreeBeacon, last: Decision | None, expected: Iterable[int]) -> Round:
        clock = self.store.clock
        timers = Timers(clock, self.timers, timeout_scale(beacon.timeout_eighths))
        participant = Participant(
            self.config, self.shape, self.store, self.freshness, self.source, self.telemetry, beacon, last
        )
        electorate = self.freshness.roster.electorate(participant.stripe)
        rule = SealRule(self.config.quorum, self.config.holders, electorate, self.shape, self.strategy)
        tree = Tree(self.radio, timers, self.telemetry, usual_slack(self.config.quorum), beacon.is_fading > 0)
        load = own_load(self.radio, has_just_booted=last is None)
        cost = RelayCost(self.config, self.strategy, self.rng, self.radio, load, last)
        return Round(
            participant=participant,
            tree=tree,
            builder=(Inviter if self.radio.is_addressed else TreeBuilder)(tree, cost, beacon, expected, last),
            seeking=SeekingParent(tree, clock, self.rng, load, self.store.is_first_boot),
            collecting=Collecting(participant, tree, Collector(self.store, self.shape.readings), cost),
            seal_rule=rule,
            new_root=partial(self.new_root, beacon.nonce, rule, last),
            new_disseminator=partial(self.strategy, self.shape, self.rng, self.radio, timers),
            telemetry=self.telemetry,
        )

    def new_root(
        self, nonce: int, rule: SealRule, last: Decision | None, report: SubtreeReport, grew_s: float
    ) -> Root:
        room = flash_room(self.store, self.shape, report)
        pacing = Pacing(
            self.config, self.shape, self.rng, self.radio, self.retry_times, room, last, report, grew_s
        )
        previous = self.freshness.last_round_of(nonce % self.config.stripes)
        return Root(nonce, previous, rule, pacing, self.telemetry)
