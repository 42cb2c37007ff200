"""The link layer `csl-mesh`: it is `csl` with a clock that is steered to one time for the whole mesh."""

from collections.abc import Callable
from typing import Final

from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import Result, ticks
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link_layers.csl.layer import Csl
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE
from frostline.rivals.mesh_time.clock import MeshClock, MeshPeers
from frostline.rivals.mesh_time.steering import Steering

_NOBODY: Final = -1  # fills a hint. Neither it nor the steering's small numbers is a neighbour to `csl`
_DOUBT: Final = ticks(0.003)  # of mesh time after a reboot, and more by
_DOUBT_RATE: Final = 2e-6  # the age of the hint. Both are as in `csl`


class MeshStation(Station):
    """The state that the parts of the link layer `csl` share, with its clock and neighbours' clocks on mesh
    time.
    """

    clock_type = MeshClock
    peers_type = MeshPeers


class MeshTimeLink(Csl):
    """The link layer `csl-mesh`. For a reboot it saves the clock's steering, and not the
    neighbours' clocks.
    """

    station_type = MeshStation

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        clock, peers = self.station.clock, self.station.peers
        assert isinstance(clock, MeshClock) and isinstance(peers, MeshPeers)
        self.clock = peers.clock = clock
        self.peers = peers
        self.steering = Steering(self.station, clock, self._keep_alive)
        self._doubt = 0.0

    def start(self, deliver: Callable[[int, bytes], None]) -> None:
        for mote in self.station.links.table:
            self.peers.assume(mote, self._doubt)
        super().start(deliver)
        if not self.boots_with_all():
            self.steering.doubt()

    def resume(self, result: Result) -> None:
        super().resume(result)
        if isinstance(result, Outcome):
            self.steering.poll(may_step=not self.waiting.queues)
        else:
            self.steering.doubt()

    def time_hint(self) -> tuple[int, ...]:
        before = self._hint
        if super().time_hint() is not before:
            clock = self.clock
            unsteered = abs(clock.rate - clock.trim - clock.slew)
            cycles, lead = divmod(round(clock.lead) + clock.cycles * CYCLE, CYCLE)
            own = clock.hardware, lead, round(unsteered * 1e9)
            fields = *own, _NOBODY, cycles, round(clock.trim * 1e9), _NOBODY, round(clock.spread)
            self._hint = fields + (_NOBODY,) * (self.hint_fields - len(fields))
        return self._hint

    def resume_time(self, hint: tuple[int, ...]) -> bool:
        if not super().resume_time(hint):
            return False
        clock = self.clock
        age = clock.hardware - hint[0]
        clock.cycles, clock.spread = hint[4], max(float(hint[7]), 1.0)
        clock.steer(hint[5] / 1e9, 0.0)
        clock.step(age * clock.trim)
        self._doubt = _DOUBT + _DOUBT_RATE * age
        return True
