"""In a small survey one or two motes can hold all of a batch's rank, and be all of a quorum that holds it."""

import random
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.state import SurveyState
from frostline.formats.answer import BatchState
from frostline.formats.reading import reading_id
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.sizes import shape_of
from frostline.mote.visit import VisitServer
from tests.support.drone.flights import SURVEY, Flown, fly, served_by, view_of
from tests.support.drone.synthetic import Batch, close_batch, draw_batch
from tests.support.small_mesh import breaches, play_mesh

SMALL = replace(SURVEY, deployed=6, readings_per_hour=6, chosen_quorum=3, holders=3)
WIDTH = shape_of(SMALL.config_of(0)).coefficient_bytes


def fly_over(
    folder: Path, rng: random.Random, holdings: list[tuple[Batch, BatchState]], hour: int = 0
) -> Flown:
    """The first motes each hold all of a batch's rank, and the others nothing.

    All horizons are at `hour`. The flight is at hour 3, or else a window after them.
    """
    servers = {}
    for mote in range(SMALL.deployed):
        held = [
            batch.at_row(row, state) for batch, state in holdings[mote : mote + 1] for row in range(WIDTH)
        ]
        servers[mote] = VisitServer(SMALL.key_of(mote), view_of(mote, held, hour), rng)
    at_s = hour * HOUR_S + WINDOW_S if hour else 3 * HOUR_S
    return fly(served_by(servers, SMALL, SurveyState.at_deployment(6), at_s), folder, range(6))


@pytest.mark.parametrize("horizon_hour", [0, 1])
@pytest.mark.parametrize(
    "states", [[BatchState.SEALED], [BatchState.SEALED, BatchState.OPEN], [BatchState.SEALED] * 2]
)
def test_a_flight_keeps_what_too_few_agree_on_and_is_complete(
    rng: random.Random, tmp_path: Path, states: list[BatchState], horizon_hour: int
) -> None:
    """The rest of the quorum missed the round, which its seal allowed for."""
    batch = draw_batch(rng, 2.2, WIDTH)
    flown = fly_over(tmp_path, rng, [(batch, state) for state in states], horizon_hour)
    assert flown.verdicts == {"complete"}
    assert {one.reading for one in flown.readings} == set(map(reading_id, batch.readings))


@pytest.mark.slow
@pytest.mark.parametrize("horizon_hour", [0, 1])
@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize(("holders", "liar"), [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)])
def test_a_forged_batch_hides_none_of_the_readings_that_other_holders_gave(
    rng: random.Random, tmp_path: Path, holders: int, liar: int, is_padded: bool, horizon_hour: int
) -> None:
    """A captured mote gives a content that verifies under the batch's name, with a reading left out."""
    batch = draw_batch(rng, 2.2, WIDTH)
    forged = close_batch(batch.name, batch.readings[1:], WIDTH)
    if is_padded:  # so that its rows are as long as the true ones, and take their rank
        forged.content = forged.content.ljust(len(batch.content), b"\0")
    holdings = [(forged if mote == liar else batch, BatchState.SEALED) for mote in range(holders)]
    flown = fly_over(tmp_path, rng, holdings, horizon_hour)
    lacking = set(map(reading_id, batch.readings)) - {one.reading for one in flown.readings}
    assert "undecodable" in flown.verdicts or not lacking


@pytest.mark.parametrize("quorum", [1, 2])
def test_the_archive_of_a_tiny_quorum_hides_nothing(tmp_path: Path, quorum: int) -> None:
    play_mesh(tmp_path, motes=4, k=8, neighbours=3, quorum=quorum, holders=2, hours=3, flight=[{"at": 2.5}])
    assert not breaches(tmp_path)
