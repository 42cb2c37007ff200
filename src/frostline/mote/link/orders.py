"""The orders that a link layer gives a radio which sleeps, and what comes of each (benchmarks/radio.md).

A radio carries out one order at a time, and then tells the `Result`. If the next order follows at once, the
radio has stayed on. Otherwise it is off, and must wake first. Times are ticks of the mote's own clock.
An order's `purpose` only labels its energy in the meter.

These are plain classes because the simulator makes millions of them.

A *sample* is a brief listen to the channel, to sense whether anybody is sending.
"""

from math import ceil
from typing import Final

from frostline.formats.cc2420 import SAMPLE_S, TICKS_PER_S, TURN_S, WAKE_S, air_s

FOREVER: Final = 1 << 50


def ticks(seconds: float) -> int:
    """The fewest ticks that last so long."""
    return ceil(seconds * TICKS_PER_S)


def air_ticks(payload_bytes: int) -> int:
    return ticks(air_s(payload_bytes))


WAKE_TICKS: Final = ticks(WAKE_S)
TURN_TICKS: Final = ticks(TURN_S)
SAMPLE_TICKS: Final = ticks(SAMPLE_S)
LAP_SLOTS: Final = 128  # into which the lap of an uneven `Sampling` is cut


class Sampling:
    """Channel samples on a fixed period. The n-th begins at tick ⌊first + n × period⌋, for any integer n.

    It is on the n-th of `channels`, which repeat. It listens for `window_s`, unless it senses something.

    With `slots` the samples are uneven, and `period` is their mean. A *lap* is one turn through the channels,
    and each channel's sample begins at its slot, which is so many 128ths into the lap.
    """

    def __init__(
        self,
        channels: tuple[int, ...],
        first: float,
        period: float,
        purpose: str,
        window_s: float = SAMPLE_S,
        slots: tuple[int, ...] = (),
    ) -> None:
        self.channels = channels
        self.first = first
        self.period = period
        self.purpose = purpose
        self.window_s = window_s
        self.slots = slots

    def number_from(self, tick: int) -> int:
        """The number of the first sample that begins at this tick or later."""
        periods, count = (tick - self.first) / self.period, len(self.slots)
        if not count:
            return ceil(periods)
        laps, slot = divmod(ceil(periods * LAP_SLOTS / count), LAP_SLOTS)
        place = 0
        while place < count and self.slots[place] < slot:
            place += 1
        return laps * count + place

    def tick_of(self, number: int) -> int:
        periods, count = float(number), len(self.slots)
        if count:
            periods = (number // count + self.slots[number % count] / LAP_SLOTS) * count
        return int((self.first + periods * self.period) // 1)

    def channel_at(self, tick: int) -> int:
        """The channel of the last sample that has begun by this tick."""
        return self.channels[(self.number_from(tick + 1) - 1) % len(self.channels)]


class Order:
    """The base of the orders, each of which tells the radio what to do next."""

    purpose: str = ""


class Sleep(Order):
    """An order to keep the radio off but for these samples, until the tick `until` or a sample senses
    something.

    Where two samples would overlap, waking included, only that of the sampling listed first is taken.
    A link layer may replace this order at any time. It may also replace a `Listen`, but never a `Send`.
    """

    def __init__(self, samplings: tuple[Sampling, ...], until: int = FOREVER) -> None:
        self.samplings = samplings
        self.until = until


class Listen(Order):
    """Listen until a frame has arrived, or nothing has been sensed for `quiet` ticks, or for `most` ticks.

    Both count from when the radio is ready. With `peek`, it also ends when a frame's first bytes have come.
    """

    def __init__(self, channel: int, quiet: int, most: int, purpose: str, peek: bool = False) -> None:
        self.channel = channel
        self.quiet = quiet
        self.most = most
        self.purpose = purpose
        self.peek = peek


class Send(Order):
    """Send a carrier tone of so many ticks, if any, and then these frames back to back."""

    def __init__(self, channel: int, tone: int, frames: list[bytes], purpose: str) -> None:
        self.channel = channel
        self.tone = tone
        self.frames = frames
        self.purpose = purpose


class Result:
    """How an order ended.

    `sensed` is the channel on which a signal was sensed, or -1. `sender` is -1 unless a `frame` has arrived,
    or only its first bytes if it `is_partial`. `is_late` means that the samples were not taken on time,
    because the clock jumped or the mote was paused.
    """

    def __init__(
        self,
        sensed: int = -1,
        sender: int = -1,
        frame: bytes = b"",
        is_partial: bool = False,
        is_late: bool = False,
    ) -> None:
        self.sensed = sensed
        self.sender = sender
        self.frame = frame
        self.is_partial = is_partial
        self.is_late = is_late


NOTHING: Final = Result()
LATE: Final = Result(is_late=True)
