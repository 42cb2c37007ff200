"""A clock that gains after a restart must not end the silence before that restart."""

import pytest

from tests.support.statements import Field


@pytest.mark.slow
@pytest.mark.parametrize(("steps", "minutes"), [(1, 2), (1, 12), (4, 30)])
@pytest.mark.parametrize("boots_slow", [False, True])
def test_what_a_wipe_took_stays_named(tmp_path, monkeypatch, steps, minutes, boots_slow):
    """If the steps only put its clock right, no visit shows them, and only a second clock can."""
    field = Field(tmp_path, monkeypatch)
    field.apart = {0}
    field.log(1, 0)
    field.fly("--trust-clock")
    for _ in range(2 * minutes):
        field.wait(30)
        field.offer(0)
    field.restart(0, wipes=True, jump_hours=-3.5 / 60 * steps * boots_slow)
    if boots_slow:
        field.hosts[0].mote.attach_uptime(
            lambda since_s=field.now_s: int(field.now_s - since_s)
        )  # as a daemon does
    for _ in range(steps):
        field.log(0.5, 0)
        field.awake()[0].call("handle_timer")
        field.jump(3.5 / 60, 0)
    if steps > 1 and not boots_slow:  # only then will an unchecked row do
        field.misleading.add(0)
    field.fly("--trust-clock")
    field.hold()
    assert len(field.taken_s.keys() - field.home) == 2 * minutes


@pytest.mark.slow
@pytest.mark.parametrize("steps", [1, 3])
def test_nor_does_it_make_a_wiped_mote_a_second_board(tmp_path, monkeypatch, steps):
    field = Field(tmp_path, monkeypatch)
    field.log(1, 0)
    field.fly("--trust-clock")
    field.restart(0, wipes=True)
    for _ in range(3):
        for _ in range(steps):
            field.log(0.5, 0)
            field.awake()[0].call("handle_timer")
            field.jump(3.5 / 60, 0)
        field.fly()
        assert not field.accounts()[0].shared
