"""Which mote has which codewords safely on its flash, and which readings each batch holds.

Only the blocks that have changed are read again, and of a block that has only grown, only its new end.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from frostline.audit.evidence import BatchMatrix, Matrix, symbols_of
from frostline.coding.basis import Basis
from frostline.coding.shares import Coding
from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.records import RECORDS, CodewordRecord, CopyRecord
from frostline.formats.survey import BLOCK_BYTES, Survey
from frostline.mote.protocols import strategy_of
from frostline.mote.storage.log import records_in
from frostline.testbed.flash import ERASED, Snapshot, blank

RoundKey = tuple[int, int]  # as a round's name

SEAL_HEARD_HOURS = 0.25  # a source may hear of a seal some minutes after the others
_CODEWORD_KINDS = RECORDS.pack(CodewordRecord(0, b""))[0], RECORDS.pack(CopyRecord(0, b""))[0]


@dataclass(eq=False)
class StoredBatch:
    """One batch's codewords. Sets of motes are integers, a bit a mote."""

    name: BatchName
    code: Basis | Coding  # what has come of its codewords, or how its thin shares are coded
    vectors: dict[int, Counter[bytes]] = field(default_factory=lambda: defaultdict(Counter))  # by mote
    holders: int = 0
    # By voter: the hour at which a fault hit it, and its vectors then.
    struck: dict[int, tuple[float, list[bytes]]] = field(default_factory=dict)
    weakened: int = 0  # the motes that have given up a codeword of it, until an onlooker clears this


@dataclass
class _FlashView:
    """What was last read of one mote's flash."""

    blocks: Snapshot
    ends: dict[int, int] = field(default_factory=dict)  # by block
    codewords: dict[int, list[bytes]] = field(default_factory=lambda: defaultdict(list))  # by block
    rounds: dict[RoundKey, set[StoredBatch]] = field(default_factory=lambda: defaultdict(set))
    withheld: set[RoundKey] = field(default_factory=set)  # on flash, but the mote would not give them


class Holdings:
    """`symbols` is by reading, then batch. `weakened` has the batches given up since it was cleared."""

    def __init__(self, survey: Survey) -> None:
        self.symbols: dict[str, dict[StoredBatch, range]] = defaultdict(dict)
        self.weakened: set[StoredBatch] = set()
        self.destroyed = 0  # the simulator keeps their flash, but it holds nothing for a seal
        self._survey = survey
        self._shape = strategy_of(survey.protocol).shape(survey.config_of(0))
        self._batches: dict[tuple[bytes, int], StoredBatch] = {}  # by name and length of a row
        self._given_up: list[StoredBatch] = []
        self._flashes = [_FlashView(blank(survey.flash_bytes)) for _ in range(survey.motes)]

    def update(self, mote: int, blocks: Snapshot, listed: Collection[RoundKey] | None) -> list[StoredBatch]:
        """Returns the batches of which the mote no longer has a codeword to give."""
        self._given_up = []
        self._read(mote, blocks)
        self._note_listed(mote, listed)
        return [stored for stored in self._given_up if not stored.holders >> mote & 1]

    def _read(self, mote: int, blocks: Snapshot) -> None:
        flash = self._flashes[mote]
        gone = []
        for index, (old, new) in enumerate(zip(flash.blocks, blocks, strict=True)):
            if old is new:
                continue
            end = flash.ends.get(index, 0)
            if not end or old[:end] != new[:end]:
                end = 0
                gone += flash.codewords.pop(index, [])
            records, flash.ends[index] = records_in(new.ljust(BLOCK_BYTES, ERASED), index, end)
            for codeword in _codewords_in(records):
                flash.codewords[index].append(codeword)
                self._count(mote, codeword, 1)
        flash.blocks = blocks
        for codeword in gone:  # last, so that one that was only moved is never missed
            self._count(mote, codeword, -1)

    def _note_listed(self, mote: int, listed: Collection[RoundKey] | None) -> None:
        """The rounds that the mote would give the drone. Of a mote that is off, only its flash speaks."""
        flash = self._flashes[mote]
        withheld = set() if listed is None else flash.rounds.keys() - listed
        changed = withheld ^ flash.withheld
        flash.withheld = withheld
        for stored in (stored for key in changed for stored in flash.rounds[key]):
            self._settle(mote, stored)

    def note_struck(self, mote: int, last_vote: int, at: float) -> None:
        """A fault is about to take the flash of this mote, which has voted in the round of that nonce."""
        for (_, nonce), batches in self._flashes[mote].rounds.items():
            for stored in batches if nonce == last_vote else ():
                if stored.holders >> mote & 1:
                    stored.struck[mote] = at, list(stored.vectors[mote])

    def mixers(self, reading: str, sealing_round: int, at: float) -> int:
        """The motes with a codeword in which one of the reading's symbols has some weight.

        In the round that seals it, so are those that had one and had voted when a fault took it lately.
        No seal can know of that, any more than of a fault just after it.
        """
        motes = 0
        for stored, symbols in self.symbols[reading].items():
            holders = stored.holders & ~self.destroyed
            held: list[tuple[int, Collection[bytes]]]
            held = [(mote, some) for mote, some in stored.vectors.items() if holders >> mote & 1]
            struck = stored.struck.items() if stored.name.nonce == sealing_round else ()
            held += [(mote, some) for mote, (hit_at, some) in struck if at - hit_at <= SEAL_HEARD_HOURS]
            for mote, vectors in held:
                if any(
                    any(self._weights(stored, mote, one)[symbols.start : symbols.stop]) for one in vectors
                ):
                    motes |= 1 << mote
        return motes

    def _weights(self, stored: StoredBatch, mote: int, vector: bytes) -> bytes:
        """Zero for each unknown that has no weight in it."""
        return vector

    def batch(self, stored: StoredBatch) -> Matrix:
        """As the adversary wants it."""
        held = [
            (mote, one) for mote, some in stored.vectors.items() if stored.holders >> mote & 1 for one in some
        ]
        vectors = np.frombuffer(b"".join(vector for _, vector in held), dtype=np.uint8)
        holders = np.array([mote for mote, _ in held], dtype=np.intp)
        return BatchMatrix(str(stored.name), holders, vectors.reshape(-1, self._shape.coefficient_bytes))

    def _count(self, mote: int, codeword: bytes, change: int) -> None:
        for stored, vector in self._vectors_in(mote, codeword):
            vectors = stored.vectors[mote]
            vectors[vector] += change
            if not vectors[vector]:
                del vectors[vector]
                self._weaken(mote, stored)
            self._flashes[mote].rounds[stored.name[:2]].add(stored)
            self._settle(mote, stored)

    def _vectors_in(self, mote: int, codeword: bytes) -> Iterator[tuple[StoredBatch, bytes]]:
        for row in self._shape.gf256_rows(codeword[NAME_BYTES:]):
            yield self._stored_of(codeword[:NAME_BYTES], row), row[: self._shape.coefficient_bytes]

    def _settle(self, mote: int, stored: StoredBatch) -> None:
        if stored.vectors[mote] and stored.name[:2] not in self._flashes[mote].withheld:
            stored.holders |= 1 << mote
        elif stored.holders >> mote & 1:
            stored.holders ^= 1 << mote
            self._given_up.append(stored)
            self._weaken(mote, stored)

    def _weaken(self, mote: int, stored: StoredBatch) -> None:
        stored.weakened |= 1 << mote
        self.weakened.add(stored)

    def _stored_of(self, name: bytes, row: bytes) -> StoredBatch:
        """The first rows that reach full rank tell which readings the batch holds."""
        stored = self._batches.get((name, len(row)))
        if stored is None:
            basis = Basis(self._shape.coefficient_bytes)
            stored = self._batches[name, len(row)] = StoredBatch(BatchName.unpack(name), basis)
        assert isinstance(stored.code, Basis)
        if stored.code.absorb(row) and (content := stored.code.solve()):
            with suppress(Malformed):
                for reading, symbols in symbols_of(
                    self._survey, stored.name, content, stored.code.generation_size
                ):
                    self.symbols[reading][stored] = symbols
        return stored


def _codewords_in(records: list[bytes]) -> list[bytes]:
    unpacked = (RECORDS.unpack(raw) for raw in records if raw[0] in _CODEWORD_KINDS)
    return [record.name_and_row for record in unpacked if isinstance(record, CodewordRecord | CopyRecord)]
