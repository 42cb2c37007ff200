"""`--overwrite`: taking a folder for a new run, in place of the run that is there."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import click

from frostline.errors import UserError, writing
from frostline.record.log import EVENTS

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
    from frostline.cli.drone_folder import delete_drone_folder
    from frostline.drone.whereabouts import DRONE_FOLDER
    from frostline.formats.survey_file import read_survey
    from frostline.record.run_folder import RUN_FILES, home_of

    if home_of(run).exists():
        raise UserError(f"{run} is a live mesh, which is never overwritten; choose another --out")
    if not overwrite:
        raise UserError(f"{run} already holds a run; choose another --out, or add --overwrite")
    survey = None
    with suppress(UserError):  # the run may have been cut short before it wrote that
        survey = read_survey(run / "survey.toml")
    if survey and survey.start_unix_s is not None:
        raise UserError(
            f"{run} holds a real survey's keys, which are never overwritten; choose another --out"
        )
    # Beside a new run, the drone's folder and the report would pass for its own.
    delete_drone_folder(run / DRONE_FOLDER, survey)
    for name in RUN_FILES:
        if (path := run / name).is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
