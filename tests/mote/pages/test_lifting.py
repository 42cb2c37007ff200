"""Which readings go up the tree when more wait than a page can take."""

from dataclasses import replace

import pytest

from frostline.formats.cargo import cargo_of, reading_in
from frostline.formats.marks import HERE
from frostline.formats.reading import reading_id, sign_reading
from frostline.formats.waves import CERTAIN, EARNING, FRESH, Forecast, Report
from tests.support.mote_host import PAYLOAD, MoteHost
from tests.support.scripted_round import (
    CHILD,
    answer_for,
    changed,
    joined,
    report_for,
    report_of,
    tell,
    told,
)
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import branch_of

BUSY = replace(FULL_SIZE, readings_per_hour=2_800)


def forecast(fresh=CERTAIN, **fields):
    return changed(Forecast(1, 3_000, fresh, CERTAIN, 0, 0), **fields)


def report_readings(host, motes, readings):
    """The mote's child, with a branch of so many, reports so many new readings."""
    cargo = [cargo_of(1 << 14, sign_reading(bytes(32), 5, 2 * one, 0, PAYLOAD)) for one in range(readings)]
    for number, at in enumerate(range(0, readings, 40), 2):
        report = report_for(branch_of(host.mote).wave, number, range(2, 2 + motes), HERE * (number == 2))
        report.sums[EARNING] = report.sums[FRESH] = readings
        has_more = int(at + 40 < readings)
        tell(host, CHILD, changed(report, cargo=cargo[at : at + 40], has_more=has_more))


@pytest.mark.parametrize(
    ("motes", "readings", "last_new", "lifted"),
    [(200, 200, 40, 56), (200, 200, 200, 200), (200, 90, 40, 90), (20, 200, 40, 200)],
    ids=["all read at once", "its region is always busy", "a usual turn", "a few busy sources"],
)
def test_a_relay_lifts_twice_its_part_of_a_page_when_all_loggers_have_read_at_once(
    motes, readings, last_new, lifted
):
    host = joined(MoteHost(config=BUSY), forecast=forecast())
    host.mote.rounds._timetable.new_readings = last_new
    report_readings(host, motes, readings)
    answer_for(host, 120)
    assert len({one for report in told(host, Report) for one in report.cargo}) == lifted


@pytest.mark.parametrize(
    ("minutes", "is_overloaded", "goes"), [(40, 0, True), (10, 0, False), (40, 1, False)]
)
def test_a_reading_from_the_loggers_last_instant_does_not_wait_for_its_chance(minutes, is_overloaded, goes):
    host = MoteHost(config=BUSY)
    host.mote.rounds._start_turn = host.mote.rounds._timetable._on_due = lambda: None
    host.mote.rounds._timetable.start()
    left = host.offer()
    host.wait(60 * minutes)
    host.offer()
    joined(host, forecast=forecast(0, is_overloaded=is_overloaded))
    assert (left in [reading_id(reading_in(one)) for one in report_of(host).cargo]) == goes
