"""Files near the edges of the reader's checks: no wrong value goes in, and no sound file is refused."""

import math
from contextlib import closing
from datetime import UTC
from random import Random

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.followed import Followed
from frostline.inputs.loggers.profiles import Told, read_logged, read_values
from tests.support.sites.camp import at, iso


def rows(line, count: int = 12, first: int = 0) -> str:
    return "".join(f"{line(n)}\n" for n in range(first, count))


def read(folder, text: str, told: Told = Told()):  # noqa: B008
    """The file's values, or None if it is refused."""
    (path := folder / "logger.csv").write_text(text)
    try:
        return read_values(path, told)
    except UserError:
        return None


def values_in(found) -> list[float]:
    return [one for _, _, row in (found.rows if found else ()) for one in row if one is not None]


def followed(folder, depths_m, *writes: tuple[str, str], told: Told = Told(decimals=2)) -> set:  # noqa: B008
    """The rows that following a file gives, with a look after each write. A write is a mode and a text."""
    path, found = folder / "logger.csv", set()
    following = Followed(path, lambda path, lines: read_logged(path, depths_m, told, lines), print, None)
    with closing(following):
        for mode, text in writes:
            with path.open(mode) as file:
                file.write(text)
            found |= {(row.time, row.payload) for _, row in following.look()}
    return found


@pytest.mark.parametrize("notes", ["Notes", ""])
def test_a_short_row_before_an_empty_note_stores_no_voltage(tmp_path, notes) -> None:
    text = f"time,0,0.5,Batt,{notes}\n" + rows(lambda n: f"{iso(n)},-1.25,{'-2.50,' * (n != 5)}12.61,")
    assert 12.61 not in values_in(read(tmp_path, text))


def test_a_change_of_unit_is_found_beside_a_moving_surface(tmp_path) -> None:
    def line(n: int) -> str:
        values = -6 + 3 * math.sin(n / 12 * math.pi), -4.1, -3.52, -3.05, -2.8
        return iso(n) + "".join(f",{one * 1.8 + 32 if n >= 24 else one:.2f}" for one in values)

    assert 26.96 not in values_in(read(tmp_path, "time,0,0.5,1,2,5\n" + rows(line, 30), Told(unit="C")))


def test_a_clock_that_is_set_back_is_found_though_rows_are_seconds_late(tmp_path) -> None:
    text = rows(lambda n: f"{iso(n - 9 * (n >= 20) + Random(n).randrange(3) / 3600)},{-1 - n / 100:.2f}", 36)
    assert -1.35 not in values_in(read(tmp_path, f"time,0\n{text}"))


@pytest.mark.parametrize(
    "title", ["Time zone: (UTC-09:00) Alaska", "Site: Ridge, Time zone: UTC-9", "Units: °F, Interval: 1 h"]
)
def test_a_plain_title_must_agree_with_the_description(tmp_path, title) -> None:
    text = f"{title}\ntime,0\n" + rows(lambda n: f"{at(n):%F %T},6.25")
    assert not read(tmp_path, text, Told(UTC, unit="C"))


def test_following_goes_on_after_one_repeated_hour(tmp_path) -> None:
    later = [("a", f"{iso(n)},-1.26\n") for n in range(9, 15)]
    found = followed(tmp_path, [0], ("w", "time,0\n" + rows(lambda n: f"{iso(n)},-1.25", 10)), *later)
    assert max(found)[0] == at(14)


def test_a_dated_message_is_no_header(tmp_path) -> None:
    text = rows(lambda n: f"{iso(n)},{'WARN,low battery,sleeping' if n == 5 else '-1.25,-2.50'}")
    assert len(values_in(read(tmp_path, f"time,0,1\n{text}"))) == 22


@pytest.mark.parametrize(
    "text",
    [
        "Logger serial: 1234\nThermistor serial: 5678\ntime,0,1\n" + rows(lambda n: f"{iso(n)},-1.25,-2.50"),
        "S/N,time,0,1\n" + rows(lambda n: f"{n + 1},{iso(n)},-1.25,-2.50"),
    ],
    ids=["titles", "counter"],
)
def test_one_download_is_of_one_logger(tmp_path, text) -> None:
    found = read(tmp_path, text, Told(ignored=["S/N"]))
    assert len(set.union(*found.serials)) <= 1


@pytest.mark.parametrize("heading", ["T (°C ±0.1)", "T (Pt100 °C)", "T [ITS-90 °C]"])
def test_a_digit_beside_the_unit_is_not_always_a_scale(tmp_path, heading) -> None:
    text = f"time,{heading}\n" + rows(lambda n: f"{iso(n)},-1.25")
    assert read(tmp_path, text, Told(depths=[0.5], unit="C"))


def test_a_long_table_with_milliseconds_keeps_every_depth(tmp_path) -> None:
    text = rows(lambda n: f"{at(n // 4):%FT%T}.{100 + n % 4 * 20}Z,{n % 4 / 2},-1.25", 16)
    assert len(values_in(read(tmp_path, f"time,depth,temperature\n{text}"))) == 16


def test_following_goes_on_if_the_file_is_emptied_within_a_line(tmp_path) -> None:
    text = "time,0,1\n" + rows(lambda n: f"{iso(n)},-1.25,-2.50", 11)
    later = [("a", f"{iso(n)},-1.27,-2.50\n") for n in range(11, 16)]
    found = followed(tmp_path, [0, 1], ("w", text[:-9]), ("w", ""), ("a", text[-9:]), *later)
    assert max(found)[0] == at(15)


def test_a_look_within_the_last_line_of_a_profile_does_not_split_it(tmp_path) -> None:
    text = "time,depth,temperature\n" + rows(lambda n: f"{iso(n // 4)},{n % 4 / 2},-1.25")
    found = followed(tmp_path, [0, 0.5, 1, 1.5], ("w", text[:-6]), ("a", text[-6:]))
    assert len(found) == 3


def test_a_label_does_not_put_the_air_into_the_ground(tmp_path) -> None:
    text = 'time,"Air Temp, °C (LGR S/N: 1, SEN S/N: 2, LBL: 2m)"\n' + rows(lambda n: f"{iso(n)},11.25")
    assert not read(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        rows(lambda n: f"{iso(n)},{21.5 if n < 6 else -5.6:.2f}"),
        "".join(f"{iso(n)},{-1 - n / 100:.2f}\n" for n in [*range(10), *range(12, 20), *range(8, 30)]),
    ],
    ids=["from a room into the ground", "a second download that fills a gap"],
)
def test_a_sound_file_shows_no_change_of_unit_or_clock(tmp_path, text) -> None:
    assert read(tmp_path, f"time,0.5 m (°C)\n{text}")


def test_no_profile_is_dropped_after_a_sensor_dies(tmp_path) -> None:
    depths = [n / 2 for n in range(18)]

    def profile(n: int) -> str:
        return "".join(f"{iso(n)},{depth},-1.25\n" for depth in depths[: 18 - (n >= 200)])

    first = "time,depth,temperature\n" + "".join(map(profile, range(220)))
    found = followed(tmp_path, depths, ("w", first), *(("a", profile(n)) for n in range(220, 226)))
    assert {time for time, _ in found} >= set(map(at, range(225)))


def test_the_rest_of_a_split_line_gets_no_wrong_date(tmp_path) -> None:
    first = "time,0\n" + rows(lambda n: f"11/05/2025 0{n}:00,-1.25", 5) + "1"
    writes = ("w", first), ("w", ""), ("a", "1/05/2025 05:00,-1.25\n11/05/2025 06:00,-1.25\n")
    found = followed(tmp_path, [0], *writes, told=Told(UTC, dates="mdy", decimals=2))
    assert {time.month for time, _ in found} == {11}
