"""Timing a call so that a sleeping neighbour hears it.

The neighbour listens only in brief *samples*. If the next sample's time is known to a few ticks, the call
itself is put there. If it is known to half a wake-up frame, one of those goes just before the call, as a
*preamble*: a sample that senses it stays on for the call. Otherwise wake-up frames span the *window* in which
the sample may lie, and name the time of the call.
"""

from math import ceil
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.mote.link.orders import SAMPLE_TICKS
from frostline.mote.link.timed_orders import WAKE_UP_TICKS
from frostline.mote.link_layers.csl.channels import phase_of
from frostline.mote.link_layers.csl.clock_model import ClockModel
from frostline.mote.link_layers.csl.timing import GAP

_INTO_SAMPLE: Final = SAMPLE_TICKS // 2  # a frame must begin after a sample does, and before it ends
_DIRECT_GUARD: Final = _INTO_SAMPLE - 1  # ticks, which leaves one for rounding
PREAMBLE_GUARD: Final = WAKE_UP_TICKS // 2 - 1


class Aim:
    """The timing of one call: when the radio first sends (`start`), after how many wake-up
    frames, and where.
    """

    def __init__(self, start: float, wake_ups: int, channel: int = DRONE_CHANNEL) -> None:
        self.start = start
        self.channel = channel
        self.wake_ups = wake_ups
        # From `start` to the call, in units of WAKE_UP_TICKS
        self.lead = lead = wake_ups + GAP // WAKE_UP_TICKS if wake_ups > 1 else wake_ups
        self.call_at = start + lead * WAKE_UP_TICKS


def wake_ups_for(window: float) -> int:
    """How many wake-up frames it takes to span a `window` of ticks.

    It adds one, since the neighbour must hear a whole frame after the one that it senses. A wide window gets
    one more to spare.
    """
    return ceil(window / WAKE_UP_TICKS) + (2 if window > WAKE_UP_TICKS else 1)


def aim_at(
    clock: ClockModel,
    period: int,
    earliest: float,
    guard: float,
    shift: float = 0.0,
    channel: int = DRONE_CHANNEL,
) -> Aim:
    """Time a call to meet the neighbour's first sample after the tick `earliest`.

    `guard` is how uncertain that sample's time is, either way. `shift` is how much later than the predicted
    time to aim.
    """
    guard = min(guard, period / 2)
    shift += phase_of(channel)
    ahead = clock.offset_at(earliest) - shift
    sample = ceil((earliest + guard + ahead) / period) * period - ahead
    sample += ahead + shift - clock.offset_at(sample)
    if guard <= _DIRECT_GUARD:
        return Aim(sample + _INTO_SAMPLE, 0, channel)
    if guard <= PREAMBLE_GUARD:
        return Aim(sample - WAKE_UP_TICKS // 2, 1, channel)
    return Aim(sample - guard + _INTO_SAMPLE, wake_ups_for(2 * guard), channel)
