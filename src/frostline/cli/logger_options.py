"""The options of `--csv`. Its work is apart, so that a single reading does not wait for that to load."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from frostline.cli.options import all_of, given_or_shipped, refuse_options
from frostline.errors import UserError

if TYPE_CHECKING:
    from frostline.cli.logger_file import LoggerFile

_NAMES = {
    "zone",
    "dates",
    "time_column",
    "depths",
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
    click.option("--time-column", metavar="HEADING", help="Of the rows' times, if several could be."),
    click.option("--depths", metavar="M,M,...", help="Of the file's columns in turn; - leaves one out."),
    click.option("--unit", type=click.Choice(["C", "F", "K"]), help="Of the file's temperatures."),
    click.option(
        "--ignore",
        metavar="TEXT",
        multiple=True,
        help="A whole remark that only seems to name the rows' zone, or the heading of an unread column.",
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
        refuse_options({"depths"}, "with --site")
    else:
        refuse_options({"station"}, "without --site")
    if of_csv["follow"]:
        refuse_options({"wait", "timeout"}, "with --follow")


def logger_file(
    path: str, depths_m: Sequence[float], mote: Sequence[Any], of_csv: dict[str, Any]
) -> "LoggerFile":
    """`mote` is whatever tells it from all others, and ends in its id. `depths_m` are its survey's."""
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
    depths = None if of_csv["depths"] is None else list(map(_depth_in, of_csv["depths"].split(",")))
    if depths and set(depths) == {None}:
        raise UserError("--depths leaves every column out; give a depth for one at least")
    logger, taken = None, Taken(record_for(*mote))
    told = Told(
        zone,
        of_csv["dates"],
        depths,
        of_csv["unit"],
        shown=ShownOrder(),
        habits={},
        time_column=of_csv["time_column"],
        ignored=of_csv["ignore"],
        is_taken=taken.get,
    )
    if of_csv["site"]:
        from frostline.sites.logger_rows import SiteLogger
        from frostline.sites.site_file import read_site

        logger = SiteLogger(
            read_site(of_csv["site"]), mote[-1], of_csv["station"], told, taken, of_csv["again"]
        )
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


def _depth_in(entry: str) -> float | None:
    from frostline.inputs.loggers.columns import depth_in

    if (depth_m := depth_in(entry)) is None and entry.strip() != "-":
        raise UserError(f"--depths has {entry!r:.20}; give metres, or - to leave a column out, as in 0,-,0.5")
    return depth_m
