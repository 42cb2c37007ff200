"""Every file that a mote needs compiles with `mpy-cross` as it stands, and imports only what a board has."""

import subprocess

import pytest

from micro import sources

BYTECODE_BYTES_MAX = 150_000  # what an nRF52840 has room for beside MicroPython


@pytest.mark.parametrize("name", sources.rewritten())
def test_a_file_suits_a_board(name):
    assert sources.faults(name) == []


def test_a_file_that_is_gone_or_suits_a_board_leaves_the_waiting_list():
    needed = sources.needed()
    assert [
        name for name in sources.listed("waiting.txt") if name not in needed or not sources.faults(name)
    ] == []


def test_the_waiting_list_only_shrinks():
    def git(*arguments):
        return subprocess.check_output(["git", *arguments], cwd=sources.HERE, text=True).splitlines()

    waiting = set(sources.listed("waiting.txt"))
    for commit in git("log", "--format=%H", "--", "waiting.txt"):
        assert waiting - set(git("show", f"{commit}:./waiting.txt")) == set()


def test_what_a_board_can_import_fits_its_rom():
    total = sum(len(sources.bytecode(sources.PACKAGE / name)) for name in sources.importable())
    assert 0 < total <= BYTECODE_BYTES_MAX


@pytest.mark.parametrize(
    ("source", "fault"),
    [
        ("from typing import Final, NamedTuple", "a board has no typing.NamedTuple"),
        ("def late():\n    import enum", "a board has no enum"),
        ("from zlib import crc32", "a board has no zlib.crc32"),
        ("from frostline.formats.probe import Probe", "a board has no frostline.formats.probe.Probe"),
        ("both = [*range(2), 2]", "mpy-cross refuses it"),
    ],
)
def test_each_kind_of_fault_is_named(tmp_path, source, fault):
    (path := tmp_path / "new.py").write_text(source)
    (found,) = sources.faults(str(path))
    assert found.startswith(fault)
