"""Of a rehearsal too, the report and `status` say what the page says."""

from pathlib import Path

import pytest

from tests.support.commands import frostline, told_in_json
from tests.support.watch.rehearsals import after_a_landslide, with_a_lost_row_home_again
from tests.support.watch.watching import PROBE, Watched

pytestmark = pytest.mark.slow


def test_after_a_landslide_all_call_for_a_flight_now(tmp_path: Path) -> None:
    run = after_a_landslide(tmp_path)
    assert "What is at risk Sealing has stopped" in Watched(run).words("header")
    assert "next flight: now" in frostline("status", run).stdout
    assert "not_sealing" in told_in_json("report", run, "--jobs", 1)["risks"]
    page = (run / "report.html").read_text()
    assert "Needs attention" in page and "now, since nothing seals" in page


def test_a_lost_row_is_not_pending_and_is_no_risk_once_it_is_home_again(tmp_path: Path) -> None:
    run = with_a_lost_row_home_again(tmp_path)
    page = Watched(run, PROBE)
    assert page.watcher.view().motes[0].pending == 1
    assert "submitted again, and is home" in page.words("header") and "lost" not in page.metric(
        "at_risk", "risk"
    )


@pytest.mark.long
def test_the_report_counts_as_home_what_the_archive_has(tmp_path: Path) -> None:
    frostline("sim", "scenarios/small.toml", "--out", tmp_path)
    frostline("fly", tmp_path)
    assert told_in_json("report", tmp_path, "--jobs", 1)["readings"]["home"] == Watched(tmp_path).metric(
        "archived_readings"
    )
