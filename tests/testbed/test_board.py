"""Each effect that the board adds to the cc2420, at the size that benchmarks/radio.md gives it."""

import json
import math
import random
from itertools import pairwise
from pathlib import Path
from statistics import fmean, pstdev

import pytest
from msgspec.structs import replace

from frostline.errors import UserError
from frostline.formats.board import NO_EFFECTS, Board
from frostline.formats.cc2420 import SAMPLE_S, TICKS_PER_S, TURN_S, WAKE_S, air_s
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import FOREVER, Listen, Sampling, Send, Sleep
from frostline.mote.link.timed_orders import WOKEN_QUIET_TICKS
from frostline.sim.air import ImpossibleOrder
from frostline.sim.board_crystal import BoardCrystal, drift_max
from frostline.sim.event_queue import Priority
from frostline.sim.link_draws import LinkDraws
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.schema import radio_keys
from frostline.sim.simulator import Simulator
from tests.support.scripted_radios import Radios
from tests.support.stub_motes import scenario
from tests.support.testbed.timed_air import FRAME, SECOND, frames, outcome, receive, sample, send
from tests.support.timed_motes import ACK, Caller

QUIET = Board(noise=0)
ON_BOARD = {"neighbours": 3, "loss": 0.0, "model": "board"}


def earliest_action_s(board: Board | None, writes: int = 0, erases: int = 0, after_s: float = 0) -> float:
    """From a result until the radio can send. The flash is used `after_s` after that result."""

    def is_missed(ticks: int) -> bool:
        radios = Radios(board=board).at(0, 0, sample(until=SECOND), send(SECOND + ticks))
        result_s = radios.air.radios[0].true_s(SECOND, 1)
        radios.run(0.5).queue.add(result_s + after_s, Priority.MOTE, radios.air.use_flash, 0, writes, erases)
        return radios.run(2).told[0][1].result.was_missed

    low, high = 0, 8_192
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if is_missed(middle) else (low, middle)
    return high / TICKS_PER_S


@pytest.mark.parametrize(
    ("board", "flash", "delay_s"),
    [
        (None, (3, 1), 0),
        (QUIET, (), 0.002),
        (QUIET, (3, 0), 0.005),
        (QUIET, (1, 2), 0.093),
        (QUIET, (1, 0, 0.001), 0.003),
        (Board(reply_ms=10, noise=0), (), 0.010),
    ],
)
def test_an_order_follows_a_result_by_the_processors_time(board, flash, delay_s: float) -> None:
    assert earliest_action_s(board, *flash) == pytest.approx(delay_s + WAKE_S, abs=1 / TICKS_PER_S)


def test_while_the_processor_is_busy_the_old_order_goes_on_and_voids_the_new() -> None:
    old = sample()
    radios = Radios(board=QUIET).at(0, 0, send()).at(0, 1, old).run(0.97)
    radios.air.use_flash(1, 0, 1)
    radios.at(0.97, 1, send(2 * SECOND)).run(3)
    assert outcome(radios, 1).order is old
    assert frames(radios, 1) == [FRAME]


def test_an_immediate_order_is_as_late_and_the_radio_is_paid_for_meanwhile() -> None:
    radios = Radios(board=QUIET).at(0, 0, Send(0, 0, [FRAME], "call"))
    radios.at(0, 1, Listen(0, FOREVER, FOREVER, "idle"), Send(0, 0, [b"reply"], "reply"))
    (_, on) = radios.close_hour()[1]
    heard_s, replied_s = (told.at_s for told in radios.told[1])
    assert replied_s - heard_s == pytest.approx(0.002 + TURN_S + air_s(5))
    assert (on.wakes, on.rx_s) == (1, pytest.approx(air_s(len(FRAME)) + 0.002 + TURN_S))


def test_a_tone_is_refused() -> None:
    with pytest.raises(ImpossibleOrder, match="tone"):
        Radios(board=QUIET).at(0, 0, Send(0, 1, [FRAME], "call")).run(1)


def test_immediate_frames_are_a_turnaround_apart_too() -> None:
    radios = Radios(board=QUIET).at(0, 0, Send(0, 0, [FRAME] * 3, "train"))
    (_, on) = radios.close_hour()[0]
    assert radios.told[0][0].at_s == pytest.approx(WAKE_S + 3 * air_s(len(FRAME)) + 2 * TURN_S)
    assert (on.tx_s, on.rx_s) == pytest.approx((3 * air_s(len(FRAME)), 2 * TURN_S))


def test_one_sample_in_a_thousand_senses_noise() -> None:
    radios = Radios(board=Board()).at(0, 0, sample(period=300))
    for at_s in range(1, HOUR_S):  # new orders make no difference
        radios.at(at_s, 0, sample(at_s % 3, period=300))
    on = radios.close_hour()[0][1]
    assert not radios.told[0]
    woken = (on.rx_s - on.wakes * SAMPLE_S) / (WOKEN_QUIET_TICKS / TICKS_PER_S)
    assert woken == pytest.approx(on.wakes / 1_000, rel=0.15)


def test_noise_strikes_assessments_and_immediate_samples_too() -> None:
    assessments = (send(200 * place, assess=True, frames=[b""]) for place in range(1, 2_001))
    sleeps = [Sleep((Sampling((5,), 0, 3_000, "samples"),))] * 2_000
    radios = Radios(board=replace(NO_EFFECTS, noise=0.1)).at(0, 0, *assessments).at(0, 1, *sleeps).run(1_000)
    assert sum(result.was_busy for _, result in radios.told[0]) == pytest.approx(200, rel=0.2)
    assert len(radios.told[1]) == pytest.approx(1_000 * TICKS_PER_S / 3_000 * 0.1, rel=0.1)


@pytest.mark.parametrize("apart_s", [0.002, 0.1, 1.0])
def test_a_link_keeps_one_draw_for_both_ways_for_a_tenth_of_a_second_on_average(apart_s: float) -> None:
    draws = LinkDraws([[(1, 0.5)], [(0, 0.5)]], Board(), 1)
    passed = [draws.passes(place % 2, 1 - place % 2, 0.5, 0, place * apart_s) for place in range(100_000)]
    changes = fmean(one != other for one, other in pairwise(passed))
    assert changes == pytest.approx((1 - math.exp(-apart_s / 0.1)) / 2, rel=0.1)
    assert fmean(passed) == pytest.approx(0.5, abs=0.04)


@pytest.mark.parametrize(("board", "share"), [(QUIET, 0.98), (NO_EFFECTS, 0.5)])
def test_in_a_burst_an_acknowledgement_shares_its_frames_fate(board: Board, share: float) -> None:
    radios = Radios({(0, 1): 0.5, (1, 0): 0.5}, board=board)
    seconds = range(SECOND, 600 * SECOND, SECOND)
    radios.at(0, 0, *(send(at, wants_ack=True) for at in seconds))
    radios.at(0, 1, *(receive(at - 2_000, for_ticks=4_000, ack=b"") for at in seconds)).run(601)
    assert len(frames(radios, 0)) / len(frames(radios, 1)) == pytest.approx(share, abs=0.06)


def test_each_other_channel_has_a_gain_of_2_db_that_both_ways_share() -> None:
    def gain_db(delivery: float, usual: float) -> float:
        return 1.3 * math.log(delivery / (1 - delivery) * (1 - usual) / usual)

    spokes = range(1, 200)
    draws = LinkDraws(
        [[(spoke, 0.3) for spoke in spokes], *[[(0, 0.6)] for _ in spokes], [(0, 1.0)]], Board(), 1
    )
    there = [gain_db(draws.delivery(0, spoke, channel), 0.3) for spoke in spokes for channel in range(1, 16)]
    back = [gain_db(draws.delivery(spoke, 0, channel), 0.6) for spoke in spokes for channel in range(1, 16)]
    assert back == pytest.approx(there)
    assert (fmean(there), pstdev(there)) == pytest.approx((0, 2), abs=0.1)
    assert [draws.delivery(0, spoke, 0) for spoke in spokes] == pytest.approx([0.3] * len(spokes))


def test_gains_are_drawn_anew_only_if_the_scenario_asks() -> None:
    def deliveries(board: Board, hours: float) -> list[float]:
        draws = LinkDraws([[(1, 0.3)], [(0, 1.0)]], board, 1)
        return [draws.delivery(0, 1, channel, hours * HOUR_S) for channel in range(16)]

    daily = Board(redraw_hours=24)
    assert deliveries(Board(), 1_000) == deliveries(daily, 23.9) == deliveries(Board(), 0)
    assert set(deliveries(daily, 24)) & set(deliveries(daily, 0)) == {0.3}
    assert deliveries(daily, 24) == deliveries(daily, 47.9)


def test_a_gain_stops_at_the_best_delivery_and_a_loss_comes_on_top() -> None:
    draws = LinkDraws([[(1, 0.7)], [(0, 0.8)]], Board(burst_ms=0), 1)
    deliveries = [draws.delivery(0, 1, channel) for channel in range(16)]
    assert max(deliveries) == 0.8
    worst = deliveries.index(min(deliveries))
    passed = fmean(draws.passes(0, 1, 0.35, worst, 0) for _ in range(20_000))
    assert passed == pytest.approx(min(deliveries) / 2, abs=0.01)


def crystals() -> list[BoardCrystal]:
    rng = random.Random(1)
    return [BoardCrystal(rng, Board()) for _ in range(100)]


def test_the_air_is_the_same_for_all_and_the_sun_is_each_motes_own() -> None:
    motes = crystals()

    def readings(hour: float) -> set[int]:
        return {crystal.celsius(hour * HOUR_S) for crystal in motes}

    assert readings(3) == readings(51) == {-11}
    assert readings(5.9) == {-9}
    assert readings(21) == {-5}
    assert readings(12.5) == set(range(11))  # the air is at -0.2


def test_a_mote_follows_the_sun_with_a_lag_of_15_minutes() -> None:
    """After 18:00 no mote has any, and what is left falls by e in that time."""
    crystal = BoardCrystal(random.Random(3), Board(air_celsius=0, daily_celsius=0, sun_celsius=60))
    shade = crystal.rate(0)
    warmth, later = (
        25 - math.sqrt(625 - (crystal.rate(at * HOUR_S) - shade) / 0.034e-6) for at in (18, 18.25)
    )
    assert warmth / later == pytest.approx(math.e, rel=0.02)


def test_a_crystals_rate_follows_its_temperature_and_its_clock_follows_its_rate() -> None:
    for crystal in crystals()[:10]:
        times_s = range(0, 50 * HOUR_S, 30)
        rates = [crystal.rate(at_s) for at_s in times_s]
        offsets = [
            rate - 1 + 0.034e-6 * (crystal.celsius(at_s) - 25) ** 2
            for at_s, rate in zip(times_s, rates, strict=True)
        ]
        assert max(offsets) - min(offsets) < 2.5e-6  # a degree's worth
        assert abs(fmean(offsets)) < 30.5e-6
        assert max(abs(rate - 1) for rate in rates) <= drift_max(Board()) == pytest.approx(74.064e-6)
        assert crystal.clock_s(0) == 0
        summed_s = sum(15 * (one + other) for one, other in pairwise(rates))
        assert crystal.clock_s(times_s[-1]) == pytest.approx(summed_s, abs=1e-6)
        assert crystal.true_s(summed_s, 0) == pytest.approx(times_s[-1], abs=1e-6)


def test_a_scenario_names_the_board_and_may_resize_an_effect(tmp_path: Path) -> None:
    season = resolve_scenario(scenario(hours=0.2, radio=ON_BOARD | {"board": {"reply_ms": 3}}))
    assert (
        season.board
        == season.on_radio(None, "lpl").board
        == season.on_radio("board").board
        == Board(reply_ms=3)
    )
    assert season.on_radio("cc2420").board is season.on_radio("ideal").board is None
    assert resolve_scenario(scenario()).on_radio("board").board == Board()
    assert resolve_scenario(scenario(radio=ON_BOARD | radio_keys("lpl", season.board))).board == season.board
    simulator = Simulator(season, tmp_path, "toy", Caller)
    simulator.run()
    facts = json.loads((tmp_path / "run.json").read_text())
    assert (facts["radio"], facts["board"]["reply_ms"]) == ("board", 3)
    outcomes = simulator.mesh.cores[0].outcomes
    assert ACK in [heard.frame for one in outcomes for heard in one.heard]
    assert {one.celsius for one in outcomes} == {-9}


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"model": "cc2420", "board": {}}, "goes with"),
        ({"board": {"noise": 2}}, "`noise` is 2; make it a chance"),
    ],
)
def test_a_wrong_board_table_is_refused(keys: dict, words: str) -> None:
    with pytest.raises(UserError, match=words):
        resolve_scenario(scenario(radio=ON_BOARD | keys))
