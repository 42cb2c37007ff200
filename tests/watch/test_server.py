"""The command and its server: what they refuse, and that old figures never pass for new ones."""

import re
import socket
import sys
from dataclasses import replace
from pathlib import Path
from urllib.request import urlopen

import pytest

from frostline.errors import UserError
from frostline.formats.health import Battery
from frostline.formats.survey import Survey
from frostline.formats.survey_file import pack_survey
from frostline.watch.server import application
from tests.support.commands import frostline
from tests.support.watch.watching import PROBE, Watched, record_flight, report, serving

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


@pytest.mark.slow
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


def test_nothing_of_the_survey_is_served_without_the_token(path: Path) -> None:
    token = "a" * 48
    client = application(Watched(path).watcher, token).test_client()
    for route in "/", "/state", "/metrics", "/replace.csv":
        for wrong in "", "a" * 47, "b" * 48, "ä":
            assert client.get(route, query_string={"token": wrong}).status_code == 403
            assert client.get(route, headers={"Authorization": f"Bearer {wrong}"}).status_code == 403
        assert client.get(route).status_code == client.get(route, auth=("me", "secret")).status_code == 403
        assert client.get(route, query_string={"token": token}).status_code == 200
        assert client.get(route, headers={"Authorization": f"Bearer {token}"}).status_code == 200


@pytest.mark.slow
def test_the_token_is_new_each_time_unless_a_file_keeps_it(path: Path, tmp_path: Path) -> None:
    def token_of(*options: object) -> str:
        with serving(path, *options) as (address, _), urlopen(address) as page:
            assert page.status == 200
            return address.partition("?token=")[2]

    file = tmp_path / "token"
    assert token_of() != token_of() != token_of("--no-token") == ""
    assert token_of("--token-file", file) == token_of("--token-file", file) == file.read_text().strip()
    assert file.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("text", ["", "short", "two words, and long enough", "ä" * 20, "a" * 5_000])
def test_a_file_that_holds_no_token_is_refused_and_left_alone(path: Path, tmp_path: Path, text: str) -> None:
    (file := tmp_path / "token").write_text(text)
    with pytest.raises(UserError, match="holds no token"):
        frostline("watch", path, "--token-file", file)
    assert file.read_text() == text
    for unusable in tmp_path, tmp_path / "nowhere" / "token":
        with pytest.raises(UserError, match="another --token-file"):
            frostline("watch", path, "--token-file", unusable)
