"""The extra events of a run on many machines, besides those of any run.

A *host* is a machine that runs some of the motes, and the *observer* collects all hosts' events in one log.
An *incarnation* of a host lasts from one start of its command to the end of that process.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple, TypeVar

from msgspec import Struct

from frostline.drone.state import SurveyState
from frostline.record.events import Drained, Event, Finalised, OfferAnswered, OfferMade, UplinkUsed
from frostline.sim.meter import Tally
from frostline.testbed.cluster.config import ClusterConfig

_Kind = TypeVar("_Kind", bound=Event)
_FramesByKind = list[tuple[tuple[bytes, int], int]]


class Booted(Event):
    """A host's command has started. This is the first event of an incarnation."""

    flash_as_of_s: float | None  # when its motes' flash was last in use; None if it was blank


class Stalled(Event):
    """The host was stalled from `since_s` until now."""

    since_s: float


class Failed(Event):
    """A process of the host died by itself, which ends the incarnation."""

    why: str


class Silence(NamedTuple):
    """An interval in which nothing came from another host. If it goes on, it is reported with the same
    `since_s`.
    """

    peer: int
    since_s: float
    until_s: float
    was_heard: bool  # at `since_s`, rather than never in this incarnation


class Traffic(Struct, array_like=True):
    """Counts of datagrams between hosts."""

    sent: int = 0
    received: int = 0
    delay_s: float = 0.0  # summed over those received; it includes the difference of the clocks
    refused: int = 0  # not authentic


class Polled(Event):
    """A host's report of its lag, load and traffic, about every survey minute.

    The counts are of its whole incarnation so far.
    """

    lag_s: float  # the worst since the last time
    cpu_s: float
    dropped: int
    traffic: Traffic
    silences: list[Silence]


class Metered(Event):
    """A host's count of the frames that its motes sent and heard. Motes with none are left out."""

    hour: int
    radio: dict[int, tuple[list[float], int, int, int]]  # times and bytes sent, then frames and bytes heard
    tx_kinds: _FramesByKind
    rx_kinds: _FramesByKind
    flash_bytes: dict[int, int]

    @classmethod
    def of(cls, tally: Tally, now_s: float, hour: int, flash_bytes: dict[int, int]) -> "Metered":
        radio = {}
        for mote in flash_bytes:
            sent_at_s = [round(at_s, 1) for at_s in tally.sent_at_s[mote]]
            if (heard := tally.heard[mote]).frames or sent_at_s:
                radio[mote] = sent_at_s, tally.tx_bytes[mote], heard.frames, heard.size
        return cls(now_s, hour, radio, [*tally.tx_kinds.items()], [*tally.rx_kinds.items()], flash_bytes)

    def add_to(self, tally: Tally) -> None:
        for mote, counts in self.radio.items():
            tally.add_mote(mote, *counts)
        tally.add_kinds(self.tx_kinds, self.rx_kinds)


class Uploaded(Event):
    """A gateway of the scenario has sent this to the office (uploads.py)."""

    gateway: int
    upload: bytes


class MotesReported(Event):
    """What a host's motes have said about themselves since its last report (mote_reports.py)."""

    lines: dict[int, str]  # as in mote-events.jsonl, by their offsets in the host's own file


# A host's faults are not among these: the scenario has them, also for a host that never lives to tell.
_OfMotes = OfferMade | OfferAnswered | Finalised | Drained | UplinkUsed | Uploaded | MotesReported
HostEvent = _OfMotes | Booted | Stalled | Failed | Polled | Metered


class OutboxEntry(Struct, array_like=True, tag=True):
    """A host's event, with the numbers that identify it, since it may be delivered more than once."""

    host: int
    incarnation: int  # the wall clock at its start, in nanoseconds, as a counter would be lost with the disk
    number: int
    event: HostEvent

    @property
    def id(self) -> tuple[int, int]:
        """The key that identifies this event among those of its host."""
        return self.incarnation, self.number


class ObserverStarted(Event):
    """The first event of the observer's log, which says what run it belongs to."""

    config: ClusterConfig
    fingerprint: str
    marks_its_end: bool = False  # an earlier release's did not


class ObserverEnded(Event):
    """The last event of an observer that stayed to the run's end."""


class AnswersStored(Event):
    """The answers of the flight that began at `at_s` are on the observer's disk. Its roll call comes next."""

    flight: int
    answered: list[int]
    at_take_off: SurveyState
    rosters: SurveyState


class Landed(Event):
    """A flight is over, with its roll call and the handing out of any new roster."""

    flight: int
    rosters: SurveyState


ObserverEvent = OutboxEntry | ObserverStarted | ObserverEnded | AnswersStored | Landed


class Incarnation(NamedTuple):
    """All that is known of one incarnation of a host, in order."""

    host: int
    booted: Booted
    events: list[HostEvent]

    def of_kind(self, kind: type[_Kind]) -> list[_Kind]:
        return [event for event in self.events if isinstance(event, kind)]


def lost_events(log: Sequence[ObserverEvent]) -> int:
    """How many events a host discarded as safely stored, although the observer's log lacks them.

    That happens if the observer is given an old disk.
    """
    numbers = defaultdict(set)
    for one in log:
        if isinstance(one, OutboxEntry):
            numbers[one.host, one.incarnation].add(one.number)
    landed = {one.flight for one in log if isinstance(one, Landed)}
    unstored = landed - {one.flight for one in log if isinstance(one, AnswersStored)}
    return len(unstored) + sum(max(held) + 1 - len(held) for held in numbers.values())


def has_its_end(log: Iterable[ObserverEvent], end_s: float) -> bool:
    """Whether the observer's log still has its end, so that no host's last events are missing.

    It does if the last observer ended properly, as did any earlier one that had a host's event from the run's
    end. Nothing else could show that loss, since no later event's number would leave a gap.
    """
    is_open = has_seen_the_end = False
    for one in log:
        match one:
            case ObserverStarted():
                if is_open and has_seen_the_end:
                    return False
                is_open, has_seen_the_end = one.marks_its_end, False
            case ObserverEnded():
                is_open = False
            case OutboxEntry():
                has_seen_the_end |= one.event.at_s >= end_s
    return not is_open


def incarnations_in(log: Iterable[ObserverEvent]) -> list[Incarnation]:
    """Group the log's events by the incarnation of the host that sent them, the oldest first for each host.

    An incarnation whose first event was lost with a disk is left out.
    """
    reports = {(one.host, *one.id): one.event for one in log if isinstance(one, OutboxEntry)}
    events_of = defaultdict(list)
    for (host, incarnation, _), event in sorted(reports.items()):
        events_of[host, incarnation].append(event)
    return [
        Incarnation(host, events[0], events)
        for (host, _), events in events_of.items()
        if isinstance(events[0], Booted)
    ]
