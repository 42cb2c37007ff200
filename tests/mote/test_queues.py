"""Frames that wait their turn, as on a busy host or a shared channel, are late but not lost."""

import math
import random
from collections import Counter, deque
from functools import partial
from pathlib import Path

from frostline.formats.frames import Coded, kind_of
from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.round.states import RoundState
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.sim.simulator import Simulator

SEASON = {
    "name": "queue",
    "seed": 1,
    "hours": 1.7,
    "readings_per_hour": 400,
    "basin": {"motes": 600},
    "radio": {"neighbours": 10, "loss": 0.1},
}


class Queued:
    """A mote that hears late, but only while batches spread, so that the timeout scale cannot foresee it."""

    def __init__(
        self,
        delay_s: float,
        config: MoteConfig,
        flash: Flash,
        rng: random.Random,
        clock_s: float,
        protocol: str,
    ) -> None:
        self._mote = mote = Mote(config, flash, rng, clock_s, protocol)
        self.outbox = mote.outbox
        self.notices = mote.notices
        self.events = mote.events
        self.submit_reading = mote.submit_reading
        self.handle_request = mote.handle_request
        self._delay_s = delay_s
        self._queue: deque[tuple[float, int, bytes]] = deque()

    @property
    def wake_at_s(self) -> float:
        return min(self._queue[0][0] if self._queue else math.inf, self._mote.wake_at_s)

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        running = self._mote.election.running
        is_spreading = running is not None and running.state is RoundState.DISSEMINATING
        self._queue.append((clock_s + self._delay_s * is_spreading, sender, frame))

    def handle_timer(self, clock_s: float) -> None:
        while self._queue and self._queue[0][0] <= clock_s:
            self._mote.receive_frame(*self._queue.popleft()[1:], clock_s)
        if self._mote.wake_at_s <= clock_s:
            self._mote.handle_timer(clock_s)


def busiest_codewords(out: Path, delay_s: float) -> int:
    sent: Counter[int] = Counter()

    def tap(_at_s: float, sender: int, frame: bytes, _heard: list[int]) -> None:
        sent[sender] += kind_of(frame) is Coded

    simulator = Simulator(resolve_scenario(SEASON), out, DEFAULT_PROTOCOL, partial(Queued, delay_s), tap)
    simulator.run()
    assert sum(entry.sealed_at_s is not None for entry in simulator.ledger) > 400
    return max(sent.values())


def test_a_burst_that_is_only_late_is_not_sent_again(tmp_path: Path) -> None:
    assert busiest_codewords(tmp_path / "late", 1) < 2 * busiest_codewords(tmp_path / "prompt", 0)
