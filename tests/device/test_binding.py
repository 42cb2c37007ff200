"""An id has one board. A folder that is copied to another, at any moment, does not act as its mote."""

import random
import re
import shutil
import tarfile
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.device import binding, radio
from frostline.device.radio import RadioDown
from frostline.device.sensor import NotAccepted
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from tests.support.bench import SIX, Bench, wait_until
from tests.support.boards import FIRST, SECOND, THIRD, bind
from tests.support.commands import frostline
from tests.support.daemon_boots import MISSING, boot, plug_in, submit, trouble_of
from tests.support.sleeping_bench import SleepingBench
from tests.support.small_mesh import fail

EARLIER = Path(__file__).with_name("earlier")
LOCAL = "6a:01:02:03:04:05:06:07"


def provision(folder, table, *options, out="m"):
    if not (folder / "survey").exists():
        frostline("survey", "new", folder / "survey", *SIX)
    if table:
        (folder / "radios.csv").write_text(table)
        options += "--eui64s", folder / "radios.csv"
    return frostline("provision", folder / "survey", "--out", folder / out, *options).stdout


def mote_on(tmp_path, eui64, *options, out="m"):
    provision(tmp_path, eui64 and f"mote,eui64\n0,{eui64}\n", "--motes", 0, *options, out=out)
    return tmp_path / out / "0"


def copy_of(folder, name="copy"):
    return shutil.copytree(folder, folder.with_name(name), ignore=shutil.ignore_patterns("*.sock"))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_no_copy_acts_as_its_mote_whenever_it_was_made_and_whatever_befalls_it(tmp_path, seed):
    """Half of the folders are a bench's, which are provisioned with no address."""

    def take_copy(_=None):
        copies.append(copy_of(original, f"copy{len(copies)}"))

    def befall(folder):
        match rng.choice(["nothing", "wipe", "new settings", "first image", "lost files"]):
            case "wipe":
                (folder / "flash").unlink(missing_ok=True)
            case "new settings":
                shutil.copy(new / "mote.toml", folder)
            case "first image":
                shutil.copy(first_image, folder)
            case "lost files" if folder != original:
                for name in rng.sample(["bound.toml", "stamp", "stamp.txt"], 2):
                    (folder / name).unlink(missing_ok=True)

    rng, copies, on = random.Random(seed), [], ["wpan", "udp"][seed % 2]
    original, new = mote_on(tmp_path, FIRST * (on == "wpan")), mote_on(tmp_path, "", "--again", out="new")
    first_image = shutil.copy(original / "first-flash.img", tmp_path)
    for _ in range(2):
        take_copy()
        assert boot(original, FIRST, take_copy, on=on)
        befall(original)
    for copy in [*copies, copy_of(new, "again")]:
        for _ in range(3):
            assert not boot(copy, rng.choice([SECOND, LOCAL, *[MISSING] * (on == "wpan")]), on=on)
            befall(copy)
    assert boot(original, FIRST, on=on)


def test_a_folder_runs_on_its_own_board_after_a_start_on_another(tmp_path):
    folder, said = copy_of(mote_on(tmp_path, FIRST)), []
    assert not boot(folder, SECOND, lambda made: said.append(trouble_of(made)))
    assert f"bound to the radio {FIRST}, and this one is {SECOND}" in said[0] and "--add" in said[0]
    assert not boot(folder, "", on="udp") and boot(folder, FIRST)


@pytest.mark.slow
def test_a_benchs_folder_runs_on_no_device_until_it_is_given_an_address(tmp_path):
    assert "only for a bench: 0" in provision(tmp_path, "", "--motes", 0)
    folder, said = tmp_path / "m/0", []
    assert not boot(folder, FIRST, lambda made: said.append(trouble_of(made)))
    assert "--motes 0 --again --eui64s" in said[0] and f"0,{FIRST}" in said[0]
    shutil.copy(mote_on(tmp_path, FIRST, "--again", out="new") / "mote.toml", folder)
    assert boot(folder, FIRST) and not boot(folder, SECOND)


def test_a_run_with_no_address_does_not_make_a_copy_the_original(tmp_path):
    copy = copy_of(folder := mote_on(tmp_path, ""))
    assert boot(copy, "", on="udp") and not boot(copy, SECOND, on="udp")
    assert boot(folder.rename(tmp_path / "renamed"), FIRST, on="udp")


def test_the_table_may_come_from_a_spreadsheet_and_serves_for_added_motes(tmp_path):
    table = "EUI64;Mote\n00-12-4B-00-00-00-00-01;0\n00124b0000000002;6\n"
    assert "bench" not in provision(tmp_path, table, "--motes", 0) + provision(tmp_path, table, "--add", 1)
    assert boot(tmp_path / "m/0", FIRST) and boot(tmp_path / "m/6", SECOND)


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        (f"0,{FIRST}\n", "no row for mote 1"),
        (f"0,{FIRST}\n1,{FIRST}\n", "line 3: an earlier row"),
        (f"0,{FIRST}\n0,{SECOND}\n", "line 3: an earlier row"),
        (f"0,{FIRST}\n1,1.24E+13\n", "line 3: '1.24E+13' is no EUI-64"),
    ],
)
def test_a_bad_table_provisions_nothing(tmp_path, rows, cause):
    with pytest.raises(UserError, match=re.escape(cause)):
        provision(tmp_path, f"mote,eui64\n{rows}", "--motes", "0-1")
    assert not (tmp_path / "m").exists()


def test_an_id_is_not_provisioned_for_a_second_radio(tmp_path):
    mote_on(tmp_path, FIRST)
    with pytest.raises(UserError, match=r"never moves.*--add"):
        mote_on(tmp_path, SECOND, "--again", out="new")
    folder = mote_on(tmp_path, "", "--again", out="new")
    assert not boot(folder, SECOND) and boot(folder, FIRST)


@pytest.mark.slow
@pytest.mark.parametrize("from_a_backup", [False, True])
@pytest.mark.parametrize("named", ["", FIRST, SECOND])
def test_a_binding_outlasts_new_settings(tmp_path, from_a_backup, named):
    """A backup, like a survey of 0.4.0, has no record of the radios. Nor has a bench."""
    folder = mote_on(tmp_path, FIRST * from_a_backup)
    assert boot(folder, FIRST, on="udp")
    frostline("survey", "change", tmp_path / "survey", "-k", 12)
    if from_a_backup:
        (tmp_path / "survey/provisioned.txt").unlink()
    shutil.copy(mote_on(tmp_path, named, "--again", out="new") / "mote.toml", folder)
    assert not boot(folder, SECOND) and not boot(folder, "", on="udp") and boot(folder, FIRST)
    assert read_settings(folder / "mote.toml").config.readings_per_hour == 12


def test_a_disk_that_takes_no_settings_stops_no_mote(tmp_path, monkeypatch):
    folder = mote_on(tmp_path, FIRST)
    monkeypatch.setattr(binding, "write_settings", fail)
    assert boot(folder, FIRST) and not boot(folder, SECOND)


@pytest.mark.slow
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_a_mote_of_an_earlier_release_runs_once_it_is_given_its_address(tmp_path_factory, release):
    with tarfile.open(EARLIER / f"{release}{'-mote' * (release == '0.3.0')}.tar.gz") as kept:
        kept.extractall(site := tmp_path_factory.mktemp("up"), filter="tar")
    folder, pending = site / "motes/0", []
    before = read_settings(folder / "mote.toml")
    assert not boot(folder, FIRST, lambda made: pending.append(made._status()["pending"]))
    bind(folder, FIRST)
    assert boot(folder, FIRST, lambda made: pending.append(made._status()["pending"]))
    assert pending[0] == pending[1] and not boot(folder, SECOND)
    assert read_settings(folder / "mote.toml") == replace(before, eui64=FIRST)


@pytest.mark.slow
def test_a_mote_whose_radio_has_died_logs_through_restarts(tmp_path):
    folder = copy_of(mote_on(tmp_path, FIRST))  # as it gets to its device
    assert not boot(folder, MISSING), "a copy on another board would look the same"
    assert boot(folder, MISSING, plug_in(FIRST), plug_in(MISSING))
    assert boot(folder, MISSING) and boot(folder, MISSING) and not boot(copy_of(folder, "other"), MISSING)


@pytest.mark.slow
@pytest.mark.parametrize("found", [FIRST, SECOND])
@pytest.mark.parametrize("comes", ["while it runs", "after a restart"])
def test_a_disk_that_is_moved_to_a_board_with_no_radio_keeps_what_it_took(tmp_path, found, comes):
    """Nothing tells it from the mote with a dead radio, until it has one."""

    def log(made):
        taken.append(submit(made)["reading"])

    def has_them(made):
        assert [made._fate(one)["state"] for one in taken] == ["pending"] * len(taken)

    folder, taken = mote_on(tmp_path, FIRST), []
    assert boot(folder, FIRST, log) and boot(folder, MISSING, log)
    start = (MISSING, log, plug_in(found)) if comes == "while it runs" else (found,)
    assert boot(folder, *start, has_them) == boot(folder, MISSING, has_them) == (found == FIRST)


def test_a_radio_that_is_swapped_under_a_running_daemon_is_noticed(tmp_path):
    folder = mote_on(tmp_path, FIRST)
    assert not boot(folder, FIRST, plug_in(THIRD)) and boot(folder, THIRD, plug_in(FIRST))


def test_an_interface_of_another_kind_gives_no_address():
    with pytest.raises(RadioDown, match=r"lo is no 802\.15\.4 interface"):
        radio.eui64_of("wpan:lo")


def test_a_malformed_address_is_refused_before_anything_is_written(tmp_path):
    folder = Bench(tmp_path).folder(0)
    with pytest.raises(UserError, match="is no EUI-64"):
        boot(folder, "00:12", on="udp")
    assert not (folder / "flash").exists()


@pytest.mark.slow
def test_a_daemon_stops_acting_as_its_mote_when_its_coprocessor_is_another(tmp_path):
    def is_refused():
        return any("board: mote 2" in one for one in bench.sensor(2).status()["troubles"])

    with SleepingBench(tmp_path) as bench:
        bench.start(2)
        reading = bench.sensor(2).submit(b"on its own radio")
        bench.kill_radios()
        bench.start_radios("--batch", "2")
        wait_until(is_refused, "it has seen the other radio")
        with pytest.raises(NotAccepted, match="00:00:00:02:00:00:00:02"):
            bench.sensor(2).submit(b"on another")
        bench.kill(2)
        bench.start(2)
        assert is_refused() and bench.sensor(2).fate(reading) == "pending"
