"""The drone's link to real motes: requests and calls over a `Radio`, and true time.

The drone repeats a request when the mote has been quiet for a while. Silence cannot tell a loss from a slow
mote, but a reply that comes twice can: the request was repeated too soon. Only that lengthens the wait, so
a lossy link does not. A late reply still counts, during the request's next try.

A mote on a slow disk may reply only after its visit was given up. It then answers each repeat as slowly, so
the time between two such replies is how long to wait when it is met again.
"""

import select
import time
from abc import ABC, abstractmethod
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from frostline.device.clock import SurveyClock
from frostline.device.radio import BROADCAST, Radio
from frostline.formats.call import ANSWER, pack_call

# These are real seconds, or a co-processor's.
_QUIET_S_MIN = 0.1  # a mote reads and perhaps syncs its flash before it replies
_QUIET_S_MAX = 2.0
_CALL_S = 0.25  # in which 50 answers have time on the air, with their back-offs

_QUIET_GROWTH = 1.5  # at each try that meets a duplicate
_QUIET_KEPT = 0.97  # at any other
_OVERDUE_TRIES = 8  # in a row with no frame. A mote's replies are then timed for the rest of the flight
_FRAMES_REMEMBERED = 64  # a whole reply
_FRAMES_PER_TRY_MAX = 256  # so that a mote that never stops sending cannot keep the drone


@dataclass(slots=True)
class Traffic:
    """The payloads that the drone exchanged with one mote. It cannot see the frames that were lost."""

    received_bytes: int = 0
    sent_bytes: int = 0


class DroneTraffic(ABC):
    """Implements `drone.flight.RadioLink`, and the `call` of `drone.encounters.Encounters`, on any radio."""

    def __init__(self) -> None:
        self.traffic: dict[int, Traffic] = defaultdict(Traffic)  # by mote
        self.quiet_s = _QUIET_S_MIN
        self._recent: deque[bytes] = deque(maxlen=_FRAMES_REMEMBERED)
        self._unanswered: dict[int, int] = defaultdict(int)  # by mote: its tries since it was last heard
        self._overdue: set[int] = set()
        self._late: deque[tuple[bytes, float]] = deque(maxlen=_FRAMES_REMEMBERED)  # theirs, and when

    @abstractmethod
    def now_s(self) -> float:
        """True survey time."""

    @abstractmethod
    def _link_s(self) -> float:
        """The time by which it waits for frames."""

    @abstractmethod
    def _send(self, payload: bytes, to: int) -> None: ...

    @abstractmethod
    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        """The sender and payload of the next frame, or None once it is that late."""

    def call(self, excused: Iterable[int]) -> set[int]:
        """Any frame of a mote's shows that it is in reach."""
        self._send(pack_call(excused), BROADCAST)
        until_s = self._link_s() + max(_CALL_S, self.quiet_s)
        heard = set()
        while received := self._hear(until_s):
            heard.add(received[0])
        return heard

    def ask(self, mote: int, frame: bytes) -> Iterator[bytes]:
        """Its frames as they come, until it falls quiet. Those for its neighbours are among them."""
        traffic = self.traffic[mote]
        traffic.sent_bytes += len(frame)
        self._send(frame, mote)
        if self._unanswered[mote] >= _OVERDUE_TRIES:
            self._overdue.add(mote)
        self._unanswered[mote] += 1
        longer_s = min(self.quiet_s * _QUIET_GROWTH, _QUIET_S_MAX)
        self.quiet_s = max(self.quiet_s * _QUIET_KEPT, _QUIET_S_MIN)
        until_s = self._link_s() + self.quiet_s
        frames = 0
        while frames < _FRAMES_PER_TRY_MAX and (received := self._hear(until_s)):
            sender, payload = received
            if sender != mote or payload == ANSWER:
                continue
            if payload in self._recent:
                self.quiet_s = max(self.quiet_s, longer_s)
            self._recent.append(payload)
            self._unanswered[mote] = 0
            frames += 1
            traffic.received_bytes += len(payload)
            until_s = self._link_s() + self.quiet_s
            yield payload

    def _hear(self, until_s: float) -> tuple[int, bytes] | None:
        """As `_receive`. An overdue reply lengthens the wait, whatever the drone is doing when it comes."""
        received = self._receive(until_s)
        if received and received[0] in self._overdue and (payload := received[1]) != ANSWER:
            now_s = self._link_s()
            apart_s = now_s - dict(self._late).get(payload, now_s)
            self.quiet_s = max(self.quiet_s, min(apart_s, _QUIET_S_MAX))
            self._late.append((payload, now_s))
        return received


class DroneRadio(DroneTraffic):
    """The link to motes that always listen."""

    def __init__(self, radio: Radio, clock: SurveyClock) -> None:
        super().__init__()
        self._radio = radio
        self._speed = clock.speed
        # The system's clock is read once, since the verdicts need the visits' times to be in order.
        self._offset_s = clock.now_s() - self._speed * _real_s()

    def now_s(self) -> float:
        return self._offset_s + self._speed * _real_s()

    def _link_s(self) -> float:
        return _real_s()

    def _send(self, payload: bytes, to: int) -> None:
        if to == BROADCAST:
            self._radio.check()
        self._radio.send(payload, to)

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        while (left_s := until_s - _real_s()) > 0:
            if received := self._radio.receive():
                return received
            select.select([self._radio], [], [], left_s)
        return None


def _real_s() -> float:
    """Unlike `time.monotonic`, this goes on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
