"""A mote may erase what the drone calls fetched, so the drone says that only of what is safe (promise 3).

The oracle stands on the mote's side. At each notice it copies `archive.sqlite` alone, as an operator would.
"""

import random
import shutil
import sqlite3
from contextlib import ExitStack, closing

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.erased import parse_spans
from frostline.formats.numbers import serial_of
from frostline.formats.reading import salt_of
from frostline.mote.view import MoteView
from tests.support.commands import frostline
from tests.support.statements import Field, after_each_commit, killed_at_commit, killed_when

pytestmark = pytest.mark.slow

SOURCE, LONE, DEAD, LIVING = 1, 6, range(7, 12), range(7)


class Watched(Field):
    """Nothing seals, one mote is cut off, and another has erased held readings."""

    def __init__(self, folder, patch):
        super().__init__(folder, patch, ("--motes", 12, "-k", 40, "--quorum", 5, "--holders", 3))
        self.told = []  # each notice: its mote, and its kind
        self.log(1, SOURCE)
        self.fly("--trust-clock")
        self.kill(*DEAD)
        self.log(1)
        self.erase_held()
        self.apart = {LONE}
        self._watch(patch, "take_archived", lambda host, _: host.pending())
        self._watch(patch, "take_erased", self._named_in)

    def erase_held(self):
        """The store's own erasure is called, since the flash would take days to fill."""
        state = self.hosts[SOURCE].mote.state
        state.store.readings.stream.close_segment()
        for _ in range(20):
            self.offer(SOURCE)
        state.store.readings.stream.close_segment()
        self.log(3, SOURCE)
        assert state.store.erasure.drop_held(state.now_s)

    def _named_in(self, host, notice):
        own = [one for one, (mote, _) in self.taken_s.items() if mote == host.config.mote]
        spans = parse_spans(notice.spans)
        return [one for one in own if any(start <= serial_of(salt_of(one)) < end for start, end in spans)]

    def _watch(self, patch, kind, readings_of):
        take = getattr(MoteView, kind)

        def watched(view, notice):
            mote, host = next(pair for pair in self.hosts.items() if pair[1].mote._view is view)
            with open_archive(shutil.copyfile(self.path, self.folder / "alone.sqlite")) as copy:
                assert set(readings_of(host, notice)) <= {one.reading for one in copy.readings()}
                assert not copy.damage()
            self.told.append((mote, kind))
            take(view, notice)

        patch.setattr(MoteView, kind, watched)

    def reader(self):
        """Another program, which reads one state of the archive for as long as it likes."""
        connection = sqlite3.connect(self.path, isolation_level=None)
        connection.executescript("BEGIN")
        connection.execute("SELECT * FROM head").fetchall()
        return closing(connection)


@pytest.mark.parametrize("seed", range(6))
def test_the_file_alone_has_what_a_mote_may_erase_through_kills_and_readers(tmp_path, monkeypatch, seed):
    rng, field = random.Random(seed), Watched(tmp_path, monkeypatch)
    for _ in range(3):
        field.log(0.5, *rng.sample(LIVING, 3), LONE)
        with killed_at_commit(rng.choice([0, rng.randint(5, 60)])):
            field.fly("--trust-clock", route=rng.sample(LIVING, rng.randint(2, 7)))
    field.log(0.5, LONE)
    with ExitStack() as readers:

        def begin_reading(archive):
            readers.enter_context(field.reader())
            return False

        field.told.clear()
        with killed_when(begin_reading):
            facts = field.facts("--trust-clock")
    assert (LONE, "take_archived") not in field.told and LONE in facts["not_told_fetched"]
    field.fly("--trust-clock")
    assert (LONE, "take_archived") in field.told and not field.hosts[SOURCE].mote.source.held.erased(0)[1]


@pytest.mark.parametrize("missed", [(), ("--roll-call",)])
def test_an_archive_that_is_known_to_be_old_lets_nothing_be_erased(tmp_path, monkeypatch, missed):
    field = Watched(tmp_path, monkeypatch)
    old = field.path.read_bytes()
    field.fly("--trust-clock", *missed, route=[SOURCE, 0, 2, 3, 4, 5, LONE] if missed else [0])
    newest = shutil.copyfile(field.path, tmp_path / "newest.sqlite")
    field.path.write_bytes(old)
    field.log(1, LONE)
    field.told.clear()
    said = field.fly("--trust-clock", route=[0, 2, 3, 4, 5, SOURCE, LONE]).stdout
    assert "OLD ARCHIVE" in said and "do not replace" in said and not field.told
    frostline("archive", "merge", field.survey, newest, "--out", field.path.parent)
    field.fly("--trust-clock")
    assert (LONE, "take_archived") in field.told


@pytest.mark.parametrize("met", [5, 6])
def test_an_archive_that_missed_a_flight_is_called_old(tmp_path, monkeypatch, met):
    field, backup = Field(tmp_path, monkeypatch), tmp_path / "backup.sqlite"
    field.fly()
    shutil.copy(field.path, backup)
    field.log(1, 4)
    field.fly()
    field.log(1, 4)
    shutil.copy(backup, field.path)
    said = field.fly("--trust-clock", route=range(met)).stdout
    assert f"{6 - met} silent" in said and "OLD ARCHIVE" in said
    assert ("OLD ARCHIVE" in field.fly("--trust-clock", route=range(met)).stdout) == (met < 6)


@pytest.mark.parametrize("told", [1, 6])
def test_a_damaged_log_of_a_killed_flight_costs_no_reading(tmp_path, monkeypatch, told):
    """The copy is what a power cut would leave, at the first commit after so many motes were told."""
    field, left, fetched = Field(tmp_path, monkeypatch), tmp_path / "left", []
    field.fly()
    taken, take = {field.offer(mote) for mote in field.all}, MoteView.take_archived

    def note(view, notice):
        fetched.extend(next(host for host in field.hosts.values() if host.mote._view is view).pending())
        take(view, notice)

    def copy_once(_):
        if len(fetched) == told and not left.exists():
            shutil.copytree(field.path.parent, left, ignore=shutil.ignore_patterns("*-shm"))

    monkeypatch.setattr(MoteView, "take_archived", note)
    with after_each_commit(copy_once):
        field.fly()
    raw = bytearray((log := left / "archive.sqlite-wal").read_bytes())
    raw[100] ^= 1  # in its first page
    log.write_bytes(raw)
    assert set(fetched[:told]) <= field.export("left")[0]
    field.forget_archives()
    field.fly(out="left")
    assert field.export("left")[0] == taken


def test_a_check_and_a_flight_name_a_log_that_the_file_needs_or_that_was_set_aside(tmp_path, monkeypatch):
    field, left = Field(tmp_path, monkeypatch), []
    field.fly("--trust-clock")
    log, backup = field.path.with_name("archive.sqlite-wal"), field.path.read_bytes()
    field.fly()
    with killed_when(lambda _: left.append((field.path.read_bytes(), log.read_bytes()))):
        assert "LOG" not in field.fly().stdout
    field.path.write_bytes(left[-1][0])
    log.write_bytes(left[-1][1])
    assert f"LOG: {log}" in frostline("archive", "check", field.path).stdout
    field.path.write_bytes(backup)
    assert "stray-log-1 was set aside" in field.fly().stdout
