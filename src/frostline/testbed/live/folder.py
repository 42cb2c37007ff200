"""A live mesh's folder: a run's folder whose log is durable, and a checkpoint in its part `live`.

The log has the history. The checkpoint has only what is replaced as time goes on, and is no history.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Raw, Struct

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.formats.version import FORMAT, refuse_newer
from frostline.record.log import replace_durably
from frostline.record.run_folder import home_of, is_live

NO_METER = Raw(msgspec.msgpack.encode(None))
_ROUNDING_S = 1.0
_FAILURE_BYTES = 1_024


class Checkpoint(Struct):
    """It is saved whenever the clock is let run a little further."""

    hour_seconds: float
    now_s: float = 0.0
    horizon_s: float = 0.0  # no mote has seen a later time
    process: int | None = None  # the daemon, until it has finished the run's folder
    motes_up: int = 0
    dead: set[int] = set()
    lag_s: float = 0.0
    failure: str = ""
    meter: Raw = NO_METER  # with its open hour and its batteries. Only the daemon decodes it
    format: int = 0  # 0 in one from before they were numbered

    def catch_up_with(self, logged_s: float) -> None:
        """A backup of a running mesh may have a log that is newer than its checkpoint.

        Every hour's end is logged, so by that log no mote has got beyond the next.
        """
        if logged_s > self.horizon_s + _ROUNDING_S:
            self.now_s, self.horizon_s = logged_s, (logged_s // HOUR_S + 1) * HOUR_S + _ROUNDING_S
            self.meter = NO_METER


class _Numbered(Struct):
    """All that a later format must keep."""

    format: int = 0


def require_own(*folders: Path) -> None:
    """Whoever may write in a mesh's folder decides which files its daemon writes, and who takes commands."""
    for folder in folders:
        found = folder.stat()
        if found.st_uid != os.geteuid():
            raise UserError(f"{folder} is another user's; run this as its owner, or use a folder of your own")
        if found.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            raise UserError(f"others may write in {folder}; if you trust what is in it, `chmod 700` it")


def save_checkpoint(run: Path, checkpoint: Checkpoint) -> None:
    checkpoint.format = FORMAT
    replace_durably(home_of(run) / "checkpoint", msgspec.msgpack.encode(checkpoint))


def note_failure(run: Path, why: str) -> None:
    """It is written over the last one in place, so a full disk still takes it."""
    with (
        suppress(OSError),
        os.fdopen(os.open(home_of(run) / "failure", os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file,
    ):
        file.write(os.fsencode(why).ljust(_FAILURE_BYTES)[:_FAILURE_BYTES])


def noted_failure(run: Path) -> str:
    """Why the mesh stopped, if its checkpoint could not be saved to say so."""
    with suppress(OSError):
        return (home_of(run) / "failure").read_text(errors="replace").strip()
    return ""


def read_checkpoint(run: Path) -> Checkpoint:
    if not is_live(run):
        raise UserError(f"{run} holds no live mesh; `frostline up` starts one in a new folder")
    path = home_of(run) / "checkpoint"
    packed = path.read_bytes()
    try:
        refuse_newer(str(path), msgspec.msgpack.decode(packed, type=_Numbered).format)
        saved = msgspec.msgpack.decode(packed, type=Checkpoint)
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}); restore it, or start a new mesh") from error
    if not saved.format:  # its meter is a pickle, which could run any code, so the log must stand in for it
        saved.meter = NO_METER
    return saved
