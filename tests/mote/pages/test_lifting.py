"""Which readings go up the tree when more wait than a page can take."""

from dataclasses import replace
from random import Random

import pytest

from frostline.formats.cargo import cargo_of, reading_in
from frostline.formats.marks import HERE
from frostline.formats.reading import reading_id, sign_reading
from frostline.formats.waves import CERTAIN, EARNING, FRESH, SUMS, WAITING, Forecast, Report
from frostline.mote.pages.backlog import Backlog, admit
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
    ("classes", "is_overloaded", "going"),
    [(0, 0, []), (2, 0, [0]), (4, 0, [0, 1]), (1, 1, [2])],
    ids=["none", "the oldest first", "all that were counted", "the newest first under overload"],
)
def test_a_source_sends_as_many_readings_as_its_counted_classes_are_admitted(classes, is_overloaded, going):
    host = MoteHost(config=BUSY)
    host.mote.rounds._start_turn = host.mote.rounds._timetable._on_due = lambda: None
    host.mote.rounds._timetable.start()
    readings = [host.offer()]
    host.wait(40 * 60)
    readings.append(host.offer())
    joined(host, forecast=forecast(0, room=400, is_overloaded=is_overloaded))
    assert not report_of(host).cargo and sum(report_of(host).sums[WAITING:]) == 2
    readings.append(host.offer())
    admitting = forecast(0, room=400, level=classes * CERTAIN, is_overloaded=is_overloaded)
    joined(host, nonce=8, forecast=admitting)
    sent = {reading_id(reading_in(one)) for one in report_of(host).cargo}
    assert sent == {readings[at] for at in going}


@pytest.mark.parametrize("seed", range(4))
def test_each_turn_lifts_one_page_of_a_backlog_and_the_oldest_readings_first(seed):
    """All of 1,500 loggers read every 20 minutes, and five of them in every turn too."""
    rng, room, period_s = Random(seed), 400, 300
    sources = [(Backlog(), []) for _ in range(1_500)]
    last, waits_s = forecast(0, room=room), []
    for now_s in range(0, 40 * period_s, period_s):
        sums, lifted = [0] * SUMS, 0
        for number, (backlog, created) in enumerate(sources):
            created += [now_s] * ((now_s % 1_200 == 0) + 3 * (number < 5))
            own, free = [0] * SUMS, len(created)
            own[FRESH] = free
            quota = backlog.quota(free, last, rng.randrange(CERTAIN))
            waits_s += [now_s - one for one in created[:quota]]
            del created[:quota]
            backlog.count(free, [now_s - one for one in created], last, own)
            sums, lifted = [*map(sum, zip(sums, own, strict=True))], lifted + quota
        assert lifted < 1.2 * room
        admit(following := forecast(room=room), last, sums, room, 390)
        last = following
    assert len(waits_s) > 0.9 * 39 * 390 and max(waits_s) <= 2 * 1_200


@pytest.mark.parametrize(("is_overloaded", "going"), [(0, 40), (1, 1)])
def test_where_only_one_fits_an_old_reading_goes_before_a_newer_one_of_another_source(is_overloaded, going):
    """Under overload the newer does."""
    last, sums = forecast(0, room=1, peak=1, is_overloaded=is_overloaded), [0] * SUMS
    sources = {minutes: Backlog() for minutes in (1, 20, 40)}
    for minutes, backlog in sources.items():
        backlog.count(1, [60 * minutes], last, own := [0] * SUMS)
        sums = [*map(sum, zip(sums, own, strict=True))]
    admit(following := forecast(room=1, is_overloaded=is_overloaded), last, sums, 1, 1)
    for luck in 0, CERTAIN - 1:
        assert [minutes for minutes, one in sources.items() if one.quota(1, following, luck)] == [going]
