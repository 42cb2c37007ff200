"""Whole files that are refused, since a cut one could have the same bytes."""

import pytest

from tests.inputs.test_drawn_files import read
from tests.support.known import known_bug, promised

FILES = {
    "a date beside a gap": ["0,time", *(f"1,2025-01-10 0{hour}:00" for hour in range(1, 9)), "1,2025-01-12"],
    "a true value among codes": [
        "time,0",
        *(f"2025-01-1{day},{-9 if day == 4 else -9999}" for day in range(9)),
    ],
}


@known_bug("T40")
@pytest.mark.parametrize("kind", FILES)
def test_no_row_of_a_whole_file_is_named(tmp_path, kind):
    found = read(tmp_path, "\n".join(FILES[kind]) + "\n")
    with promised():
        assert not found.faults
