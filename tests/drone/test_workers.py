"""Workers share the motes of a large archive, and give what one process gives."""

import os
import shutil
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from frostline import forks
from frostline.drone.archive import blocks, open_archive, sharing, tables
from frostline.errors import UserError
from frostline.exports import by_mote
from frostline.formats.probe import ProbeLayout
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.small_mesh import contents

PROBE = ProbeLayout([0, 1])


def share(patch: pytest.MonkeyPatch, may_fail: bool = False) -> list[int]:
    """Have three workers share any archive. Return a list that grows with each piece of work."""
    shared, in_order, parent = [], forks.in_order, os.getpid()
    patch.setattr(sharing, "SHARED_FROM_BYTES", 0)
    patch.setattr(forks, "cores", lambda: 3)

    def in_workers(work, *rest):
        def work_apart(item):
            assert may_fail or os.getpid() != parent, "a worker has failed"
            return work(item)

        shared.append(1)
        return in_order(work_apart, *rest)

    patch.setattr(forks, "in_order", in_workers)
    return shared


def log(desk: Desk, count: int) -> None:
    for number in range(count):
        desk.awake()[number % 6].offer(PROBE.pack([number / 10, -1 if number % 20 else 85], None))
        desk.wait(130)


@pytest.fixture
def desk(tmp_path: Path, monkeypatch) -> Desk:
    """Two teams' archives, with blocks from before they parted."""
    monkeypatch.setitem(blocks.ROWS_PER_BLOCK, "readings", 4)
    desk = Desk(tmp_path, monkeypatch, (*SIX, "-k", 30, "--depths", "0,1"))
    desk.provision()
    desk.start(*range(6))
    log(desk, 90)
    desk.fly("--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    log(desk, 12)
    desk.fly_with_the_backup()
    log(desk, 12)
    desk.fly()
    return desk


def totals_of(folder: Path) -> set[tuple]:
    with closing(sqlite3.connect(folder / "archive.sqlite")) as connection:
        return set(connection.execute("SELECT * FROM totals"))


@pytest.mark.slow
def test_a_merge_and_its_exports_are_the_same(desk: Desk, monkeypatch) -> None:
    def merge_and_export(name: str) -> tuple[object, object]:
        folder = shutil.copytree(desk.folder / "drone", desk.folder / name)
        frostline("export", folder, "--out", folder / "exports")
        frostline("archive", "merge", desk.survey, desk.folder / "backup", "--out", folder)
        frostline("export", folder, "--out", folder / "exports")
        files = contents(folder / "exports")
        return totals_of(folder), {name: files[name] for name in files if name.endswith(".csv")}

    alone = merge_and_export("alone")
    shared = share(monkeypatch)
    assert merge_and_export("shared") == alone
    assert len(shared) >= 6 and {"boreholes/mote-5.csv", "flags.csv"} <= alone[1].keys()
    assert any(name == "blocks" for name, *_ in alone[0])


@pytest.mark.slow
@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_check_finds_the_same(desk: Desk, monkeypatch, is_damaged: bool) -> None:
    def check(name: str) -> tuple[int, str]:
        result = frostline("archive", "check", desk.folder / name)
        return result.exit_code, result.output.replace(str(desk.folder / name), "")

    if is_damaged:
        with closing(sqlite3.connect(desk.folder / "drone/archive.sqlite")) as connection, connection:
            connection.execute("DELETE FROM health WHERE mote = 4")
    shutil.copytree(desk.folder / "drone", desk.folder / "copy")
    alone = check("drone")
    shared = share(monkeypatch, may_fail=is_damaged)
    monkeypatch.setattr(tables, "_PARTS_AT_ONCE", 2)
    assert check("copy") == alone and shared
    assert ("DAMAGED" in alone[1]) == is_damaged


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_failure_leaves_no_file_and_a_killed_worker_costs_nothing(
    desk: Desk, monkeypatch, is_killed: bool
) -> None:
    def write_or_fail(profiles, metadata, name, *rest):
        size = write(profiles, metadata, name, *rest)
        if name.endswith("1") and not is_killed:
            raise UserError("the disk is full")
        if name.endswith("1") and os.getpid() != parent:
            os.kill(os.getpid(), signal.SIGKILL)
        return size

    def export(name: str) -> dict[str, bytes]:
        frostline("export", desk.folder / "drone", "--out", desk.folder / name)
        return {file: text for file, text in contents(desk.folder / name).items() if file.endswith(".csv")}

    write, parent, alone = by_mote.write_tsp, os.getpid(), export("alone")
    share(monkeypatch, may_fail=True)
    monkeypatch.setattr(by_mote, "write_tsp", write_or_fail)
    if is_killed:
        assert export("shared") == alone
    else:
        with pytest.raises(UserError, match="is full"):
            export("shared")
        assert not contents(desk.folder / "shared")


@pytest.mark.slow
def test_no_worker_reads_a_file_that_has_taken_the_archives_place(desk: Desk, monkeypatch) -> None:
    shared = share(monkeypatch)
    with open_archive(desk.folder / "drone/archive.sqlite") as archive:
        counts = archive.reading_counts()
        (desk.folder / "backup/archive.sqlite").replace(archive.path)
        found = sharing.shared_out(
            lambda mote: len(archive.columns_of(mote).at_s), range(6), int, [archive.tables]
        )
        assert dict(enumerate(found)) == counts and not shared
