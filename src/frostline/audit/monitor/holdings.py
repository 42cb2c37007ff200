"""Which mote has which codewords safely on its flash, and which readings each batch holds.

Only the blocks that have changed are read again, and of a block that has only grown, only its new end.
"""

from collections import Counter, defaultdict
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from frostline.audit.haul import Batch, symbols_of
from frostline.coding.basis import Basis
from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.records import RECORDS, CodewordRecord
from frostline.formats.survey import BLOCK_BYTES, Survey
from frostline.mote.protocols import PROTOCOLS
from frostline.mote.storage.log import records_in
from frostline.testbed.flash import BLANK, ERASED, Snapshot

RoundKey = tuple[int, int]  # as a round's name

_CODEWORD_KIND = RECORDS.pack(CodewordRecord(0, b""))[0]


@dataclass(eq=False)
class Spread:
    """One batch's codewords. Sets of motes are integers, a bit a mote."""

    name: BatchName
    basis: Basis
    vectors: dict[int, Counter[bytes]] = field(default_factory=lambda: defaultdict(Counter))  # by mote
    holders: int = 0
    weakened: int = 0  # the motes that have given up a codeword of it, until an onlooker clears this


@dataclass
class _Chip:
    blocks: Snapshot = BLANK
    ends: dict[int, int] = field(default_factory=dict)  # by block
    codewords: dict[int, list[bytes]] = field(default_factory=lambda: defaultdict(list))  # by block
    rounds: dict[RoundKey, set[Spread]] = field(default_factory=lambda: defaultdict(set))
    withheld: set[RoundKey] = field(default_factory=set)  # on flash, but the mote would not give them


class Holdings:
    """`symbols` is by reading, then batch. `weakened` has the batches given up since it was cleared."""

    def __init__(self, survey: Survey) -> None:
        self.symbols: dict[str, dict[Spread, range]] = defaultdict(dict)
        self.weakened: set[Spread] = set()
        self._survey = survey
        self._shape = PROTOCOLS[survey.protocol].shape(survey.config_of(0))
        self._spreads: dict[tuple[bytes, int], Spread] = {}  # by name and length of a row
        self._given_up: list[Spread] = []
        self._chips = [_Chip() for _ in range(survey.deployed)]

    def update(self, mote: int, blocks: Snapshot, listed: Collection[RoundKey] | None) -> list[Spread]:
        """Returns the batches of which the mote no longer has a codeword to give."""
        self._given_up = []
        self._read(mote, blocks)
        self._note_listed(mote, listed)
        return [spread for spread in self._given_up if not spread.holders >> mote & 1]

    def _read(self, mote: int, blocks: Snapshot) -> None:
        chip, gone = self._chips[mote], []
        for index, (old, new) in enumerate(zip(chip.blocks, blocks, strict=True)):
            if old is new:
                continue
            end = chip.ends.get(index, 0)
            if not end or old[:end] != new[:end]:
                end = 0
                gone += chip.codewords.pop(index, [])
            records, chip.ends[index] = records_in(new.ljust(BLOCK_BYTES, ERASED), index, end)
            for codeword in _codewords_in(records):
                chip.codewords[index].append(codeword)
                self._count(mote, codeword, 1)
        chip.blocks = blocks
        for codeword in gone:  # last, so that one that was only moved is never missed
            self._count(mote, codeword, -1)

    def _note_listed(self, mote: int, listed: Collection[RoundKey] | None) -> None:
        """The rounds that the mote would give the drone. Of a mote that is off, only its flash speaks."""
        chip = self._chips[mote]
        withheld = set() if listed is None else chip.rounds.keys() - listed
        changed, chip.withheld = withheld ^ chip.withheld, withheld
        for spread in (spread for key in changed for spread in chip.rounds[key]):
            self._settle(mote, spread)

    def mixers(self, reading: str) -> int:
        """The motes with a codeword in which one of the reading's symbols has some weight."""
        motes = 0
        for spread, symbols in self.symbols[reading].items():
            for mote, vectors in spread.vectors.items():
                for vector in vectors:
                    if any(vector[symbols.start : symbols.stop]):
                        motes |= spread.holders & 1 << mote
        return motes

    def batch(self, spread: Spread) -> Batch:
        """As the adversary wants it."""
        held = [
            (mote, one) for mote, some in spread.vectors.items() if spread.holders >> mote & 1 for one in some
        ]
        vectors = np.frombuffer(b"".join(vector for _, vector in held), dtype=np.uint8)
        holders = np.array([mote for mote, _ in held], dtype=np.intp)
        return Batch(str(spread.name), holders, vectors.reshape(-1, spread.basis.generation_size))

    def _count(self, mote: int, codeword: bytes, change: int) -> None:
        generation_size = self._shape.coefficient_bytes
        for row in self._shape.gf256_rows(codeword[NAME_BYTES:]):
            spread, vector = self._spread_of(codeword[:NAME_BYTES], row), row[:generation_size]
            vectors = spread.vectors[mote]
            vectors[vector] += change
            if not vectors[vector]:
                del vectors[vector]
                self._weaken(mote, spread)
            self._chips[mote].rounds[spread.name[:2]].add(spread)
            self._settle(mote, spread)

    def _settle(self, mote: int, spread: Spread) -> None:
        if spread.vectors[mote] and spread.name[:2] not in self._chips[mote].withheld:
            spread.holders |= 1 << mote
        elif spread.holders >> mote & 1:
            spread.holders ^= 1 << mote
            self._given_up.append(spread)
            self._weaken(mote, spread)

    def _weaken(self, mote: int, spread: Spread) -> None:
        spread.weakened |= 1 << mote
        self.weakened.add(spread)

    def _spread_of(self, name: bytes, row: bytes) -> Spread:
        """The first rows that reach full rank tell which readings the batch holds."""
        spread = self._spreads.get((name, len(row)))
        if spread is None:
            basis = Basis(self._shape.coefficient_bytes)
            spread = self._spreads[name, len(row)] = Spread(BatchName.unpack(name), basis)
        if spread.basis.absorb(row) and (content := spread.basis.solve()):
            with suppress(Malformed):
                for reading, symbols in symbols_of(
                    self._survey, spread.name, content, spread.basis.generation_size
                ):
                    self.symbols[reading][spread] = symbols
        return spread


def _codewords_in(records: list[bytes]) -> list[bytes]:
    unpacked = (RECORDS.unpack(raw) for raw in records if raw[0] == _CODEWORD_KIND)
    return [record.name_and_row for record in unpacked if isinstance(record, CodewordRecord)]
