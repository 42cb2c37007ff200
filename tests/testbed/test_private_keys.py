"""A run's folder gives its keys to nobody else."""

from frostline.device.files import is_private
from tests.support.commands import frostline


def test_only_its_owner_can_read_a_runs_master_key(tmp_path):
    scenario = 'name = "few"\nseed = 1\nhours = 1\nreadings_per_hour = 4\nholders = 3\n[basin]\nmotes = 9\n'
    (tmp_path / "few.toml").write_text(scenario + "[radio]\nneighbours = 6\nloss = 0.1\n")
    frostline("sim", tmp_path / "few.toml", "--out", tmp_path / "run")
    assert is_private((tmp_path / "run/survey.toml").stat())
