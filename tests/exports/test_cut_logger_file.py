"""A logger's file that ends within its last line, as after a flat battery or a copy that was broken off."""

from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import read_profiles

WHOLE = "time,0,1\n2026-08-01T06:00Z,-1.25,-12.50\n2026-08-01T07:00Z,-1.50,-12.75"


@pytest.mark.parametrize("cut", range(1, len("-12.75") + 1))
def test_a_last_number_that_may_be_cut_short_is_refused_until_its_line_is_ended(tmp_path: Path, cut: int):
    (path := tmp_path / "log.csv").write_text(WHOLE[:-cut])
    with pytest.raises(UserError, match=r"line 3: .*line break"):
        read_profiles(path)
    path.write_text(WHOLE[:-cut].rstrip("-") + "\n")
    assert len(read_profiles(path)[1]) == 2


def test_so_is_one_that_has_as_many_decimals_as_any_other(tmp_path: Path) -> None:
    """A logger that writes no trailing zeros had -12.75 there."""
    (path := tmp_path / "log.csv").write_text("time,0,1\n2026-08-01T06:00Z,-1.5,-12.7")
    with pytest.raises(UserError, match=r"line 2: .*line break"):
        read_profiles(path)
