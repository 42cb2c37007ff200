import shutil
from pathlib import Path

import pytest

from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.report.runs import simulate
from tests.support.watch.watching import DEPTHS


@pytest.fixture(scope="session")
def flown_landslide(tmp_path_factory: pytest.TempPathFactory) -> Path:
    run = simulate(tmp_path_factory.mktemp("watched"))
    frostline("fly", run)
    return run


@pytest.fixture
def run(flown_landslide: Path, tmp_path: Path) -> Path:
    """A copy of a finished run with its archive, to spoil."""
    return shutil.copytree(flown_landslide, tmp_path / "run")


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    """Its first flight is in hour 0, and it is now hour 3."""
    desk = Desk(tmp_path, monkeypatch, (*SIX, *DEPTHS), is_met_at_once=False)
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    desk.until(3)
    return desk
