"""What the motes said about themselves (`mote.events`), in the standard log and in a run's mote-events.jsonl.

These are diagnostics, and no promise is checked against them. Mote processes import this module, so it must
pull in nothing heavy. A line is a JSON array: the survey hour, the mote, the event's name, then its fields.
"""

import json
import logging
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import get_args

from frostline.formats.survey import HOUR_S
from frostline.mote.events import MoteEvent, RoundEnded, RoundJoined

MOTE_EVENTS = "mote-events.jsonl"

_log = logging.getLogger("frostline.mote")


def take_events(path: Path, mote: int, now_s: float, events: deque[MoteEvent]) -> None:
    """Empty a mote's queue into the log and the file. Many processes may add to one file."""
    while events:
        event = events.popleft()
        if _is_routine(event):
            _log.debug("hour %.4f, mote %d: %s", now_s / HOUR_S, mote, event)
            continue
        _log.info("hour %.4f, mote %d: %s", now_s / HOUR_S, mote, event)
        cells = round(now_s / HOUR_S, 6), mote, type(event).__name__, *event
        with suppress(OSError), path.open("ab", buffering=0) as file:  # a full disk must not stop a mote
            file.write(json.dumps(cells, separators=(",", ":")).encode() + b"\n")


def read_mote_events(run: Path) -> Iterator[tuple[float, int, MoteEvent]]:
    """The hour, the mote and the event, with its words as plain text. Each mote's come in order of time."""
    with suppress(FileNotFoundError), (run / MOTE_EVENTS).open("rb") as file:
        yield from parse_mote_events(file)


def parse_mote_events(lines: Iterable[bytes]) -> Iterator[tuple[float, int, MoteEvent]]:
    kinds = {kind.__name__: kind for kind in get_args(MoteEvent)}
    for line in lines:
        with suppress(ValueError, KeyError, TypeError):  # a torn line, or one of another version
            hour, mote, name, *fields = json.loads(line)
            yield hour, mote, kinds[name](*fields)


def _is_routine(event: MoteEvent) -> bool:
    """Every mote has these in every round, so they would be nearly all of the file."""
    if isinstance(event, RoundEnded):
        return not event.sent and not event.held_back
    return isinstance(event, RoundJoined)
