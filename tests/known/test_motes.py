"""Open bugs of the mote and its daemon."""

from frostline.formats.survey import HOUR_S
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost


@known_bug("M15")
def test_a_fast_clock_expires_no_reading_within_its_window(host: MoteHost) -> None:
    """The clock runs 1.7 times as fast as it should, and the mote needs the room after 30 hours of the 48."""
    host.tell_time(0)
    host.offer_a_segment()
    host.wait(1.7 * 30 * HOUR_S)
    with promised():
        assert not host.expired_for_room()
