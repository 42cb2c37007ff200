"""Users who submit files for one mote learn of each other's rows, from two lists."""

import os
import random
import stat

import pytest

from frostline.device.sensor import NoDaemon, Sensor
from frostline.inputs.loggers.shared_rows import FOLDER, Added, SharedRows
from frostline.inputs.loggers.taken import Taken
from tests.support.sites.camp import ONE, table

pytestmark = pytest.mark.slow

KEEP_LAST = ONE + '[[borehole.correction]]\nname = "wrong file"\nkeep = "last"\n'


@pytest.fixture
def give(camp, monkeypatch):
    def give(user, rows, *options):
        monkeypatch.setenv("XDG_STATE_HOME", str(camp.folder / f"user-{user}"))
        return camp.submit(0, table("0", rows), *options, hour=80)

    camp.site.write_text(KEEP_LAST)
    return give


def surface(camp):
    camp.fly(81)
    return {hour: row[0] for hour, row in camp.series().items() if row[0] is not None}


def test_a_grown_file_is_told_that_another_user_has_replaced_its_rows(camp, give):
    give(0, {0: -1.5})
    give(1, {0: -7.5})
    done = give(0, grown := {0: -1.5, 1: -1.5})
    assert "--again" in done.stderr and "took every row of logger.csv but 1" in done.stdout
    give(0, grown, "--again")
    assert surface(camp) == grown


@pytest.mark.parametrize("seed", range(10))
def test_several_users_get_what_one_would_whatever_their_clock_does(camp, give, monkeypatch, seed):
    rng, last, given = random.Random(seed), {}, []
    monkeypatch.setattr("time.time_ns", lambda: rng.randrange(1 << 60))
    files = [dict.fromkeys(rng.sample(range(6), 4), value) for value in range(3)]
    for _ in range(12):
        rows, is_again = rng.choice(files), rng.random() < 0.3
        done = give(rng.randrange(3), rows, *["--again"] * is_again)
        is_refused = rows in given and not is_again and not rows.items() <= last.items()
        assert ("are not taken again" in done.stderr) == is_refused
        last |= {} if is_refused else rows
        given.append(rows)
    assert surface(camp) == last


def test_users_who_each_have_a_copy_of_the_site_file_learn_of_each_others_rows(camp, give):
    give(0, {0: -1.5})
    (copy := camp.folder / "copy/site.toml").parent.mkdir()
    copy.write_text(KEEP_LAST)
    first, camp.site = camp.site, copy
    give(1, {0: -7.5})
    camp.site = first
    assert "are not taken again" in give(0, {0: -1.5, 1: -1.5}).stderr


def test_a_list_that_was_lost_does_not_undo_what_a_user_knows(camp, give):
    give(0, {0: -1.5})
    give(0, {0: -7.5})
    (camp.folder / "rows-0.txt").unlink()
    assert "are not taken again" in give(0, {0: -1.5, 1: -1.5}).stderr


def test_another_copy_of_the_site_file_does_not_undo_what_a_user_knows(camp, give):
    give(0, {0: -1.5})
    first, camp.site = camp.site, camp.folder / "copy/site.toml"
    camp.site.parent.mkdir()
    camp.site.write_text(KEEP_LAST)
    give(0, {0: -7.5})
    camp.site = first
    assert "are not taken again" in give(0, {0: -1.5, 1: -1.5}).stderr


def test_a_rival_that_a_wiped_mote_has_forgotten_is_still_named(give, monkeypatch, camp):
    give(0, {0: -1.5}, "--wait")
    give(0, {0: -1.5})
    give(1, {0: -7.5})
    rival = camp.taken[-1].reading
    monkeypatch.setattr(Sensor, "wait", lambda _, reading, *__: "unknown" if reading == rival else "sealed")
    assert "are not taken again" in give(0, {0: -1.5, 1: -1.5}).stderr


def test_a_user_is_told_if_the_list_cannot_be_written_and_the_rows_go_in(camp, give):
    (camp.folder / "rows-0.txt").mkdir()
    assert "If other users submit" in give(0, {0: -1.5}).stderr
    assert surface(camp) == {0: -1.5}


def test_a_user_who_cannot_write_the_list_is_told_and_the_rows_go_in(camp, give):
    camp.site.with_name(FOLDER).write_text("a file is in the folder's way")
    assert "If other users submit" in give(0, {0: -1.5}).stderr
    assert surface(camp) == {0: -1.5}


@pytest.mark.parametrize("mode", [0o700, 0o775])
def test_the_list_has_the_permissions_of_the_site_files_folder(camp, give, mode):
    camp.folder.chmod(mode)
    before = os.umask(0o027)
    try:
        give(0, {0: -1.5})
    finally:
        os.umask(before)
    [path] = camp.site.with_name(FOLDER).iterdir()
    assert [stat.S_IMODE(one.stat().st_mode) for one in (path.parent, path)] == [mode, mode & 0o666]


def test_another_users_rows_are_known_after_the_motes_disk_has_been_restored(camp, give):
    give(0, {0: -1.5})
    backup = (camp.folder / "rows-0.txt").read_bytes()
    give(1, {0: -7.5})
    (camp.folder / "rows-0.txt").write_bytes(backup)
    assert "are not taken again" in give(0, {0: -1.5, 1: -1.5}).stderr


def test_a_row_that_the_daemon_missed_is_listed_once_it_is_back(camp, monkeypatch):
    def be_down(*_):
        raise NoDaemon("down")

    shared, row = SharedRows(Sensor("0"), 1), Added("digest", "0-1", "slot", "values", 1)
    with monkeypatch.context() as patch:
        patch.setattr(Sensor, "_ask", be_down)
        shared.add(row)
    assert shared.news() == [row] == SharedRows(Sensor("0"), 1).news()


def test_a_follower_learns_of_a_mending_while_it_runs_and_past_a_torn_line(camp):
    shared = [SharedRows(Sensor("0"), 1) for _ in range(2)]
    follower, mender = (Taken(None, [one]) for one in shared)
    follower.slot_of = mender.slot_of = lambda payload: ("slot", payload.decode())
    follower.add(b"spike", "0-1")
    with (camp.folder / "rows-0.txt").open("a") as file:
        file.write("\ntorn 0-2 slot other 7f")
    mender.add(b"right", "0-3")
    follower.check([b"spike"], lambda reading: "unknown" if reading == "0-1" else "sealed")
    assert not follower.get(b"spike") and follower.is_replaced(b"spike")
