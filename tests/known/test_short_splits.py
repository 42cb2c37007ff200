"""A split so short that the motes which the drone meets show no sign of it (journal/held-pages-owed.md)."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.obeying import WINDOW_HOURS, Operator

pytestmark = pytest.mark.slow


@known_bug("A102")
def test_readings_that_were_held_and_erased_between_two_close_seals_come_home(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.split_with_no_trace(1, 0)
    with promised():
        field.pass_hours(WINDOW_HOURS + 3, [12], range(7, 13))
