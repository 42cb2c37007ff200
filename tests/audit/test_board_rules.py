"""`frostline check` on the board. A radio that lets a mote break a rule is caught in the run's files."""

from dataclasses import replace
from pathlib import Path

import pytest

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.promises.radio_rules import RadioRules
from frostline.audit.record import LedgerRow, read_record
from frostline.audit.values import ValueCheck
from frostline.drone.decode import Recovered
from frostline.formats.board import Board
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import Order, Result, Sampling, Send
from frostline.mote.link.timed_orders import ANYONE, Outcome, Receive, TimedOrder, Transmit
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.sim import timed_air, timed_radio
from frostline.sim.air import Air, ImpossibleOrder
from frostline.sim.board_air import BoardAir
from frostline.sim.timed_air import TimedAir
from tests.support import timed_motes
from tests.support.audit.records import judge, strip
from tests.support.small_mesh import play_mesh
from tests.support.timed_motes import Caller

RADIO = {"neighbours": 3, "loss": 0.1, "model": "board"}


def breaches(out: Path, factory: type[Caller] = Caller, hours: float = 1, **more) -> str:
    play_mesh(out, factory=factory, motes=4, k=4, radio=RADIO, hours=hours, **more)
    return "\n".join(judge(read_record(out), RadioRules).breaches)


@pytest.mark.slow
def test_a_sound_run_is_not_blamed_whatever_cuts_its_frames_short(tmp_path: Path) -> None:
    kinds = [
        {"kind": "skew", "hours": -0.001},
        {"kind": "skew", "hours": 1e-5},
        {"kind": "freeze"},
        {"kind": "crash"},
    ]
    faults = [{"at": 0.1, "kind": "echo", "until": 2.5, "chance": 0.5, "delay": 1e-6}]
    for place in range(1, 1_400):
        at = place / 500
        fault = kinds[place % 4] | {"at": at, "motes": [place // 4 % 4]}
        faults.append(fault if "hours" in fault else fault | {"until": at + 1e-5})
    assert not breaches(tmp_path, hours=3, fault=faults)
    assert all(row.wake_ups for row in read_record(tmp_path).board_rows)


class Erratic(Caller):
    """It gives random orders, and replaces them at random times."""

    def handle_timer(self, clock_s: float) -> None:
        rng = self._rng
        self.wake_at_s = clock_s + rng.expovariate(4)
        at = int(clock_s * TICKS_PER_S) + rng.randrange(3_000)
        to, ack = rng.choice((0, 1, 2, 3, ANYONE)), rng.choice((None, b"", bytes(16)))
        frames = [bytes(rng.randrange(117)) for _ in range(rng.randint(1, 3))]
        flags, wake_ups = (rng.random() < 0.5, rng.random() < 0.5), rng.choice((0, 1, 30))
        transmit = Transmit(at, to, frames, "sent", *flags, wake_ups, wake_ups + rng.randrange(4))
        receive = Receive(at, at + rng.randrange(900), at + rng.randrange(3_000), to, "received", 2, ack)
        sampling = Sampling((0, 0, 1), at, rng.choice((200, 333.3)), "samples", rng.choice((0.33e-3, 2e-3)))
        self._order = TimedOrder(sampling, ack, rng.choice((None, transmit, receive)), at + 9_000)

    def handle_radio(self, result: Result, clock_s: float) -> None:
        self.outcomes += [result] if isinstance(result, Outcome) else []
        self.handle_timer(clock_s)


@pytest.mark.long
@pytest.mark.parametrize("model", ["cc2420", "board"])
def test_no_orders_make_the_meter_disagree_with_itself_or_with_the_outcomes(
    tmp_path: Path, model: str
) -> None:
    faults = [{"at": 0.3, "kind": "echo", "until": 0.9, "chance": 0.5, "delay": 1e-6}]
    faults += [
        {"at": place / 400, "kind": "skew", "hours": (-1) ** place * place * 1e-8} for place in range(1, 400)
    ]
    radio = RADIO | {"model": model}
    cores = play_mesh(tmp_path, factory=Erratic, motes=4, k=4, radio=radio, hours=1, fault=faults).mesh.cores
    record = read_record(tmp_path)
    assert not judge(record, RadioRules).breaches
    for row, on in zip(record.radio, record.on_times, strict=True):
        outcomes = cores[row.mote].outcomes
        assert row.rx_frames > 1_000
        assert 0 <= row.tx_frames - sum(one.frames_sent for one in outcomes) <= 3
        assert on.tx_s + on.rx_s == pytest.approx(sum(one.on_s for one in outcomes), abs=0.2)


class Toner(Caller):
    """It sends a short tone in place of each call."""

    def handle_timer(self, clock_s: float) -> None:
        super().handle_timer(clock_s)
        self._order = Send(0, 2, [], "tones")


def test_a_tone_is_refused_and_would_be_seen(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(ImpossibleOrder, match="tone"):
        breaches(tmp_path / "refused", Toner)

    def let_through(air: BoardAir, mote: int, order: Order) -> None:
        air.processors[mote].next_order = order
        air._hand_on(mote, order)

    monkeypatch.setattr(BoardAir, "carry_out", let_through)
    assert "neither a counted frame nor a wake-up frame" in breaches(tmp_path / "seen", Toner)


def test_a_long_acknowledgement_is_refused_and_would_be_seen(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(timed_motes, "ACK", bytes(17))
    with pytest.raises(ImpossibleOrder, match="acknowledgement of 17 bytes"):
        breaches(tmp_path / "refused")
    monkeypatch.setattr(timed_radio, "ACK_BYTES_MAX", 17)
    assert "an acknowledgement of over 16 bytes" in breaches(tmp_path / "seen")


def test_a_mote_that_hears_while_off_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    arrive = TimedAir._arrive

    def reach_sleepers_too(
        air: TimedAir, emission: timed_radio.Emission, frame: bytes, receivers: list
    ) -> None:
        sleepers = [timed for timed in air.timed if timed.state == timed_radio.SAMPLING]
        arrive(air, emission, frame, receivers + sleepers[:1])

    monkeypatch.setattr(TimedAir, "_arrive", reach_sleepers_too)
    assert "frames received while not listening" in breaches(tmp_path)


def test_a_meter_that_forgets_samples_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(TimedAir, "_charge_samples", lambda *_: None)
    assert "standby is not paid for" in breaches(tmp_path)


def test_a_processor_that_takes_no_time_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(BoardAir, "_report", Air._report)
    assert "orders sooner than the processor allows" in breaches(tmp_path)


def test_flash_that_takes_no_time_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(BoardAir, "use_flash", lambda *_: None)
    assert "orders sooner than the processor allows" in breaches(tmp_path)


def test_a_radio_that_acknowledges_twice_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    end_frame = TimedAir._end_frame

    def repeat_acks(air: TimedAir, timed: timed_radio.TimedRadio, serial: int, place: int) -> None:
        emission = timed.emission
        if timed.serial == serial and emission.is_ack and timed.frames_sent == 1:
            air._enter(timed, timed_radio.SENDING)
            air._queue.add(
                emission.end_s + 1e-3, 6, air._send_ack, timed, timed.serial, emission.to, emission.frame
            )
        else:
            end_frame(air, timed, serial, place)

    monkeypatch.setattr(TimedAir, "_end_frame", repeat_acks)
    assert "more acknowledgements than the mote allowed" in breaches(tmp_path)


def test_acknowledgements_that_are_not_counted_are_caught(tmp_path: Path, monkeypatch) -> None:
    send_ack = TimedAir._send_ack

    def forget(air: TimedAir, *arguments) -> None:
        with monkeypatch.context() as patch:
            patch.setattr(air._meter, "sent", lambda *_: None)
            send_ack(air, *arguments)

    monkeypatch.setattr(TimedAir, "_send_ack", forget)
    assert "neither a counted frame nor a wake-up frame" in breaches(tmp_path)


@pytest.mark.long
@pytest.mark.parametrize(
    ("module", "name", "value", "words"),
    [
        (timed_air, "TURN_S", 180e-6, "frames less than a turnaround apart"),
        (timed_air, "WAKE_UP_TICKS", 28, "frames less than a turnaround apart"),
        (timed_radio, "WAKE_UP_BYTES", 5, "neither a counted frame nor a wake-up frame"),
        (timed_radio, "WAKE_UP_BYTES", 3, "wake-up frames sent in too little time"),
    ],
    ids=["close frames", "close wake-up frames", "data in wake-up frames", "cheap wake-up frames"],
)
def test_a_radio_with_a_wrong_constant_is_caught(tmp_path, monkeypatch, module, name, value, words) -> None:
    monkeypatch.setattr(module, name, value)
    assert words in breaches(tmp_path)


@pytest.mark.parametrize(
    ("off_s", "is_breach"), [(-326, False), (-328, True)]
)  # 74 ppm of 1,000 hours is 267 s
def test_a_readings_time_may_drift_as_far_as_the_boards_crystal(off_s: float, is_breach: bool) -> None:
    run = strip(60, 1_001, [LedgerRow(1_000, 0, b"", "accepted", "one", 1_000.5, float("inf"))])
    run = replace(run, survey=replace(run.survey, link_layer=DEFAULT_SLEEPING), board=Board())
    finding = Finding("4", "")
    ValueCheck(History(run)).check(
        finding, "", [Recovered("one", 0, 1_000 * HOUR_S + off_s, b"", "sealed", "")]
    )
    assert bool(finding.breaches) == is_breach
