"""`fly` and every reader go on with the survey's one archive, wherever that is, or say why they cannot."""

import shutil
from pathlib import Path

import pytest

from frostline.analysis import load
from frostline.errors import UserError
from tests.support.bench import SIX
from tests.support.commands import frostline, told_in_json
from tests.support.desk import Desk
from tests.support.watch.watching import Watched


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    monkeypatch.chdir(tmp_path)
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    return desk


def archives() -> list[str]:
    return sorted(str(path.parent) for path in Path().rglob("archive.sqlite"))


def test_every_command_finds_the_folder_that_an_earlier_flight_was_given(desk: Desk) -> None:
    watched = Watched(desk.survey)
    assert watched.metric("flights_total") is None
    desk.fly(out="card/flights")
    assert desk.facts(out=None)["flight"] == 1 and archives() == ["card/flights"]
    assert watched.metric("flights_total") == 2
    assert told_in_json("export", "survey", "--out", "exports")["motes_with_health"] == 6


def test_an_archive_of_a_release_that_kept_no_note_is_found_in_the_working_folder(desk: Desk) -> None:
    desk.fly(out="drone")
    Path("survey/archives.txt").unlink()
    assert desk.facts(out=None)["flight"] == 1 and archives() == ["drone"]


def test_another_surveys_archive_there_is_left_alone(desk: Desk, tmp_path: Path, monkeypatch) -> None:
    desk.fly(out="drone")
    other = Desk(tmp_path / "other", monkeypatch, SIX)
    other.provision()
    other.start(0)
    assert other.facts(out=None)["flight"] == 0 and archives() == ["drone", "other/survey/drone"]


def test_an_archive_that_has_gone_is_not_begun_again_unasked(desk: Desk) -> None:
    desk.fly(out=None)
    shutil.move("survey/drone", "moved")
    with pytest.raises(UserError, match="is there no longer; give its folder as --out"):
        desk.fly(out=None)
    assert archives() == ["moved"]
    desk.fly(out="moved")
    assert desk.facts(out=None)["flight"] == 2


def test_of_two_archives_neither_is_chosen_but_a_backup_is_no_second(desk: Desk) -> None:
    desk.fly(out="one")
    shutil.copytree("one", "survey/backup")
    assert desk.facts(out=None)["folder"].endswith("one")
    shutil.copytree("one", "two")
    desk.fly(out="two")
    with pytest.raises(UserError, match=r"archives in \S+one and \S+two"):
        desk.fly(out=None)


@pytest.mark.slow
@pytest.mark.parametrize("has_a_note", [True, False])
def test_a_mistyped_folder_does_not_begin_a_second_archive(desk: Desk, has_a_note: bool) -> None:
    desk.fly(out=None)
    if not has_a_note:
        Path("survey/archives.txt").unlink()
    with pytest.raises(UserError, match="move that folder there"):
        desk.fly(out="card")
    assert archives() == ["survey/drone"]
    shutil.move("survey/drone", "card")
    assert desk.facts(out="card")["flight"] == 1


def assert_every_command_refuses(desk: Desk, watched: Watched, words: str) -> None:
    for command in (
        lambda: desk.fly(out=None),
        lambda: frostline("export", "survey", "--out", "exports"),
        lambda: frostline("health", desk.survey),
        lambda: load("survey"),
    ):
        with pytest.raises(UserError, match=words):
            command()
    for page in "/metrics", "/state":
        answer = watched.client.get(page)
        assert answer.status_code == 503 and words in answer.text


def assert_readers_see_flights(flights: int) -> None:
    assert Watched(Path("survey")).metric("flights_total") == flights
    frostline("export", "survey", "--out", "exports")
    assert len(Path("exports/health.csv").read_text().splitlines()) == 1 + 6 * flights


def test_readers_pass_over_the_archive_of_a_flight_that_heard_nobody(desk: Desk) -> None:
    desk.kill(*range(6))
    assert "no mote of this survey answered" in desk.fly(out=None).stdout
    desk.start(*range(6))
    desk.fly(out="card")
    assert_readers_see_flights(1)


def test_readers_do_not_choose_between_two_archives(desk: Desk) -> None:
    watched = Watched(desk.survey)
    desk.fly(out=None)
    shutil.copytree("survey/drone", "card")
    desk.fly(out="card")
    assert_every_command_refuses(desk, watched, "must keep to one")
    assert frostline("health", "card").exit_code == 0
    shutil.move("survey/drone", "backup")
    assert_readers_see_flights(2)


@pytest.mark.slow
@pytest.mark.parametrize("leave", [shutil.move, shutil.copytree])
def test_a_card_that_is_out_is_an_error_whatever_was_left_behind(desk: Desk, leave) -> None:
    desk.fly(out=None)
    watched = Watched(desk.survey)
    leave("survey/drone", "card")
    desk.fly(out="card")
    shutil.move("card", "in the drone")
    assert_every_command_refuses(desk, watched, "is there no longer")
    with pytest.raises(UserError, match="is there no longer"):
        desk.fly(out="card")
    shutil.move("in the drone", "card")
    shutil.rmtree("survey/drone", ignore_errors=True)
    assert watched.metric("flights_total") == 2


@pytest.mark.slow
def test_an_archive_may_go_back_to_an_earlier_folder(desk: Desk) -> None:
    desk.fly(out="one")
    for old, new in ("one", "two"), ("two", "one"):
        shutil.move(old, new)
        desk.fly(out=new)
    assert_readers_see_flights(3)


@pytest.mark.slow
def test_readers_do_not_take_an_earlier_surveys_archive(desk: Desk, tmp_path: Path, monkeypatch) -> None:
    desk.fly(out=None)
    other = Desk(tmp_path / "other", monkeypatch, SIX)
    other.provision()
    other.start(*range(6))
    monkeypatch.chdir(tmp_path / "other")
    watched = Watched(other.survey)
    shutil.move(tmp_path / "survey/drone", "survey/drone")
    assert_every_command_refuses(other, watched, "belongs to another survey")
    other.fly(out="card")
    other.fly(out=None)
    assert_readers_see_flights(2)


@pytest.mark.slow
def test_two_surveys_files_may_share_a_folder(desk: Desk, tmp_path: Path, monkeypatch) -> None:
    other = Desk(tmp_path / "other", monkeypatch, SIX)
    other.provision()
    other.start(*range(6))
    other.survey = other.survey.rename("survey/other.toml")
    desk.fly(out="north")
    other.fly(out="south")
    assert desk.facts(out=None)["flight"] == other.facts(out=None)["flight"] == 1


def test_a_note_may_be_corrected_by_hand(desk: Desk) -> None:
    desk.fly(out="card")
    shutil.move("card", "survey/drone")
    Path("survey/archives.txt").write_text("drone\n")
    assert_readers_see_flights(1)
    desk.fly(out=None)
    assert len(Path("survey/archives.txt").read_text().splitlines()) == 1


def test_watch_misses_an_archive_that_it_has_seen_though_none_is_noted(desk: Desk) -> None:
    desk.fly(out=None)
    Path("survey/archives.txt").unlink()
    watched = Watched(desk.survey)
    assert watched.metric("flights_total") == 1
    shutil.move("survey/drone", "moved")
    assert watched.client.get("/metrics").status_code == 503


def test_a_note_that_cannot_be_written_stops_no_flight(desk: Desk) -> None:
    Path("survey/archives.txt").mkdir()
    desk.seal(2)  # before their first round no motes are current, and the flight would have a gap
    done = desk.fly(out="card")
    assert done.exit_code == 0 and "keep giving --out" in done.stderr


def test_a_retired_mote_is_shown_as_retired_and_not_as_heard(desk: Desk) -> None:
    desk.seal(2)
    desk.fly(out=None)
    desk.kill(5)
    desk.fly("--retire", 5, "--roll-call", out=None)
    watched = Watched(desk.survey)
    assert "Motes heard 5 0 silent, 0 not visited, 1 retired" in watched.words("tiles")
    assert watched.metric("visited_motes", by="state")["current"] == 5
    assert "No sign of trouble" in watched.words("header")
    assert "the loss of 2 of the 5 motes" in watched.words("header")
    assert frostline("health", "survey").stdout.splitlines()[-1].split()[:2] == ["5", "retired"]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["next.csv", "next.waypoints"])
def test_a_later_flight_keeps_a_teams_own_next_route(desk: Desk, name: str) -> None:
    desk.seal(2)
    desk.fly()
    notes = desk.folder / "drone" / name
    notes.write_text("borehole,notes\n")
    with pytest.raises(UserError, match="in the way"):
        desk.fly()
    assert notes.rename(desk.folder / name).read_text() and desk.fly().exit_code == 0


@pytest.mark.slow
@pytest.mark.parametrize(("name", "text"), [("next.csv", "x,y\n1,2\n"), ("next.waypoints", "QGC WPL 110\n")])
def test_a_teams_own_route_is_kept_though_it_looks_like_a_flights(desk: Desk, name: str, text: str) -> None:
    desk.seal(2)
    desk.fly()
    (desk.folder / "drone" / name).write_text(text)
    with pytest.raises(UserError, match="in the way"):
        desk.fly()
