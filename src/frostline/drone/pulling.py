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

from frostline.drone.hold import Hold
from frostline.drone.talk import Dialogue, Talk
from frostline.drone.unfinished import Unfinished
from frostline.formats.answer import BatchState
from frostline.formats.visit import FETCHED_MAX, TAIL_BYTES, FetchRequest, parse_fetched

_TRIES_PER_RANK = 4  # a rest leaves this many tries for each missing rank, among the motes still to come
_LONGEST_REST = 24  # about as many motes as share a row. A longer one only keeps readings waiting
_MOST_ROWS = 2  # that one codeword can unfold into. With more, a liar could fill a batch by itself


class Thrift(NamedTuple):
    """Which cures a batch takes up, once some mote has had nothing new for it."""

    checks: bool
    rests: bool


THRIFTY = Thrift(checks=True, rests=True)
CHECKED = Thrift(checks=True, rests=False)
OUTRIGHT = Thrift(checks=False, rests=False)


class Puller:
    """For one visit. `motes_to_come` is how many more the flight will meet in any case."""

    def __init__(
        self, hold: Hold, talk: Talk, thrift: Thrift, motes_to_come: int, rng: random.Random
    ) -> None:
        self._hold, self._talk, self._thrift, self._rng = hold, talk, thrift, rng
        self._motes_to_come = motes_to_come if thrift.rests else 0

    def requests(self, batches: Sequence[Unfinished]) -> list[tuple[list[Unfinished], bytes]]:
        """For the batches of one round: which to ask for together, and their checks."""
        mote, hold, thrift = self._talk.mote, self._hold, self._thrift
        outright, checked = [], []
        for batch in batches:
            word = hold.words[batch.name]
            if mote not in word.owing:
                continue
            # Its row is aboard from an earlier flight. If the batch stays short, the drone comes back to it.
            if mote in batch.givers and thrift != OUTRIGHT and word.tally[BatchState.OPEN] < len(word.claims):
                continue
            if thrift == OUTRIGHT or not word.has_outcome:  # or the mote would not count
                outright.append(batch)
            elif self._motes_to_come > batch.rests_until or (thrift.rests and mote in hold.suspects):
                batch.rested_past.add(mote)
            elif thrift.checks and batch.has_missed and not batch.is_spoilt:
                checked.append(batch)
            else:
                outright.append(batch)
        requests = [(outright[at : at + FETCHED_MAX], b"") for at in range(0, len(outright), FETCHED_MAX)]
        room = min(TAIL_BYTES // hold.generation_size, FETCHED_MAX)
        for at in range(0, len(checked), room):
            some = checked[at : at + room]
            requests.append((some, b"".join(batch.check(self._rng) for batch in some)))
        return requests

    def fetch(self, batches: Sequence[Unfinished], checks: bytes) -> Dialogue[list[tuple[int, bytes]]]:
        start_tick, nonce, *_ = batches[0].name
        numbers = sum(1 << batch.name.number for batch in batches)
        return list(
            parse_fetched((yield from self._talk.fetch(FetchRequest(start_tick, nonce, numbers, checks))))
        )

    def take(
        self, batches: Sequence[Unfinished], checks: bytes, rows: list[tuple[int, bytes]]
    ) -> tuple[int, int]:
        """Write what `fetch` brought to the archive. Returns how many codewords came, and added rank."""
        codewords = useful = 0
        wanted = {batch.name.number: batch for batch in batches}
        given, gained = Counter[int](), set()
        for number, row in rows:
            given[number] += 1
            if number in wanted and given[number] <= _MOST_ROWS:
                codewords += 1
                if self._hold.take_codeword(wanted[number], self._talk.mote, row):
                    useful += 1
                    gained.add(number)
        for number, batch in wanted.items():
            if not checks:  # if it gave nothing it has found damage, and its horizon will say so
                self._hold.words[batch.name].owing.discard(self._talk.mote)
            if number not in gained and not batch.is_spoilt:
                rest = min(self._motes_to_come // (_TRIES_PER_RANK * batch.missing_rank), _LONGEST_REST)
                batch.has_missed, batch.rests_until = True, max(self._motes_to_come - rest - 1, 0)
        self._hold.solve(batches)
        return codewords, useful
