"""Failures must not raise the load, and a faded link must not end a round (journal/tree-round.md)."""

from collections import Counter
from pathlib import Path

import pytest

from frostline.formats.survey import HOUR_S
from frostline.mote.pages.context import PERIOD_MAX_S
from tests.support.small_mesh import breaches, play_mesh
from tests.support.stored import pages_on

pytestmark = pytest.mark.long


def test_harsh_ground_takes_one_page_a_period(tmp_path: Path) -> None:
    simulator = play_mesh(tmp_path, motes=600, k=160, radio={"shadowing": "harsh"}, hours=4)
    rounds = Counter(len(pages_on(core)) for core in simulator.mesh.cores.values())
    assert rounds.most_common(1)[0][0] <= 4 * HOUR_S // PERIOD_MAX_S + 1
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.offer.at_s < 2.5 * HOUR_S)


@pytest.mark.parametrize(
    ("radio", "chance", "minutes"),
    [({"neighbours": 14, "loss": 0.1}, 0.2, 5), ({"shadowing": "rough"}, 0.3, 1)],
    ids=["discs", "rough"],
)
def test_sealing_goes_on_while_links_fade(tmp_path: Path, radio: dict, chance: float, minutes: float) -> None:
    """Every round loses several links of its tree. On rough ground some have no short way round."""
    fade = {"at": 0.3, "until": 6, "kind": "fade", "chance": chance, "minutes": minutes}
    play_mesh(tmp_path, motes=300, k=80, radio=radio, hours=6, fault=[fade], flight=[{"at": 5.9}])
    assert not breaches(tmp_path)


@pytest.mark.longest
def test_a_hundred_sleeping_motes_seal_in_time_while_links_flicker(tmp_path: Path) -> None:
    radio = {"model": "cc2420", "neighbours": 6, "loss": 0.1}
    flicker = {"at": 1, "kind": "fade", "until": 5, "chance": 0.4, "minutes": 1}
    play_mesh(tmp_path, motes=100, k=70, seed=1, hours=5, radio=radio, fault=[flicker])
    assert not breaches(tmp_path)
