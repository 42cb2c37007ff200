"""In a busy survey the relays' frames limit the pages, so they plan with all that they have."""

from dataclasses import replace

import pytest

from frostline.formats.marks import HERE, PLACES_MAX
from frostline.formats.waves import LOAD, Wave
from frostline.mote.pages.flood import Flood
from frostline.mote.pages.ways import Ways
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import CHILD, FORECAST, changed, joined, report_for, tell, told
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import branch_of

BUSY = replace(FULL_SIZE, readings_per_hour=5_000)


def forecast_with(load):
    return changed(FORECAST.copy(), reach=3_000, load=load)


@pytest.mark.parametrize(("config", "is_avoided"), [(BUSY, True), (FULL_SIZE, False)])
def test_the_next_leader_is_not_from_a_region_that_has_spent_many_frames(config, is_avoided):
    host = joined(MoteHost(config=config), forecast=forecast_with(500))
    for child, frames, score in (CHILD, 800, 230), (CHILD + 1, 500, 215):
        report = report_for(branch_of(host.mote).wave, 2, range(100 * child, 100 * child + 50), HERE)
        report.sums[LOAD] = 50 * frames
        tell(host, child, changed(report, candidates=[score * PLACES_MAX + child]))
    assert branch_of(host.mote).candidates()[-1] % PLACES_MAX == CHILD + is_avoided


def spare_with(spent, tries=130, ago_s=0):
    host = MoteHost(config=BUSY)
    host.mote.radio.budget.charge(spent)
    for _ in range(ago_s // 60):
        host.jump(60)
    joined(host, nonce=100, forecast=forecast_with(500))
    host.mote.radio.layer.acknowledges = True
    host.mote.rounds._courier.usual_tries = tries
    host.mote.radio.neighbours.typical_prr = 0.9
    return branch_of(host.mote)._spare_frames()


def test_a_relay_whose_last_calls_collided_plans_with_as_many_frames_as_any():
    assert 0 < spare_with(1_000, tries=200) == spare_with(1_000) < spare_with(900)


def test_a_relay_plans_with_the_frames_that_come_back_before_the_page_does():
    assert spare_with(1_000, ago_s=64 * 60) > 1.5 * spare_with(1_000, ago_s=62 * 60)


@pytest.mark.parametrize(("load", "waits"), [(0, False), (100, True)])
def test_no_toll_is_paid_in_the_first_round_which_knows_no_usual_load(monkeypatch, load, waits):
    monkeypatch.setattr(Ways, "percent", lambda *_: 100)
    host = MoteHost(config=BUSY)
    host.mote.radio.budget.charge(700)
    joined(host, forecast=forecast_with(load)).wait(4)
    assert bool(told(host, Wave)) != waits


@pytest.mark.parametrize(("load", "tries"), [(700, 4), (100, 2)])
def test_a_call_after_a_long_toll_is_soon_given_up(monkeypatch, load, tries):
    made = []
    monkeypatch.setattr(Ways, "percent", lambda *_: 100)
    monkeypatch.setattr(Flood, "call", lambda _, neighbour, period_s, tries: made.append(tries))
    host = MoteHost(config=BUSY)
    host.mote.radio.budget.charge(1_100 - load // 2)
    joined(host, forecast=forecast_with(load)).wait(30)
    assert made == [tries]
