"""A recovery should take one flight, whichever motes its first sortie meets."""

from tests.device.test_recovering_twice import desk, recovers, wipe
from tests.support.known import known_bug, promised

__all__ = ["desk"]


@known_bug("A34")
def test_one_flight_recovers_though_no_mote_of_its_first_sortie_has_the_last_key(desk):
    wipe(desk, 0)
    assert desk.facts("--trust-clock", "--sortie", "1/2", "--recover", "0-5", route=[0])["paused"]
    with promised():
        assert recovers(desk, "--trust-clock", "--sortie", "2/2")
