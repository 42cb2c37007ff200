"""After a partition that lets a few frames through, the first rounds close with too few motes."""

import pytest

from benchmarks.weathers.seasons import Site, write_season
from tests.support.commands import frostline
from tests.support.known import known_bug, promised
from tests.support.small_mesh import breaches


@pytest.mark.longest
@known_bug("S88")
def test_readings_seal_in_time_once_a_leaky_partition_has_ended(tmp_path):
    for seed in 1, 2601, 2:  # most seeds show it, and any change to the mote draws anew which
        (folder := tmp_path / str(seed)).mkdir()
        season = write_season(folder, "leak", Site(80, 400, quorum=56), "harsh", seed, {"model": "board"}, 15)
        frostline("sim", season, "--out", folder / "run")
        found = breaches(folder / "run")
        assert found.keys() <= {"7"}
        with promised():
            assert not found
