"""Whole runs of toy motes on real processes: what the folder says, however late the machine was."""

import json
import socket
from pathlib import Path
from typing import Any

import pytest

from frostline.errors import UserError
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.run import run_on_processes
from frostline.testbed.process.worker import RunFailed
from tests.support.small_mesh import contents
from tests.support.stub_motes import Beacon, Doomed, rows, scenario, traffic

pytestmark = pytest.mark.slow

READING = b"r" * 64


def run(folder: Path, mote: Any = Beacon, pace: float = 0.3, port: int | None = None, **changes: Any) -> Lag:
    season = resolve_scenario(scenario(**changes), folder / "toy.toml")
    return run_on_processes(season, folder / "run", "toy", mote, pace, first_port=port)


def facts(folder: Path) -> dict[str, Any]:
    return json.loads((folder / "run" / "run.json").read_text())


@pytest.mark.tour
def test_the_record_of_a_run(tmp_path: Path) -> None:
    offers = traffic(tmp_path, (0.1, 0, READING), (0.2, 0, bytes(64)), (1.5, 1, READING), (3.0, 2, READING))
    faults = [
        {"at": 1.0, "kind": "crash", "motes": [1], "until": 2.0},
        {"at": 2.5, "kind": "freeze", "motes": [3], "until": 9.0},
    ]
    run(tmp_path, traffic=offers, fault=faults, flight=[{"at": 1.25}, {"at": 3.0}])
    outcomes = sorted((row["mote"], row["outcome"]) for row in rows(tmp_path, "ledger.csv"))
    assert outcomes == [("0", "accepted"), ("0", "refused"), ("1", "refused"), ("2", "accepted")]
    assert (tmp_path / "run/flash/0.bin").read_bytes().rstrip(b"\xff") == READING
    crash, freeze = rows(tmp_path, "faults.csv")
    assert 0.99 <= float(crash["at"]) <= 1.25
    assert 2.0 <= float(crash["until"]) <= float(freeze["at"]) <= 3.0
    assert freeze["until"] == "9.0"
    assert [row["at"] for row in rows(tmp_path, "flights.csv")] == ["1.25", "3.0"]
    assert {row["hour"] for row in rows(tmp_path, "radio.csv")} == {"0", "1", "2"}
    by_kind_mj = sum(float(row["tx_mj"]) + float(row["rx_mj"]) for row in rows(tmp_path, "kinds.csv"))
    assert by_kind_mj == pytest.approx(sum(float(row["energy_mj"]) for row in rows(tmp_path, "radio.csv")))
    assert (facts(tmp_path)["runner"], facts(tmp_path)["hours"]) == ("processes", 3.0)


def test_a_spent_battery_ends_its_mote(tmp_path: Path) -> None:
    (tmp_path / "motes.csv").write_text("id,x,y,battery_j\n0,0,0,0.2\n1,0,1,99\n2,1,0,99\n3,1,1,99\n")
    run(tmp_path, basin={"layout": "motes.csv"}, flight=[{"at": 1.0}])
    assert [(row["kind"], row["mote"]) for row in rows(tmp_path, "faults.csv")] == [("drained", "0")]
    assert not (tmp_path / "run/flash/0.bin").exists()


def test_keys_do_not_come_from_the_seed(tmp_path: Path) -> None:
    for name in "ab":
        run(tmp_path / name, hours=0.1)
    assert (tmp_path / "a/run/survey.toml").read_text() != (tmp_path / "b/run/survey.toml").read_text()


def test_a_pace_that_no_machine_holds_is_reported(tmp_path: Path) -> None:
    lag = run(tmp_path, pace=0.001)
    assert "lagged" in str(lag.warning())
    assert facts(tmp_path)["lagged"]
    assert facts(tmp_path)["lag_s"] >= 30


def test_a_mote_that_raises_fails_the_run_and_the_record_is_kept(tmp_path: Path) -> None:
    with pytest.raises(RunFailed, match="a bug in the mote"):
        run(tmp_path, Doomed, traffic=traffic(tmp_path, (0.1, 0, READING)))
    assert [row["outcome"] for row in rows(tmp_path, "ledger.csv")] == ["unknown"]


def test_a_busy_port_is_named_and_no_folder_is_made(tmp_path: Path) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as squatter:
        squatter.bind(("127.0.0.1", 0))
        port = squatter.getsockname()[1]
        with pytest.raises(UserError, match=f"port {port}: it is busy"):
            run(tmp_path, port=port)
    assert not (tmp_path / "run").exists()


def test_a_used_folder_is_left_as_it_was(tmp_path: Path) -> None:
    run(tmp_path, hours=1)
    before = contents(tmp_path)
    with pytest.raises(UserError, match="already holds a run"):
        run(tmp_path)
    assert contents(tmp_path) == before
