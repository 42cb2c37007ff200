"""The options of `--csv`. Its work is in other modules, so that submitting one reading need not load them."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from frostline.cli.options import all_of, given_or_shipped, refuse_options
from frostline.errors import UserError

if TYPE_CHECKING:
    from frostline.cli.logger_file import LoggerFile
    from frostline.inputs.loggers.description import Decimals
    from frostline.inputs.loggers.shared_rows import SharedRows

_NAMES = {
    "zone",
    "dates",
    "time_column",
    "depths",
    "column",
    "decimals",
    "unit",
    "ignore",
    "skip_bad_rows",
    "again",
    "follow",
    "site",
    "station",
}

csv_options = all_of(
    click.option(
        "--csv",
        "is_csv",
        is_flag=True,
        help="PAYLOAD is a logger's file: a maker's, or a table such as time,0,0.2,0.5 for depths in metres."
        " Each new row becomes a reading, as the mote has room.",
    ),
    click.option(
        "--site", type=Path, metavar="FILE", help="The site file, which says what this mote's logger has."
    ),
    click.option(
        "--for",
        "station",
        metavar="NAME",
        multiple=True,
        help="Its borehole, sensor or logger, if the mote has several.",
    ),
    click.option("--zone", metavar="ZONE", help="Of the file's times, as UTC-9 or America/Anchorage."),
    click.option(
        "--dates", type=click.Choice(["ymd", "dmy", "mdy"]), help="The order in a date as 08/01/26."
    ),
    click.option(
        "--time-column",
        metavar="HEADING",
        multiple=True,
        help="The column of the rows' times. Give it again for a time of day that has its own.",
    ),
    click.option(
        "--column",
        metavar="HEADING=M",
        multiple=True,
        help="The depth of one column in metres, or - to leave it out. Give it once for each.",
    ),
    click.option("--depths", metavar="M,M,...", help="Of the file's columns in turn; - leaves one out."),
    click.option("--unit", type=click.Choice(["C", "F", "K"]), help="Of the file's temperatures."),
    click.option(
        "--ignore",
        metavar="HEADING",
        multiple=True,
        help="A column to leave out. Give it once for each.",
    ),
    click.option(
        "--decimals", metavar="N", help="How many the logger gives each value, so that a cut shows; or `any`."
    ),
    click.option("--skip-bad-rows", is_flag=True, help="Name rows that cannot be read, and take the others."),
    click.option(
        "--again", is_flag=True, help="Offer the rows that it took before too, as after a late flight."
    ),
    click.option("--follow", is_flag=True, help="Keep running, and take each row as the logger writes it."),
)


def check_csv_options(is_csv: bool, in_hex: bool, of_csv: dict[str, Any]) -> None:
    if not is_csv:
        refuse_options(_NAMES, "without --csv")
    elif in_hex:
        raise UserError("a logger's file is not hex; leave --hex out")
    elif of_csv["site"]:
        refuse_options({"depths", "column"}, "with --site")
    else:
        refuse_options({"station"}, "without --site")
    if of_csv["column"]:
        refuse_options({"depths"}, "with --column")
    if of_csv["follow"]:
        refuse_options({"wait", "timeout"}, "with --follow")


def logger_file(
    path: str,
    depths_m: Sequence[float],
    mote: Sequence[Any],
    of_csv: dict[str, Any],
    shared: Sequence["SharedRows"] = (),
) -> "LoggerFile":
    """Build the `LoggerFile` for `path` from the options of `--csv`.

    `mote` identifies the mote among all surveys, and ends in its id. `depths_m` are its survey's. `shared`
    are its lists of all users' rows, if others can submit to it too.
    """
    from frostline.cli.logger_file import LoggerFile
    from frostline.inputs.loggers.profiles import Told
    from frostline.inputs.loggers.taken import Taken, record_for
    from frostline.inputs.loggers.times import ShownOrder
    from frostline.inputs.loggers.zones import ZONE_EXAMPLES, zone_named

    zone = None if of_csv["zone"] is None else zone_named(of_csv["zone"])
    if of_csv["zone"] is not None and not zone:
        raise UserError(
            f"--zone is {of_csv['zone']!r:.40}; give an offset or a place, such as {ZONE_EXAMPLES}, since an"
            " abbreviation may mean several zones"
        )
    entries = [] if of_csv["depths"] is None else of_csv["depths"].split(",")
    depths = [_depth_in(entry, "--depths") for entry in entries]
    by_heading = _columns_in(of_csv["column"])
    for option, given in ("--depths", depths), ("--column", by_heading.values()):
        if set(given) == {None}:
            raise UserError(f"{option} leaves every column out; give a depth for one at least")
    ignored = [*of_csv["ignore"], *(name for name, depth_m in by_heading.items() if depth_m is None)]
    logger, taken = None, Taken(record_for(*mote), shared)
    told = Told(
        zone,
        of_csv["dates"],
        depths or None,
        of_csv["unit"],
        {name: depth_m for name, depth_m in by_heading.items() if depth_m is not None} or None,
        ignored if ignored or by_heading else None,
        of_csv["time_column"],
        _decimals_in(of_csv["decimals"]),
        shown=ShownOrder(),
        is_taken=taken.get,
    )
    if of_csv["site"]:
        from frostline.sites.logger_rows import SiteLogger
        from frostline.sites.serials import SerialNotes
        from frostline.sites.versions import read_and_copy

        site, notes = read_and_copy(of_csv["site"]), SerialNotes(of_csv["site"], record_for(*mote))
        logger = SiteLogger(site, mote[-1], of_csv["station"], told, taken, of_csv["again"], notes)
    return LoggerFile(
        given_or_shipped(path),
        depths_m,
        told,
        taken,
        of_csv["skip_bad_rows"],
        of_csv["follow"],
        logger.read if logger else None,
        of_csv["again"],
        record_for(mote[0], str(Path(path).absolute()), of_csv["station"], kind="followed"),
    )


def _columns_in(entries: Sequence[str]) -> dict[str, float | None]:
    columns: dict[str, float | None] = {}
    for entry in entries:
        name, _, depth = entry.rpartition("=")
        if not name or name in columns:
            raise UserError(
                f"--column has {entry!r:.60}; give each heading once, with its metres, as in T1=0.5"
            )
        columns[name] = _depth_in(depth, "--column")
    return columns


def _decimals_in(given: str | None) -> "Decimals | None":
    if given is None or given == "any":
        return "any" if given else None
    if not (given.isdecimal() and len(given) == 1):
        raise UserError(f"--decimals is {given!r:.20}; give a count from 0 to 9, or `any`")
    return int(given)


def _depth_in(entry: str, option: str) -> float | None:
    from frostline.inputs.loggers.columns import depth_in

    if (depth_m := depth_in(entry)) is None and entry.strip() != "-":
        raise UserError(f"{option} has {entry!r:.20}; give metres, or - to leave a column out")
    return depth_m
