"""The options with which `frostline plan` plays an event."""

from typing import TYPE_CHECKING, Any

import click

from frostline.cli.options import Number, all_of, refuse_options
from frostline.cli.sampling_options import parse_hours
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S

if TYPE_CHECKING:
    from frostline.plan.event import Event

_EVERY_S_MIN = 10


event_options = all_of(
    click.option(
        "--event-every",
        metavar="TIME",
        callback=parse_hours,
        help="Play an event too, in which sensors speed up to this, as in 1min, and then 40% are lost.",
    ),
    click.option(
        "--event-hours",
        type=Number(0, 48, min_open=True),
        default=4,
        metavar="H",
        help="For how long they do so before the slope fails; 4 by default.",
    ),
    click.option(
        "--event-percent",
        type=click.IntRange(1, 100),
        default=67,
        metavar="P",
        help="Of the motes, those nearest to the slope, that speed up; 67 by default.",
    ),
    click.option("--event-urgent", is_flag=True, help="They mark those readings as urgent."),
)


def take_event(given: dict[str, Any]) -> "Event | None":
    """Remove the event's options from `given`, and return the event, or None if none was asked for."""
    from frostline.plan.event import Event

    names = "event_every", "event_hours", "event_percent", "event_urgent"
    every_hours, *others = (given.pop(name) for name in names)
    if every_hours is None:
        refuse_options(names[1:], "without --event-every")
        return None
    if every_hours * HOUR_S < _EVERY_S_MIN:
        raise UserError(
            f"--event-every is under {_EVERY_S_MIN} s, which no mesh can carry; give a longer time"
        )
    return Event(round(every_hours * HOUR_S, 3), *others)
