"""`archive check` tells damage to a killed flight's log from a write that a power cut tore (A111)."""

import shutil
import sqlite3
from contextlib import closing
from random import Random

import pytest

from frostline.drone.archive.log_damage import is_damaged
from frostline.drone.archive.tables import PAGE_BYTES
from tests.support.commands import frostline
from tests.support.statements import Field, after_each_commit

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("flips", [False, True])
def test_a_damaged_log_of_a_killed_flight_costs_no_reading_unsaid(tmp_path, monkeypatch, flips):
    """The copy is what a power cut would leave, just after the commit that has the last reading."""
    field, left = Field(tmp_path, monkeypatch), tmp_path / "left"
    field.fly()
    taken = {field.offer(mote) for mote in field.all}

    def copy_once(archive):
        if sum(archive.reading_counts().values()) == len(taken) and not left.exists():
            shutil.copytree(field.path.parent, left, ignore=shutil.ignore_patterns("*-shm"))

    with after_each_commit(copy_once):
        field.fly()
    assert field.export("left")[0] == taken
    log = left / "archive.sqlite-wal"
    if flips and log.exists() and (raw := bytearray(log.read_bytes())):
        raw[100] ^= 1  # in its first page
        log.write_bytes(raw)
    check = frostline("archive", "check", left / "archive.sqlite")
    home = field.export("left")[0]
    assert check.exit_code == 1 or home == taken
    assert ("DAMAGED LOG" in check.stdout) == flips


@pytest.mark.parametrize("seed", range(4))
def test_a_flip_in_an_earlier_commit_is_damage_and_a_torn_last_commit_is_not(tmp_path, seed):
    """The log was begun anew, so it ends in frames of a longer one. SQLite says where each commit ends."""
    rng, ends = Random(seed), []
    with closing(sqlite3.connect(tmp_path / "file", isolation_level=None)) as connection:
        connection.executescript(f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = WAL")
        connection.execute("CREATE TABLE rows (raw)")
        for commits in 12, 4:
            connection.execute("PRAGMA wal_checkpoint(RESTART)")
            old = (tmp_path / "file-wal").read_bytes()
            for _ in range(commits):
                connection.execute("INSERT INTO rows VALUES (?)", [rng.randbytes(2 * PAGE_BYTES)])
                ends.append((tmp_path / "file-wal").read_bytes())
        before, log = ends[-2:]
    start = next(at for at in range(len(log)) if log[at] != before[at])
    start -= (start - 32) % (24 + PAGE_BYTES)
    assert len(old) == len(log) and not is_damaged(log)
    for at in *range(56), *rng.sample(range(start - 24 - PAGE_BYTES), 30):
        assert is_damaged(log[:at] + bytes([log[at] ^ 1 << rng.randrange(8)]) + log[at + 1 :]), at
    for _ in range(30):
        sectors = range(0, len(log), 512)
        torn = b"".join(rng.choice([before, log])[at : at + 512] for at in sectors)
        assert not is_damaged(torn) and not is_damaged(log[: rng.randrange(len(log))])
