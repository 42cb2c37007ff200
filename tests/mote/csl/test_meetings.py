"""Motes that listen only for certain neighbours, and the quiet turns in which they do so."""

from pathlib import Path
from statistics import fmean
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from frostline.csv_files import rows_of
from frostline.formats.board import Board
from frostline.formats.csl import CHANNELS_USED, read_call
from frostline.formats.waves import CERTAIN, Forecast, Wave
from frostline.mote.link.orders import LAP_SLOTS, ticks
from frostline.mote.link_layers.csl.channels import AWAKE, phase_of, with_meetings
from frostline.mote.link_layers.csl.timing import STANDBY, STANDBY_PERIOD, period_of
from frostline.mote.pages.flood import Flood
from frostline.mote.pages.pace import Pace
from tests.support.csl_field import clique, new_node, settled
from tests.support.small_mesh import MOTES, breaches, play_mesh

GREY = clique(6, 0.5) | {(0, 1): 0.96, (1, 0): 0.96}
PAIRS = [(2, 3), (3, 4), (4, 5), (5, 2), (0, 4), (1, 5)]
STANDBY_MJ = 14.7  # an hour, which any mote spends
PERIOD_S, HURRIED_S, CROSSING_S = 1_620, 950, 280


@pytest.mark.parametrize("level", range(1, STANDBY + 1))
def test_every_meeting_is_sampled_and_on_standby_nothing_else_but_for_the_drone(level: int, rng) -> None:
    for _ in range(20):
        station = new_node().layer.station
        meetings = bytes(rng.randint(AWAKE + 1, STANDBY + 1) for _ in range(CHANNELS_USED))
        station.sampler.expect("test", level, 0, 1e12)
        station.sampler.meet_on(meetings, 1e12)
        station.sampler.update(True)
        sampling, lead = station.sampler.sampling, station.clock.lead
        taken = {
            (round(sampling.tick_of(at) + lead) % STANDBY_PERIOD, sampling.channel_at(sampling.tick_of(at)))
            for at in range(sampling.number_from(0), sampling.number_from(STANDBY_PERIOD))
        }
        owed = {(0, 0)} | {
            (tick, channel)
            for channel, its in enumerate(meetings)
            if its <= STANDBY
            for tick in range(phase_of(channel) % period_of(its), STANDBY_PERIOD, period_of(its))
        }
        assert taken == owed if level == STANDBY else taken >= owed


def test_dense_meetings_leave_each_other_four_samples_in_a_lap(rng) -> None:
    for _ in range(200):
        meetings = bytes(rng.randint(AWAKE - 1, STANDBY + 1) for _ in range(CHANNELS_USED))
        channels, slots = with_meetings((0,), (0,), meetings, STANDBY_PERIOD)
        taken = {
            slot * STANDBY_PERIOD // LAP_SLOTS: channel for slot, channel in zip(slots, channels, strict=True)
        }
        for channel, level in enumerate(meetings):
            period = period_of(min(max(level, AWAKE + 1), STANDBY))
            owed = range(phase_of(channel) % period, STANDBY_PERIOD, period) if level <= STANDBY else []
            assert all(taken[tick] == channel for tick in owed)


@pytest.mark.slow
def test_a_partner_is_called_at_its_meetings_and_is_reached_even_if_it_keeps_none() -> None:
    """Half of all calls would be lost on the drone's channel, and each would wait for seconds."""
    field, calls, waits_s = settled(GREY, Board()), 0, []
    for mote, other in PAIRS:
        assert field.reaches(other, mote, 120)  # which names their meeting channel
        field.call(other).layer.meet({mote: 1.0}, {}, 300)
        field.call(mote).layer.meet({}, {other: 1.0}, 900)
        for _ in range(40):
            first, began_s = len(field.wait(1).aired), field.now_s
            assert field.reaches(mote, other, 30)
            waits_s.append(field.now_s - began_s)
            calls += len([one for one in field.aired[first:] if one.sender == mote and read_call(one.frame)])
        field.wait(300)
        assert field.reaches(mote, other, 120) or field.reaches(mote, other, 120)
    assert calls < 1.5 * len(waits_s)
    assert fmean(waits_s) < 2.5


@pytest.mark.slow
def test_a_call_that_misses_a_dense_meeting_meets_the_next_that_is_sure_to_be_kept() -> None:
    """The caller expects four times as many samples as there are, as when other meetings take their slots."""
    field, waits_s = settled(clique(2, 1.0), Board()), []
    assert field.reaches(1, 0, 120)
    field.call(1).layer.meet({0: 1.0}, {}, 400)
    field.call(0).layer.meet({}, {1: 0.25}, 400)
    for _ in range(40):
        began_s = field.wait(1.1).now_s
        assert field.reaches(0, 1, 30)
        waits_s.append(field.now_s - began_s)
    assert max(waits_s) < 4


@pytest.mark.slow
def test_a_link_that_is_not_heard_at_a_boot_is_not_taken_to_be_as_good_as_its_reverse() -> None:
    """Each of the motes from 2 on is heard well by mote 0, and hardly hears it."""
    others, rated = range(2, 10), []
    links = clique(2, 0.96) | {(one, 0): 0.8 for one in others} | {(0, one): 0.1 for one in others}
    links |= {pair: 0.96 for one in others for pair in [(1, one), (one, 1)]}
    for seed in 1, 2, 3:
        field = settled(links, Board(), seed)
        rated += [field.nodes[one].links for one in others if 0 in field.nodes[one].links.table]
    assert len(rated) > 12
    assert not any(table.is_sound_asleep(0) for table in rated)


def forecast_with(**flags: int) -> Forecast:
    forecast = Forecast(1, 3_000, CERTAIN, CERTAIN, 0, 1_000)
    vars(forecast).update(flags)
    return forecast


def pace_of(hurried_s: int = HURRIED_S) -> Pace:
    parts = SimpleNamespace(config=SimpleNamespace(readings_per_hour=800), state=SimpleNamespace(store=None))
    pace = Pace(parts, PERIOD_S, hurried_s, CROSSING_S, 424)
    pace.note_turn(0, True, False)
    return pace


def test_only_a_turn_on_time_after_one_without_trouble_is_quiet() -> None:
    assert pace_of().is_quiet(forecast_with(), PERIOD_S)
    for flag in "is_fading", "is_foggy", "is_sparse", "is_early", "is_asked", "is_overloaded", "period_s":
        assert not pace_of().is_quiet(forecast_with(**{flag: 1}), PERIOD_S)
    assert not pace_of().is_quiet(forecast_with(can_seal=0), PERIOD_S)
    assert not pace_of().is_quiet(forecast_with(), HURRIED_S)
    assert not pace_of().is_quiet(forecast_with(), PERIOD_S + 2 * CROSSING_S)
    assert not pace_of(2 * CROSSING_S).is_quiet(forecast_with(), PERIOD_S)


def test_worn_motes_hold_a_quiet_flood_up_for_under_a_crossing_even_if_all_seem_worn() -> None:
    """They do if a fifth of the motes have just rebooted, and forgotten their wear."""
    mote = SimpleNamespace(now_s=lambda: 0, wear_mj=lambda: 1_400, crossing_s=CROSSING_S, period_s=PERIOD_S)
    flood, wave = Flood(mote, None, bytes, list, print), Wave(bytes(7), 1, 0, 0, forecast_with())
    flood.is_quiet, wave.due_in_s, tolls_s = True, PERIOD_S, []
    for wave.depth in range(1, 60):
        tolls_s.append(flood._wear_toll_ms(wave) // 1_000)
        wave.due_in_s -= tolls_s[-1]
    assert tolls_s[0] >= 30 and sum(tolls_s) < CROSSING_S


@pytest.mark.long
def test_quiet_turns_take_fewer_samples_and_seal_in_time(tmp_path: Path) -> None:
    def sampling_mj(run: Path) -> float:
        play_mesh(run, hours=4, radio={"neighbours": 8, "loss": 0.1, "model": "board"})
        assert not breaches(run)
        rows = [row for row in rows_of(run / "kinds.csv") if row["hour"] != "0"]
        spent_mj = [float(row["rx_mj"]) for row in rows if row["kind"] in ("standby", "sampling", "meeting")]
        return sum(spent_mj) - 3 * MOTES * STANDBY_MJ

    quiet_mj = sampling_mj(tmp_path / "quiet")
    with patch.object(Pace, "is_quiet", return_value=False):
        assert quiet_mj < 0.9 * sampling_mj(tmp_path / "usual")


def test_a_shared_train_waits_under_a_second_for_children_at_dense_meetings() -> None:
    layer = settled(clique(3, 1.0), Board()).call(0).layer
    layer.meet({}, {1: 0.25, 2: 0.25}, 60)
    layer.share([bytes(100)] * 30, [1, 2])
    assert layer._caller.shared.start - layer.station.clock.now < ticks(1)
