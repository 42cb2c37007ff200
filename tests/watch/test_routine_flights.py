"""`status` says of a mote only what a flight has shown."""

import pytest

from frostline.csv_files import rows_of
from frostline.mote.view import MoteView
from tests.support.bench import SIX
from tests.support.commands import told_in_json
from tests.support.drone.teams import Teams
from tests.support.seasons_on_a_desk import started
from tests.support.statements import Field

ROUTE, OTHERS = range(6), range(6, 12)


@pytest.fixture
def teams(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, 12, 4)
    teams.log()
    teams.fly("a")
    return teams


@pytest.mark.slow
def test_motes_off_a_routine_route_are_not_dead(teams):
    for _ in range(2):
        teams.log(9)
        teams.fly("a", over=ROUTE)
        said = told_in_json("status", teams.desk.survey.parent)
        assert not said["troubles"] and not said["to_replace"] and said["motes"]["unvisited"] == 6


@pytest.mark.slow
@pytest.mark.parametrize("shown_by", ["their neighbours", "a roll call", "a roll call of too few others"])
def test_but_dead_ones_are(teams, shown_by):
    teams.desk.kill(*OTHERS)
    teams.log(9 * (shown_by == "their neighbours"))
    teams.fly(
        "a", *["--roll-call"] * (shown_by != "their neighbours"), over=ROUTE[: 3 if "few" in shown_by else 6]
    )
    said = told_in_json("status", teams.desk.survey.parent)
    assert set(map(int, said["to_replace"])) >= set(OTHERS) and "NOT SEALING" in str(said["troubles"])


def test_wear_is_of_the_surveys_own_flash(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--flash-bytes", 1 << 20)
    desk.seal(0)
    desk.fly("--trust-clock")
    desk.export()
    for row in *rows_of(tmp_path / "exports/health.csv"), *told_in_json("health", tmp_path / "drone"):
        assert float(row["erase_cycles"]) == round(int(row["blocks_written"]) / 256, 2) > 0


@pytest.mark.slow
def test_no_mote_is_spared_while_nothing_seals(teams):
    teams.desk.kill(*OTHERS)
    teams.log(4)
    teams.fly("a")
    said = told_in_json("status", teams.desk.survey.parent)
    assert set(map(int, said["to_replace"])) == set(OTHERS) and "NOT SEALING" in str(said["troubles"])


@pytest.mark.slow
def test_a_dead_mote_is_not_kept_alive_by_its_own_old_links(tmp_path, monkeypatch):
    def poor(view):
        return [one._replace(percent_in=30, percent_out=30) for one in links(view)]

    links = MoteView.links
    monkeypatch.setattr(MoteView, "links", poor)
    teams = Teams(tmp_path, monkeypatch, 8, 4)
    teams.log()
    teams.fly("a")
    teams.desk.kill(7)
    teams.log(8)
    teams.log()
    teams.fly("a")
    said = told_in_json("status", teams.desk.survey.parent)
    assert "7" in said["to_replace"] and said["motes"].get("silent") == 1


@pytest.mark.slow
@pytest.mark.parametrize("is_the_first", [False, True])
def test_a_visit_to_one_mote_shows_no_other_dead(tmp_path, monkeypatch, is_the_first):
    teams = Teams(tmp_path, monkeypatch, 12, 4)
    teams.log()
    for route in [None, [0], [1, 2]][is_the_first:]:
        teams.fly("a", over=route)
        said = told_in_json("status", teams.desk.survey.parent)
        assert not said["to_replace"] and "NOT SEALING" not in str(said["troubles"])


@pytest.mark.slow
def test_nor_does_it_revive_the_dead(teams):
    teams.desk.kill(*OTHERS)
    teams.log(9)
    for route in ROUTE, [0]:
        teams.fly("a", over=route)
        said = told_in_json("status", teams.desk.survey.parent)
        assert set(map(int, said["to_replace"])) >= set(OTHERS) and "NOT SEALING" in str(said["troubles"])


def test_no_flight_is_routine_until_a_quorum_has_reported(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.log(1, 0)
    field.kill(2, 3, 4, 5)
    field.fly("--trust-clock")
    said = told_in_json("status", field.survey.parent)
    assert set(map(int, said["to_replace"])) >= {2, 3, 4, 5}
