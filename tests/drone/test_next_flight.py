"""By when the drone must fly again."""

from dataclasses import replace
from math import inf
from pathlib import Path

import pytest

from frostline.drone.coverage import Cover, CoverChain
from frostline.drone.next_flight import HoldingTime, NextFlight, next_flight
from frostline.formats.survey import HOUR_S
from tests.support.commands import frostline
from tests.support.small_mesh import SURVEY

FULL_SIZE = replace(SURVEY, deployed=3_000, readings_per_hour=800)


def due(now: float, *flights: tuple[float, ...]) -> NextFlight:
    covers = [Cover(*(round(hours * HOUR_S) if hours < inf else inf for hours in one)) for one in flights]
    return next_flight(FULL_SIZE, CoverChain(covers), now * HOUR_S)


@pytest.mark.parametrize(
    ("flights", "due_at"),
    [
        ([], 48),
        ([(12, 0)], 60),
        ([(12, 0, 0.05)], 60),  # a round was under way, and the next flight within a window has it
        ([(12, 0), (24, inf)], 60),  # it heard no quorum
        ([(12, 0), (24, 20)], 60),  # its quorum had rebooted since the flight before
        ([(12, 0), (24, 10)], 72),  # or before that flight
        ([(12, 0), (200, 110)], 248),  # the gap is past mending
        ([(12, 0), (200, inf)], 60),
    ],
)
def test_only_a_flight_that_is_sure_of_its_window_puts_the_next_off(flights: list, due_at: float) -> None:
    assert due(200, *flights).due_at == due_at


def test_the_promise_is_told_apart_from_the_room_on_flash() -> None:
    assert HoldingTime.of(FULL_SIZE) == (48, 830)
    assert "promised to hold 2 days (48 hours)" in HoldingTime.of(FULL_SIZE).describe()
    assert "about 34.5 days (830 hours), which is not promised" in HoldingTime.of(FULL_SIZE).describe()
    assert "no room to spare" in HoldingTime.of(replace(FULL_SIZE, window_hours=830)).describe()
    early, late, too_late = (due(now, (12, 0)).describe() for now in (20, 60.01, 843))
    assert early.startswith("by hour 60, in 40 hours")
    assert late.startswith("OVERDUE since hour 60")
    assert all("until about hour 842, but that is no promise" in one for one in (early, late))
    assert "may have lasted only until about hour 842" in too_late


@pytest.mark.parametrize(("window_hours", "is_told"), [(48, False), (776, False), (777, True), (788, True)])
def test_a_survey_whose_flash_cannot_spare_twelve_hours_is_told(
    tmp_path: Path, window_hours: int, is_told: bool
) -> None:
    size = "--motes", 300, "--readings-per-hour", 80, "--window-hours", window_hours
    assert ("A window of 776 hours or less" in frostline("survey", "new", tmp_path, *size).stderr) == is_told


def test_a_real_survey_gets_a_date() -> None:
    survey = replace(FULL_SIZE, start_unix_s=1_693_526_400)  # 1 September 2023
    assert next_flight(survey, CoverChain([]), 0).due_utc == "2023-09-03T00:00Z"
    assert next_flight(replace(survey, clock_speed=60), CoverChain([]), 0).due_utc == "2023-09-01T00:48Z"
