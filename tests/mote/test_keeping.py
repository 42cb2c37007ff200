"""A mote keeps its own readings until it needs the room, and gives the drone all that it keeps."""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from frostline.audit.record import read_record
from frostline.formats.batch import AGE_HOURS_MAX, BatchName
from frostline.formats.frames import RoundName
from frostline.formats.limits import FLASH_BYTES
from frostline.formats.reading import reading_id, tick_of
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.ports import ReadingEvent, Refused
from frostline.sim.flash import BLOCKS
from tests.support.bench import SIX
from tests.support.mote_host import SEGMENT_READINGS, MoteHost
from tests.support.seasons_on_a_desk import started
from tests.support.small_mesh import SURVEY, small_mesh
from tests.support.stored import held, pages_on, seal_all, store_page, write_blocks
from tests.support.stub_motes import traffic


def hourly(host: MoteHost, hours: int) -> list[str]:
    readings = []
    for _ in range(hours):
        readings.append(host.offer())
        host.wait(HOUR_S)
    return readings


@pytest.mark.slow
def test_a_lone_mote_keeps_a_fortnight_of_readings(host: MoteHost) -> None:
    readings = hourly(host, 350)
    assert not host.notices
    assert held(host.reboot()) == dict.fromkeys(readings, False)


@pytest.mark.slow
def test_sealed_readings_outlast_the_window_and_laps_of_the_log(host: MoteHost) -> None:
    readings = hourly(host, 5)
    seal_all(host)
    host.wait(3 * WINDOW_S)
    write_blocks(host, 2 * BLOCKS)
    assert held(host.reboot()) == dict.fromkeys(readings, True)


@pytest.mark.slow
def test_rounds_from_long_before_the_window_go_before_its_own_sealed_readings(host: MoteHost) -> None:
    readings = [host.offer() for _ in range(500)]
    seal_all(host)
    for lap in range(3):
        for tick in range(40):
            store_page(host.mote, RoundName(tick, lap), 40)
        host.tell_time(host.clock_s)
        host.wait(2 * WINDOW_S)
        host.tell_time(host.clock_s)
        host.mote.state.store.note_fresh(2 * 48 * host.config.readings_per_hour, host.mote.state.now_s)
    assert RoundName(0, 0) not in pages_on(host.mote)
    assert held(host) == dict.fromkeys(readings, True)


@pytest.mark.slow
def test_only_a_new_reading_erases_fetched_ones_and_only_the_oldest() -> None:
    host, readings = MoteHost(config=replace(SURVEY, window_hours=6).config_of(0)), []
    with suppress(Refused):
        while True:
            readings.append(host.offer())
    host.wait(15 * HOUR_S)
    with pytest.raises(Refused, match="no room"):
        while True:
            readings.append(host.offer())
    fetched = host.fetch()
    host.wait(9 * HOUR_S)
    assert fetched == readings == host.pending()
    assert host.notices == [ReadingEvent(reading, "fetched") for reading in readings]
    while host.mote.source.pending_count == len(readings):
        readings.append(host.offer())
    assert held(host.reboot()) == dict.fromkeys(readings[SEGMENT_READINGS:], False)


@pytest.mark.long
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


@pytest.mark.longest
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
        window_hours=57,
        hours=hours,
        radio={"links": str(tmp_path / "links.csv")},
        traffic={"readings": str(tmp_path / traffic(tmp_path, *offers)["readings"])},
        flight=[{"at": 0.5}, *({"at": hour, "motes": [0, 1, 2, 3]} for hour in range(24, hours, 24))],
    )
    simulator.run()
    ledger = read_record(tmp_path / "run").ledger
    assert len(ledger) == len(offers)
    assert [row.at for row in ledger if row.sealed_at > row.at + 3] == []


@pytest.mark.slow
def test_a_lone_mote_erases_no_reading_while_half_of_its_flash_is_free(host: MoteHost) -> None:
    readings = set()
    for _ in range(100):
        readings |= {host.offer() for _ in range(10)}
        host.wait(HOUR_S)
    assert host.mote.state.room_bytes() > FLASH_BYTES / 2
    assert readings == {reading_id(own.raw) for own in host.pull().readings}
