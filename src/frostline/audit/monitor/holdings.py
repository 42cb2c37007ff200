"""Which mote has which shares safely on its flash, and which readings each batch holds.

Only the segments that have changed are read again.

Readings are coded together in *batches*, and a *codeword* is one weighted sum of a batch. A *late vote* is a
mote's vote, in a later round, for shares that it stored in a round which could not seal. A *segment* is the
part of the flash that is erased at one time.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import lru_cache, partial

from frostline.audit.evidence import symbols_of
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
from frostline.sim.flash import MemoryFlash, Snapshot, blank

SEAL_HEARD_HOURS = 0.25  # a source may hear of a seal some minutes after the others
_PAGES_CACHED = 4  # whose readings may be sealing at one time


@dataclass(eq=False)
class StoredBatch:
    """The shares of one batch on all motes. A set of motes is an integer here, with a bit for each."""

    name: BatchName
    coding: Coding
    rows: dict[int, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))  # by mote
    holders: int = 0
    # By voter: the hour at which a fault hit it, and its rows then.
    struck: dict[int, tuple[float, list[int]]] = field(default_factory=dict)
    struck_late: int = 0  # the struck voters that had voted for it in a list
    stored_at: float = 0  # the hour at which a share of it was first seen
    is_open: bool = False  # its own round could not seal
    weakened: int = 0  # the motes that have given up a codeword of it, until an onlooker clears this


@dataclass
class _FlashView:
    """What was last read of one mote's flash."""

    blocks: Snapshot
    shares: dict[int, list[bytes]] = field(default_factory=lambda: defaultdict(list))  # by segment


class Holdings:
    """Which motes hold shares of which batches, as their flashes show.

    `symbols` says where each reading lies in each of its batches. `weakened` has the batches of which some
    mote has lost a share since the caller last cleared it.
    """

    def __init__(self, survey: Survey) -> None:
        self.symbols: dict[str, dict[StoredBatch, range]] = defaultdict(dict)
        self.weakened: set[StoredBatch] = set()
        self.destroyed = 0  # the simulator keeps their flash, but it holds nothing for a seal
        self.hour = 0.0  # of the look in hand
        self._survey = survey
        self._stored_at: dict[bytes, float] = {}  # by page
        self._late_votes = [Counter[bytes]() for _ in range(survey.motes)]  # each mote's records
        self._stored: dict[tuple[BatchName, Coding, int], StoredBatch] = {}  # by those and its width
        self._decoders: dict[bytes, PageDecoder] = {}  # of the pages that have a batch yet to decode
        self._decoded: set[StoredBatch] = set()
        self._weighed = lru_cache(_PAGES_CACHED * survey.motes)(partial(_weighed, survey.mesh_key))
        self._given_up: list[StoredBatch] = []
        self._flashes = [_FlashView(blank(survey.flash_bytes)) for _ in range(survey.motes)]

    def update(self, mote: int, blocks: Snapshot) -> list[StoredBatch]:
        """Take in a new snapshot of the mote's flash.

        Return the batches of which it no longer has a share.
        """
        self._given_up = []
        flash = self._flashes[mote]
        chip = Chip(MemoryFlash(blocks), self._survey.flash_bytes, lambda _: None)
        changed = (index for index, old in enumerate(flash.blocks) if old is not blocks[index])
        changes = []
        for place in sorted({index // chip.blocks_each for index in changed}):
            old, new = flash.shares[place], _shares_in(chip, place)
            kept = len(old) if new[: len(old)] == old else 0
            changes += [(1, record) for record in new[kept:]] + [(-1, record) for record in old[kept:]]
            flash.shares[place] = new
        flash.blocks = blocks
        for change, record in sorted(changes, key=lambda one: -one[0]):  # so one that stays is never missed
            self._count(mote, record, change)
        return [stored for stored in self._given_up if not stored.holders >> mote & 1]

    def note_struck(self, mote: int, last_vote: int, at: float) -> None:
        """Remember the shares for which this mote has voted, since a fault is about to destroy its flash.

        `last_vote` is the random number (nonce) that names the last round in which it voted.
        """
        for stored in self._stored.values():
            if stored.holders >> mote & 1:
                has_voted_late = self._has_voted_late(mote, stored)
                stored.struck_late |= has_voted_late << mote
                if has_voted_late or stored.name.nonce == last_vote:
                    stored.struck[mote] = at, list(stored.rows[mote])

    def late_voters(self, stored: StoredBatch) -> int:
        """The motes that hold a share of this batch, and have a late vote for it on their flash."""
        holders = (mote for mote in stored.rows if stored.holders >> mote & 1)
        return sum(1 << mote for mote in holders if self._has_voted_late(mote, stored))

    def _has_voted_late(self, mote: int, stored: StoredBatch) -> bool:
        """Whether the mote has a late vote on its flash that covers this batch.

        The first page of that vote may since have been erased, but the monitor remembers when it was stored.
        """
        spans = ((page_log.covered_by(one)[0], page_log.name_in(one)) for one in +self._late_votes[mote])
        return stored.is_open and any(
            self._stored_at.get(first, math.inf) <= stored.stored_at <= self._stored_at.get(last, math.inf)
            for first, last in spans
        )

    def mixers(self, reading: str, sealing_round: int, at: float) -> int:
        """The motes that hold a weighted sum to which this reading contributes, as an integer with a bit for
        each.

        In the round that seals the reading, a mote also counts if it voted with such a sum and a fault has
        just destroyed that. The round could not know of the fault.
        """
        motes = 0
        for stored, symbols in self.symbols[reading].items():
            holders = stored.holders & ~self.destroyed
            held = [(mote, list(some)) for mote, some in stored.rows.items() if holders >> mote & 1]
            has_sealed = stored.name.nonce == sealing_round
            struck = [one for one in stored.struck.items() if has_sealed or stored.struck_late >> one[0] & 1]
            held += [(mote, some) for mote, (hit_at, some) in struck if at - hit_at <= SEAL_HEARD_HOURS]
            for mote, rows in held:
                weights = (self._weighed(stored.name[:2], stored.coding, mote, row) for row in rows)
                if any(any(one[symbols.start : symbols.stop]) for one in weights):
                    motes |= 1 << mote
        return motes

    def batch(self, stored: StoredBatch) -> ShareMatrix:
        """The batch's shares as a matrix, in which the monitor searches for a quorum that cannot
        decode it.
        """
        entries = [(mote, row) for mote, rows in stored.rows.items() for row in rows]
        page = stored.name.pack()[: page_log.PAGE_NAME_BYTES]
        sums = sums_of_page(stored.coding, entries, partial(weights_of, self._survey.mesh_key, page))
        return ShareMatrix(str(stored.name), sums, BatchState.OPEN)

    def _count(self, mote: int, record: bytes, change: int) -> None:
        if record[0] & page_log.KIND_BITS == page_log.LATE_VOTE:
            self._late_votes[mote][record] += change
            return
        for stored, row in self._rows_in(mote, record):
            rows = stored.rows[mote]
            rows[row] += change
            stored.holders |= 1 << mote
            if not rows[row]:
                del rows[row]
                stored.weakened |= 1 << mote
                self.weakened.add(stored)
            if not rows:
                stored.holders ^= 1 << mote
                self._given_up.append(stored)

    def _rows_in(self, mote: int, record: bytes) -> Iterator[tuple[StoredBatch, int]]:
        page, raw = page_log.name_in(record), record[page_log.NAMED_BYTES :]
        try:
            share = parse_share(raw)
        except Malformed:
            return
        batches, stored_at = [], self._stored_at.setdefault(page, self.hour)
        for number, width in enumerate(share.widths):
            name = BatchName.unpack(page + bytes((number, share.max_age_hours)))
            if width:
                if (key := (name, share.coding, width)) not in self._stored:
                    is_open = bool(record[0] & page_log.CANNOT_SEAL)
                    self._stored[key] = StoredBatch(name, share.coding, stored_at=stored_at, is_open=is_open)
                batches.append(self._stored[key])
        if not self._decoded.issuperset(batches):
            self._decode(page, mote, raw, batches)
        yield from ((stored, share.row) for stored in batches)

    def _decode(self, page: bytes, mote: int, raw: bytes, batches: list[StoredBatch]) -> None:
        """Add a share to its page's decoder, and record each batch's readings as soon as the
        batch decodes.
        """
        decoder = self._decoders.get(page) or self._decoders.setdefault(page, PageDecoder(self._survey, page))
        decoder.add(mote, raw)
        found = decoder.batches() if decoder.solve() else {}
        for stored in batches:
            batch = found.get(stored.name.number)
            if batch and batch.content and mote in batch.holders and stored not in self._decoded:
                self._decoded.add(stored)
                for reading, unknowns in symbols_of(self._survey, stored.name, batch.content, stored.coding):
                    self.symbols[reading][stored] = unknowns
        if found and all(batch.content for batch in found.values()) and self._decoded.issuperset(batches):
            del self._decoders[page]


def _weighed(mesh_key: bytes, page: tuple[int, int], coding: Coding, mote: int, row: int) -> bytes:
    """A byte for each unknown of the batch's equations, which is 0 if the mote's share gives it no weight."""
    weights = weights_of(mesh_key, RoundName(*page).pack(), mote, coding)
    return bytes(map(any, zip(*(coefficients_of(coding, row, one) for one in weights), strict=True)))


def _shares_in(chip: Chip, place: int) -> list[bytes]:
    """The records of shares and late votes in one segment of a flash, as a booting mote would find them."""
    header = chip.header_in(place)
    if not header or header.stream != PAGES_STREAM:
        return []
    stream = Stream(chip, PAGES_STREAM)
    stream.claim(place, header)
    stream.find_head()
    records = (one.record for one in stream.entries())
    kinds = page_log.SHARE, page_log.LATE_VOTE
    return [record for record in records if record and record[0] & page_log.KIND_BITS in kinds]
