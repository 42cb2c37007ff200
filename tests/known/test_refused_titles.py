"""Plain titles that make the reader ask."""

from contextlib import suppress

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.profiles import Told
from frostline.inputs.loggers.zones import zone_named
from tests.inputs.test_drawn_files import read
from tests.support.known import known_bug, promised


@known_bug("T68")
@pytest.mark.parametrize(
    "head",
    [
        "Soil depths in cm\nDate (m/d/y)/Depth",
        "Borehole depth,20,m\nDate/Depth (m)",
        "Sensor depths in m; casing 50 mm\ntime",
    ],
)
def test_a_plain_title_is_not_refused(tmp_path, head):
    rest, told, rows = ",1,2,5,10\n2025-01-10 06:00,1,1,1,1\n", Told(zone_named("Europe/London")), []
    assert read(tmp_path, head.splitlines()[1] + rest, told).rows
    with suppress(UserError):
        rows = read(tmp_path, head + rest, told).rows
    with promised():
        assert rows
