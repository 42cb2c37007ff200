"""Nothing is called well that is not, or of which nothing is known."""

import json
from types import SimpleNamespace

import pytest

from frostline.assessment import watcher
from frostline.drone.archive import open_archive
from frostline.drone.decode import Recovered
from frostline.formats.dates import Calendar
from frostline.formats.health import Battery
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.sites.camp import ONE, START, Camp, iso, table
from tests.support.watch.watching import SURVEY, Watched, record_flight, report

pytestmark = pytest.mark.slow


def clock_at(now_s):
    return SimpleNamespace(of=lambda _: SimpleNamespace(now_s=now_s))


@pytest.fixture
def desk(tmp_path, monkeypatch) -> Desk:
    """Its six motes have been met once, and have sealed a reading. The views read the desk's clock."""
    desk = Desk(tmp_path, monkeypatch, SIX, is_met_at_once=False)
    desk.provision()
    monkeypatch.setattr(watcher, "SurveyClock", clock_at(lambda: desk.now_s))
    desk.start(*range(6))
    desk.fly()
    desk.seal(0)
    return desk


def tone_of(page: Watched) -> str:
    return page.state()["panels"]["header"].partition('id="risks" class="')[2].partition('"')[0]


def badge_of(home) -> str:
    frostline("report", home)
    return (home / "report.html").read_text().partition('<span class="badge ')[2].partition("<")[0]


def test_good_news_is_dated_and_turns_grey_once_it_is_old(desk):
    home, page = desk.survey.parent, Watched(desk.survey)
    desk.fly()
    assert "at risk No sign of trouble as of 20" in page.words("header") and tone_of(page) == "fine"
    assert page.metric("sealing_stopped") == 0 and set(
        page.metric("pending_readings", by="cause").values()
    ) == {0}
    assert page.metric("known_as_of_seconds") == pytest.approx(desk.now_s, abs=60)
    assert badge_of(home).startswith("kept")

    desk.wait(1.6 * HOUR_S)
    assert "at risk Nothing is known since 20" in page.words("header") and tone_of(page) == "unknown"
    assert page.metric("sealing_stopped") is None and page.metric("pending_readings", by="cause") == {}
    assert badge_of(home).startswith('untested">Nothing is known since')
    status = frostline("status", home)
    assert status.exit_code == 0 and "at risk: Nothing is known since" in status.stdout


def test_an_archive_alone_is_never_green_since_it_cannot_tell_how_old_it_is(tmp_path):
    record_flight(
        tmp_path / "archive.sqlite", SURVEY, 1, {mote: report(mote, Battery()) for mote in range(6)}
    )
    page = Watched(tmp_path)
    assert "No sign of trouble as of hour 1.00" in page.words("header") and tone_of(page) == "unknown"
    assert page.metric("sealing_stopped") is None


@pytest.mark.parametrize("mishap", ["none", "half die", "half are cut off"])
def test_while_readings_wait_and_nothing_seals_no_view_is_content(desk, mishap):
    if mishap == "half die":
        desk.kill(3, 4, 5)
    desk.apart = {3, 4, 5} if mishap == "half are cut off" else set()
    desk.awake()[0].offer()
    desk.wait(5 * HOUR_S)
    is_stopped, page = mishap != "none", Watched(desk.survey)
    for options in (), ("--roll-call",):  # which cures neither
        assert desk.fly(*options).exit_code == is_stopped
        status = frostline("status", desk.survey.parent)
        assert status.exit_code == is_stopped and ("NOT SEALING" in status.stdout) == is_stopped
        assert page.metric("sealing_stopped") == is_stopped
    desk.wait(5 * HOUR_S)
    assert page.metric("sealing_stopped") == (is_stopped or None)


def test_a_roll_call_that_writes_the_dead_off_has_done_what_a_flight_can(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, ("--motes", 12, *SIX[2:]))
    desk.provision()
    desk.start(*range(12))
    desk.fly()
    desk.wait(600)
    desk.kill(*range(7, 12))
    reading = desk.awake()[0].offer()
    desk.wait(5 * HOUR_S)
    assert desk.facts()["not_sealing"] == [0]
    assert desk.fly("--roll-call").exit_code == 0
    desk.wait(3 * HOUR_S)
    assert (reading, "sealed") in desk.hosts[0].notices and desk.fly().exit_code == 0


def test_a_mote_that_is_behind_only_since_it_is_new_is_no_warning(desk):
    desk.kill(5)
    desk.wipe(5)
    desk.start(5)
    desk.wait(600)
    desk.fly()
    motes = Watched(desk.survey).watcher.view().motes
    assert [(one.visit, one.is_newly_met) for one in motes] == [("behind", True)] * 5 + [("behind", False)]


def test_a_source_that_the_only_flight_met_is_not_counted_as_silent(tmp_path):
    record_flight(
        tmp_path / "archive.sqlite", SURVEY, 0.2, {mote: report(mote, Battery()) for mote in range(4)}
    )
    [span] = Watched(tmp_path).watcher.view().spans
    assert span.silent_sources == 2


def test_a_time_is_the_same_minute_however_its_hour_was_rounded():
    calendar = Calendar(START)
    for second in range(0, 2 * HOUR_S, 7):
        minute = f"2025-08-01 {second // HOUR_S:02}:{second // 60 % 60:02}"
        assert calendar.when(round(second / HOUR_S, 5), "g").startswith(minute)


def test_with_a_site_file_the_metrics_have_each_boreholes_latest_corrected_values(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch)
    monkeypatch.setattr(watcher, "SurveyClock", clock_at(lambda: 25 * HOUR_S))
    camp.site.write_text(
        ONE
        + f"from = {iso(22)}\n[[borehole.deployment]]\nmote = 1\ndepths_m = [9]\n"
        + f"[[borehole.deployment]]\nmote = 2\ndepths_m = [0, 7]\nuntil = {iso(22)}\n"
        + '[[borehole.correction]]\nname = "ice bath"\noffset = 0.5\ndepths_m = [0]\n'
    )
    camp.submit(2, table("0,7", {21: "9,9"}))
    camp.submit(0, table("0,0.5,2", {22: "1,1,1", 24: "2,-127,-1"}))
    camp.submit(1, table("9", {23: -3}))
    camp.fly()
    page = Watched(camp.folder)
    assert page.metric("ground_temperature_celsius", by="depth_m") == {"0": 2.5, "2": -1, "9": -3}
    assert page.metric("ground_temperature_celsius", by="name").keys() == {"Ridge"}
    assert page.metric("ground_temperature_age_seconds", by="mote") == {"0": HOUR_S, "1": 2 * HOUR_S}
    assert page.metric("lacking_records", by="station") == {"Ridge": 1}
    assert (
        json.loads(frostline("status", camp.folder, "--json").stdout)["risks"]["site_gaps"]
        == "Ridge lacks 1 record"
    )


def test_a_mote_that_the_drone_found_full_is_named_until_a_flight_finds_room(desk):
    desk.apart, page = {1}, Watched(desk.survey)
    for _ in range(2):  # an upload leaves room for an hour's usual readings
        desk.wait(1.1 * HOUR_S)
        with pytest.raises(Refused):
            while True:
                desk.awake()[1].offer(b"\xab" * 64)
    desk.fly()
    assert "1 mote had a full flash" in page.words("header") and "flash of mote 1 " in page.words("header")
    desk.fly()
    assert "full" not in page.metric("at_risk", by="risk")


@pytest.mark.parametrize(("sealed_at", "is_stopped"), [(12.1, True), (12.9, False), (40, True)])
def test_only_a_seal_of_the_last_three_hours_shows_that_the_mesh_seals(tmp_path, sealed_at, is_stopped):
    path, reports = (
        tmp_path / "archive.sqlite",
        {mote: report(mote, Battery(), not mote) for mote in range(6)},
    )
    record_flight(path, SURVEY, 15.5, reports, readings=[(sealed_at, 1, b"")])
    with open_archive(path, create=True) as archive, archive.saving():
        archive.add_readings([Recovered("0-1", 0, 12.2 * HOUR_S, bytes(64), "pending", "")])
    assert frostline("status", path).exit_code == is_stopped
