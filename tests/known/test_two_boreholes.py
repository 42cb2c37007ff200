"""A table of two boreholes that could be one's, with sensors' names or a counter."""

from contextlib import suppress

import pytest

from frostline.errors import UserError
from tests.inputs.test_drawn_files import read
from tests.support.known import known_bug, promised


@known_bug("T49")
@pytest.mark.parametrize(
    ("heading", "pair"), [("name", "Ridge,{0},1,5\nBog,{0},2,6\n"), ("pit", "1,{0},1,5\n2,{0} 00:10,1,6\n")]
)
def test_two_boreholes_are_not_joined(tmp_path, heading, pair):
    lines, rows = (pair.format(f"2025-01-1{day}") for day in range(3)), []
    with suppress(UserError):
        rows = read(tmp_path, f"{heading},time,depth,temperature\n" + "".join(lines)).rows
    with promised():
        assert not rows
