"""The link clock, the filter that follows a neighbour's, and aiming by it."""

import random
from itertools import pairwise
from statistics import fmean

import pytest

from frostline.formats.board import Board
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import SAMPLE_TICKS, air_ticks, ticks
from frostline.mote.link.timed_orders import WAKE_UP_BYTES, WAKE_UP_TICKS
from frostline.mote.link_layers.csl.aim import Aim, aim_at
from frostline.mote.link_layers.csl.clock_model import BARE, ClockModel
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.timing import CYCLE, DENSE, STANDBY, level_for, period_of, signed
from frostline.sim.board_crystal import BoardCrystal
from frostline.sim.crystal import Crystal

HOUR = ticks(HOUR_S)

# The link clock


def test_a_step_back_of_the_hardware_clock_counts_as_no_time() -> None:
    clock = LinkClock(1)
    clock.read(1_000)
    before = clock.now
    clock.read(-1e8)
    assert clock.now == before
    clock.read(-1e8 + 2)
    assert clock.now == before + ticks(2)


def test_motes_with_consecutive_ids_seldom_sample_together() -> None:
    period = period_of(STANDBY)
    phases = [LinkClock(mote).now % period for mote in range(3_000)]
    assert sum(abs(one - other) < ticks(0.01) for one, other in pairwise(phases)) < 30


def test_a_time_and_its_tick_are_each_others_inverse() -> None:
    clock = LinkClock(1)
    clock.note_temperature(-30)
    clock.read(5_000)
    for ahead in -HOUR, 0, 17, HOUR:
        assert clock.tick(clock.at(clock.hardware + ahead)) == clock.hardware + ahead


def test_the_thermometer_takes_out_most_of_what_a_day_does_to_the_rate() -> None:
    crystal, clock = BoardCrystal(random.Random(1), Board()), LinkClock(1)
    readings = []
    for true_s in range(0, 24 * HOUR_S, 60):
        clock.read(crystal.clock_s(true_s))
        clock.note_temperature(crystal.celsius(true_s))
        readings.append((clock.hardware, clock.now))
    hourly = list(pairwise(readings[::60]))
    bare, compensated = ([after[part] - before[part] for before, after in hourly] for part in (0, 1))
    assert max(compensated) - min(compensated) < (max(bare) - min(bare)) / 5


def test_a_resumed_clock_reads_what_the_old_one_would() -> None:
    old, new = LinkClock(1), LinkClock(1)
    old.note_temperature(-10)
    old.read(9_000)
    saved = old.hardware, old.lead, old.rate
    for clock in old, new:
        clock.read(9_000 + HOUR_S)
    new.resume(*saved)
    assert new.now == pytest.approx(old.now, abs=1)


# The filter


def steady(rate_ppm: float, stamps: int = 4, offset: float = 1_000) -> ClockModel:
    """It has had a stamp each half hour."""
    model = ClockModel(0, offset, BARE)
    for time in range(HOUR // 2, stamps * HOUR // 2 + 1, HOUR // 2):
        model.observe(time, signed(offset + rate_ppm * 1e-6 * time))
    return model


@pytest.mark.parametrize("rate_ppm", [-60, 0, 35])
def test_it_learns_a_rate(rate_ppm: float) -> None:
    assert steady(rate_ppm).rate_ppm == pytest.approx(rate_ppm, abs=0.5)


def test_an_offset_that_passes_the_end_of_the_cycle_is_no_jump() -> None:
    model = steady(50, offset=CYCLE / 2 - 5_000)
    assert model.rate_ppm == pytest.approx(50, abs=0.5)
    assert model.could_be(model.at + 1, signed(model.offset))
    assert model.error_at(model.at + HOUR) == pytest.approx(steady(50).error_at(model.at + HOUR))


def test_it_is_sure_to_a_tick_or_two_just_after_a_stamp_and_ever_less_later() -> None:
    model = steady(20)
    errors = [model.error_at(model.at + wait) for wait in (ticks(1), HOUR, 5 * HOUR, 50 * HOUR)]
    assert errors[0] < 2 < errors[1] < errors[2] < errors[3]


@pytest.mark.parametrize("every_s", [600, 3_000])
def test_two_standard_deviations_mostly_hold_the_error_of_real_crystals_with_little_to_spare(
    every_s: int,
) -> None:
    rng, errors = random.Random(1), []
    for _ in range(20):
        own, other = Crystal(rng), Crystal(rng)
        model = ClockModel(0, 0, BARE)
        for true_s in range(every_s, 48 * HOUR_S, every_s):
            time = own.clock_s(true_s) * TICKS_PER_S
            offset = round(other.clock_s(true_s) * TICKS_PER_S) - round(time)
            errors.append(abs(offset - model.offset_at(time)) / model.error_at(time))
            model.observe(time, offset)
    assert fmean(error < 2 for error in errors) > 0.9
    assert fmean(error < 0.1 for error in errors) < 0.5


def test_drift_can_explain_more_after_longer() -> None:
    model = steady(0)
    strayed = model.offset + ticks(0.1)
    assert not model.could_be(model.at + ticks(60), strayed)
    assert model.could_be(model.at + 2 * HOUR, strayed)


def test_a_jump_leaves_the_rate_as_it_was() -> None:
    model = steady(40)
    time = model.at + ticks(60)
    model.restart(time, -777_777)
    assert model.offset_at(time + HOUR) == pytest.approx(-777_777 + 40e-6 * HOUR, abs=60)


def test_after_a_surprise_it_doubts_its_rate_and_soon_has_the_new_one() -> None:
    model = steady(0, stamps=40)
    began, sure = model.at, model.error_at(model.at + HOUR)
    model.observe(began + HOUR // 2, 1_000 + 20e-6 * HOUR / 2)
    assert model.error_at(model.at + HOUR) > 3 * sure
    model.observe(began + HOUR, 1_000 + 20e-6 * HOUR)
    assert model.rate_ppm == pytest.approx(20, abs=2)


# Aiming


def is_met(aim: Aim, sample: float) -> bool:
    """A call begins within the sample. Or the sample senses a wake-up frame, and a whole frame follows."""
    if not aim.wake_ups:
        return sample <= aim.start <= sample + SAMPLE_TICKS
    if aim.wake_ups == 1:  # which the sample must not have whole, or its order would end
        assert aim.call_at <= aim.start + air_ticks(WAKE_UP_BYTES) + SAMPLE_TICKS
        return aim.start < sample <= aim.call_at
    last = aim.start + (aim.wake_ups - 1) * WAKE_UP_TICKS
    assert last + air_ticks(WAKE_UP_BYTES) < aim.call_at
    return aim.start <= sample + SAMPLE_TICKS and sample <= last


@pytest.mark.parametrize("guard", [0, 3, 5, 15, 16, 17, 100, 900])
@pytest.mark.parametrize("level", [DENSE, STANDBY])
def test_a_call_meets_a_sample_anywhere_within_its_guard(guard: int, level: int, rng: random.Random) -> None:
    period, model = period_of(level), steady(-55)
    for _ in range(20):
        earliest = model.at + rng.uniform(0, HOUR)
        aim = aim_at(model, period, earliest, guard)
        assert earliest <= aim.start <= earliest + period + SAMPLE_TICKS
        foreseen = aim.start + guard
        foreseen -= (foreseen + model.offset_at(foreseen) + period / 2) % period - period / 2
        assert all(is_met(aim, foreseen + error) for error in (-guard, -guard / 3, 0, guard))


def test_a_sure_call_needs_no_wake_up_frames_and_none_needs_more_than_a_period() -> None:
    model, period = steady(0), period_of(DENSE)
    assert not aim_at(model, period, model.at, 2).wake_ups
    assert period <= aim_at(model, period, model.at, 1e9).wake_ups * WAKE_UP_TICKS < 1.1 * period


def test_a_shift_moves_the_window() -> None:
    model, period = steady(0), period_of(STANDBY)
    plain, shifted = (aim_at(model, period, model.at, 50, shift) for shift in (0, 700))
    assert (shifted.start - plain.start) % period == pytest.approx(700, abs=1)


def test_a_slower_level_samples_only_when_every_faster_one_does() -> None:
    assert all(period_of(level + 1) % period_of(level) == 0 for level in range(DENSE, STANDBY))
    assert CYCLE % period_of(STANDBY) == 0


@pytest.mark.parametrize("period_s", [0.06, 0.25, 1, 7.4, 8, 1e9])
def test_a_level_is_the_slowest_that_samples_often_enough(period_s: float) -> None:
    level = level_for(period_s)
    assert period_of(level) <= ticks(period_s)
    assert level == STANDBY or period_of(level + 1) > ticks(period_s)


def test_a_filter_whose_rate_is_all_wrong_takes_the_stamps_that_correct_it() -> None:
    model, hour = ClockModel(0, 0, BARE), ticks(3_600)
    model.assume(rate_ppm=75, rate_error_ppm=30, offset_error=1)
    assert model.could_be(hour, -30e-6 * hour)
    assert not model.could_be(hour, ticks(2))
