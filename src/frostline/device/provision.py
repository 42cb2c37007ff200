"""Making a survey for real devices, and each of its motes' folders. This runs on the engineer's computer."""

import os
import secrets
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import TextIO

from frostline.device.clock import SurveyClock
from frostline.device.files import make_private_folder, open_locked, sync_folder, write_private
from frostline.device.first_image import first_image
from frostline.device.folder import MoteFolder
from frostline.device.radio import DRONE
from frostline.device.settings_file import MoteSettings, write_settings
from frostline.errors import UserError, writing
from frostline.formats.survey import Survey, ids_max
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.mote.protocols import with_shape
from frostline.mote.seal_bound import fewest_holders
from frostline.mote.settings import check_settings

SURVEY_FILE = "survey.toml"
PROVISIONED_FILE = "provisioned.txt"  # beside it: the id of each mote whose first image has been made

_KEY_BYTES = 32


def new_master_key() -> bytes:
    return secrets.token_bytes(_KEY_BYTES)


def create_survey(folder: Path, survey: Survey) -> Path:
    """Returns the survey's file."""
    path = folder / SURVEY_FILE
    if path.exists():
        raise UserError(f"{path} exists, and its motes cannot be read without its keys; use another folder")
    _check(survey)
    make_private_folder(folder)
    write_private(path, pack_survey(survey))
    return path


def _check(survey: Survey) -> None:
    if survey.deployed > DRONE:
        raise UserError(f"802.15.4's short addresses allow {DRONE:,} motes at most")
    check_settings(survey)
    # The testbed plays a survey that can never seal, but nobody means to deploy one.
    if survey.quorum > survey.deployed:
        raise UserError(
            f"the quorum is {survey.quorum:,}, which is more than the {survey.deployed:,} motes;"
            " lower --readings-per-hour, or give --quorum"
        )
    if fewest_holders(survey.deployed, 0, survey.holders) > survey.deployed:
        raise UserError(
            f"a seal takes {survey.holders} holders besides its source, and there are only"
            f" {survey.deployed} motes; lower --holders"
        )


def add_motes(path: Path, count: int) -> tuple[Survey, range]:
    """Take so many new ids, durably, in the survey's file. Return the survey as it then is, and the ids."""
    ledger = path.resolve().parent / PROVISIONED_FILE
    descriptor = open_locked(ledger, os.O_RDWR | os.O_CREAT, "another `frostline provision`")
    with writing(ledger), os.fdopen(descriptor) as file:
        survey = read_survey(path)
        # The survey's file may be an older copy, and no id may be given twice.
        first = max(survey.motes, max(_ids_in(file), default=0) + 1)
        if (left := min(ids_max(survey.deployed), DRONE) - first) < count:
            raise UserError(f"this survey has only {left:,} ids left; add fewer motes, or begin a new survey")
        survey = replace(survey, added=first + count - survey.deployed)
        write_private(path.resolve(), pack_survey(survey))
    return survey, range(first, first + count)


def _ids_in(file: TextIO) -> set[int]:
    return {int(word) for word in file.read().split() if word.isdecimal()}


def provision_motes(survey: Survey, survey_folder: Path, motes: Iterable[int], out: Path) -> list[int]:
    """Make a folder in `out` for each mote. Return those that get no first image, as they have had theirs."""
    clock = SurveyClock.of(survey)
    folders = {mote: MoteFolder(out / str(mote)) for mote in motes}
    for mote, folder in folders.items():
        if mote >= survey.motes:
            raise UserError(
                f"there is no mote {mote}; this survey's are 0 to {survey.motes - 1}, or use --add"
            )
        if folder.settings.exists():
            raise UserError(f"{folder.settings} exists; use another --out, or leave mote {mote} out")
    make_private_folder(out)
    had_image = _note_provisioned(survey_folder / PROVISIONED_FILE, folders)
    for mote, folder in folders.items():
        config = with_shape(survey.config_of(mote), survey.protocol)
        make_private_folder(folder.path)
        if mote not in had_image:
            write_private(folder.first_image, first_image(config))
        write_settings(folder.settings, MoteSettings(survey.name, survey.protocol, *clock, config))
    return sorted(had_image & folders.keys())


def _note_provisioned(path: Path, motes: Iterable[int]) -> set[int]:
    """Return those that were there before. It is durable before any image exists, so none is made twice."""
    descriptor = open_locked(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, "another `frostline provision`")
    with writing(path), os.fdopen(descriptor, "r+") as file:
        earlier = _ids_in(file)
        file.writelines(f"\n{mote}" for mote in motes if mote not in earlier)
        file.flush()
        os.fsync(file)
        sync_folder(path.parent)
    return earlier
