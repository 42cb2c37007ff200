"""A survey of three stripes."""

import pytest

from frostline.sim.simulator import Simulator
from tests.support.stored import pages_on

STRIPED = {"motes": 300, "k": 135}


@pytest.fixture(autouse=True)
def three_stripes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 45)
    monkeypatch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)


def batches_on(simulator: Simulator, mote: int) -> set:
    return pages_on(simulator.mesh.cores[mote])
