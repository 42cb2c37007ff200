"""Frames that wait their turn, as on a busy host or a shared channel, are late but not lost."""

import math
from collections import Counter, deque
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.formats.hops import Fragment
from frostline.mote.mote import Mote
from frostline.sim.eavesdropping import kind_of
from tests.support.small_mesh import play_mesh
from tests.support.stages import (
    REPORTED,
    SERVING,
    stage_of,
)

SEASON = {"name": "queue", "hours": 1.7, "motes": 600, "k": 400, "neighbours": 10}


class Queued:
    """A mote that hears late, but only while batches spread, so that nothing can foresee it."""

    def __init__(self, delay_s: float, *arguments: Any) -> None:
        self._mote = Mote(*arguments)
        self._delay_s = delay_s
        self._queue: deque[tuple[float, int, bytes]] = deque()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._mote, name)

    @property
    def wake_at_s(self) -> float:
        return min(self._queue[0][0] if self._queue else math.inf, self._mote.wake_at_s)

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        is_spreading = stage_of(self._mote) in (REPORTED, SERVING)
        self._queue.append((clock_s + self._delay_s * is_spreading, sender, frame))

    def handle_timer(self, clock_s: float) -> None:
        while self._queue and self._queue[0][0] <= clock_s:
            self._mote.receive_frame(*self._queue.popleft()[1:], clock_s)
        if self._mote.wake_at_s <= clock_s:
            self._mote.handle_timer(clock_s)


def busiest_codewords(out: Path, delay_s: float) -> int:
    sent: Counter[int] = Counter()

    def tap(_at_s: float, sender: int, frame: bytes, _heard: list[int]) -> None:
        sent[sender] += kind_of(frame) is Fragment

    simulator = play_mesh(out, factory=partial(Queued, delay_s), tap=tap, **SEASON)
    assert sum(entry.sealed_at_s is not None for entry in simulator.ledger) > 400
    return max(sent.values())


@pytest.mark.long
def test_a_burst_that_is_only_late_is_not_sent_again(tmp_path: Path) -> None:
    assert busiest_codewords(tmp_path / "late", 1) < 2 * busiest_codewords(tmp_path / "prompt", 0)
