"""Choosing a parent."""

import random
from pathlib import Path
from typing import Any

from frostline.formats.frames import Join, Reject, TreeBeacon
from frostline.formats.survey import FRAMES_PER_HOUR, MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import breaches, play_mesh


class Stuck(random.Random):
    def randrange(self, *bounds: int) -> int:
        return 0


def test_two_parents_never_know_a_mote_by_one_nonce() -> None:
    """Or both would take its report and its vote, and its whole subtree would be counted twice."""
    host = MoteHost(rng=Stuck(1))
    for parent in 1, 2:
        host.hear(parent, TreeBeacon(0, 1, 0, 8))
        host.wait(65)
        host.hear(parent, Reject(0))
    nonces = {join.to: join.join_nonce for join in host.said(Join)}
    assert nonces[1] != nonces[2]


def test_joins_that_nobody_answers_leave_most_of_the_budget_and_never_stop_for_long(host: MoteHost) -> None:
    radio, join = host.mote.radio, Join(1, 0, 0, 8, 0, 90, 90)
    for _ in range(20):
        before = len(host.said(Join))
        host.wait(60)
        host.call("handle_timer")
        for _ in range(100):
            radio.send(join)
        host.call("handle_timer")
        assert len(host.said(Join)) > before
    assert radio.budget.spent() < FRAMES_PER_HOUR / 4


class FewNonces(random.Random):
    """Nonces from so few that siblings often draw the same. A mote's own lie a multiple of 64 apart."""

    def randrange(self, *bounds: int) -> int:
        return 64 * super().randrange(8) if bounds == (1 << 20,) else super().randrange(*bounds)


def test_a_mote_that_draws_a_siblings_nonce_seals_nothing_falsely(tmp_path: Path) -> None:
    """Its parent's answer to the sibling looks like one to it, and the parent may never have heard it."""

    def unlucky(config: MoteConfig, flash: Flash, rng: random.Random, *rest: Any) -> Mote:
        return Mote(config, flash, FewNonces(rng.random()), *rest)

    simulator = play_mesh(tmp_path, factory=unlucky, hours=12, neighbours=10, loss=0.4, flight=[{"at": 12}])
    assert sum(entry.sealed_at_s is not None for entry in simulator.ledger) > 300
    assert not breaches(tmp_path).keys() - {"7"}
