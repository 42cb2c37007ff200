"""Sends what the office has stored to one destination (a *sink*), and notes how far that has acknowledged it.

So nothing is dropped while a destination is down or when the office is killed, though some messages may then
come twice. Events such as alarms go first, then fresh values, and then any backlog in the order in which it
came.
"""

import logging
import sqlite3
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from frostline.drone.archive.office_file import Arrival
from frostline.errors import UserError
from frostline.office.alarms import Event
from frostline.office.sinks import Sink, Undelivered
from frostline.office.store import Destination, Store
from frostline.office.values import Notice, Reader, Values

_RETRY_S = 0.5, 30.0  # the first wait after a failure, and the longest
_IDLE_S = 5.0  # between looks for readings that a merge has added

_log = logging.getLogger("frostline.office")


class Publisher:
    """Publishes the office's readings and events to one sink.

    Call `run` in a thread of its own, and set `news` whenever there may be something to send.

    - `reader` returns the object that turns readings into messages. It raises `UserError` while the site file
      cannot be read.
    - `plain` is such an object that needs no site file, so that alarms never wait for one.
    - `turn` is a lock that publishers hold while they make messages, since threads that all compute at once
      are much slower than the same threads one at a time.
    """

    def __init__(
        self,
        sink: Sink,
        store: Store,
        done: Destination,
        reader: Callable[[], Reader],
        plain: Reader,
        disk_alarm: Callable[[], Event | None],
        turn: threading.Lock,
    ) -> None:
        self.news = threading.Event()
        self._sink, self._store, self._done = sink, store, done
        self._reader, self._plain, self._disk_alarm = reader, plain, disk_alarm
        self._turn = turn
        self._disk_alarm_sent: Event | None = None
        # Readings are named by their numbers. A restart forgets these two, which only causes repeats.
        self._searched = 0  # the last reading that the search for fresh ones has passed
        self._sent_ahead: set[int] = set()  # fresh readings that went before their turn

    def run(self) -> None:
        wait_s = _RETRY_S[0]
        while True:
            self.news.clear()
            try:
                if not self.step():
                    self.news.wait(_IDLE_S)
                wait_s = _RETRY_S[0]
            except (Undelivered, UserError, sqlite3.Error) as error:
                self._note(self._done._replace(trouble=str(error)))
                self.news.wait(wait_s)
                wait_s = min(2 * wait_s, _RETRY_S[1])

    def step(self) -> bool:
        """Send some of what waits. Return whether there was any."""
        sink, done = self._sink, self._done._replace(trouble="")
        if sink.takes_notices and (alarm := self._disk_alarm()) and alarm != self._disk_alarm_sent:
            sink.send([self._notice_of(alarm)])
            self._disk_alarm_sent = alarm
        if done.event is not None and (events := self._store.events_after(done.event, sink.at_once)):
            sink.send([self._notice_of(event) for _, event in events if event])
            self._note(done._replace(event=events[-1][0]))
            return True
        if done.reading is not None and (arrivals := self._store.arrivals_after(done.reading, sink.at_once)):
            last = arrivals[-1][0]
            self._send_fresh_after(max(last, self._searched))
            self._send([one for one in arrivals if one[0] not in self._sent_ahead])
            self._sent_ahead.difference_update(number for number, _ in arrivals)
            self._note(done._replace(reading=last))
            return True
        self._note(done)
        return False

    def _send_fresh_after(self, number: int) -> None:
        fresh, searched = self._store.fresh_after(number, self._sink.at_once)
        self._send(fresh)
        self._sent_ahead.update(number for number, _ in fresh)
        self._searched = searched

    def _send(self, arrivals: list[tuple[int, Arrival | None]]) -> None:
        if arrivals:
            with self._turn:
                messages = list(self._values_in(arrivals))
            self._sink.send(messages)

    def _values_in(self, arrivals: Iterable[tuple[int, Arrival | None]]) -> Iterator[Values]:
        reader = self._reader()
        for number, one in arrivals:
            parts = [one] if one else []
            if one and (wanted := reader.other_parts(one)):
                parts = reader.completed_by(one, self._store.earlier_parts(number, one, wanted))
            if parts:
                yield reader.values_of(tuple(parts))

    def _notice_of(self, event: Event) -> Notice:
        reader = self._plain
        with suppress(UserError):
            reader = self._reader()
        one = self._store.arrival(event.motes[0], event.reading) if event.reading else None
        is_whole = one and not reader.other_parts(one)
        return reader.notice_of(event, reader.values_of((one,)) if one and is_whole else None)

    def _note(self, done: Destination) -> None:
        if done.trouble != self._done.trouble:
            words = (
                f"cannot publish: {done.trouble}. The messages wait" if done.trouble else "publishing again"
            )
            _log.warning("%s: %s", done.name, words)
        if done != self._done:
            self._done = done
            with suppress(sqlite3.OperationalError):  # the disk is full, which can only cause repeats
                self._store.note_progress(done)
