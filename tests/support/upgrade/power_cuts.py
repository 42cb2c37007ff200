"""Cut the power at any step of an upgrade."""

import os
from pathlib import Path

import pytest

from frostline.device.folder import MoteFolder
from tests.support.upgrade.seasons import unpack


class PowerCut(BaseException):
    pass


class Power:
    """It lasts for so many writes."""

    def __init__(self, writes: int = -1) -> None:
        self.writes = writes

    def fails(self) -> bool:
        self.writes -= 1
        return self.writes == -1


def mote_of(name: str, mote: int, tmp_path: Path) -> MoteFolder:
    return MoteFolder(unpack(name, tmp_path) / "motes" / str(mote))


def cut_files(patch: pytest.MonkeyPatch, power: Power) -> None:
    """Before each sync, renaming and removal, and half way through each write of the flash."""

    def cutting(name: str):
        real = getattr(os, name)

        def call(*words, **keys):
            if not power.fails():
                return None if "sync" in name else real(*words, **keys)
            if name == "pwrite":
                real(words[0], words[1][: len(words[1]) // 2], words[2])
            raise PowerCut

        return call

    for name in "fsync", "fdatasync", "replace", "unlink", "pwrite":
        patch.setattr(os, name, cutting(name))
