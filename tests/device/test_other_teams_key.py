"""One team's routine flight leaves alone the key that the other is handing out."""

import json
import shutil

import pytest

from tests.support.commands import frostline
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    """A first sortie has given motes 0 to 2 a new key, of which the other team's archive knows nothing."""
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    field.log(1)
    field.fly("--trust-clock", "--new-key", "--sortie", "1/2", route=range(3))
    field.log(1)
    return field


def assert_all_seal_after_the_second_sortie(field: Field, key: int) -> None:
    field.wait(300)
    field.frozen = {0, 1, 2}
    facts = field.facts("--trust-clock", "--sortie", "2/2")
    assert (facts["key"]["in_use"], facts["has_missed_a_flight"]) == (key, not key)
    field.frozen = set()
    field.log(0.5, *field.all)
    field.log(3)
    assert field.sealed_s.keys() == field.taken_s.keys()
    frostline("archive", "merge", field.survey.parent, field.folder / "backup/archive.sqlite")
    facts = field.facts("--roll-call")
    assert not facts["warnings"] and facts["key"]["in_use"] == 1


def test_the_mesh_changes_over_as_one(field: Field):
    for _ in range(2):
        facts = json.loads(field.fly_with_the_backup("--trust-clock", "--json", route=range(3)).stdout)
        assert not facts["has_old_record"]
    assert_all_seal_after_the_second_sortie(field, key=1)


def test_or_waits_for_the_merge_if_the_second_sortie_hears_of_that_flight(field: Field):
    for _ in range(2):
        facts = json.loads(field.fly_with_the_backup("--trust-clock", "--json").stdout)
        assert not facts["has_old_record"] and not facts["has_missed_a_flight"]
    assert_all_seal_after_the_second_sortie(field, key=0)


def test_but_no_roll_is_called_that_such_a_key_would_keep_from_spreading(field: Field):
    field.fly_with_the_backup("--trust-clock", "--sortie", "1/2", route=range(3))
    last = field.fly_with_the_backup("--trust-clock", "--sortie", "2/2", "--roll-call", route=[3, 4, 5])
    assert "no roll call: motes 0, 1, 2 were given a key" in last.stdout
    assert "roll call: the roster" in field.fly_with_the_backup("--trust-clock", "--roll-call").stdout
    assert not any(host.mote.keys.next_key for host in field.hosts.values())
