"""A *sheet*: a few batches of a page's readings, which the forest (a rival design of round) spreads together.

Sheet s has the batches from 3s on. Only a page's last sheet may have fewer, or a short one. A *piece* is one
mote's share, with receipts for its own readings. Its pieces of all the sheets, end to end, are its piece of
the page. *Cargo* is readings that wait to be packed.
"""

from typing import TYPE_CHECKING

from frostline.formats.batch import BatchName, fill_batches, pack_batch
from frostline.formats.cargo import RANK_BYTES, reading_in, weight_of
from frostline.formats.packing import pack_integers
from frostline.formats.reading import MAC_BYTES
from frostline.formats.waves import Terms
from frostline.mote.pages.page import Page
from frostline.rivals.forest.messages import SHEET_BATCHES, blank_terms

if TYPE_CHECKING:
    from frostline.mote.batch_shape import BatchShape
    from frostline.mote.pages.context import Context


def batch_counts(cargo: list[bytes], shape: "BatchShape") -> list[int]:
    """How many readings each batch would have, if `cargo` were packed into batches."""
    bodies = (one[RANK_BYTES:-MAC_BYTES] for one in cargo)
    return fill_batches(bodies, shape.generation_size, shape.symbol_bytes)


def full_sheet(cargo: list[bytes], shape: "BatchShape") -> int:
    """How many of the first readings of `cargo` fill a sheet, or 0 if there are too few."""
    if weight_of(cargo) < SHEET_BATCHES * shape.generation_size * shape.symbol_bytes:
        return 0
    counts = batch_counts(cargo, shape)
    return sum(counts[:SHEET_BATCHES]) if len(counts) > SHEET_BATCHES else 0


def sheet_terms(page: Terms, number: int) -> Terms:
    """The page's size and coding (its terms), cut down to what is needed to code its sheet `number`."""
    terms, rest = blank_terms(), page.batches - SHEET_BATCHES * number
    terms.ids, terms.gaps, terms.plan, terms.symbol_bytes = page.ids, page.gaps, page.plan, page.symbol_bytes
    terms.batches = min(rest, SHEET_BATCHES)
    terms.last_symbol_bytes = page.last_symbol_bytes if rest <= SHEET_BATCHES else page.symbol_bytes
    return terms


def batches_of(mote: "Context", page: bytes, age_hours: int, number: int, cargo: list[bytes]) -> list[bytes]:
    """Pack `cargo` into the unpadded batches of sheet `number`. It empties `cargo` as it goes, to spare the
    RAM.
    """
    batches: list[bytes] = []
    for count in batch_counts(cargo, mote.shape):
        name = BatchName.unpack(page + bytes((SHEET_BATCHES * number + len(batches), age_hours)))
        readings = [reading_in(cargo.pop(0)) for _ in range(count)]
        batches.append(pack_batch(mote.config.mesh_key, name, readings, mote.shape.coefficient_bytes))
    return batches


class Sheet(Page):
    """One sheet in RAM. It is coded as a small page, since a mote has the same weights for every batch."""

    def fill(self, batches: list[bytes]) -> None:
        for number, size in enumerate(self.sizes_from(0)):
            self.add_batches(number, batches[number] + bytes(size - len(batches[number])))

    def addressees(self) -> list[int]:
        """The motes whose shares of this sheet have arrived here."""
        return sorted(self._pieces)

    def discard(self, motes: list[int]) -> None:
        for mote in motes:
            self.held_bytes -= len(self._pieces.pop(mote, b""))

    def sums_and_receipts(self, piece: bytes) -> tuple[bytes, list[bytes]]:
        receipts = self.receipts_in(piece)
        end = len(piece) - sum([len(one) for one in receipts])
        return piece[end - sum(self._part_bytes) : end], receipts


def joined_piece(mote: int, parts: list[tuple[bytes, list[bytes]]]) -> bytes:
    """Join a mote's sums and receipts of each sheet, in order, into its piece of the whole page."""
    receipts = [one for _, receipts in parts for one in receipts]
    head = mote.to_bytes(2, "big") + pack_integers([len(receipts)])
    return head + b"".join([sums for sums, _ in parts] + receipts)
