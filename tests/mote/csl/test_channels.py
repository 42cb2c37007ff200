"""Links find their best channels from frames alone, and meet on them. No round runs in any of these."""

from itertools import permutations
from statistics import fmean

import pytest

from frostline.formats.board import Board
from frostline.formats.csl import CHANNELS_USED, SWEEPS, pack_probe, read_call
from frostline.formats.survey import HOUR_S
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import Sampling
from frostline.mote.link_layers.csl.channels import AWAKE, LinkChannels, channels_at, next_sample, phase_of
from frostline.mote.link_layers.csl.timing import STANDBY, STANDBY_PERIOD, period_of
from tests.support.csl_field import KEY, Bulk, Field, clique, new_node, settled

MOTES = 8
# Every link loses half of its frames on the drone's channel, but for one, which sets the basin's best.
GREY = clique(MOTES, 0.5) | {(0, 1): 0.96, (1, 0): 0.96}
PAIRS = [pair for pair in permutations(range(MOTES), 2) if GREY[pair] == 0.5]


def channels_of(field: Field, mote: int, other: int) -> LinkChannels:
    return field.nodes[mote].layer.station.peers.table[other].channels


def regret(field: Field, pairs=PAIRS) -> float:
    """The mean delivery that the motes give up, by not using the channels that an oracle would.

    A search may miss a link that loses half of its frames, and such a link is left out.
    """
    lost = []
    for mote, other in [(mote, other) for mote, other in pairs if other in field.nodes[mote].links.table]:
        true = [field.air._draws.delivery(mote, other, one, field.now_s) for one in range(CHANNELS_USED)]
        lost.append(max(true) - true[channels_of(field, mote, other).best])
    return fmean(lost)


def soundings(field: Field, since_s: float = 0) -> float:
    probes = [one for one in field.aired if one.at_s >= since_s and one.frame == pack_probe(KEY, one.sender)]
    return len(probes) / (SWEEPS * CHANNELS_USED)


def expect_calls(field: Field, period_s: float, for_s: float = HOUR_S) -> None:
    for mote in field.nodes:
        field.call(mote).layer.expect_calls("test", period_s, 0, for_s)


def train(frames: int) -> Parcel:
    parcel = Parcel(b"ask", Bulk)
    parcel.cars = [bytes((128 + number,)) * 100 for number in range(frames)]
    return parcel


# The turn through the channels


def sampling_at(level: int, waits_on: int = 0) -> tuple[Sampling, float]:
    """A mote's samples, and the lead of its link clock over their ticks."""
    station = new_node().layer.station
    station.sampler.expect("test", level, 0, 1e12)
    station.sampler.wait_on(waits_on, 1e12)
    station.sampler.update(True)
    return station.sampler.sampling, station.clock.lead


def samples_of(sampling: Sampling, lead: float) -> set[tuple[int, int]]:
    numbers = range(sampling.number_from(0), sampling.number_from(STANDBY_PERIOD))
    channels = sampling.channels
    return {
        (round(sampling.tick_of(n) + lead) % STANDBY_PERIOD, channels[n % len(channels)]) for n in numbers
    }


@pytest.mark.parametrize("level", range(1, STANDBY + 1))
def test_a_level_has_all_the_samples_of_the_slower_ones_and_so_the_drones(level: int) -> None:
    samples = samples_of(*sampling_at(level))
    assert samples >= samples_of(*sampling_at(min(level + 1, STANDBY))) >= {(0, 0)}
    assert len(samples) == STANDBY_PERIOD // period_of(level) or level < AWAKE


@pytest.mark.parametrize("level", range(STANDBY))
def test_a_caller_aims_only_at_samples_that_are_taken(level: int, rng) -> None:
    for waits_on in range(CHANNELS_USED if level else 1):
        samples, sampled = samples_of(*sampling_at(level, waits_on)), channels_at(level) | 1 << waits_on
        for _ in range(20):
            delays, time = rng.randbytes(CHANNELS_USED), rng.randrange(STANDBY_PERIOD)
            channel, period = next_sample(delays, level, sampled, time, rng.uniform(0, STANDBY_PERIOD))
            assert ((time + (phase_of(channel) - time) % period) % STANDBY_PERIOD, channel) in samples


def test_a_mote_on_standby_samples_only_for_the_drone_whomever_it_waits_for() -> None:
    assert samples_of(*sampling_at(STANDBY, waits_on=5)) == {(0, 0)}


# Finding the channels


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_motes_that_boot_together_find_nearly_the_best_channels_and_rate_links_by_them(seed: int) -> None:
    field = settled(GREY, Board(), seed)
    assert regret(field) < 0.05
    assert fmean(field.nodes[mote].links[other].prr_min for mote, other in PAIRS) > 0.7
    assert soundings(field.wait(HOUR_S)) == pytest.approx(MOTES, abs=0.5)


@pytest.mark.slow
def test_where_channels_are_alike_no_link_is_overrated_and_no_mote_sounds_again() -> None:
    field = settled(GREY)
    met = [(mote, other) for mote, other in PAIRS if other in field.nodes[mote].links.table]
    assert not any(channels_of(field, *pair).has_choice for pair in met)
    assert 0.45 < fmean(field.nodes[mote].links[other].prr_in for mote, other in met) < 0.55
    assert soundings(field.wait(12 * HOUR_S), since_s=300) == 0


@pytest.mark.slow
@pytest.mark.parametrize("has_hint", [True, False])
def test_a_mote_that_has_lost_its_tables_gets_them_back_from_its_neighbours(has_hint: bool) -> None:
    field = settled(GREY, Board()).wait(HOUR_S)
    field.reboot(2, 60, has_hint)
    field.wait(2 * HOUR_S)
    assert regret(field, [pair for pair in PAIRS if 2 in pair]) < 0.08
    assert soundings(field, since_s=HOUR_S) <= 1


@pytest.mark.slow
def test_motes_that_boot_one_by_one_find_their_channels_too() -> None:
    field = Field(GREY, Board())
    for mote in range(MOTES):
        field.switch_on(mote).wait(600)
    assert regret(field.wait(5 * HOUR_S)) < 0.08


@pytest.mark.slow
def test_one_sounding_that_shows_new_gains_makes_the_others_sound() -> None:
    field = settled(GREY, Board(redraw_hours=6)).wait(6 * HOUR_S)
    assert regret(field) > 0.2
    field.call(0).layer.soundings._due_at = 0
    assert regret(field.wait(HOUR_S)) < 0.06
    assert soundings(field, since_s=6 * HOUR_S) <= MOTES


@pytest.mark.slow
def test_a_sounding_that_shows_the_old_gains_makes_no_other() -> None:
    field = settled(GREY, Board()).wait(3 * HOUR_S)
    field.call(0).layer.soundings._due_at = 0
    assert soundings(field.wait(HOUR_S), since_s=3 * HOUR_S) == pytest.approx(1, abs=0.1)


# Meeting on them


@pytest.mark.slow
@pytest.mark.parametrize("period_s", [0.5, 4])
def test_calls_and_trains_use_the_better_channels(period_s: float) -> None:
    """Half of each would be lost on the drone's channel."""
    field = settled(GREY, Board())
    expect_calls(field, period_s)
    calls = frames = 0
    for mote, other in PAIRS:
        assert field.reaches(other, mote, 120)  # after which it waits for the answer, as a child does
        first = len(field.aired)
        field.send(mote, other, [train(20)])
        assert field.wait_for(lambda mote=mote: not field.nodes[mote].is_sending(), 120)
        calls += len(
            [one for one in field.wait(1).aired[first:] if one.sender == mote and read_call(one.frame)]
        )
        frames += len([one for one in field.aired[first:] if one.frame[0] >= 128 and other in one.receivers])
    assert calls < 1.5 * len(PAIRS)
    assert frames > 0.8 * 20 * len(PAIRS)


@pytest.mark.slow
@pytest.mark.parametrize("period_s", [0.5, 8])
def test_stale_tables_cost_tries_and_no_message(period_s: float) -> None:
    field = settled(GREY, Board(redraw_hours=1)).wait(HOUR_S)
    expect_calls(field, period_s)
    assert regret(field) > 0.2
    assert [pair for pair in PAIRS if not (field.reaches(*pair, 180) or field.reaches(*pair, 180))] == []


@pytest.mark.slow
def test_a_mote_that_never_leaves_another_channel_still_listens_for_the_drone() -> None:
    """Mote 2 is on standby, and each of its trains is answered at once by one of its neighbour's."""
    field = settled(GREY, Board())
    other = next(one for one in range(3, MOTES) if channels_of(field, 2, one).best)
    field.call(other).layer.expect_calls("test", 0.5, 0, HOUR_S)
    for mote, to in (2, other), (other, 2):
        field.nodes[mote].on_frame = lambda _, frame, mote=mote, to=to: field.nodes[mote].layer.post(
            train(12), to
        )
    for _ in range(300):
        if not (field.nodes[2].is_sending() or field.nodes[other].is_sending()):
            field.send(2, other, [train(12)])
        assert field.wait(0.2).air.heard_drone(2)
    assert len(field.nodes[2].got) > 20


@pytest.mark.slow
def test_an_invitation_whose_sounding_never_comes_changes_no_table() -> None:
    field = settled(GREY, Board()).wait(3 * HOUR_S)
    field.call(0).layer.soundings._due_at = 0
    assert field.wait_for(
        lambda: field.nodes[0].layer.station.sounds_at > field.nodes[0].layer.station.clock.now, 300
    )
    tables = [channels_of(field, mote, 0).heard for mote in range(1, MOTES)]
    before_mj = field.wait(80).spent_mj(1, "sounding")
    field.switch_off(0)
    assert 0 < field.wait(300).spent_mj(1, "sounding") - before_mj < 5
    assert [channels_of(field, mote, 0).heard for mote in range(1, MOTES)] == tables
