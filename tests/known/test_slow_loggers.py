"""Loggers that read every three hours look like a mesh that is split for most of the time."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.obeying import Operator

pytestmark = pytest.mark.slow


@known_bug("A126")
def test_a_quorum_is_enough_for_a_joined_survey_that_logs_every_three_hours(tmp_path, monkeypatch):
    field, asked = Operator(tmp_path, monkeypatch, 0), []
    for _ in range(4):
        field.log(0.5, 0)
        field.log(2.5)
        asked += field.facts("--trust-clock", route=range(6))["may_hold"]
    assert field.taken_s.keys() == field.sealed_s.keys()
    with promised():
        assert not asked
