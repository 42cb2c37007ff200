"""On a tiny lossy basin, each peer delivers what its row claims, and the row would show it if it did not."""

import dataclasses
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from benchmarks.peers.chart import draw_chart
from benchmarks.peers.entrants import ENTRANTS, Design, Entrant
from benchmarks.peers.floor import floor_frames
from benchmarks.peers.holdings import Coded, Plain
from benchmarks.peers.routed import Copies, ErasureCode, proven_copies
from benchmarks.peers.spatial import SpatialGossip
from benchmarks.peers.table import END, START, rewrite, tables
from benchmarks.peers.trial import play, run_trial
from frostline.errors import UserError
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import Basin
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow

MOTES, K = 150, 60  # at this k a full codeword takes two frames
SEASON = resolve_scenario(scenario(name="tiny", seed=3, hours=3, motes=MOTES, k=K, neighbours=10, loss=0.2))
PEERS = [name for name, entrant in ENTRANTS.items() if entrant.peer]


def brief(name: str) -> Entrant:
    return ENTRANTS[name]._replace(hours=2)


@pytest.mark.long
@pytest.mark.parametrize("name", [*PEERS, DEFAULT_PROTOCOL])
def test_the_motes_said_to_be_needed_give_back_every_payload(name: str, tmp_path: Path) -> None:
    record, holdings, _ = play(name, brief(name), SEASON, tmp_path)
    from_the_west = record.positions_m[:, 0].argsort()
    needed = holdings.needed(from_the_west)
    assert len(holdings.owed) > 1.9 * K
    assert holdings.owed.items() <= {(row.reading, row.payload) for row in record.ledger}
    assert needed < MOTES / 2
    assert holdings.recover(from_the_west[:needed]).items() >= holdings.owed.items()
    assert not holdings.recover(from_the_west[: needed - 1]).items() >= holdings.owed.items()


@pytest.mark.parametrize(
    ("name", "holders"), [("flood", MOTES), ("copies", 41), ("erasure", proven_copies(MOTES, K) + 1)]
)
def test_every_copy_arrives_despite_loss(name: str, holders: int, tmp_path: Path) -> None:
    _, holdings, _ = play(name, brief(name), SEASON, tmp_path)
    assert holdings.blind() == MOTES - holders


def test_coefficients_are_paid_for_unless_the_row_says_that_they_are_free() -> None:
    paid, free = (run_trial(name, brief(name), SEASON) for name in ("spatial", "spatial-free"))
    assert paid.frames > 1.4 * free.frames > floor_frames(SEASON)
    assert paid.lost == free.lost == 0


@pytest.mark.parametrize(
    "design",
    [
        Design(partial(Copies, copies=1), Plain),
        Design(partial(ErasureCode, copies=1), Coded),
        Design(partial(SpatialGossip, rounds=1), Coded),
    ],
)
def test_a_starved_peer_loses_readings_to_the_landslide(design: Design) -> None:
    row = run_trial("starved", Entrant("starved", 1, peer=design), SEASON)
    assert 0 < row.lost < K
    assert row.needed_patch > 0.9 * MOTES


def test_costs_are_for_an_hour_of_readings_whatever_the_length_of_the_run() -> None:
    short, long = (run_trial("copies", ENTRANTS["copies"]._replace(hours=hours), SEASON) for hours in (1, 4))
    assert short.frames == pytest.approx(long.frames, rel=0.05)
    assert short.flash_bytes == pytest.approx(48 * K * 41 * 68 / MOTES) == long.flash_bytes


def test_the_floor_of_a_chain() -> None:
    """With a quorum of 3 in a chain of 7, the motes pass on 1, 2, 3, 4, 3, 2 and 1 sevenths of k."""
    links = [[(other, 1.0) for other in (mote - 1, mote + 1) if 0 <= other < 7] for mote in range(7)]
    chain = Basin([(float(mote), 0.0) for mote in range(7)], [1.0] * 7, links)
    season = dataclasses.replace(SEASON, basin=chain, readings_per_hour=2)
    assert floor_frames(season) == pytest.approx(2 * np.mean([1, 2, 3, 4, 3, 2, 1]) / 7)


def test_the_page_is_rewritten_between_its_markers_only(tmp_path: Path) -> None:
    row, page = run_trial("copies", brief("copies"), SEASON), tmp_path / "peers.md"
    trials = {"copies": [row._replace(lost=lost) for lost in (0, 9, 0)]}
    page.write_text(f"before\n{START}\nstale\n{END}\nafter\n")
    rewrite(page, tables(trials, SEASON, 1.5))
    draw_chart(trials, SEASON, 1.5, tmp_path / "peers.png")
    text = page.read_text()
    assert text.startswith("before\n") and text.endswith("after\n") and "stale" not in text
    assert f"| **{MOTES - 40}** |" in text  # an adversary's quorum breaks the promise
    assert "| **0 (0 to 9)** |" in text  # and so does one seed of three
    assert (tmp_path / "peers.png").stat().st_size
    page.write_text("no markers")
    with pytest.raises(UserError):
        rewrite(page, "")
