"""Each rule of benchmarks/radio.md, on scripted radios. The numbers are written out, to pin the model."""

import random
from itertools import pairwise

import pytest
from pytest import approx

from frostline.mote.link.orders import FOREVER, Listen, Order, Sampling, Send, Sleep
from frostline.sim.air import ImpossibleOrder
from frostline.sim.channel import Duplication, OversizedFrame
from frostline.sim.crystal import Crystal
from frostline.sim.faults import Fade, Loss, Partition
from tests.support.scripted_radios import Radios

SECOND = 32_768  # ticks
WAKE_S, TURN_S, SAMPLE_S = 1.2e-3, 192e-6, 0.33e-3
FRAME = bytes(range(83))
FRAME_S = 3.2e-3  # 100 bytes on the air
DRIFT = 41e-6
HIDDEN = {(0, 1): 1.0, (2, 1): 1e-9}  # mote 2 has the faintest of links to the receiver


def listen(channel: int = 0, seconds: float = 10, peek: bool = False) -> Listen:
    return Listen(channel, FOREVER, round(seconds * SECOND), "listening", peek)


def send(*frames: bytes, channel: int = 0) -> Send:
    return Send(channel, 0, list(frames or [FRAME]), "frames")


def tone(seconds: float, channel: int = 0) -> Send:
    return Send(channel, round(seconds * SECOND), [], "tones")


def every(period_s: float, *channels: int, first_s: float = 0.5, window_s: float = SAMPLE_S) -> Sampling:
    return Sampling(channels or (0,), first_s * SECOND, period_s * SECOND, "sampling", window_s)


def sleep(*samplings: Sampling) -> Sleep:
    return Sleep(samplings)


# Power, waking and air time


def test_sending_and_listening_cost_their_power_whether_or_not_anything_arrives_and_off_costs_nothing() -> (
    None
):
    rows = Radios().at(0, 0, tone(10, channel=1)).at(0, 1, listen(seconds=10)).at(0, 2, sleep()).close_hour()
    assert [row.energy_mj for row, _ in rows] == approx([522.012, 564.012, 0], rel=DRIFT)


def test_waking_takes_time_that_is_not_listening_and_a_frame_takes_its_bytes_and_17_more() -> None:
    radios = Radios().at(0, 0, send(FRAME, b"x"))
    row, on = radios.close_hour()[0]
    assert radios.told[0][0].at_s == approx(WAKE_S + FRAME_S + 18 * 32e-6)
    assert (on.tx_s, on.rx_s, on.wakes) == approx((FRAME_S + 18 * 32e-6, 0, 1))
    assert (row.tx_frames, row.tx_bytes) == (2, 84)


def test_a_radio_that_is_given_no_order_is_off_and_must_wake_again() -> None:
    radios = Radios().at(0, 0, send()).at(WAKE_S + FRAME_S + 1e-6, 0, send())
    assert radios.close_hour()[0][1].wakes == 2


@pytest.mark.parametrize(("then", "turns"), [(send(), 0), (send(channel=3), 1)])
def test_changing_channel_takes_a_turn_that_is_paid_as_listening(then: Send, turns: int) -> None:
    radios = Radios().at(0, 0, send(), then)
    _, on = radios.close_hour()[0]
    assert radios.told[0][1].at_s == approx(WAKE_S + 2 * FRAME_S + turns * TURN_S)
    assert (on.rx_s, on.wakes) == approx((turns * TURN_S, 1))


@pytest.mark.parametrize(("after_s", "heard"), [(TURN_S - 2e-6, []), (TURN_S + 2e-6, [b"reply"])])
def test_a_radio_is_deaf_while_it_turns_round(after_s: float, heard: list[bytes]) -> None:
    radios = Radios().at(0, 0, send(), listen()).at(FRAME_S + after_s, 1, send(b"reply"))
    assert radios.run(1).frames(0) == heard


# Samples and sensing


def test_a_sample_costs_31_microjoules_and_is_paid_in_its_own_hour() -> None:
    radios = Radios().at(0, 0, sleep(every(8)))
    for _ in range(3):
        row, on = radios.close_hour()[0]
        assert (on.wakes, on.rx_s, row.energy_mj) == approx((450, 450 * SAMPLE_S, 450 * 0.030612))


def test_replacing_a_sleep_often_makes_no_sample_free_or_paid_twice() -> None:
    radios = Radios()
    for step in range(3_000):
        radios.at(step * 1.1, 0, sleep(every(8, first_s=0.55)))
    assert radios.close_hour()[0][1].wakes == 450


def test_a_sample_that_is_interrupted_is_paid_in_full() -> None:
    radios = Radios().at(0, 0, sleep(every(8))).at(0.5 - WAKE_S / 2, 0, sleep())
    assert radios.close_hour()[0][1][1:3] == approx((SAMPLE_S, 1))


def test_a_sample_that_is_due_sooner_than_the_radio_can_wake_senses_nothing() -> None:
    radios = Radios().at(0, 0, tone(1)).at(0.5 - WAKE_S / 2, 1, sleep(every(8)))
    assert not radios.run(2).told[1]


@pytest.mark.parametrize(
    ("start_s", "channel", "is_sensed"),
    [(0.495, 0, True), (0.495, 1, False), (0.49, 0, False), (0.501, 0, False)],
)
def test_a_sample_senses_only_what_is_on_its_channel_at_its_instant(start_s, channel, is_sensed) -> None:
    radios = Radios().at(0, 1, sleep(every(1))).at(start_s - WAKE_S, 0, send(FRAME, FRAME, channel=channel))
    told = [(result.sensed, result.sender, result.frame) for _, result in radios.run(5).told[1]]
    assert told == [(0, -1, b"")] * is_sensed


def test_a_sampling_hops_over_its_channels() -> None:
    radios = Radios().at(0, 1, sleep(every(1, 4, 5, 6))).at(0, 0, tone(10, channel=6))
    [(at_s, result)] = radios.run(20).told[1]
    assert (at_s, result.sensed) == approx((2.5 + SAMPLE_S, 6), rel=DRIFT)


def test_a_long_sample_is_paid_until_it_senses() -> None:
    radios = Radios().at(0, 1, sleep(every(1, window_s=0.1))).at(1.54 - WAKE_S, 0, send())
    assert radios.close_hour()[1][1][1:3] == approx((0.14 + SAMPLE_S, 2), abs=1e-4)


@pytest.mark.parametrize(("apart_s", "is_sensed"), [(0, False), (1e-3, False), (-1e-3, False), (2e-3, True)])
def test_a_radio_cannot_sample_two_channels_at_once(apart_s: float, is_sensed: bool) -> None:
    samplings = every(1, 5), every(1, 0, first_s=0.5 + apart_s)
    radios = Radios().at(0, 1, sleep(*samplings)).at(10, 0, tone(5))
    assert radios.run(9).air.heard_drone(1) == is_sensed
    assert bool(radios.run(20).told[1]) == is_sensed


def test_a_signal_has_one_draw_for_each_listener_however_often_it_is_sampled() -> None:
    radios = Radios({(0, 1): 0.3, (0, 2): 0.3})
    for turn in range(1_000):
        radios.at(turn, 0, tone(0.5)).at(turn, 1, sleep(every(0.01))).at(turn, 2, sleep(every(0.01)))
    one, other = ({int(at_s) for at_s, _ in told} for told in radios.run(1_000).told[1:])
    assert (len(one), len(other), len(one & other)) == approx((300, 300, 90), abs=45)


def test_listening_ends_after_a_quiet_time_which_a_signal_puts_off() -> None:
    order = Listen(0, SECOND, FOREVER, "listening")
    radios = Radios().at(0, 1, order, order).at(0.5, 0, tone(1))
    told = [(round(at_s, 2), result.sensed) for at_s, result in radios.run(9).told[1]]
    assert told == [(2.5, 0), (3.5, -1)]


def test_no_listening_is_shorter_than_a_sample() -> None:
    assert Radios().at(0, 0, listen(seconds=0)).close_hour()[0][1].rx_s == approx(SAMPLE_S)


# When a frame arrives


def test_frames_sent_back_to_back_all_arrive_and_are_counted() -> None:
    radios = Radios().at(0, 1, listen(), listen()).at(1, 0, send(FRAME, b"x"))
    row, _ = radios.close_hour()[1]
    assert radios.frames(1) == [FRAME, b"x"]
    assert (row.rx_frames, row.rx_bytes) == (2, 84)


def test_a_frame_that_a_sample_senses_as_it_begins_can_be_received() -> None:
    radios = Radios().at(0, 1, sleep(every(1)), listen()).at(0.5001 - WAKE_S, 0, send())
    row, on = radios.close_hour()[1]
    assert (row.rx_frames, on.wakes, on.unpaid_frames) == (1, 1, 0)


@pytest.mark.parametrize(
    ("at_s", "order", "arrives"),
    [
        (1 - 2e-6, listen(), True),
        (1 + 2e-6, listen(), False),
        (0.5, listen(seconds=0.5 + FRAME_S + 1e-4), True),
        (0.5, listen(seconds=0.5 + FRAME_S - 1e-4), False),
        (0.5, listen(channel=1), False),
        (0.5, tone(1, channel=1), False),
        (0.5, sleep(), False),
        (0.5, sleep(every(1, window_s=0.9)), False),
    ],
)
def test_a_frame_arrives_only_at_a_radio_that_listened_to_all_of_it(at_s, order: Order, arrives) -> None:
    radios = Radios().at(1, 0, send()).at(at_s, 1, order)
    assert radios.close_hour()[1][0].rx_frames == len(radios.frames(1)) == arrives


def test_all_16_channels_have_the_same_links_and_a_link_may_go_one_way() -> None:
    radios = Radios({(0, 1): 1.0})
    for channel in range(16):
        radios.at(channel, 1, listen(channel, 0.2), send(channel=channel))
        radios.at(channel + 0.1, 0, send(channel=channel), listen(channel, 0.2))
    assert (len(radios.run(20).frames(1)), len(radios.frames(0))) == (16, 0)


def test_a_frame_arrives_by_its_links_draw() -> None:
    radios = Radios({(0, 1): 0.7}).at(0, 1, *[listen()] * 1_000).at(1, 0, send(*[FRAME] * 1_000))
    assert len(radios.run(9).frames(1)) == approx(700, abs=45)


@pytest.mark.parametrize(
    ("after_s", "order", "arrives"),
    [
        (-FRAME_S - 2e-6, send(), True),
        (-FRAME_S + 2e-6, send(), False),
        (FRAME_S - 2e-6, send(), False),
        (FRAME_S + 2e-6, send(), True),
        (FRAME_S / 2, tone(1e-4), False),
        (0, send(channel=1), True),
    ],
)
def test_any_overlap_from_the_faintest_link_spoils_a_frame(after_s: float, order: Send, arrives) -> None:
    radios = Radios(HIDDEN).at(0, 1, listen()).at(1, 0, send()).at(1 + after_s, 2, order)
    assert len(radios.run(2).frames(1)) == arrives


def test_a_sender_with_no_link_to_the_receiver_spoils_nothing() -> None:
    radios = Radios({(0, 1): 1.0, (1, 2): 1.0, (2, 0): 1.0}).at(0, 1, listen())
    assert radios.at(1, 0, send()).at(1, 2, send()).run(2).frames(1) == [FRAME]


def test_a_tone_is_no_frame() -> None:
    radios = Radios().at(0, 1, listen(seconds=3)).at(1, 0, tone(1))
    (sender, _), (listener, _), _ = radios.close_hour()
    assert (sender.tx_frames, listener.rx_frames, radios.told[1][0].result.sensed) == (0, 0, 0)


# Giving up


def test_a_listener_may_read_8_bytes_and_switch_off_which_counts_as_no_frame() -> None:
    radios = Radios().at(0, 1, listen(peek=True)).at(0, 2, listen(peek=True), listen()).at(0, 0, send())
    row, on = radios.close_hour()[1]
    assert (radios.frames(1), radios.frames(2)) == ([FRAME[:8]], [FRAME[:8], FRAME])
    assert (row.rx_frames, row.rx_bytes, on.rx_s) == approx((0, 0, 25 * 32e-6))


@pytest.mark.parametrize(("after_s", "read"), [(7e-4, []), (9e-4, [FRAME[:8]])])
def test_first_bytes_are_read_only_if_the_frame_is_arriving_so_far(after_s: float, read: list[bytes]) -> None:
    radios = Radios(HIDDEN).at(0, 1, listen(peek=True), listen()).at(1, 0, send()).at(1 + after_s, 2, send())
    assert radios.run(2).frames(1) == read


# Clocks


def test_crystals_agree_at_hour_0_and_err_by_30_ppm_and_a_daily_sine_of_10() -> None:
    rng = random.Random(1)
    crystals = [Crystal(rng) for _ in range(500)]
    assert max(abs(crystal.clock_s(0)) for crystal in crystals) < 1e-12
    offsets_ppm = sorted((crystal.clock_s(86_400) / 86_400 - 1) * 1e6 for crystal in crystals)
    assert offsets_ppm[::124] == approx([-30, -15, 0, 15, 30], abs=3) and max(map(abs, offsets_ppm)) <= 30
    peaks = set()
    for crystal in crystals:
        rates = [
            (crystal.clock_s(at_s + 600) - crystal.clock_s(at_s)) / 600 for at_s in range(0, 86_400, 600)
        ]
        assert max(rates) - min(rates) == approx(20e-6, rel=0.01)
        assert crystal.rate(300) == approx(rates[0], abs=1e-8)
        peaks.add(rates.index(max(rates)) // 6)
    assert len(peaks) == 24


@pytest.mark.parametrize("order", [Sleep((), 100 * SECOND), listen(seconds=100), tone(100)])
def test_every_order_is_timed_by_the_motes_own_crystal(order: Order) -> None:
    radios = Radios().at(0, 0, order).run(200)
    lasted_s = radios.told[0][0].at_s - (0 if isinstance(order, Sleep) else WAKE_S)
    assert radios.air.radios[0].crystal.clock_s(lasted_s) == approx(100, abs=1e-5)
    assert abs(lasted_s - 100) > 1e-3


@pytest.mark.parametrize("jump_s", [-3e7, -3, 3, 3e7])
def test_a_jump_of_the_clock_neither_makes_nor_forgives_samples(jump_s: float) -> None:
    radios = Radios().at(0, 0, sleep(every(8)), sleep(every(8))).run(1_800)
    radios.air.skew(0, jump_s)
    assert [result.is_late for _, result in radios.told[0]] == [True] * (abs(jump_s) > 8)
    assert radios.close_hour()[0][1].wakes == approx(450, abs=1)


# The drone


@pytest.mark.parametrize(
    ("order", "at_s", "answers"),
    [
        (sleep(every(20)), 8.4, True),
        (sleep(every(20)), 8.6, False),
        (sleep(every(20)), 0.4, False),
        (sleep(every(1, 1)), 9, False),
        (sleep(every(5, 0, 1)), 8.4, True),
        (sleep(every(5, 0, 1)), 8.6, False),
        (listen(seconds=1), 8.9, True),
        (listen(seconds=1), 9.1, False),
        (listen(channel=1), 5, False),
        (tone(10), 5, False),
    ],
)
def test_the_drone_is_heard_only_on_channel_0_in_the_8_s_of_its_call(order: Order, at_s, answers) -> None:
    assert Radios().at(0, 0, order).run(at_s).air.heard_drone(0) == answers


def test_a_mote_that_was_stopped_must_hear_the_drone_anew() -> None:
    radios = Radios().at(0, 0, listen()).run(1)
    radios.air.switch_off(0)
    assert not radios.run(2).air.heard_drone(0)


# Faults


@pytest.mark.parametrize(
    ("kind", "keys", "arrives"),
    [
        (Partition, {}, True),
        (Fade, {"chance": 1, "minutes": 60, "seed": 1}, True),
        (Loss, {"loss": 1}, False),
    ],
)
def test_a_partition_or_fade_takes_a_links_collisions_away_and_loss_does_not(kind, keys, arrives) -> None:
    radios = Radios({(0, 1): 1.0, (2, 1): 1.0}).at(0, 1, listen()).at(1, 0, send()).at(1, 2, send(b"x"))
    kind(number=0, at_s=0, motes=(2,), **keys).impair(radios.channel)
    assert radios.run(2).frames(1) == [FRAME] * arrives


def test_an_echo_reaches_only_a_radio_that_is_listening() -> None:
    radios = Radios().at(0, 0, send()).at(0.01, 1, listen(seconds=100)).at(0.01, 2, sleep(every(0.002)))
    radios.channel.duplicate(0, Duplication(frozenset([0]), 1, 50))
    assert (radios.run(100).frames(1), radios.told[2]) == ([FRAME], [])


def test_a_radio_takes_in_one_frame_at_a_time_echoes_included() -> None:
    radios = Radios().at(0, 0, send(*[FRAME] * 50)).at(0, 1, *[listen()] * 100)
    radios.channel.duplicate(0, Duplication(frozenset([0]), 1, 0.05))
    times_s = [at_s for at_s, _ in radios.run(1).told[1]]
    assert min(later - one for one, later in pairwise(times_s)) > FRAME_S - 1e-6


def test_a_frame_whose_sender_stops_is_paid_so_far_and_nothing_of_it_arrives() -> None:
    radios = Radios().at(0, 0, send()).at(0, 1, listen(peek=True)).run(WAKE_S + 5e-4)
    radios.air.switch_off(0)
    assert radios.close_hour()[0][1].tx_s == approx(5e-4)
    assert not radios.frames(1)


@pytest.mark.parametrize(
    "orders",
    [
        [listen(channel=16)],
        [sleep(every(1, 16))],
        [sleep(every(1, window_s=1e-4))],
        [sleep(every(1e-3))],
        [send(), listen()],
        [send(bytes(117))],
    ],
)
def test_an_order_that_no_radio_can_carry_out_stops_the_run(orders: list[Order]) -> None:
    radios = Radios()
    with pytest.raises((ImpossibleOrder, OversizedFrame)):
        for order in orders:
            radios.air.carry_out(0, order)


# Hours


def test_an_order_that_spans_two_hours_is_paid_in_both() -> None:
    radios = Radios().at(3_590 - WAKE_S, 0, listen(seconds=30)).at(3_580 - WAKE_S, 1, tone(30, channel=1))
    hours = [radios.close_hour() for _ in range(2)]
    assert [rows[0][1].rx_s for rows in hours] == approx([10, 20], abs=0.01)
    assert [rows[1][1].tx_s for rows in hours] == approx([20, 10], abs=0.01)


def test_the_peak_is_that_of_any_60_minutes_however_late_an_order_is_metered() -> None:
    radios = Radios().at(3_000, 0, listen(seconds=40)).at(6_000, 0, listen(seconds=40))
    radios.at(0, 1, listen(seconds=7_200))
    radios.at(1_800, 2, Sleep((every(1, window_s=0.02),), 5_400 * SECOND))
    radios.close_hour()
    assert [on.peak_on_s for _, on in radios.close_hour()] == approx([80, 3_660, 72], abs=0.1)


def test_no_minute_of_the_first_hour_counts_twice_in_its_peak() -> None:
    [(_, on), *_] = Radios().at(130, 0, listen(seconds=40)).close_hour()
    assert on.peak_on_s == approx(40, abs=0.1)
