"""After a mishap, the live page, the report, `status` and the metrics say the same of what is missing.

Both pages are opened in a real browser.
"""

import json
import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.request import urlopen

import pytest
from selenium.webdriver.common.by import By

from frostline.device.folder import MoteFolder
from frostline.formats.survey_file import read_survey
from tests.support.bench import Bench, free_radio, wait_until
from tests.support.commands import frostline, told_in_json
from tests.support.live_mesh import live_mesh
from tests.support.live_page import LivePage, visiting
from tests.support.report.browser import DESK_PX, opened
from tests.support.sites.camp import ONE, Camp, table
from tests.support.small_mesh import play_mesh
from tests.support.watch.watching import DEPTHS, samples_in, serving

pytestmark = pytest.mark.long

MESH = {"hour_seconds": 4, "motes": 12, "k": 12, "neighbours": 11, "quorum": 4, "holders": 3}
VALLEY = ONE.replace("Ridge", "Valley").replace("mote = 0", "mote = 7")
AUGUST = datetime(2026, 8, 1, tzinfo=UTC)


def logger_file(folder: Path, hours: range, begins: datetime = AUGUST, step_s: int = 3_600) -> Path:
    rows = (f"{begins + timedelta(seconds=step_s * hour):%FT%TZ},{hour / 4},0,-1\n" for hour in hours)
    (path := folder / f"logger-{hours.start}.csv").write_text("time,0,0.5,2\n" + "".join(rows))
    return path


def lose_by_a_wipe(mesh, mote: int, *submitted: object) -> None:
    mesh.inject("partition", motes=[mote], for_hours=1_000)
    assert frostline("submit", mesh.run, mote, "--csv", *submitted).exit_code == 0
    mesh.wait_until(mesh.inject("wipe", motes=[mote], for_hours=0).at + 0.1)


@contextmanager
def every_view(
    source: Path, *options: object, has_a_status: bool = True
) -> Iterator[tuple[LivePage, dict, str]]:
    """The live page, the risks by kind, and the report's words. All views must name the same risks."""
    risks = told_in_json("report", source, "--jobs", 1, *options)["risks"]
    if has_a_status:
        assert json.loads(frostline("status", source, "--json", *options).stdout)["risks"] == risks
    with serving(source, *options) as (address, _), visiting(address, DESK_PX) as page:
        samples = samples_in(urlopen(address.replace("/?", "/metrics?")).read().decode())
        assert {
            dict(labels)["risk"] for name, labels in samples if name == "frostline_at_risk"
        } == risks.keys()
        page.shows("#risks .headline", re.escape(next(iter(risks.values()), "No sign of trouble")))
        assert all(headline in page.texts("#risks")[0] for headline in risks.values())
        live_tab = page.driver.current_window_handle
        page.driver.switch_to.new_window()
        page.driver.get((source / "report.html").as_uri())
        [badge], [words] = page.texts("header .badge"), page.texts("body")
        assert badge == f"Needs attention: {next(iter(risks.values()))}" if risks else "Needs" not in badge
        page.driver.close()
        page.driver.switch_to.window(live_tab)
        yield page, risks, words


def test_rows_that_a_wipe_took_before_a_boreholes_first_record_are_missing_from_it(tmp_path):
    with live_mesh(tmp_path, **MESH) as mesh:
        (site := mesh.run / "site.toml").write_text(
            ONE + f"from = {datetime(2099, 1, 1, tzinfo=UTC):%FT%TZ}" + VALLEY
        )
        begins = datetime.fromtimestamp(mesh.survey().hour_0_unix_s, UTC) - timedelta(hours=11)
        lose_by_a_wipe(mesh, 7, logger_file(tmp_path, range(6), begins), "--site", site)
        frostline("submit", mesh.run, 7, "--csv", logger_file(tmp_path, range(6, 12), begins), "--site", site)
        frostline("fly", mesh.run, "--roll-call")
        mesh.down()
    with every_view(mesh.run) as (page, risks, report):
        assert (risks["lost"], risks["site_gaps"]) == (
            "6 readings lost or in doubt",
            "Valley lacks 6 records",
        )
        page.driver.get(f"{page.driver.current_url}#mote=0")
        page.shows("#mote-panel h3", "^Mote 0 ")
        page.press("Valley")
        page.shows("#station-panel", "Missing on mote 7: 6 readings")
        page.shows("#mote-panel", "^Mote 7 .* Missing: 6 readings")
        page.shows("#site-panel .breach", "^6 in 1 gap$")
        assert "no gap" not in page.texts("#site")[0] and "6 in 1 gap" in report


@pytest.mark.parametrize("is_submitted_again", [False, True])
def test_a_lost_row_is_home_only_if_its_own_mote_gave_it_again(tmp_path, is_submitted_again):
    file = logger_file(tmp_path, range(6))
    with live_mesh(tmp_path, **MESH) as mesh:
        frostline("submit", mesh.run, 0, "--csv", file, *DEPTHS, "--wait")
        lose_by_a_wipe(mesh, 7, file, *DEPTHS)
        if is_submitted_again:
            frostline("submit", mesh.run, 7, "--csv", file, *DEPTHS, "--again")
        frostline("fly", mesh.run, "--roll-call")
        mesh.down()
    with every_view(mesh.run, *DEPTHS) as (page, risks, report):
        page.driver.get(f"{page.driver.current_url}#mote=7")
        page.shows("#mote-panel h3", "^Mote 7 ")
        assert risks.get("lost") == (None if is_submitted_again else "6 readings lost or in doubt")
        for words in *page.texts("#risks"), *page.texts("#mote-panel"), report:
            assert ("submitted again" in words) == is_submitted_again
            assert ("died or lost data" in words) != is_submitted_again
        assert ("lost flash" in report) != is_submitted_again


def test_the_report_of_a_finished_run_names_the_pages_risks(tmp_path):
    slide = {"at": 3.5, "kind": "destroy", "fraction": 0.45}
    settings = {"motes": 30, "k": 12, "neighbours": 14, "quorum": 8, "holders": 4, "hours": 4}
    play_mesh(tmp_path, fault=[slide], flight=[{"at": 3}], **settings)
    frostline("fly", tmp_path)
    with every_view(tmp_path, has_a_status=False) as (_, risks, report):
        assert risks["not_sealing"] == "Sealing has stopped" and "now, since nothing seals" in report


def test_on_real_daemons_the_borehole_that_lacks_records_is_named(tmp_path):
    with Bench(tmp_path) as bench:
        home, radio = bench.survey.parent, bench.radio
        begins = datetime.fromtimestamp(read_survey(bench.survey).start_unix_s, UTC) - timedelta(hours=8)
        (site := home / "site.toml").write_text(ONE + f"until = {begins + timedelta(hours=8):%FT%TZ}")

        def submit(hours: range) -> None:
            file = logger_file(tmp_path, hours, begins)
            assert (
                frostline("sensor", "submit", bench.folder(0), "--csv", file, "--site", site).exit_code == 0
            )

        def fly() -> None:
            frostline("fly", home, "--radio", radio, "--wait", 3, "--trust-clock")

        bench.start(*range(6))
        submit(range(2))
        fly()
        bench.kill(0)
        bench.radio = free_radio()  # which cuts it off
        bench.start(0)
        submit(range(2, 7))
        bench.kill(0)
        MoteFolder(bench.folder(0)).flash.unlink()
        bench.radio = radio
        bench.start(0)
        submit(range(7, 8))
        wait_until(lambda: not bench.sensor(0).status()["pending"], "the last row has sealed")
        fly()
    with every_view(home) as (page, risks, report):
        assert risks["site_gaps"] == "Ridge lacks at least 5 records"
        page.shows("#site-panel .breach", "^at least 5 in 1 gap$")
        assert "Ridge lacks at least 5 records" in report and "at least 5 in 1 gap" in report


def test_every_view_takes_a_site_file_from_elsewhere(tmp_path, monkeypatch):
    (tmp_path / "survey").mkdir()
    camp = Camp(tmp_path / "survey", monkeypatch)
    camp.site = tmp_path / "elsewhere.toml"
    camp.site.write_text(ONE)
    camp.submit(0, table("0", {18: 1, 19: 1}), hour=19)
    camp.fly()
    with every_view(camp.folder, "--site", camp.site) as (_, risks, report):
        assert (
            risks["site_stopped"] == "1 logger stopped" and "No recent values have come from Ridge" in report
        )


def test_the_report_marks_every_roll_call_and_each_flight_has_one_time(tmp_path):
    with live_mesh(tmp_path, **MESH) as mesh:
        times = []
        for options in ["--roll-call"], [], ["--roll-call"], ["--roll-call"]:
            mesh.wait_until(mesh.status().hour + 0.05)
            times += re.findall(r"^flight \d at (.*?) UTC", frostline("fly", mesh.run, *options).stdout)
        mesh.down()
    with serving(mesh.run) as (address, _), visiting(address, DESK_PX) as page:
        page.shows("#home", f"The last flight was at {times[-1]} UTC")
        page.unfold()
        page.shows("#rounds-panel", ".*".join(reversed(times)))
    frostline("report", mesh.run, "--jobs", 1)
    with opened(mesh.run / "report.html") as report:
        marks = report.driver.find_elements(By.CSS_SELECTOR, ".events .flight")
        assert ["roll call" in mark.text for mark in marks] == [True, False, True, True]
