"""The exchange that follows a call in the baseline link layers: two motes take turns until neither has more.

This does the work of SCP-MAC's adaptive polling and of ContikiMAC's bursts. A *turn* is a burst of long
frames, if there are any, and then a few copies of a *link frame*, which carries the short ones. Any turn
acknowledges the one before it. Nothing is repeated within an exchange, since a later call does that.

A sleeping mote listens only in brief *samples* of the channel. An *order* tells the radio what to send or
listen for, and when.
"""

from collections.abc import Generator, Sequence
from typing import Final

from frostline.formats.cc2420 import CHANNELS, TICKS_PER_S, TURN_S, air_s
from frostline.formats.hops import Missing
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import (
    FOREVER,
    SAMPLE_TICKS,
    TURN_TICKS,
    WAKE_TICKS,
    Listen,
    Order,
    Result,
    Send,
    Sleep,
    air_ticks,
    ticks,
)
from frostline.rivals.duty_cycled import DutyCycled, Steps
from frostline.rivals.polling.backlog import Backlog, Entry
from frostline.rivals.polling.frame import NOBODY, PollFrame, is_of_no_use, is_poll_frame, open_poll_frame
from frostline.rivals.polling.schedule_time import CYCLE, ScheduleTime

Heard = Generator[Order, Result, PollFrame | None]

LEAD: Final = WAKE_TICKS + SAMPLE_TICKS + TURN_TICKS  # to wake and assess the channel before a call
HELLOS: Final = ticks(13 * 60)  # after a boot, by when a mote has sent them all
CONTENTION = 48  # ticks of random head start, so that one of two callers senses the other
COPIES = 2  # a listener has had to sense the tone already, so a single copy would square the link's PRR
CALL_CHANNELS = 9  # the rest are for turns, so that no train wakes anybody
_POOR_PRR = 0.7  # such a link gets one more
_LONG_FRAME: Final = air_ticks(FRAME_BYTES)
ANSWER_QUIET: Final = 2 * air_ticks(24)  # outlasts the lost copies of a usual answer
_CALL_QUIET: Final = air_ticks(56)  # outlasts a usual copy of a call that is not sensed
_TRAIN_QUIET: Final = 5 * _LONG_FRAME
_ROUNDING: Final = 2  # ticks
_EXCHANGE_MAX: Final = ticks(2)  # well within the drone's call


class TurnTaker(DutyCycled):
    """The base of the polling link layers, which carries out a call and the exchange that follows it."""

    overhears = False
    needs_hellos = True

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.backlog = Backlog()
        self.time = ScheduleTime()  # by which this mote polls
        self._failures: dict[
            int, int
        ] = {}  # by neighbour: times in a row that it was given up, in this round
        self._rng = context.rng
        self._mote = context.config.mote
        self._neighbours = context.neighbours

    # What the mote asks of it

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        """Queue a frame for the neighbours `to`, or for all. One too long to broadcast goes to
        each in turn.
        """
        to_all = Entry(frame, kind, NOBODY)
        if not to and not to_all.is_long:
            self.backlog.add(to_all)
        else:
            for peer in to or self._neighbours.worth_calling():
                self.enqueue(Entry(frame, kind, peer))
        self.has_news = True

    def enqueue(self, entry: Entry) -> None:
        self.backlog.add(entry)

    def take(self, sender: int, frame: bytes) -> None:
        """Deliver to the mote a `frame` that came inside a link frame from `sender`."""
        self.deliver(sender, frame)

    def cancel(self, kind: type, neighbour: int) -> None:
        entries = self.backlog.entries
        self.backlog.remove([entry for entry in entries if entry.kind is kind and entry.peer == neighbour])

    def try_briefly(self, neighbour: int) -> None:
        for entry in self.backlog.entries:
            entry.is_optional |= entry.peer == neighbour

    def failures(self, neighbour: int) -> int:
        return self._failures.get(neighbour, 0)

    # Calls

    def call_for(self, peer: int) -> tuple[PollFrame, list[Entry]]:
        """Build the call to `peer`, or to all. Return it, and the queued frames that it carries."""
        sent = self.backlog.short(peer)
        call = self._frame_for(peer, sent)
        call.is_private = peer != NOBODY
        if peer == NOBODY:
            self.backlog.remove(sent)
        return call, sent

    def _frame_for(self, peer: int, entries: list[Entry]) -> PollFrame:
        frame = PollFrame(peer, [entry.frame for entry in entries])
        frame.more = peer != NOBODY and self.backlog.count(peer) > len(entries)
        return frame

    def copies_for(self, peer: int) -> int:
        return COPIES + int(peer != NOBODY and self._neighbours[peer].prr_out < _POOR_PRR)

    def copies(self, frame: PollFrame, count: int, delay: float, later: float = 0.0) -> list[bytes]:
        """Pack `count` copies of `frame`, each saying how long the transmission goes on after it.

        They begin `delay` ticks after the radio has switched to sending, and more will follow for `later`
        ticks.
        """
        air = exact_air_ticks(frame.size)
        time = self.time.at(self.now) + TURN_S * TICKS_PER_S + delay
        copies = []
        for done in range(1, count + 1):
            frame.wait = round((count - done) * air + later)
            if frame.stamp >= 0:
                frame.stamp = round(time + done * air) % CYCLE
            copies.append(frame.pack(self.mesh_key, self._mote))
        return copies

    def strobe(self, call: PollFrame, channel: int, ends: int, tone_max: int, purpose: str) -> Steps:
        """Send tones and copies of `call` by turns until `ends`, so that a sleeping neighbour samples one."""
        air = exact_air_ticks(call.size)
        span = max(ends - self.now - TURN_TICKS, 1) + air
        last_copies = self.copies_for(call.peer)
        tones = max(min(round(span / (tone_max + air)), self._budget.frames_left() - last_copies), 1)
        tone = max(round(span / tones - air), 1)
        delay = float(tone)
        for left in range(tones - 1, 0, -1):
            later = left * (tone + air) + (last_copies - 1) * air
            yield Send(channel, tone, self.copies(call, 1, delay, later), purpose)
            delay = tone - TURN_S * TICKS_PER_S
        yield Send(channel, tone, self.copies(call, last_copies, delay), purpose)

    def hear_call(
        self, channel: int, tone_max: int
    ) -> Generator[Order, Result, tuple[int, PollFrame | None]]:
        """Listen for a call, after a sample has sensed something. Return its sender and the call, if it is of
        use.
        """
        most = 2 * (tone_max + _CALL_QUIET)
        result = yield Listen(channel, _CALL_QUIET, most, "listening", peek=True)
        if result.is_partial and not is_of_no_use(result.frame, self._mote):
            result = yield Listen(channel, _CALL_QUIET, most, "listening")
        if result.sender < 0 or result.is_partial:
            return NOBODY, None
        return result.sender, self._open(result)

    def _open(self, result: Result) -> PollFrame | None:
        frame = open_poll_frame(self.mesh_key, result.sender, result.frame)
        if frame and frame.stamp >= 0:
            self.note_stamp(result.sender, frame)
        return frame

    def note_stamp(self, sender: int, frame: PollFrame) -> None:
        """Take the sender's time from a frame that has just ended. Subclasses that keep time
        override this.
        """

    def note_failure(self, peer: int, attempts_max: int) -> None:
        if self.backlog.note_failure(peer, attempts_max):
            self._failures[peer] = self.failures(peer) + 1

    # Turns

    def turn_channel(self, caller: int) -> int:
        return 1 + CALL_CHANNELS + caller % (CHANNELS - 1 - CALL_CHANNELS)

    def lead(self, peer: int, sent: list[Entry], quiet: int) -> Generator[Order, Result, bool]:
        """Carry on the exchange after this mote's call to `peer`. Return whether it answered within `quiet`
        ticks.
        """
        channel = self.turn_channel(self._mote)
        theirs = yield from self._hear(peer, channel, quiet)
        if not theirs:
            return False
        self.backlog.remove(sent)
        yield from self._take_turns(peer, channel, theirs, False, False)
        return True

    def answer(self, peer: int, call: PollFrame, tells_time: bool) -> Steps:
        yield from self._take_turns(peer, self.turn_channel(peer), call, True, tells_time)

    def _take_turns(
        self, peer: int, channel: int, theirs: PollFrame, is_call: bool, tells_time: bool
    ) -> Steps:
        """Exchange frames with `peer` by turns, until neither has more to send.

        The answer to a call has no burst, since a caller that had missed it would be asleep.
        """
        self._failures.pop(peer, None)
        began = self.now
        while 0 <= self.now - began < _EXCHANGE_MAX and self._budget.frames_left() > self.copies_for(peer):
            for frame in theirs.inner:
                self.take(peer, frame)
            if theirs.is_final or not (is_call or theirs.inner or theirs.more or self.backlog.holds(peer)):
                return
            train = [] if is_call else self.backlog.take_train(peer)[: self._budget.bulk_left()]
            sent = self.backlog.short(peer)
            mine = self._frame_for(peer, sent)
            mine.peer = NOBODY
            mine.stamp = 0 if is_call and tells_time else -1
            mine.is_final = (
                is_call and not (mine.more or theirs.more) and all(e.kind is Missing for e in sent)
            )
            if train:
                yield Send(channel, 0, train, "trains")
            yield Send(channel, 0, self.copies(mine, self.copies_for(peer), 0), "turns")
            if mine.is_final or not (sent or mine.more or theirs.more):
                self.backlog.remove(sent)
                return
            may_bring_train = theirs.more
            reply = yield from self._hear(peer, channel, _TRAIN_QUIET if may_bring_train else ANSWER_QUIET)
            if not reply:
                return
            self.backlog.remove(sent)
            theirs = reply
            is_call = False

    def _hear(self, peer: int, channel: int, quiet: int) -> Heard:
        """Receive one turn of frames from `peer`, and return its closing link frame, or None if that does not
        come.
        """
        began = self.now
        purpose = "trains" if quiet == _TRAIN_QUIET else "turns"
        most = quiet + _LONG_FRAME
        while 0 <= self.now - began < _EXCHANGE_MAX:
            result = yield Listen(channel, quiet, most, purpose)
            if result.sender != peer:
                break
            if not is_poll_frame(result.frame):
                self.deliver(peer, result.frame)
                quiet, most, purpose = _TRAIN_QUIET, _TRAIN_QUIET + _LONG_FRAME, "trains"
            elif theirs := self._open(result):
                if not theirs.is_final and (theirs.inner or theirs.more or self.backlog.holds(peer)):
                    yield from self.wait_out(channel, theirs.wait, "turns")
                return theirs
        return None

    def wait_out(self, channel: int, wait: int, purpose: str) -> Steps:
        """Time the next order so that it is carried out just after the last copy has ended."""
        if wait >= WAKE_TICKS - TURN_TICKS:
            yield Sleep((), self.now + wait - WAKE_TICKS + TURN_TICKS + _ROUNDING)
        elif wait:
            yield Listen(channel, FOREVER, wait + _ROUNDING, purpose)


def exact_air_ticks(payload_bytes: int) -> float:
    return air_s(payload_bytes) * TICKS_PER_S


def channel_of(mote: int) -> int:
    """The channel on which `mote` is called during a round."""
    return 1 + mote % CALL_CHANNELS
