"""`frostline run` and `frostline demo` as a person meets them, with the real mote on real processes."""

import json
import os
import resource
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from frostline.formats.survey import quorum_of
from frostline.testbed.recovery import recover
from tests.support.commands import PROGRAM, assert_one_line, program
from tests.support.process_rig import GIVE_UP_S, descendants, state_of, wait_until
from tests.support.stub_motes import rows, write_toy

pytestmark = pytest.mark.slow

MESH = {"motes": 100, "k": 27, "neighbours": 10, "loss": 0.1}  # large enough to seal


def command(folder: Path, *flags: str, **changes: Any) -> list[str | Path]:
    return [PROGRAM, "run", write_toy(folder, **changes), "--out", folder / "run", *flags]


@pytest.fixture
def radio() -> str:
    return "ideal"


@pytest.fixture
def running(tmp_path: Path, radio: str) -> Iterator[tuple[subprocess.Popen[str], list[int]]]:
    """A run that would last for days, once two of its four motes are frozen, and its other processes."""
    freeze = {"at": 0.5, "kind": "freeze", "motes": [0, 1], "until": 1e5}
    with subprocess.Popen(
        command(tmp_path, "--hour-seconds", "1", "--radio", radio, hours=1e5, fault=[freeze]),
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # as from a terminal
    ) as run:
        try:
            wait_until(lambda: [*map(state_of, descendants(run.pid))].count("T") == 2)
            yield run, descendants(run.pid)
        finally:
            run.kill()


@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_command(
    running: tuple[subprocess.Popen[str], list[int]], number: int, radio: str, tmp_path: Path
) -> None:
    run, others = running
    assert len(others) == (6 if radio == "ideal" else 5)  # the fork server, any channel shard, and the motes
    wait_until(lambda: run.send_signal(number) or run.poll() is not None)  # as an impatient person would
    assert run.returncode != 0
    if number != signal.SIGKILL:
        assert not any(map(state_of, others))
        assert json.loads((tmp_path / "run/run.json").read_text())["hours"] >= 0.5
        assert len(rows(tmp_path, "faults.csv")) == 2
    wait_until(lambda: not any(map(state_of, others)))
    assert "Traceback" not in run.communicate()[1]


@pytest.mark.long
def test_the_ledger_outlives_a_kill(tmp_path: Path) -> None:
    def sealed() -> set[tuple[str, str, str]]:
        has_begun = (tmp_path / "run/flash").exists()
        if has_begun:
            program("refresh", tmp_path / "run", check=True)
        ledger = rows(tmp_path, "ledger.csv") if has_begun else []
        return {(row["reading"], row["payload"], row["sealed_at"]) for row in ledger if row["sealed_at"]}

    with subprocess.Popen(command(tmp_path, hours=1e5, **MESH)) as run:
        try:
            wait_until(sealed)
            seen = sealed()
        finally:
            run.kill()
    assert seen and seen <= sealed()


@pytest.mark.long
@pytest.mark.parametrize(
    ("radio", "victim"),
    [("ideal", 0), ("ideal", 1), ("ideal", 5), ("cc2420", 0), ("cc2420", 1), ("cc2420", 4)],
    ids=["fork server", "mote", "shard", "cc2420 fork server", "cc2420 frozen mote", "cc2420 running mote"],
)
def test_a_process_that_dies_fails_the_run(
    running: tuple[subprocess.Popen[str], list[int]], victim: int
) -> None:
    run, others = running
    os.kill(others[victim], signal.SIGKILL)
    assert "was killed by SIGKILL" in run.communicate(timeout=GIVE_UP_S)[1]
    assert run.returncode == 1
    wait_until(lambda: not any(map(state_of, others)))


@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_motes_carry_no_heavy_library(running: tuple[subprocess.Popen[str], list[int]]) -> None:
    for process in running[1]:
        assert "numpy" not in Path(f"/proc/{process}/maps").read_text()


@pytest.mark.parametrize(
    ("flags", "limit", "mend"),
    [
        (["--hour-seconds", "0"], None, "--hour-seconds"),
        (["--hour-seconds", "nan"], None, "--hour-seconds"),
        (["--port", "65535"], None, "--port"),
        ([], (resource.RLIMIT_NOFILE, 40), "ulimit"),
        ([], (resource.RLIMIT_FSIZE, 100_000), "make room"),
    ],
)
def test_what_a_person_can_mend_gets_one_line(
    tmp_path: Path, flags: list[str], limit: tuple[int, int] | None, mend: str
) -> None:
    def set_limit() -> None:
        if limit:
            resource.setrlimit(limit[0], (limit[1], limit[1]))

    words = "run", write_toy(tmp_path), "--out", tmp_path / "run", *flags
    assert_one_line(program(*words, preexec_fn=set_limit), mend)


@pytest.mark.long
def test_sealed_readings_survive_faults_and_come_back_from_a_bare_quorum(tmp_path: Path) -> None:
    faults = [
        {"at": 0.7, "kind": "crash", "fraction": 0.1, "until": 0.9},
        {"at": 1.1, "kind": "freeze", "fraction": 0.1, "until": 1.3},
        {"at": 3.9, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": 0.25}},
        {"at": 3.9, "kind": "destroy", "fraction": 0.15},
    ]
    subprocess.run(command(tmp_path, hours=4, fault=faults, flight=[{"at": 4}], **MESH), check=True)
    answers = sorted((tmp_path / "run/flights/0").glob("*.bin"))
    assert len(answers) == 60
    exact, sealed = recover(tmp_path / "run", answers[: quorum_of(27)])
    assert exact == sealed > 0
    assert recover(tmp_path / "run", []) == (0, sealed)
    ledger = tmp_path / "run/ledger.csv"
    payload = next(row["payload"] for row in rows(tmp_path, "ledger.csv") if row["sealed_at"])
    ledger.write_text(ledger.read_text().replace(payload, payload[::-1]))
    assert recover(tmp_path / "run", answers) == (sealed - 1, sealed)
