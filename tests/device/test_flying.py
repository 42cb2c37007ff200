"""`frostline fly --radio` over real daemons on UDP."""

import json
import random
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest

from frostline.cli import flying_by_radio
from frostline.device.radio import BROADCAST, Radio, open_radio
from frostline.drone.archive import open_archive
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.bench import PATIENCE_S, SIX, Bench, free_radio, wait_until
from tests.support.commands import assert_one_line, frostline, program, told_in_json

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("met_at_once")]

RUNNING = range(5)  # mote 5 is never started


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Bench, set[str]]]:
    with Bench(tmp_path_factory.mktemp("bench")) as bench:
        gauge = tmp_path_factory.mktemp("gauge")
        (gauge / "voltage_now").write_text("3712000\n")
        bench.launcher = ["sh", "-c", 'exec "$@" --battery "$0"', str(gauge)]
        bench.start(*RUNNING)
        readings = {bench.sensor(mote).submit(bytes([mote, n])): mote for mote in RUNNING for n in range(2)}
        for reading, mote in readings.items():
            assert bench.sensor(mote).wait(reading, PATIENCE_S) == "sealed"
        yield bench, set(readings)


@pytest.fixture
def sealed(running: tuple[Bench, set[str]]) -> tuple[Bench, set[str]]:
    """Each test begins an archive of its own."""
    running[0].survey.with_name("archives.txt").unlink(missing_ok=True)
    return running


def flight(bench: Bench, out: Path, *options: object) -> list[str]:
    return list(map(str, ["fly", bench.survey, "--radio", bench.radio, "--out", out, *options]))


def assert_decoded(out: Path, readings: set[str]) -> None:
    with open_archive(out / "archive.sqlite") as archive:
        assert {one.reading for one in archive.readings() if one.state == "sealed" and one.batch} == readings
        assert not archive.gaps()


class Passing:
    """A radio that loses a fifth of all frames. Two motes are in reach at a time, and not for long."""

    def __init__(self, radio: Radio) -> None:
        self.fileno, self.check, self.close = radio.fileno, radio.check, radio.close
        self._radio = radio
        self._rng = random.Random(1)
        self._sent = 0

    def send(self, payload: bytes, to: int = BROADCAST) -> None:
        self._sent += 1
        if self._rng.random() >= 0.2:
            self._radio.send(payload, to)

    def receive(self) -> tuple[int, bytes] | None:
        while received := self._radio.receive():
            if (received[0] - self._sent // 20) % len(RUNNING) < 2 and self._rng.random() >= 0.2:
                return received
        return None


@pytest.mark.tour
def test_a_flight_over_a_lossy_radio_finds_the_motes_as_they_come_into_reach(sealed, tmp_path, monkeypatch):
    bench, readings = sealed
    monkeypatch.setattr(flying_by_radio, "open_radio", lambda *given: Passing(open_radio(*given)))
    facts = told_in_json(*flight(bench, tmp_path, "--retire", 5, "--wait", PATIENCE_S))
    assert facts["motes"] == {"current": 5, "behind": 0, "silent": 0}
    assert (facts["health"]["motes"], facts["health"]["lowest_battery_mv"]) == (5, 3_712)
    assert_decoded(tmp_path, readings)


def test_the_daemons_agree_with_the_drones_clock_and_each_tells_its_life(sealed, tmp_path: Path) -> None:
    facts = told_in_json(*flight(sealed[0], tmp_path, "--retire", 5, "--wait", PATIENCE_S))
    assert (facts["clock"]["agreeing"], facts["clock"]["not_set"]) == (5, [])
    with open_archive(tmp_path / "archive.sqlite") as archive:
        assert len(set(archive.rosters().devices.lives.values())) == 5


def hover(bench: Bench, out: Path) -> subprocess.Popen[str]:
    """A roll call that has visited all who answer, and is waiting for mote 5."""

    def has_visited_all() -> bool:
        with suppress(UserError), open_archive(out / "archive.sqlite") as archive:
            return sum(row.health is not None for row in archive.motes()) == len(RUNNING)
        return False

    command = [
        sys.executable,
        "-m",
        "tests.support.met_at_once",
        *flight(bench, out, "--roll-call", "--json", "--wait", PATIENCE_S),
    ]
    drone = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    wait_until(has_visited_all, "the drone has visited all")
    return drone


def test_a_signal_lands_the_flight_with_its_verdicts_and_no_roll_call(sealed, tmp_path: Path) -> None:
    bench, readings = sealed
    with hover(bench, tmp_path) as drone:
        second = program(*flight(bench, tmp_path))
        drone.send_signal(signal.SIGTERM)
        facts = json.loads(drone.communicate()[0])
    assert_one_line(second, "another flight is using")
    assert drone.returncode == 0 and facts["cut_short"]
    assert facts["roll_call"] is None and facts["roster"]["version"] == 0
    assert_decoded(tmp_path, readings)


def test_a_killed_flight_is_sure_of_nothing_and_the_next_carries_on(sealed, tmp_path: Path) -> None:
    bench, readings = sealed
    with hover(bench, tmp_path) as drone:
        drone.kill()
    assert "GAP" in frostline("export", tmp_path / "archive.sqlite", "--out", tmp_path).stdout
    facts = told_in_json(*flight(bench, tmp_path, "--retire", 5, "--wait", PATIENCE_S))
    assert (facts["flight"], facts["new_readings"]) == (1, 0)
    assert_decoded(tmp_path, readings)


def test_a_flight_that_hears_nobody_gives_up_and_writes_nobody_off(tmp_path: Path) -> None:
    frostline("survey", "new", tmp_path, *SIX)
    result = frostline("fly", tmp_path / "survey.toml", "--radio", free_radio(), "--wait", 0.1, "--roll-call")
    assert (
        result.exit_code == 1
        and "no mote of this survey answered" in result.stdout
        and "wrote nobody off" in result.stdout
    )


@pytest.mark.parametrize(
    ("options", "mend"),
    [
        ([], "give --radio too"),
        (["--radio", "lora"], "make it wpan:INTERFACE"),
        (["--radio", free_radio(), "--route", "lawnmower"], "--route means nothing with --radio"),
        (["--radio", free_radio(), "--wait", "0"], "above 0"),
    ],
)
def test_misuse_gets_one_line(tmp_path: Path, options: list[str], mend: str) -> None:
    frostline("survey", "new", tmp_path, *SIX)
    assert_one_line(program("fly", tmp_path / "survey.toml", *options), mend)


def test_a_flight_says_by_which_date_the_next_must_come(sealed, tmp_path: Path) -> None:
    bench, _ = sealed
    facts = told_in_json(*flight(bench, tmp_path, "--retire", 5, "--wait", PATIENCE_S))
    survey, due = read_survey(bench.survey), facts["next_flight"]
    assert survey.window_hours < due["due_at"] <= facts["at"] + survey.window_hours
    due_unix_s = survey.start_unix_s + due["due_at"] * HOUR_S / survey.clock_speed
    assert datetime.fromisoformat(due["due_utc"]).timestamp() == pytest.approx(due_unix_s, abs=60)


def test_a_surveys_folder_without_a_radio_is_not_called_damaged(tmp_path: Path) -> None:
    frostline("survey", "new", tmp_path, *SIX)
    assert_one_line(program("fly", tmp_path), "give --radio too")
