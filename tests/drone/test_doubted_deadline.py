"""A flight that a missed one puts in doubt must put the deadline off no more than it confirms hours."""

import shutil
from contextlib import nullcontext

import pytest

from frostline.drone.held_pages import HeldPages
from tests.support.commands import told_in_json
from tests.support.statements import Field, killed_when

NEAR, FAR, WITNESS = range(4), range(4, 9), 9


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_it_falls_back_with_the_verdicts_and_goes_on_once_all_are_met(tmp_path, monkeypatch, is_killed):
    def due_at():
        return told_in_json("status", field.survey.parent)["next_flight"]["due_at"]

    # The partition would keep the deadline anyway, for the sake of held readings.
    monkeypatch.setattr(HeldPages, "debts", lambda *_: [])
    options = "--motes", 10, "-k", 10, "--quorum", 4, "--holders", 2, "--window-hours", 12
    field = Field(tmp_path, monkeypatch, options)
    field.log(1.5, 0)
    field.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    field.apart = set(FAR)
    field.wait(600)
    field.fly_with_the_backup("--trust-clock", "--roll-call", route=[WITNESS, *FAR, *[FAR[-1]] * 99])
    field.log(6, FAR[-1])
    field.fly("--trust-clock", route=NEAR)
    assert due_at() > 19
    with (
        killed_when(lambda archive: archive.rosters().staleness.upholders is not None)
        if is_killed
        else nullcontext()
    ):
        field.fly("--trust-clock", route=[WITNESS])
    field.hold()
    left_s = min(field.sealed_s[one] for one in field.sealed_s.keys() - field.home)
    assert due_at() <= left_s / 3600 + 12
    field.fly("--trust-clock")
    field.hold()
    assert field.sealed_s.keys() <= field.home and due_at() > 19
