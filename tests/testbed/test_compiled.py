"""The compiled simulator against its plain twin, each in an interpreter of its own."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import frostline
from frostline import compiled
from frostline.audit.torture.draw import draw
from frostline.csv_files import rows_of
from frostline.sim.scenario.schema import write_scenario
from tests.support.small_mesh import contents
from tests.support.stub_motes import write_toy

pytestmark = pytest.mark.longest

_RUN_AND_TELL = """
import atexit, sys
from frostline.cli.main import main
atexit.register(lambda: print(sys.modules["frostline.mote.mote"].__file__))
main()
"""


def simulate(scenario: Path, out: Path, *options: str, **environment: str) -> str:
    """Returns the suffix of the file that the mote came from."""
    command = [sys.executable, "-c", _RUN_AND_TELL, "sim", str(scenario), f"--out={out}", *options]
    done = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return Path(done.stdout.splitlines()[-1]).suffix


@pytest.fixture
def storm(tmp_path: Path) -> Path:
    write_scenario(tmp_path / "scenario.toml", draw(4, tmp_path).table)
    return tmp_path / "scenario.toml"


def test_a_storm_gives_the_same_bytes_compiled_and_plain(storm: Path, tmp_path: Path) -> None:
    if simulate(storm, tmp_path / "compiled") == ".py":
        pytest.skip("this source has not been compiled; `make compiled` does that")
    assert simulate(storm, tmp_path / "plain", FROSTLINE_PLAIN="1") == ".py"
    assert contents(tmp_path / "compiled") == contents(tmp_path / "plain")


@pytest.mark.parametrize("link_layer", ["csl", "tsch"], ids=["timed orders", "immediate orders"])
def test_the_board_gives_the_same_bytes_compiled_and_plain(
    storm: Path, tmp_path: Path, link_layer: str
) -> None:
    options = "--radio=board", f"--link-layer={link_layer}", "--hours=1"
    if simulate(storm, tmp_path / "compiled", *options) == ".py":
        pytest.skip("this source has not been compiled; `make compiled` does that")
    assert simulate(storm, tmp_path / "plain", *options, FROSTLINE_PLAIN="1") == ".py"
    assert contents(tmp_path / "compiled") == contents(tmp_path / "plain")


@pytest.mark.parametrize("radio", ["ideal", "board"])
def test_thin_shares_give_the_same_bytes_compiled_and_plain(storm: Path, tmp_path: Path, radio: str) -> None:
    options = "--protocol=guided", f"--radio={radio}", *["--hours=1"] * (radio == "board")
    if simulate(storm, tmp_path / "compiled", *options) == ".py":
        pytest.skip("this source has not been compiled; `make compiled` does that")
    assert simulate(storm, tmp_path / "plain", *options, FROSTLINE_PLAIN="1") == ".py"
    assert contents(tmp_path / "compiled") == contents(tmp_path / "plain")


def test_the_processors_of_a_compiled_run_with_a_visit_are_counted_on_the_source(tmp_path: Path) -> None:
    toy = write_toy(tmp_path, motes=6, k=3, hours=2, flight=[{"at": 1.9}])
    options = "--radio=board", "--processor"
    if simulate(toy, tmp_path / "compiled", *options) == ".py":
        pytest.skip("this source has not been compiled; `make compiled` does that")
    assert simulate(toy, tmp_path / "plain", *options, FROSTLINE_PLAIN="1") == ".py"
    assert contents(tmp_path / "compiled") == contents(tmp_path / "plain")
    assert any(int(row["visit_bytecodes"]) for row in rows_of(tmp_path / "compiled" / "processor.csv"))


def test_a_compiled_installation_runs_motes_on_processes(tmp_path: Path) -> None:
    if not compiled.is_up_to_date():
        pytest.skip("this source has not been compiled; `make compiled` does that")
    write_toy(tmp_path, hours=1)
    command = [sys.executable, "-m", "frostline", "run", "toy.toml", "--out=run"]
    environment = os.environ | {"PYTHONPATH": str(compiled._BUILD.parent)}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)


def test_after_an_edit_the_source_runs(storm: Path, tmp_path: Path) -> None:
    edited = shutil.copytree(Path(frostline.__file__).parent, tmp_path / "src" / "frostline")
    with (edited / "mote" / "mote.py").open("a") as file:
        file.write("\n")
    assert simulate(storm, tmp_path / "run", "--hours=0.01", PYTHONPATH=str(edited.parent)) == ".py"
