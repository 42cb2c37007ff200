"""Joins the office's rules (core.py) to its file, so that an upload is acknowledged only once it
is on disk.
"""

import logging
import sqlite3
import threading
import time
from collections.abc import Callable, Collection
from math import inf

from frostline.formats.survey import Survey
from frostline.office.alarms import Event
from frostline.office.core import Office, Outcome, copy_of
from frostline.office.store import Store

SAVES_WITHIN_S = 120  # even if nothing happens, by which a reader knows that the office is running
_PAUSE_S = 120  # between two ticks. After a longer one, an upload may have waited for long in its socket
_PAUSE_REAL_S = 3  # and at least so long, since a rehearsal's clock may be very fast
_WAKING_REAL_S = 2  # in which all that has waited is read, unless the machine is busy
_WAKING_REAL_S_MAX = 60  # in which the first upload of each gateway is
_REAL_S_BETWEEN_SAVES = 0.25  # at least, if nothing happens. A rehearsal's clock may be very fast

_log = logging.getLogger("frostline.office")


class NotSaved(Exception):
    """The office's disk has failed or is full, so the gateway must keep its upload."""


class Withdrawn(Exception):
    """The credential with which an upload began has been withdrawn since, and nothing has changed."""


class Service:
    """Takes uploads, and saves their results before it returns. Threads may share one.

    `on_news` is called after each save that has something to publish.
    """

    def __init__(
        self,
        office: Office,
        store: Store,
        now_s: Callable[[], float],
        admitted: Callable[[], Collection[int]],
        on_news: Callable[[], None] = lambda: None,
    ) -> None:
        self.office = office
        self.disk_alarm: Event | None = None  # while nothing can be saved. It is published from memory
        self._unsaved_alarm: Event | None = None
        self._owes_readings = False  # the last upload that had any was not saved
        self._store, self._now_s, self._admitted, self._on_news = store, now_s, admitted, on_news
        self.turn = threading.Lock()  # held while the memory changes, and while a publisher reads records
        self._saved = copy_of(office.memory)
        self._saved_real_s = -inf
        self._awake_s = inf  # when the office was last seen to run
        self._paused_s, self._woke_real_s = inf, -inf  # the start and the end of its last pause
        self._called: set[int] = set()  # the gateways that have uploaded since then

    def take(self, gateway: int, raw: bytes, is_admitted: Callable[[], bool] = lambda: True) -> int:
        """Check and save an upload, and return how many readings are new.

        `is_admitted` is asked just before the save. Raises `Refused`, `Withdrawn` or `NotSaved`.
        """
        checked = self.office.check(gateway, raw, self._now_s())  # while others are being saved
        with self.turn:
            if not is_admitted():
                raise Withdrawn
            now_s = self._look_at_the_clock()
            outcome = self.office.accept(checked, now_s, self._earliest_sent_s(gateway))
            self._owes_readings |= bool(outcome.readings)
            new = self._save(outcome, gateway)
        try:
            self._store.settle()  # which may wait for a reader, so alarms must be free to go meanwhile
        except sqlite3.Error as error:
            raise self._not_saved(error, self.office.memory.at_s) from error
        self._owes_readings &= not outcome.readings
        if self.disk_alarm and not self._owes_readings:  # a tick or a heartbeat may fit where no reading does
            _log.warning("%s takes writes again", self._store.path)
            self.disk_alarm = None
        return new

    def tick(self) -> None:
        """Let time pass in the office, and save what follows. Call this every few seconds."""
        with self.turn:
            if withdrawn := self.office.memory.gateways.keys() - self._admitted():
                for gateway in withdrawn:
                    self.office.forget(gateway)
            outcome = self.office.tick(now_s := self._look_at_the_clock())
            is_due = abs(now_s - self._saved.at_s) >= SAVES_WITHIN_S / 2
            is_due &= time.monotonic() - self._saved_real_s >= _REAL_S_BETWEEN_SAVES
            if is_due or withdrawn or outcome.changes or outcome.events:
                try:
                    self._save(outcome)
                except NotSaved:
                    return  # it has been said, and the next tick concludes the same again

    def use(self, survey: Survey) -> None:
        """Switch to a later version of the survey's file, which may have more motes."""
        with self.turn:
            self.office.survey = survey

    def stop(self) -> None:
        """Wait for any save that is under way, and let no other begin."""
        self.turn.acquire()

    def _look_at_the_clock(self) -> float:
        """Return the time, and note a pause of the office if that has leapt."""
        now_s = self._now_s()
        if now_s - self._awake_s > max(_PAUSE_S, _PAUSE_REAL_S * self.office.survey.clock_speed):
            is_still_waking = time.monotonic() - self._woke_real_s <= _WAKING_REAL_S
            self._paused_s = self._paused_s if is_still_waking else self._awake_s
            self._woke_real_s, self._called = time.monotonic(), set()
        self._awake_s = now_s
        return now_s

    def _earliest_sent_s(self, gateway: int) -> float:
        """When the last pause began, if this gateway's upload may have waited through it, or else infinity.

        An upload gives only ages, so its news would otherwise pass for as fresh as when it was sent.
        """
        limit_s = _WAKING_REAL_S if gateway in self._called else _WAKING_REAL_S_MAX
        self._called.add(gateway)
        return self._paused_s if time.monotonic() - self._woke_real_s <= limit_s else inf

    def _save(self, outcome: Outcome, gateway: int = -1) -> int:
        alarm = self._unsaved_alarm  # so that a destination that is down gets it later
        try:
            events = [alarm, *outcome.events] if alarm else outcome.events
            new = self._store.save(outcome._replace(events=events), self.office.memory, gateway)
        except BaseException as error:
            at_s, self.office.memory = self.office.memory.at_s, copy_of(self._saved)
            if not isinstance(error, sqlite3.Error):
                raise
            raise self._not_saved(error, at_s) from error
        self._saved, self._saved_real_s = copy_of(self.office.memory), time.monotonic()
        if alarm:
            self._unsaved_alarm = None
        if new or events:
            self._on_news()
        return new

    def _not_saved(self, error: Exception, at_s: float) -> NotSaved:
        why = f"cannot write {self._store.path}: {error}"
        if not isinstance(error, sqlite3.OperationalError):
            why += "; start the office again, which repairs it"
        if not self.disk_alarm:
            _log.error("DISK FULL OR FAILED: %s. The gateways keep their readings meanwhile", why)
            self.disk_alarm = self._unsaved_alarm = Event("office_disk_full", at_s)
            self._on_news()
        return NotSaved(why)
