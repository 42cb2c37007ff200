"""Works out a survey's settings from what it logs, how often, and how often it is visited.

journal/small-sites.md has the reasons.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import cycle
from math import ceil
from statistics import fmean
from typing import NamedTuple

from frostline.errors import UserError
from frostline.formats.config import MoteConfig
from frostline.formats.limits import FLASH_BYTES, FLASH_BYTES_MAX, HOUR_S
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, Survey
from frostline.mote.seal_bound import most_silent
from frostline.mote.settings import (
    is_accepted,
    last_that,
    longest_window_hours,
    most_readings_per_hour,
    shaped_to_grow,
)
from frostline.mote.sizes import room_of, shape_of, usual_bytes
from frostline.mote.store.entry import ENTRY_BYTES_MAX
from frostline.mote.store.readings import READING_FOOTPRINT
from frostline.mote.thin_bound import PART_BYTES_MAX
from frostline.plan.sizing import hourly_excess_bytes, settled, sturdiest

_LATE_SHARE = 0.2  # of the time between visits, by which weather may put one off
_SPARE_HOURS = 12  # beyond the window, without which hours may come home unconfirmed
_DYING_SHARE = 0.2  # of the motes, evenly over a window, through which sealing goes on (promise 2)
_STAGES = 8  # of that, at which the shares' thickness is worked out


class Logger(NamedTuple):
    """One logger's part in the traffic."""

    mote: int | None  # or None, if the team has not said where it is
    readings: int  # that make one record
    every_s: float

    @property
    def per_hour(self) -> float:
        return self.readings * HOUR_S / self.every_s


class Sampling(NamedTuple):
    """How many readings the sensors offer, and how long they are.

    A record that is too long for one reading counts as several.
    """

    readings_per_hour: float
    record_bytes: int  # of the mean payload, without its trailing zeros
    busiest_mote_per_hour: float
    at_once: int = 0  # readings, if every sensor logs at the same moment
    loggers: tuple[Logger, ...] = ()

    @property
    def k(self) -> int:
        return ceil(round(self.readings_per_hour, 6))

    def loggers_on(self, motes: Sequence[int]) -> dict[int, list[Logger]]:
        """Each mote's loggers. Those that have no mote are dealt out in the order of `motes`."""
        found: dict[int, list[Logger]] = {}
        for one, dealt in zip(self.loggers, cycle(motes), strict=False):
            found.setdefault(dealt if one.mote is None else one.mote, []).append(one)
        return found


def window_for(visit_hours: float) -> int:
    return max(ceil(visit_hours * (1 + _LATE_SHARE)), DEFAULT_WINDOW_HOURS)


def sized(
    survey: Survey,
    sampling: Sampling,
    quorum: int | None = None,
    holders: int | None = None,
    flash_bytes: int | None = None,
) -> Survey:
    """The survey with its k, record length, quorum, holders and flash chosen to suit `sampling`.

    Its motes and its window stay as they are. A setting that is given is kept, and one that is None is worked
    out.
    """

    def offered(k: int, window_hours: int = survey.window_hours) -> Survey:
        other = replace(
            survey,
            readings_per_hour=k,
            record_bytes=sampling.record_bytes,
            window_hours=window_hours,
            flash_bytes=flash_bytes or FLASH_BYTES_MAX,
        )
        return sturdiest(settled(other, quorum, holders), quorum, holders)

    made = offered(sampling.k)
    if is_accepted(made):
        return made if flash_bytes else replace(made, flash_bytes=_chip_for(made, sampling))
    most = last_that(1, sampling.k, lambda k: is_accepted(offered(k)))
    if not most:  # so the rate is not at fault, and the check of the settings will say what is
        return made
    traffic = f"{sampling.k:,} readings an hour of {sampling.record_bytes} bytes"
    fewer = f"sample less often, for {most:,} an hour at most"
    if not is_accepted(brief := offered(sampling.k, 1)):
        raise UserError(f"{survey.deployed:,} motes cannot seal {traffic} in time; {fewer}")
    hours = last_that(1, survey.window_hours, lambda one: is_accepted(replace(brief, window_hours=one)))
    raise UserError(
        f"{name_bytes(made.flash_bytes)} of flash cannot hold {survey.window_hours:,} hours of {traffic};"
        f" visit every {int(hours / (1 + _LATE_SHARE)):,} hours, or {fewer}"
        + (", or leave --flash-bytes out" if made.flash_bytes < FLASH_BYTES_MAX else "")
    )


def _chip_for(survey: Survey, sampling: Sampling) -> int:
    """The size in bytes of the smallest flash chip that is ample for the survey, or else of the largest chip.

    Chips come in powers of two.
    """
    size = FLASH_BYTES
    survey = shaped_to_grow(survey)
    while size < FLASH_BYTES_MAX and not _is_ample(replace(survey, flash_bytes=size), sampling):
        size *= 2
    return size


def _is_ample(survey: Survey, sampling: Sampling) -> bool:
    has_spare_hours = survey.window_hours + _SPARE_HOURS <= longest_window_hours(survey)
    return has_spare_hours and not any(_shortfalls(survey, sampling))


def _shortfalls(survey: Survey, sampling: Sampling) -> Iterator[str]:
    """Yield a phrase for each need that the survey's flash is too small for.

    Besides the window, a flash should hold what a mote logs while cut off, what all loggers give at one
    moment, and the larger shares that are stored while motes die.
    """
    config = survey.config_of(0)
    room = room_of(config)
    hours = room.kept_s / HOUR_S
    if hours * sampling.busiest_mote_per_hour > (most := _logged_while_cut_off(config)):
        lasts = int(most / sampling.busiest_mote_per_hour)
        yield f"a mote that is cut off refuses readings after {_name_hours(lasts)}"
    beyond_an_hour = sampling.at_once / survey.readings_per_hour - 1
    if beyond_an_hour * room.hour_bytes > room.spare_bytes:
        yield f"if all log at once, some readings wait up to {_name_hours(ceil(beyond_an_hour))} to seal"
    dead = min(_DYING_SHARE * config.stripe_motes, most_silent(config.quorum))
    stages = (int(dead * (1 + at) / _STAGES) for at in range(_STAGES))
    if hours * fmean(hourly_excess_bytes(config, absent) for absent in stages) > room.spare_bytes:
        yield "seals may wait for a roll call before a fifth of the motes have died"


def _logged_while_cut_off(config: MoteConfig) -> int:
    """How many readings a mote can store while it is cut off from the mesh.

    If a few neighbours are cut off with it, it stores large shares of their readings too.
    """
    room, shape, motes = room_of(config), shape_of(config), config.stripe_motes
    parts = range(2, min(2 * shape.generation_size + 1, motes))
    thickest = max((usual_bytes(config, motes - part) for part in parts), default=0)
    share_bytes = thickest * room.filled_bytes / room.batch_bytes / shape.readings
    each = READING_FOOTPRINT + share_bytes * ENTRY_BYTES_MAX / PART_BYTES_MAX
    return min(room.pending_max, int((room.pending_max * READING_FOOTPRINT + room.window_bytes) / each))


def describe_shortfalls(survey: Survey, sampling: Sampling) -> list[str]:
    """Sentences that say what the survey's flash is too small for, if anything, and what would do."""
    survey = survey if survey.shape else shaped_to_grow(survey)
    if not (faults := list(_shortfalls(survey, sampling))):
        return []
    larger = replace(survey, flash_bytes=_chip_for(survey, sampling))
    if _is_ample(larger, sampling):
        mend = f"{name_bytes(larger.flash_bytes)} would do"
    elif hours := last_that(
        1, survey.window_hours, lambda one: _is_ample(replace(survey, window_hours=one), sampling)
    ):
        mend = f"It would do for a window of {_name_hours(hours)}"
    else:
        mend = "Log less"
    return [f"With {name_bytes(survey.flash_bytes)} of flash, {', and '.join(faults)}. {mend}."]


def _name_hours(hours: int) -> str:
    return f"{hours:,} hours{f' ({hours // 24:,} days)' if hours > 72 else ''}"


def describe_size(survey: Survey) -> list[str]:
    """Sentences that say what the survey is sized for, the flash to buy, and how far its rate or window may
    grow.
    """
    hours, most = survey.window_hours, most_readings_per_hour(survey)
    lines = [
        f"It is sized for {survey.readings_per_hour:,} readings an hour of {survey.record_bytes} bytes, and a"
        f" visit at least every {_name_hours(hours)}."
        f" Each mote needs {name_bytes(survey.flash_bytes)} of flash."
    ]
    ways = [f"raise the rate to {most:,} an hour"] * (most > survey.readings_per_hour)
    if (longest := longest_window_hours(survey)) > hours:
        ways.append(f"lengthen the window to {_name_hours(longest)}")
    if ways and not survey.is_former:
        lines[0] += f" `frostline survey change` can later {', or '.join(ways)}."
    return lines


def name_bytes(size: int) -> str:
    return f"{size / 2**20:g} MB" if size >= 2**20 else f"{size / 2**10:g} KB"
