"""Motes that wait for a processor, as on a busy machine.

The simulator's motes are never late, and the process runner's default pace holds the clock for one that is.
So this is where the promises meet long and uneven delays.
"""

import math
import random
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.audit import timeline
from frostline.audit.check import check_run
from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from frostline.sim.simulator import Simulator
from tests.support.mote.seasons import BASIN, STORM
from tests.support.small_mesh import breaches, play_mesh

pytestmark = pytest.mark.long

SPREAD = 1.2  # of a wait's logarithm, as measured on real processes
LONGEST_IN_MEDIANS = 40
SETBACKS = [
    *STORM,
    {"at": 1.5, "kind": "wipe", "fraction": 0.03, "until": 1.6},
    {"at": 2.0, "kind": "freeze", "fraction": 0.04, "until": 2.6},
    {"at": 3.0, "kind": "crash", "fraction": 0.04, "until": 3.3},
]
LOOKS = [{"at": at, "fraction": 1} for at in (1.1, 2.3, 3.4, 5)]


class Tardy:
    """A mote whose frames and alarm wait until it gets its turn. It then takes the frames first."""

    def __init__(self, longest_s: float, config: MoteConfig, flash: Flash, rng: random.Random, *rest: Any):
        self._mote = Mote(config, flash, rng, *rest)
        self._longest_s, self._rng = longest_s, random.Random(rng.random())
        self._take_turn()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._mote, name)

    @property
    def wake_at_s(self) -> float:
        return min(self._first_heard_s, self._mote.wake_at_s) + self._wait_s

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self._frames.append((sender, frame))
        self._first_heard_s = min(self._first_heard_s, clock_s)

    def handle_timer(self, clock_s: float) -> None:
        for sender, frame in self._frames:
            self._mote.receive_frame(sender, frame, clock_s)
        if self._mote.wake_at_s <= clock_s:
            self._mote.handle_timer(clock_s)
        self._take_turn()

    def _take_turn(self) -> None:
        self._frames: list[tuple[int, bytes]] = []
        self._first_heard_s = math.inf
        self._wait_s = self._longest_s * min(self._rng.lognormvariate(0, SPREAD) / LONGEST_IN_MEDIANS, 1)


def play(out: Path, longest_s: float, **changes: Any) -> Simulator:
    return play_mesh(out, factory=partial(Tardy, longest_s), **BASIN | changes)


def test_sealing_goes_on_under_churn_on_a_busy_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every 6 minutes other motes go, just under a sixth of a quorum. The freezes are too short to notice."""
    churn = [
        {"at": 0.2 + turn / 10, "kind": kind, "fraction": 0.055, "until": 0.2 + turn / 10 + hours}
        for turn, (kind, hours) in enumerate(36 * [("freeze", 0.05), ("crash", 0.09)])
    ]
    play(tmp_path, 2, hours=8, fault=churn, flight=[{"at": 8}])
    # Promise 7 lets motes that were down in the last hour be counted silent, which would excuse all of this.
    monkeypatch.setattr(timeline, "_SETTLING_HOURS", 0)
    findings = check_run(tmp_path)
    assert findings["7"].verdict == "kept"
    assert not any(finding.breaches for finding in findings.values())


def test_waits_of_twenty_seconds_break_no_promise(tmp_path: Path) -> None:
    play(tmp_path, 20, hours=5, fault=SETBACKS, flight=LOOKS)
    assert {finding.verdict for finding in check_run(tmp_path).values()} == {"kept"}


def test_waits_of_minutes_cost_only_time(tmp_path: Path) -> None:
    simulator = play(tmp_path, 120, hours=5, fault=SETBACKS, flight=LOOKS)
    assert any(entry.sealed_at_s for entry in simulator.ledger)
    assert breaches(tmp_path).keys() <= {"7"}
