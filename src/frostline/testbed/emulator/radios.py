"""The emulated radios of a test rig: the simulated board's, with every mote in reach of every other.

The *meter* counts their energy and frames. An *order* is what a mote's daemon has told its radio to do.
"""

from collections.abc import Callable
from dataclasses import dataclass

from frostline.formats.board import Board
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import Result
from frostline.sim.board_crystal import BoardCrystal, drift_max
from frostline.sim.channel import Channel
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.random_streams import stream
from frostline.sim.timed_air import TimedAir


@dataclass(slots=True)
class Usage:
    """One radio's time on, energy and frames. The time of drone visits is counted apart from the rest."""

    hosted_s: float = 0.0  # for which a daemon has had a session with it
    tx_s: float = 0.0
    rx_s: float = 0.0
    energy_mj: float = 0.0
    frames: int = 0
    frames_by_channel: tuple[int, ...] = ()
    visits_s: float = 0.0  # on, for the drone

    @property
    def asleep(self) -> float:
        """The fraction of its daemon's running time for which the radio was off. Visits count as on."""
        return 1 - (self.tx_s + self.rx_s + self.visits_s) / self.hosted_s


class Radios:
    """All the emulated radios, with their meter.

    Time is the `queue`'s, and begins at `start_s`. `usages` are as of the last `read_meter`.
    """

    def __init__(
        self, motes: int, start_s: float, loss: float, seed: int, tell: Callable[[int, Result], None]
    ) -> None:
        self.queue = queue = EventQueue()
        self.usages = [Usage() for _ in range(motes)]
        self.on_hour: Callable[[], None] = lambda: None
        queue.now_s = start_s
        links = [[(other, 1 - loss) for other in range(motes) if other != mote] for mote in range(motes)]
        board, rng = Board(), stream(seed, "crystals")
        crystals: list[Crystal] = [BoardCrystal(rng, board) for _ in links]
        self._meter = meter = OnTimeMeter([0.0] * motes, board)
        meter.hour = int(start_s // HOUR_S)
        self.air = TimedAir(
            links, crystals, Channel(links, stream(seed, "air")), queue, meter, None, board, seed
        )
        self.air.start(tell)
        self._hosted_since_s: dict[int, float] = {}
        self._drift_max = drift_max(board)
        self._unset = dict(enumerate(crystals))  # the clocks that have had no host
        queue.add((meter.hour + 1) * HOUR_S, Priority.HOUR, self._close_hour)

    def set_clock_once(self, mote: int, lead_s: float) -> None:
        """Set a radio's clock `lead_s` ahead of the rig's time, unless it has been set before.

        If the daemon asks for a clock far behind, only as much of that is believed as a crystal could have
        lost. The rest may be a delay of its message, which a fast rig magnifies.
        """
        if crystal := self._unset.pop(mote, None):
            now_s = self.queue.now_s
            crystal.skew_s += now_s + max(lead_s, -self._drift_max * abs(now_s)) - crystal.clock_s(now_s)

    def begin_session(self, mote: int) -> None:
        """Reset a mote's radio for a daemon that has just connected. Any order of the last daemon ends."""
        self.end_session(mote)
        self.air.switch_off(mote)
        self.air.boot(mote)
        self._hosted_since_s[mote] = self.queue.now_s

    def end_session(self, mote: int) -> None:
        """Note that the mote's daemon has gone. The radio goes on with its order, as a real one would."""
        self.usages[mote].hosted_s += self.queue.now_s - self._hosted_since_s.pop(mote, self.queue.now_s)

    def read_meter(self) -> None:
        """Add the meter's counts to `usages`. This ends the meter's hour, so call it only as an hour or the
        run ends.
        """
        for radio in self.air.radios:
            self.air.read_meter(radio)
        rows = self._meter.close_hour(lambda _: 0)
        for row, on_time in zip(rows, self._meter.on_times, strict=True):
            usage = self.usages[row.mote]
            usage.tx_s += on_time.tx_s
            usage.rx_s += on_time.rx_s
            usage.energy_mj += row.energy_mj
            usage.frames += row.tx_frames
            usage.frames_by_channel = tuple(self.air.timed[row.mote].frames_by_channel)
        for mote in list(self._hosted_since_s):
            self.end_session(mote)
            self._hosted_since_s[mote] = self.queue.now_s

    def _close_hour(self) -> None:
        self.read_meter()
        self.on_hour()
        self.queue.add((self._meter.hour + 1) * HOUR_S, Priority.HOUR, self._close_hour)
