"""A finished run, of which a file has lost its end."""

import json
import shutil
from pathlib import Path

import pytest

from frostline.assessment.follower import RunFollower
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from tests.support.commands import frostline
from tests.support.live_mesh import live_mesh
from tests.support.small_mesh import contents, play_mesh

pytestmark = pytest.mark.slow

VIEWS = "ledger.csv", "faults.csv", "flights.csv", "radio.csv", "kinds.csv"


@pytest.fixture(scope="module")
def whole(tmp_path_factory: pytest.TempPathFactory) -> Path:
    crash = {"at": 0.5, "kind": "crash", "motes": [0, 1], "until": 0.6}
    out = tmp_path_factory.mktemp("whole") / "run"
    play_mesh(out, fault=[crash], flight=[{"at": 1}, {"at": 1.9}])
    return out


@pytest.fixture
def run(whole: Path, tmp_path: Path) -> Path:
    return shutil.copytree(whole, tmp_path / "run")


def halve(path: Path) -> None:
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(lines[: (len(lines) + 1) // 2]))


@pytest.mark.parametrize("name", [*VIEWS, "links.csv", "flights/1/answers.csv"])
def test_check_and_report_name_it(run: Path, name: str) -> None:
    halve(run / name)
    for command in "check", "report":
        with pytest.raises(UserError, match=f"{name} is cut short"):
            frostline(command, run, "--jobs", 1)


def test_a_cut_within_the_last_line_is_seen(run: Path) -> None:
    (run / "radio.csv").write_bytes((run / "radio.csv").read_bytes()[:-2])
    with pytest.raises(UserError, match=r"radio\.csv is cut short"):
        frostline("check", run, "--jobs", 1)


@pytest.mark.parametrize("name", VIEWS)
def test_a_run_of_an_earlier_release_is_held_against_its_log(run: Path, name: str) -> None:
    facts = json.loads((run / "run.json").read_text())
    facts.pop("lines", None)
    (run / "run.json").write_text(json.dumps(facts))
    assert frostline("report", run, "--quick").exit_code == 0
    halve(run / name)
    with pytest.raises(UserError, match=f"{name} is cut short"):
        frostline("report", run, "--quick")


def test_an_earlier_flight_is_not_replayed_as_the_last(run: Path) -> None:
    halve(run / "flights.csv")
    with pytest.raises(UserError, match=r"flights\.csv is cut short"):
        frostline("fly", run)


def test_half_a_log_is_not_watched_and_replaces_no_whole_view(run: Path) -> None:
    halve(run / "events.jsonl")
    before = contents(run)
    with pytest.raises(UserError, match=r"events\.jsonl is cut short"):
        frostline("refresh", run)
    with pytest.raises(UserError, match=r"events\.jsonl is cut short"):
        RunFollower(run, read_survey(run / "survey.toml"))
    assert contents(run) == before


def test_a_live_mesh_resumes_on_half_its_links_only_when_told(tmp_path: Path) -> None:
    with live_mesh(tmp_path) as mesh:
        mesh.down()
        halve(mesh.run / "links.csv")
        with pytest.raises(UserError, match=r"links\.csv is cut short.*remove run\.json"):
            mesh.up()
        (mesh.run / "run.json").unlink()
        assert mesh.up().running
