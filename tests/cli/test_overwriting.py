"""`--overwrite` deletes nothing if the command is refused, and no file of the user's."""

import socket

import pytest

from frostline.errors import UserError
from frostline.record.run_folder import foreign_files
from frostline.testbed.process import machine
from tests.support.commands import frostline
from tests.support.small_mesh import contents
from tests.support.stub_motes import write_toy


@pytest.fixture
def toy(tmp_path):
    toy = write_toy(tmp_path, hours=1, flight=[{"at": 0.5}])
    frostline("sim", toy, "--out", tmp_path / "run")
    return toy


def assert_refused(toy, match, command, *options):
    before = contents(run := toy.parent / "run")
    with pytest.raises(UserError, match=match):
        frostline(command, toy, "--out", run, "--overwrite", *options)
    assert contents(run) == before


@pytest.mark.parametrize("command", ["sim", "run"])
def test_a_capture_that_is_there_costs_no_run(toy, command):
    assert_refused(toy, "already there", command, "--pcap", toy)


def test_nor_does_a_busy_port(toy):
    with socket.socket(type=socket.SOCK_DGRAM) as busy:
        busy.bind(("127.0.0.1", 0))
        assert_refused(toy, "--port", "run", "--port", busy.getsockname()[1])


def test_nor_do_too_few_descriptors(toy, monkeypatch):
    monkeypatch.setattr(machine.resource, "getrlimit", lambda _: (1, 1))
    assert_refused(toy, "open files", "run")


@pytest.mark.parametrize("name", ["flights/route.csv", "flights/0/notes.txt", "flash/7.bin.backup"])
def test_a_file_of_the_users_in_a_runs_folder_is_named_and_kept(toy, name):
    (mine := toy.parent / "run" / name).parent.mkdir(exist_ok=True)
    mine.write_text("mine")
    assert_refused(toy, name, "sim")


@pytest.mark.slow
def test_all_that_a_run_of_processes_writes_is_its_own(tmp_path):
    rollback = {"kind": "rollback", "at": 0.4, "until": 0.45, "to": 0.2, "motes": [0]}
    toy = write_toy(tmp_path, hours=0.6, flight=[{"at": 0.5}], fault=[rollback])
    frostline("run", toy, "--out", run := tmp_path / "run", "--hour-seconds", 1)
    assert list(run.glob("flash/*.at-*")) and not foreign_files(run)
