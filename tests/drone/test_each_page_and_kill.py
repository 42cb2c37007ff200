"""Each page of a small archive is damaged in turn, and a merge and a mend are killed at each step."""

import os
import shutil
from pathlib import Path

import pytest

from frostline.drone.archive import open_for_flight
from frostline.drone.archive.file import mend
from frostline.drone.archive.tables import PAGE_BYTES
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from tests.support.drone.archives import close_early, told
from tests.support.drone.earlier_archives import files_in
from tests.support.drone.teams import Teams, blank, page_of, values_in

pytestmark = pytest.mark.longest

PARTS = 4


@pytest.fixture(scope="module")
def teams(tmp_path_factory):
    """Team "a" has blocks, places, a roll call, pending readings, shares that wait, and a paused flight."""
    with pytest.MonkeyPatch.context() as patch:
        close_early(patch)
        teams = Teams(tmp_path_factory.mktemp("teams"), patch, 12, 8)
        layout = "".join(f"{mote},B{mote},{100 * mote},0\n" for mote in range(12))
        teams.desk.survey.with_name("motes.csv").write_text(f"id,name,x,y\n{layout}")
        for _ in range(6):
            teams.log()
        teams.fly("a")
        teams.copy("a", "old")
        teams.copy("a", "b")
        teams.desk.kill(11)
        teams.fly("a", "--retire", 11, "--roll-call")
        teams.desk.apart = {10}
        teams.log(2)
        teams.fly("b", over=[2, 3])
        teams.fly("a", "--sortie", "1/2", over=[0, 10])
    return teams


def complete_in(said):
    return {hour for hour, one in enumerate(said["judged"]) if one.verdict == "complete"}


def assert_true_to(whole, said):
    assert values_in(said) <= values_in(whole) and said["rosters"] == whole["rosters"]
    assert complete_in(said) <= complete_in(whole)
    lost = [one for one in whole["readings"] if one not in said["readings"]]
    assert not {int(one.at_s // 3600) for one in lost} & complete_in(said)
    assert said["damage"] or said in (whole, whole | {"paused": None})  # a loss of readings ends a flight


@pytest.mark.parametrize("part", range(PARTS))
def test_a_lost_page_is_named_and_a_backup_makes_good_all_that_it_has(teams, tmp_path, part):
    whole, old, pages = teams.told("a"), teams.told("old"), teams.path("a").stat().st_size // PAGE_BYTES
    for page in range(part, pages, PARTS):
        (path := tmp_path / str(page) / "archive.sqlite").parent.mkdir()
        blank(shutil.copyfile(teams.path("a"), path), page)
        assert_true_to(whole, left := told(path))
        if page % 3:
            mend(path, teams.survey, lambda *_: None)
            assert told(path) | {"damage": 0} == left | {"damage": 0}
        merge_archives(path, [teams.path("old")], teams.survey)
        assert_true_to(whole, restored := told(path))
        assert values_in(restored) == values_in(left) | values_in(old)
        merge_archives(path, [teams.path("a")], teams.survey)
        assert told(path) == whole, f"page {page}"


def harmed(raw, old, page, how):
    start, end = page * PAGE_BYTES, (page + 1) * PAGE_BYTES
    new = {
        "a write was lost": old[start:end].ljust(PAGE_BYTES, b"\0"),
        "a write went astray": (raw * 2)[end : end + PAGE_BYTES],
        "a bit has flipped": raw[start : end - 3] + bytes([raw[end - 3] ^ 4]) + raw[end - 2 : end],
    }[how]
    return raw[:start] + new + raw[end:]


@pytest.mark.parametrize("how", ["a write was lost", "a write went astray", "a bit has flipped"])
def test_and_so_it_is_with_other_harm_to_a_page(teams, tmp_path, how):
    whole, raw, old = teams.told("a"), teams.path("a").read_bytes(), teams.path("old").read_bytes()
    for page in range(len(raw) // PAGE_BYTES):
        (path := tmp_path / str(page) / "archive.sqlite").parent.mkdir()
        path.write_bytes(harmed(raw, old, page, how))
        assert_true_to(whole, told(path))
        merge_archives(path, [teams.path("a")], teams.survey)
        assert told(path) == whole, f"page {page}"


def test_and_with_a_copy_that_is_cut_off_in_any_page(teams, tmp_path):
    whole, raw = teams.told("a"), teams.path("a").read_bytes()
    for page in range(len(raw) // PAGE_BYTES):
        (path := tmp_path / str(page) / "archive.sqlite").parent.mkdir()
        path.write_bytes(raw[: page * PAGE_BYTES + PAGE_BYTES // 2])
        if page < 2:  # so nothing says that it was an archive
            with pytest.raises(UserError, match="move it away and restore a backup"):
                told(path)
            continue
        if (left := told(path))["rosters"]:
            assert_true_to(whole, left)
        else:
            assert left["damage"] and not complete_in(left) and not left["readings"]
        merge_archives(path, [teams.path("a")], teams.survey)
        assert told(path) == whole, f"page {page}"


@pytest.mark.parametrize("has_a_log", [False, True])
@pytest.mark.parametrize("what", ["mend", "merge", "merge after damage"])
def test_a_kill_at_any_step_leaves_it_as_it_was_or_as_it_will_be(
    teams, tmp_path, monkeypatch, what, has_a_log
):
    def do():
        if what == "mend":
            mend(path, teams.survey, note)
        else:
            merge_archives(path, [teams.path("b")], teams.survey, note)
        return said()

    def said():
        return (all_of_it := told(path)) | {"damage": bool(all_of_it["damage"])}

    def note(*_):
        left.append(files_in(path.parent))

    def watched(call):
        return lambda *given: (note(), call(*given), note())[1]

    def put_back(files):
        shutil.rmtree(path.parent)
        path.parent.mkdir()
        for name, raw in files.items():
            path.with_name(name).write_bytes(raw)

    path, left = shutil.copytree(teams.path("a").parent, tmp_path / "drone") / "archive.sqlite", []
    page = page_of(path, "links")
    if has_a_log:
        with open_for_flight(path) as archive:
            with archive.saving():
                archive.note_mote(5, "behind", None)
            note()
        put_back(left.pop())
    if what != "merge":
        blank(path, page)
    before = said()
    with monkeypatch.context() as patch:
        for owner, name in (Path, "replace"), (os, "link"), (shutil, "copyfile"), (os, "fsync"):
            patch.setattr(owner, name, watched(getattr(owner, name)))
        after = do()
    states = [files for place, files in enumerate(left) if files not in left[:place]]
    assert len(states) >= 3
    for files in states:
        put_back(files)
        assert said() in (before, after) and do() == after
