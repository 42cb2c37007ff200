"""The page of real daemons with a gateway, between flights, in a browser."""

import signal
from datetime import UTC, datetime

import pytest
from selenium.webdriver.common.keys import Keys

from frostline.csv_files import rows_of
from frostline.device.clock import SurveyClock
from frostline.formats.survey_file import read_survey
from frostline.sites.site_file import read_site
from tests.support.bench import GatewayBench, wait_until
from tests.support.commands import PROGRAM, frostline
from tests.support.live_page import visiting
from tests.support.office_rig import Program
from tests.support.report.browser import DESK_PX, PHONE_PX
from tests.support.sites.camp import ONE, Camp, table
from tests.support.watch.watching import Watched, serving

pytestmark = pytest.mark.long

SITE = """
[[sensor]]
name = "Crack"
every = "10min"
field = [{ name = "width", unit = "mm", error_codes = [-9999] }]
deployment = [{ mote = 2 }]
"""


def test_a_gap_a_broken_sensor_and_a_stopped_logger_are_shown_with_no_flight(tmp_path):
    with GatewayBench(tmp_path, speed=240) as bench, Program(tmp_path, "office") as office:
        home, survey = bench.survey.parent, read_survey(bench.survey)
        (home / "site.toml").write_text(SITE)
        crack = read_site(home / "site.toml")["Crack"]
        frostline("office", "admit", home, 0, "--url", f"https://127.0.0.1:{office.port}")
        office.command = [PROGRAM, "office", "run", home, "--listen", f"127.0.0.1:{office.port}"]
        office.start()
        bench.start(*range(6))
        frostline("fly", home, "--radio", bench.radio)
        flown_s = survey.start_unix_s + int(SurveyClock.of(survey).now_s())

        def log(slot: int, width: float) -> None:
            time_s = flown_s + 600 * slot
            wait_until(lambda: survey.start_unix_s + SurveyClock.of(survey).now_s() > time_s, "it is due")
            bench.sensor(2).submit(*crack.pack({"width": width}, datetime.fromtimestamp(time_s, UTC)))

        for slot, width in {0: 1, 1: 1, 9: 1, 10: -9999, 11: -9999}.items():
            log(slot, width)
        with serving(home) as (address, _), visiting(address, PHONE_PX) as page:
            page.shows("#risks.trouble", "Crack lacks (at least )?7 records")
            page.shows("#risks.trouble", r"Crack \(width\) have only error codes")
            page.shows("#risks.trouble", "1 logger stopped")
            page.shows("#site-panel td", "at least 7 in 1 gap")
            assert page.driver.find_element("css selector", "#gateways th").is_displayed()
        said = frostline("status", home).stdout
        assert "1 logger stopped" in said and "Crack lacks at least 7 records" in said
        assert Watched(home).metric("lacking_records", "station") == {"Crack": 7}
        frostline("report", home)
        assert "at least 7 in 1 gap" in (home / "report.html").read_text()
        frostline("export", home, "--out", tmp_path / "out")
        assert [row["records"] for row in rows_of(tmp_path / "out/site/gaps.csv")] == ["7", "2"]


def test_the_keys_keep_the_time_and_a_server_that_hangs_is_noticed(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    camp.submit(0, table("0,0.5,2", {0: "1,,3", 1: "1,2,3", 2: "1,2,3", 3: "1,2,3"}))
    camp.fly()
    with serving(tmp_path) as (address, server), visiting(address, DESK_PX) as page:
        page.shows("#station-figure text", "°C")
        page["station-figure"].send_keys(Keys.ARROW_RIGHT * 3)
        page.shows(".readout", "2025-08-01 02:00")
        page["station-figure"].send_keys(Keys.ARROW_DOWN)
        page.shows(".readout", "0.5 m")
        assert any("2025-08-01 02:00" in text for text in page.texts(".readout"))
        server.send_signal(signal.SIGSTOP)
        page.shows("#trouble", "has not answered yet")
        server.send_signal(signal.SIGCONT)
        wait_until(lambda: page.texts("#trouble") == [""], "the warning ends")
