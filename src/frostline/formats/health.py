"""What a mote tells the drone about itself, for the people who look after it. No verdict depends on it.

These figures change from one instant to the next, and the fragments of two different replies do not join. So
each reply fits one frame.
"""

from typing import NamedTuple

from frostline.formats.frames import in_groups
from frostline.formats.malformed import Malformed
from frostline.formats.named import named
from frostline.formats.packing import pack_integers, split_integers, unpack_integers

LINKS_PER_REPLY = 20  # of five bytes each, at most


@named(
    "blocks_written up_s rounds_started rounds_joined rounds_left links_dropped budget_exhausted "
    "flash_errors damage_found clock_gaps readings_refused repairs"
)
class Vitals(NamedTuple):
    """A mote's own figures. Those after `up_s` count events since its boot (mote/events.py)."""

    blocks_written: int  # of flash, since the deployment or the last wipe. The log wears all blocks alike
    up_s: int
    rounds_started: int
    rounds_joined: int
    rounds_left: int  # without a decision
    links_dropped: int
    budget_exhausted: int
    flash_errors: int
    damage_found: int
    clock_gaps: int
    readings_refused: int
    repairs: int


@named("battery_mv battery_percent")
class Battery(NamedTuple):
    """What the host attaches to the report. None stands for a figure that the device does not give."""

    battery_mv: int | None = None
    battery_percent: int | None = None


@named("neighbour percent_in percent_out")
class Link(NamedTuple):
    """A mote's estimate of one link, in percent of the frames sent."""

    neighbour: int
    percent_in: int
    percent_out: int


def pack_battery(battery: Battery) -> bytes:
    return pack_integers([0 if figure is None else figure + 1 for figure in battery])


def pack_health(vitals: Vitals, attachment: bytes) -> bytes:
    """`attachment` is empty, or made by `pack_battery`."""
    return pack_integers(vitals) + attachment


def parse_health(raw: bytes) -> tuple[Vitals, Battery]:
    figures, attachment = split_integers(raw, len(Vitals._fields))
    attached = unpack_integers(attachment)
    if len(figures) != len(Vitals._fields) or len(attached) not in (0, len(Battery._fields)):
        raise Malformed("a health report has the wrong length")
    return Vitals(*figures), Battery(*[figure - 1 if figure else None for figure in attached])


def parse_links(raw: bytes) -> list[Link]:
    return [Link(*fields) for fields in in_groups(unpack_integers(raw), len(Link._fields))]
