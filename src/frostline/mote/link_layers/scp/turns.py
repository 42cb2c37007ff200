"""What follows a call to one neighbour: the two take turns until neither has more to say.

This is SCP-MAC's adaptive polling, made private. The turns are on a channel that follows from the caller's
id, so they wake no third mote. A turn is a train of long frames, if there are any, and then a link frame in a
few copies. Any turn acknowledges the one before it. Nothing is repeated here, since a later call does that.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import CHANNELS, TICKS_PER_S, air_s
from frostline.formats.frames import Ack, RankReport
from frostline.formats.poll_frame import NOBODY, PollFrame, is_poll_frame, open_poll_frame
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.layer import DutyCycled, LinkContext, Steps
from frostline.mote.link.orders import (
    FOREVER,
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
from frostline.mote.link_layers.scp.backlog import Backlog, Entry

Heard = Generator[Order, Result, PollFrame | None]

COPIES = 2  # a listener has had to sense the tone already, so a single copy would square the link's PRR
CALL_CHANNELS = 9  # the rest are for turns, so that no train wakes anybody
_POOR_PRR = 0.7  # such a link gets one more
_LONG_FRAME: Final = air_ticks(FRAME_BYTES)
_ANSWER_QUIET: Final = 2 * air_ticks(24)  # outlasts the lost copies of a usual answer
_TRAIN_QUIET: Final = 5 * _LONG_FRAME
_ROUNDING: Final = 2  # ticks
_EXCHANGE_MAX: Final = ticks(2)  # well within the drone's call


class TurnTaker(DutyCycled):
    """The exchange between a caller and the neighbour whom it has named."""

    overhears = False

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.backlog = Backlog()
        self.unanswered: dict[int, int] = {}  # by neighbour: calls in a row, in this round
        self._mote = context.config.mote
        self._mesh_key = context.config.mesh_key
        self._neighbours = context.neighbours

    def copies_for(self, peer: int) -> int:
        return COPIES + int(peer != NOBODY and self._neighbours.likely_prr_out(peer) < _POOR_PRR)

    def frame_for(self, peer: int, entries: list[Entry]) -> PollFrame:
        frame = PollFrame(peer, [entry.frame for entry in entries])
        frame.more = peer != NOBODY and self.backlog.count(peer) > len(entries)
        return frame

    def lead(self, peer: int, sent: list[Entry]) -> Generator[Order, Result, bool]:
        """The call has just ended. Return whether the peer answered."""
        channel = _turn_channel(self._mote)
        theirs = yield from self._hear(peer, channel, _ANSWER_QUIET)
        if not theirs:
            self.unanswered[peer] = self.unanswered.get(peer, 0) + 1
            return False
        self.backlog.remove(sent)
        yield from self._take_turns(peer, channel, theirs, False)
        return True

    def answer(self, peer: int, call: PollFrame) -> Steps:
        yield from self._take_turns(peer, _turn_channel(peer), call, True)

    def _take_turns(self, peer: int, channel: int, theirs: PollFrame, is_call: bool) -> Steps:
        """The answer to a call has no train, since a caller who had missed it would be asleep."""
        self.unanswered.pop(peer, None)
        began = self.now
        while 0 <= self.now - began < _EXCHANGE_MAX and self._budget.frames_left() > self.copies_for(peer):
            if not is_call or theirs.is_private:
                for frame in theirs.inner:
                    self.deliver(peer, frame)
            if theirs.is_final or not (is_call or theirs.inner or theirs.more or self.backlog.holds(peer)):
                return
            train = [] if is_call else self.backlog.take_train(peer)[: self._budget.bulk_left()]
            sent = self.backlog.short(peer)
            mine = self.frame_for(peer, sent)
            mine.peer = NOBODY
            # A repeat of one would ask for codewords that may have come meanwhile.
            self.backlog.remove([entry for entry in sent if entry.kind is RankReport])
            mine.is_final = is_call and not (mine.more or theirs.more) and all(e.kind is Ack for e in sent)
            if train:
                yield Send(channel, 0, train, "trains")
            yield Send(channel, 0, self._copies(mine, self.copies_for(peer)), "turns")
            if mine.is_final or not (sent or mine.more or theirs.more):
                self.backlog.remove(sent)
                return
            may_bring_train = theirs.more or any(entry.kind is RankReport for entry in sent)
            reply = yield from self._hear(peer, channel, _TRAIN_QUIET if may_bring_train else _ANSWER_QUIET)
            if not reply:
                return
            self.backlog.remove(sent)
            theirs = reply
            is_call = False

    def _copies(self, frame: PollFrame, count: int) -> list[bytes]:
        copies = []
        for left in range(count - 1, -1, -1):
            frame.wait = round(left * exact_air_ticks(frame.size))
            copies.append(frame.pack(self._mesh_key, self._mote))
        return copies

    def _hear(self, peer: int, channel: int, quiet: int) -> Heard:
        """Take the peer's turn. It has ended when this returns a frame."""
        began = self.now
        purpose = "trains" if quiet == _TRAIN_QUIET else "turns"
        while 0 <= self.now - began < _EXCHANGE_MAX:
            result = yield Listen(channel, quiet, 2 * _TRAIN_QUIET, purpose)
            if result.sender != peer:
                break
            if not is_poll_frame(result.frame):
                self.deliver(peer, result.frame)
                quiet, purpose = _TRAIN_QUIET, "trains"
            elif theirs := open_poll_frame(self._mesh_key, peer, result.frame):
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
    """On which it is called in a round."""
    return 1 + mote % CALL_CHANNELS


def _turn_channel(caller: int) -> int:
    return 1 + CALL_CHANNELS + caller % (CHANNELS - 1 - CALL_CHANNELS)
