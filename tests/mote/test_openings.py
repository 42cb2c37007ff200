"""Nothing forged, recorded or wrongly dated keeps the real drone from a mote, or passes a budget."""

import random

import pytest

from frostline.formats.call import pack_call
from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from frostline.formats.visit import STAMP_S
from tests.support.mote.openings import CALL, DAY_S, MANY, Sky
from tests.support.mote.replays import open_a_visit
from tests.support.mote_host import MoteHost, call_on

pytestmark = pytest.mark.long

FIFTH = FRAMES_PER_HOUR // 5


@pytest.fixture
def sky(monkeypatch: pytest.MonkeyPatch) -> Sky:
    return Sky(monkeypatch)


@pytest.mark.parametrize("link_s", [0.02, 2])
@pytest.mark.parametrize("lead_s", [-DAY_S, 0, 600, DAY_S])
def test_a_recorded_opening_breaks_off_no_visit_whatever_its_date(sky: Sky, lead_s: int, link_s: float):
    assert sky.fly(lead_s)
    sky.replay(sky.recorded[-1:])
    assert sky.fly(link_s=link_s) and sky.fly(link_s=link_s)
    assert len(sky.recorded) == 6  # a probe and an opening each


@pytest.mark.parametrize("spent", [0, 1_000])
@pytest.mark.parametrize("leads_s", [[DAY_S, 0], [0, -DAY_S], [DAY_S] * MANY + [0], [0] * MANY + [-DAY_S]])
def test_a_mote_is_visited_after_a_long_approach_whatever_the_clocks(sky: Sky, leads_s, spent: int):
    assert all(map(sky.fly, leads_s[:-1]))
    sky.spend(spent)
    assert sky.fly(leads_s[-1], unheard_s=300)


@pytest.mark.parametrize(("rate", "spent"), [(0, 0), (0, 1_000), (0.01, 0)])
def test_and_though_its_own_has_stopped(sky: Sky, rate: float, spent: int):
    sky.rate = rate
    sky.spend(spent)
    assert all(sky.fly(unheard_s=200) for _ in range(3))


def test_but_within_the_budget_of_the_hour_at_which_it_stopped(sky: Sky):
    sky.rate = 0
    replies = sum(sky.wait(2) or len(sky.host.ask(sky.probe()) + sky.host.ask(CALL)) for _ in range(2_000))
    assert replies + len(sky.host.sent) <= FRAMES_PER_HOUR


def test_the_probes_of_a_sortie_that_never_came_in_reach_do_not_hide_a_busy_mote(sky: Sky):
    sky.take_off()
    sky.replay([sky.probe(lead_s) for lead_s in range(-DAY_S, HOUR_S - DAY_S, 2)])
    sky.spend(1_000)
    assert sky.fly(unheard_s=120)


@pytest.mark.parametrize("seed", range(12))
def test_a_drone_with_a_right_clock_visits_after_any_history(sky: Sky, seed: int):
    """A boot, or a visit with a slow clock, makes recordings new once more. Each may then take a reply that
    a busy mote needs 15 s to earn again, and only for those does the drone get more tries."""
    rng, are_new = random.Random(seed), set()
    frames = []
    for _ in range(MANY):
        lead_s = rng.choice([0] * 9 + [-50 * DAY_S, -600, 90, HOUR_S, DAY_S, 900 * DAY_S])
        sky.spend(rng.choice([0, 0, 900]))
        if not sky.fly(lead_s, rng.choice([0, 0, 10, 120]), rng.choice([0.02, 2])) and not lead_s:
            assert are_new.intersection(frames) and sky.host.mote.radio.budget.is_half_spent
            assert any(sky.fly() for _ in range(6))
        sky.wait(rng.choice([2, 600, 2 * HOUR_S]))
        frames = rng.sample(sky.recorded, min(rng.choice([1, 2, 30, 300]), len(sky.recorded)))
        sky.replay([*frames, CALL])
        if reboots := rng.random() < 0.05:
            sky.host = sky.host.reboot(down_s=0)
        if reboots or lead_s < 0:
            are_new.update(sky.recorded)


@pytest.mark.parametrize("spent", [0, 1_000])
def test_and_at_its_first_try_while_all_that_was_ever_heard_is_replayed(sky: Sky, spent: int):
    for sortie in range(MANY):
        sky.spend(spent)
        assert sky.fly(DAY_S * (sortie % 4 == 0), unheard_s=60 * (sortie % 3))
        sky.replay([*sky.recorded, CALL], at_once=10)
        sky.wait(600)  # forty approaches in an hour would spend all its frames


def test_calls_with_no_key_take_a_fifth_of_the_budget_at_most_even_during_a_visit(host: MoteHost):
    answers = []

    def ask(frame):
        answers.extend(one for _ in range(20) for one in host.ask(pack_call([])))
        return host.ask(frame)

    for _ in range(2_000):
        host.offer()
    assert call_on(ask, host.config, host.clock_s)
    assert len(answers) <= 300


def test_and_so_do_they_with_recordings_however_many_visits_an_hour_has(sky: Sky):
    assert sky.fly(DAY_S) and sky.fly()
    frames, replies = [*sky.recorded, CALL], []
    sky.meddle = lambda: replies.extend(one for frame in frames for one in sky.host.ask(frame))
    for _ in range(12):
        assert sky.fly()
        for _ in range(280):
            sky.meddle()
            sky.wait(1)
    assert FIFTH // 2 < len(replies) <= FIFTH


def test_each_of_several_quick_flights_has_an_answer_once_it_has_found_the_mote(host: MoteHost):
    for flight in range(8):
        while host.ask(CALL):
            pass
        open_a_visit(host, (flight + 1).to_bytes(8))
        assert host.ask(CALL) and host.visit()


def test_a_visit_ends_all_that_were_opened_before_it(host: MoteHost):
    going_on = open_a_visit(host, (1).to_bytes(8))
    assert host.ask(going_on.request_frame(0, stamp=1))
    waiting, last = open_a_visit(host, (0).to_bytes(8)), open_a_visit(host, (3).to_bytes(8))
    assert host.ask(going_on.request_frame(0, stamp=2)) and host.ask(last.request_frame(0, stamp=1))
    assert not host.ask(going_on.request_frame(0, stamp=3)) and not host.ask(
        waiting.request_frame(0, stamp=3)
    )


def test_a_drone_that_was_paused_for_hours_refunds_no_frame_of_the_mesh(host: MoteHost):
    for _ in range(180):
        request = open_a_visit(host)
        host.wait(60)
    budget = host.mote.radio.budget
    budget.charge(500)
    assert host.ask(request.request_frame(0, stamp=round(4 * HOUR_S / STAMP_S))) and budget.spent() >= 500


def test_recordings_of_many_sorties_cost_no_try_at_a_busy_mote_that_has_restarted(sky: Sky):
    assert all(sky.fly() for _ in range(MANY))
    sky.host = sky.host.reboot(down_s=0)
    sky.spend(1_000)
    sky.replay(list(sky.recorded), at_once=2 * MANY)
    sky.meddle()
    sky.wait(1)
    assert call_on(sky.host.ask, sky.host.config, sky.now_s)
