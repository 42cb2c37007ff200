import shutil
from pathlib import Path

import pytest

from tests.support.commands import frostline
from tests.support.report.runs import simulate


@pytest.fixture(scope="session")
def flown_landslide(tmp_path_factory: pytest.TempPathFactory) -> Path:
    run = simulate(tmp_path_factory.mktemp("watched"))
    frostline("fly", run)
    return run


@pytest.fixture
def run(flown_landslide: Path, tmp_path: Path) -> Path:
    """A copy of a finished run with its archive, to spoil."""
    return shutil.copytree(flown_landslide, tmp_path / "run")
