"""Copying the neighbours' shares of the newest pages that this mote lacks (docs/design.md).

A copy is no vote, and makes no mote `current`: it adds rank only when its owner's share is not to be had.
The mote lists a few neighbours' pages in turn, and fetches each that it lacks as a series of items.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

from frostline.coding.primitives import crc32
from frostline.formats import page_log
from frostline.formats.config import MoteConfig
from frostline.formats.frames import Copy, CopyRequest, RoundName, Summary, SummaryRequest, in_groups
from frostline.formats.limits import HOUR_S
from frostline.formats.page_log import CANNOT_SEAL, CLOSES_SHARE, KIND_BITS, OPENS_SHARE, SHARE
from frostline.formats.reading import LAST_TICK, TICK_S, tick_of
from frostline.mote.events import RepairEnded, RepairStarted, Telemetry
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.refill_proxy import RefillProxy
from frostline.mote.state import State
from frostline.mote.store import registers
from frostline.mote.store.store import NoRoom
from frostline.mote.time.timers import STEP_S, Timers

_REFILLED_S = 50 * HOUR_S  # the newest 48 hours, and the time that their first readings took to seal
_PEERS = 3  # that must have nothing more, since two may lack the same
_TRIED_MAX = 12  # neighbours in one refill
_LISTED_MAX = 9  # names, so that they fit a frame
_PIECE_BYTES = 90
_PIECES_AT_ONCE = 8
_RETRIES = RetryPolicy(12, 2 * STEP_S)
_GAP_S = 8  # between requests, so that rounds have the air
_NEWS_DELAY_S = 100
_RETRY_S = 20 * 60
_RETRIES_IN_VAIN = 6  # after which it waits for a reason to try again
_AFTER_ALL = RoundName(LAST_TICK, (1 << 32) - 1)
_RESERVE_FRAMES = 100
_CALLS_RESERVE = 800  # frames, for a turn on the backbone where links are lossy
_ASKING_RESERVE = 500  # for the mote that asks, since no other can stand in for it, as one can for a peer


def has_frames_to_spare(radio: Transceiver, is_asking: bool = False) -> bool:
    """Rounds have the first claim on the transmit budget. Calls make even a small one take many frames."""
    for_calls = (_ASKING_RESERVE if is_asking else _CALLS_RESERVE) if radio.is_addressed else 0
    reserve = max(radio.budget.backbone_frames / 2 + _RESERVE_FRAMES, for_calls)
    return radio.budget.bulk_left() > reserve


class Refill:
    """Refills this mote, and serves its neighbours. `announce` tells them of a gain."""

    def __init__(
        self,
        config: MoteConfig,
        state: State,
        timers: Timers,
        radio: Transceiver,
        telemetry: Telemetry,
        announce: Callable[[], None],
    ) -> None:
        self._config = config
        self._state = state
        self._timers = timers
        self._radio = radio
        self._telemetry = telemetry
        self._announce = announce
        self._retransmitter = Retransmitter(timers)
        self._proxy = RefillProxy(config, radio)
        self._heeds_news_until_s = 0  # in monotonic time
        self._retries_left = 0
        self._newcomer = -1  # the last neighbour to tell of a gain
        self._peers: list[int] = []  # the first is being asked. There are none between refills
        self._finished = 0  # peers that had nothing more
        self._short = 0  # of those, whose lists fitted a frame. They cost little, and may have been wiped
        self._copies = 0
        self._before: RoundName | None = None  # where the peer's list goes on
        self._lacking: list[RoundName] = []  # the first is being fetched
        self._piece = 0
        self._asked_piece = 0  # the first of the burst
        self._checksum = 0
        self._unstored = b""  # the start of an item

    def start(self, after_s: float) -> None:
        self._heeds_news_until_s = self._state.now_s + _REFILLED_S
        self._retries_left = _RETRIES_IN_VAIN
        self._timers.within(after_s, self._begin)

    def on_neighbour_gained(self, sender: int) -> None:
        """So a region refills from its edge inwards."""
        if self._state.now_s < self._heeds_news_until_s:
            self._newcomer = sender
            self._timers.within(_NEWS_DELAY_S, self._begin)

    def scrub(self) -> None:
        """Once an hour, since a flash may be damaged while its mote runs."""
        with suppress(OSError):
            if self._state.pages.scrub(self._state.now_s - _REFILLED_S):
                self.start(_NEWS_DELAY_S)

    # What it holds

    def _recent(self, is_for_others: bool) -> Iterator[bytes]:
        """Its own shares and its copies, all as copies, of pages that may have sealed. A break is empty."""
        start = int.from_bytes(self._state.store.registers.get(registers.LATE), "big") if is_for_others else 0
        for record in self._state.pages.records_since(self._state.now_s - 2 * _REFILLED_S, start):
            if not record:
                yield record
            elif page_log.is_copy(record):
                yield page_log.copy_record(*page_log.parse_copy(record))
            elif record[0] & (KIND_BITS | CANNOT_SEAL) == SHARE:
                yield page_log.copy_record(self._config.mote, record)

    def _held(self, is_for_others: bool = False) -> list[RoundName]:
        held, opened = [], b""
        for record in self._recent(is_for_others):
            name = page_log.name_in(record)
            opened = name if not record or record[0] & OPENS_SHARE else opened
            if record and record[0] & CLOSES_SHARE and opened == name:
                held.append(RoundName(page_log.tick_in(name), int.from_bytes(name[3:])))
        return sorted(set(held))

    # Serving

    def _serves(self, sender: int, to: int, stripe: int, carry: Callable[[], bool]) -> bool:
        """Whether it is to answer from its own flash. `carry` passes the request on, if it can."""
        if to != self._config.mote:
            return False
        is_own, is_free = stripe == self._config.stripe, has_frames_to_spare(self._radio)
        if not (is_free and (is_own or carry())):
            self._radio.send(Summary(sender, stripe, is_busy=1), (sender,))
        return is_free and is_own

    def on_summary_request(self, sender: int, request: SummaryRequest) -> None:
        carry = partial(self._proxy.carry_summary_request, sender, request)
        if self._serves(sender, request.to, request.stripe, carry):
            held = self._held(is_for_others=True)
            newest = min(max(held, default=_AFTER_ALL).start_tick, tick_of(self._state.clock.wall_s))
            since, before = (newest - _REFILLED_S // TICK_S, 0), (request.before_tick, request.before_nonce)
            names = sorted([name for name in held if since <= name < before], reverse=True)
            listed = tuple([field for name in names[:_LISTED_MAX] for field in name])
            older = int(len(names) > _LISTED_MAX)
            summary = Summary(sender, self._config.stripe, 0, request.before_tick, older, entries=listed)
            self._radio.send(summary, (sender,))

    def on_copy_request(self, sender: int, request: CopyRequest) -> None:
        name = RoundName(request.start_tick, request.nonce)
        carry = partial(self._proxy.carry_copy_request, sender, request, _PIECES_AT_ONCE)
        if name.is_valid() and self._serves(sender, request.to, name.nonce % self._config.stripes, carry):
            records = [record for record in self._recent(True) if page_log.name_in(record) == name.pack()]
            items = b"".join([page_log.pack_item(record, 0) for record in dict.fromkeys(records)])
            pieces = max(-(-len(items) // _PIECE_BYTES), 1)
            for piece in range(request.piece, min(request.piece + _PIECES_AT_ONCE, pieces)):
                data = items[piece * _PIECE_BYTES : (piece + 1) * _PIECE_BYTES]
                self._radio.send(Copy(name.nonce, piece, crc32(items), pieces, data), (sender,))

    # Asking

    def _begin(self) -> None:
        if self._peers or not self._state.works():
            self._timers.after(_RETRY_S, self._begin)
            return
        config, neighbours = self._config, self._radio.neighbours
        peers = sorted(
            neighbours.usable() or neighbours.table,
            key=lambda one: (
                config.stripe_of(one) != config.stripe,
                one != self._newcomer,
                neighbours.link_cost(one),
            ),
        )
        self._telemetry.report(RepairStarted(self._retries_left < _RETRIES_IN_VAIN))
        self._peers, self._finished, self._copies = [config.mote] + peers[:_TRIED_MAX], 0, 0
        self._short = 0
        self._next_peer()

    def _next_peer(self) -> None:
        self._retransmitter.stop()
        self._timers.cancel(self._ask)
        del self._peers[0]
        self._before, self._lacking, self._piece, self._unstored = _AFTER_ALL, [], 0, b""
        if self._peers and self._finished - self._short < _PEERS:
            self._ask()
        else:
            self._end(will_retry=self._finished < _PEERS)

    def _end(self, will_retry: bool) -> None:
        self._retransmitter.stop()
        self._timers.cancel(self._ask)
        self._peers = []
        self._retries_left -= not self._copies
        if will_retry := will_retry and self._retries_left > 0:
            self._timers.within(_RETRY_S, self._begin)
        self._telemetry.report(RepairEnded(self._copies, will_retry))
        if self._copies:
            self._announce()

    def _ask(self) -> None:
        peer = self._peers[0]
        request: CopyRequest | SummaryRequest
        if self._lacking:
            self._asked_piece = self._piece
            request = CopyRequest(peer, *self._lacking[0], self._piece)
        elif self._before:
            request = SummaryRequest(peer, self._config.stripe, *self._before)
        else:
            self._finished += 1
            self._next_peer()
            return
        if has_frames_to_spare(self._radio, is_asking=True):
            send = partial(self._radio.send, request, (peer,))
            self._retransmitter.start(send, self._radio.paced(_RETRIES, peer), self._next_peer)
        else:
            self._end(will_retry=True)

    def _ask_soon(self) -> None:
        self._retransmitter.stop()
        self._timers.after(_GAP_S, self._ask)

    def on_summary(self, sender: int, summary: Summary) -> None:
        if summary.stripe != self._config.stripe:
            self._proxy.on_summary(sender, summary)
            return
        if self._peers[:1] != [sender] or summary.to != self._config.mote:
            return
        if summary.is_busy:
            self._next_peer()
        elif (before := self._before) and summary.before_tick == before.start_tick and not self._lacking:
            listed = [RoundName(*fields) for fields in in_groups(summary.entries, 2)]
            names = [name for name in listed if name.is_valid() and name < before]
            held = self._held()
            self._lacking = sorted(set(names) - set(held))
            self._before = min(names) if names and summary.older else None
            # A peer that has the oldest page of a mote which was never wiped is as old as that.
            is_as_old = self._state.is_first_boot and bool(held) and held[0] in names
            self._short += before == _AFTER_ALL and not self._before and not is_as_old
            self._ask_soon()

    def on_copy(self, sender: int, copy: Copy) -> None:
        self._proxy.on_copy(sender, copy)
        if self._peers[:1] != [sender] or not self._lacking:
            return
        if (copy.nonce, copy.number) != (self._lacking[0].nonce, self._piece):
            return
        if self._piece and copy.checksum != self._checksum:  # it has lost or gained some of the page
            self._next_peer()
            return
        self._checksum, self._piece = copy.checksum, self._piece + 1
        if not self._store(self._unstored + copy.data):
            self._end(will_retry=not self._state.works())
        elif self._piece >= copy.pieces:
            del self._lacking[0]
            self._piece, self._unstored = 0, b""
            self._ask_soon()
        elif self._piece == self._asked_piece + _PIECES_AT_ONCE:
            self._ask_soon()
        else:
            self._ask_later()

    def _ask_later(self) -> None:
        """More of the burst is on its way, or was lost."""
        self._retransmitter.stop()
        self._timers.after(self._radio.paced(_RETRIES, self._peers[0]).first_wait_s + _GAP_S, self._ask)

    def _store(self, items: bytes) -> bool:
        """Each whole one. Return False if the flash will take no more."""
        name = self._lacking[0].pack()
        with suppress(OSError, NoRoom):
            while len(items) > 1 and len(items) >= (end := 2 + items[1]):
                record, items = items[2:end], items[end:]
                if page_log.is_copy(record) and page_log.name_in(record) == name:
                    self._state.pages.add_copy(record, self._state.now_s)
                    self._copies += 1
            self._unstored = items
            return True
        return False
