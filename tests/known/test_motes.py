"""Open bugs of the mote and its daemon."""

from contextlib import suppress

from frostline.formats.records import OutcomeRecord
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.storage.store import Store
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost

ALL = range(6)
MINUTE_S = 60


def share_sealed(desk: Desk, k: int, hours: range, flies_every: int) -> float:
    """Of the k readings an hour that are offered in those hours, three hours after the last."""
    readings = []
    for hour in hours:
        for number in range(k):
            desk.until(hour + number / k)
            with suppress(Refused):
                readings.append(desk.awake()[(hour * k + number) % len(desk.hosts)].offer())
        if hour % flies_every == 0:
            desk.fly("--trust-clock")
    desk.wait(3 * HOUR_S)
    sealed = {reading for host in desk.hosts.values() for reading, fate in host.notices if fate == "sealed"}
    return len(sealed.intersection(readings)) / (k * len(hours))


@known_bug("M11")
def test_sealing_goes_on_with_a_long_window_and_every_flight_on_time(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--readings-per-hour", 8, "--window-hours", 168))
    desk.provision()
    desk.start(*ALL)
    share = share_sealed(desk, 3, range(1, 360), flies_every=140)
    with promised():
        assert share >= 0.99


@known_bug("M12")
def test_an_upload_does_not_take_the_place_of_the_usual_readings(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, ("--motes", 12, "--readings-per-hour", 12))
    desk.provision()
    desk.start(*range(12))
    for host in list(desk.awake().values()) * 168:
        with suppress(Refused):
            host.offer()
    share = share_sealed(desk, 12, range(1, 53), flies_every=12)
    with promised():
        assert share >= 0.99


@known_bug("M16")
def test_sealing_goes_on_after_an_upgrade_from_format_2(tmp_path, monkeypatch) -> None:
    def write_without_a_tally(store: Store, record, sync: bool = False) -> None:
        write(store, record._replace(place=()) if isinstance(record, OutcomeRecord) else record, sync)

    write = Store.write
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--readings-per-hour", 26))
    desk.provision()
    desk.start(*ALL)
    with monkeypatch.context() as format_2:
        format_2.setattr(Store, "write", write_without_a_tally)
        assert share_sealed(desk, 26, range(1, 63), flies_every=40) >= 0.99
    desk.kill(*ALL)
    desk.start(*ALL)
    share = share_sealed(desk, 26, range(66, 109), flies_every=40)
    with promised():
        assert share >= 0.99


@known_bug("M15")
def test_a_fast_clock_expires_no_reading_within_its_window(host: MoteHost) -> None:
    """The clock runs 1.7 times as fast as it should, and the drone comes after 30 hours of the 48."""
    host.tell_time(0)
    reading = host.offer()
    host.wait(1.7 * 30 * HOUR_S)
    host.visit(30 * HOUR_S)
    with promised():
        assert (reading, "expired") not in host.notices
