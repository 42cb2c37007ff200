"""One batch on its way to full rank, during a flight.

The drone takes no more rows than it needs, so it has no surplus with which to outvote a polluter. It relies
instead on the batch's digest: a false row among true ones gives a content that fails it. A batch that is
still partial at full rank therefore takes every row on offer, and is searched as in `pollution.py`. The rows
of suspects count for no rank.
"""

import random
from collections import defaultdict
from collections.abc import Container, Iterator
from typing import NamedTuple

from frostline.coding.basis import Basis, inconsistent_rows
from frostline.drone.pollution import find_content
from frostline.drone.rebuild import verified_readings
from frostline.formats.batch import BatchName
from frostline.formats.survey import MOTES_MAX, Survey

# Every mote has the digest's key, so one that supplied all the rank of a narrow batch could make it up.
_AGREEING_MIN = 3


class Solved(NamedTuple):
    """A batch's readings, and the motes that gave a row which is not of it."""

    readings: list[bytes]
    polluters: set[int]


class PartialBatch:
    """The rows of a batch that is not yet decoded, and what `fetch_policy.py` remembers of it."""

    def __init__(
        self, name: BatchName, generation_size: int, survey: Survey, suspects: Container[int]
    ) -> None:
        self.name = name
        self.holders: set[int] = set()
        self.has_missed = False  # some mote had nothing new for it
        self.skipped_until = MOTES_MAX  # it is not asked for while more motes than this are to come
        self.skipped_motes: set[int] = set()  # the motes that were not asked
        self._generation_size = generation_size
        self._survey = survey
        self._suspects = suspects
        # By the length of a row, which differs between batches and which a polluter may choose.
        self._rows: dict[int, dict[int, list[bytes]]] = defaultdict(dict)
        self._bases: dict[int, Basis] = defaultdict(lambda: Basis(generation_size))
        self._search_at = max(generation_size + 1, _AGREEING_MIN)

    @property
    def rank(self) -> int:
        return max((basis.rank for basis in self._bases.values()), default=0)

    @property
    def is_full_rank(self) -> bool:
        return self.rank == self._generation_size

    @property
    def missing_rank(self) -> int:
        return max(self._generation_size - self.rank, 1)

    @property
    def is_polluted(self) -> bool:
        """Whether a polluted row may be what keeps it from decoding."""
        has_a_suspect = any(mote in self._suspects for mote in self.holders)
        return has_a_suspect or (self.is_full_rank and not self.is_upheld())

    def null_vector(self, rng: random.Random) -> bytes:
        """A vector that tells whether a codeword would add rank. It overlooks one in 256 of those that do."""
        basis = max(self._bases.values(), key=lambda basis: basis.rank, default=Basis(self._generation_size))
        return basis.null_vector(rng.randbytes(self._generation_size))

    def add(self, mote: int, row: bytes) -> bool:
        """Whether it added rank."""
        self.holders.add(mote)
        rows = self._rows[len(row)].setdefault(mote, [])
        if row not in rows:
            rows.append(row)
        return mote not in self._suspects and self._bases[len(row)].absorb(row)

    def drop_suspects(self) -> None:
        self._bases.clear()
        for given in self._rows.values():
            for mote, rows in given.items():
                for row in rows:
                    self.add(mote, row)

    def solve(self) -> Solved | None:
        return next(filter(None, (self._solved_by(basis.solve()) for basis in self._bases.values())), None)

    def salvage(self) -> list[bytes]:
        """The readings that verify, though too few motes agree on the batch to say that it has no more."""
        return [raw for _, readings in self._verified() for raw in readings if raw]

    def is_upheld(self) -> bool:
        """Whether a content verifies and most holders agree with it, which is the rule of `rebuild.py`."""
        return any(2 * len(self._agreeing(content)) > len(self.holders) for content, _ in self._verified())

    def is_worth_a_search(self) -> bool:
        return self.is_full_rank and self._count_rows() >= self._search_at

    def search(self, rng: random.Random) -> Solved | None:
        """Slow if it fails, so it is not worth another until the surplus has doubled."""
        self._search_at = max(2 * self._count_rows() - self._generation_size, self._search_at)
        for given in self._rows.values():
            holders = [given[mote] for mote in sorted(given, key=self._suspects.__contains__)]
            if content := find_content(self._generation_size, holders, self._solved_by, rng):
                return self._solved_by(content)
        return None

    def _count_rows(self) -> int:
        return sum(len(rows) for given in self._rows.values() for rows in given.values())

    def _verified(self) -> Iterator[tuple[bytes, list[bytes | None]]]:
        """Each content that verifies, with its readings. There are several only if one was forged."""
        for basis in self._bases.values():
            content = basis.solve()
            if content and (readings := verified_readings(self._survey, self.name, content)) is not None:
                yield content, readings

    def _solved_by(self, content: bytes | None) -> Solved | None:
        if not content or (readings := verified_readings(self._survey, self.name, content)) is None:
            return None
        agreeing = self._agreeing(content)
        if len(agreeing) < _AGREEING_MIN:
            return None
        return Solved(list(filter(None, readings)), self.holders - agreeing)

    def _agreeing(self, content: bytes) -> set[int]:
        size = self._generation_size
        given = self._rows[size + len(content) // size]
        return {mote for mote in given if not inconsistent_rows(b"".join(given[mote]), size, content)}
