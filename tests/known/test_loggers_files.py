"""Sound files that are refused."""

from contextlib import suppress

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from frostline.inputs.loggers.zones import zone_named
from tests.inputs.test_drawn_files import read
from tests.support.known import known_bug, promised

FILES = {
    "a count of hours": ["time,T,hours", *(f"2025-01-1{day},1,24" for day in range(5))],
    "flags": ["time,T,qc", *(f"2025-01-1{day},1,{flag}" for day, flag in enumerate("VVVCF"))],
    "a remark": ["time,T", "2025-01-10,1", "# Note: clock checked against GPS (UTC)", "2025-01-11,1"],
}


@known_bug("T40")
@pytest.mark.parametrize("kind", FILES)
def test_a_sound_file_is_taken_given_every_option(tmp_path, kind):
    rows, told = [], Told(zone_named("UTC-9"), unit="C", by_heading={"T": 0}, time_column="time")
    with suppress(UserError):
        rows = read(tmp_path, "\n".join(FILES[kind]) + "\n", told).rows
    with promised():
        assert rows
