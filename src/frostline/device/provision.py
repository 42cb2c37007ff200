"""Making a survey for real devices, and each of its motes' folders. This runs on the engineer's computer.

The survey's *ledger* is its record of which mote ids have been given out. An *EUI-64* is a radio's hardware
address.
"""

import secrets
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from frostline.atomic_write import atomic_writes, sync
from frostline.device.clock import SurveyClock
from frostline.device.files import make_private_folder, sync_folder, write_private
from frostline.device.first_image import first_image
from frostline.device.folder import MoteFolder
from frostline.device.ledger import Ledger, sole_provisioner
from frostline.device.radio import DRONE
from frostline.device.settings_file import MoteSettings, write_settings
from frostline.device.stamp import stamp
from frostline.errors import UserError, writing
from frostline.formats.survey import Survey, ids_max
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.mote.protocols import with_shape
from frostline.mote.seal_bound import fewest_holders
from frostline.mote.settings import check_settings
from frostline.upgrade.shape import config_in

SURVEY_FILE = "survey.toml"

_KEY_BYTES = 32
_NOT_ORIGINAL = "is missing, is a copy or is another survey's"


def new_master_key() -> bytes:
    return secrets.token_bytes(_KEY_BYTES)


def create_survey(folder: Path, survey: Survey, beside: Mapping[str, bytes]) -> Path:
    """Write a new survey's folder, and return its file. `beside` has the other files that it keeps, by name.

    The survey's file gets its name last, so after any failure the same command can be run again.
    """
    path = folder / SURVEY_FILE
    _refuse_to_replace(path)
    _check(survey)
    _refuse_others(folder, beside)
    with writing(folder):
        make_private_folder(folder)
        sync_folder(folder.resolve().parent)
    with sole_provisioner(folder):
        _refuse_to_replace(path)  # another `survey new` may have come and gone
        _refuse_others(folder, beside)
        new = [name for name in beside if not (folder / name).exists()]
        try:
            _write_survey(path, survey, beside)
        finally:
            for name in () if path.exists() else new:  # or a later survey there would take them for its own
                (folder / name).unlink(missing_ok=True)
    return path


def _write_survey(path: Path, survey: Survey, beside: Mapping[str, bytes]) -> None:
    folder = path.parent
    with writing(folder), atomic_writes() as draft:
        for name, contents in beside.items():
            if not (kept := folder / name).exists():
                (kept := draft(kept)).write_bytes(contents)
            sync(kept)
    ledger = Ledger(folder, survey)
    if ledger.motes:  # an earlier survey's, with no mark to show it
        ledger.set_aside()
    ledger.is_original = True
    ledger.write(())
    write_private(path, pack_survey(survey))


def _refuse_to_replace(path: Path) -> None:
    if path.exists() or path.is_symlink():  # a link may lead to a card that is out
        raise UserError(f"{path} exists, and its motes cannot be read without its keys; use another folder")


def _refuse_others(folder: Path, beside: Mapping[str, bytes]) -> None:
    for name, contents in beside.items():
        if (kept := folder / name).exists() and kept.read_bytes() != contents:
            raise UserError(f"{kept} is where the survey keeps its own copy; rename the one there")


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


class Provisioned(NamedTuple):
    """What one `frostline provision` has made."""

    motes: Sequence[int]
    without_image: list[int]  # since they have had theirs, or may have
    is_from_a_copy: bool
    unbound: list[int]  # whose settings name no radio


def provision_motes(
    path: Path,
    motes: Sequence[int] | None,
    out: Path,
    again: bool = False,
    eui64s: Mapping[int, str] | None = None,
    met: Collection[int] = (),
) -> Provisioned:
    """Make a folder in `out` for each of these motes, or for all that are deployed.

    - `again` is the operator's assurance that no other device will ever run under one of these ids. With it,
      "all" includes the motes that were added later.
    - `eui64s` are the addresses of the motes' radios, to which their ids are bound. An id that is bound
      already keeps its radio.
    - `met` are the ids that the drone has met. They count as given out, even if the ledger was rolled back.
    """
    with sole_provisioner(home := path.resolve().parent):
        survey = read_survey(path)
        ledger = Ledger(home, survey)
        if motes is None and again and survey.added:
            if not ledger.is_original:
                raise UserError(f"{ledger.path} {_NOT_ORIGINAL}, so name the added motes too, with --motes")
            motes = [one for one in range(survey.motes) if one < survey.deployed or one in ledger.motes]
        motes = range(survey.deployed) if motes is None else motes
        if unknown := [mote for mote in motes if mote >= survey.motes]:
            raise UserError(
                f"there is no mote {unknown[0]}; this survey's are 0 to {survey.motes - 1}, or use --add"
            )
        # An added id was given when it was added, if not from this folder.
        new = set(range(survey.deployed)).intersection(motes) - ledger.motes if ledger.is_original else set()
        new.difference_update(met)
        given = sorted(set(motes) - new)
        _check_folders(survey, motes, out, eui64s)
        if given and not again:
            why = "was" if ledger.is_original else "may have been"
            doubt = "" if ledger.is_original else f"{ledger.path} {_NOT_ORIGINAL}, so "
            raise UserError(
                f"{doubt}mote {given[0]} {why} provisioned before. Two devices under one id make false seals;"
                " give a new board a new id with --add, or give --again if no other will ever run under it"
            )
        radios = {mote: eui64s[mote] for mote in motes if eui64s and eui64s[mote] != ledger.eui64s.get(mote)}
        _refuse_moves(ledger, radios)
        ledger.eui64s |= radios
        try:
            with writing(out), atomic_writes() as draft:
                _draft_folders(survey, motes, new, out, draft, ledger.eui64s)
                if new or radios:
                    ledger.write(ledger.motes | new)
        except (UserError, KeyboardInterrupt):
            with suppress(UserError, OSError):
                _take_back(Ledger(home, survey), new, out)
            raise
        _finish_folders(motes, new, out)
    return Provisioned(motes, given, not ledger.is_original, _unbound(ledger, motes))


def _refuse_moves(ledger: Ledger, eui64s: Mapping[int, str]) -> None:
    if moved := eui64s.keys() & ledger.eui64s.keys():
        mote = min(moved)
        raise UserError(
            f"mote {mote} is bound to the radio {ledger.eui64s[mote]}, and an id never moves to another;"
            " give the new board a new id with --add, and retire this one"
        )


def _unbound(ledger: Ledger, motes: Sequence[int]) -> list[int]:
    return [mote for mote in motes if mote not in ledger.eui64s]


def _take_back(ledger: Ledger, new: set[int], out: Path) -> None:
    """After a failure, remove from the ledger the new ids whose settings file was never put in place."""
    unmade = {mote for mote in new & ledger.motes if not MoteFolder(out / str(mote)).settings.exists()}
    if unmade and ledger.is_original:
        ledger.write(ledger.motes - unmade)


def add_motes(
    path: Path, count: int, out: Path, first: int | None = None, eui64s: Mapping[int, str] | None = None
) -> Provisioned:
    """Add `count` new ids to the survey's file, and make their folders.

    With `first`, the ids begin there, on the operator's assurance that none from there on has been given out.
    """
    path = path.resolve()
    with sole_provisioner(path.parent):
        survey = read_survey(path)
        ledger = Ledger(path.parent, survey)
        motes = _new_ids(survey, ledger, count, first)
        survey = replace(survey, added=motes.stop - survey.deployed)
        _check_folders(survey, motes, out, eui64s)
        ledger.eui64s |= {mote: eui64s[mote] for mote in motes if eui64s}
        with writing(out), atomic_writes() as draft:
            write_private(draft(path), pack_survey(survey))
            _draft_folders(survey, motes, motes, out, draft, ledger.eui64s)
            ledger.write(ledger.motes.union(motes) if ledger.is_original else range(motes.stop))
        sync_folder(path.parent)
        _finish_folders(motes, motes, out)
    return Provisioned(motes, [], not ledger.is_original, _unbound(ledger, motes))


def _new_ids(survey: Survey, ledger: Ledger, count: int, first: int | None) -> range:
    least = max(survey.motes, max(ledger.motes, default=0) + 1)  # the survey's file may be an older copy
    if first is None and not ledger.is_original:
        raise UserError(
            f"{ledger.path} {_NOT_ORIGINAL}, so ids from {least} on may have been given already; add"
            " motes in the survey's own folder or, if that is lost, give a --first-id above every mote's"
        )
    if first is not None and first < least:
        raise UserError(f"ids below {least} have been given; make --first-id {least} or more")
    first = first or least
    if (left := min(ids_max(survey.deployed), DRONE) - first) < count:
        raise UserError(
            f"this survey has only {max(left, 0):,} ids left; add fewer motes, or begin a new survey"
        )
    return range(first, first + count)


def _check_folders(survey: Survey, motes: Sequence[int], out: Path, eui64s: Mapping[int, str] | None) -> None:
    """Raise `UserError` for what no option can override: a folder that exists, or a mote with no
    EUI-64 row.
    """
    SurveyClock.of(survey)
    for mote in motes:
        if (settings := MoteFolder(out / str(mote)).settings).exists():
            raise UserError(f"{settings} exists; use another --out, or leave mote {mote} out")
        if eui64s is not None and mote not in eui64s:
            raise UserError(f"--eui64s has no row for mote {mote}; add one")


def _draft_folders(
    survey: Survey,
    motes: Sequence[int],
    new: Collection[int],
    out: Path,
    draft: Callable[[Path], Path],
    eui64s: Mapping[int, str],
) -> None:
    """Write each mote's settings, and the first flash image of each `new` mote, under temporary names.

    The ledger is updated after this, and only then do the files get their names. So a full disk leaves the
    ledger as it was, and a power cut leaves no image that the ledger lacks.
    """
    clock = SurveyClock.of(survey)
    make_private_folder(out)
    for mote in motes:
        folder = MoteFolder(out / str(mote))
        config = with_shape(config_in(survey, mote))
        make_private_folder(folder.path)
        if mote in new:
            write_private(draft(folder.first_image), first_image(config))
        eui64 = eui64s.get(mote, "")
        settings = MoteSettings(survey.name, survey.protocol, *clock, config, survey.depths_m, eui64)
        write_settings(draft(folder.settings), settings)


def _finish_folders(motes: Sequence[int], new: Collection[int], out: Path) -> None:
    """Mark each `new` mote's folder as the original (stamp.py), and sync all the folders to the disk.

    Only the first folder of an id is marked, so that no two can pass for the original.
    """
    for mote in motes:
        if mote in new:
            stamp(MoteFolder(out / str(mote)))
        sync_folder(out / str(mote))
    sync_folder(out)
