"""Open bugs of the mote and its daemon."""

from frostline.formats.reading import reading_id
from frostline.formats.survey import FLASH_BYTES, HOUR_S
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import share_sealed, upgraded_at_hour_66
from tests.support.small_mesh import fail

ALL = range(6)
MINUTE_S = 60


@known_bug("M15")
def test_a_fast_clock_expires_no_reading_within_its_window(host: MoteHost) -> None:
    """The clock runs 1.7 times as fast as it should, and the mote needs the room after 30 hours of the 48."""
    host.tell_time(0)
    reading = host.offer()
    host.wait(1.7 * 30 * HOUR_S)
    with promised():
        assert reading not in host.expired_for_room()


@known_bug("L2")
def test_a_lone_mote_erases_no_reading_while_half_of_its_flash_is_free(host: MoteHost) -> None:
    readings = set()
    for _ in range(100):
        readings |= {host.offer() for _ in range(10)}
        host.wait(HOUR_S)
    assert host.mote.store.room_bytes() > FLASH_BYTES / 2
    with promised():
        assert readings == {reading_id(own.raw) for own in host.pull().readings}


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


@known_bug("M16")
def test_sealing_goes_on_after_an_upgrade_from_format_2(tmp_path, monkeypatch) -> None:
    desk = upgraded_at_hour_66(tmp_path, monkeypatch)
    share = share_sealed(desk, 26, range(66, 84), flies_every=40)
    with promised():
        assert share >= 0.99
