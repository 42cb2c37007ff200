"""A host's events, from when they happen until the observer has them on its disk.

The outbox is nearly always empty. It is on disk so that nothing is lost if the host dies while it is cut off
or the observer is down. An event is dropped only when the observer names it as stored.
"""

import os
import time
from collections.abc import Iterable
from itertools import count, islice
from pathlib import Path
from threading import Condition

from frostline.atomic_write import sync
from frostline.record.events import Event
from frostline.record.log import EventLog, read_events
from frostline.record.state import RunState
from frostline.testbed.cluster.events import HostEvent, OutboxEntry

_EVENTS_A_FETCH_MAX = 1_000  # so that a reply after a long absence is soon written


class Outbox:
    """A host's `Recorder`. One thread adds events, and any thread may fetch them."""

    def __init__(self, path: Path, host: int) -> None:
        self.state = RunState()
        self._host = host
        self._incarnation = time.time_ns()
        self._numbers = count()
        self._log = EventLog(path)
        sync(path.parent)
        past, _ = read_events(path, OutboxEntry)
        self._waiting: dict[tuple[int, int], OutboxEntry] = {one.id: one for one in past}
        self._changed = Condition()

    def add(self, event: Event) -> None:
        self.state.apply(event)
        if not isinstance(event, HostEvent):
            return
        if not self._waiting:
            os.truncate(self._log.path, 0)
            self._log = EventLog(self._log.path)
        reported = OutboxEntry(self._host, self._incarnation, next(self._numbers), event)
        self._log.append(reported)
        with self._changed:
            self._waiting[reported.id] = reported
            self._changed.notify_all()

    def fetch(self, stored: Iterable[tuple[int, int]], wait_wall_s: float) -> list[OutboxEntry]:
        """Drop the events that are stored, and return the oldest of the rest."""
        with self._changed:
            for event_id in stored:
                self._waiting.pop(event_id, None)
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._waiting, wait_wall_s)
            return list(islice(self._waiting.values(), _EVENTS_A_FETCH_MAX))

    def wait_until_empty(self, wall_s: float) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._waiting, wall_s)

    def sync(self) -> None:
        self._log.sync()
