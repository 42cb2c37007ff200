"""`csl` with its clock and its table of peers exchanged, and the steering added."""

from collections.abc import Callable, Collection
from typing import Final

from frostline.mote.link.layer import Deliver, LinkContext
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link_layers.csl.layer import Csl
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE
from frostline.mote.link_layers.round_link import RoundLink
from frostline.rivals.mesh_time.clock import MeshClock, MeshPeers
from frostline.rivals.mesh_time.steering import Steering

_NOBODY: Final = -1  # fills a hint. Neither it nor the steering's small numbers is a neighbour to `csl`
_DOUBT: Final = ticks(0.003)  # of mesh time after a reboot, and more by
_DOUBT_RATE: Final = 2e-6  # the age of the hint. Both are as in `csl`


class MeshStation(Station):
    """The two parts that differ."""

    clock_type = MeshClock
    peers_type = MeshPeers


class MeshCsl(Csl):
    """Implements `Mac`."""

    station_type = MeshStation

    def __init__(self, context: LinkContext, train_room: Callable[[int], int]) -> None:
        super().__init__(context, train_room)
        clock, peers = self.station.clock, self.station.peers
        assert isinstance(clock, MeshClock) and isinstance(peers, MeshPeers)
        self.clock = peers.clock = clock
        self.peers = peers
        self.steering = Steering(self.station, clock, self._keep_alive)

    def take_outcome(self, outcome: Outcome) -> None:
        super().take_outcome(outcome)
        self.steering.poll(may_step=not self.outbox.queues)

    def take_interruption(self) -> None:
        super().take_interruption()
        self.steering.doubt()


class MeshTimeLink(RoundLink):
    """Its hint has the steering in place of the neighbours' clocks."""

    mac_type = MeshCsl

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        assert isinstance(self.mac, MeshCsl)
        self._mesh = self.mac
        self._doubt = 0.0

    def start(self, deliver: Deliver) -> None:
        for mote in self._station.links.table:
            self._mesh.peers.assume(mote, self._doubt)
        super().start(deliver)
        if not self._is_with_all:
            self._mesh.steering.doubt()

    def time_hint(self) -> tuple[int, ...]:
        before = self._hint
        if super().time_hint() is not before:
            clock = self._mesh.clock
            unsteered = abs(clock.rate - clock.trim - clock.slew)
            cycles, lead = divmod(round(clock.lead) + clock.cycles * CYCLE, CYCLE)
            own = self._hint[0], clock.hardware, lead, round(unsteered * 1e9)
            fields = *own, _NOBODY, cycles, round(clock.trim * 1e9), _NOBODY, round(clock.spread)
            self._hint = fields + (_NOBODY,) * (self.hint_fields - len(fields))
        return self._hint

    def resume_time(self, hint: tuple[int, ...], peers: Collection[int]) -> bool:
        if not super().resume_time(hint, peers):
            return False
        clock = self._mesh.clock
        age = clock.hardware - hint[1]
        clock.cycles, clock.spread = hint[5], max(float(hint[8]), 1.0)
        clock.steer(hint[6] / 1e9, 0.0)
        clock.step(age * clock.trim)
        self._doubt = _DOUBT + _DOUBT_RATE * age
        return True
