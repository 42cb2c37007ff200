"""New settings, as after `survey change`, leave each id bound to its radio."""

import shutil
from dataclasses import replace
from itertools import product

import pytest

from frostline.device.eui64 import pack_eui64
from frostline.device.settings_file import read_settings, write_settings
from frostline.errors import UserError
from tests.device.test_other_boards import is_dismissed, started
from tests.support.bench import SIX
from tests.support.commands import frostline

LOCAL = [f"02:00:00:00:00:00:00:0{number}" for number in (1, 2, 3)]
MAKERS = [f"00:12:4b:00:00:00:00:0{number}" for number in (1, 2, 3)]


def provision(home, out, eui64, *options):
    if not (home / "survey").exists():
        frostline("survey", "new", home / "survey", *SIX)
    if eui64:
        (home / "radios.csv").write_text(f"mote,eui64\n0,{eui64}\n")
        options += "--eui64s", home / "radios.csv"
    frostline("provision", home / "survey", "--motes", 0, "--out", home / out, *options)
    return home / out / "0"


def new_settings(home, eui64="", is_from_a_backup=False):
    """A backup, like a survey of 0.4.0, has no record of the radios."""
    frostline("survey", "change", home / "survey", "-k", 12)
    if is_from_a_backup:
        (home / "survey/provisioned.txt").unlink()
    return provision(home, "new", eui64, "--again") / "mote.toml"


def assert_runs_only_on(folder, own, radios):
    for other in {*radios, ""} - {own}:
        with pytest.raises(UserError, match="another board"):
            started(folder, other)
    assert started(folder, own).answer_drone(b"") == b"\0" + pack_eui64(own)


@pytest.mark.parametrize("radios", [LOCAL, MAKERS], ids=["local", "makers"])
@pytest.mark.parametrize(("has_moved", "has_table", "is_from_a_backup"), [*product([False, True], repeat=3)])
def test_a_binding_outlasts_new_settings(tmp_path, radios, has_moved, has_table, is_from_a_backup):
    folder, own = provision(tmp_path, "motes", radios[0]), radios[has_moved]
    assert not is_dismissed(started(folder, own, own if has_moved else None), radios[0])
    shutil.copy(new_settings(tmp_path, radios[0] * has_table, is_from_a_backup), folder)
    assert_runs_only_on(folder, own, radios)
    assert not any(is_dismissed(started(folder, own), known) for known in (radios[0], own))
    assert read_settings(folder / "mote.toml").config.readings_per_hour == 12


def test_so_does_one_that_the_daemon_made(tmp_path):
    started(folder := provision(tmp_path, "motes", ""), MAKERS[0])
    shutil.copy(new_settings(tmp_path), folder)
    assert_runs_only_on(folder, MAKERS[0], MAKERS)


def test_a_new_folder_is_bound_as_the_first_was(tmp_path):
    provision(tmp_path, "motes", LOCAL[0])
    assert_runs_only_on(new_settings(tmp_path).parent, LOCAL[0], LOCAL)


def test_settings_for_a_new_radio_replace_the_binding(tmp_path):
    started(folder := provision(tmp_path, "motes", LOCAL[0]), LOCAL[0])
    shutil.copy(new_settings(tmp_path, LOCAL[1]), folder)
    assert_runs_only_on(folder, LOCAL[1], LOCAL)


@pytest.mark.parametrize("survey", ["survey", "copy"])
def test_a_radio_that_was_corrected_from_a_copy_does_not_come_back(tmp_path, survey):
    folder = provision(tmp_path, "motes", LOCAL[0])
    shutil.copytree(tmp_path / "survey", tmp_path / "copy")
    (tmp_path / "radios.csv").write_text(f"mote,eui64\n0,{LOCAL[1]}\n")
    for home, out, table in ("copy", "mended", ("--eui64s", tmp_path / "radios.csv")), (survey, "new", ()):
        frostline("provision", tmp_path / home, "--motes", 0, "--again", "--out", tmp_path / out, *table)
        shutil.copy(tmp_path / out / "0/mote.toml", folder)
        assert_runs_only_on(folder, LOCAL[1], LOCAL)


def test_new_settings_do_not_undo_a_dismissal(tmp_path):
    folder = provision(tmp_path, "motes", "")
    assert is_dismissed(started(folder, MAKERS[1]), MAKERS[0])
    shutil.copy(new_settings(tmp_path), folder)
    assert_runs_only_on(folder, MAKERS[0], MAKERS)


def test_a_binding_that_only_the_drone_remembers_is_made_again(tmp_path):
    started(folder := provision(tmp_path, "motes", LOCAL[0]), LOCAL[0])
    shutil.copy(new_settings(tmp_path, is_from_a_backup=True), folder)
    (folder / "bound.toml").write_text("damaged")
    assert not is_dismissed(started(folder, LOCAL[0]), LOCAL[0])
    assert_runs_only_on(folder, LOCAL[0], LOCAL)


@pytest.mark.parametrize("owes_drone", [False, True])
def test_a_mote_that_was_dismissed_on_its_own_radio_needs_only_a_restart(tmp_path, owes_drone):
    path = provision(tmp_path, "motes", "") / "mote.toml"
    write_settings(path, replace(read_settings(path), eui64=LOCAL[0], owes_drone=owes_drone))
    binding = started(path.parent, LOCAL[0])
    assert not binding.trouble and not is_dismissed(binding, LOCAL[0])
