"""`frostline decode` and `frostline inspect`, as whole processes."""

import csv
import json
import random
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.coding.basis import combine
from frostline.coding.share_system import coefficients_of
from frostline.coding.shares import Coding, weights_of
from frostline.formats import page_log
from frostline.formats.answer import pack_answer, parse_answer
from frostline.formats.reading import describe_reading, reading_id
from frostline.formats.survey_file import write_survey
from tests.support.commands import assert_one_line, program, shown_on_a_terminal
from tests.support.drone.synthetic import END, SURVEY, answer_file, draw_batch, honest_files, scramble

BATCHES = [draw_batch(random.Random(hour), hour + 0.25) for hour in range(2)]
ANSWERS = [f"{mote}.bin" for mote in range(SURVEY.quorum)]
DECODE = ["decode", "--survey", "survey.toml", "--out", "out"]
INSPECT = ["inspect", "--survey", "survey.toml"]


@pytest.fixture(autouse=True)
def flight(tmp_path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    write_survey(Path("survey.toml"), SURVEY)
    for name, file in zip(
        ANSWERS, honest_files(random.Random(1), range(SURVEY.quorum), 2.5, BATCHES), strict=True
    ):
        Path(name).write_bytes(file)


def table(name: str) -> list[list[str]]:
    return list(csv.reader(Path("out", name).read_text().splitlines()))


def test_a_quorum_exits_0_and_writes_the_tables():
    result = program(*DECODE, *ANSWERS)
    assert (result.returncode, result.stderr) == (0, "")
    header, *readings = table("readings.csv")
    assert header == ["reading", "mote", "at", "payload", "state", "batch"]
    raw = BATCHES[1].readings[0]
    _, source, _, payload = describe_reading(raw)
    assert [
        reading_id(raw),
        str(source),
        "1.25000",
        payload.hex(),
        "sealed",
        str(BATCHES[1].name),
    ] in readings
    assert table("hours.csv")[:2] == [["hour", "verdict", "readings", "pending"], ["0", "complete", "8", "0"]]


def test_progress_shows_on_a_terminal_and_is_not_even_loaded_elsewhere():
    command = [sys.executable, "-X", "importtime", "-m", "frostline", *DECODE, *ANSWERS]
    assert "rich.console" not in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "rebuilding the batches" in shown_on_a_terminal(*DECODE, *ANSWERS)


def test_too_few_answers_exit_1():
    assert program(*DECODE, *ANSWERS[:3]).returncode == 1
    assert [row[1] for row in table("hours.csv")[1:]] == ["undecodable", "undecodable", "unconfirmed"]


@pytest.mark.slow
@pytest.mark.parametrize("command", [DECODE, INSPECT])
def test_junk_gets_a_line_each_and_is_misuse_only_by_itself(command):
    Path("empty").touch()
    Path("folder").mkdir()
    Path("cut").write_bytes(Path(ANSWERS[0]).read_bytes()[:100])
    junk = ["missing", "folder", "/dev/zero", "empty", "cut", "survey.toml"]
    mixed = program(*command, *junk, *ANSWERS)
    assert mixed.returncode == 0
    assert [line.split(": ")[1] for line in mixed.stderr.splitlines()] == [
        f"ignoring {name}" for name in junk
    ]
    alone = program(*command, *junk)
    assert alone.returncode == 2
    assert "no file is an answer" in alone.stderr.splitlines()[-1]


@pytest.mark.slow
@pytest.mark.parametrize(("survey", "out"), [("missing", "out"), ("0.bin", "out"), ("survey.toml", "0.bin")])
def test_misuse_is_one_line(survey, out):
    assert_one_line(program("decode", "--survey", survey, "--out", out, *ANSWERS), "")


def test_a_liar_is_named():
    rng = random.Random(2)
    Path("lie").write_bytes(answer_file(77, 2.5, [scramble(BATCHES[0].mix(rng), rng)]))
    result = program(*DECODE, "lie", *ANSWERS)
    assert result.returncode == 0
    assert "motes 77;" in result.stderr
    assert table("suspects.csv")[1:] == [["77", "1", "0"]]


@pytest.mark.slow
def test_inspect_prints_the_coefficients_of_an_hour():
    def coefficients(batch) -> list[int]:
        """Those that really give the share's data."""
        coding, held = Coding(8, 1, 1, 1), batch.at_row(3)
        vector = coefficients_of(coding, 3, *weights_of(SURVEY.mesh_key, held.page, 5, coding))
        assert held.share(5).endswith(combine(vector, batch.content))
        return list(vector)

    Path("one").write_bytes(answer_file(5, 2.5, [batch.at_row(3) for batch in BATCHES]))
    lines = [
        {"mote": 5, "batch": str(batch.name), "state": "sealed", "coefficients": coefficients(batch)}
        for batch in BATCHES
    ]
    for flags, expected in [([], lines), (["--hour", "1"], lines[1:]), (["--hour", "2"], [])]:
        assert list(map(json.loads, program(*INSPECT, *flags, "one").stdout.splitlines())) == expected


def test_inspect_lists_what_a_mote_has_refilled():
    held = BATCHES[0].at_row(3)
    copy = page_log.copy_record(5, page_log.share_record(held.page, held.share(5), 0))
    answer = replace(parse_answer(SURVEY, answer_file(6, 2.5)), page_items=page_log.pack_item(copy, 0) + END)
    Path("own").write_bytes(answer_file(5, 2.5, [held]))
    Path("copy").write_bytes(pack_answer(SURVEY, answer))
    own, copied = map(json.loads, program(*INSPECT, "own", "copy").stdout.splitlines())
    assert copied == own | {"mote": 6, "copy_of": 5, "state": "open"}


def test_a_decode_loads_no_heavy_library_and_no_other_command():
    script = "import atexit, sys; atexit.register(lambda: print(*sys.modules)); import frostline.__main__"
    command = [sys.executable, "-c", script, *DECODE, *ANSWERS]
    loaded = subprocess.run(command, capture_output=True, text=True, check=True)
    assert not {"numpy", "scipy", "rich", "shapely", "frostline.cli.run"} & set(loaded.stdout.split())
