"""No export deletes a value of which an earlier one has the only copy, whatever either selects, and none
leaves files of two instants without a word."""

import shutil
import signal
from itertools import count
from pathlib import Path

import pytest

from frostline.drone.archive import open_for_flight
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from frostline.exports.earlier import NOTE
from tests.support.commands import frostline
from tests.support.drone.archives import PROBE, SURVEY, add_flight, reading, season, spoil
from tests.support.exports.selections import at, export, files_in

pytestmark = pytest.mark.slow

DAY = "--from", "2026-01-01", "--until", "2026-01-02"
SELECTIONS = {"all": (), "a day": DAY, "its borehole": ("--borehole", 1), "another": ("--borehole", 0)}
LATE = reading(1, 49, payload=PROBE.pack([7.25, None, None], at(5.5)))  # a logger's row of that day


def restored_from_between_sorties(path, backup):
    shutil.copyfile(backup, path)


def damaged(path, _):
    spoil(path, LATE.payload)


def damaged_and_flown_on(path, _):
    spoil(path, LATE.payload)
    for hour in 60, 72:
        add_flight(path, hour, [])


@pytest.mark.parametrize("has_its_note", [True, False])
@pytest.mark.parametrize("first", ["all", "a day", "its borehole"])
@pytest.mark.parametrize("lose", [restored_from_between_sorties, damaged, damaged_and_flown_on])
def test_it_is_refused_until_the_archive_has_that_value_again(tmp_path, lose, first, has_its_note):
    path = season(tmp_path / "drone" / "archive.sqlite")
    backup = shutil.copyfile(path, tmp_path / "backup")
    with open_for_flight(path) as archive, archive.saving():
        archive.resume_flight(())
        archive.add_readings([LATE])
    whole, out = shutil.copyfile(path, tmp_path / "whole"), export(path, "out", *SELECTIONS[first])
    if not has_its_note:
        (out / NOTE).unlink()
    before = files_in(out)
    assert b"7.25" in before["boreholes/mote-1.csv"]
    lose(path, backup)
    for options in SELECTIONS.values():
        with pytest.raises(UserError, match="choose another --out"):
            export(path, "out", *options)
        assert files_in(out) == before
    merge_archives(path, [whole], SURVEY)
    assert b"7.25" in files_in(export(path, "out", *SELECTIONS[first]))["boreholes/mote-1.csv"]


@pytest.mark.parametrize("is_killed", [False, True])
def test_one_that_is_stopped_at_any_rename_is_all_new_or_says_that_it_is_torn(
    tmp_path, monkeypatch, is_killed
):
    def rename_or_stop(draft, file):
        if file.suffix != ".part" and next(renames) == stop:
            if is_killed:
                raise KeyboardInterrupt  # which, like a kill, no handler has seen
            signal.raise_signal(signal.SIGINT)
        rename(draft, file)

    path, rename = season(tmp_path / "drone" / "archive.sqlite", 1), Path.replace
    old = export(path, "old")
    new = files_in(export(add_flight(path, 24), "new"))
    before = signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    for stop in range(len(new)):
        out, renames = shutil.copytree(old, tmp_path / f"out-{stop}"), count()
        with monkeypatch.context() as patch:
            patch.setattr(Path, "replace", rename_or_stop)
            assert frostline("export", path, "--out", out).exit_code
        assert ("INCOMPLETE.txt" in files_in(out)) == is_killed
        assert is_killed or files_in(out) == new
        assert files_in(export(path, out.name)) == new
    signal.signal(signal.SIGINT, before)


def test_a_sound_archive_replaces_any_selection_by_a_wider_one_after_a_merge(tmp_path):
    path = season(tmp_path / "drone" / "archive.sqlite")
    other = add_flight(shutil.copyfile(path, path.with_name("other")), 50, [])
    add_flight(path, 60, [LATE, reading(1, 50, payload=PROBE.pack([85, 0.1234, -1], at(6.5)))])
    for name in SELECTIONS:
        export(path, name, *DAY, "--borehole", 1)
    merge_archives(path, [other], SURVEY)
    for name, options in SELECTIONS.items():
        if name == "another":
            before = files_in(tmp_path / name)
            with pytest.raises(UserError, match="24 readings that this export's motes and times leave out"):
                export(path, name, *options)
            assert files_in(tmp_path / name) == before
        else:
            assert files_in(export(path, name, *options)) == files_in(export(path, f"fresh {name}", *options))


@pytest.mark.parametrize("name", ["a day", "its borehole"])
def test_a_part_does_not_replace_the_whole(tmp_path, name):
    path = season(tmp_path / "drone" / "archive.sqlite")
    before = files_in(export(path, "out"))
    with pytest.raises(UserError, match="leave out"):
        export(path, "out", *SELECTIONS[name])
    assert files_in(tmp_path / "out") == before


def test_nor_is_it_refused_for_reports_that_have_a_new_number_and_no_date(tmp_path):
    path = season(tmp_path / "drone" / "archive.sqlite")
    other = add_flight(shutil.copyfile(path, path.with_name("other")), 50, [])
    export(add_flight(add_flight(path, 60, []), 700, []), "out")
    with open_for_flight(other) as archive, archive.saving():  # flights that were killed before any report
        for hour in 51, 52:
            archive.begin_flight(SURVEY, (), hour * 3_600)
    with open_for_flight(path) as archive, archive.saving():
        archive.undate_flight(5)
    merge_archives(path, [other], SURVEY)
    assert files_in(export(path, "out")) == files_in(export(path, "fresh"))
