"""What `status`, the page and the metrics say of a survey that has an office."""

import json
import re
import threading
from contextlib import closing
from pathlib import Path

import pytest

from frostline.assessment import watcher
from frostline.drone.archive.office_file import office_file_of
from frostline.formats import uplink
from frostline.formats.survey import HOUR_S
from frostline.office.core import Office
from frostline.office.service import Service
from frostline.office.store import Store, begin_archive
from frostline.sites.site_file import read_site
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.live_page import visiting
from tests.support.office_rig import Hook, OfficeRig
from tests.support.report.browser import DESK_PX
from tests.support.uploads import batch, news, signed, upload
from tests.support.watch.watching import Watched, record_flight, serving

ALL, LEFT = range(24), range(14)
SITE = """
[[sensor]]
name = "<i>Crack</i>"
every = "1h"
field = [{ name = "width", unit = "mm" }]
deployment = [{ mote = 5 }]
"""


@pytest.fixture
def office(tmp_path):
    with OfficeRig(tmp_path, hours_ago=10) as office:
        yield office


def play(office, rounds, ticks_until=10.0, **how):
    """The office's own code, on a made-up clock. `rounds` has the motes that are heard at each hour."""
    begin_archive(office.archive, office.survey)
    office.gateway(0)
    with closing(Store(office.archive, office.survey)) as store:
        service = Service(Office(office.survey, store.memory()), store, lambda: now_s, lambda: [0])
        now_s = max(service.office.memory.at_s, 0)

        def tick_until(hour):
            nonlocal now_s
            while now_s < hour * HOUR_S - 100:  # as the daemon does, which would otherwise seem paused
                now_s += 100
                service.tick()
            now_s = hour * HOUR_S

        for hour, heard in rounds.items():
            tick_until(hour)
            readings = [office.profile(mote, now_s - 600, hour, -mote, None) for mote in heard]
            service.take(0, upload(0, news(now_s, heard, **how), batch(office.survey, readings)))
        tick_until(ticks_until)
        service._saved_real_s = 0
        service.tick()


def status_of(office):
    shown = frostline("status", office.folder)
    return shown.exit_code, shown.stdout, json.loads(frostline("status", office.folder, "--json").stdout)


def test_a_sound_mesh_is_shown_as_such_with_its_newest_values_and_no_flight(office):
    play(office, {9.3: ALL, 9.8: ALL})
    code, said, facts = status_of(office)
    assert code == 0 and "48 readings, and no flight yet" in said and "No sign of trouble as of" in said
    assert "motes: 24 heard; sealing: yes" in said and "0.4 hours old: 0 m: 9.8 °C" in said
    assert facts["office"]["motes"][7] == {"mote": 7, "state": "heard", "heard_at": pytest.approx(9.8)}
    assert "complete" not in facts["hours"]
    page = Watched(office.folder)
    assert page.metric("sealing_stopped") == 0 and page.metric("gateway_heard", "mote") == {"0": 1}
    assert page.metric("mote_heard_age_seconds", "mote")["7"] == pytest.approx(720, abs=120)
    assert page.metric("ground_temperature_celsius", "depth_m")["0"] == 9.8
    assert page.metric("pending_readings", "cause") == {}  # of which no gateway tells
    assert "48 readings from 24 motes" in page.words("header") and "Sealing yes" in page.words("office")


def test_the_guide_lists_exactly_the_metrics_that_an_office_adds(office):
    def served():
        return set(re.findall(r"# TYPE frostline_(\w+)", Watched(office.folder).client.get("/metrics").text))

    play(office, {9.8: ALL})
    guide = (Path(__file__).parents[2] / "docs/gateway.md").read_text().partition("| metric |")[2]
    cells = re.findall(r"^\| (`.*?) \|", guide.partition("\n\n")[0], re.MULTILINE)
    with_an_office = served() - {"known_as_of_seconds", "sealing_stopped"}  # which a flight gives too
    office_file_of(office.archive).unlink()
    assert {name for cell in cells for name in re.findall(r"`(\w+)", cell)} == with_an_office - served()


def test_a_landslide_is_one_line_until_the_motes_are_heard_again(office):
    play(office, {8: ALL, 8.5: LEFT, 9: LEFT, 9.5: LEFT}, 9.9)
    code, said, facts = status_of(office)
    [line] = [line for line in said.splitlines() if line.startswith("SILENT")]
    assert code == 1 and "10 motes, last heard at" in line and line.endswith(", ".join(map(str, ALL[14:])))
    assert facts["office"]["silences"] == [{"motes": list(ALL[14:]), "heard_at": 8}]
    page = Watched(office.folder)
    assert page.metric("office_motes", "state") == {"heard": 14, "silent": 10, "unknown": 0}
    assert "10 motes are silent" in page.words("header")
    play(office, {9.95: ALL})
    assert status_of(office)[0] == 0 and "10 motes have been heard again" in page.words("office")


def test_motes_that_a_later_flight_has_found_silent_are_no_longer_the_offices_alarm(office):
    play(office, {8: ALL, 8.5: LEFT, 9: LEFT, 9.5: LEFT})
    record_flight(office.archive, office.survey, 9.6, {})
    assert "silent" not in status_of(office)[2]["risks"]


def test_a_mesh_that_does_not_seal_calls_for_a_flight(office):
    play(office, {9: ALL, 9.5: ALL}, state=uplink.NOT_SEALED)
    code, said, _ = status_of(office)
    assert code == 1 and "NOT SEALING" in said and "next flight: now" in said
    assert Watched(office.folder).metric("sealing_stopped") == 1


@pytest.mark.parametrize(("ticks_until", "line"), [(10, "NOT HEARD: gateway 0"), (6, "OFFICE STOPPED")])
def test_nothing_is_called_well_once_the_gateway_or_the_office_is_down(office, ticks_until, line):
    play(office, {5.5: ALL, 6: ALL}, ticks_until)
    code, said, facts = status_of(office)
    assert code == 1 and line in said and "24 unknown; sealing: not known" in said
    assert "No sign of trouble" not in said and facts["known_as_of"] == 6
    page = Watched(office.folder)
    assert page.metric("sealing_stopped") is None and page.metric("mote_silent", "mote") == {}


def test_an_office_that_is_given_up_raises_no_alarm_once_its_gateways_are_withdrawn(office):
    play(office, {5.5: ALL, 6: ALL}, 6)
    frostline("office", "withdraw", office.folder, 0)
    code, said, _ = status_of(office)
    assert code == 0 and "48 readings" in said and "No sign of trouble" not in said


def test_a_slow_reading_of_the_offices_readings_holds_up_no_alarm(office, monkeypatch):
    play(office, {8: ALL})
    monkeypatch.setattr(watcher, "_QUICK_READ_S", 0)
    page, may_read, real = Watched(office.folder), threading.Event(), watcher.ArchiveView
    assert page.metric("archived_readings") == 24
    monkeypatch.setattr(watcher, "ArchiveView", lambda *given: may_read.wait(60) and real(*given))
    play(office, {8.5: LEFT, 9: LEFT, 9.5: LEFT})
    assert page.metric("office_motes", "state")["silent"] == 10 and page.metric("archived_readings") == 24
    may_read.set()
    wait_until(lambda: page.metric("archived_readings") == 24 + 3 * 14, "the new readings are shown")


def test_rounds_that_say_nothing_of_seals_are_not_called_well(office):
    play(office, {9.3: ALL, 9.8: ALL}, state=uplink.UNDECIDED)
    assert "at risk: It is not known whether the mesh seals" in status_of(office)[1]


@pytest.mark.long
def test_a_browser_shows_a_value_a_landslide_and_a_lost_gateway_as_they_happen(tmp_path):
    with OfficeRig(tmp_path, hours_ago=1, speed=900) as office, Hook() as hook:
        places = "".join(f"{mote},{mote % 6 * 50},{mote // 6 * 50},<b>M{mote}</b>\n" for mote in ALL)
        (tmp_path / "motes.csv").write_text(f"id,x,y,name\n{places}")
        (tmp_path / "site.toml").write_text(SITE)
        gateway = office.start("--webhook", hook.url).gateway(0)

        def hear_until(heard, selector, words):
            def is_shown():
                gateway.send(news(office.now_s(), heard))
                return any(words in text for text in page.texts(selector))

            wait_until(is_shown, f"the page shows {words}")

        with serving(tmp_path) as (address, _), visiting(address, DESK_PX) as page:
            crack, at_s = read_site(tmp_path / "site.toml")["<i>Crack</i>"], office.now_s()
            [payload] = crack.pack({"width": 12.5}, office.time_of(at_s))
            gateway.send(readings=[signed(office.survey, 5, at_s, payload)])
            hear_until(ALL, "#newest td", "<i>Crack</i>, on mote 5 (<b>M5</b>) width: 12.5 mm")
            hear_until(ALL, "#legend", "heard 24")
            hear_until(LEFT, "#risks .headline", "10 motes are silent")
            hear_until(LEFT, "#events td", "10 motes have fallen silent")
            hear_until(LEFT, "#legend", "silent 10")
            assert not page.texts("#newest i, #events b")
            page.shows("#gateways td", "not heard")
            page.shows_on_the_map("unknown 24")
        [alarm] = [one for one in hook.posted if one["kind"] == "silent_region"]
        assert alarm["motes"] == list(ALL[14:]) and alarm["names"][0] == "<b>M14</b>"
        wait_until(lambda: hook.posted[-1]["kind"] == "gateway_unheard", "that alarm comes too")
