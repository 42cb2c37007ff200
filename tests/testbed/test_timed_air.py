"""Timed orders, as mote/link/timed_orders.py specifies them, on radios with none of the board's effects."""

import pytest

from frostline.formats.cc2420 import SAMPLE_S, TURN_S, WAKE_S, air_s
from frostline.mote.link.orders import FOREVER, LATE, Sampling
from frostline.mote.link.timed_orders import ANYONE, HOP_TICKS, Action, Receive, TimedOrder, Transmit
from frostline.sim.air import ImpossibleOrder
from frostline.sim.channel import Duplication, OversizedFrame
from tests.support.scripted_radios import Radios
from tests.support.testbed.timed_air import FRAME, SECOND, act, frames, outcome, receive, sample, send

ALL = {(one, other): 1.0 for one in range(3) for other in range(3) if one != other}


def wake(to: int = 1, wake_ups: int = 100, lead: int = 100, at: int = SECOND + 1_600, **more) -> TimedOrder:
    """By default the sequence lies evenly around the first second."""
    return send(at, to, wake_ups=wake_ups, lead=lead, **more)


def play(*orders: TimedOrder, until_s: float = 3, links=None, seed: int = 1) -> Radios:
    """Each mote in turn gets one order at the start."""
    radios = Radios(links, seed)
    for mote, order in enumerate(orders):
        radios.at(0, mote, order)
    return radios.run(until_s)


def true_s(radios: Radios, mote: int, tick: int) -> float:
    return radios.air.radios[mote].true_s(tick, tick / SECOND)


def test_frames_go_at_their_tick_a_turnaround_apart_and_are_stamped_to_the_tick() -> None:
    at = 600 * SECOND  # by when the clocks differ by hundreds of ticks
    order = send(at, frames=[FRAME, b"b"])
    radios = play(order, receive(at - 2_000, for_ticks=4_000, count=2), until_s=601)
    first_s = true_s(radios, 0, at)
    second_s = first_s + air_s(len(FRAME)) + TURN_S
    heard = outcome(radios, 1).heard
    assert [(one.sender, one.to, one.frame) for one in heard] == [(0, 1, FRAME), (0, 1, b"b")]
    assert [one.tick for one in heard] == [radios.air.radios[1].tick_at(at_s) for at_s in (first_s, second_s)]
    assert abs(heard[0].tick - at) > 100
    assert radios.told[0][0].at_s == radios.told[1][0].at_s == pytest.approx(second_s + air_s(1), abs=1e-8)
    sent = outcome(radios, 0)
    assert (sent.order, sent.has_acted, sent.frames_sent, sent.celsius) == (order, True, 2, None)
    row, on = radios.close_hour()[0]
    assert (row.tx_frames, on.wakes) == (2, 1)
    assert (on.tx_s, on.rx_s) == pytest.approx((air_s(len(FRAME)) + air_s(1), TURN_S))
    assert sent.on_s == pytest.approx(on.tx_s + on.rx_s)


@pytest.mark.parametrize(
    ("to", "order", "arrives"),
    [
        (1, receive(), True),
        (ANYONE, receive(), True),
        (1, receive(sender=ANYONE), True),
        (2, receive(), False),
        (1, receive(sender=2), False),
        (1, receive(channel=3), False),
        (1, receive(SECOND + 5), False),
        (1, receive(for_ticks=70), False),
    ],
)
def test_a_reception_takes_whole_frames_of_its_sender_that_are_for_it(to, order, arrives) -> None:
    assert frames(play(send(to=to), order), 1) == [FRAME] * arrives


@pytest.mark.parametrize(("sent_at", "ends"), [(2 * SECOND, 40), (SECOND + 30, 900)])
def test_a_reception_gives_up_only_if_it_has_sensed_nothing(sent_at: int, ends: int) -> None:
    radios = play(send(sent_at, to=2), act(Receive(SECOND, SECOND + 40, SECOND + 900, 0, "received")))
    assert radios.told[1][0].at_s == pytest.approx(true_s(radios, 1, SECOND + ends))
    assert outcome(radios, 1).on_s == pytest.approx(ends / SECOND, rel=1e-3)


@pytest.mark.parametrize("callee", [receive(ack=b"ack"), sample(ack=b"ack")], ids=["reception", "sample"])
def test_a_frame_that_asks_is_acknowledged_after_a_turnaround_and_the_acknowledgement_counts(callee) -> None:
    radios = play(send(wants_ack=True), callee)
    assert (frames(radios, 0), frames(radios, 1)) == ([b"ack"], [FRAME])
    ends_s = true_s(radios, 0, SECOND) + air_s(len(FRAME)) + TURN_S + air_s(3)
    assert radios.told[0][0].at_s == radios.told[1][0].at_s == pytest.approx(ends_s, abs=1e-8)
    assert outcome(radios, 1).frames_sent == radios.close_hour()[1][0].tx_frames == 1


@pytest.mark.parametrize(
    ("order", "ack"),
    [(send(), b"ack"), (send(wants_ack=True), None), (send(to=ANYONE, wants_ack=True), b"ack")],
)
def test_no_other_frame_is_acknowledged(order: TimedOrder, ack: bytes | None) -> None:
    radios = play(order, receive(ack=ack))
    assert (frames(radios, 0), frames(radios, 1), outcome(radios, 1).frames_sent) == ([], [FRAME], 0)


def test_an_order_allows_one_acknowledgement() -> None:
    radios = Radios().at(0, 0, send(wants_ack=True), send(SECOND + 300, wants_ack=True))
    radios.at(0, 1, receive(count=5, ack=bytes(16))).run(2)
    assert [len(result.heard) for _, result in radios.told[0]] == [1, 0]
    assert radios.told[0][1].result.on_s == pytest.approx(air_s(40) + TURN_S + air_s(16), abs=4e-5)


@pytest.mark.parametrize(("other_at", "is_busy"), [(SECOND - 40, True), (SECOND - 90, False)])
def test_a_sender_that_assesses_the_channel_sends_nothing_if_it_is_busy(other_at: int, is_busy: bool) -> None:
    radios = play(send(assess=True), receive(SECOND - 10), send(other_at))
    sent = outcome(radios, 0)
    assert (sent.was_busy, sent.frames_sent, frames(radios, 1)) == (
        is_busy,
        1 - is_busy,
        [FRAME] * (1 - is_busy),
    )
    assert sent.on_s == pytest.approx(SAMPLE_S + (0 if is_busy else TURN_S + air_s(len(FRAME))))


@pytest.mark.parametrize(
    ("other", "arrives"),
    [
        (send(SECOND + 50), False),
        (send(SECOND + 70), True),
        (send(SECOND + 50, channel=1), True),
        (wake(to=0, frames=[]), False),
        (wake(to=0, wake_ups=40), True),
    ],
)
def test_frames_collide_with_frames_and_with_wake_up_frames(other: TimedOrder, arrives: bool) -> None:
    assert frames(play(send(), receive(), other, links=ALL | {(2, 1): 0.001}), 1) == [FRAME] * arrives


@pytest.mark.parametrize(
    ("order", "is_missed"),
    [
        (send(39), True),
        (send(40), False),
        (send(56, assess=True), True),
        (send(57, assess=True), False),
        (wake(at=3_239), True),
        (wake(at=3_240), False),
        (receive(39), True),
    ],
)
def test_an_action_is_missed_if_the_radio_cannot_wake_in_time(order: TimedOrder, is_missed: bool) -> None:
    result = outcome(play(order), 0)
    assert (result.was_missed, result.has_acted, result.on_s == 0) == (is_missed, not is_missed, is_missed)


@pytest.mark.parametrize("first", range(SECOND, SECOND + 32))
def test_any_sample_within_a_wake_up_sequence_learns_the_rendezvous(first: int) -> None:
    radios = play(wake(), sample(first, action=Transmit(2 * SECOND, 0, [FRAME], "sent")))
    result = outcome(radios, 1)
    (heard,) = result.heard
    assert (heard.sender, heard.to, heard.frame, result.has_acted) == (0, 1, b"", False)
    assert abs(heard.rendezvous - radios.air.radios[1].tick_at(true_s(radios, 0, SECOND + 1_600))) <= 1
    assert 0 <= heard.tick - first <= 32
    assert [on.unpaid_frames for _, on in radios.close_hour()] == [0, 0, 0]


@pytest.mark.parametrize(("lead", "wakes", "idle_s"), [(100, 1, 0), (200, 2, 100 * 32 / SECOND)])
def test_wake_up_frames_are_paid_and_are_not_counted(lead: int, wakes: int, idle_s: float) -> None:
    radios = play(wake(lead=lead), receive(SECOND - 1_000, for_ticks=4_000))
    assert frames(radios, 1) == [FRAME]
    (row, on), (heard, _), _ = radios.close_hour()
    assert (row.tx_frames, outcome(radios, 0).frames_sent, heard.rx_frames, on.wakes) == (1, 1, 1, wakes)
    assert on.tx_s == pytest.approx(100 * air_s(4) + air_s(len(FRAME)))
    gaps = 99 if idle_s else 100
    assert on.rx_s == pytest.approx(gaps * (32 / SECOND - air_s(4)), rel=1e-3)
    assert radios.meter.purposes["waking"].tx_frames == 0


def test_a_long_sequence_is_no_more_events_than_a_short_one() -> None:
    def events(wake_ups: int) -> int:
        order = wake(wake_ups=wake_ups, lead=wake_ups, at=8 * SECOND)
        return play(order, sample(8 * SECOND - 800, period=8 * SECOND), until_s=9).queue._agenda.added

    assert events(7_680) == events(50) < 20


def test_each_wake_up_frame_has_a_draw_of_its_own() -> None:
    """The sample lies within one frame. It takes its draw to sense, and one of the next two to hear."""
    links = {(0, 1): 0.5}
    heard = sum(bool(play(wake(), sample(SECOND + 5), links=links, seed=seed).told[1]) for seed in range(800))
    assert 270 < heard < 330


@pytest.mark.parametrize("order", [wake(to=2), send(to=2, frames=[bytes(116)])], ids=["wake-up", "frame"])
def test_a_frame_for_another_is_given_up_and_the_samples_go_on(order: TimedOrder) -> None:
    radios = play(order, sample(until=int(3.5 * SECOND)), until_s=4)
    result = outcome(radios, 1)
    assert not result.heard
    assert 3 * SAMPLE_S + 0.4e-3 < result.on_s < 3 * SAMPLE_S + 0.7e-3
    row, on = radios.close_hour()[1]
    assert (row.rx_frames, on.wakes) == (0, 3)
    assert radios.meter.purposes["woken"].by_mote_mj[1] > 0


def test_a_woken_radio_sleeps_again_once_it_is_quiet_or_after_two_long_frames() -> None:
    ended = play(send(SECOND - 40), sample(SECOND, until=SECOND + 9_000))
    assert outcome(ended, 1).on_s == pytest.approx(air_s(40) - 40 / SECOND + 48 / SECOND, abs=1e-4)
    jammed = play(wake(), sample(until=SECOND + 9_000), wake(at=SECOND + 1_610))
    assert outcome(jammed, 1).on_s == pytest.approx(SAMPLE_S + 2 * (air_s(116) + TURN_S))


@pytest.mark.parametrize(("at", "samples"), [(SECOND + 50, 0), (SECOND + 51, 1)])
def test_a_sample_that_would_run_into_the_action_is_left_out(at: int, samples: int) -> None:
    radios = play(sample(SECOND, action=Transmit(at, 1, [FRAME], "sent")))
    assert outcome(radios, 0).frames_sent == 1
    assert radios.close_hour()[0][1].wakes == 1 + samples


@pytest.mark.parametrize("to", [1, 2])
def test_a_reception_that_runs_into_the_action_makes_it_missed(to: int) -> None:
    result = outcome(play(send(to=to), sample(action=Transmit(SECOND + 55, 0, [FRAME], "sent"))), 1)
    assert (result.was_missed, result.has_acted, len(result.heard)) == (True, False, to == 1)


def test_a_replaced_order_has_no_outcome_and_its_time_is_in_the_next() -> None:
    second = sample(SECOND // 2, until=5 * SECOND)
    result = outcome(Radios().at(0, 0, sample(until=3 * SECOND)).at(2.2, 0, second).run(9), 0)
    assert result.order is second
    assert result.on_s == pytest.approx(5 * SAMPLE_S)


def test_every_sample_is_paid_once_however_often_the_order_is_replaced() -> None:
    radios = Radios()
    for place in range(20_000):
        radios.at(place * 0.0173, 0, sample(100, period=500, until=400 * SECOND))
    assert radios.close_hour()[0][1].wakes == len(range(100, 400 * SECOND - 10, 500))


def test_an_order_with_the_same_samples_loses_none() -> None:
    radios = Radios().at(0, 0, send()).at(0, 1, sample()).at(1 - WAKE_S / 2, 1, sample()).run(2)
    assert frames(radios, 1) == [FRAME]


@pytest.mark.parametrize("first", [sample(), receive()], ids=["reception", "action"])
def test_an_order_is_dropped_if_the_radio_is_busy_and_comes_to_an_outcome(first: TimedOrder) -> None:
    radios = Radios().at(0, 0, send()).at(0, 1, first).at(1.001, 1, send(2 * SECOND)).run(3)
    assert outcome(radios, 1).order is first


def test_an_order_waits_for_a_reception_that_comes_to_nothing() -> None:
    second = send(2 * SECOND)
    radios = Radios().at(0, 0, send(to=2)).at(0, 1, sample()).at(1.0005, 1, second).run(3)
    assert outcome(radios, 1).order is second


def test_an_echo_reaches_only_a_radio_that_listens() -> None:
    radios = Radios()
    radios.channel.duplicate(1, Duplication(frozenset([0]), 1.0, 0.5))
    radios.at(0, 0, send(to=ANYONE)).at(0, 1, receive(for_ticks=SECOND, count=2))
    radios.at(1.01, 2, sample(period=100, until=2 * SECOND)).run(3)
    assert (frames(radios, 1), frames(radios, 2)) == ([FRAME, FRAME], [])


def test_a_partition_that_begins_during_a_sequence_cuts_it() -> None:
    radios = play(wake(), sample(), until_s=0.99)
    radios.channel.filter_links(1, lambda sender, links: [])
    assert not radios.run(2).told[1]


def test_a_mote_that_stops_sends_no_more_and_pays_so_far() -> None:
    radios = play(wake(), sample(), until_s=0.98)
    radios.air.switch_off(0)
    on = radios.close_hour()[0][1]
    assert not radios.told[0] and not radios.told[1]
    assert on.tx_s + on.rx_s == pytest.approx(0.98 - true_s(radios, 0, SECOND - 1_600), abs=1e-6)


BUSY = [Receive(SECOND - 900, 2 * SECOND, 2 * SECOND, 1, "received"), wake().action, send(2 * SECOND).action]


@pytest.mark.parametrize("jump_s", [-9_000, 6])
@pytest.mark.parametrize("action", [None, *BUSY])
def test_a_jump_of_more_than_a_period_ends_any_order_at_once(action: Action | None, jump_s: float) -> None:
    radios = play(sample(action=action, period=5 * SECOND), until_s=1)
    radios.air.skew(0, jump_s)
    on = radios.close_hour()[0][1]
    assert radios.told[0] == [(1, LATE)]
    assert on.tx_s + on.rx_s < 0.05


@pytest.mark.parametrize(
    ("action", "jump_s", "ends_s"),
    [(BUSY[0], -4, 2), (BUSY[0], 4, 2), (BUSY[1], -4, 1.05), (BUSY[2], -4, 6), (BUSY[2], 4, 1)],
)
def test_a_shorter_jump_moves_only_an_action_that_has_not_begun(action, jump_s: float, ends_s: float) -> None:
    radios = play(sample(action=action, period=5 * SECOND), until_s=1)
    radios.air.skew(0, jump_s)
    assert radios.run(9).told[0][0].at_s == pytest.approx(ends_s, abs=0.01)
    assert outcome(radios, 0).was_missed == (ends_s == 1)


@pytest.mark.parametrize(
    ("order", "answers"),
    [
        (sample(period=8 * SECOND), True),
        (sample(period=8 * SECOND, until=2 * SECOND), False),
        (TimedOrder(Sampling((1,), 0, SECOND, "samples"), None, None, FOREVER), False),
        (sample(action=wake(wake_ups=9_000, lead=9_000, at=20 * SECOND).action), False),
        (receive(15 * SECOND), True),
    ],
)
def test_the_drone_is_heard_only_by_listening_on_its_channel(order: TimedOrder, answers: bool) -> None:
    assert play(order, until_s=19.9).air.heard_drone(0) == answers


@pytest.mark.parametrize(
    "order",
    [
        sample(ack=bytes(17)),
        receive(ack=bytes(17)),
        sample(period=40),
        send(channel=16),
        send(to=ANYONE + 1),
        send(frames=[]),
        send(frames=[bytes(117)]),
        wake(wake_ups=101),
        wake(lead=65_536),
        wake(frames=[], wants_ack=True),
        act(Action(SECOND, "tone", 0, 0)),
        send(channel=9, hops=7),
        TimedOrder(Sampling((0, 1), 0, SECOND, "samples", slots=(0,)), None, None, FOREVER),
        TimedOrder(Sampling((0, 1), 0, SECOND, "samples", slots=(5, 3)), None, None, FOREVER),
        TimedOrder(Sampling((0, 1), 0, 1_000, "samples", slots=(0, 126)), None, None, FOREVER),
    ],
)
def test_what_no_radio_can_do_is_refused(order: TimedOrder) -> None:
    with pytest.raises((ImpossibleOrder, OversizedFrame)):
        play(order)


def test_an_action_that_hops_is_repeated_on_each_next_channel_and_every_repeat_is_paid() -> None:
    radios = play(
        send(to=ANYONE, channel=2, hops=3), receive(for_ticks=85, channel=2, hops=3), receive(channel=4)
    )
    assert [round((heard.tick - SECOND) / HOP_TICKS) for heard in outcome(radios, 1).heard] == [0, 1, 2, 3]
    assert [round((heard.tick - SECOND) / HOP_TICKS) for heard in outcome(radios, 2).heard] == [2]
    assert outcome(radios, 0).frames_sent == 4
    sender, listener, _ = [row for _, row in radios.close_hour()]
    assert sender.wakes == listener.wakes == 4
    assert sender.tx_s == pytest.approx(4 * air_s(len(FRAME)))


def test_a_repeat_for_which_the_radio_cannot_wake_in_time_ends_the_order() -> None:
    assert outcome(play(send(frames=[bytes(100)], hops=3)), 0).frames_sent == 1


@pytest.mark.parametrize(("channel", "slot", "is_woken"), [(5, 18, True), (5, 64, False), (0, 18, False)])
def test_uneven_samples_are_taken_at_their_slots_on_their_channels(channel, slot, is_woken) -> None:
    sampling = Sampling((0, 5), 0, SECOND, "samples", slots=(0, 18))
    at = 2 * SECOND + slot * 2 * SECOND // 128 + 5
    radios = play(send(at, channel=channel), TimedOrder(sampling, None, None, FOREVER), until_s=4)
    assert frames(radios, 1) == [FRAME] * is_woken
    assert all(sampling.number_from(sampling.tick_of(number)) == number for number in range(-5, 5))


def test_a_mote_cannot_change_an_order_that_it_has_given() -> None:
    ack = bytearray(b"old")
    sender, callee = send(wants_ack=True), sample(ack=ack)
    radios = play(sender, callee, until_s=0.5)
    ack[:] = b"new"
    callee.ack = bytes(50)
    sender.action.frames[0] = b"new"
    radios.run(2)
    assert (frames(radios, 0), frames(radios, 1)) == ([b"old"], [FRAME])


def test_a_wake_up_frame_carries_nothing_but_a_callee_and_a_whole_time() -> None:
    (heard,) = outcome(play(wake(lead=100.73, frames=[b"secret"]), sample()), 1).heard
    assert heard.frame == b""
    assert (heard.rendezvous - heard.tick) % 32 == 0
