"""Answering a neighbour that asks for copies of shares which it lacks (a `CopyRequest`).

Usually the answer comes from this mote's own flash. But a very large survey is divided into *stripes* of
motes that store different pages, and few of a mote's neighbours are of its stripe. A mote of another stripe
then *carries* the request to one that is, and the answer back.

A retry may go further: its field `stripe` has the number of stripes added for each carrier that it may yet
have. A carrier remembers only the two motes that it connects. The mote that asks repeats whatever is lost.
"""

from frostline.coding.primitives import crc32
from frostline.formats.config import MoteConfig
from frostline.formats.frames import Copy, CopyRequest, NoCopy
from frostline.formats.page_log import PAGE_NAME_BYTES, tick_in
from frostline.formats.reading import TICK_S, tick_of
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.state import State
from frostline.mote.store.holdings import Held

TAGS = 1 << 14
PIECES_AT_ONCE = 8
CARRIERS_MAX = 8
_PIECE_BYTES = 90
_PAGES_AT_ONCE = 16
_DIGEST_BITS = (1 << 21) - 1  # three bytes of a frame
_RESERVE_FRAMES = 100
_CALLS_RESERVE = 800  # frames, for a turn on the backbone where links are lossy
_RESERVE_MIN = 500  # for a backlog. The mote that asks keeps no more, since no other can stand in for it
_BACKBONE_RESERVE_MAX = 600  # at the highest rates, half of a relay's hour is more than the whole budget


def has_frames_to_spare(radio: Transceiver, is_asking: bool = False, can_wait: bool = False) -> bool:
    """Whether the mote has enough of its hourly budget of frames left to spend some on copying shares.

    Rounds have the first claim on that budget. A refill that `can_wait` leaves all that a relay may need, so
    at the highest rates it never goes.
    """
    least = _CALLS_RESERVE if radio.is_addressed and not is_asking else _RESERVE_MIN
    backbone = radio.budget.backbone_frames / 2 + _RESERVE_FRAMES
    return radio.budget.bulk_left() > max(
        backbone if can_wait else min(backbone, _BACKBONE_RESERVE_MAX), least
    )


def mark_of(name: bytes, tag: int) -> bytes:
    """A two-byte hash of a page's `name`, by which a request lists that page.

    It depends on the request's `tag`, so two pages that collide in one request are unlikely to in the next.
    """
    return (crc32(name) % (0xFFFF - tag % 0x1000)).to_bytes(2, "big")


def digest_of(name: bytes) -> int:
    """A short checksum of one page's `name`. The checksum of a set of pages is the exclusive or of these."""
    return crc32(name) & _DIGEST_BITS


def first_tick(state: State) -> int:
    """The start time, in ticks, of the oldest page that is worth copying.

    It counts back from the mote's clock or from its newest page, whichever is earlier, since either may be
    far ahead.
    """
    newest = min(tick_in(max(state.pages.recent + [b""])), tick_of(state.clock.wall_s))
    return max(newest - state.store.room.copied_s // TICK_S, 0)


class CopyServer:
    def __init__(self, config: MoteConfig, state: State, radio: Transceiver) -> None:
        self._config = config
        self._state = state
        self._radio = radio
        self._client = self._peer = self._tag = -1  # of the last request that it carried
        self.asking_tag = -1  # of this mote's own last request
        self._has_answered = False  # that peer
        self._pieces = range(0)  # that the client awaits

    def on_request(self, sender: int, request: CopyRequest) -> None:
        if request.to != self._config.mote or request.tag >= TAGS:
            return
        is_free = has_frames_to_spare(self._radio)
        if request.stripe >= self._config.stripes:  # so it may have come round in a circle
            is_free &= request.tag != self.asking_tag and (request.tag != self._tag or sender == self._client)
        if is_free and request.stripe % self._config.stripes == self._config.stripe:
            self._serve(sender, request)
        elif not (is_free and self._carry(sender, request)):
            self._radio.send(NoCopy(sender, request.tag, 1, 0, 0, 0), (sender,))

    def _serve(self, sender: int, request: CopyRequest) -> None:
        state, listed = self._state, request.listed
        first, before = listed[:PAGE_NAME_BYTES], listed[PAGE_NAME_BYTES : 2 * PAGE_NAME_BYTES]
        marks = [listed[at : at + 2] for at in range(2 * PAGE_NAME_BYTES, len(listed), 2)]
        since_tick, pages, older = max(request.since_tick, first_tick(state)), 0, 0
        wanted: dict[bytes, Held] = {}
        for held in state.holdings.since(state.now_s - state.store.room.copied_s, is_for_others=True):
            name, pages = held.name, pages + 1
            if name < first:
                older ^= digest_of(name) if held.tick >= request.since_tick else 0
            elif name < before and held.tick >= since_tick and mark_of(name, request.tag) not in marks:
                wanted[name] = held
                if len(wanted) > _PAGES_AT_ONCE:
                    del wanted[min(wanted)]
        if wanted:
            self._send(sender, request, [wanted[name] for name in sorted(wanted, reverse=True)])
        else:
            answer = NoCopy(sender, request.tag, 0, pages, older, state.store.spare_bytes())
            self._radio.send(answer, (sender,))

    def _send(self, to: int, request: CopyRequest, shares: list[Held]) -> None:
        """Send the neighbour `to` the next few fragments of these `shares`, as its `request` asks.

        A request for a fragment beyond the last gets an empty one, and so learns that the shares have
        changed.
        """
        start, stop = request.piece * _PIECE_BYTES, (request.piece + PIECES_AT_ONCE) * _PIECE_BYTES
        size, checksum, data = 0, 0, b""
        for held in shares:
            for item in self._state.holdings.items_of(held):
                if start < size + len(item) and size < stop:
                    data += item[max(start - size, 0) : stop - size]
                size, checksum = size + len(item), crc32(item, checksum)
        pieces = -(-size // _PIECE_BYTES)
        for at in range(0, len(data) or 1, _PIECE_BYTES):
            number, piece = min(request.piece, pieces) + at // _PIECE_BYTES, data[at : at + _PIECE_BYTES]
            self._radio.send(Copy(to, request.tag, number, checksum, pieces, piece), (to,))

    def _carry(self, client: int, request: CopyRequest) -> bool:
        """Pass the `client`'s request on to a neighbour that may be able to answer it. Return False if there
        is none.

        If the last such neighbour was silent, it tries the next.
        """
        carriers, stripe = divmod(request.stripe, self._config.stripes)
        others = [one for one in self._radio.neighbours.usable() if one != client]
        peers = [one for one in others if self._config.stripe_of(one) == stripe]
        if not peers and 1 < carriers <= CARRIERS_MAX:
            peers, request = others, request._replace(stripe=request.stripe - self._config.stripes)
        if peers:
            if not (self._has_answered and self._peer in peers):
                self._peer = min([one for one in peers if one > self._peer] or peers)
            self._client, self._tag, self._has_answered = client, request.tag, False
            self._pieces = range(request.piece, request.piece + PIECES_AT_ONCE)
            self._radio.send(request._replace(to=self._peer), (self._peer,))
        return bool(peers)

    def carry_back(self, sender: int, answer: "Copy | NoCopy") -> None:
        """Pass an answer to a request that this mote carried back to the mote that asked.

        It passes on only the few fragments that the request asked for.
        """
        if sender != self._peer or answer.tag != self._tag or not self._pieces:
            return
        if isinstance(answer, NoCopy):
            self._has_answered, self._pieces = not answer.is_busy, range(0)
        elif answer.number in self._pieces:
            self._has_answered, self._pieces = True, range(answer.number + 1, self._pieces.stop)
        else:
            return
        self._radio.send(answer._replace(to=self._client), (self._client,))
