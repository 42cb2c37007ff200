"""Real daemons with a window of a month, by the commands that a person would use."""

import shutil

import pytest

from frostline.csv_files import rows_of
from frostline.formats.survey_file import read_survey
from frostline.mote.sizes import shape_of, usual_bytes
from tests.support.bench import Bench
from tests.support.commands import frostline, program
from tests.support.device.asleep import seal
from tests.support.sleeping_bench import SleepingBench

MONTH = "--window-hours", 720
CODED = "--motes", 16, "--readings-per-hour", 12, "--quorum", 10, "--holders", 6

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("met_at_once")]


def exported(bench, out):
    shutil.rmtree(out, ignore_errors=True)
    frostline("export", bench.survey.parent, "--out", out)
    rows = rows_of(out / "readings.csv")
    return {row["reading"]: bytes.fromhex(row["payload"]).rstrip(b"\0") for row in rows}


def test_a_window_that_needs_a_larger_flash_says_how_large(tmp_path):
    options = "survey", "new", tmp_path, *CODED, *MONTH
    assert program(*options).stderr.endswith("or make `flash_bytes` 524288\n")
    frostline(*options, "--flash-bytes", 524288)
    assert read_survey(tmp_path / "survey.toml").flash_bytes == 524288


@pytest.mark.long
def test_a_quorum_gives_back_all_after_a_restart_and_a_rollback_of_all(tmp_path_factory):
    folder, everyone = tmp_path_factory.mktemp("b"), range(16)
    with Bench(folder, (*CODED, *MONTH, "--flash-bytes", 1 << 20), speed=240) as bench:
        config = read_survey(bench.survey).config_of(0)
        assert 3 * usual_bytes(config) <= shape_of(config).symbol_bytes  # so no mote has a whole batch
        bench.start(*everyone)
        sealed = seal(bench, range(6), "frost")
        bench.kill(*everyone)
        images = [(bench.folder(mote) / "flash").read_bytes() for mote in everyone]
        bench.start(*everyone)
        undone = seal(bench, [0], "after the restart")
        bench.kill(*everyone)
        for mote, image in enumerate(images):
            (bench.folder(mote) / "flash").write_bytes(image)
        bench.start(*everyone)
        sealed |= seal(bench, range(6), "thaw")
        bench.kill(*range(6))
        flown = program("fly", bench.survey, "--radio", bench.radio, "--wait", 2)
        assert "10 behind" in flown.stdout and exported(bench, folder / "out") == sealed
        assert {row["verdict"] for row in rows_of(folder / "out/hours.csv")} == {"unconfirmed"}
        assert undone.keys().isdisjoint(sealed)


def test_they_seal_and_are_flown_on_radios_that_sleep(tmp_path):
    with SleepingBench(tmp_path, *MONTH, "--flash-bytes", 1 << 24) as bench:
        bench.deploy(*range(6))
        sealed = seal(bench, range(6), "frost")
        bench.kill(3)
        bench.start(3)
        sealed |= seal(bench, [3], "thaw")
        bench.kill(0, 1, 3)
        bench.fly(bench.survey.parent / "drone", "--wait", 3)
        assert exported(bench, tmp_path / "out") == sealed
