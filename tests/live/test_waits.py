"""Every wait for a live mesh ends."""

import os
import signal
import time
from pathlib import Path

import pytest

from tests.support.commands import frostline, program
from tests.support.live_mesh import live_mesh

pytestmark = pytest.mark.slow

PATIENCE_S = 45


@pytest.mark.long
def test_a_wait_ends_once_the_source_has_lost_the_reading(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        before = mesh.snapshot()
        readings = [mesh.submit(mote, b"frost").id for mote in range(3)]
        after = mesh.snapshot()
        mesh.inject("wipe", motes=[0, 2], for_hours=0)
        mesh.inject("rollback", motes=[1], to=before, for_hours=0)
        mesh.inject("rollback", motes=[2], to=after, for_hours=0)
        for reading in readings[:2]:
            done = program("reading", mesh.run, reading, "--wait", timeout=PATIENCE_S)
            assert done.returncode == 1 and "its source has lost it" in done.stdout
        assert not mesh.reading(readings[2]).source_wiped


@pytest.mark.long
def test_a_wait_ends_after_two_windows_if_the_source_never_tells(tmp_path: Path) -> None:
    with live_mesh(tmp_path, window_hours=2) as mesh:
        reading = mesh.submit(0, b"frost")
        mesh.inject("freeze", motes=[0], for_hours=1e5)
        done = program("reading", mesh.run, reading.id, "--wait", timeout=PATIENCE_S)
        assert done.returncode == 1 and mesh.status().hour >= reading.at + 4


@pytest.mark.long
def test_a_timeout_is_kept_while_the_mesh_is_paused(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        reading, daemon = mesh.submit(0, b"frost").id, mesh.status().process
        os.kill(daemon, signal.SIGSTOP)
        try:
            done = program("submit", mesh.run, 0, "rime", "--timeout", 0.1, timeout=PATIENCE_S)
            assert done.returncode == 1 and "may have kept" in done.stderr
            began_s = time.monotonic()
            assert frostline("reading", mesh.run, reading, "--timeout", 0.1).exit_code == 1
            assert time.monotonic() - began_s < PATIENCE_S
        finally:
            os.kill(daemon, signal.SIGCONT)


def test_rows_that_may_have_gone_with_a_block_are_offered_again(tmp_path: Path) -> None:
    (path := tmp_path / "logger.csv").write_text("time,0\n2026-08-01T00:00Z,1\n")
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        mesh.inject("freeze", motes=[1, 2, 3], for_hours=1e5)
        for _ in range(2):
            assert (
                "took every row of logger.csv: 1 pending"
                in program("submit", mesh.run, 0, "--csv", path).stdout
            )
            mesh.inject("corrupt", motes=[0], blocks=8)


def test_a_wait_ends_once_damage_has_taken_the_reading(tmp_path) -> None:
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        mesh.inject("partition", motes=[0], for_hours=1e5)
        reading = mesh.submit(0, b"frost").id
        mesh.inject("corrupt", motes=[0], blocks=64)
        done = program("reading", mesh.run, reading, "--wait", timeout=PATIENCE_S)
        assert done.returncode == 1 and "its source has lost it" in done.stdout


def test_rows_that_outlive_damage_are_not_taken_twice(tmp_path) -> None:
    (path := tmp_path / "logger.csv").write_text("time,0\n2026-08-01T00:00Z,1\n")
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        mesh.inject("freeze", motes=[1, 2, 3], for_hours=1e5)
        program("submit", mesh.run, 0, "--csv", path)
        mesh.inject("corrupt", motes=[0], bits=1)
        assert "(0 new)" in program("submit", mesh.run, 0, "--csv", path).stdout


def test_a_correction_reaches_no_row_that_goes_in_after_it(tmp_path) -> None:
    (path := tmp_path / "logger.csv").write_text("time,0\n2026-08-01T00:00Z,1\n")
    (site := tmp_path / "site.toml").write_text(
        '[[borehole]]\nname = "A"\nevery = "1h"\ndeployment = [{ mote = 0, depths_m = [0] }]\n'
        'correction = [{ name = "unit", discard = true, taken_until = 2090-01-01 }]\n'
    )
    with live_mesh(tmp_path, hour_seconds=60) as mesh:
        program("submit", mesh.run, 0, "--csv", path, "--site", site)
        program("fly", mesh.run)
    program("export", mesh.run, "--site", site, "--out", tmp_path / "out")
    assert (tmp_path / "out/site/boreholes/A.csv").read_text().endswith("2026-08-01T00:00:00Z,1.0\n")
