"""To keep the deadline that `fly` prints loses nothing sealed."""

import shutil

import pytest

from tests.support.drone.archives import spoil
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("window_hours", "due_at"), [(48, 48), (200, 40 + 72)])
def test_a_flight_that_waits_says_when_its_last_sortie_is_due(tmp_path, monkeypatch, window_hours, due_at):
    options = "--motes", 6, "-k", 6, "--quorum", 3, "--holders", 3, "--window-hours", window_hours
    field = Field(tmp_path, monkeypatch, options)
    field.fly("--trust-clock")
    field.until(40)
    said = field.fly("--sortie", "1/3", route=[0, 1]).stdout
    assert "the last sortie is due: by " in said and f"(hour {due_at})" in said
    assert field.facts("--sortie", "2/3", route=[2, 3])["last_sortie"]["due_at"] == due_at


def test_boards_that_were_set_up_again_and_seal_put_no_deadline_off(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 4, "-k", 6, "--quorum", 2, "--holders", 2))
    shutil.copytree(tmp_path / "motes", tmp_path / "copies")
    field.log(5, 3)
    field.kill(0, 1, 2)
    field.apart = {3}
    field.start(0, 1, 2, out="copies")
    field.log(3, 0)
    facts = field.facts("--trust-clock", route=range(3))
    assert {field.taken_s[reading][0] for reading in field.sealed_s} == {0, 3}
    assert (facts["next_flight"]["due_at"], facts["awaited"]) == (48, [3])
    assert field.facts("--trust-clock", route=[3])["next_flight"]["due_at"] == 56


def test_an_undated_flight_after_damage_puts_no_deadline_off(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    field.log(1)
    reading = field.offer(0)
    field.log(5)
    field.fly("--trust-clock")
    spoil(field.path, reading.encode())
    facts = field.facts(lead_hours=2, route=[5])
    assert not facts["is_dated"] and facts["next_flight"]["due_at"] == 1 + 48
