"""A visit marks the readings of a wrong clock, even if its archive is too old to set that clock (A112)."""

import shutil

import pytest

from frostline.csv_files import rows_of
from tests.support.commands import frostline
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_old", [False, True])
def test_a_visit_that_finds_a_wrong_clock_marks_its_readings(tmp_path, monkeypatch, is_old):
    field, old, newest = Field(tmp_path, monkeypatch), tmp_path / "old.sqlite", tmp_path / "newest.sqlite"
    field.fly()
    shutil.copy(field.path, old)
    field.log(1)
    field.kill(0)
    field.fly("--retire", 0, "--roll-call")
    shutil.copy(field.path, newest)
    field.restart(5, down_hours=1, jump_hours=1)
    reading = field.offer(5)
    field.log(1)
    shutil.copy(old if is_old else newest, field.path)
    facts = field.facts("--trust-clock")
    assert facts["is_dated"] and facts["has_old_record"] == is_old
    frostline("archive", "merge", field.survey, newest)
    field.export()
    (row,) = (row for row in rows_of(tmp_path / "exports/readings.csv") if row["reading"] == reading)
    assert row["dating"] != "stamped"
