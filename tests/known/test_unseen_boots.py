"""The open bugs in the times of readings whose boot no visit has met."""

import pytest

from frostline.formats.survey import HOUR_S
from frostline.mote.source import Source
from tests.support.device.late_field import LateField
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow

SOURCE = 2


def with_a_late_reading(tmp_path, monkeypatch, ahead_hours: float) -> LateField:
    """A boot that no visit meets takes a reading by a clock that is ahead. The next boot's is an hour out."""
    field = LateField(tmp_path, monkeypatch)
    field.fly_as("drone", "--trust-clock")
    field.restart(SOURCE, jump_hours=ahead_hours)
    field.withheld.add(field.offer(SOURCE))
    field.wait(HOUR_S)
    return field


def bring_it_home(field: LateField) -> None:
    field.withheld.clear()
    field.fly_as("drone", "--trust-clock")
    assert field.at_home().keys() == field.taken_s.keys()


@known_bug("M64")
def test_a_reading_is_marked_though_it_comes_over_a_window_after_the_visit(tmp_path, monkeypatch):
    field = with_a_late_reading(tmp_path, monkeypatch, 100)
    field.restart(SOURCE, jump_hours=-99)
    for _ in range(4):
        field.fly_as("drone", "--trust-clock")
        field.kill(*field.all)
        field.wait(0.6 * field.settings.window_s)
        for mote in field.all:
            field.start(mote, lead_hours=field._leads_s[mote] / HOUR_S)
    bring_it_home(field)
    with promised():
        assert not field.misdated()


@known_bug("M64")
def test_a_reading_is_marked_though_a_later_boot_draws_the_same_numbers(tmp_path, monkeypatch):
    field = with_a_late_reading(tmp_path, monkeypatch, 5)
    first = field.hosts[SOURCE].mote.source.first_number
    field.restart(SOURCE, jump_hours=-4)
    field.fly_as("drone", "--trust-clock")
    monkeypatch.setattr(Source, "_draw_number", lambda *_: first - 256)
    field.restart(SOURCE)
    for _ in range(300):
        field.offer(SOURCE)
    bring_it_home(field)
    with promised():
        assert not field.misdated()
