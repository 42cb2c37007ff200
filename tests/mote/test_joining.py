"""Choosing a parent."""

import random
from pathlib import Path
from typing import Any

import pytest

from frostline.formats.survey import MoteConfig
from frostline.formats.waves import NONCE_BYTES
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from tests.support.small_mesh import breaches, play_mesh


class FewNonces(random.Random):
    """Nonces from so few that siblings often draw the same."""

    def randbytes(self, size: int) -> bytes:
        return self.randrange(8).to_bytes(size) if size == NONCE_BYTES else super().randbytes(size)


@pytest.mark.long
def test_a_mote_that_draws_a_siblings_nonce_seals_nothing_falsely(tmp_path: Path) -> None:
    """Its parent's answer to the sibling looks like one to it, and the parent may never have heard it."""

    def unlucky(config: MoteConfig, flash: Flash, rng: random.Random, *rest: Any) -> Mote:
        return Mote(config, flash, FewNonces(rng.random()), *rest)

    simulator = play_mesh(tmp_path, factory=unlucky, hours=12, neighbours=10, loss=0.4, flight=[{"at": 12}])
    assert sum(entry.sealed_at_s is not None for entry in simulator.ledger) > 300
    assert not breaches(tmp_path).keys() - {"7"}
