"""A flight is killed at each of its writes, and backups from before, during and after are put back."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import zip_longest
from pathlib import Path

import pytest

from frostline.drone.archive import Archive
from frostline.drone.merging.merge import merge_archives
from frostline.formats.survey_file import read_survey
from tests.support.desk import Desk
from tests.support.drone.archives import close_early, told

pytestmark = pytest.mark.slow

FILE, LOG = "archive.sqlite", "archive.sqlite-wal"
PAGE_BYTES = 4096
Folder = dict[str, bytes]


def files_in(folder: Path) -> Folder:
    return {file.name: file.read_bytes() for file in folder.glob("archive*")}


def put(files: Folder, folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    for name, raw in files.items():
        (folder / name).write_bytes(raw)


def fly_and_watch(desk: Desk, patch: pytest.MonkeyPatch) -> list[Folder]:
    """What a kill would leave after each commit, in the middle of it, and halfway through each checkpoint."""
    left = [files_in(desk.folder / "drone")]
    saving = Archive.saving

    def look() -> None:
        before, now = left[-1], files_in(desk.folder / "drone")
        if now[FILE] != before[FILE]:
            half = len(now[FILE]) // PAGE_BYTES // 2 * PAGE_BYTES
            left.append(before | {FILE: now[FILE][:half] + before[FILE][half:]})
        elif len(now.get(LOG, b"")) > len(before.get(LOG, b"")):
            left.append(now | {LOG: now[LOG][:-100]})
        if now != before:
            left.append(now)

    @contextmanager
    def watched(archive: Archive) -> Iterator[None]:
        look()
        with saving(archive):
            yield
        look()

    with patch.context() as patched:
        patched.setattr(Archive, "saving", watched)
        desk.fly("--trust-clock")
    look()
    return left


@pytest.mark.longest
@pytest.mark.parametrize("share", range(4))
def test_no_backup_of_a_killed_flight_hides_or_loses_a_reading(tmp_path: Path, monkeypatch, share: int):
    desk, drone = Desk(tmp_path, monkeypatch), tmp_path / "drone"
    close_early(monkeypatch, 1)  # so that closing blocks is among the writes
    desk.provision()
    desk.start(*range(6))
    backups: list[tuple[Folder, set[str]]] = []

    def back_up() -> None:
        assert desk.fly().exit_code == 0
        backups.append((files_in(drone), set(desk.sealed)))

    for mote in 0, 1:
        desk.seal(mote)
        back_up()
    desk.seal(2)
    desk.awake()[3].offer()
    kills = fly_and_watch(desk, monkeypatch)
    for _ in range(40):  # so that the file grows
        desk.awake()[4].offer()
    desk.seal(5)
    back_up()
    (older, of_older), (before, of_before), (after, of_after) = backups
    assert len(kills) > 20

    for killed, later in list(zip_longest(kills, kills[5:], fillvalue=kills[-1]))[share::4]:
        restores = [
            (killed, of_before),  # the folder, or no restore at all
            ({FILE: killed[FILE]}, of_before),  # the one file
            (older | killed, of_before),  # a copy over an older backup
            (killed | after, of_after),  # and a later copy over that
            (killed | older, of_older),  # over the killed flight's folder
            (killed | before, of_before),
            (later | {FILE: killed[FILE]}, of_before),  # copied file by file while the flight went on
            (killed | {FILE: later[FILE]}, of_before),
        ]
        for files, backed_up in restores:
            put(files, drone)
            shutil.rmtree(tmp_path / "exports", ignore_errors=True)
            sealed, desk.sealed = desk.sealed, {}
            readings, hours = desk.export()
            assert backed_up <= readings and files_in(drone) == files
            desk.sealed = sealed
            assert desk.fly("--trust-clock").exit_code == 0
            readings, hours = desk.export()
            assert set(desk.sealed) <= readings and set(hours.values()) == {"complete"}


def test_a_copy_from_any_moment_of_a_flight_merges_into_what_it_became(tmp_path: Path, monkeypatch) -> None:
    desk, drone, copy = Desk(tmp_path, monkeypatch), tmp_path / "drone", tmp_path / "copy"
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    desk.seal(0)
    kills = fly_and_watch(desk, monkeypatch)
    for killed in kills[::5]:
        put(killed, copy)
        merge_archives(copy / FILE, [drone / FILE], read_survey(desk.survey))
        assert told(copy / FILE) == told(drone / FILE)


@pytest.mark.long
def test_a_killed_flights_log_lends_no_verdict_to_an_older_backup(tmp_path: Path, monkeypatch) -> None:
    desk, drone = Desk(tmp_path, monkeypatch), tmp_path / "drone"
    desk.provision()
    desk.start(*range(6))
    desk.seal(0)
    desk.fly()
    backup = files_in(drone)
    desk.until(3)
    desk.seal(1)
    desk.fly()
    for killed in fly_and_watch(desk, monkeypatch):
        put(killed | backup, drone)
        readings, hours = desk.export()
        assert len(readings) == 1 and max(hours) < 3 and set(hours.values()) == {"complete"}
