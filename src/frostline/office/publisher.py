"""Sends what the office has stored to one destination (a *sink*), and notes how far that has acknowledged it.

So nothing is dropped while a destination is down or when the office is killed, though some messages may then
come twice. Events such as alarms go first, then fresh values, and then any backlog in the order in which it
came.

Each reading or event is delivered, waiting, or *set aside*. It is set aside, in the office's file, if it is
damaged or the destination rejects it. The later ones then go on, and it is tried again from time to time.
"""

import logging
import sqlite3
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache

from frostline.drone.archive.office_file import Arrival
from frostline.errors import UserError
from frostline.office.alarms import Event
from frostline.office.sinks import Message, Rejected, Sink, Undelivered
from frostline.office.store import DAMAGED, Dating, Destination, Item, Store
from frostline.office.values import Notice, Reader, Values

_RETRY_S = 0.5, 30.0  # the first wait after a failure, and the longest
_AGAIN_S = 10.0  # between spells of trying what was set aside
_SPELL_S = 0.5  # after which such a spell tries no further item
_BEFORE_ALL = Item(0, 0)
_IDLE_S = 5.0  # between looks for readings that a merge has added

_Messages = list[tuple[Item, Message | None]]  # None stands for an item that is damaged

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
        self._disk_alarm_delivered: Event | None = None
        # Readings are named by their numbers. A restart forgets these two, which only causes repeats.
        self._searched = 0  # the last reading that the search for fresh ones has passed
        self._sent_ahead: set[int] = set()  # fresh readings that went before their turn
        self._tried, self._again_s = _BEFORE_ALL, 0.0  # the last that was tried again, and when the next is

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
            with suppress(Rejected):  # it is in the file too, once that takes writes again
                sink.send([self._notice_of(alarm)])
                self._disk_alarm_delivered = alarm
            self._disk_alarm_sent = alarm
        if done.event is not None and (events := self._store.events_after(done.event, sink.at_once)):
            self._deliver(self._notices_of(events))
            self._note(done._replace(event=events[-1][0]))
            return True
        has_more = time.monotonic() >= self._again_s and self._try_again()
        if done.reading is not None and (arrivals := self._store.arrivals_after(done.reading, sink.at_once)):
            last = arrivals[-1][0]
            self._send_fresh_after(max(last, self._searched))
            self._send([one for one in arrivals if one[0] not in self._sent_ahead])
            self._sent_ahead.difference_update(number for number, _ in arrivals)
            self._note(done._replace(reading=last))
            return True
        self._note(done)
        return has_more

    def _send_fresh_after(self, number: int) -> None:
        fresh, searched = self._store.fresh_after(number, self._sink.at_once)
        self._send(fresh)
        self._sent_ahead.update(number for number, _ in fresh)
        self._searched = searched

    def _send(self, arrivals: list[tuple[int, Arrival | None]]) -> None:
        if arrivals:
            self._deliver(self._values_of(arrivals))

    def _deliver(self, messages: _Messages) -> None:
        """Send the messages, and set aside each that is damaged or rejected."""
        try:
            self._sink.send([message for _, message in messages if message])
            failures = [(item, DAMAGED) for item, message in messages if not message]
        except Rejected:
            failures = [(item, why) for item, message in messages if (why := self._failure_of(message))]
        for item, why in failures:
            self._store.set_aside(self._done.key, item, why)
        if failures:
            _log.warning("%s: %d set aside, such as %s", self._done.name, len(failures), failures[0][1])

    def _failure_of(self, message: Message | None) -> str:
        """Send one message. Return why it must be set aside, or nothing."""
        if not message:
            return DAMAGED
        try:
            self._sink.send([message])
        except Rejected as error:
            what = f"the record of {message.station}" if isinstance(message, Values) else message.kind
            return f"{what} at {message.time or f'hour {message.hour}'}: {error}"
        return ""

    def _try_again(self) -> bool:
        """Try the next few items that were set aside. Return whether any has gone."""
        store, key, has_gone, began_s = self._store, self._done.key, False, time.monotonic()
        while time.monotonic() < began_s + _SPELL_S and (item := store.next_set_aside(key, self._tried)):
            if item.is_event:
                found = store.events_after(item.number - 1, 1)
                messages = self._notices_of([one for one in found if one[0] == item.number])
            else:
                rows = store.arrivals_after(item.number - 1, 1)
                messages = self._values_of([one for one in rows if one[0] == item.number], is_late=True)
            if why := "".join(self._failure_of(message) for _, message in messages):
                store.set_aside(key, item, why)
            else:
                store.take_back(key, item)
            self._tried, has_gone = item, has_gone or not why
        if not store.next_set_aside(key, self._tried):
            self._tried = _BEFORE_ALL
        # A destination that keeps rejecting, and is slow about it, gets a small share of the time.
        spent_s = time.monotonic() - began_s
        self._again_s = 0.0 if has_gone else time.monotonic() + max(_AGAIN_S, 20 * spent_s)
        return has_gone

    def _notices_of(self, events: Sequence[tuple[int, Event | None]]) -> _Messages:
        return [
            (Item(1, number), self._notice_of(event) if event else None)
            for number, event in events
            if not event or event != self._disk_alarm_delivered
        ]

    def _values_of(self, arrivals: Sequence[tuple[int, Arrival | None]], is_late: bool = False) -> _Messages:
        """The message of each record that one of these readings completes, and None for a damaged reading.

        A reading that `is_late` may have been damaged at its turn, and then completes parts that came later.
        """
        messages: _Messages = []
        with self._turn:
            reader, numbers_of = self._reader(), cache(self._store.serial_numbers)
            datings = self._datings([one for _, one in arrivals if one], reader)
            for item, number, one in self._with_reordered(arrivals, reader):
                if not one or one.reading in datings:
                    messages.append((item, reader.values_of((one,), datings[one.reading]) if one else None))
                    continue
                is_a_part, parts = reader.other_parts(one), [one]
                is_needed = is_a_part or (self._sink.keeps_points and reader.has_its_own_time(one))
                same = self._store.of_the_same_time(one) if is_needed else [(number, one)]
                if is_a_part:
                    parts = reader.completed_by(one, [other for came, other in same if came < number])
                    if is_late and not parts:
                        others = [other for _, other in same if other.payload != one.payload]
                        parts = reader.completed_by(one, others)
                if parts and self._sink.keeps_points:
                    messages.append((item, reader.revised(parts, [other for _, other in same], numbers_of)))
                elif parts:
                    messages.append((item, reader.values_of(tuple(parts))))
        return messages

    def _with_reordered(
        self, arrivals: Sequence[tuple[int, Arrival | None]], reader: Reader
    ) -> Iterator[tuple[Item, int, Arrival | None]]:
        """Yield each reading, after its item and number. For a database, the readings whose order it has
        settled follow it, under the same item.
        """
        for number, one in arrivals:
            yield (item := Item(0, number)), number, one
            if one and self._sink.keeps_points and reader.goes_by_order(one.mote):
                for came, other in self._store.ordered_by(number, one):
                    if other and (reader.other_parts(other) or reader.has_its_own_time(other)):
                        yield item, came, other

    def _datings(self, arrivals: list[Arrival], reader: Reader) -> dict[str, Dating]:
        """What visits have shown of the times of those readings that only their motes' clocks date."""
        stamped = [one for one in arrivals if not (reader.other_parts(one) or reader.has_its_own_time(one))]
        return self._store.datings(stamped) if stamped else {}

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
            with suppress(sqlite3.Error):  # the disk is full or failing, which can only cause repeats
                self._store.note_progress(done)
