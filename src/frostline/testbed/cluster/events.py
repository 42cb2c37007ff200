"""The events that hosts report, and those that the observer adds to them.

An *incarnation* of a host lasts from one start of its command to the end of that process.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from frostline.drone.rosters import Rosters
from frostline.testbed.cluster.config import ClusterConfig
from frostline.testbed.ledger import Outcome
from frostline.testbed.meter import KindRow, Tally

_TICKS_PER_S = 10  # in which a frame's time is written


class _Entry(msgspec.Struct, array_like=True, tag=str.lower):
    at_s: float


class Booted(_Entry):
    """The first event of an incarnation."""

    flash_as_of_s: float | None  # when its motes' flash was last in use; None if it was blank


class Offered(_Entry):
    mote: int
    payload: bytes
    outcome: Outcome
    reading: str


class Noticed(_Entry):
    mote: int
    reading: str
    state: Literal["sealed", "expired"]


class Drained(_Entry):
    mote: int


class Stalled(_Entry):
    since_s: float


class Failed(_Entry):
    """A process of the host died by itself, which ends the incarnation."""

    why: str


class Kinds(_Entry):
    rows: list[KindRow]


class Silence(NamedTuple):
    """Nothing came from a peer. One that goes on is told again at each look, with the same `since_s`."""

    peer: int
    since_s: float
    until_s: float
    was_heard: bool  # at `since_s`, rather than never in this incarnation


class Traffic(msgspec.Struct, array_like=True):
    """Counts of datagrams between hosts."""

    sent: int = 0
    received: int = 0
    delay_s: float = 0.0  # summed over those received; it includes the difference of the clocks
    refused: int = 0  # not authentic


class Metered(NamedTuple):
    mote: int
    sent_ticks_ago: list[int]
    tx_bytes: int
    rx_frames: int
    rx_bytes: int
    flash_bytes: int


class Look(_Entry):
    """All since the last look, about a survey minute ago."""

    hour: int
    lag_s: float
    cpu_s: float
    dropped: int
    traffic: Traffic
    silences: list[Silence]
    radio: list[Metered]

    def add_to(self, tally: Tally) -> None:
        for mote, sent_ticks_ago, tx_bytes, rx_frames, rx_bytes, _ in self.radio:
            tally.sent_at_s[mote] += [self.at_s - ticks / _TICKS_PER_S for ticks in sent_ticks_ago]
            tally.tx_bytes[mote] += tx_bytes
            tally.rx_frames[mote] += rx_frames
            tally.rx_bytes[mote] += rx_bytes


HostEvent = Booted | Offered | Noticed | Drained | Stalled | Failed | Kinds | Look


def metered(tally: Tally, mote: int, now_s: float, flash_bytes: int) -> Metered:
    ticks = [round((now_s - sent_s) * _TICKS_PER_S) for sent_s in tally.sent_at_s[mote]]
    return Metered(
        mote, ticks, tally.tx_bytes[mote], tally.rx_frames[mote], tally.rx_bytes[mote], flash_bytes
    )


class Reported(msgspec.Struct, array_like=True, tag=str.lower):
    """A host's event, with what it takes to know it again. It may be delivered more than once."""

    host: int
    incarnation: int  # the wall clock at its start, in nanoseconds, as a counter would be lost with the disk
    number: int
    event: HostEvent

    @property
    def id(self) -> tuple[int, int]:
        """Among the events of its host."""
        return self.incarnation, self.number


class ObserverStarted(_Entry):
    """The first event of the observer's log, which says what run it belongs to."""

    config: ClusterConfig
    fingerprint: str


class AnswersStored(_Entry):
    """The answers of the flight that began at `at_s` are on the observer's disk. Its roll call comes next."""

    flight: int
    answered: list[int]
    at_take_off: Rosters
    rosters: Rosters


class Landed(_Entry):
    """A flight is over, with its roll call and the handing out of any new roster."""

    flight: int
    rosters: Rosters


ObserverEvent = Reported | ObserverStarted | AnswersStored | Landed


class Incarnation(NamedTuple):
    """All that is known of one incarnation of a host, in order."""

    host: int
    booted: Booted
    events: list[HostEvent]

    @property
    def looks(self) -> list[Look]:
        return [event for event in self.events if isinstance(event, Look)]


def incarnations_in(log: Iterable[ObserverEvent]) -> list[Incarnation]:
    """For each host, they are in order of birth. One whose first event was lost with a disk is left out."""
    reports = {(one.host, *one.id): one.event for one in log if isinstance(one, Reported)}
    events_of = defaultdict(list)
    for (host, incarnation, _), event in sorted(reports.items()):
        events_of[host, incarnation].append(event)
    return [
        Incarnation(host, events[0], events)
        for (host, _), events in events_of.items()
        if isinstance(events[0], Booted)
    ]
