"""What the gateways' readings show between flights: no view and no mean hides it."""

import json
import warnings
from contextlib import closing
from math import isnan

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.formats import numbers
from frostline.formats.health import Battery
from frostline.formats.survey import HOUR_S
from frostline.office.core import Office
from frostline.office.service import Service
from frostline.office.store import Store, begin_archive
from frostline.sites.site_file import read_site
from tests.support.commands import frostline
from tests.support.office_rig import OfficeRig
from tests.support.uploads import batch, news, signed, upload
from tests.support.watch.watching import Watched, record_flight, report

pytestmark = pytest.mark.slow

SITE = """
[[sensor]]
name = "Crack"
every = "10min"
field = [{ name = "width", unit = "mm", error_codes = [-9999] }, { name = "tilt", unit = "mm" }]
deployment = [{ mote = 5 }]
"""
MINUTES = range(60, 590, 10)


@pytest.fixture
def office(tmp_path):
    with OfficeRig(tmp_path, hours_ago=10) as office:
        (office.folder / "site.toml").write_text(SITE)
        yield office


def relay(
    office, minutes=MINUTES, missed=(), restarts=(), refused=(), broken=(), heard=lambda _: range(24)
) -> None:
    """Mote 5 takes a record at each of these minutes of the survey, and a round hears all motes each 30."""
    station, readings, number = read_site(office.folder / "site.toml")["Crack"], {}, numbers.BASE_STEP
    for minute in sorted(minutes):
        number += (5 * numbers.BASE_STEP << 16) - number % numbers.BASE_STEP if minute in restarts else 0
        values = {"width": -9999 if minute in broken else 1, "tilt": 2}
        [payload] = station.pack(values, office.time_of(60 * minute))
        salt = numbers.salt_of(number, minute in refused)
        readings[minute], number = signed(office.survey, 5, 60 * minute, payload, salt), number + 1
    begin_archive(office.archive, office.survey)
    office.gateway(0)
    with closing(Store(office.archive, office.survey)) as store:
        service = Service(Office(office.survey, store.memory()), store, lambda: now_s, lambda: [0])
        for now_s in range(0, 10 * HOUR_S + 1, 120):
            if now_s % 1_800 == 1_440 and heard(now_s):
                due = [
                    readings.pop(minute)
                    for minute in list(readings)
                    if 60 * minute <= now_s and minute not in missed
                ]
                service.take(
                    0, upload(0, news(now_s, heard(now_s)), *[batch(office.survey, due)] if due else ())
                )
            service.tick()
        service._saved_real_s = 0
        service.tick()


def seen(office) -> tuple[dict, float | None, str]:
    """The risks, the count of lacking records and the page's row, on which all views must agree."""
    risks, page = (
        json.loads(frostline("status", office.folder, "--json").stdout)["risks"],
        Watched(office.folder),
    )
    assert page.metric("at_risk", "risk").keys() == risks.keys()
    assert ("No sign of trouble" in page.words("header")) == (not risks)
    return risks, page.metric("lacking_records", "station").get("Crack"), page.words("site")


def hours_with_no_mean(office) -> set[float]:
    """The survey's minute at which each begins, of those that lie well inside the series."""
    warnings.simplefilter("ignore", SurveyWarning)
    means = load(office.folder).site.means("Crack", "1h")["width"]
    minutes = {(time - office.time_of(0)).total_seconds() / 60: mean for time, mean in means.items()}
    return {first for first, mean in minutes.items() if 120 <= first < 480 and isnan(mean)}


def test_a_sound_logger_lacks_nothing_and_has_its_means(office):
    relay(office)
    risks, lacking, row = seen(office)
    assert (risks, lacking, hours_with_no_mean(office)) == ({}, 0, set()) and " none " in row


def test_a_logger_that_stops_is_named_without_a_flight(office):
    relay(office, range(60, 400, 10))
    risks, lacking, row = seen(office)
    assert (risks, lacking) == ({"site_stopped": "1 logger stopped"}, None) and "not known" in row


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_gap_since_the_last_flight_is_counted_in_every_view(office, has_restarted):
    relay(office, missed=range(200, 270, 10), restarts=[270] * has_restarted)
    risks, lacking, row = seen(office)
    assert "7 records" in risks["site_gaps"] and lacking == 7 and "7 in 1 gap" in row


def test_a_burst_that_the_gateway_missed_is_a_gap_and_has_no_mean(office):
    relay(office, {*MINUTES, *range(301, 310)}, missed=range(301, 310))
    risks, lacking, _ = seen(office)
    assert risks["missing"] == "9 readings missing" and lacking == 9
    assert any(first <= 305 < first + 60 for first in hours_with_no_mean(office))


def test_a_burst_that_a_restart_may_hide_has_no_mean(office):
    relay(office, {*MINUTES, *range(301, 310)}, missed=range(301, 310), restarts=[310])
    assert any(first <= 305 < first + 60 for first in hours_with_no_mean(office))


def test_a_refusal_is_named_without_a_flight(office):
    relay(office, refused=[300])
    assert seen(office)[0]["refused"] == "At least 1 reading refused"


@pytest.mark.parametrize("is_discarded", [False, True])
def test_a_sensor_that_gives_only_error_codes_is_a_risk_until_it_is_discarded(office, is_discarded):
    relay(office, broken=range(500, 600))
    discard = 'correction = [{ name = "broken", fields = ["width"], discard = true }]\n'
    (office.folder / "site.toml").write_text(SITE + discard * is_discarded)
    assert list(seen(office)[0]) == ["site_faulty"] * (not is_discarded)


def test_a_fresh_flight_does_not_make_a_gateway_that_has_never_called_look_well(office):
    reports = {mote: report(mote, Battery(), up_s=10 * HOUR_S) for mote in range(24)}
    record_flight(office.archive, office.survey, 9.9, reports)
    relay(office, (), heard=lambda _: ())
    (office.folder / "site.toml").unlink()
    assert "No gateway has reported a round" in Watched(office.folder).words("header")


def test_every_view_has_one_count_of_silent_motes_after_a_flight_has_missed_them_too(office):
    relay(office, heard=lambda now_s: range(24 if now_s < 8 * HOUR_S else 14))
    record_flight(office.archive, office.survey, 9.9, {})
    page = Watched(office.folder)
    assert (
        page.metric("office_motes", "state")["silent"]
        == sum(page.metric("mote_silent", "mote").values())
        == 10
    )
    assert "10 silent" in page.words("office")
