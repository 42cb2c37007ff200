"""The relays that lead to a gateway run out of frames, while the rest of the mesh seals in time."""

import random

import pytest

from frostline.csv_files import write_rows
from tests.support.known import known_bug, promised
from tests.support.small_mesh import breaches, play_mesh

MOTES, K, GATEWAY, NEIGHBOUR = 20, 800, 0, 1


@pytest.mark.long
@known_bug("S60")
def test_a_gateway_with_one_weak_link_gets_the_readings_within_an_hour(tmp_path):
    rng = random.Random(1)
    readings = [(f"{step / K:.5f}", rng.randrange(MOTES), rng.randbytes(64).hex()) for step in range(3 * K)]
    write_rows(tmp_path / "readings.csv", "at,mote,payload", readings)
    others = [(one, other, 0.95) for one in range(1, MOTES) for other in range(1, MOTES) if one != other]
    links = [*others, (GATEWAY, NEIGHBOUR, 0.55), (NEIGHBOUR, GATEWAY, 0.55)]
    write_rows(tmp_path / "links.csv", "src,dst,delivery", links)
    survey = {"motes": MOTES, "k": K, "quorum": 14, "holders": 8, "flash_bytes": 2 << 20}
    radio, traffic = {"links": str(tmp_path / "links.csv")}, {"readings": str(tmp_path / "readings.csv")}
    play_mesh(tmp_path / "run", hours=4, radio=radio, traffic=traffic, gateway=[{"mote": GATEWAY}], **survey)
    found = breaches(tmp_path / "run")
    assert found.keys() <= {"8"}
    with promised():
        assert not found
