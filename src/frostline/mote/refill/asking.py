"""*Refilling*: a mote that lacks some pages copies its neighbours' shares of them, from the newest page back.

It asks a few neighbours (*peers*) in turn. Each request lists the pages that the mote has in one range of
page names. The answer is the shares that it lacks there, or else a checksum of the peer's older pages. So a
mote that lacks nothing learns that from one answer of each peer.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from frostline.formats import page_log
from frostline.formats.config import MoteConfig
from frostline.formats.frames import Copy, CopyRequest, NoCopy
from frostline.formats.ordering import stably_sorted
from frostline.formats.page_log import CLOSES_SHARE, PAGE_NAME_BYTES
from frostline.mote.events import RepairEnded, RepairStarted, Telemetry
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.refill.serving import (
    CARRIERS_MAX,
    PIECES_AT_ONCE,
    TAGS,
    CopyServer,
    digest_of,
    first_tick,
    has_frames_to_spare,
    mark_of,
)
from frostline.mote.state import State
from frostline.mote.store.store import NoRoom
from frostline.mote.time.timers import STEP_S, Timers

_PEERS = 3  # that must have nothing more, since two may lack the same
_TRIED_MAX = 12  # neighbours in one refill
_LISTED_MAX = 40  # pages, so that their marks fit a frame
_FEW_PAGES = 9  # a peer that has no more may have been wiped together with this mote
_RETRIES = RetryPolicy(12, 2 * STEP_S)
_GAP_S = 8  # between requests, so that rounds have the air
_NEWS_DELAY_S = 100
_RETRY_S = 20 * 60
_RETRIES_IN_VAIN = 6  # after which it waits for a reason to try again
_PRESSING_S = 6 * 60 * 60  # after a loss or an outage, which is twice the time that a lone refill may take
_BEFORE_ALL = bytes(PAGE_NAME_BYTES)
_AFTER_ALL = b"\xff" * PAGE_NAME_BYTES


class Refill:
    """Refills this mote, and has the `server` that answers its neighbours' requests.

    `announce` is called to tell the neighbours that this mote has gained shares.
    """

    def __init__(
        self,
        config: MoteConfig,
        state: State,
        timers: Timers,
        radio: Transceiver,
        telemetry: Telemetry,
        announce: Callable[[], None],
    ) -> None:
        self.server = CopyServer(config, state, radio)
        self._config = config
        self._state = state
        self._timers = timers
        self._radio = radio
        self._telemetry = telemetry
        self._announce = announce
        self._retransmitter = Retransmitter(timers)
        self._heeds_news_until_s = 0  # in monotonic time
        self._presses_until_s = 0  # likewise
        self._retries_left = 0
        self._is_owed = False  # a refill from several peers, and not only from those with news
        self._newcomers: list[int] = []  # the last neighbours to tell of a gain
        self._peers: list[int] = []  # the first is being asked. There are none between refills
        self._wanted = 0  # so many more of them must have nothing more
        self._doubted = 0  # of those that had none, for having few pages
        self._gained = 0  # pages
        self._tag = (config.mote + state.now_s) % TAGS
        self._before = self._first = _AFTER_ALL  # the span of the request
        self._reached = _AFTER_ALL  # the oldest page that the peer has given
        self._since_tick = self._older = 0  # a digest of the pages from that tick up to the span
        self._marks = b""
        self._piece = self._asked_piece = 0  # the next, and the first of the burst
        self._checksum = 0
        self._unstored = b""  # the start of an item

    def start(self, after_s: float, can_wait: bool = False) -> None:
        """Schedule a refill within `after_s`.

        It `can_wait` for spare frames if the mote has only missed a page, as some do in any round.
        """
        if not can_wait:
            self._presses_until_s = self._state.now_s + _PRESSING_S
        self._heeds_news_until_s = self._state.now_s + self._state.store.room.copied_s
        self._retries_left, self._is_owed = _RETRIES_IN_VAIN, True
        self._timers.within(after_s, self._begin)

    def on_neighbour_gained(self, sender: int) -> None:
        """Ask `sender` again soon, since it has just gained shares. So a damaged region refills from its edge
        inwards.
        """
        if self._state.now_s < self._heeds_news_until_s and sender not in self._newcomers:
            self._newcomers = self._newcomers[1 - _PEERS :] + [sender]
            self._timers.within(_NEWS_DELAY_S, self._begin)

    def scrub(self) -> None:
        """Check the recent shares on flash, and start a refill if any is damaged. Call this once an hour."""
        state = self._state
        for watch in state.pages.watch, state.holdings.watch:
            with suppress(OSError):
                if watch.scrub(state.now_s - state.store.room.copied_s):
                    self.start(_NEWS_DELAY_S)

    def _begin(self) -> None:
        if self._peers or not self._state.works():
            self._timers.after(_RETRY_S, self._begin)
            return
        config, neighbours, newcomers = self._config, self._radio.neighbours, self._newcomers
        peers = stably_sorted(
            neighbours.usable() or neighbours.table,
            key=lambda one: (
                one not in newcomers,
                config.stripe_of(one) != config.stripe,
                neighbours.link_cost(one),
                one,
            ),
        )
        self._telemetry.report(RepairStarted(self._retries_left < _RETRIES_IN_VAIN))
        self._peers = [config.mote] + peers[:_TRIED_MAX]
        self._wanted = _PEERS if self._is_owed else len(newcomers)
        self._newcomers, self._is_owed, self._doubted, self._gained = [], False, 0, 0
        self._next_peer()

    def _next_peer(self) -> None:
        self._stop_asking()
        del self._peers[0]
        if self._peers and self._wanted + self._doubted > 0:
            if self._list(_AFTER_ALL):
                self._ask()
        else:
            self._end(will_retry=self._wanted > 0)

    def _end(self, will_retry: bool) -> None:
        self._stop_asking()
        self._peers = []
        self._state.store.end_refill()
        self._retries_left -= not self._gained
        if will_retry := will_retry and self._retries_left > 0:
            self._is_owed = True
            self._timers.within(_RETRY_S, self._begin)
        self._telemetry.report(RepairEnded(self._gained, will_retry))
        if self._gained > self._state.is_first_boot:  # a neighbour that missed the same one page knows that
            self._announce()

    def _list(self, before: bytes) -> bool:
        """List this mote's pages before the name `before`, for a request. Return False if the flash cannot be
        read.

        The refill then ends, and is tried again later.
        """
        try:
            self._list_held(before)
        except OSError:
            self._end(will_retry=True)
            return False
        return True

    def _list_held(self, before: bytes) -> None:
        """Prepare a request that lists as many of this mote's pages before the name `before` as fit in one
        frame.
        """
        state = self._state
        names: list[bytes] = []
        self._since_tick, self._older, self._first = first_tick(state), 0, _BEFORE_ALL
        for held in state.holdings.since(state.now_s - state.store.room.copied_s):
            if held.name < before and (held.tick >= self._since_tick or held.stream is state.store.copies):
                names.append(held.name)
                if len(names) > _LISTED_MAX:
                    self._older ^= digest_of(min(names))
                    names.remove(min(names))
                    self._first = min(names)
        self._tag = (self._tag + 1) % TAGS
        self._marks = b"".join([mark_of(name, self._tag) for name in names])
        self._before, self._reached, self._piece, self._unstored = before, before, 0, b""

    def _ask(self) -> None:
        if not has_frames_to_spare(
            self._radio, is_asking=True, can_wait=self._state.now_s >= self._presses_until_s
        ):
            self._end(will_retry=True)
            return
        peer, listed = self._peers[0], self._first + self._before + self._marks
        self._asked_piece = self._piece
        stripe, self.server.asking_tag = self._config.stripe, self._tag
        if self._config.stripes > 1 and self._retries_left < _RETRIES_IN_VAIN:
            stripe += CARRIERS_MAX * self._config.stripes
        request = CopyRequest(peer, stripe, self._tag, self._since_tick, self._piece, listed)
        send = partial(self._radio.send, request, (peer,))
        self._retransmitter.start(send, self._radio.paced(_RETRIES, peer), self._next_peer)

    def _stop_asking(self) -> None:
        self._retransmitter.stop()
        self._timers.cancel(self._ask)

    def _ask_after(self, delay_s: float) -> None:
        self._retransmitter.stop()
        self._timers.after(delay_s, self._ask)

    def on_answer(self, sender: int, answer: "Copy | NoCopy") -> None:
        if answer.to != self._config.mote:
            return
        if self._peers[:1] != [sender] or answer.tag != self._tag:
            self.server.carry_back(sender, answer)
        elif isinstance(answer, Copy):
            self._take_piece(answer)
        elif answer.is_busy:
            self._next_peer()
        elif answer.older not in (0, self._older) and self._first != _BEFORE_ALL:
            if self._list(self._first):
                self._ask_after(_GAP_S)
        else:
            own = len(self._marks) // 2 if self._state.is_first_boot else 2 * _FEW_PAGES
            self._wanted -= 1
            self._doubted += answer.pages <= min(own // 2, _FEW_PAGES)
            self._next_peer()
            if answer.pages >= self._gained:
                self._state.store.note_refilled(answer.spare_bytes)

    def _take_piece(self, copy: Copy) -> None:
        has_changed = self._piece > 0 and copy.checksum != self._checksum  # as when the peer gains a page
        if not has_changed:
            if copy.number != self._piece:
                return
            self._checksum, self._piece = copy.checksum, self._piece + 1
            if not self._store(self._unstored + copy.data):
                self._end(will_retry=not self._state.works())
                return
        if not has_changed and self._piece < copy.pieces:
            is_last = self._piece == self._asked_piece + PIECES_AT_ONCE  # or more is on its way, or was lost
            wait_s = 0.0 if is_last else self._radio.paced(_RETRIES, self._peers[0]).first_wait_s
            self._ask_after(_GAP_S + wait_s)
        elif self._reached < self._before:
            if self._list(self._reached):
                self._ask_after(_GAP_S)
        else:
            self._next_peer()

    def _store(self, items: bytes) -> bool:
        """Store each complete record in `items`, and keep the rest for later. Return False if the flash will
        take no more.
        """
        with suppress(OSError, NoRoom):
            while len(items) > 1 and len(items) >= (end := 2 + items[1]):
                record, items = items[2:end], items[end:]
                if page_log.is_copy(record) and self._first <= page_log.name_in(record) < self._reached:
                    self._state.holdings.add_copy(record, self._state.now_s)
                    if record[0] & CLOSES_SHARE:
                        self._reached, self._gained = page_log.name_in(record), self._gained + 1
            self._unstored = items
            return True
        return False
