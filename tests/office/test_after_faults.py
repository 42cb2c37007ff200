"""The office and a gateway after a restart, a full disk, damage, or rows that come out of order."""

import shutil
import socket
import sqlite3
import threading
from contextlib import closing
from itertools import count
from random import Random

import pytest

from frostline.analysis import load
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.with_office import open_with_office
from frostline.exports.metadata import SurveyMetadata
from frostline.formats import uplink
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import Uploader
from frostline.office.core import Memory, Office, Outcome
from frostline.office.publisher import Publisher
from frostline.office.service import NotSaved, Service
from frostline.office.store import Destination, Store, begin_archive
from frostline.office.values import Reader
from frostline.sites.site_file import read_site
from tests.support.commands import frostline
from tests.support.drone.archives import PROBE, SURVEY
from tests.support.office_publisher import Collected, arrive_by_a_wrong_clock
from tests.support.office_rig import OfficeRig
from tests.support.uploads import batch, signed, upload

PAGE = 4_096
SITE = """
[[borehole]]
name = "Ridge"
every = "1h"
deployment = [{ mote = 2, depths_m = [0] }]
correction = [{ name = "the last file counts", keep = "last" }]
"""


@pytest.mark.slow
def test_a_new_connection_of_a_fast_uplink_is_given_up_within_half_an_hour(tmp_path, monkeypatch) -> None:
    waits_s = []

    def go_dead(_address, timeout, *_) -> None:
        waits_s.append(timeout)
        raise TimeoutError

    with OfficeRig(tmp_path) as office, closing(Disk()) as disk:
        client = office.start().gateway(3).client
        uploader = Uploader(3, disk, client, None, client.most_bytes)
        assert uploader.step(0, 0) and not uploader.trouble
        office.kill()
        disk.keep([uplink.TakenBatch(0, 1, 1, 0, 0, b"\0" + Random(1).randbytes(15_000))], 0)
        monkeypatch.setattr(socket, "create_connection", go_dead)
        assert uploader.step(10, 10) and waits_s
    assert max(waits_s) <= 1_800


@pytest.mark.slow
def test_a_heartbeat_that_fits_does_not_make_a_full_disk_a_new_alarm(tmp_path) -> None:
    survey, alarms = OfficeRig(tmp_path).survey, set()
    with closing(Store(tmp_path / "archive.sqlite", survey)) as store:
        service, save = Service(Office(survey), store, count(600).__next__, lambda: [0]), store.save

        def save_only_heartbeats(outcome, *others):
            if outcome.readings:
                raise sqlite3.OperationalError("No space left on device")
            return save(outcome, *others)

        store.save = save_only_heartbeats
        for _ in range(3):
            service.take(0, upload(0))
            with pytest.raises(NotSaved):
                service.take(0, upload(0, batch(survey, [signed(survey, 1, 0)])))
            alarms.add(service.disk_alarm)
        assert len(alarms) == 1
        store.save = save
        service.take(0, upload(0, batch(survey, [signed(survey, 1, 0)])))
        assert not service.disk_alarm


@pytest.mark.slow
def test_values_are_published_while_the_drones_archive_cannot_be_read(tmp_path) -> None:
    arrive_by_a_wrong_clock(archive := tmp_path / "archive.sqlite")
    fresh = signed(SURVEY, 3, 20 * 3_600, PROBE.pack([1, 2, 3]), 9 << 20)
    with closing(Store(archive, SURVEY)) as store:
        store.save(Outcome([fresh], [], []), Memory(at_s=20 * 3_600))
    archive.write_bytes(bytes(archive.stat().st_size))
    assert {one.mote: one.time_in_doubt for one in Collected().catch_up(archive)} == {
        1: True,
        2: True,
        3: False,
    }


def acknowledge(office: OfficeRig, readings: list[bytes]) -> None:
    begin_archive(office.archive, office.survey)
    with closing(Store(office.archive, office.survey)) as store:
        store.save(Outcome(readings, [], []), Memory(at_s=office.now_s()))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")
def test_a_database_ends_with_the_exports_values_in_whatever_order_the_rows_come(tmp_path, seed) -> None:
    office, sent, rng = OfficeRig(tmp_path), Collected(), Random(seed)
    (tmp_path / "site.toml").write_text(SITE.replace('"last"', '"first"') if seed == 7 else SITE)
    site, sent.keeps_points = read_site(tmp_path / "site.toml"), True
    times = [office.time_of(3_600 * hour) for hour in range(3)]
    rows = [site["Ridge"].pack({0: value}, time) for value in (2.5, -1.5) for time in times]
    readings = [signed(office.survey, 2, 9_000 + n, one, 512 + 2 * n) for n, [one] in enumerate(rows)]
    expected = [2.5 if seed == 7 else -1.5] * 3
    if seed == 6:  # a lost reading leaves the order of the first time's rows unknown
        del readings[1]
        expected[0] = None
    if seed:
        rng.shuffle(readings)
    reader = Reader("ridge", SurveyMetadata(office.time_of(0), None, None), site)
    for one in readings:
        acknowledge(office, [one])
        if rng.random() < 0.7 or one == readings[-1]:
            with closing(Store(office.archive, office.survey)) as store:
                [done] = store.use_destinations([Destination("key", "collected", 0, None)])
                Publisher(sent, store, done, lambda: reader, reader, lambda: None, threading.Lock()).step()
    points = {one.time: one.values["0"] for one in sent}
    assert [points[time] for time in sorted(points)] == expected
    exported = load(tmp_path).site.series("Ridge").dropna().to_numpy().ravel().tolist()
    assert exported == [one for one in expected if one]


@pytest.mark.slow
@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("merges", ["bad bad good", "bad good,bad", "good bad good", "bad,good"])
def test_a_merge_keeps_a_files_losses_until_a_sound_copy_comes(tmp_path, is_cut, merges) -> None:
    office = OfficeRig(tmp_path)
    acknowledge(office, [signed(office.survey, 1, n, b"frost %d." % n) for n in range(200)])
    shutil.copytree(office.archive.parent, tmp_path / "good")
    raw = bytearray((file := office_file_of(office.archive)).read_bytes())
    at = raw.index(b"frost 100.") // PAGE * PAGE
    raw[at : at + PAGE] = bytes(PAGE)
    file.write_bytes(raw[:at] if is_cut else raw)
    shutil.move(office.archive.parent, tmp_path / "bad")
    for names in merges.split():
        frostline(
            "archive", "merge", tmp_path, *(tmp_path / one / "archive.sqlite" for one in names.split(","))
        )
        if (lacking := 200 - len(office.archived())) or "good" in names:
            check = frostline("archive", "check", tmp_path)
            assert check.exit_code == bool(lacking)
            assert not lacking or f"has lost {lacking} readings" in check.output
            with open_with_office(office.archive) as opened:
                assert bool(opened.damage()) == bool(lacking)
        assert bool(lacking) == (names == "bad" and merges.startswith("bad"))
