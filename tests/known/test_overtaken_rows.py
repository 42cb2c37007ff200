"""A refusal that a retry has made good, but only after another sensor's reading."""

import pytest

from tests.support.device.awaited_readings import offer, refused
from tests.support.known import known_bug, promised
from tests.support.statements import Field


@pytest.mark.slow
@known_bug("A45")
def test_no_refusal_stands_once_both_of_two_waiting_rows_are_taken(tmp_path, monkeypatch) -> None:
    field = Field(tmp_path, monkeypatch)
    for has_room in False, True:
        for row in 1, 2:
            offer(field, row, has_room)
    field.log(0.5)
    field.fly("--trust-clock")
    with promised():
        assert not refused(field)
