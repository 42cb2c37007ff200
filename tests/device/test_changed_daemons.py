"""Real daemons take a change of their survey under load, while they and the drone are killed."""

import subprocess
from pathlib import Path

import pytest

from tests.support.bench import PATIENCE_S, Bench, wait_until
from tests.support.commands import PROGRAM, frostline, told_in_json
from tests.support.device.asleep import exported
from tests.support.sleeping_bench import SleepingBench

pytestmark = pytest.mark.long

ALL = range(6)
RESIZED = "Resized: window_hours 60, readings_per_hour 24"


def settings_in(sensor_status: dict) -> tuple[int, int]:
    return sensor_status["readings_per_hour"], sensor_status["window_hours"]


@pytest.mark.parametrize("make_bench", [Bench, SleepingBench], ids=["udp", "coprocessor"])
def test_they_take_it_with_no_restart_and_keep_it_through_kills(tmp_path: Path, make_bench) -> None:
    readings: dict[str, tuple[int, bytes]] = {}

    def log(motes, count: int) -> None:
        for mote in list(motes) * count:
            payload = f"reading {len(readings)}".encode()
            readings[bench.sensor(mote).submit(payload)] = mote, payload

    def await_seals(motes) -> None:
        own = [(one, mote) for one, (mote, _) in readings.items() if mote in motes]
        assert {bench.sensor(mote).wait(one, PATIENCE_S) for one, mote in own} == {"sealed"}

    with make_bench(tmp_path) as bench:
        flight = "fly", bench.survey, "--radio", bench.radio, "--out", tmp_path / "drone", "--trust-clock"
        bench.start(*ALL)
        log(ALL, 1)
        frostline("survey", "change", bench.survey, "-k", 24, "--window-hours", 60)
        bench.kill(5)
        with subprocess.Popen([PROGRAM, *map(str, flight)], stdout=subprocess.DEVNULL) as drone:
            wait_until(lambda: any(RESIZED in bench.log(mote) for mote in ALL), "a mote has the change")
            drone.kill()
        log(range(5), 1)
        change = told_in_json(*flight)["change"]
        assert (change["motes_without"], change["promised_window_hours"]) == ([5], 48)

        bench.kill(0)
        bench.start(0, 5)
        assert [settings_in(bench.sensor(mote).status()) for mote in ALL] == [(24, 60)] * 5 + [(6, 48)]
        log(ALL, 2)
        await_seals(ALL)

        assert told_in_json(*flight)["change"]["promised_window_hours"] == 60
        log(ALL, 4)
        await_seals(ALL)
        told_in_json(*flight)
        assert [bench.log(mote).count(" is up, on ") for mote in range(1, 5)] == [1] * 4
        assert "settings: all 6 motes have 24 readings an hour" in frostline("status", bench.survey).stdout
    assert exported(tmp_path) == {one: payload for one, (_, payload) in readings.items()}
