"""Every seal shows whether pages were held before it, so no split goes unseen, and no pause is taken for one
(A102, A126).
"""

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.waves import Forecast, Terms
from frostline.mote.pages.hearsay import Hearsay
from tests.support.mote_host import MoteHost, pull
from tests.support.obeying import WINDOW_HOURS, Operator


@pytest.mark.slow
@pytest.mark.parametrize("dies", [True, False])
def test_readings_that_were_held_and_erased_between_two_close_seals_come_home(tmp_path, monkeypatch, dies):
    field = Operator(tmp_path, monkeypatch, 0)
    field.split_with_no_trace(1, 0, dies)
    field.pass_hours(WINDOW_HOURS + 3, [12], range(7, 13))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_they_come_home_whenever_the_flights_the_restarts_and_the_next_seal_come(tmp_path, monkeypatch, seed):
    field = Operator(tmp_path, monkeypatch, seed)
    rng = field.rng
    motes = rng.sample(field.all, len(field.all))
    far, near = motes[:7], motes[7:]
    field.log(2, far[0], near[0])
    field.apart = set(far)
    field.hold_and_erase(far[0], [], 1)
    field.apart = {far[0]}
    steps = [
        lambda: field.restart(*far),
        lambda: field.obey(near),
        lambda: field.log(rng.choice([0.5, 3])),
        lambda: field.log(2, near[0]),
        lambda: field.restart(*near),
    ]
    for step in rng.sample(steps, len(steps)):
        step()
    field.pass_hours(WINDOW_HOURS + 3, near[:1], near)
    with open_archive(field.path) as archive:
        assert field.erased_s.keys() <= {one.reading for one in archive.readings()}


@pytest.mark.slow
def test_a_quorum_is_enough_for_a_joined_survey_that_logs_every_three_hours(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    for _ in range(7):
        field.log(0.5, 0)
        field.log(2.5)
        facts = field.facts("--trust-clock", route=range(6))
        assert not facts["may_hold"] and facts["next_flight"]["hours_left"] > WINDOW_HOURS - 4
    assert field.taken_s.keys() == field.sealed_s.keys()


@pytest.mark.slow
def test_a_quorum_is_enough_again_once_a_split_has_been_paid_for(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.split_with_no_trace(1, 0, dies=False)
    field.apart = set()
    field.log(3, 12)
    field.obey(field.all)
    field.log(3, 12)
    assert not field.facts("--trust-clock", route=range(7, 13))["may_hold"]


def terms_of(can_seal, news=0):
    terms = Terms(Forecast(can_seal, 0, 0, 0, 0, 0))
    terms.bound, terms.visited_s = 0 if can_seal else 2, news
    return terms


def holder():
    host = MoteHost()
    assert Hearsay(host.mote.state).may_store(terms_of(False))
    return host.reboot()


def test_a_holder_stores_no_page_that_could_seal_without_its_news():
    hearsay = Hearsay(holder().mote.state)
    assert not hearsay.may_store(terms_of(True))
    told = terms_of(True, hearsay.to_tell_in(3))
    assert hearsay.may_store(told)
    hearsay.note_sealed(hearsay.told_by(told))
    assert hearsay.may_store(terms_of(True)) and not hearsay.to_tell_in(4)


def test_a_seal_ends_no_news_of_a_page_that_came_after_its_terms():
    hearsay = Hearsay(holder().mote.state)
    told = hearsay.told_by(terms_of(True, hearsay.to_tell_in(3)))
    hearsay.may_store(terms_of(False))
    hearsay.note_sealed(told)
    assert hearsay.to_tell_in(4)


def test_a_holder_has_no_news_once_the_drone_has_fetched_its_shares():
    host = holder()
    host.tell_time(500)
    assert host.mote.state.held_news.must_tell
    pull(host.mote, host.config, host.clock_s)
    assert not host.reboot().mote.state.held_news.must_tell
