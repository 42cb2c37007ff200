"""A seeded fuzzer for the archive's files. A case is one spoilt file, or its log.

Whoever reads it gets some state that the archive once had, or true readings and word of the damage. No hour
is complete that lacks a reading. Mending keeps all that could be read, and a backup brings back the rest.
"""

import random
import sqlite3
import tarfile
from collections import Counter
from contextlib import closing, suppress
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import pytest

from frostline.drone.archive import ARCHIVE, open_archive, open_for_flight
from frostline.drone.archive.file import mend
from frostline.drone.archive.images import LOG, beside
from frostline.drone.archive.salvage import head_of
from frostline.drone.archive.tables import PAGE_BYTES
from frostline.drone.flight import Flight
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, Survey
from frostline.sim.drone_link import DroneLink
from tests.support.commands import frostline
from tests.support.drone.archives import close_early, told
from tests.support.drone.flights import EARLIER, real
from tests.support.hostile import mutate, run_cases
from tests.support.small_mesh import small_mesh

_BENCH = {"motes": 15, "quorum": 6, "holders": 3, "k": 24, "hours": 16}
_WITHOUT_CHECKSUMS = "0.2.0"  # so a change can go unnoticed. It must still not make Frostline fail
_LOG_HEADER_BYTES = 32
_LOG_FRAME_BYTES = 24 + PAGE_BYTES
_ODD_VALUES = None, 0, 1, -1, 1 << 62, 0.5, 1e300, float("inf"), "", "sealed", "{}", b"", b"\x90"


class Files(NamedTuple):
    file: bytes
    log: bytes = b""

    def put_in(self, folder: Path) -> Path:
        folder.mkdir(exist_ok=True)
        (path := folder / ARCHIVE).write_bytes(self.file)
        beside(path, LOG).write_bytes(self.log)
        return path


class Original(NamedTuple):
    files: Files  # as a killed flight left them
    backups: list[bytes]
    states: list[dict[str, Any]]  # all that it said in each backup, alone, and at each commit of its log
    survey: Survey | None


@cache
def original(release: str) -> Original:
    with TemporaryDirectory() as scratch:
        folder = Path(scratch)
        files, backups, survey = _flown(folder) if release == "today's" else _unpacked(release, folder)
        frames = range(_LOG_HEADER_BYTES, len(files.log), _LOG_FRAME_BYTES)
        commits = [0, *(at + _LOG_FRAME_BYTES for at in frames if any(files.log[at + 4 : at + 8]))]
        versions = [*map(Files, backups), *(Files(files.file, files.log[:end]) for end in commits)]
        return Original(files, backups, [told(one.put_in(folder / "whole")) for one in versions], survey)


def _flown(folder: Path) -> tuple[Files, list[bytes], Survey]:
    """Real flights, which leave closed blocks, rosters, pending readings and shares short of rank."""
    faults = [
        {"at": 4, "kind": "destroy", "motes": [7]},
        {"at": 7, "kind": "partition", "motes": [0, 1], "until": 20},
    ]
    simulator, path, backups = small_mesh(folder / "run", **_BENCH, fault=faults), folder / ARCHIVE, []
    everyone = list(range(simulator.survey.deployed))
    with pytest.MonkeyPatch.context() as patch:
        close_early(patch)
        for hour, route in (2, everyone), (6, everyone), (10, everyone), (13, [5]), (14, [0, 1]):
            simulator.run_until(hour)
            basin = real(simulator)
            with open_archive(path, create=True, scratch=True) as archive:
                archive.tables.run("PRAGMA wal_autocheckpoint = 0")
                link = DroneLink(basin.serve, basin.now_s, 0, random.Random(1))
                flight = Flight(basin.setup, link, archive)
                list(flight.fly(route, to_the_end=True))
                list(flight.call_roll() if route is everyone else ())
                flight.land()
                archive.keep_rosters(simulator.drone.rosters)
                files = Files(path.read_bytes(), beside(path, LOG).read_bytes())
            backups.append(files.file)
    simulator.finish()
    return files, backups[1:-1], simulator.survey


def _unpacked(release: str, folder: Path) -> tuple[Files, list[bytes], None]:
    with tarfile.open(EARLIER / f"{release}-season.tar.xz") as packed:
        packed.extractall(folder, filter="data")
    path = folder / "drone" / ARCHIVE
    backups = [one.read_bytes() for one in folder.glob("*.sqlite")]
    return Files(path.read_bytes(), beside(path, LOG).read_bytes()), backups, None


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a wrong value, a false verdict or a silent loss. Return how far the cases got."""
    return run_cases(_try_files, seed, range(cases))


def _try_files(rng: random.Random, reached: Counter[str]) -> None:
    release = rng.choice(["today's", "today's", "0.2.0", "0.3.0"])
    true, way = original(release), rng.choice(WAYS)
    files = way(rng, true, rng.choice([true.files, Files(true.files.file)]))
    reached.update([release, way.__name__[1:]])
    with TemporaryDirectory() as scratch:
        folder = Path(scratch)
        path = files.put_in(folder / "drone")
        try:
            said = told(path)
        except UserError:
            assert len(files.file) < 2 * PAGE_BYTES or not head_of(path) or release == _WITHOUT_CHECKSUMS
            reached["refused"] += 1
            return
        reached["damage named" if said["damage"] else "harmless"] += 1
        assert ("DAMAGED" in frostline("export", path, "--out", folder / "out").stdout) <= bool(
            said["damage"]
        )
        assert Files(path.read_bytes(), beside(path, LOG).read_bytes()) == files
        if rng.random() < 0.5:
            mend(path, true.survey, lambda *_: None)
        with open_for_flight(path, true.survey):
            pass
        mended = told(path)
        if release != _WITHOUT_CHECKSUMS:
            _assert_true(said, true)
            _assert_true(mended, true)
        assert _values(mended) >= _values(said)
        if true.survey:
            merge_archives(path, [true.files.put_in(folder / "backup")], true.survey)
            assert _values(told(path)) == _values(true.states[-1])
            reached["merged"] += 1


def _values(said: dict[str, Any]) -> set[tuple[Any, ...]]:
    return {reading[:4] for reading in said["readings"]}


def _assert_true(said: dict[str, Any], true: Original) -> None:
    assert said["damage"] or said in true.states, "it has changed, and does not say so"
    values = _values(said)
    assert values <= _values(true.states[-1])
    for hour, verdict in enumerate(said["judged"]):
        if verdict.verdict == "complete":
            then = next((one for one in true.states if _as_of_s(one, hour) >= verdict.complete_as_of_s), None)
            assert then, f"hour {hour} was never complete as of then"
            sealed = (one for one in then["readings"] if one.at_s // HOUR_S == hour and one.state == "sealed")
            assert values.issuperset(one[:4] for one in sealed), f"hour {hour} is falsely complete"


def _as_of_s(said: dict[str, Any], hour: int) -> float:
    return next((one.complete_as_of_s for one in said["judged"][hour:][:1] if one.verdict == "complete"), -1)


def _some_page(rng: random.Random, file: bytes) -> int:
    """Its start. The first three decide the most."""
    return PAGE_BYTES * rng.randrange(3 if rng.random() < 0.2 else len(file) // PAGE_BYTES)


def _overwritten(raw: bytes, at: int, patch: bytes) -> bytes:
    return raw[:at] + patch + raw[at + len(patch) :]


def _bytes(rng: random.Random, true: Original, files: Files) -> Files:
    """Most of a small archive is empty, so this aims at what is not."""
    file = files.file
    for _ in range(rng.choice([1, 1, 3, 30])):
        start = _some_page(rng, file)
        places = range(start, start + rng.choice([16, 100, PAGE_BYTES, PAGE_BYTES]))
        at = rng.choice([one for one in places if any(file[one : one + 2])] or places)
        flipped = bytes([file[at] ^ 1 << rng.randrange(8)])
        file = _overwritten(file, at, rng.choice([flipped, mutate(rng, file[at : at + 8])]))
    return files._replace(file=file[: len(files.file)])


def _pages(rng: random.Random, true: Original, files: Files) -> Files:
    """They are blank, or noise, or were written to the wrong place."""
    file = files.file
    for _ in range(rng.choice([1, 1, 2, 8])):
        other = file[_some_page(rng, file) :][:PAGE_BYTES]
        page = rng.choice([other, other, bytes(PAGE_BYTES), b"\xff" * PAGE_BYTES, rng.randbytes(PAGE_BYTES)])
        file = _overwritten(file, _some_page(rng, file), page[: rng.choice([512, PAGE_BYTES, PAGE_BYTES])])
    return files._replace(file=file)


def _stale(rng: random.Random, true: Original, files: Files) -> Files:
    """Some writes were lost, or a copy over a backup was cut short."""
    old, file = rng.choice(true.backups), files.file
    if rng.random() < 0.3:
        under, over = rng.sample([old, file], 2)
        return files._replace(file=_overwritten(under, 0, over[: _some_page(rng, over)]))
    for at in (_some_page(rng, old) for _ in range(rng.choice([1, 3, 20]))):
        file = _overwritten(file, at, old[at : at + PAGE_BYTES])
    return files._replace(file=file)


def _resized(rng: random.Random, true: Original, files: Files) -> Files:
    file, step = files.file, rng.choice([1, PAGE_BYTES])
    cut = file[: rng.randrange(step, len(file), step)]
    return files._replace(
        file=rng.choice([cut, cut, cut.ljust(len(file), b"\0"), file + rng.randbytes(step)])
    )


def _edited(rng: random.Random, true: Original, files: Files) -> Files:
    """By a user with a browser for SQLite."""
    with TemporaryDirectory() as folder:
        path = files.put_in(Path(folder))
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            run = connection.execute
            names = [name for (name,) in run("SELECT name FROM sqlite_master WHERE type = 'table'")]
            table = rng.choice([name for name in names if run(f"SELECT 1 FROM {name}").fetchall()])
            column = rng.choice([row[1] for row in run(f"PRAGMA table_info({table})")])
            old, other = rng.choices([value for (value,) in run(f"SELECT {column} FROM {table}")], k=2)
            edits = [
                *3 * [f"UPDATE {table} SET {column} = :new WHERE {column} IS :old"],
                f"DELETE FROM {table} WHERE {column} IS :old",
                f"INSERT INTO {table} SELECT * FROM {table} WHERE {column} IS :old",
                f"DROP TABLE {table}",
                f"ALTER TABLE {table} ADD COLUMN note TEXT",
                f"CREATE INDEX mine ON {table} ({column})",
                f"CREATE TABLE mine AS SELECT * FROM {table}",
            ]
            with suppress(sqlite3.IntegrityError):
                run(rng.choice(edits), {"old": old, "new": rng.choice([other, rng.choice(_ODD_VALUES)])})
        return Files(path.read_bytes())


def _log(rng: random.Random, true: Original, files: Files) -> Files:
    """It is cut or damaged, or lies beside a backup."""
    log = true.files.log
    at = rng.randrange(rng.choice([2 * _LOG_HEADER_BYTES, len(log), len(log)]))
    log = rng.choice([log, log[:at], log[:at] + mutate(rng, log[at:])])
    return Files(rng.choice([files.file, rng.choice(true.backups)]), log)


WAYS = _bytes, _pages, _stale, _resized, _edited, _log
