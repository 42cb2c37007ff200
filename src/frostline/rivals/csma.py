"""A baseline link layer whose radio is always on: the unslotted CSMA-CA of IEEE 802.15.4.

Every frame is a broadcast on the drone's channel. Before each, the mote waits for a random back-off and then
assesses the channel. The back-off doubles each time that the channel is busy.

It never waits for a neighbour to wake. It is not the default because it spends 203,000 mJ an hour. Use it to
compare the radio's model with another simulator's (journal/ns3.md).
"""

from collections import deque
from collections.abc import Sequence
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, Listen, Send, ticks
from frostline.rivals.duty_cycled import DutyCycled, Steps

# The standard's defaults
_BACKOFF_S: Final = 320e-6
_EXPONENT_MIN: Final = 3
_EXPONENT_MAX: Final = 5
_BACKOFFS_MAX: Final = 4
# The standard drops a frame after those back-offs, which last a tenth of a neighbour's burst of codewords.
ACCESSES_MAX: Final = 16
_QUEUE_MAX: Final = 256


class Csma(DutyCycled):
    """The always-on link layer. It breaks promise 6's limit on the radio's time, and is kept for
    comparison.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._rng = context.rng
        self._queue: deque[bytes] = deque()

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        if len(self._queue) < _QUEUE_MAX:
            self._queue.append(frame)
            self.has_news = True

    def note_bytes(self, count: int) -> None:
        """Count bytes as a measure of the energy used. Listening costs every mote the same, so only traffic
        differs.
        """
        self.air_bytes += count

    def _account(self, elapsed: int) -> None:
        pass

    def run(self) -> Steps:
        while True:
            if self._queue:
                yield from self._access()
                continue
            self.is_idle = True
            result = yield Listen(DRONE_CHANNEL, FOREVER, FOREVER, "listening")
            if result.sender >= 0:
                self.deliver(result.sender, result.frame)

    def _access(self) -> Steps:
        """Send the first frame of the queue, or drop it."""
        for attempt in range(ACCESSES_MAX * (_BACKOFFS_MAX + 1)):
            exponent = min(_EXPONENT_MIN + attempt % (_BACKOFFS_MAX + 1), _EXPONENT_MAX)
            yield from self._listen_for(ticks(self._rng.randrange(1 << exponent) * _BACKOFF_S))
            result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "listening")
            if result.sender >= 0:
                self.deliver(result.sender, result.frame)
            elif result.sensed < 0:
                if self._budget.allows(is_bulk=False):
                    yield Send(DRONE_CHANNEL, 0, [self._queue[0]], "frames")
                break
        self._queue.popleft()

    def _listen_for(self, duration: int) -> Steps:
        until = self.now + duration
        while 0 < until - self.now <= duration:
            result = yield Listen(DRONE_CHANNEL, FOREVER, until - self.now, "listening")
            if result.sender < 0:
                return
            self.deliver(result.sender, result.frame)
