"""A mote that only a lost flight has met must cost a restored backup none of its lasting verdicts."""

import pytest

from tests.support.statements import Field

pytestmark = pytest.mark.slow


def test_complete_hours_outlast_a_restore_and_a_flight_over_all_motes(tmp_path, monkeypatch):
    options = "--motes", 8, "-k", 8, "--quorum", 4, "--holders", 3, "--window-hours", 6
    field = Field(tmp_path, monkeypatch, options)
    for hours in 0.5, 4, 4, 4:
        field.log(hours, 0, 1)
        field.fly("--trust-clock", route=range(5))
    assert set(range(1, 9)) <= field.hold().keys()
    backup = field.path.read_bytes()
    field.log(0.5, 0, 1)
    field.fly("--trust-clock", route=[0, 1, 2, 3, 7])
    field.path.write_bytes(backup)
    field.log(0.5, 0, 1)
    assert "its verdicts stand" in field.fly("--trust-clock").stdout
    assert set(range(1, 9)) <= field.hold().keys()
