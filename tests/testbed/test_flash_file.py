"""A mote process's flash, in a brown-out."""

import os
from pathlib import Path

import pytest

from frostline.testbed.process.flash_file import FileFlash, put_image
from frostline.testbed.process.shared_state import SharedState


class Killed(Exception):
    pass


def kill(*_: int) -> None:
    raise Killed


@pytest.mark.parametrize("operations", range(1, 7))
def test_a_brown_out_kills_the_process_in_the_operation_that_it_names(
    tmp_path: Path, monkeypatch, operations: int
) -> None:
    """A sync is one operation, and what the testbed writes out is none."""
    monkeypatch.setattr(os, "kill", kill)
    put_image(tmp_path / "flash", b"\xff" * 262_144)
    shared = SharedState.create(motes=1, top_rate=1)
    flash = FileFlash(tmp_path / "flash", shared, 0)
    shared.power_left[0] = operations
    for step in ([lambda: flash.program(0, b"\0"), flash.sync] * 3)[: operations - 1]:
        step()
        flash.write_out()
    with pytest.raises(Killed):
        flash.sync()
