"""Real processes on the cc2420 radio, in lock step with the radio layer."""

import json
import os
import pickle
import random
import secrets
import signal
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from msgspec import msgpack

from frostline.errors import UserError
from frostline.formats.survey import DIRECT, HOUR_S, MoteConfig, Survey
from frostline.mote.link.orders import FOREVER, Listen, Order, Result, Sampling, Send, Sleep
from frostline.mote.link.timed_orders import Heard, Outcome, Receive, TimedOrder, Transmit
from frostline.mote.link_layers.table import DEFAULT_SLEEPING, LINK_LAYERS
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.run_folder import refresh_views
from frostline.sim.event_queue import EventQueue
from frostline.sim.faults import KINDS
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.runner import Runner
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.script import new_run_folder
from frostline.sim.simulator import Simulator
from frostline.testbed.cluster.config import make_secret
from frostline.testbed.pcap import tap_for
from frostline.testbed.process import wire
from frostline.testbed.process.lock_step import LockStepBackend
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.packed_orders import pack_order, pack_result, unpack_order, unpack_result
from frostline.testbed.process.run import run_on_processes
from frostline.testbed.process.worker import RunFailed
from tests.support.commands import frostline
from tests.support.process_rig import RATE, Puppet, state_of, wait_until
from tests.support.stub_motes import rows, scenario
from tests.support.timed_motes import Caller

pytestmark = pytest.mark.slow

CC2420 = {"neighbours": 3, "loss": 0.0, "model": "cc2420"}
# All but `crash`, whose torn write the process draws from the system's randomness.
REPEATABLE_FAULTS = [
    {"at": 0.10, "kind": "freeze", "motes": [0], "until": 0.2},
    {"at": 0.15, "kind": "wipe", "motes": [1], "until": 0.25},
    {"at": 0.20, "kind": "echo", "motes": [2, 3], "chance": 0.5, "delay": 0.001, "until": 0.6},
    {"at": 0.30, "kind": "partition", "motes": [4, 5], "until": 0.4},
    {"at": 0.35, "kind": "skew", "motes": [6], "hours": -2.5},
    {"at": 0.40, "kind": "loss", "motes": [7], "loss": 0.5, "until": 0.7},
    {"at": 0.45, "kind": "fade", "motes": [8], "chance": 0.3, "minutes": 1, "until": 0.9},
    {"at": 0.50, "kind": "rollback", "motes": [2], "to": 0.05, "until": 0.55},
    {"at": 0.60, "kind": "corrupt", "motes": [3], "bits": 20},
    {"at": 0.62, "kind": "corrupt", "motes": [4], "blocks": 1, "to": 0.05},
    {"at": 0.65, "kind": "unreadable", "motes": [5], "chance": 1, "until": 0.85},
    {"at": 0.70, "kind": "unwritable", "motes": [0], "chance": 1, "until": 0.85},
    {"at": 0.80, "kind": "destroy", "motes": [9]},
    {"at": 0.82, "kind": "uplink", "motes": [1], "until": 0.9},
]


def seeded_mote(config: MoteConfig, flash: Flash, rng: random.Random, clock_s: float, protocol: str) -> Mote:
    return Mote(config, flash, random.Random(f"{config.mote}/{clock_s}"), clock_s, protocol)


def play_both(folder: Path, monkeypatch: pytest.MonkeyPatch, link_layer: str, **changes: Any) -> None:
    """With the same keys and randomness, the processes must do just what the simulated motes do."""
    season = resolve_scenario(scenario(**changes), folder / "toy.toml").on_radio("cc2420", link_layer)
    simulated: list[object] = []
    real: list[object] = []
    tap = tap_for(lambda *sent: simulated.append(sent))
    simulator = Simulator(season, folder / "sim", DEFAULT_PROTOCOL, seeded_mote, tap)
    simulator.run()
    monkeypatch.setattr(secrets, "token_bytes", lambda _: simulator.survey.master_key)
    run_on_processes(
        season, folder / "run", DEFAULT_PROTOCOL, seeded_mote, sniff=lambda *sent: real.append(sent)
    )
    assert real and real == simulated
    for name in "ledger.csv", "radio.csv", "kinds.csv", "faults.csv", "flights.csv":
        assert (folder / "run" / name).read_text() == (folder / "sim" / name).read_text(), name


@pytest.mark.parametrize("link_layer", [name for name in LINK_LAYERS if name != DIRECT])
def test_every_link_layer_meets_faults_as_in_the_simulator(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, link_layer: str
) -> None:
    assert {fault["kind"] for fault in REPEATABLE_FAULTS} == KINDS.keys() - {"crash"}
    mesh = {"basin": {"motes": 10}, "radio": {"neighbours": 5, "loss": 0.1}}
    play_both(tmp_path, monkeypatch, link_layer, hours=1, fault=REPEATABLE_FAULTS, flight=[{"at": 1}], **mesh)
    assert len(list((tmp_path / "run/flights/0").glob("*.bin"))) == 9


def test_timed_orders_on_the_board_meet_faults_as_in_the_simulator(tmp_path: Path) -> None:
    table = scenario(10, neighbours=5, loss=0.1, hours=1, fault=REPEATABLE_FAULTS)
    season = resolve_scenario(table).on_radio("board")
    Simulator(season, tmp_path / "sim", DEFAULT_PROTOCOL, Caller).run()
    run_on_processes(season, tmp_path / "run", DEFAULT_PROTOCOL, Caller)
    assert any(int(row["acks"]) for row in rows(tmp_path, "radio.csv"))
    assert (tmp_path / "run/radio.csv").read_text() == (tmp_path / "sim/radio.csv").read_text()


@pytest.mark.long
def test_readings_seal_as_in_the_simulator(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    mesh = {"basin": {"motes": 60}, "radio": {"neighbours": 10, "loss": 0.1}, "readings_per_hour": 16}
    play_both(tmp_path, monkeypatch, DEFAULT_SLEEPING, hours=1.5, **mesh)
    assert any(row["sealed_at"] for row in rows(tmp_path, "ledger.csv"))


def test_a_spent_battery_ends_its_process_as_in_the_simulator(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "motes.csv").write_text("id,x,y,battery_j\n0,0,0,50\n1,0,1,999\n2,1,0,999\n3,1,1,999\n")
    play_both(tmp_path, monkeypatch, "csma", hours=1, basin={"layout": "motes.csv"})
    assert [(row["kind"], row["mote"]) for row in rows(tmp_path, "faults.csv")] == [("drained", "0")]
    assert not (tmp_path / "run/flash/0.bin").exists()


def test_no_field_of_an_order_or_a_result_is_lost_on_the_way() -> None:
    orders = (
        Sleep((Sampling((3, 4), 0.1, 700.25, "a", 0.5), Sampling((5,), -6, 800, "b")), 9),
        Listen(1, 2, 3, "c", True),
        Send(4, 5, [b"d", b"e"], "f"),
        TimedOrder(
            Sampling((1,), 2.5, 300, "h", 0.1), b"i", Transmit(4, 5, [b"j"], "k", True, True, 6, 7, 8), 9
        ),
        TimedOrder(None, None, Receive(1, 2, 3, 4, "l", 5, b"m", 6), 7),
    )
    assert {type(order) for order in orders} == set(Order.__subclasses__())
    for order in orders:
        assert _as_tree(unpack_order(msgpack.decode(msgpack.encode(pack_order(order))))) == _as_tree(order)
    result = Result(1, 2, b"g", True, False)
    assert pack_result(result) == list(vars(result).values())
    outcome = Outcome(orders[-1])
    outcome.heard = [Heard(1, 2, b"n", 3, 4)]
    outcome.has_acted, outcome.was_missed, outcome.was_busy = True, True, True
    outcome.frames_sent, outcome.on_s, outcome.celsius = 5, 0.5, -6
    packed = msgpack.decode(msgpack.encode(pack_result(outcome, orders)))
    assert _as_tree(unpack_result(packed, orders)) == _as_tree(outcome)


def _as_tree(thing: Any) -> object:
    if isinstance(thing, tuple | list):
        return type(thing)(map(_as_tree, thing))
    if hasattr(thing, "__dict__"):
        return type(thing), {name: _as_tree(field) for name, field in vars(thing).items()}
    return thing


class Listener(Puppet):
    """It always listens on the drone's channel."""

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: random.Random, clock_s: float, protocol: str
    ) -> None:
        super().__init__(config, flash, rng, clock_s, protocol)
        self._rng = rng
        self._order: Order | None = Listen(0, FOREVER, FOREVER, "listening")

    def take_order(self) -> Order | None:
        order, self._order = self._order, None
        return order

    def handle_radio(self, result: Result, clock_s: float) -> None:
        self._order = Listen(0, FOREVER, FOREVER, "listening")

    def randomness(self) -> type:
        return type(self._rng)

    def dawdle(self) -> None:
        self._diary.append(b"dawdled")
        time.sleep(3 * wire.REPEAT_WALL_S)


class Rig:
    """Four listeners. A fault lasts for a survey minute."""

    def __init__(self, pool: MotePool, backend: LockStepBackend, runner: Runner) -> None:
        self.pool = pool
        self.backend = backend
        self.runner = runner

    def wait(self, seconds: float) -> None:
        self.runner.run_until(self.backend.now_s() + seconds)

    def ask(self, mote: int, name: str, *arguments: object) -> Any:
        """Raises `LookupError` if the mote gives no answer."""
        self.wait(1)
        replies = dict(self.backend.exchange([mote], lambda _: pickle.dumps((name, arguments))))
        return pickle.loads(replies[mote])

    def begin(self, kind: str, mote: int) -> None:
        now_s = self.backend.now_s()
        number = round(now_s)
        self.runner.faults.inject(KINDS[kind](number=number, at_s=now_s, motes=(mote,), until_s=now_s + 60))


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    season = resolve_scenario(scenario(radio=CC2420))
    survey = Survey("toy", 4, 4, "toy", bytes(32))
    queue, meter = EventQueue(), OnTimeMeter(season.basin.batteries_j)
    with MotePool(season.basin, tmp_path / "run/flash", RATE, None, in_lock_step=True) as pool:
        folder = new_run_folder(tmp_path / "run", season, survey, "rig")
        backend = LockStepBackend(pool, season, survey, queue, meter, folder)
        pool.start(survey, Listener)
        backend.settle()
        yield Rig(pool, backend, Runner(backend, queue, meter, folder, season.seed))


def test_each_mote_is_a_process_with_its_own_file_and_the_systems_randomness(rig: Rig) -> None:
    assert len({rig.ask(mote, "process") for mote in range(4)} - {os.getpid()}) == 4
    assert rig.ask(0, "randomness") is random.SystemRandom
    rig.ask(1, "write", 0, b"mine")
    assert [rig.pool.flash_of(mote).read_bytes()[:4] for mote in (0, 1)] == [b"\xff" * 4, b"mine"]


def test_a_crash_kills_the_process_and_keeps_only_what_was_synced(rig: Rig) -> None:
    process = rig.ask(1, "process")
    rig.ask(1, "write", 0, b"safe")
    rig.ask(1, "flash", "program", 4, b"lost")
    rig.begin("crash", 1)
    assert not state_of(process)
    rig.wait(60)
    assert rig.ask(1, "flash", "read", 0, 8) == b"safe\xff\xff\xff\xff"


def test_damage_strikes_unsynced_writes_as_in_the_simulator(rig: Rig) -> None:
    rig.ask(1, "flash", "program", 4096, b"\x00")
    rig.backend.corrupt_flash([1], lambda flash: flash.flip_bits(10**6, random.Random(1)))
    assert rig.ask(1, "flash", "read", 4096, 1) == b"\xff"


def test_a_freeze_stops_the_process(rig: Rig) -> None:
    process = rig.ask(1, "process")
    rig.begin("freeze", 1)
    wait_until(lambda: state_of(process) == "T")
    with pytest.raises(LookupError):
        rig.ask(1, "process")
    rig.wait(60)
    assert rig.ask(1, "process") == process


def test_a_brown_out_tears_a_write_and_is_recorded_when_it_came(rig: Rig, tmp_path: Path) -> None:
    torn, cut_s = False, 0.0
    for block in range(64):  # three in eight tear, so that none does is out of the question
        rig.backend.arm_power_cut(1, 1, random.Random())
        with pytest.raises(LookupError):
            rig.ask(1, "write", 4096 * block, bytes(100))
        cut_s = rig.backend.now_s()
        rig.wait(10)
        rig.begin("crash", 1)
        rig.wait(60)
        if torn := rig.ask(1, "flash", "read", 4096 * block, 100) not in (bytes(100), b"\xff" * 100):
            break
    assert torn
    refresh_views(tmp_path / "run")
    assert float(rows(tmp_path, "faults.csv")[-1]["at"]) * HOUR_S == pytest.approx(cut_s, abs=0.01)


def test_a_slow_call_takes_no_survey_time_and_is_made_once(rig: Rig) -> None:
    rig.ask(1, "dawdle")
    assert rig.ask(1, "diary") == [b"dawdled"]
    assert rig.backend.now_s() == 2


def test_a_stranger_on_the_same_machine_is_not_heard(rig: Rig) -> None:
    call = wire.Call(10**6, int(rig.pool.shared.boot[0]), wire.OFFER, msgpack.encode((0.0, b"forged")))
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.sendto(wire.pack(wire.CALL, call), rig.pool.addresses[0])
    assert rig.ask(0, "diary") == []


def test_a_mote_that_raises_fails_the_run_with_its_traceback(rig: Rig) -> None:
    with pytest.raises(RunFailed, match=r"(?s)mote 2 died of an exception.*no attribute 'nonsense'"):
        rig.ask(2, "nonsense")


def test_a_mote_killed_from_outside_fails_the_run_even_if_it_is_never_called(rig: Rig) -> None:
    os.kill(rig.ask(2, "process"), signal.SIGKILL)
    with pytest.raises(RunFailed, match="mote 2 was killed by SIGKILL"):
        wait_until(lambda: rig.wait(1))


def test_a_run_does_not_get_ahead_of_its_pace(tmp_path: Path) -> None:
    season = resolve_scenario(scenario(hours=2, radio=CC2420))
    run_on_processes(season, tmp_path / "run", "toy", Listener, hour_seconds=1.5)
    assert json.loads((tmp_path / "run/run.json").read_text())["wall_s"] >= 3


@pytest.mark.parametrize("command", ["host", "observe"])
def test_a_setting_on_the_wall_clock_refuses_the_radio(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, command: str
) -> None:
    monkeypatch.chdir(tmp_path)
    write_scenario(tmp_path / "toy.toml", scenario(radio=CC2420))
    make_secret(tmp_path / "toy.key")
    (tmp_path / "hosts.txt").write_text("localhost\n")
    cluster = f"toy.toml --hosts hosts.txt --key toy.key --out run --start {time.time()} --hour-seconds 100"
    arguments = {"host": f"{cluster} --index 0", "observe": cluster}
    with pytest.raises(UserError, match=r"cannot use the cc2420 radio.*`frostline run`"):
        frostline(command, *arguments[command].split())
    assert not (tmp_path / "run").exists()
