"""A device loads no rival design, and the wheel holds none (rivals/README.md)."""

import os
import re
from pathlib import Path
from zipfile import ZipFile

import pytest

from frostline.mote.link_layers.table import LINK_LAYERS
from tests.support.bench import Bench
from tests.support.commands import assert_one_line, program
from tests.support.stub_motes import write_toy
from tests.support.wheel import build_wheel

pytestmark = pytest.mark.slow

CLASSES = [place.partition(":")[2] for place in LINK_LAYERS.rivals.values()]


@pytest.fixture(scope="module")
def installed(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The wheel's files."""
    folder = tmp_path_factory.mktemp("wheel")
    with ZipFile(build_wheel(folder)) as wheel:
        wheel.extractall(folder / "installed")
    return folder / "installed"


def test_a_daemon_imports_no_rival(tmp_path_factory: pytest.TempPathFactory) -> None:
    with Bench(tmp_path_factory.mktemp("bench")) as bench:
        bench.launcher = ["env", "PYTHONVERBOSE=1"]  # which logs every import
        bench.start(0)
        bench.sensor(0).submit(b"frost")
        bench.wait_for_log(0, "import 'frostline.mote.mote'")
        assert "frostline.rivals" not in bench.log(0)


def test_the_wheel_holds_no_rival(installed: Path) -> None:
    assert not list(installed.rglob("rivals"))
    source = "".join(path.read_text() for path in installed.rglob("*.py"))
    defined = set(re.findall(r"^class (\w+)", source, re.MULTILINE))
    assert defined & {"PageRounds", "Csl", *CLASSES} == {"PageRounds", "Csl"}


def test_the_wheel_runs_the_defaults_and_refuses_a_rival(installed: Path, tmp_path: Path) -> None:
    environment = os.environ | {"PYTHONPATH": str(installed), "FROSTLINE_PLAIN": "1"}
    toy = write_toy(tmp_path, hours=0.1)
    done = program("sim", toy, "--radio", "cc2420", "--out", tmp_path / "default", env=environment)
    assert done.returncode == 0, done.stderr

    (tmp_path / "named").mkdir()
    named = write_toy(tmp_path / "named", radio={"neighbours": 3, "loss": 0.1, "link_layer": "tsch"})
    for arguments in [toy, "--link-layer", "lpl"], [named]:
        done = program("sim", *arguments, "--out", tmp_path / "rival", env=environment)
        assert_one_line(done, "run it from a checkout")
        assert not (tmp_path / "rival").exists()
