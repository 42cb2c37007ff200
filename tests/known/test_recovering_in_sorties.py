"""A recovery should take one flight, whichever motes its first sortie meets."""

import pytest

from tests.support.device.recovering_twice import desk, lose_the_archive, recovers, wipe
from tests.support.known import known_bug, promised
from tests.support.statements import Field

pytestmark = pytest.mark.slow

__all__ = ["desk"]


@known_bug("A34")
def test_one_flight_recovers_though_no_mote_of_its_first_sortie_has_the_last_key(desk):
    wipe(desk, 0)
    assert desk.facts("--trust-clock", "--sortie", "1/2", "--recover", "0-5", route=[0])["paused"]
    with promised():
        assert recovers(desk, "--trust-clock", "--sortie", "2/2")


def ends_in_two_sorties(desk):
    """Mote 0 is all that the first meets, and it knows nothing."""
    wipe(desk, 0)
    assert desk.facts("--trust-clock", "--sortie", "1/2", "--recover", "0-5", route=[0])["paused"]
    return recovers(desk, "--trust-clock", "--sortie", "2/2")


@known_bug("A34")
@pytest.mark.parametrize("lead_hours", [0, 240], ids=["that leapt", "with a fast clock"])
def test_and_hours_after_a_second_recovery(desk, lead_hours):
    assert desk.facts("--trust-clock", "--recover", "0-5", lead_hours=lead_hours)["roll_call"]["stands"]
    lose_the_archive(desk)
    desk.wait(3 * 3_600)
    has_ended = ends_in_two_sorties(desk)
    with promised():
        assert has_ended


@pytest.mark.parametrize("dead", [[], pytest.param([5], marks=known_bug("A34"))])
def test_and_after_a_roll_call_since_the_last_recovery(tmp_path, monkeypatch, dead):
    desk = Field(tmp_path, monkeypatch)
    assert recovers(desk, "--trust-clock", "--recover", "0-5")
    desk.kill(*dead)
    assert desk.facts("--roll-call")["roster"]["motes"] == 6 - len(dead)
    lose_the_archive(desk)
    desk.wait(3 * 3_600)
    has_ended = ends_in_two_sorties(desk)
    with promised():
        assert has_ended
