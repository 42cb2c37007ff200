"""What holdings.py keeps, for motes with thin shares. A mote's row stands in for its vectors."""

from collections.abc import Iterator
from functools import lru_cache, partial

from frostline.audit.evidence import Matrix, symbols_of
from frostline.audit.monitor.holdings import Holdings, StoredBatch
from frostline.audit.share_matrix import ShareMatrix, sums_of_page
from frostline.coding.share_system import coefficients_of
from frostline.coding.shares import Coding, weights_of
from frostline.drone.pages import PageDecoder
from frostline.errors import Malformed
from frostline.formats import page_log
from frostline.formats.answer import BatchState
from frostline.formats.batch import BatchName
from frostline.formats.frames import RoundName
from frostline.formats.share import parse_share
from frostline.formats.survey import Survey
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import PAGES_STREAM
from frostline.mote.store.stream import Stream
from frostline.testbed.flash import MemoryFlash, Snapshot

_PAGES_CACHED = 4  # whose readings may be sealing at one time


class ShareHoldings(Holdings):
    def __init__(self, survey: Survey) -> None:
        super().__init__(survey)
        self._stored: dict[tuple[BatchName, Coding, int], StoredBatch] = {}  # by those and its width
        self._decoders: dict[bytes, PageDecoder] = {}  # of the pages that have a batch yet to decode
        self._decoded: set[StoredBatch] = set()
        self._weighed = lru_cache(_PAGES_CACHED * survey.motes)(partial(_weighed, survey.mesh_key))

    def _read(self, mote: int, blocks: Snapshot) -> None:
        flash = self._flashes[mote]
        chip = Chip(MemoryFlash(blocks), self._survey.flash_bytes, lambda _: None)
        changed = (index for index, old in enumerate(flash.blocks) if old is not blocks[index])
        changes = []
        for place in sorted({index // chip.blocks_each for index in changed}):
            old, new = flash.codewords[place], _shares_in(chip, place)
            kept = len(old) if new[: len(old)] == old else 0
            changes += [(1, record) for record in new[kept:]] + [(-1, record) for record in old[kept:]]
            flash.codewords[place] = new
        flash.blocks = blocks
        for change, record in sorted(changes, key=lambda one: -one[0]):  # so one that stays is never missed
            self._count(mote, record, change)

    def _vectors_in(self, mote: int, codeword: bytes) -> Iterator[tuple[StoredBatch, bytes]]:
        page, raw = page_log.name_in(codeword), codeword[page_log.NAMED_BYTES :]
        try:
            share = parse_share(raw)
        except Malformed:
            return
        batches = []
        for number, width in enumerate(share.widths):
            name = BatchName.unpack(page + bytes((number, share.max_age_hours)))
            if width:
                batches.append(
                    self._stored.setdefault((name, share.coding, width), StoredBatch(name, share.coding))
                )
        if not self._decoded.issuperset(batches):
            self._decode(page, mote, raw, batches)
        yield from ((stored, share.row.to_bytes(2)) for stored in batches)

    def _decode(self, page: bytes, mote: int, raw: bytes, batches: list[StoredBatch]) -> None:
        """The first shares that reach full rank tell which readings a batch holds."""
        decoder = self._decoders.get(page) or self._decoders.setdefault(page, PageDecoder(self._survey, page))
        decoder.add(mote, raw)
        found = decoder.batches() if decoder.solve() else {}
        for stored in batches:
            batch, coding = found.get(stored.name.number), _coding_of(stored)
            if batch and batch.content and mote in batch.holders and stored not in self._decoded:
                self._decoded.add(stored)
                cut = coding.generation_size * coding.degree, coding.slices // coding.degree
                for reading, unknowns in symbols_of(self._survey, stored.name, batch.content, *cut):
                    self.symbols[reading][stored] = unknowns
        if found and all(batch.content for batch in found.values()) and self._decoded.issuperset(batches):
            del self._decoders[page]

    def _weights(self, stored: StoredBatch, mote: int, vector: bytes) -> bytes:
        return self._weighed(stored.name[:2], _coding_of(stored), mote, vector)

    def batch(self, stored: StoredBatch) -> Matrix:
        held = [(mote, int.from_bytes(row)) for mote, rows in stored.vectors.items() for row in rows]
        entries = [entry for entry in held if stored.holders >> entry[0] & 1]
        page, coding = stored.name.pack()[: page_log.PAGE_NAME_BYTES], _coding_of(stored)
        sums = sums_of_page(coding, entries, partial(weights_of, self._survey.mesh_key, page))
        return ShareMatrix(str(stored.name), sums, BatchState.OPEN)


def _coding_of(stored: StoredBatch) -> Coding:
    assert isinstance(stored.code, Coding)
    return stored.code


def _weighed(mesh_key: bytes, page: tuple[int, int], coding: Coding, mote: int, row: bytes) -> bytes:
    weights = weights_of(mesh_key, RoundName(*page).pack(), mote, coding)
    return bytes(
        map(any, zip(*(coefficients_of(coding, int.from_bytes(row), one) for one in weights), strict=True))
    )


def _shares_in(chip: Chip, place: int) -> list[bytes]:
    """The records of shares in that segment, as a boot would find them."""
    header = chip.header_in(place)
    if not header or header.stream != PAGES_STREAM:
        return []
    stream = Stream(chip, PAGES_STREAM)
    stream.claim(place, header)
    stream.find_head()
    records = (one.record for one in stream.entries())
    return [record for record in records if record and record[0] & page_log.KIND_BITS == page_log.SHARE]
