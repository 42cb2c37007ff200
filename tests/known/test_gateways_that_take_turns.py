"""Under a heavy load each page goes to one gateway, whether or not its uplink works."""

import pytest

from frostline.mote.pages import context
from frostline.mote.pages.branch import Branch
from tests.support.known import known_bug, promised
from tests.support.small_mesh import breaches, play_mesh


@pytest.mark.slow
@known_bug("S40")
def test_one_working_uplink_brings_every_reading_within_an_hour(tmp_path, monkeypatch):
    monkeypatch.setattr(context, "HEAVY_READINGS_PER_HOUR", 0)
    monkeypatch.setattr(Branch, "_crowd", lambda *_: [])  # or all overhear the whole page in so small a mesh
    gateways = [{"mote": mote} for mote in (3, 17, 29, 38)]
    outage = {"at": 0, "kind": "uplink", "until": 4, "motes": [17, 29, 38]}
    play_mesh(tmp_path, hours=4, motes=40, k=30, holders=10, gateway=gateways, fault=[outage])
    found = breaches(tmp_path)
    assert found.keys() <= {"8"}
    with promised():
        assert not found
