"""Promise 6 and the drone's call, under jamming, replays, reboots and floods of work."""

from collections.abc import Callable

import pytest

from frostline.formats.board import Board
from frostline.formats.cc2420 import ON_S_PER_HOUR
from frostline.formats.csl import Call, Train, open_call, pack_call
from frostline.formats.survey import FRAME_BYTES, FRAMES_PER_HOUR, HOUR_S
from frostline.mote.link.orders import FOREVER, ticks
from frostline.mote.link.timed_orders import WAKE_UP_TICKS, TimedOrder, Transmit
from frostline.mote.link_layers.csl.timing import CYCLE, GAP, STANDBY, STANDBY_PERIOD
from tests.support.csl_field import KEY, RADIOS, Field, bulk, clique, note, settled

pytestmark = pytest.mark.slow

NOBODY = 63
WHOLE_PERIOD = STANDBY_PERIOD // WAKE_UP_TICKS + 2  # wake-up frames
on_both = pytest.mark.parametrize("board", RADIOS.values(), ids=list(RADIOS))


def script(field: Field, radio: int, every: int, actions: Callable[[int], list[Transmit]]) -> None:
    """For two hours, that mote's radio is the attacker's. `actions` takes a tick."""
    if radio in field.nodes:
        field.switch_off(radio)
    now = ticks(field.clock_s(radio))
    each = (action for at in range(now + every, now + ticks(2 * HOUR_S), every) for action in actions(at))
    field.at(field.now_s, radio, *(TimedOrder(None, None, action, FOREVER) for action in each))


def jam(field: Field, *radios: int) -> None:
    """Two that collide, so that a listener cannot read an address and give up."""
    for radio in radios:
        script(
            field,
            radio,
            60_010 * WAKE_UP_TICKS,
            lambda at: [Transmit(at, NOBODY, [], "jamming", wake_ups=60_000, lead=60_000)],
        )


def wake(at: int, to: int, frame: bytes) -> Transmit:
    lead = WHOLE_PERIOD + GAP // WAKE_UP_TICKS
    return Transmit(at, to, [frame], "replays", wants_ack=True, wake_ups=WHOLE_PERIOD, lead=lead)


def assert_within_budgets(field: Field, mote: int = 0) -> None:
    assert field.peak_on_s[mote] <= ON_S_PER_HOUR and field.peak_frames(mote) <= FRAMES_PER_HOUR


@on_both
def test_a_mote_with_too_much_to_send_and_one_that_is_asked_too_much_keep_their_budgets(
    board: Board | None,
) -> None:
    field = settled(clique(4), board)
    for mote in field.nodes:
        field.call(mote).layer.expect_calls("test", 0.25, 0, 2 * HOUR_S)
    for turn in range(2 * HOUR_S // 4):
        field.send(1, 0, bulk(50) if turn % 20 == 0 else [note(turn.to_bytes(2))])
        for mote in 2, 3:
            field.send(mote, 0, [note(turn.to_bytes(2))])
        field.wait(4)
    for mote in 0, 1:
        assert field.peak_frames(mote) > 0.8 * FRAMES_PER_HOUR
        assert_within_budgets(field, mote)


def test_a_crash_as_each_train_ends_does_not_renew_the_budget() -> None:
    field = settled(clique(2))
    train = bulk(56)
    while field.now_s < HOUR_S:
        field.send(0, 1, train)
        aired = len(field.aired)
        field.wait_for(lambda aired=aired: len(field.aired) > aired + len(train) - 10, 30, step_s=0.02)
        field.reboot(0, 0.1, has_hint=True)
    assert 0.6 * FRAMES_PER_HOUR < field.peak_frames(0) <= FRAMES_PER_HOUR


def test_a_replayed_call_that_announces_a_train_cannot_keep_the_radio_on() -> None:
    field = settled(clique(2))
    field.send(1, 0, bulk(56))
    opened = ((aired.frame, open_call(KEY, 1, 0, aired.frame)) for aired in field.wait(30).aired)
    frame, delay = next((frame, call.train.delay) for frame, call in opened if call and call.train)
    script(
        field,
        1,
        STANDBY_PERIOD + ticks(0.3),
        lambda at: [wake(at, 0, frame), Transmit(at + delay + 50, 0, [bytes(FRAME_BYTES)], "replays")],
    )
    field.wait(2 * HOUR_S)
    assert field.peak_on_s[0] > ON_S_PER_HOUR / 2
    assert_within_budgets(field)


def test_a_train_of_no_frames_cannot_make_a_link_better_than_perfect() -> None:
    """Only this attack needs the mesh key."""

    def exchange(at: int) -> list[Transmit]:
        call = Call(STANDBY, False, at % CYCLE, at % 256, 0, Train(0, 700, 300, 0), [])
        return [wake(at, 0, pack_call(KEY, 1, 0, call)), Transmit(at + 750, 0, [bytes(10)], "replays")]

    field = Field(clique(2)).switch_on(0).wait(300)
    script(field, 1, STANDBY_PERIOD + ticks(0.3), exchange)
    assert field.wait(600).nodes[0].links.table[1].prr_in < 1


@pytest.mark.parametrize("period_s", [0.06, 0.25])
def test_jamming_cannot_keep_the_radio_on(period_s: float) -> None:
    field = Field(clique(3)).switch_on(0).wait(600)
    jam(field, 1, 2)
    field.call(0).layer.expect_calls("test", period_s, 0, 2 * HOUR_S)
    field.wait(2 * HOUR_S - 600)
    assert field.peak_on_s[0] > ON_S_PER_HOUR / 2
    assert_within_budgets(field)


@pytest.mark.parametrize("every_s", [3, 50])
def test_nor_can_it_if_the_mote_keeps_rebooting(every_s: float) -> None:
    field = Field(clique(3)).switch_on(0)
    jam(field, 1, 2)
    while field.now_s < HOUR_S:
        field.wait(every_s).reboot(0, 0.1, has_hint=False)
    assert_within_budgets(field)


# The drone's call


def is_ever_deaf(field: Field, seconds: int) -> bool:
    return not all(field.wait(1).air.heard_drone(0) for _ in range(seconds))


def next_sample_s(field: Field, mote: int) -> float:
    """At standby, and at least a second away."""
    sampling = field.air.timed[mote].sampling
    tick = sampling.tick_of(sampling.number_from(ticks(field.clock_s(mote) + 1)))
    return field.air.radios[mote].true_s(tick, field.now_s)


@on_both
@pytest.mark.parametrize("erases", [0, 1, 3])
def test_the_drone_is_heard_though_an_order_ends_just_before_a_sample(
    board: Board | None, erases: int
) -> None:
    field = settled(clique(2), board)
    for before_s in 0, 0.0005, 0.001, 0.003, 0.02, 0.04, 0.13:
        in_s = next_sample_s(field, 0) - before_s - field.now_s
        field.call(0).layer.expect_calls("test", 60, 0, in_s)
        field.wait(in_s - 0.1).flashes[0].erases = erases  # which the processor does at the order's end
        assert not is_ever_deaf(field, 20), before_s


@on_both
def test_the_drone_is_heard_though_a_shared_train_takes_the_place_of_a_sample(board: Board | None) -> None:
    field = settled(clique(2), board)
    for tenths in range(75):
        field.wait(next_sample_s(field, 0) + 7.5 - tenths / 10 - field.now_s)
        if field.call(0).budget.bulk_left() < 100:
            field.wait(9 * 60 * 7.5)
        field.call(0).layer.share([parcel.frame for parcel in bulk(40)], [1])
        assert not is_ever_deaf(field, 16), tenths


@on_both
def test_the_drone_is_heard_through_a_sweep_and_with_a_spent_budget(board: Board | None) -> None:
    field = Field(clique(2), board).wait(100).switch_on(0).wait(8)
    assert not is_ever_deaf(field, 600) and field.spent_mj(0) > 300
    budget = field.call(0).budget
    while budget.frames_left():
        budget.charge()
    assert not is_ever_deaf(field, 600)
