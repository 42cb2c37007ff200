"""A page of readings in a mote's RAM, on its way down the round's tree.

The mote has either all of the page's *batches*, which are groups of readings that are coded together, or only
the *pieces* for the motes below it. The page's *terms* give its size and coding.

A piece is all that one mote needs of a page: its id in two bytes, the count of its receipts, its weighted
sums of each batch, and a *receipt* for each of its own readings, which proves that the page has that reading.
"""

from typing import TYPE_CHECKING, Final

from frostline.coding import outer
from frostline.coding.gf65536 import times_y
from frostline.coding.primitives import combine
from frostline.coding.shares import sums_of, weights_of
from frostline.formats.batch import AGE_HOURS_MAX, bodies_of
from frostline.formats.limits import mac
from frostline.formats.malformed import Malformed
from frostline.formats.marks import PLACES_MAX
from frostline.formats.packing import pack_integers
from frostline.formats.reading import BODY_BYTES, source_of
from frostline.formats.share import pack_shares
from frostline.formats.waves import Terms
from frostline.mote.pages.places import place_of, places_for
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan

if TYPE_CHECKING:
    from frostline.formats.config import MoteConfig
    from frostline.mote.batch_shape import BatchShape

BATCHES_MAX: Final = 64  # which binds only where a batch has a reading or a few
SUMS_BYTES_MAX: Final = 3_400  # in a piece
_BODY_BYTES_MAX: Final = 4_168  # of its sums and receipts, so that it fits a message
# Of a page's readings, one that is left out matches the receipt of another by chance less often than 2⁻³².
RECEIPT_BYTES: Final = 6
_HEAD_BYTES: Final = 3  # with under 128 receipts


def receipts_max(sums_bytes: int) -> int:
    """The most readings that one source may have in a page, so that its piece fits in a message.

    `sums_bytes` is the size of the sums in each piece.
    """
    return max(_BODY_BYTES_MAX - sums_bytes, 0) // RECEIPT_BYTES


def stripe_of_page(name: bytes, stripes: int) -> int:
    return int.from_bytes(name[3:], "big") % stripes


def _count_in(data: bytes, at: int) -> tuple[int, int]:
    """Read the count of receipts of the piece at offset `at`. Return it, and 1 if it takes two bytes or 0."""
    longer = data[at + 2] >> 7
    return data[at + 2] & 127 | longer * data[at + 3] << 7, longer


class Page:
    """One closed page: its coding plan, and the batches or pieces that have arrived so far.

    The constructor raises `Malformed` unless `terms` describe a valid page with at least one batch.
    """

    def __init__(self, config: "MoteConfig", shape: "BatchShape", name: bytes, terms: Terms) -> None:
        sizes = terms.symbol_bytes, terms.last_symbol_bytes
        if not (
            0 < terms.batches <= BATCHES_MAX
            and 0 < terms.ids <= PLACES_MAX
            and terms.max_age_hours <= AGE_HOURS_MAX
            and all(0 < size <= shape.symbol_bytes and size % shape.degree == 0 for size in sizes)
        ):
            raise Malformed("no page has these terms")
        self.name = name
        self.terms = terms
        self.plan = Plan(places_for(terms.ids, config.stripes, terms.gaps), shape, terms.plan)
        if self.plan.batch_bytes > PART_BYTES_MAX:
            raise Malformed("no page has this plan")
        self.batches: list[bytes] = []
        self.held_bytes = 0  # of those, and of pieces
        self._config = config
        self._symbol_bytes = [sizes[0]] * (terms.batches - 1) + [sizes[1]]
        self._part_bytes = [
            self.plan.coding.sums * self.plan.coding.width_of(one) for one in self._symbol_bytes
        ]
        self.piece_bytes = _HEAD_BYTES + sum(self._part_bytes)  # before its receipts
        # So many pieces are as long as the batches.
        self.pieces_max = shape.generation_size * sum(self._symbol_bytes) // self.piece_bytes
        self._early: dict[int, bytes] = {}  # batches that have overtaken another
        self._pieces: dict[int, bytes] = {}

    @property
    def is_whole(self) -> bool:
        return len(self.batches) == self.terms.batches

    def sizes_from(self, first: int) -> list[int]:
        """The sizes of the page's batches, from number `first` on."""
        return [self.plan.coding.generation_size * one for one in self._symbol_bytes[first:]]

    def add_batches(self, first: int, data: bytes) -> None:
        """Take the batches in `data`, which begin with number `first`. Calls may come in any order."""
        while data and first < self.terms.batches:
            size = self.plan.coding.generation_size * self._symbol_bytes[first]
            if len(data) < size:
                raise Malformed("a batch ends early")
            if first >= len(self.batches) and first not in self._early:
                self._early[first] = data[:size]
                self.held_bytes += size
            first, data = first + 1, data[size:]
        while len(self.batches) in self._early:
            self.batches.append(self._early.pop(len(self.batches)))

    def add_pieces(self, data: bytes) -> None:
        at = 0
        while at + _HEAD_BYTES < len(data):
            count, longer = _count_in(data, at)
            end = at + longer + self.piece_bytes + RECEIPT_BYTES * count
            if end > len(data):
                raise Malformed("a piece ends early")
            mote = data[at] << 8 | data[at + 1]
            self.held_bytes += end - at - len(self._pieces.get(mote, b""))
            self._pieces[mote] = data[at:end]
            at = end

    def release(self) -> None:
        self.batches, self._early, self._pieces, self.held_bytes = [], {}, {}, 0

    def has_share(self, mote: int) -> bool:
        return mote < self.terms.ids and place_of(mote, self._config.stripes, self.terms.gaps) >= 0

    def has_piece(self, mote: int) -> bool:
        return self.is_whole or mote in self._pieces

    def pieces_held(self) -> int:
        return len(self._pieces)

    def take_piece(self, mote: int, is_source: bool = True) -> bytes:
        """Return the piece for `mote`, for which `has_piece` must be true.

        Receipts are searched for only if the mote `is_source`.
        """
        return self._pieces.get(mote) or self._make_piece(mote, self._receipts_of([mote] * is_source))

    def pieces_within(self, motes: list[int], room: int) -> list[bytes]:
        """The pieces for `motes`, in order, as many as fit in `room` bytes but at least one."""
        motes = motes[: max(room // self.piece_bytes, 1)]
        receipts = self._receipts_of([one for one in motes if one not in self._pieces])
        pieces: list[bytes] = []
        for mote in motes:
            piece = self._pieces.get(mote) or self._make_piece(mote, receipts)
            room -= len(piece)
            if pieces and room < 0:
                break
            pieces.append(piece)
        return pieces

    def _receipts_of(self, motes: list[int]) -> dict[int, bytes]:
        """The receipts of each of these sources.

        They are made afresh for each offer, since to keep a page's receipts would take an eighth more RAM.
        """
        receipts = dict.fromkeys(motes, b"")
        for batch in self.batches if motes else []:
            for body in bodies_of(batch):
                if (source := source_of(body)) in receipts:
                    receipts[source] += self.receipt_of(body)
        return receipts

    def _make_piece(self, mote: int, by_source: dict[int, bytes]) -> bytes:
        most = receipts_max(self.piece_bytes - _HEAD_BYTES)
        receipts = by_source.get(mote, b"")[: most * RECEIPT_BYTES]
        sums = self._sums_for(mote) if self.has_share(mote) else bytes(sum(self._part_bytes))
        return mote.to_bytes(2, "big") + pack_integers([len(receipts) // RECEIPT_BYTES]) + sums + receipts

    def _sums_for(self, mote: int) -> bytes:
        coding = self.plan.coding
        weights = weights_of(self._config.mesh_key, self.name, mote, coding)
        rows = [
            outer.row(row, coding.generation_size, coding.degree)
            for row in coding.rows_of(self._row_of(mote))
        ]
        halves = [[row, times_y(row)] if coding.degree > 1 else [row] for row in rows]
        parts = []
        for batch in self.batches:
            symbols = [b"".join([combine(half, batch) for half in row]) for row in halves]
            parts.append(sums_of(coding, weights, symbols))
        return b"".join(parts)

    def _row_of(self, mote: int) -> int:
        return self.plan.row_of(place_of(mote, self._config.stripes, self.terms.gaps))

    # The mote's own piece

    def receipt_of(self, reading: bytes) -> bytes:
        return mac(self._config.mesh_key, b"receipt", self.name + reading[:BODY_BYTES], RECEIPT_BYTES)

    def receipts_in(self, piece: bytes) -> list[bytes]:
        start = self.piece_bytes + _count_in(piece, 0)[1]
        return [piece[at : at + RECEIPT_BYTES] for at in range(start, len(piece), RECEIPT_BYTES)]

    def shares_in(self, piece: bytes) -> list[bytes]:
        """The shares in this mote's piece, packed as they go on flash."""
        parts, at = [], _HEAD_BYTES + _count_in(piece, 0)[1]
        for size in self._part_bytes:
            parts.append(piece[at : at + size])
            at += size
        row = self._row_of(self._config.mote)
        return pack_shares(self.plan.coding, row, self.terms.max_age_hours, parts, SHARE_BYTES_MAX)
