"""A mote's health, from the mote through the archive to the screen and the exports."""

import json
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.device.battery import read_battery
from frostline.drone.archive import open_archive
from frostline.formats.exchange import Exchange
from frostline.formats.health import LINKS_PER_REPLY, Battery, Link, Vitals, pack_battery, pack_health
from frostline.formats.packing import pack_integers
from frostline.formats.survey import MOTES_MAX
from frostline.formats.visit import HealthRequest, pack_data
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.sim.flash import BLOCKS
from tests.support.commands import frostline, told_in_json
from tests.support.drone.flights import fly, real
from tests.support.small_mesh import MOTES, small_mesh


@pytest.fixture(scope="module")
def flown(tmp_path_factory: pytest.TempPathFactory):
    """Two flights. Mote 0 has a gauge and a full table of neighbours, and mote 1 is dead."""
    folder = tmp_path_factory.mktemp("health")
    simulator = small_mesh(folder / "run", fault=[{"at": 0, "kind": "destroy", "motes": [1]}])
    core = simulator.mesh.cores[0]
    for hour, battery in (0.5, Battery(3_600, 90)), (1.5, Battery(3_450, None)):
        simulator.run_until(hour)
        core.attach_to_health(pack_battery(battery))
        for stranger in range(NEIGHBOURS_MAX - len(core.radio.neighbours.table) if hour > 1 else 0):
            core.radio.neighbours.meet(MOTES_MAX - 1 - stranger)
        fly(real(simulator), folder, range(MOTES), loss=0.3, roll_call=True)
    return folder / "archive.sqlite", simulator.mesh


@pytest.mark.slow
def test_the_archive_has_what_each_mote_knows_of_itself(flown) -> None:
    path, mesh = flown
    cores = mesh.cores
    with open_archive(path) as archive:
        reports, links = archive.last_health(), list(archive.links())
    assert reports.keys() == set(range(MOTES)) - {1}
    for mote, report in reports.items():
        core = cores[mote]
        assert report.battery == (Battery() if mote else Battery(3_450, None))
        assert report.vitals.up_s == 5_400 and report.flight == 1
        assert report.vitals.rounds_joined == core.telemetry.counters.get("RoundJoined", 0)
        written = sum(mesh.flashes[mote].read(block * 4_096 + 1, 1) != b"\xff" for block in range(BLOCKS))
        assert report.vitals.blocks_written == written
        told = {link.neighbour: link.percent_in for whose, link in links if whose == mote}
        table = core.radio.neighbours.table
        assert told == {neighbour: round(100 * link.prr_in) for neighbour, link in table.items()}
    assert len(cores[0].radio.neighbours.table) == NEIGHBOURS_MAX


def test_it_is_shown_and_exported(flown, tmp_path: Path) -> None:
    path, _ = flown
    header, first, dead, *others = (line.split() for line in frostline("health", path).stdout.splitlines())
    assert first[:6] == ["0", "current", "1.5", "1.5", "3450", "-"] and dead == ["1", "silent"]
    assert header[0] == "mote" and len(others) == MOTES - 2
    assert len(told_in_json("health", path)[0]["links"]) == NEIGHBOURS_MAX
    frostline("export", path, "--out", tmp_path)
    history = [(row["battery_mv"], row["battery_percent"]) for row in rows_of(tmp_path / "health.csv")]
    assert history[:3] == [("3600", "90"), ("3450", ""), ("", "")]
    assert sum(row["mote"] == "0" for row in rows_of(tmp_path / "links.csv")) == NEIGHBOURS_MAX
    features = json.loads((tmp_path / "motes.geojson").read_text())["features"]
    assert features[0]["properties"]["battery_mv"] == 3_450


def test_each_reply_fits_one_frame() -> None:
    health = pack_health(Vitals(*[1 << 40] * len(Vitals._fields)), pack_battery(Battery(1 << 28, 1 << 28)))
    links = pack_integers(Link(MOTES_MAX - 1, 100, 100)) * LINKS_PER_REPLY
    for raw in health, links:
        assert len(list(Exchange(b"key", b"", HealthRequest()).fragments(pack_data([raw]), 0))) == 1


def test_a_gauge_that_fails_gives_no_figure(tmp_path: Path) -> None:
    assert read_battery(tmp_path) == Battery()
    (tmp_path / "voltage_now").write_text("3712000\n")
    for nonsense in "", "-1", "full":
        (tmp_path / "capacity").write_text(nonsense)
        assert read_battery(tmp_path) == Battery(3_712, None)
