"""A flight concludes only from the motes that it met, and keeps what they showed for every later view."""

import json

import pytest

from frostline.assessment.archive_view import ArchiveView
from frostline.drone.archive import Archive, open_archive
from frostline.drone.flight import Flight
from frostline.drone.state.deadline import Deadline
from frostline.exports.metadata import SurveyMetadata
from tests.support.drone.teams import Teams
from tests.support.statements import Field

pytestmark = pytest.mark.slow


def stoppage_of(field):
    with open_archive(field.path) as archive:
        return ArchiveView(archive, SurveyMetadata()).stoppage(field.settings)


@pytest.mark.parametrize("sorties", [1, 2])
@pytest.mark.parametrize("readings", ["one", "many"])
def test_a_stoppage_is_kept_though_no_source_was_met(tmp_path, monkeypatch, readings, sorties):
    field = Field(tmp_path, monkeypatch, ("--motes", 12, "-k", 20, "--quorum", 5, "--holders", 3))
    field.log(2, 0)
    field.fly("--trust-clock")
    field.kill(*range(7, 12))
    field.offer(6)
    field.log(5, *[6] * (readings == "many"))
    if sorties == 2:
        field.fly("--trust-clock", "--sortie", "1/2", route=range(4))
    last = ("--sortie", "2/2") * (sorties - 1)
    flown = field.fly("--trust-clock", "--json", *last, route=range(4 * (sorties - 1), 6))
    assert flown.exit_code == 1 and json.loads(flown.stdout)["stalled"] == [*range(6)]
    assert stoppage_of(field)
    assert not field.facts("--trust-clock", "--roll-call")["stalled"] and not stoppage_of(field)
    field.log(2, 0)
    assert field.fly("--trust-clock").exit_code == 0


def test_a_gap_stays_open_until_a_flight_has_met_every_mote_of_the_roster(tmp_path, monkeypatch):
    options = "--motes", 8, "-k", 20, "--quorum", 4, "--holders", 3, "--window-hours", 6
    field, near = Field(tmp_path, monkeypatch, options), range(4)
    field.fly("--trust-clock")
    field.log(3, 7)
    field.kill(*field.all)
    field.wipe(*field.all)
    field.start(*range(7))
    for hours in 1, 8, 1:
        field.log(hours, 0)
        facts = field.facts("--trust-clock", route=near)
        assert facts["open_gaps"] == facts["gaps"] != []
    for options in (), (), ("--roll-call",):  # the dead mote may only be off the route
        field.log(8, 0)
        assert field.facts("--trust-clock", *options)["open_gaps"]
    facts = field.facts("--trust-clock")
    assert facts["gaps"] and not facts["open_gaps"]


def test_a_gap_that_an_earlier_release_gave_up_is_tried_again(tmp_path, monkeypatch):
    """Release 0.6.0 took any real flight for one that had tried all motes."""
    options = "--motes", 8, "-k", 20, "--quorum", 4, "--holders", 3, "--window-hours", 6
    field, near = Field(tmp_path, monkeypatch, options), range(4)
    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr(Flight, "_has_tried_all", lambda _: True)
        earlier.setattr(Deadline, "note_gaps_retried", lambda _: None)
        earlier.setattr(Archive, "retry_gaps", lambda _: None)
        field.fly("--trust-clock")
        field.log(3, 7)
        field.restart(*field.all, wipes=True)
        for hours in 1, 8, 1:
            field.log(hours, 0)
            facts = field.facts("--trust-clock", route=near)
        assert facts["gaps"] and not facts["open_gaps"]
    assert field.facts("--trust-clock", route=near)["open_gaps"]
    field.fly("--trust-clock")
    assert not field.facts("--trust-clock")["open_gaps"]


def test_a_third_teams_visit_does_not_hide_when_a_roll_call_was_missed(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch, motes=10, quorum=4)
    desk, witness, sealing, written_off = teams.desk, 0, range(1, 6), range(6, 10)
    teams.copy("a", "b")
    teams.copy("a", "c")
    desk.apart = set(sealing)
    desk.survey.with_name("archives.txt").unlink()
    said = desk.fly("--trust-clock", "--roll-call", out="a", route=[witness, *sealing]).stdout
    assert "version 1, of 6" in said
    teams.fly("a", over=sealing)
    desk.until(2.05)
    assert teams.log(4.1, [1]) <= teams.sealed_by_s.keys()
    teams.fly("b", over=written_off)  # none of which can know of that roll call
    teams.fly("c", over=[witness])
    assert "OLD ARCHIVE" in teams.fly("b", over=[witness]).stdout
    teams.assert_true("b")
