"""What recordings can still do to an opening."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.mote.openings import DAY_S, MANY, Sky


@pytest.mark.slow
@known_bug("M40")
def test_recordings_of_many_sorties_keep_out_no_drone_whose_clock_is_slow(monkeypatch):
    sky = Sky(monkeypatch)
    assert all(sky.fly() for _ in range(MANY))
    sky.replay(list(sky.recorded), at_once=2 * MANY)
    sky.meddle()
    sky.wait(1)
    with promised():
        assert sky.fly(-DAY_S)
