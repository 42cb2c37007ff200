"""The office's file through kills, backups, damage, restores and merges."""

import random
import shutil
import signal
import sqlite3
import threading
from contextlib import closing, suppress
from pathlib import Path

import pytest

from frostline.assessment.office_view import OfficeFile
from frostline.drone.archive import office_access, open_archive
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.with_office import open_with_office
from frostline.errors import UserError
from frostline.formats.reading import raw_of, reading_id
from frostline.formats.survey_file import pack_survey
from frostline.gateway.client import NotStored
from frostline.office.core import Office, Outcome
from frostline.office.service import NotSaved, Service
from frostline.office.store import Destination, Store, begin_archive
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.drone.archives import SURVEY, add_flight, reading, spoil
from tests.support.office_rig import Broker, OfficeRig, unpack_0_6_0
from tests.support.uploads import batch, signed, upload

pytestmark = pytest.mark.slow

PAGE = 4_096
FILES = "archive.sqlite", "archive-office.sqlite"


class Desk:
    """A survey's folder, and the office's own code on it without a server."""

    def __init__(self, home, seed=0):
        (home / "survey.toml").write_bytes(pack_survey(SURVEY))
        self.home, self.archive, self.rng = home, home / "drone" / FILES[0], random.Random(seed)
        self.file, self.store, self.payloads, self._folders = office_file_of(self.archive), None, {}, 0

    def start(self):
        if not self.store:
            begin_archive(self.archive, SURVEY)
            self.store = Store(self.archive, SURVEY)
            self.service = Service(Office(SURVEY, self.store.memory()), self.store, lambda: 9e4, lambda: [0])

    def stop(self):
        if self.store:
            self.store.close()
        self.store = None

    def new(self, count):
        payloads = [self.rng.randbytes(64) for _ in range(count)]
        raws = [self._signed(one) for one in payloads]
        self.payloads |= dict(zip(map(reading_id, raws), payloads, strict=True))
        return raws

    def _signed(self, payload):
        rng = self.rng
        return signed(SURVEY, rng.randrange(1, 6), rng.randrange(9_000), payload, rng.getrandbits(16) << 12)

    def send(self, raws):
        self.start()
        self.service.take(
            0, upload(0, *(batch(SURVEY, raws[at : at + 50]) for at in range(0, len(raws), 50)))
        )
        return set(map(reading_id, raws))

    def kill_with_a_log(self, raws):
        """Leave what a kill leaves between a commit and the end of its move into the file."""
        self.start()
        with closing(sqlite3.connect(self.file)) as reader:  # which keeps the log from being moved
            reader.execute("BEGIN").execute("SELECT count(*) FROM readings").fetchall()
            self.store.save(Outcome(raws, [], []), self.service.office.memory, 0)
            log = Path(f"{self.file}-wal").read_bytes()
            before = self.file.read_bytes()
        self.stop()
        after, torn_at = self.file.read_bytes(), PAGE * self.rng.choice([0, self.rng.randrange(40)])
        self.file.write_bytes(after[:torn_at] + before[torn_at:])
        Path(f"{self.file}-wal").write_bytes(log)

    def folder(self):
        self._folders += 1
        (folder := self.home / f"copy-{self._folders}").mkdir()
        return folder

    def back_up(self, name=FILES[0]):
        folder = self.folder()
        shutil.copy(self.file, folder)
        return shutil.copy(self.archive, folder / name)

    def exported(self, archive=None):
        with open_with_office(archive or self.archive) as opened:
            found = [(one.reading, one.payload) for one in opened.readings()]
            assert set(found) <= self.payloads.items() and len(found) == len(set(found))
            return {one for one, _ in found}, bool(opened.damage())

    def is_called_whole(self, given=None):
        return frostline("archive", "check", given or self.home).exit_code == 0


@pytest.fixture
def desk(tmp_path):
    yield (desk := Desk(tmp_path))
    desk.stop()


def zero(path, page):
    with path.open("r+b") as file:
        file.seek(page * PAGE)
        file.write(bytes(PAGE))


def intact(path, payloads):
    """The readings whose payloads are still in the file's bytes."""
    raw = path.read_bytes()
    return {one for one, payload in payloads.items() if payload in raw}


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL, None])
def test_a_copy_of_the_two_files_has_all_that_a_real_office_has_acknowledged(tmp_path, how):
    with OfficeRig(tmp_path / "ridge") as office:
        readings = [office.profile(mote, 600, 1, 2, 3) for mote in range(24)]
        office.start().gateway(3).send(readings=readings)
        if how:
            office.kill(how)
        (backup := tmp_path / "backup").mkdir()
        for name in FILES:
            shutil.copy(office.archive.with_name(name), backup)
        with open_with_office(backup / FILES[0]) as opened:
            assert sorted(one.reading for one in opened.readings()) == sorted(map(reading_id, readings))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(12))
def test_every_acknowledged_reading_with_a_sound_copy_is_exported(tmp_path, seed):
    """`has` is what the survey's file must export, and `had` is what it held before any damage."""
    desk, copies = Desk(tmp_path, seed), []
    rng, has = desk.rng, desk.send(desk.new(100))
    had, every = set(has), set(has)
    for _ in range(16):
        step = rng.choice(
            ["send", "send", "stop", "kill", "copy", "copy", "zero", "zero", "restore", "merge"]
        )
        log = Path(f"{desk.file}-wal")
        if step == "send":
            again = [raw_of(one, desk.payloads[one]) for one in rng.sample(sorted(every), 20)]
            has |= desk.send(desk.new(rng.randrange(150)) + again)
        elif step == "stop":
            desk.stop()
        elif step == "kill":
            desk.kill_with_a_log(desk.new(rng.randrange(1, 100)))
        elif step == "copy":
            backup = desk.back_up(rng.choice([FILES[0], "after-flight-1.sqlite"]))
            found = desk.exported(shutil.copy(desk.archive, backup.with_name(FILES[0])))[0]
            assert has & intact(desk.file, desk.payloads) <= found
            assert found >= had or not desk.is_called_whole(backup)
            copies.append((backup, set(has), set(had)))
        elif step == "zero":
            desk.stop()
            zero(desk.file, rng.randrange(desk.file.stat().st_size // PAGE))
            has &= intact(desk.file, desk.payloads) | (intact(log, desk.payloads) if log.exists() else set())
        elif copies and step == "restore":  # by hand, and any log stays behind
            desk.stop()
            copies.append((desk.back_up(), has & intact(desk.file, desk.payloads), had))
            backup, has, had = rng.choice(copies[:-1])
            has, had = set(has), set(had)
            desk.file.unlink()
            shutil.copy(backup.with_name(FILES[1]), desk.file)
        elif copies:
            backup, theirs, _ = rng.choice(copies)
            frostline("archive", "merge", desk.home, rng.choice([backup, backup.with_name(FILES[1])]))
            has |= theirs
        had |= has
        every |= has
        found, is_said = desk.exported()
        assert found >= has, step
        assert found >= had or (is_said and not desk.is_called_whole()), step
    frostline("archive", "merge", desk.home, desk.back_up(), *(one[0] for one in copies))
    assert desk.exported()[0] >= has.union(*(one[1] for one in copies))
    desk.stop()


def test_any_one_bad_page_costs_only_its_own_readings_and_a_backup_mends_it(desk):
    sent = desk.send(desk.new(200))
    desk.stop()
    backup, raw = desk.back_up(), desk.file.read_bytes()
    for page in range(len(raw) // PAGE):
        desk.file.write_bytes(raw)
        zero(desk.file, page)
        left = intact(desk.file, desk.payloads)
        assert desk.exported() == (left, left != sent) and not desk.is_called_whole()
        OfficeFile(desk.file, ())
        merged = frostline("archive", "merge", desk.home, backup)
        assert "is repaired" in merged.stdout and "DAMAGED" not in merged.stdout
        assert desk.exported() == (sent, False) and desk.is_called_whole()


@pytest.mark.long
def test_no_flipped_bit_or_cut_hides_a_reading_unsaid(desk):
    sent = desk.send(desk.new(120))
    desk.stop()
    raw = desk.file.read_bytes()
    for at in [at for at in desk.rng.sample(range(len(raw)), 450) if raw[at]] + list(range(16, 100, 2)):
        desk.file.write_bytes(raw[:at] + bytes([raw[at] ^ 1 << at % 8]) + raw[at + 1 :])
        with suppress(UserError):  # a flip in the fingerprint, with no survey at hand to tell
            found, is_said = desk.exported()
            assert found == sent or (is_said and len(sent - found) < 40), at
        desk.start()
        desk.stop()
        assert len(desk.exported()[0]) > len(sent) - 40
    for size in range(3 * PAGE, len(raw), PAGE // 2):
        desk.file.write_bytes(raw[:size])
        assert desk.exported()[0] == sent or (desk.exported()[1] and not desk.is_called_whole())


def test_a_reading_that_comes_again_mends_its_damaged_row_before_it_is_acknowledged(desk):
    sent = desk.send(raws := desk.new(10))
    spoil(desk.file, desk.payloads[reading_id(raws[3])])
    assert desk.exported() == (sent - {reading_id(raws[3])}, True)
    desk.send(raws)
    assert desk.exported() == (sent, False)


def test_a_lost_reading_that_a_flight_brings_is_no_longer_missed(desk):
    flown = [reading(mote, 3) for mote in range(1, 6)]
    desk.payloads = {one.reading: one.payload for one in flown}
    sent = desk.send([raw_of(one.reading, one.payload) for one in flown])
    desk.stop()
    spoil(desk.file, flown[2].payload)
    assert "is repaired" in frostline("archive", "check", desk.home, "--mend").stdout
    assert not desk.is_called_whole()
    add_flight(desk.archive, 12, flown)
    assert desk.exported() == (sent, False) and desk.is_called_whole()


def test_a_repair_keeps_the_memory_and_how_far_the_publishing_has_got(desk):
    desk.send(desk.new(200))
    [done] = desk.store.use_destinations([Destination("key", "broker", 0, 0)])
    desk.store.note_progress(done := done._replace(reading=150))
    memory, waiting = desk.store.memory(), desk.store.arrivals_after(150, 99)
    desk.stop()
    zero(desk.file, 0)
    desk.start()
    assert desk.store.repair and desk.store.use_destinations([done]) == [done]
    assert (desk.store.memory(), desk.store.arrivals_after(150, 99)) == (memory, waiting)


def test_an_export_holds_up_no_upload_and_sees_one_instant(desk):
    flown = [reading(mote, 3) for mote in range(1, 6)]
    early = desk.send([raw_of(one.reading, one.payload) for one in flown])
    with open_with_office(desk.archive) as opened:
        desk.send(desk.new(10))
        add_flight(desk.archive, 12, flown)
        with open_archive(desk.archive) as archive:
            desk.store.mark_flown(archive)
        assert {one.reading for one in opened.readings()} == early


def test_nothing_is_acknowledged_while_another_program_keeps_it_out_of_the_file(desk, monkeypatch):
    desk.start()
    monkeypatch.setattr(office_access, "_SETTLES_WITHIN_S", 0)
    with closing(sqlite3.connect(desk.file, check_same_thread=False)) as other:
        other.execute("BEGIN").execute("SELECT count(*) FROM readings").fetchall()
        with pytest.raises(NotSaved, match="another program"):
            desk.send(raws := desk.new(10))
        monkeypatch.undo()
        threading.Timer(0.2, other.rollback).start()
        assert desk.send(raws) == desk.exported(desk.back_up().with_name(FILES[0]))[0]


def test_nothing_is_acknowledged_into_a_file_that_a_backup_has_overwritten(tmp_path):
    with OfficeRig(tmp_path) as office:
        gateway, file = office.start().gateway(3), office_file_of(office.archive)
        gateway.send(readings=[office.profile(1, 600, 1, 2, 3)])
        backup = file.read_bytes()
        gateway.send(readings=[office.profile(2, 600, 1, 2, 3)])
        file.write_bytes(backup)
        with pytest.raises(NotStored, match="507"):
            gateway.send(readings=[office.profile(3, 600, 1, 2, 3)])


def test_a_merge_says_that_it_found_no_offices_file(desk):
    desk.send(desk.new(10))
    (backup := desk.back_up()).with_name(FILES[1]).unlink()
    (desk.home / "office").mkdir()
    assert "no office's file lies beside" in frostline("archive", "merge", desk.home, backup).stdout


def test_the_files_of_0_6_0_open_whole_and_publish_under_the_same_ids(tmp_path):
    with OfficeRig(tmp_path / "ridge") as office, Broker(tmp_path / "broker") as broker:
        told = unpack_0_6_0(office)
        assert sorted(office.archived()) == sorted(told["acknowledged"])  # which are only in the log
        office.start("--mqtt", broker.start().listen().url)
        wait_until(lambda: len(broker.messages("values")) == len(told["published"]), "all is published")
        assert broker.messages("values") == told["published"]
        assert not list(office.archive.parent.glob("*stray*")) and "damaged" not in office.log.read_text()
        office.gateway(4).send()
        office.kill()
        office.archive.with_name(FILES[1] + "-wal").unlink()
        assert sorted(office.archived()) == sorted(told["acknowledged"])


def test_no_flip_in_the_index_by_which_readers_find_rows_hides_one(desk):
    sent = desk.send(desk.new(20))
    desk.stop()
    with closing(sqlite3.connect(desk.file)) as file:
        [(page,)] = file.execute("SELECT rootpage FROM sqlite_master WHERE name = 'readings_by_mark'")
    raw = desk.file.read_bytes()
    for at in range(page * PAGE - 120, page * PAGE - 90):  # three entries
        for bit in range(8):
            desk.file.write_bytes(raw[:at] + bytes([raw[at] ^ 1 << bit]) + raw[at + 1 :])
            assert desk.exported() == (sent, False), (at, bit)
