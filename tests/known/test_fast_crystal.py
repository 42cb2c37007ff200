"""What is left open of the dating of readings after an outage."""

from frostline.formats.survey import HOUR_S
from tests.device.test_lost_setting import begun, dating_of, offer
from tests.support.known import known_bug, promised


@known_bug("M39")
def test_a_crystal_that_is_far_out_moves_no_reading_that_was_dated_rightly(tmp_path, monkeypatch):
    desk = begun(tmp_path, monkeypatch, 0)
    desk.wait(HOUR_S)
    desk.fly("--trust-clock")
    desk.awake()[2].mote.doubt_clock()  # as at a reboot with no real-time clock
    taken = offer(desk)
    for _ in range(8):
        desk.wait(HOUR_S)
        desk._leads_s[2] += 0.02 * HOUR_S
    with promised():
        dating_of(desk, taken)
