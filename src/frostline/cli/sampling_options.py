"""The options with which `plan` and `survey` are told what a site logs, and how often it is visited."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import click

from frostline.cli.options import refuse_options
from frostline.errors import UserError
from frostline.formats.limits import HOUR_S, MOTES_MAX, PAYLOAD_BYTES, ids_max
from frostline.sites.records import profile_lengths
from frostline.sites.schema import CHANNELS_MAX

if TYPE_CHECKING:
    from frostline.plan.sampling import Sampling

_DAY_S = 24 * HOUR_S
_UNITS_S = (
    dict.fromkeys(["s", "sec", "second"], 1)
    | dict.fromkeys(["min", "minute"], 60)
    | dict.fromkeys(["h", "hour", "hourly"], HOUR_S)
    | dict.fromkeys(["d", "day", "daily"], _DAY_S)
    | dict.fromkeys(["week", "weekly"], 7 * _DAY_S)
    | dict.fromkeys(["month", "monthly"], 31 * _DAY_S)
    | dict.fromkeys(["year", "yearly"], 366 * _DAY_S)
)


def parse_hours(_context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    found = re.fullmatch(r"(\d{1,6}(?:\.\d{1,3})?)? *([a-z]+?)s?", text.strip().lower())
    if found and (seconds := float(found[1] or 1) * _UNITS_S.get(found[2], 0)):
        return seconds / HOUR_S
    raise UserError(f"{option.opts[0]} is {text!r}; write it as in 10min, 6h, 2weeks, 6months or monthly")


def sampling_options(command: Callable[..., None]) -> Callable[..., None]:
    """Decorate `command` with the options that say what a site logs. They are the fields of `Words`."""
    count = click.IntRange(1, MOTES_MAX)
    for option in (
        click.option(
            "--site", "site_file", type=Path, metavar="FILE", help="Or take all that from a site's file."
        ),
        click.option(
            "--record-bytes",
            type=click.IntRange(1, PAYLOAD_BYTES),
            metavar="N",
            help="Or the length of another sensor's payload, without its trailing zeros; 64 by default.",
        ),
        click.option(
            "--thermistors",
            type=click.IntRange(1, CHANNELS_MAX),
            metavar="N",
            help="In each, if not by --depths.",
        ),
        click.option(
            "--every", metavar="TIME", callback=parse_hours, help="How often each one logs, as in 10min."
        ),
        click.option("--boreholes", type=count, metavar="N", help="One on each mote by default."),
    ):
        command = option(command)
    return command


visited_option = click.option(
    "--visited",
    metavar="TIME",
    callback=parse_hours,
    help="How often the drone comes, as in monthly or 6months. The window is a fifth longer.",
)
flash_option = click.option(
    "--flash-bytes",
    type=click.IntRange(min=1),
    metavar="N",
    help="Of each mote, up to 16 MB. With --every or --visited it is worked out; else it is 262144.",
)


def _mean_of(lengths: list[int]) -> int:
    return -(-sum(lengths) // len(lengths))


def may_be_split(mean_bytes: int) -> bool:
    """Whether readings of this mean length may be the parts of long profiles."""
    profiles = (profile_lengths(depths, is_plain=True) for depths in range(1, CHANNELS_MAX + 1))
    return any(len(one) > 1 and _mean_of(one) == mean_bytes for one in profiles)


class Words(NamedTuple):
    """The options that say what a site logs. Each is None if the command was not given it."""

    boreholes: int | None
    every: float | None  # hours, as is the next
    visited: float | None
    thermistors: int | None
    record_bytes: int | None
    site_file: Path | None

    @classmethod
    def take(cls, given: dict[str, Any]) -> "Words":
        return cls(*(given.pop(name, None) for name in cls._fields))

    def window_hours(self, given: int | None) -> int | None:
        from frostline.plan.sampling import window_for

        if self.visited and given:
            raise UserError("--visited settles the window; leave --window-hours out")
        return window_for(self.visited) if self.visited else given

    def require_a_length(self, mean_bytes: int) -> None:
        """Raise `UserError` if the options give a rate but no record length, and the survey cannot supply
        one.

        A survey keeps its readings' mean length, but not how many readings make one long profile.
        """
        has_a_length = self.thermistors or self.record_bytes or self.site_file
        if self.every and not has_a_length and may_be_split(mean_bytes):
            raise UserError("a long profile is several readings, so give --thermistors or --record-bytes too")

    def sampling(
        self, motes: int, k: int | None, depths: tuple[float, ...] | None, usual_bytes: int = PAYLOAD_BYTES
    ) -> "Sampling":
        from frostline.plan.sampling import Logger, Sampling

        if self.site_file:
            return self._of_the_site(self.site_file, motes)
        if self.thermistors and self.record_bytes:
            raise UserError("--thermistors settles the records' length; leave --record-bytes out")
        lengths = [self.record_bytes or usual_bytes]
        if not self.record_bytes and (thermistors := self.thermistors or len(depths or ())):
            lengths = profile_lengths(thermistors, is_plain=True)
        if self.every and k:
            raise UserError("--every settles the readings an hour; leave --readings-per-hour out")
        boreholes = self.boreholes or motes
        if self.every:
            each = len(lengths) / self.every
        elif k:
            each = k / boreholes
        else:
            raise UserError("--every is missing; say how often each borehole logs, as in --every 10min")
        at_once = boreholes * len(lengths) if self.every else 0
        loggers = (Logger(None, len(lengths), HOUR_S * len(lengths) / each),) * boreholes
        return Sampling(each * boreholes, _mean_of(lengths), each * -(-boreholes // motes), at_once, loggers)

    @property
    def motes(self) -> int | None:
        """The number of motes that have a sensor, if the options say."""
        from frostline.sites.site_file import read_site

        return read_site(self.site_file).traffic().motes if self.site_file else self.boreholes

    @staticmethod
    def _of_the_site(path: Path, motes: int) -> "Sampling":
        from frostline.plan.sampling import Logger, Sampling
        from frostline.sites.site_file import read_site

        refuse_options(
            {"boreholes", "every", "thermistors", "record_bytes", "readings_per_hour"}, "with --site"
        )
        site = read_site(path)
        traffic = site.traffic()
        at_once = sum(
            max((len(station.lengths(one)) for one in station.deployments), default=0)
            for station in site.stations.values()
        )
        if traffic.motes > ids_max(motes):
            raise UserError(f"{path} names mote {traffic.motes - 1:,}, and the survey has only {motes:,}")
        deployed = [
            (one, Logger(one.mote, len(station.lengths(one)), one.every_s))
            for station in site.stations.values()
            for one in station.deployments
            if one.mote < motes
        ]
        at_each_change = (
            tuple(logger for one, logger in deployed if one.from_s <= at_s < one.until_s)
            for at_s in sorted({one.from_s for one, _ in deployed})
        )
        loggers = max(at_each_change, key=lambda some: sum(one.per_hour for one in some), default=())
        return Sampling(
            traffic.readings_per_hour, traffic.payload_bytes, traffic.busiest_mote_per_hour, at_once, loggers
        )
