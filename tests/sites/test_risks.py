"""The page, the report, `status` and the metrics give one answer to whether all is well."""

import json
from itertools import groupby
from threading import Thread
from types import SimpleNamespace

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By
from werkzeug.serving import make_server

from frostline.assessment import watcher
from frostline.formats.health import Link
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.live_page import visiting
from tests.support.report.browser import PHONE_PX, chromium
from tests.support.sites.camp import ONE, Camp, iso, table
from tests.support.watch.watching import Watched, serving

ROWS = dict.fromkeys(range(20, 25), 1)
OF_ANY = ["", "missing", "refused", "cut_off", "overdue", "no_quorum"]
STATES = [(risk, False) for risk in OF_ANY] + [
    (risk, True) for risk in (*OF_ANY, "site_stopped", "site_no_data", "site_unread", "site_file")
]


def other(number: int) -> str:
    return ONE.replace("Ridge", f"B{number}")


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    camp = Camp(tmp_path, monkeypatch, (0, 0.5, 2))
    camp.now, camp.links = 26, [Link(0, 90, 90)]
    monkeypatch.setattr(watcher.SurveyClock, "of", lambda _: SimpleNamespace(now_s=lambda: 3_600 * camp.now))
    camp.fly(0.01)
    return camp


@pytest.fixture(scope="module")
def browser():
    with chromium(PHONE_PX) as driver:
        yield driver


def bring_about(camp: Camp, risk: str, has_a_site: bool) -> None:
    if has_a_site:
        camp.site.write_text(ONE)
    camp.submit(0, table("0", {19: 1}), site=has_a_site, hour=19)
    camp.has_refused = risk == "refused"
    if risk != "site_stopped":
        camp.submit(0, table("0", ROWS), site=has_a_site)
    if risk == "site_unread":
        camp.take(0, b"no record")
    camp.fly(lost=[2] * (risk == "missing"), silent={"cut_off": [5], "no_quorum": range(1, 6)}.get(risk, ()))
    camp.now = 99 if risk == "overdue" else 26
    if more := {"site_no_data": other(0), "site_file": "[slip"}.get(risk):
        camp.site.write_text(ONE + more)


@pytest.mark.slow
@pytest.mark.parametrize(("risk", "has_a_site"), STATES)
def test_in_a_browser_each_state_has_one_answer(camp, browser, risk, has_a_site):
    bring_about(camp, risk, has_a_site)
    risks = json.loads(frostline("status", camp.folder, "--json").stdout)["risks"]
    assert risk in risks if risk else not risks, risks
    assert Watched(camp.folder).metric("at_risk", by="risk").keys() == risks.keys()
    headline = next(iter(risks.values()), "No sign of trouble")
    frostline("report", camp.folder)
    browser.get((camp.folder / "report.html").as_uri())
    badge = browser.find_element(By.CSS_SELECTOR, "header .badge")
    assert headline in badge.text and ("kept" in badge.get_attribute("class")) == (not risk)
    assert f"What is at risk {headline}" in Watched(camp.folder).words("header")


@pytest.mark.slow
@pytest.mark.parametrize(("risk", "has_a_site"), STATES)
def test_in_a_browser_the_live_page_has_that_answer_too(camp, browser, risk, has_a_site):
    bring_about(camp, risk, has_a_site)
    risks = json.loads(frostline("status", camp.folder, "--json").stdout)["risks"]
    headline = next(iter(risks.values()), "No sign of trouble")
    with make_server("127.0.0.1", 0, Watched(camp.folder).client.application, threaded=True) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            browser.get(f"http://127.0.0.1:{server.port}/")
            wait_until(lambda: headline in browser.find_element(By.TAG_NAME, "body").text, headline)
            assert ("No sign of trouble" in browser.find_element(By.TAG_NAME, "body").text) == (not risk)
        finally:
            browser.get("about:blank")
            server.shutdown()


@pytest.mark.slow
def test_in_a_browser_on_a_phone_gaps_read_as_gaps(camp):
    camp.site.write_text(ONE)
    camp.submit(0, table("0", ROWS))
    camp.fly(lost=[0, 2])
    with serving(camp.folder) as (address, _), visiting(address, PHONE_PX) as page:
        page.shows("body", "Before the first record")
        cell = page.driver.find_element(By.XPATH, "//td[text()='not known']")
        label = page.driver.execute_script("return getComputedStyle(arguments[0], '::before').content", cell)
        assert label == '"Records lacking"'


def test_before_a_flight_the_report_is_not_green(camp):
    (camp.folder / "drone/archive.sqlite").unlink()
    for path in (camp.folder / "drone").iterdir():
        path.unlink()
    (camp.folder / "drone").rmdir()
    frostline("report", camp.folder)
    assert 'untested">Not known until a flight' in (camp.folder / "report.html").read_text()


def test_a_stopped_logger_is_named_however_far_down_the_site_file_it_is(camp):
    planned = (other(number) + f"from = {iso(99)}\n" for number in range(50))
    bring_about(camp, "site_stopped", True)
    camp.site.write_text("".join(planned) + ONE)
    assert "What is at risk 1 logger stopped" in Watched(camp.folder).words("header")


def test_rows_that_were_lost_before_the_first_may_be_a_gap(camp):
    camp.site.write_text(ONE)
    camp.submit(0, table("0", ROWS))
    camp.fly(lost=[0, 1])
    assert "Before the first record" in Watched(camp.folder).words("station")
    assert "may be lacking" in camp.export() and camp.gaps() == [(22, 22, 0, "missing")]


def test_a_series_that_was_made_whole_says_so(camp):
    camp.site.write_text(ONE)
    for _ in range(2):
        camp.submit(0, table("0", ROWS), "--again")
    camp.fly(lost=[2])
    assert "no borehole or sensor of the site file has a gap" in Watched(camp.folder).words("header")


@pytest.mark.slow
def test_beside_the_others_none_is_passed_over_or_passes_for_another(camp):
    camp.site.write_text(ONE.replace("mote = 0", "mote = 1") + "".join(map(other, range(14))))
    for number in range(14):
        camp.submit(0, table("0", ROWS), "--for", f"B{number}")
    camp.fly()
    page = Watched(camp.folder)
    words = page.words("site", beside=0)
    assert "Nothing of it has come home" in words and "colours: B12, B13." in words
    assert "no gap" not in page.words("station", beside=0)
    assert "Mote 0" in page.words("station", mote=0) and "Mote 1" in page.words("station", mote=1)


@pytest.mark.slow
def test_in_a_browser_the_keyboard_reads_every_depth(camp):
    depths = list(range(12))
    camp.site.write_text(ONE.replace("[0, 0.5, 2]", str(depths)))
    camp.submit(0, table(cells := ",".join(map(str, depths)), {23: cells, 24: cells}))
    camp.fly()
    with serving(camp.folder) as (address, _), visiting(address, PHONE_PX) as page:
        page.shows("#station-figure .ytitle", "°C")
        read = set()
        for _ in depths:
            page.driver.find_element(By.ID, "station-figure").send_keys(Keys.ARROW_DOWN)
            words = page.driver.find_element(By.CSS_SELECTOR, "#site .readout").text
            read.add((words.split()[0], words.split("°C: ")[1].split()[0]))
        assert read == {(str(depth), str(depth)) for depth in depths}


@pytest.mark.slow
@pytest.mark.parametrize("jitter", [0, 1 / 15])
def test_no_curve_is_drawn_across_holes_that_follow_each_other(camp, jitter):
    lacking = 6, 7, 9, 11, 12, 14, 16, 17
    camp.submit(
        0, table("0", {hour + hour % 2 * jitter: 1 for hour in range(24) if hour not in lacking}), site=False
    )
    camp.fly()
    curve = Watched(camp.folder).traces("temperatures", mote=0)["0 m"]["y"]
    assert [len(list(run)) for value, run in groupby(curve) if value] == [6, 1, 1, 1, 1, 6]


def test_a_boreholes_second_logger_that_never_gave_a_row_is_warned_of(camp):
    bring_about(camp, "", True)
    camp.site.write_text(ONE + "[[borehole.deployment]]\nmote = 1\ndepths_m = [9]")
    assert "No data from 1 logger" in frostline("status", camp.folder).stdout and "GAPS" in camp.export()


def test_rows_with_no_good_value_are_no_sign_of_life(camp):
    camp.site.write_text(ONE + "[[borehole.deployment]]\nmote = 1\ndepths_m = [9]")
    camp.submit(0, table("0", {20.5: 1, 21.5: -9999, 22.5: -9999, 23.5: -9999}))
    camp.submit(1, table("9", {-24 * 365 * 25: 1}))
    camp.fly()
    assert Watched(camp.folder).metric("at_risk", by="risk").keys() == {"site_stopped", "site_no_data"}


def test_a_borehole_is_compared_only_at_depths_that_it_still_has(camp):
    bring_about(camp, "", True)
    heave = '[[borehole.correction]]\nname = "heave"\ndepths_m = [0.5]\ntrue_depths_m = [0.4]\n'
    camp.site.write_text(ONE + heave + other(0))
    assert "Beside the others at 0 m 2 m" in Watched(camp.folder).words("site")


@pytest.mark.parametrize(
    ("last_hour", "silent", "has_stopped"), [(23, [0], False), (23, [], True), (20, [0], True)]
)
def test_rows_that_may_wait_for_their_seals_off_the_route_are_no_stop(camp, last_hour, silent, has_stopped):
    camp.site.write_text(ONE)
    camp.submit(0, table("0", dict.fromkeys(range(19, last_hour + 1), 1)), hour=last_hour)
    camp.fly(25.5, silent=silent)
    assert ("site_stopped" in Watched(camp.folder).metric("at_risk", by="risk")) == has_stopped
