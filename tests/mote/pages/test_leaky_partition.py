"""A partition that lets a few frames through leaves the mesh ready to seal as soon as it ends (S88)."""

import pytest

from benchmarks.weathers.seasons import Site, write_season
from tests.support.commands import frostline
from tests.support.small_mesh import breaches


@pytest.mark.longest
def test_readings_seal_in_time_once_a_leaky_partition_has_ended(tmp_path):
    for seed in 1, 2601, 2:
        (folder := tmp_path / str(seed)).mkdir()
        season = write_season(folder, "leak", Site(80, 400, quorum=56), "harsh", seed, {"model": "board"}, 15)
        frostline("sim", season, "--out", folder / "run")
        assert not breaches(folder / "run")
