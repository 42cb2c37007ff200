"""A host's session against the emulated co-processor, one message at a time."""

from collections.abc import Iterator

import pytest

from frostline.device.coprocessor import session
from frostline.device.coprocessor.credit import CREDIT_LOW_S
from frostline.device.coprocessor.line import pack
from frostline.device.coprocessor.messages import ALERT_S, CREDIT_MAX_S, Burst, VisitFrame
from frostline.device.radio import DRONE, RadioDown
from frostline.formats.cc2420 import DRONE_CALL_S, TICKS_PER_S
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import FOREVER, Sampling, ticks
from frostline.mote.link.timed_orders import ANYONE, Receive, TimedOrder, Transmit
from frostline.testbed.emulator import coprocessor, server
from tests.support.emulated_radios import LATENCY_S, HandHost, Rig, emulated_radios

STANDBY = TimedOrder(Sampling((0,), 0.0, 4.0 * TICKS_PER_S, "standby"), None, None, FOREVER)


@pytest.fixture(autouse=True)
def _no_real_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    """A report is then repeated at every step."""
    monkeypatch.setattr(server, "REPEAT_REAL_S", 0.0)
    monkeypatch.setattr(coprocessor, "REPEAT_REAL_S", 0.0)


@pytest.fixture
def rig() -> Iterator[Rig]:
    with emulated_radios() as made:
        yield made


def after(host: HandHost, seconds: float) -> int:
    return host.next_report().tick + ticks(seconds)


def sending(at: int, to: int = ANYONE, wants_ack: bool = False) -> TimedOrder:
    return TimedOrder(None, None, Transmit(at, to, [b"frost"], "test", wants_ack=wants_ack), FOREVER)


def frames_sent(rig: Rig, mote: int) -> int:
    rig.server.radios.read_meter()
    return rig.server.radios.usages[mote].frames


def test_a_frame_and_its_acknowledgement_pass_between_two_hosts(rig: Rig) -> None:
    caller, callee = rig.host(0), rig.host(1)
    window = Receive(after(callee, 0.9), after(callee, 1.1), after(callee, 1.1), 0, "test", ack=b"thaw")
    caller.reply(order := sending(after(caller, 1), 1, wants_ack=True))
    callee.reply(TimedOrder(None, None, window, FOREVER))
    rig.allow(2)
    assert [(heard.sender, heard.frame) for heard in callee.next_outcome().heard] == [(0, b"frost")]
    callee.reply()
    outcome = caller.next_outcome()
    assert (outcome.order, outcome.frames_sent, outcome.heard[0].frame) == (order, 1, b"thaw")


def test_the_alarm_rings_at_its_tick_and_a_later_reply_replaces_it(rig: Rig) -> None:
    host = rig.host(0)
    first, second = after(host, 1), after(host, 2)
    host.reply(alarm=first)
    rig.allow(0.5)
    host.session.prompt(0.0)
    assert host.next_report().tick < first
    host.reply(alarm=second)
    rig.allow(10)
    assert host.next_report().tick == second


def test_time_waits_for_a_host_and_for_the_surveys_clock(rig: Rig) -> None:
    host, began_s = rig.host(0), rig.now_s
    rig.allow(50)
    assert rig.now_s == began_s
    host.reply()
    rig.step()
    assert rig.now_s == began_s + 50


def test_a_host_that_has_stopped_holds_nobody_up_and_then_misses_its_action() -> None:
    with emulated_radios(patience_real_s=0.0) as rig:
        host, began_s = rig.host(0), rig.now_s
        rig.allow(50)
        assert rig.now_s == began_s + 50
        host.reply(sending(after(host, 1)))
        rig.allow(1)
        assert host.next_outcome().was_missed and not frames_sent(rig, 0)


def test_a_lost_report_comes_again(rig: Rig) -> None:
    host = rig.host(0)
    host.reply(alarm=(alarm := after(host, 1)))
    rig.allow(2)
    lost = host.line.receive()[-1]
    assert host.next_report() == lost and lost.tick == alarm


def test_a_lost_reply_goes_again_and_a_repeated_one_is_carried_out_once(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    host, lost = rig.host(0), []
    with monkeypatch.context() as deaf:
        deaf.setattr(host.line, "send", lambda message, *_: lost.append(message))
        host.reply(sending(after(host, 1)), burst=Burst(DRONE, [b"once"]))
    drone = rig.host(DRONE)
    drone.reply()
    rig.step()
    host.session.read()
    rig.step()
    assert not rig.server._is_held()
    host.line.send(lost[0])
    rig.allow(2)
    assert drone.next_report().visit_frame == VisitFrame(0, b"once")
    drone.reply()
    assert host.next_outcome().frames_sent == 1
    assert not drone.session.read()


def test_an_outcome_voids_an_order_that_crosses_it(rig: Rig) -> None:
    host = rig.host(0)
    ending = TimedOrder(None, None, None, after(host, 1 + LATENCY_S / 2))
    host.reply(ending, alarm=after(host, 1))
    rig.allow(5)
    assert not host.next_report().outcome
    host.reply(sending(after(host, 1)))
    assert host.next_outcome().order is ending
    host.reply()
    rig.step()
    assert not host.session.read() and not frames_sent(rig, 0)


def test_a_new_session_ends_the_old_ones_order_and_keeps_the_clock(rig: Rig) -> None:
    host = rig.host(0)
    due = after(host, 2)
    host.reply(sending(due))
    rig.allow(1)
    host.session = session.Session(host.line, 0)
    host.session.prompt(12_345.0)
    assert due - host.next_report().tick == pytest.approx(TICKS_PER_S, abs=5)
    host.reply()
    rig.allow(5)
    assert not host.session.read() and not frames_sent(rig, 0)


def test_a_second_host_does_not_take_a_radio_from_the_first(rig: Rig) -> None:
    rig.host(0)
    with pytest.raises(AssertionError, match="no report"):
        rig.host(0)


def test_an_impossible_order_ends_only_that_session(rig: Rig) -> None:
    host = rig.host(0)
    host.reply(TimedOrder(Sampling((0,), 0.0, 2.0, "too often"), None, None, FOREVER))
    rig.allow(1)
    with pytest.raises(RadioDown, match="has been reset"):
        host.next_report()
    rig.host(1)


def test_a_coprocessor_of_another_version_is_named(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(server, "VERSION", 99)
    with pytest.raises(RadioDown, match="speaks version 99"):
        rig.host(0)


def test_a_silent_coprocessor_is_given_up(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(session, "_PATIENCE_REAL_S", 0.2)
    with pytest.raises(RadioDown, match="does not answer"):
        HandHost(rig, 0).session.wait(0.0)


def test_the_drone_reaches_only_a_mote_that_sampled_its_call_and_only_for_a_while(rig: Rig) -> None:
    sampling, deaf, drone = rig.host(0), rig.host(1), rig.host(DRONE)
    sampling.reply(STANDBY)
    deaf.reply()

    def heard(to: int, wait_s: float) -> list[bytes]:
        drone.reply(alarm=after(drone, wait_s), burst=Burst(to, [b"drone"]))
        rig.allow(wait_s + 1)
        frames = []
        for host in sampling, deaf:
            if report := host.session.read():
                frames.append(report.visit_frame.frame if host is sampling else b"the deaf one")
                host.reply()
        drone.next_report()
        return frames

    assert heard(0, 1) == []
    assert heard(ANYONE, DRONE_CALL_S + 1) == [b"drone"]
    assert heard(1, 1) == []
    assert heard(0, ALERT_S + 1) == [b"drone"]
    assert heard(0, 1) == []
    assert 0.01 * ALERT_S < rig.server.radios.usages[0].visits_s < 0.02 * ALERT_S


def test_a_turn_takes_the_time_of_its_bytes() -> None:
    with emulated_radios(s_per_byte=1e-5) as rig:
        host, order = rig.host(0), sending(FOREVER // 2)
        order.action.frames = [bytes(range(1, 117))] * 56
        first = host.next_report()
        host.reply(order, alarm=0)
        rig.allow(1)
        took_s = (host.next_report().tick - first.tick) / TICKS_PER_S
        sent = len(pack(first) + pack(host.session._last_reply))
        assert sent > 56 * 116 and took_s == pytest.approx(LATENCY_S + sent * 1e-5, abs=1e-4)


@pytest.mark.parametrize("is_paid", [False, True])
def test_a_radio_spends_no_more_than_its_credit_on_what_may_be_the_drone(rig: Rig, is_paid: bool) -> None:
    """Mote 0 is sent frames without a pause for five minutes, and mote 1 hears them."""
    motes, drone, paid_s, heard = [rig.host(0), rig.host(1)], rig.host(DRONE), [0.0, 0.0], 0
    for host in motes:
        host.reply(STANDBY)
    for burst, seconds in [(Burst(ANYONE, [b"call"]), 9), *[(Burst(0, [bytes(116)] * 64), 3)] * 100]:
        drone.reply(alarm=after(drone, seconds), burst=burst)
        rig.step()
        rig.clock.at_s += seconds + 1
        while not drone.session.read():
            rig.server.step()
            for mote, host in enumerate(motes):
                if report := host.session.read():
                    heard += bool(report.visit_frame)
                    credit_s = CREDIT_LOW_S * (is_paid and report.wants_credit)
                    paid_s[mote] += credit_s
                    host.session.reply(FOREVER, credit_s=credit_s)
    free_s = CREDIT_LOW_S + CREDIT_MAX_S * (rig.now_s - 100) / HOUR_S + 0.01
    assert all(rig.server.radios.usages[mote].visits_s <= free_s + paid_s[mote] for mote in (0, 1))
    assert heard == 2 + 6_400 if is_paid else heard < 300


def test_a_radio_that_is_short_of_credit_stays_alert_once_the_drone_has_turned_to_it(rig: Rig) -> None:
    motes, drone = [rig.host(0), rig.host(1)], rig.host(DRONE)
    for mote, host in enumerate(motes):
        host.reply(STANDBY)
        rig.server._visits.add_credit(mote, 0.5 - CREDIT_LOW_S)
    heard = []
    for to, seconds in (ANYONE, DRONE_CALL_S + 0.5), (0, 0.2), (1, 0.2), (0, 0.2):
        drone.reply(alarm=after(drone, seconds), burst=Burst(to, [b"drone"]))
        rig.allow(seconds + 0.1)
        heard.append([mote for mote, host in enumerate(motes) if host.session.read()])
        for mote in heard[-1]:
            motes[mote].reply()
        rig.step()
        drone.next_report()
    assert heard == [[0, 1], [0], [], [0]]
