"""The drone's link to real motes: calls, probes and requests over a `Radio`, and true time.

Anybody can send a frame under a mote's address. So only a frame whose MAC fits a recent request changes how
long the drone waits, and only as often as that request was sent.

The drone repeats a request when the mote has been quiet for a while. Silence cannot tell a loss from a slow
mote, but a reply that comes twice can: the request was repeated too soon. So can one that comes after its
request was given up, as from a slow disk. Only those lengthen the wait, so a lossy link does not.

Most silences are losses, though. So a first repeat comes after twice the time that replies have lately taken,
and only further ones work up to the whole wait.
"""

import heapq
import select
import time
from abc import ABC, abstractmethod
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.radio import BROADCAST, Radio, RadioDown
from frostline.formats.call import pack_call
from frostline.formats.exchange import Exchange

# These are real seconds, or a co-processor's.
_QUIET_S_MIN = 0.1  # a mote reads and perhaps syncs its flash before it replies
_QUIET_S_MAX = 2.0
_HASTY_S_MIN = 0.005  # a full frame on the air
_BURST_GAP_S = 0.015  # in which two frames of a reply may be lost
_CALL_GAP_S = 0.03  # between two answers, with their back-offs
_CALL_S = 0.25  # in which 50 answers have time on the air, with their back-offs
_PROBE_S = 0.002  # on the air
_PROBING_S = 0.4  # of waiting for the probes of those that answered one call, unless one try takes longer
_UNHEARD_EVERY_S = 2.0  # between two probes of a mote that answers no call
_REMEMBERED_S = 30.0  # a request, in case its reply is late

_QUIET_GROWTH = 1.5  # at each try that meets a duplicate
_QUIET_KEPT = 0.97  # at any other
_HASTY_KEPT = 0.9  # at each reply that is quicker
_UNHEARD_AT_ONCE = 32
_REQUESTS_REMEMBERED = 32  # of one mote
_FRAMES_PER_TRY_MAX = 256  # so that a mote that never stops sending cannot keep the drone

# These are always real.
_REOPEN_EVERY_REAL_S = 0.2
_OUTAGE_REAL_S_MIN = 1.0  # as it counts, for the frames that went with it


@dataclass(slots=True)
class Traffic:
    """The payloads that the drone exchanged with one mote. It cannot see the frames that were lost."""

    received_bytes: int = 0
    sent_bytes: int = 0


@dataclass(slots=True)
class _Request:
    exchange: Exchange
    tries: int = 0
    sent_s: float = -inf  # at its last try
    is_overdue: bool = False  # that try brought nothing in time
    silences: int = 0  # tries in a row that brought nothing
    copies: Counter[bytes] = field(default_factory=Counter)  # by frame of its reply


class DroneTraffic(ABC):
    """Implements `drone.flight.RadioLink`, and what `drone.encounters.Encounters` needs, on any radio.

    A radio that goes down is opened again. Once that has failed for too long, or the drone must land, the
    link sends nothing and waits for nothing. While this program stands still, the radio is as good as down.
    """

    _outages_real_s_max = 3.0  # in all. The drone may be over a mote for no longer
    _may_hurry = True  # or else every wait is the whole one

    def __init__(self, clock: SurveyClock) -> None:
        self.traffic: dict[int, Traffic] = defaultdict(Traffic)  # by mote
        self.quiet_s = self._hasty_s = _QUIET_S_MIN
        self._called_s = -inf
        self.trouble = ""  # why the radio was last down
        self.is_down = False  # for good
        self._must_land: Callable[[], bool] = lambda: False
        self._patience_real_s = self._down_real_s = 0.0
        self._speed = clock.speed
        # The system's clock is read once, since the verdicts need the visits' times to be in order.
        self._offset_s = clock.now_s() - self._speed * uptime_s()
        self._requests: dict[int, deque[_Request]] = defaultdict(lambda: deque(maxlen=_REQUESTS_REMEMBERED))
        self._longer_s = _QUIET_S_MIN  # what a duplicate makes of the wait
        self._verified: set[int] = set()
        self._used_s: tuple[float, float] | None = None  # the radio's last use, by `_link_s` and idle time

    def take_off(self, must_land: Callable[[], bool], patience_real_s: float) -> None:
        """The patience is with a radio that is down."""
        self._must_land, self._patience_real_s = must_land, patience_real_s

    def now_s(self) -> float:
        """True survey time."""
        return self._offset_s + self._speed * uptime_s()

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def _reopen(self) -> None:
        """This, `_send` and `_receive` may raise `RadioDown`."""

    @abstractmethod
    def _link_s(self) -> float:
        """The time by which it waits for frames."""

    def _refresh_link_s(self) -> None:  # noqa: B027
        """For a link that knows its time only by reports, which may be of any age."""

    @abstractmethod
    def _send(self, payload: bytes, to: int) -> None: ...

    @abstractmethod
    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        """The sender and payload of the next frame, or None once it is that late."""

    @property
    def may_have_missed_motes(self) -> bool:
        """Whether the radio was down for long enough."""
        return self.is_down or self._down_real_s > self._outages_real_s_max

    def call(self, excused: Iterable[int]) -> set[int]:
        """Any frame under a mote's address is a sign that it may be in reach."""
        old_s = self._link_s() - _REMEMBERED_S
        for mote in [mote for mote, requests in self._requests.items() if requests[-1].sent_s < old_s]:
            del self._requests[mote]
        # It may stop listening early, but must not call more often for that, since answers cost budget.
        early_s = self._called_s + _CALL_S - self._link_s()
        heard = set(self._listen(early_s) if early_s > 0 else ())
        self._use(lambda: self._send(pack_call(excused), BROADCAST))
        self._called_s = self._link_s()
        until_s = latest_s = self._called_s + max(_CALL_S, self.quiet_s)
        while received := self._hear(until_s):
            heard.add(self._note_frame(*received))
            if self._may_hurry:
                until_s = min(self._link_s() + max(3 * self._hasty_s, _CALL_GAP_S), latest_s)
        return heard

    def verify(
        self, probe_for: Callable[[int], Exchange], heard: Collection[int], unheard: Iterable[int]
    ) -> set[int]:
        """The motes that have replied to a probe. All are asked before any is waited for, so a false answer
        costs no more than its own probes. A few of the `unheard` are tried too, since calls may have used up
        their answers."""
        due_s = self._link_s() - _UNHEARD_EVERY_S
        turns = ((self._asked_s(mote), mote) for mote in unheard)
        for asked_s, mote in heapq.nsmallest(_UNHEARD_AT_ONCE, turns):
            if asked_s <= due_s:
                self._probe(mote, probe_for(mote))
        tries = max(round(_PROBING_S / self.quiet_s), 1)
        for silences in range(tries):
            wait_s = self._wait_s(silences) if silences + 1 < tries else self.quiet_s
            probes = {mote: self._probe(mote, probe_for(mote)) for mote in sorted({*heard} - self._verified)}
            for _sender in self._listen(wait_s) if probes.keys() - self._verified else ():
                if probes.keys() <= self._verified:
                    break
            for probe in probes.values():
                probe.is_overdue = not probe.copies
        verified, self._verified = self._verified, set()
        return verified

    def expect(self, mote: int, exchange: Exchange) -> None:
        """The frames that `ask` is given for this mote will be of this exchange."""
        self._requests[mote].append(_Request(exchange))

    def ask(self, mote: int, frame: bytes) -> Iterator[bytes]:
        """The new frames of the reply as they come, until the mote falls quiet."""
        request = self._try(mote, frame)
        self._longer_s = min(self.quiet_s * _QUIET_GROWTH, _QUIET_S_MAX)
        self.quiet_s = max(self.quiet_s * _QUIET_KEPT, _QUIET_S_MIN)
        heard_s, frames, gap_s = request.sent_s, 0, 0.0
        while frames < _FRAMES_PER_TRY_MAX and (
            received := self._hear(heard_s + max(self._wait_s(request.silences), gap_s))
        ):
            if self._take(*received) is request:
                if request.tries == 1 and not frames:  # or it may be the reply to an earlier try
                    took_s = self._link_s() - heard_s
                    self._hasty_s = max(2 * took_s, self._hasty_s * _HASTY_KEPT, _HASTY_S_MIN)
                heard_s, frames, gap_s, request.silences = self._link_s(), frames + 1, _BURST_GAP_S, 0
                yield received[1]
        request.is_overdue = not frames
        request.silences += not frames

    def _wait_s(self, silences: int) -> float:
        return min(self._hasty_s * 2.0**silences, self.quiet_s) if self._may_hurry else self.quiet_s

    def _asked_s(self, mote: int) -> float:
        requests = self._requests.get(mote)
        return requests[-1].sent_s if requests else -inf

    def _probe(self, mote: int, exchange: Exchange) -> _Request:
        self.expect(mote, exchange)
        probe = self._try(mote, exchange.request_frame(0))
        deque(self._listen(_PROBE_S), 0)
        return probe

    def _try(self, mote: int, frame: bytes) -> _Request:
        self.traffic[mote].sent_bytes += len(frame)
        self._use(lambda: self._send(frame, mote))
        request = self._requests[mote][-1]
        request.tries, request.sent_s, request.is_overdue = request.tries + 1, self._link_s(), False
        return request

    def _listen(self, seconds: float) -> Iterator[int]:
        """The sender of each frame."""
        until_s = self._link_s() + seconds
        while received := self._hear(until_s):
            yield self._note_frame(*received)

    def _note_frame(self, sender: int, frame: bytes) -> int:
        if self._take(sender, frame):
            self._verified.add(sender)
        return sender

    def _take(self, sender: int, frame: bytes) -> _Request | None:
        """The request that it answers, if it is new. It may lengthen the wait, whatever the drone is at."""
        requests = reversed(self._requests.get(sender, ()))
        request = next((one for one in requests if one.exchange.is_answered_by(frame)), None)
        if not request or request.copies[frame] >= request.tries:
            return None
        self.traffic[sender].received_bytes += len(frame)
        if request.is_overdue:
            self.quiet_s = max(self.quiet_s, min(self._link_s() - request.sent_s, _QUIET_S_MAX))
        request.copies[frame] += 1
        if request.copies[frame] == 1:
            return request
        self.quiet_s = max(self.quiet_s, self._longer_s)
        self._hasty_s = min(2 * self._hasty_s, self.quiet_s)
        return None

    def _hear(self, until_s: float) -> tuple[int, bytes] | None:
        return self._use(lambda: self._receive(until_s))

    def _use(self, radio: Callable[[], tuple[int, bytes] | None]) -> tuple[int, bytes] | None:
        """What was under way when the radio went down is lost, like any frame."""
        if self.is_down or self._must_land():
            return None
        began_s = uptime_s()
        try:
            received = radio()
            self._note_standstill()
        except RadioDown as error:
            self._used_s = None
            if not self._must_land():
                self.trouble, self.is_down = str(error), not self._comes_back()
                self._down_real_s += max(uptime_s() - began_s, _OUTAGE_REAL_S_MIN)
            return None
        return received

    def _note_standstill(self) -> None:
        """Time spent on decoding is none, and nor is real time for which an emulated radio has waited."""
        idle_s, allowed_s = uptime_s() - time.process_time(), self._outages_real_s_max + _QUIET_S_MAX
        link_before_s, idle_before_s = self._used_s or (self._link_s(), idle_s)
        if idle_s - idle_before_s > allowed_s:
            self._refresh_link_s()
        self._used_s = self._link_s(), idle_s
        if (stood_s := min(self._link_s() - link_before_s, idle_s - idle_before_s)) > allowed_s:
            self.trouble = f"the drone's computer stood still for {stood_s:.0f} s"
            self._down_real_s += stood_s

    def _comes_back(self) -> bool:
        give_up_s = uptime_s() + self._patience_real_s
        while uptime_s() < give_up_s and not self._must_land():
            time.sleep(_REOPEN_EVERY_REAL_S)
            with suppress(RadioDown):
                self._reopen()
                return True
        return False


class DroneRadio(DroneTraffic):
    """The link to motes that always listen."""

    def __init__(self, open_radio: Callable[[], Radio], clock: SurveyClock) -> None:
        super().__init__(clock)
        self._open_radio = open_radio
        self._radio = open_radio()

    def close(self) -> None:
        self._radio.close()

    def _reopen(self) -> None:
        self._radio.close()
        self._radio = self._open_radio()

    def _link_s(self) -> float:
        return uptime_s()

    def _send(self, payload: bytes, to: int) -> None:
        if to == BROADCAST:
            self._radio.check()
        self._radio.send(payload, to)

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        while (left_s := until_s - uptime_s()) > 0:
            if received := self._radio.receive():
                return received
            select.select([self._radio], [], [], left_s)
        return None
