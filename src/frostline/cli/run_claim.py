"""`--overwrite`: taking a folder for a new run, in place of the run that is there."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from frostline.errors import UserError, writing
from frostline.record.log import EVENTS

# What other commands leave in a run's folder. Beside a new run they would pass for its own.
_MADE_FROM_A_RUN = "report.html", "drone"

overwrite_option = click.option(
    "--overwrite",
    is_flag=True,
    help="Delete the run that is in RUN, finished or not, with its report and its drone's folder.",
)


@contextmanager
def claimed(run: Path, overwrite: bool) -> Iterator[None]:
    """Hold the folder while a run is played, since only that tells it from one that was interrupted."""
    with writing(run):
        run.mkdir(parents=True, exist_ok=True)
    folder = os.open(run, os.O_RDONLY)
    try:
        try:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"{run} already holds a run that is going on; choose another --out") from error
        if (run / EVENTS).exists():  # without a log it is no run's, and its survey.toml may hold a real key
            _make_way(run, overwrite)
        yield
    finally:
        os.close(folder)


def _make_way(run: Path, overwrite: bool) -> None:
    """Files that are not the run's stay."""
    from frostline.record.run_folder import RUN_FILES
    from frostline.testbed.live.folder import home_of

    if home_of(run).exists():
        raise UserError(f"{run} is a live mesh, which is never overwritten; choose another --out")
    if not overwrite:
        raise UserError(f"{run} already holds a run; choose another --out, or add --overwrite")
    for name in (*_MADE_FROM_A_RUN, *RUN_FILES):
        if (path := run / name).is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
