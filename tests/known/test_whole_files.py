"""Whole files that are taken for cut ones."""

import pytest

from tests.inputs.test_last_numbers import read
from tests.support.known import known_bug, promised

TIMES = [f"2025-08-{1 + row // 24:02} {row % 24:02}:00:00" for row in range(72)]
FAILING = {10: "-127", 30: "-88.20", 31: "-93.45", 32: "-97.10", 33: "-104.20"}
FILES = {
    "a failing thermistor": [
        "time,0",
        *(f"{TIMES[row]},{FAILING.get(row) or format(-12.1 - row / 20, '.2f')}" for row in range(40)),
    ],
    "a rare depth": [
        "time,temperature,depth",
        *(f"{TIMES[row]},-1.25,{m}" for row in range(12) for m in (0.5, 1, 10) if m != 1 or row < 3),
    ],
    "midnights": ["0,time", *(f"-1.25,{time.removesuffix(' 00:00:00')}" for time in TIMES[::4])],
}


@known_bug("T40")
@pytest.mark.parametrize("kind", FILES)
def test_a_whole_file_has_no_fault(tmp_path, kind):
    found = read(tmp_path, "\n".join(FILES[kind]) + "\n")
    with promised():
        assert not found.faults
