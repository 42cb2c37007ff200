"""`frostline check` on the cc2420 radio. Each planted fault is caught, and the sound run is not blamed."""

import shutil
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.promises.p6_budgets import Budgets
from frostline.audit.promises.radio_rules import RadioRules
from frostline.audit.record import FaultRow, LedgerRow, read_record
from frostline.audit.values import ValueCheck
from frostline.drone.decode import Recovered
from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.link.orders import Order, Result, Sampling, Sleep
from frostline.mote.link.timed_orders import TimedOrder
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.mote import Mote
from frostline.record.events import OnTimeRow, RadioRow
from frostline.sim.air import Air, Radio, Signal
from frostline.sim.timed_air import TimedAir, _first_tick
from frostline.sim.timed_radio import TimedRadio
from tests.support.audit.records import judge, roll_call, strip
from tests.support.small_mesh import breaches, breaches_of, play_mesh, rewrite_rows

pytestmark = pytest.mark.slow

RADIO = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
SEASON = {"radio": RADIO, "hours": 3, "flight": [{"at": 1.3, "motes": list(range(32))}, {"at": 2.9}]}
IMMEDIATE = RADIO | {"link_layer": "tsch"}  # test_board_rules.py has the twins on timed orders
VICTIM = 7
CHECKERS = {"R": RadioRules, "6": Budgets}


@pytest.fixture(scope="module")
def sound(tmp_path_factory: pytest.TempPathFactory) -> Path:
    faults = [
        {"at": 1.2, "kind": "freeze", "motes": [1], "until": 1.2995},  # up for under 2 s when the drone comes
        {"at": 1.005, "kind": "crash", "motes": [2, 3, 4, 5], "until": 1.1},
        {"at": 1.5, "kind": "skew", "motes": [6], "hours": -3},
        {"at": 0.5, "kind": "echo", "until": 1.5, "chance": 0.1, "delay": 1e-5},
    ]
    return play_mesh(tmp_path_factory.mktemp("sound"), **SEASON, fault=faults).folder.path


def test_a_sound_run_keeps_every_promise(sound: Path) -> None:
    assert not breaches(sound)


def test_a_clock_that_was_set_back_never_shows_its_old_time_again(tmp_path: Path) -> None:
    """A mote that is listening is not told of the jump, so its alarm stays as it was."""
    skew = {"at": 0.3, "kind": "skew", "hours": -3}
    mesh = play_mesh(tmp_path, radio=RADIO | {"link_layer": "csma"}, hours=0.31, fault=[skew]).mesh
    assert not [mote for mote, core in mesh.cores.items() if core.clock.hardware_s > 0.3 * HOUR_S + 1]


@pytest.mark.long
def test_a_mote_that_hears_while_off_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    deliver = Air._deliver

    def deliver_to_sleepers_too(air: Air, signal: Signal, frame: bytes) -> None:
        if VICTIM in signal.reached and air.radios[VICTIM].sleep:
            air._hand_over(signal, frame, [VICTIM])
        deliver(air, signal, frame)

    monkeypatch.setattr(Air, "_deliver", deliver_to_sleepers_too)
    play_mesh(tmp_path, **SEASON | {"radio": IMMEDIATE})
    assert f"frames received while not listening: mote {VICTIM} " in breaches_of(tmp_path, "R")


@pytest.mark.long
def test_a_meter_that_forgets_samples_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    meter_samples = Air._meter_samples

    def forget(air: Air, radio: Radio, sleep: Sleep) -> None:
        tick = radio.tick_at(air._queue.now_s)
        radio.unmetered = [sampling.number_from(tick) for sampling in sleep.samplings]
        meter_samples(air, radio, sleep)

    monkeypatch.setattr(Air, "_meter_samples", forget)
    play_mesh(tmp_path, **SEASON | {"radio": IMMEDIATE})
    assert "standby is not paid for" in breaches_of(tmp_path, "R")


@pytest.mark.long
def test_the_meter_counts_every_sample_that_the_motes_asked_for(tmp_path: Path, monkeypatch) -> None:
    """The files show only the least that standby takes. Here each sample is counted one by one."""
    asked: Counter[int] = Counter()
    paid: Counter[int] = Counter()
    sleeps: dict[int, tuple[Sleep, float]] = {}
    meter_samples = Air._meter_samples

    class Counting(Mote):
        def take_order(self) -> Order | None:
            if order := super().take_order():
                self.end_sleep()
                if isinstance(order, Sleep):
                    sleeps[self.config.mote] = order, self.clock.hardware_s
            return order

        def end_sleep(self) -> None:
            if self.config.mote in sleeps:
                order, since_s = sleeps.pop(self.config.mote)
                for sampling in order.samplings:
                    asked[self.config.mote] += wakes_between(sampling, since_s, self.clock.hardware_s)

    def note_paid(air: Air, radio: Radio, sleep: Sleep) -> None:
        paid[radio.mote] -= air._meter._wakes[radio.mote]
        meter_samples(air, radio, sleep)
        paid[radio.mote] += air._meter._wakes[radio.mote]

    monkeypatch.setattr(Air, "_meter_samples", note_paid)
    mesh = play_mesh(tmp_path, factory=Counting, radio=IMMEDIATE, hours=1.5).mesh
    mesh.read_meters()
    for mote, core in mesh.cores.items():
        core.clock.advance(mesh.clock_s(mote))
        core.end_sleep()
    assert min(asked.values()) > 1.5 * 450
    assert paid == asked


def test_it_counts_every_sample_of_the_default_link_layer_too(tmp_path: Path, monkeypatch) -> None:
    """A mote cannot tell which samples fell within a reception that came to nothing, so a few differ."""
    asked: Counter[int] = Counter()
    paid: Counter[int] = Counter()
    orders: dict[int, tuple[TimedOrder, float]] = {}
    charge_samples = TimedAir._charge_samples

    class Counting(Mote):
        def take_order(self) -> Order | None:
            if order := super().take_order():
                self.end_order()
                orders[self.config.mote] = order, self.clock.hardware_s
            return order

        def end_order(self) -> None:
            order, since_s = orders.pop(self.config.mote, (None, 0))
            if order and order.sampling:
                due = _first_tick(order.action) - 40 if order.action else order.until
                until_s = min(self.clock.hardware_s, (due - 40) / TICKS_PER_S - order.sampling.window_s)
                asked[self.config.mote] += wakes_between(order.sampling, since_s, until_s)

    def note_paid(air: TimedAir, timed: TimedRadio, *arguments) -> None:
        paid[timed.mote] -= air._meter._wakes[timed.mote]
        charge_samples(air, timed, *arguments)
        paid[timed.mote] += air._meter._wakes[timed.mote]

    monkeypatch.setattr(TimedAir, "_charge_samples", note_paid)
    mesh = play_mesh(tmp_path, factory=Counting, radio=RADIO, hours=1.5).mesh
    mesh.read_meters()
    for mote, core in mesh.cores.items():
        core.clock.advance(mesh.clock_s(mote))
        core.end_order()
    assert min(asked.values()) > 1.5 * 450
    assert dict(paid) == pytest.approx(dict(asked), rel=0.01)
    assert paid.total() == pytest.approx(asked.total(), rel=0.001)


def wakes_between(sampling: Sampling, since_s: float, until_s: float) -> int:
    """The radio begins to wake 40 ticks before each sample."""
    since, until = (int(at_s * TICKS_PER_S + 1e-3) for at_s in (since_s, until_s))
    number = int((since - sampling.first) // sampling.period) - 1
    count = 0
    while (waking := sampling.tick_of(number) - 40) < until:
        count += waking >= since
        number += 1
    return count


@pytest.mark.long
@pytest.mark.parametrize(
    ("failures", "boots"),
    [({}, 0), ({"unwritable": 1}, 0), ({"unreadable": 0.1}, 0), ({"unreadable": 0.5}, 1)],
    ids=["sound", "unwritable", "flaky", "booted on failing reads"],
)
def test_a_mote_that_sleeps_through_the_drones_call_is_caught(
    tmp_path: Path, failures: dict[str, float], boots: int
) -> None:
    class Deaf(Mote):
        def take_order(self) -> Order | None:
            order = super().take_order()
            if order and self.config.mote == VICTIM:
                return Sleep((Sampling((DRONE_CHANNEL + 1,), 0, TICKS_PER_S, "sampling"),))
            return order

        def handle_radio(self, result: Result, clock_s: float) -> None:
            super().handle_radio(Result() if self.config.mote == VICTIM else result, clock_s)

    flights = [{"at": 0.3, "motes": [VICTIM, 8]}, {"at": 0.4, "motes": [8]}, {"at": 0.5}]
    faults = [
        {"at": 0.1, "until": 0.45, "kind": kind, "chance": chance, "motes": [VICTIM, 8]}
        for kind, chance in failures.items()
    ]
    faults += [{"at": 0.15, "until": 0.2, "kind": "crash", "motes": [VICTIM, 8]}] * boots
    play_mesh(tmp_path, factory=Deaf, radio=RADIO, hours=0.5, flight=flights, fault=faults)
    lines = breaches_of(tmp_path, "R").splitlines()
    assert [line.split()[1] for line in lines] == ["0", "2"]
    assert all(line.endswith(f"yet did not answer: mote {VICTIM}") for line in lines)


@pytest.mark.parametrize(
    ("cells", "promise", "words"),
    [
        ({"energy_mj": 14}, "R", "energy is not that of the radio's time"),
        ({"tx_frames": 1_400, "tx_bytes": 140_000, "tx_s": 5}, "R", "frames sent in too little time"),
        ({"rx_frames": 200, "rx_bytes": 16_600, "rx_s": 0.63}, "R", "frames received in too little time"),
        ({"rx_frames": 90_000}, "R", "more frames received than its neighbours sent"),
        ({"wakes": 448, "tx_s": 0, "rx_s": 1}, "R", "standby is not paid for"),
        ({"rx_s": 448 * 0.33e-3}, "R", "standby is not paid for"),
        ({"mote": 62}, "R", "was not metered: mote 63 in hour 2"),
        ({"peak_on_s": 72.1}, "6", "on for more than 72 s"),
        ({"tx_s": 36, "rx_s": 36.1}, "6", "on for more than 72 s"),
    ],
)
def test_a_spoilt_row_is_caught(sound: Path, tmp_path: Path, cells: dict, promise: str, words: str) -> None:
    run = shutil.copytree(sound, tmp_path / "run")
    rewrite_rows(run / "radio.csv", -1, **cells)
    assert words in "\n".join(judge(read_record(run), CHECKERS[promise]).breaches)


@pytest.mark.parametrize(
    ("link_layer", "kind", "is_breach"),
    [(DEFAULT_SLEEPING, "crash", True), (DEFAULT_SLEEPING, "wipe", False), ("csma", "crash", False)],
)
def test_only_the_default_link_layer_has_72_s_which_a_wipe_renews(link_layer, kind, is_breach) -> None:
    run = strip(60, 3, [])
    run = replace(
        run,
        survey=replace(run.survey, link_layer=link_layer),
        faults=[FaultRow(kind, 1.4, 1.5, 0, 0, [0])],
        radio=[RadioRow(1, 0, 0, 0, 0, 0, 0, 0, 0)],
        on_times=[OnTimeRow(40, 60, 0, 100)],
    )
    assert bool(judge(run, Budgets).breaches) == is_breach


@pytest.mark.parametrize(
    ("link_layer", "set_at", "off_s", "is_breach"),
    [
        (DIRECT, [], 61, True),
        (DEFAULT_SLEEPING, [], 203, False),  # 40 ppm of 1,000 hours is 144 s
        (DEFAULT_SLEEPING, [], -203, False),
        (DEFAULT_SLEEPING, [], 205, True),
        (DEFAULT_SLEEPING, [900], 74, False),
        (DEFAULT_SLEEPING, [900], 75, True),
    ],
)
def test_a_readings_time_may_drift_since_the_drone_set_it(link_layer, set_at, off_s, is_breach) -> None:
    run = strip(60, 1_001, [LedgerRow(1_000, 0, b"", "accepted", "one", 1_000.5, float("inf"))])
    flights = [roll_call(at, 60) for at in set_at]
    run = replace(run, survey=replace(run.survey, link_layer=link_layer), flights=flights)
    finding = Finding("4", "")
    found = Recovered("one", 0, 1_000 * HOUR_S + off_s, b"", "sealed", "")
    ValueCheck(History(run)).check(finding, "", [found])
    assert bool(finding.breaches) == is_breach
