"""Shifts: while nothing can seal, the motes that hold the pending readings make way for as many others.

The first motes stay throughout, and a *crew* of a quorum is with them. All the others are down. The number of
motes never changes, so only a census can tell a source that its readings must be stored again.
"""

import random
import threading
from contextlib import suppress

from checks.history.drone import probe

_SHIFT_HOURS = 3.3  # a little over the three that promise 3 allows


class Shifts:
    def __init__(self, bench, faults):
        self._bench, self._faults = bench, faults
        self._rng = random.Random(f"{bench.options.seed} shifts")
        self._away = {}  # by board, the longest away first: the event that recalls it, and its thread

    def play(self):
        bench, options, rng = self._bench, self._bench.options, self._rng
        others = self._faults.living()[options.spared :]
        crew = rng.sample(others, options.quorum)
        self._send_away([board for board in others if board not in crew])
        bench.sleep(_SHIFT_HOURS)
        for _ in range(options.shifts):
            leaving = rng.sample(crew, rng.choice([len(crew), rng.randint(1, len(crew))]))
            coming = list(self._away)[: len(leaving)]
            self._send_away(leaving)
            self._recall(coming)
            crew = [board for board in crew if board not in leaving] + coming
            bench.sleep(_SHIFT_HOURS)
            with suppress(FileNotFoundError):  # one was wiped just then
                probe(bench, crew)
        self._recall(list(self._away))

    def _send_away(self, boards):
        for board in boards:
            is_recalled = threading.Event()
            self._away[board] = is_recalled, self._bench.go(self._stay_away, board, is_recalled)

    def _stay_away(self, board, is_recalled):
        with self._faults.holding("slide", [board]):
            self._faults.buried.add(board)
            self._bench.kill(board)
            is_recalled.wait()
            self._bench.start(board)
            self._faults.buried.discard(board)

    def _recall(self, boards):
        away = [self._away.pop(board) for board in boards]
        for is_recalled, _ in away:
            is_recalled.set()
        for _, thread in away:
            thread.join()
