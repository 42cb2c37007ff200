"""A season's file and a growing one: each row gets to its mote once, however often the command is run."""

import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from time import monotonic
from types import SimpleNamespace

import pytest

from frostline.cli import logger_file, logger_follow
from frostline.device.sensor import NotAccepted, Sensor
from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.inputs.loggers import columns
from tests.support.bench import PATIENCE_S, SIX, Bench, wait_until
from tests.support.commands import PROGRAM, frostline

START = datetime(2025, 9, 1, tzinfo=UTC)


def lines(*hours: int) -> str:
    return "".join(f"{START + timedelta(hours=hour):%FT%TZ},{hour / 100}\n" for hour in hours)


class Mote:
    """Stands in for a daemon that has room for ten pending readings, and seals when it is waited for."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        self.folder, self.file = folder, folder / "logger.csv"
        self.hours: list[int] = []  # of the rows that it took
        self.fates: dict[str, str] = {}
        self.seals = True
        patch.setattr(logger_file, "_LOOK_EVERY_S", 0)
        patch.setattr(Sensor, "status", lambda *_: {"mote": 0, "depths_m": [0]})
        patch.setattr(Sensor, "submit", self._submit)
        patch.setattr(Sensor, "wait", self._wait)

    def give(self, text: str, *options: object):
        self.file.write_text(f"time,0\n{text}")
        return frostline("sensor", "submit", self.folder, "--csv", self.file, *options)

    def _submit(self, payload: bytes, _timeout_s: float, **_: object) -> str:
        if list(self.fates.values()).count("pending") == 10:
            raise NotAccepted("the flash has no room until pending readings seal")
        self.hours.append((ProbeLayout([0]).unpack(payload).time - START) // timedelta(hours=1))
        self.fates[reading := f"0-{len(self.hours)}"] = "pending"
        return reading

    def _wait(self, reading: str, timeout_s: float) -> str:
        if self.seals and timeout_s > 0:
            self.fates = dict.fromkeys(self.fates, "sealed")
        return self.fates.get(reading, "unknown")


@pytest.fixture
def mote(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Mote:
    return Mote(tmp_path, monkeypatch)


def test_a_file_waits_for_room_and_says_so(mote: Mote) -> None:
    done = mote.give(lines(*range(35)))
    assert (done.exit_code, done.stdout) == (0, "mote 0 took every row of logger.csv: 30 sealed, 5 pending\n")
    assert "mote 0 has taken 10 of 35 new rows, and waits: the flash has no room" in done.stderr
    assert mote.hours == list(range(35))


def test_a_second_run_goes_on_where_the_first_gave_up(mote: Mote) -> None:
    mote.seals = False
    done = mote.give(lines(*range(15)), "--timeout", 0)
    assert done.exit_code == 1 and "it took the first 10 of 15 rows" in done.stderr
    mote.seals = True
    assert "every row of logger.csv (5 new): 15 sealed" in mote.give(lines(*range(15)), "--wait").stdout
    assert mote.hours == list(range(15))


def test_only_rows_that_are_new_or_changed_are_taken_wherever_they_stand(mote: Mote) -> None:
    mote.give(lines(1, 3, 3))
    assert "(0 new)" in mote.give(lines(3, 1)).stdout
    mote.give(lines(0, 1, 2, 3, 4).replace("0.03", "0.5"))
    assert mote.hours == [1, 3, 0, 2, 3, 4]


def test_rows_that_the_mote_has_lost_are_given_again(mote: Mote) -> None:
    mote.give(lines(0, 1, 2, 3))
    mote.fates = {"0-1": "sealed", "0-2": "expired", "0-3": "pending"}
    mote.give(lines(0, 1, 2, 3))
    assert mote.hours[4:] == [1, 3]
    mote.fates = {}
    mote.give(lines(0, 1, 2, 3))
    assert mote.hours[6:] == [0, 1, 2, 3]


def test_again_offers_rows_that_sealed_but_were_not_fetched_in_time(mote: Mote) -> None:
    mote.give(lines(0, 1), "--wait")
    mote.give(lines(0, 1), "--again")
    mote.give(lines(0, 1))
    assert mote.hours == [0, 1, 0, 1]


def test_a_second_run_does_not_ask_again_after_rows_that_it_saw_seal(mote: Mote, monkeypatch) -> None:
    mote.give(lines(*range(35)))
    asked = []
    monkeypatch.setattr(Sensor, "wait", lambda _, reading, _s: asked.append(reading) or mote.fates[reading])
    assert "(0 new): 30 sealed, 5 pending" in mote.give(lines(*range(35))).stdout
    assert asked == [f"0-{number}" for number in range(30, 36)]


def test_a_record_that_cannot_be_written_costs_no_row(mote: Mote, monkeypatch) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(mote.file))
    done = mote.give(lines(0, 1))
    assert (done.exit_code, mote.hours) == (0, [0, 1]) and "will offer these rows again" in done.stderr


def test_a_last_line_that_may_be_cut_waits_for_its_end(mote: Mote) -> None:
    done = mote.give(lines(11, 12)[:-2])
    assert (done.exit_code, mote.hours) == (1, [11]) and "line 3: the file may be cut" in done.stderr
    assert (mote.give(lines(11, 12)).exit_code, mote.hours) == (0, [11, 12])


def test_a_bad_row_stops_all_unless_it_is_to_be_skipped(mote: Mote) -> None:
    text = lines(0) + "2025-09-31T00:00Z,1\n" + lines(2)
    with pytest.raises(UserError, match=r"line 3: .* --skip-bad-rows takes the other rows"):
        mote.give(text)
    assert not mote.hours
    done = mote.give(text, "--skip-bad-rows")
    assert mote.hours == [0, 2] and "line 3" in done.stderr and "took every sound row" in done.stdout


@pytest.mark.parametrize(
    ("options", "mend"),
    [
        (["--zone", "CST"], "an abbreviation may mean several zones"),
        (["--depths", "deep"], "give metres, or - to leave a column out"),
        (["--depths", "-"], "leaves every column out"),
        (["--follow", "--wait"], "--wait means nothing with --follow"),
    ],
)
def test_misuse(mote: Mote, options: list[str], mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        mote.give(lines(0), *options)


@pytest.mark.slow
def test_a_growing_file_is_followed_through_restarts_and_a_new_file(tmp_path: Path) -> None:
    (path := tmp_path / "logger.csv").write_text(f"time,0\n{lines(0)}")
    with Bench(tmp_path, [*SIX, "--depths", "0"]) as bench:
        command = [PROGRAM, "sensor", "submit", bench.folder(0), "--csv", path, "--follow"]

        def grow(text: str, rows: int) -> None:
            with path.open("a") as file:
                file.write(text)
            wait_until(lambda: bench.sensor(0).status()["pending"] >= rows, f"the mote has {rows} rows")

        bench.start(0)  # alone, so all stay pending
        follower = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        try:
            grow("", 1)
            grow(lines(11, 12)[:-2], 2)
            grow("2\ngarbled,1\n" + lines(13), 4)
            bench.kill(0)
            path.unlink()
            path.write_text(f"time,0\n{lines(13, 14)}")
            assert any("and waits: no mote listens" in line for line in follower.stderr)
            bench.start(0)
            grow("", 5)
            follower.kill()
            follower.communicate()
            follower = subprocess.Popen(command)
            grow(lines(15), 6)
        finally:
            follower.kill()
            follower.wait()
        assert bench.sensor(0).status()["pending"] <= 7  # the kill may have come before a row was noted
        frostline("fly", bench.survey, "--radio", bench.radio, "--wait", 0.3, "--trust-clock")
    frostline("export", bench.survey, "--out", tmp_path / "out")
    exported = (tmp_path / "out/boreholes/mote-0.csv").read_text()
    assert exported.endswith(f"timestamp,0.0\n{lines(0, 11, 12, 13, 14, 15)}")


def follow(mote: Mote, patch, first: str, *later: str):
    """The file has each text in turn. Returns what was said, and how many rows were read of each."""
    texts, counts, values_in = iter(later), [0], columns.values_in

    def count(cells):
        counts[-1] += 1
        return values_in(cells)

    def change(_seconds):
        if (text := next(texts, None)) is None:
            raise KeyboardInterrupt
        mote.file.write_text(f"time,0\n{text}")
        counts.append(0)

    patch.setattr(Sensor, "submit", lambda _, *given, **__: mote.fates.clear() or mote._submit(*given))
    patch.setattr(columns, "values_in", count)
    patch.setattr(Sensor, "wait", lambda *_: "sealed")
    patch.setattr(logger_follow, "time", SimpleNamespace(sleep=change, monotonic=monotonic))
    return mote.give(first, "--follow", "--zone", "UTC").stderr, counts


@pytest.mark.slow
def test_of_a_long_file_that_grows_little_but_the_new_rows_is_read(mote: Mote, monkeypatch) -> None:
    """Only earlier rows show that 04/01/2026 is in January."""

    def until(stop: int) -> str:
        return "".join(
            f"{START + timedelta(hours=hour):%d/%m/%Y %H:%M},{hour / 100}\n" for hour in range(stop)
        )

    _, counts = follow(mote, monkeypatch, until(3_000), until(3_002)[:-2], until(3_005))
    assert mote.hours == list(range(3_005)) and counts[0] == 3_000 and max(counts[1:]) < 1_800


@pytest.mark.slow
def test_a_long_file_that_is_edited_or_gains_a_bad_row_is_read_whole(mote: Mote, monkeypatch) -> None:
    first = lines(*range(3_000))
    edited = first.replace(lines(1_501), lines(4_000)) + lines(3_000)
    said, _ = follow(mote, monkeypatch, first, edited, f"{edited}garbled,1\n{lines(3_001)}")
    assert mote.hours[3_000:] == [3_000, 4_000, 3_001] and "line 3003: the first column is no time" in said


@pytest.mark.long
def test_a_real_mesh_takes_more_rows_than_a_mote_has_room_for(tmp_path: Path) -> None:
    """The others start only once it waits, so no seal can make room before that."""
    depths, rows = ",".join(map(str, range(18))), lines(*range(2_300)).replace("\n", ",-1.2345" * 17 + "\n")
    (path := tmp_path / "logger.csv").write_text(f"time,{depths}\n{rows}")
    with Bench(tmp_path, [*SIX, "--depths", depths], speed=600) as bench:
        bench.start(0)
        command = [PROGRAM, "sensor", "submit", bench.folder(0), "--csv", path]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as submitting:
            try:
                assert "and waits" in submitting.stderr.readline()
                bench.start(*range(1, 6))
                assert submitting.wait(PATIENCE_S) == 0
            finally:
                submitting.kill()
        assert "(0 new)" in frostline(*command[1:]).stdout
        frostline("fly", bench.survey, "--radio", bench.radio, "--wait", 2, "--trust-clock")
    frostline("export", bench.survey, "--out", tmp_path / "out")
    assert (tmp_path / "out/boreholes/mote-0.csv").read_text().endswith(f"17.0\n{rows}")
