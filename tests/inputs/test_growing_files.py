"""A followed file gives each profile once, however its logger and a rotation divide the writing."""

from contextlib import closing
from datetime import UTC, datetime, timedelta
from random import Random

import pytest

from frostline.formats.probe import ProbeLayout
from frostline.inputs.loggers.followed import Followed
from frostline.inputs.loggers.profiles import Told, read_logged

DEPTHS = 0, 0.5, 1


def when(hour: int) -> str:
    return f"{datetime(2025, 9, 1, tzinfo=UTC) + timedelta(hours=hour):%FT%TZ}"


class Following:
    def __init__(self, folder) -> None:
        self.path, self.said, self.payloads = folder / "logger.csv", [], set()
        told = Told(decimals=2)
        self.followed = Followed(
            self.path, lambda path, lines: read_logged(path, DEPTHS, told, lines), self.said.append, None
        )

    def write(self, text: str, mode: str = "a") -> None:
        with self.path.open(mode) as file:
            file.write(text)
        self.payloads |= {row.payload for _, row in self.followed.look()}

    def profiles(self) -> list[tuple]:
        found = map(ProbeLayout(DEPTHS).unpack, self.payloads)
        return sorted(
            (f"{one.time:%FT%TZ}", *(value is not None for value in one.temperatures_c)) for one in found
        )


@pytest.mark.parametrize("rows_before", [3, 1500])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_file_that_is_emptied_is_read_under_its_earlier_header(tmp_path, rows_before, is_renamed):
    rows = [f"{when(hour)},-1.10,-2.20,-3.30\n" for hour in range(rows_before + 4)]
    with closing((following := Following(tmp_path)).followed):
        following.write("Ridge\ntime,0,0.5,1\n" + "".join(rows[:rows_before]))
        if is_renamed:
            following.path.rename(tmp_path / "logger.csv.1")
        following.write("", "w")
        for line in rows[-4], "garbled,1.00,2.00,3.00\n", *rows[-3:]:
            following.write(line)
    assert following.profiles() == [(when(hour), True, True, True) for hour in range(len(rows))]
    assert any("line 2: the first column is no time" in words for words in following.said)


@pytest.mark.parametrize("cut", [1, 2, 12, 24, 31])
def test_a_file_that_is_emptied_within_a_line_costs_only_that_row(tmp_path, cut):
    rows = [f"{when(hour)},-1.10,-2.20,-3.30\n" for hour in range(7)]
    with closing((following := Following(tmp_path)).followed):
        following.write("time,0,0.5,1\n" + "".join(rows[:3]) + rows[3][:cut])
        following.write(rows[3][cut:], "w")
        following.write("".join(rows[4:]))
    assert following.profiles() == [(when(hour), True, True, True) for hour in range(7) if hour != 3]
    assert any("line 1: " in words for words in following.said)


@pytest.mark.parametrize("seed", range(6))
def test_a_profile_that_is_written_line_by_line_is_one_reading(tmp_path, seed):
    rng, true = Random(seed), []
    with closing((following := Following(tmp_path)).followed):
        following.write("time,depth,temperature\n")
        for hour in range(8):
            depths = DEPTHS[:2] if hour % 2 and rng.random() < 0.7 else DEPTHS  # the last sensor may fail
            true.append((when(hour), *(depth in depths for depth in DEPTHS)))
            for depth in depths:
                following.write(f"{when(hour)},{depth},")
                following.write("-1.25\n")
        following.path.rename(tmp_path / "logger.csv.1")
        following.write("time,depth,temperature\n")
    assert following.profiles() == true
