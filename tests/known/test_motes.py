"""Open bugs of the mote and its daemon."""

from frostline.formats.survey import HOUR_S
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import fail


@known_bug("M15")
def test_a_fast_clock_expires_no_reading_within_its_window(host: MoteHost) -> None:
    """The clock runs 1.7 times as fast as it should, and the mote needs the room after 30 hours of the 48."""
    host.tell_time(0)
    host.offer_a_segment()
    host.wait(1.7 * 30 * HOUR_S)
    with promised():
        assert not host.expired_for_room()


@known_bug("A15")
def test_a_mote_has_its_frames_back_as_soon_as_its_flash_works_again(host: MoteHost, monkeypatch) -> None:
    host.wait(1)
    budget = host.mote.radio.budget
    with monkeypatch.context() as failing:
        failing.setattr(type(host.flash), "program", fail)
        for _ in range(100):
            budget.charge()
        assert not budget.reserve()
    host.offer()
    host.wait(20)
    with promised():
        assert budget.frames_left()
