"""`--overwrite`: taking a folder for a new run, in place of the run that is there.

Nothing is deleted while the new run may still be refused, and nothing that a run did not write.
"""

import fcntl
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.errors import UserError, writing
from frostline.record.log import EVENTS

if TYPE_CHECKING:
    from frostline.formats.survey import Survey

overwrite_option = click.option(
    "--overwrite",
    is_flag=True,
    help="Delete the run that is in RUN, finished or not, with its report and its drone's folder.",
)


@contextmanager
def claimed(run: Path, overwrite: bool) -> Iterator[Callable[[], None]]:
    """Hold the folder while a run is played, since only that tells it from one that was interrupted.

    What it yields deletes the earlier run.
    """
    with writing(run):
        run.mkdir(parents=True, exist_ok=True)
    folder = os.open(run, os.O_RDONLY)
    try:
        try:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise UserError(f"{run} already holds a run that is going on; choose another --out") from error
        if (run / EVENTS).exists():  # without a log it is no run's, and its survey.toml may hold a real key
            survey = _require_replaceable(run, overwrite)
            yield lambda: _delete(run, survey)
        else:
            yield lambda: None
    finally:
        os.close(folder)


def _require_replaceable(run: Path, overwrite: bool) -> "Survey | None":
    from frostline.formats.survey_file import read_survey
    from frostline.record.run_folder import foreign_files, home_of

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
    if foreign := foreign_files(run):
        raise UserError(f"{foreign[0]} is not the run's, but its folder must go; move it elsewhere")
    return survey


def _delete(run: Path, survey: "Survey | None") -> None:
    from frostline.cli.drone_folder import delete_drone_folder
    from frostline.drone.whereabouts import DRONE_FOLDER
    from frostline.record.run_folder import RUN_FILES

    # Beside a new run, the drone's folder and the report would pass for its own.
    delete_drone_folder(run / DRONE_FOLDER, survey)
    for name in RUN_FILES:
        if (path := run / name).is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
