"""docs/tutorial.md, by its commands, what its text says of them, and the guide that goes on from it.

The program is installed already, so `make install` is left out. The page's port is changed, so that two runs
can share a machine, and its token is kept in a file.
Where the reader is told to open the page, the script saves what the page would show.
"""

import csv
import json
import re
import shutil
import sys
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.testbed.live import LiveMesh
from tests.support.live_mesh import kill
from tests.support.ports import free_port
from tests.support.shell import run_script

ROOT = Path(__file__).parents[2]
PATIENCE_S = 1_800
GATEWAYS = "## 9. See it without a flight"  # which begins afresh, and has a test of its own
FETCH = "import sys, urllib.request; urllib.request.urlretrieve(*sys.argv[1:])"


def script_of(text: str, port: int) -> str:
    steps = []
    for commands, choice in re.findall(r"^```sh\n(.*?)^```$|add `#(\S+)` to its address", text, re.M | re.S):
        state = f"http://127.0.0.1:{port}/state?{choice}&token="
        fetch = f"'{sys.executable}' -c '{FETCH}' '{state}'$(cat token) shown.json"
        look = f"until {fetch}; do kill -0 $!; sleep 1; done\n"  # the watch may still be starting
        steps.append(
            commands.replace("frostline watch", f"frostline watch --port {port} --token-file token") or look
        )
    setup, *rest = steps
    assert setup.startswith("make install")
    return "".join(rest)


def profiles_in(path: Path) -> list[list[object]]:
    _, *rows = csv.reader(line for line in path.read_text().splitlines() if not line.startswith("#"))
    return [[datetime.fromisoformat(time).replace(tzinfo=None), *map(float, cells)] for time, *cells in rows]


@pytest.mark.longest
def test_the_try_works_as_it_is_written(tmp_path: Path) -> None:
    text = (ROOT / "docs/tutorial.md").read_text().partition(GATEWAYS)[0]
    shutil.copytree(ROOT / "scenarios", tmp_path / "scenarios")
    code = re.findall(r"^```python\n(.*?)^```$", (ROOT / "docs/data.md").read_text(), re.M | re.S)
    guide = f"'{sys.executable}' - <<'END'\n{''.join(code)}borehole.to_csv('plotted.csv')\nEND\n"
    try:
        said = run_script(script_of(text, free_port()) + guide, tmp_path, PATIENCE_S)
    finally:
        with suppress(UserError):  # it may never have started
            kill(LiveMesh(tmp_path / "runs/live"))

    assert all((tmp_path / path).exists() for path in re.findall(r"`(runs/\S+)`", text))
    covering = r"(\d+) (?:motes )?(?:to be covered|would cover)"
    assert re.findall(covering, said) == re.findall(covering, text) != []
    logged = profiles_in(ROOT / "scenarios/borehole.csv")
    assert f"{len(logged)} hourly profiles" in text
    assert f"{len(logged)} sealed" in said
    assert profiles_in(tmp_path / "runs/exports/boreholes/mote-0.csv") == logged
    assert profiles_in(tmp_path / "plotted.csv") == logged and (tmp_path / "runs/mote-0.png").exists()
    assert text.count("--depths") == 1

    shown = json.loads((tmp_path / "shown.json").read_text())
    panels = " ".join(re.sub("<.*?>", " ", " ".join(shown["panels"].values())).split())
    assert "State: dead" in panels
    assert f"It has {len(logged)} readings in the archive" in panels
    lines = {trace.get("name"): trace for trace in shown["figures"]["temperatures"]["data"]}
    assert lines["0 m"]["y"] == [surface_c for _, surface_c, *_ in logged]


@pytest.mark.long
def test_the_gateways_part_works_as_it_is_written(tmp_path: Path) -> None:
    text = (ROOT / "docs/tutorial.md").read_text().partition(GATEWAYS)[2]
    shutil.copytree(ROOT / "scenarios", tmp_path / "scenarios")
    script = "".join(re.findall(r"^```sh\n(.*?)^```$", text, re.M | re.S))
    try:
        said = run_script(script.replace("8760", str(free_port())), tmp_path, PATIENCE_S)
    finally:
        with suppress(UserError):
            kill(LiveMesh(tmp_path / "runs/ridge"))

    shown = "".join(re.findall(r"^```text\n(.*?)^```$", text, re.M | re.S)).splitlines()
    assert len(shown) == 3
    for line in shown:
        assert re.search(".*".join(map(re.escape, line.split("..."))), said), said
    logged = profiles_in(ROOT / "scenarios/borehole.csv")
    assert profiles_in(tmp_path / "runs/ridge-exports/boreholes/mote-5.csv") == logged
    assert "frostline fly" not in script
