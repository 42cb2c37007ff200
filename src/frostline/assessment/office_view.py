"""What the office knows between flights: of each mote, of the gateways, and of its own publishing."""

import sqlite3
from collections.abc import Collection, Container
from contextlib import closing
from math import inf
from pathlib import Path
from typing import NamedTuple

from frostline.drone.archive.office_access import OfficeReader
from frostline.drone.archive.office_file import last_number
from frostline.formats.survey import HOUR_S, Survey
from frostline.office import core
from frostline.office.alarms import Event
from frostline.office.presence import State
from frostline.office.service import SAVES_WITHIN_S
from frostline.office.store import destinations_in, event_in, memory_in, set_aside_in

_EVENTS_SHOWN = 50
_STOPPED_AFTER_S = 5 * SAVES_WITHIN_S
_TOGETHER_S = 10 * 60  # motes whose last rounds are nearer than this fell together


class GatewayNews(NamedTuple):
    """One admitted gateway. Its figures are as of its last call."""

    mote: int
    called_at: float | None  # the survey hour of that call
    is_heard: bool
    waiting_bytes: int = 0
    lost_batches: int = 0
    is_disk_full: bool = False
    false_batches: int = 0
    is_overdue: bool = False  # it has not called although the office was running, which is an alarm


class Publishing(NamedTuple):
    """How publishing stands for one broker, database or webhook."""

    name: str
    trouble: str  # empty unless the last attempt failed
    waiting: int  # readings and events whose turn has not come
    set_aside: int = 0  # readings and events that it has refused, or that are damaged
    refusal: str = ""  # its reason for refusing one of those

    def summary(self) -> str:
        counts = {"waiting": self.waiting, "set aside": self.set_aside}
        return ", ".join(f"{count:,} {what}" for what, count in counts.items() if count) or "up to date"


class Loss(NamedTuple):
    """A group of motes that were last heard at about the same time."""

    motes: list[int]
    heard_at: float | None  # the survey hour


class OfficeFile:
    """The office's file at one instant, without its readings."""

    def __init__(self, path: Path, admitted: Collection[int]) -> None:
        self.admitted = admitted
        with closing(OfficeReader(path)) as reader:
            reader.ask(self._read)

    def _read(self, file: sqlite3.Connection) -> None:
        self.memory, self.readings, destinations = memory_in(file), last_number(file), destinations_in(file)
        newest = "SELECT number, record FROM events ORDER BY number DESC LIMIT ?"
        events = file.execute(newest, (_EVENTS_SHOWN,)).fetchall()
        self.events: list[Event] = [
            event for _, record in events if (event := event_in(record))
        ]  # newest first
        last = events[0][0] if events else 0
        self.publishing = [
            Publishing(
                one.name,
                one.trouble,
                (0 if one.reading is None else self.readings - one.reading)
                + (0 if one.event is None else last - one.event),
                *set_aside_in(file, one.key),
            )
            for one in destinations
            if one.name
        ]


class OfficeView:
    """What the office knows at this hour, by its own rules applied to its saved memory.

    So if the office has stopped, its news ages and the motes become `unknown`. `accounted` maps each mote
    that a flight has found silent or retired to the hour of that flight.
    """

    def __init__(
        self,
        file: OfficeFile,
        survey: Survey,
        hour: float,
        accounted: dict[int, float],
        unused: Container[int],
    ) -> None:
        office, now_s = core.Office(survey, core.copy_of(file.memory)), max(hour * HOUR_S, file.memory.at_s)
        for gateway in office.memory.gateways.keys() - file.admitted:
            office.forget(gateway)
        office.tick(now_s)
        memory = office.memory
        self.events, self.publishing = file.events, file.publishing
        self.saved_at = _hour_of(file.memory.at_s)
        self.is_running = now_s - file.memory.at_s <= _STOPPED_AFTER_S
        self.states = [State(one).name for one in memory.states]  # by mote, as is the next
        self.heard_at = list(map(_hour_of, core.heard_s(memory, survey.motes).tolist()))
        self.known_at = max((at for at in self.heard_at if at is not None), default=None)
        self.is_sealing = False if memory.has_stopped_sealing else memory.is_sealing
        self.sealed_at = None if (sealed_s := core.last_sealed_s(memory)) is None else sealed_s / HOUR_S
        self.gateways = [_news_of(mote, memory.gateways.get(mote), now_s) for mote in sorted(file.admitted)]
        watched = [
            mote
            for mote, at in enumerate(self.heard_at)
            if accounted.get(mote, -inf) <= (-inf if at is None else at)
            and (at is not None or (mote < survey.deployed and mote not in unused))
        ]
        self.heard = [mote for mote in watched if self.states[mote] == "heard"]
        self.silent = self._together([mote for mote in watched if self.states[mote] == "silent"])
        unknown = [mote for mote in watched if self.states[mote] == "unknown"]
        # These were silent or out of reach when last known. Of the others, only their gateway is not heard.
        self.lost = self._together([mote for mote in unknown if memory.named[mote]])
        self.unknown = unknown
        self.alarmed = {mote for one in memory.alarms or () for mote in one.motes}  # in an open alarm

    def _together(self, motes: list[int]) -> list[Loss]:
        """Group the motes by when they were last heard, with the latest group first."""
        losses: list[Loss] = []
        for mote in sorted(motes, key=lambda mote: -(self.heard_at[mote] or -inf)):
            at, last = self.heard_at[mote], losses[-1].heard_at if losses else None
            is_near = at is not None and last is not None and (last - at) * HOUR_S <= _TOGETHER_S
            if not (losses and (is_near or at == last)):
                losses.append(Loss([], at))
            losses[-1].motes.append(mote)
        return [Loss(sorted(one.motes), one.heard_at) for one in losses]


def _news_of(mote: int, known: core.Gateway | None, now_s: float) -> GatewayNews:
    if known is None:
        return GatewayNews(mote, None, False)
    told = known.heartbeat
    figures = told.waiting_bytes, told.lost_batches, bool(told.is_disk_full), known.false_batches
    return GatewayNews(
        mote, known.called_s / HOUR_S, known.has_called_lately(now_s), *figures, not known.is_heard
    )


def _hour_of(at_s: float) -> float | None:
    return None if at_s == -inf else at_s / HOUR_S
