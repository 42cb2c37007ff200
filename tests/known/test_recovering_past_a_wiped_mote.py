"""A recovery should take one flight, whichever mote it meets first."""

from tests.device.test_recovering_twice import desk, recovers
from tests.support.known import known_bug, promised

__all__ = ["desk"]


@known_bug("A34")
def test_one_flight_recovers_though_the_first_mote_lacks_the_last_key(desk):
    desk.kill(0)
    desk.wipe(0)
    desk.start(0)
    with promised():
        assert recovers(desk)
