"""The baseline: preamble sampling at its plainest, as in B-MAC.

Every mote samples one channel on a period of its own clock. A sender first sends a tone that lasts a whole
period, so that every neighbour senses it and stays on, and then all the frames that it has. Nobody needs to
know anybody's time, and everybody hears everything.

It is the simplest link layer that sleeps. It is not the default because its busiest motes spend 7,565 mJ an
hour (journal/link-layer.md). Use it as a pattern for a new one.
"""

from collections.abc import Sequence
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import SAMPLE_TICKS, Listen, Sampling, Send, Sleep, air_ticks, ticks
from frostline.rivals.duty_cycled import DutyCycled, Steps

PERIOD: Final = ticks(1 / 16)
_QUIET: Final = 2 * air_ticks(FRAME_BYTES)  # so that one lost frame does not end a burst
_LISTEN_MAX: Final = ticks(1)
_BURST_FRAMES: Final = 64
_QUEUE_MAX: Final = 256


class LongPreamble(DutyCycled):
    """The link layer with long preambles. It ignores promise 6's limit on the radio's time."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._rng = context.rng
        self._queue: list[bytes] = []
        self._samplings = (Sampling((DRONE_CHANNEL,), context.rng.randrange(PERIOD), PERIOD, "sampling"),)

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        if len(self._queue) < _QUEUE_MAX and frame not in self._queue:
            self._queue.append(frame)
            self.has_news = True

    def run(self) -> Steps:
        while True:
            if self._queue:
                result = yield Sleep(self._samplings, self.now + self._rng.randrange(PERIOD // 2))
                if result.sensed < 0:
                    result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "carrier sense")
                if result.sensed < 0:
                    yield from self._send_burst()
            else:
                self.is_idle = True
                result = yield Sleep(self._samplings)
            while result.sensed >= 0:
                if result.sender >= 0:
                    self.deliver(result.sender, result.frame)
                result = yield Listen(DRONE_CHANNEL, _QUIET, _LISTEN_MAX, "listening")
                if result.sender < 0:
                    break

    def _send_burst(self) -> Steps:
        burst = self._queue[:_BURST_FRAMES]
        del self._queue[:_BURST_FRAMES]
        if burst := burst[: self._budget.frames_left()]:
            yield Send(DRONE_CHANNEL, PERIOD + SAMPLE_TICKS, burst, "frames")
