"""What recordings can still do to an opening."""

import pytest

from tests.mote.test_openings import DAY_S, MANY, Sky
from tests.support.known import known_bug, promised
from tests.support.mote_host import call_on


@known_bug("M40")
@pytest.mark.parametrize("case", ["a busy mote has restarted", "the drone's clock is slow"])
def test_recordings_of_many_sorties_cost_the_drone_no_try(monkeypatch, case):
    sky = Sky(monkeypatch)
    assert all(sky.fly() for _ in range(MANY))
    if "busy" in case:
        sky.host = sky.host.reboot(down_s=0)
        sky.spend(1_000)
    sky.replay(list(sky.recorded), at_once=2 * MANY)
    sky.meddle()
    sky.wait(1)
    with promised():
        assert sky.fly(-DAY_S) if "slow" in case else call_on(sky.host.ask, sky.host.config, sky.now_s)
