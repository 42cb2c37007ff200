"""Each protocol from end to end, in the simulator."""

from pathlib import Path

import pytest

from frostline.audit.check import check_run
from frostline.drone.decode import decode
from frostline.formats.survey import HOUR_S
from frostline.mote.protocols import protocol_names
from tests.support.mote.seasons import BASIN, STORM
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.small_mesh import CORNER, breaches, contents, play_mesh, small_mesh

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("protocol", protocol_names())]


def test_a_landslide_takes_nothing_sealed_and_a_roll_call_lets_sealing_resume(tmp_path: Path, protocol: str):
    faults = [{"at": 3, "kind": "destroy", "disc": CORNER}, {"at": 3, "kind": "destroy", "fraction": 0.15}]
    simulator = small_mesh(tmp_path, protocol, **BASIN, hours=9, fault=faults, flight=[{"at": 5}, {"at": 9}])
    for step in range(900):
        simulator.run_until(step / 100)
        for mote in list(simulator.mesh.cores.values())[step % 20 :: 20]:
            assert_within_caps(mote)
            assert_small_tables_are_small(mote)
    simulator.run()
    sealed = [entry for entry in simulator.ledger if entry.sealed_at_s]
    hours = {int(entry.sealed_at_s // HOUR_S) for entry in sealed}
    assert hours >= {0, 1, 2, 7} and 4 not in hours
    files = sorted((tmp_path / "flights" / "1").glob("*.bin"))[: simulator.survey.quorum]
    decoded = decode(simulator.survey, [path.read_bytes() for path in files])
    payloads = {found.reading: found.payload for found in decoded.readings}
    assert decoded.complete
    assert all(payloads[entry.reading] == entry.offer.payload for entry in sealed)
    assert {finding.verdict for finding in check_run(tmp_path).values()} == {"kept"}


def test_neither_side_of_a_partition_seals_until_it_heals(tmp_path: Path, protocol: str):
    split = {"at": 1, "kind": "partition", "disc": CORNER | {"fraction": 0.4}, "until": 4}
    flights = [{"at": 3.9, "fraction": 1}, {"at": 7}]
    simulator = play_mesh(tmp_path, protocol, **BASIN, hours=7, fault=[split], flight=flights)
    waited = [entry for entry in simulator.ledger if HOUR_S < entry.offer.at_s < 4 * HOUR_S]
    assert all(entry.sealed_at_s and entry.sealed_at_s > 4 * HOUR_S for entry in waited)
    assert not breaches(tmp_path)


@pytest.mark.long
def test_the_same_seed_gives_the_same_bytes(tmp_path: Path, protocol: str):
    for name, seed in ("first", 1), ("again", 1), ("other", 2):
        play_mesh(tmp_path / name, protocol, seed=seed, fault=STORM, flight=[{"at": 2}])
    assert contents(tmp_path / "first") == contents(tmp_path / "again") != contents(tmp_path / "other")
