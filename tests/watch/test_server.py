"""The command and its server: what they refuse, and that old figures never pass for new ones."""

import re
import socket
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from frostline.formats.survey_file import pack_survey
from tests.support.commands import frostline
from tests.watch.watching import PROBE, Watched, record_flight, report

SURVEY = Survey("basin", 6, 10, "guided", bytes(32))


@pytest.fixture
def path(tmp_path: Path) -> Path:
    path = tmp_path / "drone" / "archive.sqlite"
    record_flight(path, SURVEY, 1, {0: report(0, Battery(3_600, 90))})
    return path


def test_the_state_is_sent_again_only_when_it_has_changed(path: Path) -> None:
    watched = Watched(path)
    seen = watched.state()["version"]
    assert watched.client.get(f"/state?seen={seen}").status_code == 204
    record_flight(path, SURVEY, 2, {})
    assert "Archive at hour 2.00" in watched.words("header", seen=seen)


def test_a_source_that_cannot_be_read_is_an_error_until_it_is_back(path: Path) -> None:
    watched, whole = Watched(path), path.read_bytes()
    assert watched.metric("flights_total") == 1
    path.write_bytes(b"not a database" * 100)
    for route in "/state", "/metrics", "/state", "/replace.csv":
        response = watched.client.get(route)
        assert response.status_code == 503 and str(path) in response.text
    path.write_bytes(whole)
    assert watched.metric("flights_total") == 1


def test_a_page_elsewhere_cannot_read_it_under_a_name_of_its_own(path: Path) -> None:
    client = Watched(path).client
    assert client.get("/state", headers={"Host": "localhost:8750"}).status_code == 200
    assert client.get("/state", headers={"Host": "elsewhere.example:8750"}).status_code == 400


@pytest.mark.parametrize("chosen", [{"mote": "6"}, {"mote": "-1"}, {"layer": "State"}, {"depth": "3"}])
def test_a_choice_that_does_not_exist_still_gives_a_page(path: Path, chosen: dict[str, str]) -> None:
    state = Watched(path, PROBE).state(**chosen)
    assert (state["mote"], state["layer"]) == (None, "Drone")


def test_misuse_is_told_before_anything_is_served(path: Path, tmp_path: Path, monkeypatch) -> None:
    with pytest.raises(UserError, match="nothing to watch"):
        frostline("watch", tmp_path / "nowhere")
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(UserError, match="another --port"):
        frostline("watch", path, "--port", taken.getsockname()[1])
    (tmp_path / "survey.toml").write_bytes(pack_survey(replace(SURVEY, master_key=b"x" * 32)))
    with pytest.raises(UserError, match="belongs to another survey"):
        frostline("watch", tmp_path)
    monkeypatch.setitem(sys.modules, "waitress.server", None)
    with pytest.raises(UserError, match=re.escape("[watch]")):
        frostline("watch", path)
