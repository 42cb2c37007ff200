"""A mote keeps its own readings until it needs the room, and gives the drone all that it keeps."""

import tarfile
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from frostline.audit.record import read_record
from frostline.device.image_flash import ImageFlash
from frostline.device.settings_file import read_settings
from frostline.formats.batch import AGE_HOURS_MAX, BatchName
from frostline.formats.frames import RoundName
from frostline.formats.reading import describe_reading, tick_of
from frostline.formats.records import FinalStateRecord, ReadingState, SetBackRecord
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.storage.log import BLOCKS
from frostline.mote.storage.retention import CAPACITY_BYTES, ROUNDS_MAX
from tests.mote.test_aged_store import write_blocks
from tests.mote.test_eviction_order import ROW
from tests.mote.test_source import held
from tests.support.bench import SIX
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import started
from tests.support.small_mesh import SURVEY, small_mesh
from tests.support.stub_motes import traffic

PLACES = 960


def hourly(host: MoteHost, hours: int) -> list[str]:
    readings = []
    for _ in range(hours):
        readings.append(host.offer())
        host.wait(HOUR_S)
    return readings


def seal_all(host: MoteHost) -> None:
    host.mote.source.seal(list(host.mote.store.pending.values()))
    host.call("handle_timer")
    host.call("handle_timer")  # by which it knows that its host has the notices


def test_a_lone_mote_keeps_a_fortnight_of_readings(host: MoteHost) -> None:
    readings = hourly(host, 350)
    assert not host.notices
    assert held(host.reboot()) == dict.fromkeys(readings, False)


def test_sealed_readings_outlast_the_window_and_laps_of_the_log(host: MoteHost) -> None:
    readings = hourly(host, 5)
    seal_all(host)
    host.wait(3 * WINDOW_S)
    write_blocks(host.mote.store, 2 * BLOCKS)
    assert held(host.reboot()) == dict.fromkeys(readings, True)


def test_rounds_from_long_before_the_window_go_before_its_own_sealed_readings(host: MoteHost) -> None:
    store, readings = host.mote.store, [host.offer() for _ in range(500)]
    seal_all(host)
    for tick in range(int(0.78 * CAPACITY_BYTES) // (40 * len(ROW) + 830)):
        for number in range(40):
            assert store.add_codeword(BatchName(tick, 0, number, 0), store.clock.timestamp(), ROW)
    for _ in range(2):
        host.visit()
        host.wait(2 * WINDOW_S)
    write_blocks(store, 2 * BLOCKS)
    assert held(host) == dict.fromkeys(readings, True)


def test_what_an_earlier_release_has_expired_still_comes_home(host: MoteHost) -> None:
    reading, store = host.offer(), host.mote.store
    store.write(SetBackRecord(store.clock.timestamp(), 600))
    store.write(FinalStateRecord(ReadingState.EXPIRED, *store.pending), sync=True)
    host = host.reboot()
    assert held(host) == {reading: False} and not host.mote.store.is_damaged


@pytest.fixture
def small() -> MoteHost:
    """Its window of codewords leaves all the places for readings."""
    return MoteHost(config=replace(SURVEY, window_hours=6, readings_per_hour=PLACES).config_of(0))


def test_only_a_new_reading_expires_an_old_one_and_only_the_oldest(small: MoteHost) -> None:
    readings = [small.offer()]
    small.wait(60)
    readings += [small.offer() for _ in range(PLACES - 1)]
    small.wait(5.9 * HOUR_S)
    with pytest.raises(Refused, match="no room"):
        small.offer()
    small.wait(9 * HOUR_S)
    assert not small.notices
    for _ in range(3):
        readings.append(small.offer())
    assert small.notices == [ReadingEvent(reading, "expired") for reading in readings[:3]]
    rebooted = small.reboot()
    assert rebooted.notices == small.notices[-1:], "the power may have gone before the last was told"
    assert held(rebooted) == dict.fromkeys(readings[2:], False)


def test_a_reading_that_has_waited_for_several_windows_seals_and_comes_home(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 3, motes=[0])
    reading = desk.hosts[0].offer()
    desk.until(12)
    desk.start(*range(1, 6))
    desk.wait(6 * HOUR_S)
    assert desk.hosts[0].notices == [ReadingEvent(reading, "sealed")]
    desk.kill(0)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


def test_a_batch_whose_age_does_not_fit_its_name_may_hold_any_earlier_hour() -> None:
    assert BatchName(tick_of(900 * HOUR_S), 0, 0, AGE_HOURS_MAX - 1).hours()[0] == 646
    assert BatchName(tick_of(900 * HOUR_S), 0, 0, AGE_HOURS_MAX).hours()[0] == 0


@pytest.mark.parametrize(("hours", "left"), [(40, 3), (60, 1)])
def test_a_mote_off_the_route_takes_and_passes_on_the_word_that_its_own_clock_bears_out(
    host: MoteHost, hours: int, left: int
) -> None:
    store = host.mote.store
    for tick in 1, 2, 3:
        host.jump(5)
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), ROW)
    host.wait(hours * HOUR_S)
    store.note_outdated(RoundName(2, 0))
    assert len(store.protected()) == left
    assert store.last_outdated() == (RoundName(2, 0) if left == 1 else None)


def test_the_word_is_given_and_taken_also_where_the_window_outlasts_the_index() -> None:
    visited, other = MoteHost(), MoteHost()
    for host in visited, other:
        for tick in range(1, ROUNDS_MAX + 11):
            host.jump(5)
            assert host.mote.store.add_codeword(BatchName(tick, 0, 0, 0), host.mote.clock.timestamp(), ROW)
            if tick == 6 and host is visited:
                host.visit()
        host.wait(WINDOW_S + 2 * HOUR_S)
    visited.visit()
    visited.wait(HOUR_S)
    assert visited.mote.store.find(RoundName(6, 0)) is None, "it has evicted that"
    other.mote.store.note_outdated(visited.mote.store.last_outdated() or RoundName(0, 0))
    other.wait(HOUR_S)
    assert min(name for name, _ in other.mote.store.all_rounds()) == RoundName(7, 0)
    assert other.mote.store.last_outdated() == RoundName(6, 0)


def test_a_light_load_and_a_fixed_route_never_stop_sealing(tmp_path: Path) -> None:
    """Nine motes in a row hear only the next two. The drone meets the first four, once a day."""
    hours = 1_800
    offers = [(hour + 0.3, hour % 9, Random(hour).randbytes(64)) for hour in range(hours - 4)]
    links = [f"{a},{b},1\n" for a in range(9) for b in range(9) if 0 < abs(a - b) <= 2]
    (tmp_path / "links.csv").write_text("src,dst,delivery\n" + "".join(links))
    simulator = small_mesh(
        tmp_path / "run",
        motes=9,
        k=28,
        quorum=3,
        holders=3,
        window_hours=58,
        hours=hours,
        radio={"links": str(tmp_path / "links.csv")},
        traffic={"readings": str(tmp_path / traffic(tmp_path, *offers)["readings"])},
        flight=[{"at": 0.5}, *({"at": hour, "motes": [0, 1, 2, 3]} for hour in range(24, hours, 24))],
    )
    simulator.run()
    ledger = read_record(tmp_path / "run").ledger
    assert len(ledger) == len(offers)
    assert [row.at for row in ledger if row.sealed_at > row.at + 3] == []


def test_a_real_flash_of_format_6_opens_whole(tmp_path: Path) -> None:
    """Release 0.3.0 wrote it, and had expired the first of its two readings."""
    with tarfile.open(Path(__file__).parents[1] / "device/earlier/0.3.0-mote.tar.gz") as kept:
        kept.extractall(tmp_path, filter="tar")
    flash = ImageFlash((tmp_path / "motes/0/flash").read_bytes())
    host = MoteHost(flash, 9 * HOUR_S, read_settings(tmp_path / "motes/0/mote.toml").config)
    payloads = [describe_reading(own.raw)[3].rstrip(b"\0") for own in host.pull().readings]
    assert payloads == [b"expired by its age", b"still pending"] and not host.mote.store.is_damaged
