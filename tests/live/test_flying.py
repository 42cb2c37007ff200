"""`frostline fly` over a live mesh that is large enough to seal."""

import csv
import random
import subprocess
import sys
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.testbed.live import LiveMesh
from tests.support.commands import assert_one_line, frostline, program, told_in_json
from tests.support.live.flying import assert_promises_kept
from tests.support.live_mesh import kill, live_mesh
from tests.support.stub_motes import rows

pytestmark = pytest.mark.slow

EXAMPLE = Path(__file__).parents[2] / "examples" / "ground_temperature.py"


@pytest.mark.long
def test_temperatures_survive_a_landslide_and_come_out_of_tsp_equal(tmp_path: Path) -> None:
    import tsp  # slow to load

    rng, hours, run = random.Random(1), 2, tmp_path / "run"
    times = [datetime(2020, 1, 1) + timedelta(hours=hour) for hour in range(20 * hours)]
    profiles = [[rng.randint(-30_000, 10_000) / 1_000 for _ in range(3)] for _ in times]
    with (tmp_path / "ground.csv").open("w") as file:
        lines = ([time.isoformat(), *profile] for time, profile in zip(times, profiles, strict=True))
        csv.writer(file).writerows([["timestamp", 0.0, 0.25, 1.5], *lines])
    subprocess.run(
        [sys.executable, EXAMPLE, tmp_path / "ground.csv", run, f"--hours={hours}", "--zone=UTC"], check=True
    )
    destroyed = {int(row["mote"]) for row in rows(tmp_path, "faults.csv")}
    assert len(destroyed) == 48
    assert destroyed & set(range(0, 120, 6))
    for borehole in range(20):
        read = tsp.read_tsp(str(run / f"exports/boreholes/mote-{6 * borehole}.csv"))
        stretch = slice(borehole * hours, (borehole + 1) * hours)
        assert read.values.tolist() == profiles[stretch]
        assert [time.replace(tzinfo=None) for time in read.times] == times[stretch]
    assert_promises_kept(LiveMesh(run))


@pytest.mark.long
def test_an_old_flight_makes_no_second_archive_and_a_card_that_is_out_is_told(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        frostline("fly", mesh.run, "--out", tmp_path / "card")
        frostline("fly", mesh.run)
        assert_one_line(program("fly", mesh.run, "--flight", 0), "give it a folder with --out")
        assert told_in_json("fly", mesh.run, "--flight", 0, "--out", tmp_path / "again")["flight"] == 0
        assert told_in_json("fly", mesh.run)["flight"] == 2
        (tmp_path / "card").rename(tmp_path / "in the drone")
        status = program("status", mesh.run)
        assert_one_line(status, "is there no longer")
        assert "4 of 4 up" in status.stdout and "next flight" not in status.stdout
        mesh.down()
        assert_one_line(program("report", mesh.run), "is there no longer")


@pytest.mark.long
def test_a_roll_call_outlasts_a_kill_and_lets_sealing_resume(tmp_path: Path) -> None:
    with live_mesh(tmp_path, motes=100, k=30, neighbours=12, loss=0.1) as mesh:
        before = mesh.wait(mesh.submit(0, b"before").id)
        assert before.state == "sealed"
        lost = mesh.inject("destroy", disc=(0, 0, 0.4)).motes
        stuck = mesh.submit(min(set(range(100)) - set(lost)), b"stuck")
        mesh.wait_until(stuck.at + 1.5)
        assert mesh.reading(stuck.id).state == "pending"
        mesh.retire(lost[:3])
        facts = told_in_json("fly", mesh.run, "--roll-call", "--retire", lost[3])
        assert (facts["complete"], facts["roster"]) == (True, {"version": 1, "motes": 60, "called": True})
        hours_before = int(mesh.status().hour) + 1
        kill(mesh)
        assert (mesh.up().roster, mesh.status().retired) == (60, 4)
        assert mesh.wait(stuck.id).state == "sealed"
        with mesh.take_off() as airspace:
            airspace.serve(stuck.mote, b"nonsense")
        facts = told_in_json("fly", mesh.run, "--out", tmp_path / "other drone")
        assert facts["roster"]["version"] == 1
        # Motes that all boot at once cannot show that they were not all rolled back (docs/design.md).
        verdicts = [hour["verdict"] for hour in facts["hours"]]
        assert verdicts[:hours_before] == ["unconfirmed"] * hours_before and "undecodable" not in verdicts
        assert facts["motes"]["current"] == 0 and not facts["complete"]
        mesh.down()
    with open_archive(tmp_path / "other drone/archive.sqlite") as archive:
        assert {(one.reading, one.payload.rstrip(b"\0"), one.state) for one in archive.readings()} == {
            (before.id, b"before", "sealed"),
            (stuck.id, b"stuck", "sealed"),
        }
    assert [row["roll_call"] for row in rows(tmp_path, "flights.csv")] == ["1", "0", "0"]
    assert [row["retire"].split() for row in rows(tmp_path, "flights.csv")] == [[*map(str, lost[:4])], [], []]
    assert_promises_kept(mesh)


@pytest.mark.long
def test_a_bench_of_six_seals_and_keeps_its_settings_when_it_comes_up_again(tmp_path: Path) -> None:
    with live_mesh(tmp_path, motes=6, k=6, neighbours=5, loss=0.05, quorum=3, holders=3) as mesh:
        assert mesh.wait(mesh.submit(0, b"before").id).state == "sealed"
        mesh.inject("destroy", motes=[0, 1])
        assert told_in_json("fly", mesh.run)["complete"]
        mesh.down()
        assert mesh.up().quorum == 3
        assert mesh.wait(mesh.submit(2, b"after").id).state == "sealed"
        mesh.down()
    assert_promises_kept(mesh)


def test_a_flight_over_a_live_mesh_marks_the_readings_of_a_skewed_mote(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        frostline("fly", mesh.run)
        mesh.inject("skew", motes=[1], hours=5)
        wrong, sound = (mesh.submit(mote, b"a reading") for mote in (1, 2))
        frostline("fly", mesh.run)
        later = mesh.submit(1, b"once it is set")
        frostline("fly", mesh.run)
        mesh.down()
    frostline("export", mesh.run, "--out", tmp_path / "out")
    found = {row["reading"]: row for row in rows_of(tmp_path / "out/readings.csv")}
    assert [found[one.id]["dating"] for one in (wrong, sound, later)] == ["in doubt", "stamped", "stamped"]
    [taken] = (float(row["at"]) for row in rows(tmp_path, "ledger.csv") if row["reading"] == wrong.id)
    assert float(found[wrong.id]["earliest"]) <= taken <= float(found[wrong.id]["latest"])
