"""A clock that is corrected for temperature, as a temperature-compensated timer driver would do it.

The baseline link layers count in its ticks, and it turns them into the crystal's as it builds their orders.

An *order* tells the radio what to send or listen for, and when.
"""

from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.mote.link.orders import FOREVER, Result, Sampling, ticks
from frostline.mote.link.timed_orders import Action, Outcome, Receive, TimedOrder, Transmit

ORDER: Final = ticks(4e-3)  # for the processor to give one, with two writes to flash

_TURNOVER_CELSIUS: Final = 25
_SLOWING: Final = 0.034e-6  # for each squared degree away from there, by the crystal's data sheet
_READ_EVERY: Final = 60 * TICKS_PER_S  # the sun warms a mote by less than a degree in that time


class SteadyClock:
    """The clock that is corrected for temperature. Without a thermometer it is the crystal's own."""

    def __init__(self) -> None:
        self._crystal = 0  # now
        self._read_at = -FOREVER
        self._anchor = 0
        self._steady_at_anchor = 0.0
        self._scale = 1.0

    def read(self, clock_s: float) -> int:
        self._crystal = int(clock_s * TICKS_PER_S // 1)
        return round(self.steady(self._crystal))

    def note(self, result: Result) -> None:
        if not isinstance(result, Outcome):
            return
        self._read_at = self._crystal
        if result.celsius is not None:
            self._steady_at_anchor = self.steady(self._crystal)
            self._anchor = self._crystal
            away = result.celsius - _TURNOVER_CELSIUS
            self._scale = 1 / (1 - _SLOWING * away * away)

    def steady(self, crystal_tick: int) -> float:
        return self._steady_at_anchor + (crystal_tick - self._anchor) * self._scale

    def _exact(self, tick: float) -> float:
        return self._anchor + (tick - self._steady_at_anchor) / self._scale

    def crystal(self, tick: float) -> int:
        return round(self._exact(tick))

    def next_reading(self) -> int:
        """The tick by which an order should end, since only an order's outcome reports the temperature."""
        return round(self.steady(max(min(self._read_at, self._crystal) + _READ_EVERY, self._crystal)))

    def sample(self, s: Sampling | None, ack: bytes | None, action: Action | None, until: int) -> TimedOrder:
        if s:
            s = Sampling(s.channels, self._exact(s.first), s.period / self._scale, s.purpose, s.window_s)
        return TimedOrder(s, ack, action, self.crystal(until))

    def transmit(
        self,
        at: float,
        to: int,
        frames: list[bytes],
        purpose: str,
        wants_ack: bool,
        channel: int = DRONE_CHANNEL,
    ) -> Transmit:
        return Transmit(self.crystal(at), to, frames, purpose, wants_ack=wants_ack, channel=channel)

    def receive(
        self,
        around: float,
        guard: float,
        longest: int,
        sender: int,
        purpose: str,
        ack: bytes | None,
        channel: int = DRONE_CHANNEL,
    ) -> Receive:
        """Build the action that receives a frame due within `guard` of `around`, and lasting `longest` at
        most.
        """
        give_up = self.crystal(around + guard)
        return Receive(
            self.crystal(around - guard), give_up, give_up + longest, sender, purpose, 1, ack, channel
        )


def only(action: Action) -> TimedOrder:
    return TimedOrder(None, None, action, FOREVER)
