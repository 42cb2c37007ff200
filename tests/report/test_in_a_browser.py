"""The page as a person meets it, with a real mouse and real keys."""

from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Keys

from frostline.drone.archive import open_archive
from frostline.report.run_report import RunReport
from tests.support.commands import frostline
from tests.support.report.browser import DESK_PX, PHONE_PX, Page, opened
from tests.support.report.runs import FROZEN, MOTES, SLID, simulate
from tests.support.stub_motes import write_toy

pytestmark = pytest.mark.slow


def drag_slider(page: Page, start: float, end: float) -> None:
    """From one share of its length to another."""
    slider, hand = page["slider"], ActionChains(page.driver, duration=20)
    length_px = slider.size["width"] - 16
    hand.move_to_element_with_offset(slider, round((start - 0.5) * length_px), 0).click_and_hold()
    hand.move_by_offset(round((end - start) * length_px), 0).release().perform()


@pytest.mark.parametrize("width_px", [DESK_PX, PHONE_PX])
def test_the_slider_goes_back_to_before_the_landslide(landslide: RunReport, width_px: int) -> None:
    with opened(landslide.record.path / "report.html", width_px) as page:
        assert page["hour"].text == "Hour 4"
        assert page.legend()["dead"] == SLID
        assert page.overflow_px() == 0
        after, place = page.picture(), page["slider"].location

        drag_slider(page, 1, 0.5)
        waiting = {row.mote for row in landslide.record.ledger if row.reading and row.at <= 2 < row.sealed_at}
        sealed = sum(row.sealed_at <= 2 for row in landslide.record.ledger)
        assert page["hour"].text == "Hour 2"
        assert page["caption"].text.startswith(f"{sealed} readings sealed")
        assert (page.legend()["dead"], page.legend()["pending"]) == (0, len(waiting))
        assert sum(page.legend().values()) == MOTES
        assert page.picture() != after
        assert page["slider"].location == place

        page["slider"].send_keys(Keys.LEFT)
        assert (page["hour"].text, page.legend()["down"]) == ("Hour 1", FROZEN)

        page.press("flight")
        assert page["hour"].text == "Hour 2.6"
        assert page.legend()["pulled"] == len(landslide.record.flights[0].current)

        page.press("State")
        page.press("Play")
        page.wait_for("hour", "Hour 4")
        assert page.picture() == after


def test_layers_zoom_and_asking_about_a_mote(landslide: RunReport) -> None:
    with opened(landslide.record.path / "report.html") as page:
        pictures = set()
        for button in ("State", "Sealed", "Energy", "Battery", "Drone", "+"):
            page.press(button)
            pictures.add(page.picture())
        hand = ActionChains(page.driver, duration=20)
        hand.drag_and_drop_by_offset(page["map"], 60, 60).perform()
        assert len(pictures | {page.picture()}) == 7

        page.press("−")
        for offset_px in range(0, 200, 10):
            hand.move_to_element_with_offset(page["map"], offset_px, 0).perform()
            if page["probe"].text:
                break
        head, *lines = page["probe"].text.splitlines()
        mote = int(head.split()[1])
        assert f"Energy: {landslide.energy.hourly_mj[3, mote]:.0f} mJ" in lines


def test_whom_a_flight_of_ones_own_pulled(run: Path) -> None:
    frostline("fly", run)
    with open_archive(run / "drone" / "archive.sqlite") as archive:
        pulled = sum(row.state == "current" for row in archive.motes())
    with opened(RunReport(run, quick=True).write()) as page:
        page.press("Archive")
        assert 0 < page.legend()["pulled"] == pulled < MOTES - SLID


def test_a_run_with_nothing_in_it(tmp_path: Path) -> None:
    run = simulate(tmp_path, hours=0.001, basin={"motes": 1}, fault=[], flight=[])
    with opened(RunReport(run).write(), PHONE_PX) as page:
        drag_slider(page, 1, 0)
        assert page.legend() == {"nothing to seal": 1}


def test_the_map_has_north_and_gives_a_motes_name_and_degrees(tmp_path: Path) -> None:
    layout = (
        "name,lon,lat\nA,-70.001,-33.001\nB,-70.001,-33\nHEF-1,-70.0005,-33.0005\nD,-70,-33\nE,-70,-33.001\n"
    )
    (tmp_path / "site.csv").write_text(layout)
    frostline("sim", write_toy(tmp_path, basin={"layout": "site.csv"}, hours=1), "--out", tmp_path / "run")
    frostline("report", tmp_path / "run")
    with opened(tmp_path / "run" / "report.html") as page:
        page.driver.execute_script("arguments[0].scrollIntoView()", page["map"])
        ActionChains(page.driver).move_to_element(page["map"]).perform()
        assert page["probe"].text.splitlines()[:2] == ["Mote 2 (HEF-1)", "33.00050° S, 70.00050° W"]
        arrow = "return [...arguments[0].getContext('2d').getImageData(20, 34, 1, 1).data]"
        assert page.driver.execute_script(arrow, page["map"]) == [0x1C, 0x27, 0x33, 0xFF]


def test_the_auditors_margins_are_folded_away(landslide: RunReport) -> None:
    margin = landslide.findings[0].margin
    with opened(landslide.record.path / "report.html", PHONE_PX) as page:
        assert "came home" in page["home"].text
        assert margin not in page["promises"].text
        page["margins"].click()
        assert margin in page["promises"].text
        assert page.overflow_px() == 0
