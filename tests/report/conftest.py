import shutil
from pathlib import Path

import pytest

from frostline.report.run_report import RunReport
from tests.support.report.runs import simulate


@pytest.fixture(scope="session")
def landslide(tmp_path_factory: pytest.TempPathFactory) -> RunReport:
    report = RunReport(simulate(tmp_path_factory.mktemp("landslide")))
    report.write()
    return report


@pytest.fixture
def run(landslide: RunReport, tmp_path: Path) -> Path:
    """A copy of the landslide's folder, to spoil."""
    return shutil.copytree(landslide.record.path, tmp_path / "run")
