"""Of a rehearsal too, the report and `status` say what the page says."""

from datetime import UTC, datetime
from pathlib import Path

from tests.support.commands import frostline, told_in_json
from tests.support.live_mesh import live_mesh
from tests.watch.watching import PROBE, Watched


def test_after_a_landslide_all_call_for_a_flight_now(tmp_path: Path) -> None:
    with live_mesh(tmp_path, hour_seconds=4, motes=16, k=4, neighbours=15, quorum=4, holders=3) as mesh:
        mesh.wait_until(mesh.inject("destroy", motes=[0, 1, 2, 3]).at + 0.1)
        mesh.down()
    assert "What is at risk Sealing has stopped" in Watched(mesh.run).words("header")
    assert "next flight: now" in frostline("status", mesh.run).stdout
    assert "not_sealing" in told_in_json("report", mesh.run, "--jobs", 1)["risks"]
    page = (mesh.run / "report.html").read_text()
    assert "Needs attention" in page and "now, since nothing seals" in page


def test_a_lost_row_is_not_pending_and_is_no_risk_once_it_is_home_again(tmp_path: Path) -> None:
    row = PROBE.pack([1] * 3, datetime(2026, 8, 1, tzinfo=UTC))
    with live_mesh(tmp_path, hour_seconds=4, motes=12, k=6, neighbours=11, quorum=4, holders=3) as mesh:
        mesh.inject("partition", motes=[0], for_hours=1_000)
        mesh.submit(0, row)
        mesh.wait_until(mesh.inject("wipe", motes=[0], for_hours=0).at + 0.1)
        mesh.submit(0, row)
        frostline("fly", mesh.run, "--roll-call")
        mesh.down()
    page = Watched(mesh.run, PROBE)
    assert page.watcher.view().motes[0].pending == 1
    assert "submitted again, and is home" in page.words("header") and "lost" not in page.metric(
        "at_risk", "risk"
    )


def test_the_report_counts_as_home_what_the_archive_has(tmp_path: Path) -> None:
    frostline("sim", "scenarios/small.toml", "--out", tmp_path)
    frostline("fly", tmp_path)
    assert told_in_json("report", tmp_path, "--jobs", 1)["readings"]["home"] == Watched(tmp_path).metric(
        "archived_readings"
    )
