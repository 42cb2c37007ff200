"""No value of a long table is moved from one passing of autumn's repeated hour to the other."""

from datetime import UTC, datetime, timedelta
from itertools import combinations, product

import pytest

from frostline.inputs.loggers.profiles import Told
from frostline.inputs.loggers.zones import zone_named
from tests.support.inputs.drawn_files import read

ZONE = zone_named("Europe/Zurich")


@pytest.mark.slow
@pytest.mark.parametrize("by_depth", [False, True])
@pytest.mark.parametrize("minutes", [30, 60])
def test_whichever_values_are_lacking_the_others_are_right_or_named(tmp_path, minutes, by_depth) -> None:
    times = [datetime(2025, 10, 25, 23, tzinfo=UTC) + timedelta(minutes=at) for at in range(0, 240, minutes)]
    cells = sorted(product(range(len(times)), (0, 1)), key=lambda one: one[by_depth])
    for lacking in (), *combinations(cells, 1), *combinations(cells, 2):
        kept = [one for one in cells if one not in lacking]
        rows = (f"{times[at].astimezone(ZONE):%F %R},{depth},{at}.5\n" for at, depth in kept)
        found = read(tmp_path, "time,depth,temperature\n" + "".join(rows), Told(ZONE))
        taken = [(time, one) for time, _, values in found.rows for one in values if one]
        assert all(time.astimezone(UTC) == times[int(one)] for time, one in taken), lacking
        assert len(taken) == len(kept) or (lacking and found.faults)
