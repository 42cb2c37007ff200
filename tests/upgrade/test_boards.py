"""Folders that release 0.5.0 had bound in each of its ways, and an archive in which it found two boards."""

import shutil

import pytest

from frostline.csv_files import rows_of
from frostline.device.eui64 import pack_eui64
from frostline.device.settings_file import format_of
from frostline.formats.version import FORMAT
from tests.support.boards import FIRST, SECOND, THIRD
from tests.support.commands import frostline
from tests.support.daemon_boots import boot, told
from tests.support.upgrade.seasons import unpack


@pytest.fixture
def home(tmp_path):
    return unpack("0.5.0-boards", tmp_path) / "folders"


def has_its_reading(made):
    assert made._status()["pending"] == 1


def give_new_settings(home, mote, *options):
    frostline("provision", home / "survey", "--motes", mote, "--again", "--out", home / "new", *options)
    shutil.copy(home / f"new/{mote}/mote.toml", home / f"motes/{mote}")


@pytest.mark.slow
@pytest.mark.parametrize("has_new_settings", [False, True])
@pytest.mark.parametrize(
    ("mote", "own", "others"),
    [(0, FIRST, [SECOND]), (1, SECOND, [FIRST, THIRD]), (2, None, [SECOND])],
    ids=["bound at its first start", "moved", "dismissed"],
)
def test_a_folder_that_was_bound_stays_so(home, mote, own, others, has_new_settings):
    folder = home / f"motes/{mote}"
    if has_new_settings:
        give_new_settings(home, mote)
    assert not any(boot(folder, other, has_its_reading) for other in others)
    if own:  # the drone may not have heard of a move
        assert boot(folder, own, has_its_reading, told(pack_eui64(FIRST)))


@pytest.mark.slow
@pytest.mark.parametrize("mote", [3, 4], ids=["it had no address", "it never started"])
def test_one_that_was_not_goes_on_as_a_bench_or_with_its_address(home, mote):
    folder, steps = home / f"motes/{mote}", [has_its_reading] * (mote == 3)
    assert boot(shutil.copytree(folder, home / "bench"), "", *steps, on="udp")
    assert not boot(folder, THIRD, *steps)
    (home / "radios.csv").write_text(f"mote,eui64\n{mote},{THIRD}\n")
    give_new_settings(home, mote, "--eui64s", home / "radios.csv")
    assert boot(folder, THIRD, *steps) and not boot(folder, SECOND)


def test_no_earlier_release_starts_on_a_folder_that_this_one_has_used(home):
    assert boot(home / "motes/3", "", on="udp") and format_of(home / "motes/3/mote.toml") == FORMAT


def test_the_time_in_which_it_found_two_boards_stays_silent(tmp_path):
    def first_silence(exports):
        rows = [row for row in rows_of(exports / "missing.csv") if row["mote"] == "0" and not row["until"]]
        return [(row["kind"], float(row["from"]) < 1.1) for row in rows]

    home = unpack("0.5.0-boards", tmp_path) / "clones"
    frostline("export", home / "drone/archive.sqlite", "--out", home / "now")
    assert first_silence(home / "now") == first_silence(home / "exports") == [("silent", True)]
