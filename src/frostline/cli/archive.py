"""`frostline archive`: checking all of a drone's archive, and merging others into it."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import click

from frostline.cli.decode import INCOMPLETE
from frostline.cli.options import json_option, print_result
from frostline.cli.progress import counting_bar
from frostline.drone.archive import ARCHIVE, Archive, open_archive
from frostline.drone.archive.checking import check_archive
from frostline.drone.archive.file import awaits_upgrade, log_lines, mend, sole_flight
from frostline.drone.archive.images import LOG, beside, is_blank
from frostline.drone.archive.log_damage import log_faults
from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.office_repair import is_office_file
from frostline.drone.coverage import id_ranges, name_spans
from frostline.drone.merging.merge import Merged, merge_archives
from frostline.drone.whereabouts import (
    archive_at,
    folder_to_merge_into,
    note_merge,
    survey_at,
    survey_file_at,
)
from frostline.errors import UserError, writing
from frostline.formats.dates import Calendar
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.office.backups import (
    check_office_file,
    mend_office_file,
    merge_office_files,
    office_files_beside,
)
from frostline.office.credentials import FOLDER, sole_office
from frostline.office.store import begin_archive

_STILL_DAMAGED = (
    "DAMAGED: one of these archives was found damaged, and no other makes that good; merge a backup too, or"
    " fly at once"
)


@click.group()
def archive() -> None:
    """Check a drone's archive, or merge another team's or a backup into it.

    \b
    Examples:
      frostline archive check glacier
      frostline archive merge glacier backups/after-flight-1.sqlite
    """


@archive.command()
@click.argument("given", type=Path, metavar="RUN|SURVEY|ARCHIVE")
@click.option("--mend", "is_mended", is_flag=True, help="Repair the file, or take over an earlier release's.")
@json_option
def check(given: Path, is_mended: bool, as_json: bool) -> None:
    """Check all of an archive, where other commands check only what they read.

    Given a survey or a run, it also checks each reading by its source's MAC. Exits 1 if it finds damage.

    \b
    Example:
      frostline archive check glacier
    """
    path, survey = archive_at(given), survey_at(given)
    if is_office_file(path):
        checked = check_office_file(path, None, None)
        lines = [
            f"{path}: {checked.readings:,} readings",
            *(checked.faults or ["it is whole, by its checksums"]),
        ]
        facts = {"readings": checked.readings, "damage": checked.faults, "is_whole": not checked.faults}
        print_result(facts, lines, as_json)
        sys.exit(INCOMPLETE if checked.faults else 0)
    repair = ""
    if is_mended and survey and office_file_of(path).exists():
        repair = mend_office_file(office_file_of(path), survey)
    with counting_bar("checking", "motes") as progress:
        if is_mended and path.is_file() and not is_blank(path, beside(path.resolve(), LOG)):
            with sole_flight(path):
                mend(path.resolve(), survey, progress)
        with open_archive(path, survey=survey, progress=progress) as opened, opened.snapshot():
            if survey:
                opened.require_of(survey)
            found, damage = check_archive(opened, survey, progress), opened.damage()
            gaps = list(_gap_lines(opened))
            offices = {
                one: check_office_file(one, survey, opened) for one in office_files_beside(path, survey)
            }
    damage += log_faults(path)
    damage += [fault for one in offices.values() for fault in one.faults]
    faults = list(damage)
    if found.forged:
        faults.append(
            f"FORGED: {len(found.forged):,} readings, such as {found.forged[0]}, are not as their sources"
            " signed them, though the checksums hold; use a backup in this archive's place"
        )
    if not found.is_index_true:
        faults.append(f"WRONG INDEX: make it again with `frostline archive merge SURVEY {path}`")
    how = "by its checksums and its sources' MACs" if survey else "by its checksums"
    counts = f"{found.flights:,} flights, {found.readings:,} readings and {found.reports:,} health reports"
    lines = [f"{path}: {counts}", *(faults or [f"it is whole, {how}"]), *gaps, *log_lines(path)]
    lines += [f"{file}: {one.readings:,} readings" for file, one in offices.items()] + [repair] * bool(repair)
    if awaits_upgrade(path):
        lines.append(
            "it is of an earlier release, and may read slowly until a flight or --mend takes it over"
        )
    print_result({**found._asdict(), "damage": damage, "is_whole": not faults}, lines, as_json)
    if faults:
        sys.exit(INCOMPLETE)


@archive.command()
@click.argument("given", type=Path, metavar="SURVEY|RUN")
@click.argument("others", type=archive_at, nargs=-1, required=True, metavar="ARCHIVE...")
@click.option("--out", type=Path, metavar="DIR", help="The drone's folder.  [default: the survey's own]")
@json_option
def merge(given: Path, others: tuple[Path, ...], out: Path | None, as_json: bool) -> None:
    """Add to a survey's archive all that others hold: another team's, or a backup's.

    Any order gives the same archive, and the others are only read. Exits 1 if their orders to the mesh
    conflict, and names the flight that settles that. An office's file is merged too, if it is named or lies
    beside one of the others.

    \b
    Examples:
      frostline archive merge glacier /media/card/drone
      frostline archive merge glacier backups/after-flight-1.sqlite
    """
    if not (survey_file := survey_file_at(given)):
        raise UserError(f"{given} has no survey.toml; name the survey first, and then the other archives")
    survey = read_survey(survey_file)
    offices = [one.resolve() for one in others if is_office_file(one)]
    others = tuple(one for one in others if one.resolve() not in offices)
    folder = out or folder_to_merge_into(survey_file.parent, survey, others)
    for other in others:
        if not other.is_file():
            raise UserError(f"{other}: there is no such archive")
    if out and _would_leave_the_office(survey_file, out, others):
        click.get_current_context().with_resource(sole_office(survey_file.parent))
    with writing(folder):
        folder.mkdir(parents=True, exist_ok=True)
    with counting_bar("merging", "motes") as progress:
        if not others:
            begin_archive(folder / ARCHIVE, survey)
        merged = merge_archives(folder / ARCHIVE, others, survey, progress)
    of_offices = list(_merge_offices(folder / ARCHIVE, others, offices, survey_file.parent, survey))
    own = note_merge(survey_file.parent, survey, folder, others)
    with open_archive(folder / ARCHIVE) as opened:
        damage = opened.damage() or [_STILL_DAMAGED] * merged.is_still_damaged
        if office_file_of(opened.path).exists():
            damage = [*damage, *check_office_file(office_file_of(opened.path), None, opened).faults]
        lines = [*_merge_lines(merged, opened, survey), *damage, *_gap_lines(opened)]
        facts = merged._asdict() | merged.orders._asdict() | {"gaps": opened.gaps(), "damage": damage}
    lines += of_offices
    if own:
        lines.append(f"the survey's archive stays the one in {own}; if that is lost, fly with --out {folder}")
    rosters = merged.orders.rosters
    facts["needs_recovery"] = rosters is not None and rosters.staleness.is_old
    del facts["orders"], facts["rosters"], facts["is_still_damaged"]
    print_result(facts, lines, as_json)
    if facts["needs_recovery"]:
        sys.exit(INCOMPLETE)


def _would_leave_the_office(survey_file: Path, out: Path, others: Iterable[Path]) -> bool:
    """Whether `out` is to replace the archive beside which an office may be writing."""
    with suppress(UserError):  # then no office can have started
        own = archive_at(survey_file).resolve()
        is_replaced = own in map(Path.resolve, others) and own.parent != out.resolve()
        return is_replaced and office_file_of(own).exists()
    return False


def _merge_offices(
    path: Path, others: Iterable[Path], named: list[Path], home: Path, survey: Survey
) -> Iterator[str]:
    """Merge the offices' files that are `named` or lie beside the `others`, and say what was found."""
    files = list(named)
    for other in others:
        files += (found := office_files_beside(other, survey))
        if not found and (home / FOLDER).is_dir():
            yield f"no office's file lies beside {other}; if you have a backup of one, merge that too"
    if files := [one for one in dict.fromkeys(files) if one != office_file_of(path)]:
        yield from merge_office_files(path, files, survey)


def _merge_lines(merged: Merged, opened: Archive, survey: Survey) -> Iterator[str]:
    rosters, rival_rosters, has_rival_keys, disputed, taken_back = merged.orders
    yield (
        f"{opened.path}: gained {merged.flights:,} flights and {merged.readings:,} readings, and has"
        f" {len(opened.flights()):,} and {sum(opened.reading_counts().values()):,};"
        " give every team a copy"
    )
    if rosters and rosters.staleness.is_old:
        versions = " and ".join(map(str, rival_rosters))
        causes = [f"called the roll apart (rosters {versions})"] * bool(rival_rosters)
        causes += ["changed the key apart"] * has_rival_keys
        why = f"the teams {' and '.join(causes)}" if causes else "motes hold orders that it cannot go on from"
        yield (
            f"CONFLICT: {why}, so no flight covers any hour until one goes above all of those. Fly over the"
            " whole basin with --recover and the motes that are still yours; this archive has"
            f" {id_ranges(rosters.members.in_service(survey))} in service"
        )
    if disputed:
        yield (
            f"RETIRED BY ONE TEAM: motes {id_ranges(disputed)} are retired in only some archives, and stay"
            " so; --reinstate any that are in service"
        )
    if taken_back:
        yield (
            f"motes {id_ranges(taken_back)} were reinstated by one team, and are in service; --retire any"
            " that are not yours"
        )
    if merged.overruled_layout:
        yield (
            f"CHECK LAYOUT: one team's was not kept, since {merged.overruled_layout}; give every team the"
            " right motes.csv, and fly with --trust-layout if this archive's is wrong"
        )
    if merged.voided:
        yield (
            f"{merged.voided:,} flights may have counted motes that another team's roll call had written off,"
            " and keep only what is certain of their covers"
        )
    if rosters and rosters.staleness.upholders is not None and not rosters.staleness.is_old:
        yield "OLD ARCHIVE: some flight is in none of these archives; merge its own too, or meet all motes"
    if merged.has_ended_a_flight:
        yield "a flight that waited for another sortie has ended, and keeps its readings; begin a new one"


def _gap_lines(opened: Archive) -> Iterator[str]:
    if gaps := opened.gaps():
        yield f"GAP: {name_spans(gaps, Calendar(opened.start()))} may lack sealed readings"
