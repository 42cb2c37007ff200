"""Another team's flight, with any clock, is killed at each commit and then merged."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from frostline.drone.merging.merge import merge_archives
from frostline.formats.survey import HOUR_S
from tests.support.statements import Field, after_each_commit


def lasting(as_of_s):
    return {hour for hour, at_s in as_of_s.items() if at_s >= (hour + 4) * HOUR_S}


@pytest.mark.longest
@pytest.mark.parametrize("route", [None, [0, 1]], ids=["all", "two"])
@pytest.mark.parametrize("lead_hours", [0, 2, 30, -2])
@pytest.mark.parametrize(("trust", "flies_on"), [((), False), ((), True), (("--trust-clock",), True)])
def test_it_costs_no_lasting_verdict_and_makes_none_false(
    tmp_path, monkeypatch, trust, flies_on, lead_hours, route
):
    def copy(archive):
        left.append(tmp_path / f"commit-{len(left)}" / "archive.sqlite")
        left[-1].parent.mkdir()
        with closing(sqlite3.connect(left[-1])) as other:
            archive.tables.connection.backup(other)

    field, left = Field(tmp_path, monkeypatch), []
    field.fly("--trust-clock")
    field.log(7, 0, 5)
    field.fly()
    shutil.copytree(field.path.parent, tmp_path / "backup")
    field.log(3, 0, 5)
    with after_each_commit(copy):
        field.fly_with_the_backup(*trust, lead_hours=lead_hours, route=route)
    field.log(5, 0, 5)
    if flies_on:
        field.fly("--trust-clock")
    before = lasting(field.hold())
    assert before and len(left) > 5
    for theirs in left:
        ours = shutil.copytree(field.path.parent, theirs.parent / "ours") / field.path.name
        merge_archives(ours, [theirs], field.settings)
        assert lasting(field.hold(ours)) >= before, theirs.parent.name
