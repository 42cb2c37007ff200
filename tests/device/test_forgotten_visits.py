"""The drone says all that it owes after a visit that its archive, or a mote's flash, has not kept."""

import pytest

from tests.support.small_mesh import fail
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    field = Field(tmp_path, monkeypatch, ("--motes", 8, "-k", 12, "--quorum", 4, "--holders", 3))
    field.fly("--trust-clock")
    field.log(1, 0)
    return field


def test_verdicts_last_through_a_short_flight_of_a_restored_archive(field: Field):
    backup = field.path.read_bytes()
    field.fly()
    field.path.write_bytes(backup)
    field.kill(7)
    field.log(3, 0)
    field.restart(5, 6)
    field.log(3, 0)
    field.fly()
    assert 2 in field.hold()
    field.fly(route=[0])
    hours = field.hold()
    assert 2 in hours


def test_a_mote_that_could_not_save_a_visit_has_no_other_flash(field: Field, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(field.hosts[3].flash, "program", fail)
        assert not field.facts()["motes"]["silent"]
    field.restart(3)
    replaced = field.facts()["replaced"]
    assert not replaced


def test_a_missed_flight_with_a_slow_clock_costs_no_verdict_from_before_it(field: Field):
    field.log(7, 0)
    field.fly("--trust-clock", route=range(4))
    assert 4 in field.hold()
    backup = field.path.read_bytes()
    field.log(1)
    field.fly("--trust-clock", lead_hours=-6, route=[0, 1])
    field.path.write_bytes(backup)
    field.restart(5, 6, 7, wipes=True)
    field.log(1)
    field.fly("--trust-clock")
    hours = field.hold()
    assert 4 in hours


def test_routine_flights_leave_no_gap_for_motes_that_the_first_did_not_set(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 9, "-k", 9, "--quorum", 3, "--holders", 3))
    assert field.facts(route=range(9))["clock"]["not_set"] == [0, 1, 2, 3]
    field.log(4, 0, 8)
    assert field.fly(route=range(4)).exit_code == 0 and list(field.hold()) == [1, 2, 3, 4]


def test_a_dead_mote_is_not_said_to_have_booted(field: Field):
    field.log(2, 3)
    field.kill(3)
    field.log(2)
    said = field.fly().stdout
    assert "motes 3 gave the last flight no report" in said and "motes 3 restarted" not in said
