"""Which codewords to ask a mote for, and asking for them.

A codeword from a mote picked at random nearly always adds rank. Along a path most do not, for neighbours
hold the same rows. There are two cures (journal/pulling.md). A *check* lets the mote keep back what would add
nothing, but takes a quarter of a codeword to send. A *rest* passes over the next few motes, which is free
while the flight must go on anyway to hear a quorum.
"""

import random
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from frostline.drone.incremental import IncrementalDecoder
from frostline.drone.partial_batch import PartialBatch
from frostline.drone.visit_client import Dialogue, VisitClient
from frostline.formats.answer import BatchState
from frostline.formats.visit import FETCHED_MAX, TAIL_BYTES, FetchRequest, parse_fetched

_TRIES_PER_RANK = 4  # a rest leaves this many tries for each missing rank, among the motes still to come
_LONGEST_REST = 24  # about as many motes as share a row. A longer one only keeps readings waiting
_ROWS_MAX = 2  # that one codeword can unfold into. With more, a liar could fill a batch by itself


class FetchPolicy(NamedTuple):
    """Which cures a batch takes up, once some mote has had nothing new for it."""

    null_vectors: bool
    skips: bool


DEFAULT_POLICY = FetchPolicy(null_vectors=True, skips=True)
NULL_VECTORS_ONLY = FetchPolicy(null_vectors=True, skips=False)
FETCH_ALL = FetchPolicy(null_vectors=False, skips=False)


class Fetcher:
    """For one visit. `motes_to_come` is how many more the flight will meet in any case."""

    def __init__(
        self,
        decoder: IncrementalDecoder,
        client: VisitClient,
        policy: FetchPolicy,
        motes_to_come: int,
        rng: random.Random,
    ) -> None:
        self._decoder, self._client, self._policy, self._rng = decoder, client, policy, rng
        self._motes_to_come = motes_to_come if policy.skips else 0

    def requests(self, batches: Sequence[PartialBatch]) -> list[tuple[list[PartialBatch], bytes]]:
        """For the batches of one round: which to ask for together, and their checks."""
        mote, decoder, policy = self._client.mote, self._decoder, self._policy
        outright, checked = [], []
        for batch in batches:
            reports = decoder.reports[batch.name]
            if mote not in reports.unfetched:
                continue
            # Its row is aboard from an earlier flight. If the batch stays short, the drone comes back to it.
            if (
                mote in batch.holders
                and policy != FETCH_ALL
                and reports.tally[BatchState.OPEN] < len(reports.by_mote)
            ):
                continue
            if policy == FETCH_ALL or not reports.has_outcome:  # or the mote would not count
                outright.append(batch)
            elif self._motes_to_come > batch.skipped_until or (policy.skips and mote in decoder.suspects):
                batch.skipped_motes.add(mote)
            elif policy.null_vectors and batch.has_missed and not batch.is_full_rank:
                checked.append(batch)
            else:
                outright.append(batch)
        requests = [(outright[at : at + FETCHED_MAX], b"") for at in range(0, len(outright), FETCHED_MAX)]
        room = min(TAIL_BYTES // decoder.generation_size, FETCHED_MAX)
        for at in range(0, len(checked), room):
            some = checked[at : at + room]
            requests.append((some, b"".join(batch.null_vector(self._rng) for batch in some)))
        return requests

    def fetch(
        self, batches: Sequence[PartialBatch], null_vectors: bytes
    ) -> Dialogue[list[tuple[int, bytes]]]:
        start_tick, nonce, *_ = batches[0].name
        numbers = sum(1 << batch.name.number for batch in batches)
        return list(
            parse_fetched(
                (yield from self._client.fetch(FetchRequest(start_tick, nonce, numbers, null_vectors)))
            )
        )

    def take(
        self, batches: Sequence[PartialBatch], null_vectors: bytes, rows: list[tuple[int, bytes]]
    ) -> tuple[int, int]:
        """Write what `fetch` brought to the archive. Returns how many codewords came, and added rank."""
        codewords = useful = 0
        wanted = {batch.name.number: batch for batch in batches}
        given, gained = Counter[int](), set()
        for number, row in rows:
            given[number] += 1
            if number in wanted and given[number] <= _ROWS_MAX:
                codewords += 1
                if self._decoder.take_codeword(wanted[number], self._client.mote, row):
                    useful += 1
                    gained.add(number)
        for number, batch in wanted.items():
            if not null_vectors:  # if it gave nothing it has found damage, and its horizon will say so
                self._decoder.reports[batch.name].unfetched.discard(self._client.mote)
            if number not in gained and not batch.is_full_rank:
                skip = min(self._motes_to_come // (_TRIES_PER_RANK * batch.missing_rank), _LONGEST_REST)
                batch.has_missed, batch.skipped_until = True, max(self._motes_to_come - skip - 1, 0)
        self._decoder.solve(batches)
        return codewords, useful
