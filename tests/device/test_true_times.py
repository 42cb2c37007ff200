"""Real daemons and a real drone, with system clocks that start wrong, step, and are confirmed wrongly."""

import subprocess

import pytest

from frostline.csv_files import rows_of
from frostline.device.clock import SurveyClock
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.bench import SPEED, Bench
from tests.support.commands import PROGRAM, frostline
from tests.support.shifted_clock import launcher, shift

STARTS_WRONG, STEPS_TWICE, STEPS_BACK, RESTARTS_WRONG, SOUND = range(5)


@pytest.mark.long
def test_each_reading_has_its_true_time_or_lies_within_its_bounds(tmp_path):
    def real_s(hours: float) -> float:
        return hours * HOUR_S / SPEED

    def step(mote: int, hours: float) -> None:
        shift(tmp_path / f"lead-{mote}", real_s(hours))

    def start(mote: int, hours: float) -> None:
        bench.launcher = launcher(tmp_path / f"lead-{mote}", real_s(hours))
        bench.start(mote)

    def log(leg: int) -> None:
        for mote in bench.daemons:
            before_s, reading = clock.now_s(), bench.sensor(mote).submit(b"a reading")
            taken[reading] = mote, leg, before_s / HOUR_S, clock.now_s() / HOUR_S

    def fly(lead_hours: float = 0) -> None:
        command = [*launcher(tmp_path / "lead", real_s(lead_hours)), PROGRAM, "fly", bench.survey]
        options = "--radio", bench.radio, "--wait", "2", "--trust-clock", "--out", tmp_path / "drone"
        subprocess.run([*command, *options], capture_output=True, timeout=300)

    taken = {}
    with Bench(tmp_path) as bench:
        clock = SurveyClock.of(read_survey(bench.survey))
        for mote in range(6):
            start(mote, 5 * (mote == STARTS_WRONG))
        log(0)
        fly()
        log(1)
        step(STEPS_TWICE, 5)
        step(STEPS_BACK, 3)
        log(1)
        step(STEPS_TWICE, 2)
        step(STEPS_BACK, 0)
        bench.kill(RESTARTS_WRONG)
        start(RESTARTS_WRONG, 1)
        log(1)
        fly()
        log(2)
        fly()
        fly(lead_hours=4)
        log(3)
        fly()
        log(4)
        fly()
    frostline("export", tmp_path / "drone", "--out", tmp_path / "out")
    rows = {row["reading"]: row for row in rows_of(tmp_path / "out/readings.csv")}
    in_doubt = set()
    for reading, (mote, leg, first, last) in taken.items():
        if (row := rows[reading])["dating"] == "in doubt":
            assert float(row["earliest"]) <= last and first <= float(row["latest"]), (row, first)
            in_doubt.add((mote, leg))
        else:
            assert first - 1 / 60 <= float(row["at"]) <= last + 1 / 60, (row, first)
    touched = {(STARTS_WRONG, 0), (STEPS_TWICE, 1), (STEPS_BACK, 1), (RESTARTS_WRONG, 1)}
    assert touched | {(mote, 3) for mote in range(6)} <= in_doubt
    assert not in_doubt & {(SOUND, leg) for leg in (0, 1, 2, 4)}
