"""What no verdict counts, from real motes: on the page, and in the periods that `load` calls complete."""

import re
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.formats.dates import Calendar
from frostline.formats.survey_file import read_survey
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.watch.watching import PROBE, Watched

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")]


def start_of(desk: Desk) -> datetime:
    return Calendar.of(read_survey(desk.survey)).start


def hand_over(desk: Desk, begins: datetime, rows: dict[int, float]) -> str:
    """Mote 0 is given these °C by minute, as a logger's file. Return the last reading."""
    payloads = (PROBE.pack([one] * 3, begins + timedelta(minutes=minute)) for minute, one in rows.items())
    return list(map(desk.awake()[0].offer, payloads))[-1]


def hourly(desk: Desk) -> list[tuple[float, bool]]:
    means = load(desk.folder / "drone").to_xarray("1h").sel(mote=0, depth_m=0).dropna("time")
    return list(zip(means.temperature_c.values, means.complete.values, strict=True))


def past_hour(desk: Desk) -> datetime:
    return (start_of(desk) + timedelta(hours=2)).replace(minute=0, second=0)


@pytest.mark.parametrize("mishap", ["none", "death", "wipe"])
def test_an_hour_whose_pending_rows_were_lost_with_their_mote_is_not_complete(desk: Desk, mishap) -> None:
    """They are from its middle, so that no end of the series betrays them."""
    reading = hand_over(desk, past_hour(desk), {0: -1, 40: -1, 50: -1})
    desk.until(5)
    assert (reading, "sealed") in desk.hosts[0].notices
    desk.fly()
    hand_over(desk, past_hour(desk), {10: 5, 20: 5, 30: 5})
    if mishap != "none":
        desk.kill(0)
    if mishap == "wipe":
        desk.wipe(0)
        desk.start(0)
    desk.until(6)
    desk.fly()
    assert set(load(desk.folder / "drone").hours.verdict[1:]) == {"complete"}
    assert hourly(desk) == [(2, True) if mishap == "none" else (-1, False)]


def test_a_sensor_without_a_clock_keeps_the_hours_before_its_motes_silence(desk: Desk) -> None:
    for hour in 3, 4.5, 6:
        desk.until(hour)
        desk.awake()[0].offer(PROBE.pack([hour] * 3))
        if hour == 4.5:
            desk.until(5.6)
            desk.fly()
    desk.until(8)
    desk.kill(0)
    desk.fly()
    assert hourly(desk) == [(3, True), (4.5, True), (6, False)]
    with pytest.warns(SurveyWarning, match="SILENT: motes 0 "):
        data = load(desk.folder / "drone")
    unchecked, silence = data.sources.query("mote == 0").itertuples()
    last_numbered = start_of(desk) + timedelta(hours=6)  # it follows the one before, so none lies between
    assert (silence.kind, silence[3]) == ("silent", last_numbered)
    assert (unchecked.kind, unchecked.until) == ("unchecked", last_numbered)  # since its visit
    assert re.search("had sealed by then. 3 0 1 ", Watched(desk.survey).words("hours"))
    assert list(data.hours.silent_sources[3:8]) == [0, 0, 0, 1, 1]
    assert re.search(r"Silent: from .*\(hour 6.00\) on", Watched(desk.survey).words("mote", mote=0))


def test_an_hour_of_which_the_logger_still_has_rows_is_not_complete(desk: Desk) -> None:
    hand_over(desk, past_hour(desk), dict.fromkeys(range(0, 90, 10), 1))
    desk.until(5)
    desk.fly()
    assert hourly(desk) == [(1, True), (1, False)]


def test_refusals_stand_beside_the_verdicts_and_leave_no_period_whole(desk: Desk) -> None:
    taken, offered = 0, 3_600
    desk.hosts[0].mote.state.store.room.pending_max //= 4  # since these rows take a quarter of the room
    for row in reversed(range(offered)):  # so that the series reaches the hour's end
        with suppress(Refused):
            hand_over(desk, past_hour(desk), {row / 60: 1})
            taken += 1
    assert 0 < taken < offered
    desk.until(4)
    desk.fly()
    with pytest.warns(SurveyWarning, match=f"REFUSED: motes 0 refused {offered - taken:,} readings"):
        data = load(desk.folder / "drone")
    assert list(data.sources.query("kind == 'refused'").readings) == [offered - taken]
    assert (data.hours.verdict[3], data.hours.refusing_sources[3]) == ("complete", 1)
    assert hourly(desk) == [(1, False)]

    watched = Watched(desk.survey)
    assert f"at risk {offered - taken:,} readings refused" in watched.words("header")
    assert f"Refused: {offered - taken:,} readings" in watched.words("mote", mote=0)
    assert "REFUSED: motes 0" in watched.words("hours")
    assert "1 refusing source" in watched.traces("hours")["heatmap"]["hovertext"][0][3]
    assert watched.metric("refused_readings") == offered - taken


def test_a_verdict_has_its_date_and_the_hours_before_the_first_flight_are_no_gap(desk: Desk) -> None:
    desk.until(6)
    desk.fly()
    watched = Watched(desk.survey)
    header = watched.words("header")
    assert "Before the first flight" in header and "Gap" not in header and "No sign of trouble" in header
    assert "(hour 0): before the first flight" in watched.words("hours")
    assert watched.metric("gap_epochs") == watched.metric("unwatched_epochs") == 1

    desk.kill(0, 1, 2, 3)
    desk.until(9)
    desk.fly()
    assert re.search(r"\(hours 1 to 2\): complete as of [^(]*\(hour 6.0", watched.words("hours"))
    assert "2 of 10 hours , 2 of them as of an earlier flight" in watched.words("header")
    data = load(desk.folder / "drone")
    assert list(data.hours.before_first_flight) == [True, *[False] * 9]
    assert list(data.hours.complete_as_of.dropna()) == [start_of(desk) + timedelta(hours=6)] * 2
    assert data.to_xarray().complete_as_of.notnull().values.tolist() == [False, True, True, *[False] * 7]


def test_a_first_flight_after_the_window_is_a_sign_of_trouble(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--window-hours", 6), is_met_at_once=False)
    desk.provision()
    desk.start(*range(6))
    desk.seal(0)
    desk.until(9.5)
    desk.fly()
    assert "at risk The first flight was late" in Watched(desk.survey).words("header")
