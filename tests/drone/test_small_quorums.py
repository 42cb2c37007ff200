"""In a small survey one or two motes can hold all of a batch's rank, and be all of a quorum that holds it."""

import random
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.rosters import Rosters
from frostline.formats.answer import Answer, BatchState
from frostline.formats.reading import reading_id
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import PROTOCOLS
from frostline.mote.visit import VisitServer
from frostline.testbed.replayed_motes import AnswerView
from tests.drone.flights import SURVEY, fly, served_by
from tests.drone.synthetic import draw_batch
from tests.support.small_mesh import breaches, play_mesh


@pytest.mark.parametrize(
    "states", [[BatchState.SEALED], [BatchState.SEALED, BatchState.OPEN], [BatchState.SEALED] * 2]
)
def test_a_flight_keeps_what_too_few_agree_on_and_is_complete(
    rng: random.Random, tmp_path: Path, states: list[BatchState]
) -> None:
    """The rest of the quorum missed the round, which its seal allowed for."""
    survey = replace(SURVEY, deployed=6, readings_per_hour=6, chosen_quorum=3, holders=3)
    width = PROTOCOLS[survey.protocol].shape(survey.config_of(0)).coefficient_bytes
    batch = draw_batch(rng, 2.2, width)
    units = [bytes(place) + b"\1" + bytes(width - place - 1) for place in range(width)]
    servers = {}
    for mote in range(survey.deployed):
        held = [batch.codeword(unit, state) for state in states[mote : mote + 1] for unit in units]
        servers[mote] = VisitServer(survey.key_of(mote), AnswerView(Answer(mote, 0, held, []), 0), rng)
    flown = fly(served_by(servers, survey, Rosters.at_deployment(6), 3 * HOUR_S), tmp_path, range(6))
    assert flown.verdicts == {"complete"}
    assert {one.reading for one in flown.readings} == set(map(reading_id, batch.readings))


@pytest.mark.parametrize("quorum", [1, 2])
def test_the_archive_of_a_tiny_quorum_hides_nothing(tmp_path: Path, quorum: int) -> None:
    play_mesh(tmp_path, motes=4, k=8, neighbours=3, quorum=quorum, holders=2, hours=3, flight=[{"at": 2.5}])
    assert not breaches(tmp_path)
