"""In `csl-mesh` the motes come to one time by themselves, and come back to it."""

from pathlib import Path
from typing import Any

import pytest

from frostline.csv_files import rows_of
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.mote import Mote
from frostline.rivals.mesh_time.frame import Sync, open_sync, pack_sync
from frostline.rivals.mesh_time.layer import MeshTimeLink
from tests.support.small_mesh import MOTES, breaches, play_mesh

SOME = list(range(0, MOTES, 8))
FAULTS: dict[str, list[dict[str, Any]]] = {
    "none": [],
    "jump": [{"kind": "skew", "at": 0.7, "motes": SOME, "hours": 0.1167}],
    "crash": [{"kind": "crash", "at": 0.7, "until": 1.2, "motes": SOME}],
}


def spread_s(layers: dict[int, MeshTimeLink], simulator: Any) -> float:
    """Between the earliest mesh time and the latest, at this instant."""
    times = []
    for mote, layer in layers.items():
        clock = layer.clock
        hardware = int(simulator.mesh.clock_s(mote) * TICKS_PER_S)
        times.append(clock.at(hardware) + clock.ahead)
    return (max(times) - min(times)) / TICKS_PER_S


@pytest.mark.parametrize("radio", ["board", "cc2420"])
@pytest.mark.parametrize("fault", FAULTS)
def test_the_mesh_seals_and_ends_with_one_time(tmp_path: Path, radio: str, fault: str) -> None:
    layers = {}

    def noting(config: Any, *rest: Any) -> Mote:
        mote = Mote(config, *rest)
        assert isinstance(mote._layer, MeshTimeLink)
        layers[config.mote] = mote._layer
        return mote

    keys = {"neighbours": 8, "loss": 0.1, "model": radio, "link_layer": "csl-mesh"}
    simulator = play_mesh(tmp_path, factory=noting, radio=keys, hours=3, fault=FAULTS[fault])
    assert any(row["sealed_at"] for row in rows_of(tmp_path / "ledger.csv") if float(row["at"]) > 1.2)
    assert not breaches(tmp_path)
    assert spread_s(layers, simulator) < 0.03  # left alone, the crystals are over half a second apart by now


def test_a_sync_beacon_is_good_only_from_its_sender() -> None:
    key = bytes(32)
    sync = Sync(is_settled=True, time=-5, free=77, trim=0.0)
    frame = pack_sync(key, 3, sync)
    assert open_sync(key, 3, frame) == sync
    assert open_sync(key, 4, frame) is None
    assert open_sync(key, 3, frame[:5]) is None
