"""Which codewords to ask a mote for.

A codeword from a mote picked at random nearly always adds rank. Along a path most do not, for neighbours
hold the same rows. There are two remedies (journal/pulling.md). A request may carry a vector from the null
space of what the drone has, so that the mote can keep back what would add nothing. That takes a quarter of a
codeword to send. Or the drone may *skip* the batch at the next few motes, which is free while the flight must
go on anyway to hear a quorum.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from frostline.drone.incremental import IncrementalDecoder
from frostline.drone.partial_batch import PartialBatch
from frostline.formats.answer import BatchState
from frostline.formats.visit import FETCHED_MAX, TAIL_BYTES, FetchRequest

_TRIES_PER_RANK = 4  # a skip leaves this many tries for each missing rank, among the motes still to come
_SKIP_MAX = 24  # about as many motes as share a row. A longer one only keeps readings waiting
_ROWS_MAX = 2  # that one codeword can unfold into. With more, a polluter could fill a batch by itself


class FetchPolicy(NamedTuple):
    """Which remedies are used for a batch, once some mote has had nothing new for it."""

    null_vectors: bool
    skips: bool


DEFAULT_POLICY = FetchPolicy(null_vectors=True, skips=True)
NULL_VECTORS_ONLY = FetchPolicy(null_vectors=True, skips=False)
FETCH_ALL = FetchPolicy(null_vectors=False, skips=False)


@dataclass
class Fetcher:
    """The fetch requests of one visit, and what is done with their replies."""

    decoder: IncrementalDecoder
    mote: int
    policy: FetchPolicy
    motes_to_come: int  # that the flight will meet in any case
    rng: random.Random

    def requests(self, batches: Sequence[PartialBatch]) -> list[tuple[list[PartialBatch], FetchRequest]]:
        """For the batches of one round: which to ask for together, and how."""
        outright = []
        tested = []
        for batch in filter(self._is_wanted, batches):
            if self.policy == FETCH_ALL or not self.decoder.reports[batch.name].has_outcome:
                outright.append(batch)  # or the mote would not count
            elif self._is_skipped(batch):
                batch.skipped_motes.add(self.mote)
            elif self.policy.null_vectors and batch.has_missed and not batch.is_full_rank:
                tested.append(batch)
            else:
                outright.append(batch)
        requests = [_request(outright[at : at + FETCHED_MAX]) for at in range(0, len(outright), FETCHED_MAX)]
        room = min(TAIL_BYTES // self.decoder.generation_size, FETCHED_MAX)
        for at in range(0, len(tested), room):
            some = tested[at : at + room]
            requests.append(_request(some, b"".join(batch.null_vector(self.rng) for batch in some)))
        return requests

    def take(
        self, batches: Sequence[PartialBatch], request: FetchRequest, rows: list[tuple[int, bytes]]
    ) -> list[bool]:
        """Write a reply to the archive. Returns, for each codeword taken, whether it added rank."""
        gains: dict[int, list[bool]] = {batch.name.number: [] for batch in batches}
        wanted = dict(zip(gains, batches, strict=True))
        for number, row in rows:
            if number in wanted and len(gains[number]) < _ROWS_MAX:
                gains[number].append(self.decoder.take_codeword(wanted[number], self.mote, row))
        for number, batch in wanted.items():
            if not request.null_vectors:  # if it gave nothing it has found damage, as its horizon will say
                self.decoder.reports[batch.name].unfetched.discard(self.mote)
            if not any(gains[number]) and not batch.is_full_rank:
                self._note_miss(batch)
        self.decoder.solve(batches)
        return [gain for some in gains.values() for gain in some]

    def _is_wanted(self, batch: PartialBatch) -> bool:
        """A row that an earlier flight fetched is left. The drone comes back if the batch stays short."""
        reports = self.decoder.reports[batch.name]
        is_archived = self.mote in batch.holders and reports.tally[BatchState.OPEN] < len(reports.by_mote)
        return self.mote in reports.unfetched and (self.policy == FETCH_ALL or not is_archived)

    def _is_skipped(self, batch: PartialBatch) -> bool:
        is_suspect = self.mote in self.decoder.suspects
        return self.policy.skips and (self.motes_to_come > batch.skipped_until or is_suspect)

    def _note_miss(self, batch: PartialBatch) -> None:
        to_come = self.motes_to_come if self.policy.skips else 0
        skip = min(to_come // (_TRIES_PER_RANK * batch.missing_rank), _SKIP_MAX)
        batch.has_missed = True
        batch.skipped_until = max(to_come - skip - 1, 0)


def _request(some: list[PartialBatch], null_vectors: bytes = b"") -> tuple[list[PartialBatch], FetchRequest]:
    numbers = sum(1 << batch.name.number for batch in some)
    return some, FetchRequest(some[0].name.start_tick, some[0].name.nonce, numbers, null_vectors)
