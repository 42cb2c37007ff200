"""What the events of a run add up to. A run that resumes, and a client of a live mesh, learn it from here.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

from typing import Protocol

from frostline.drone.state import SurveyState
from frostline.record import events
from frostline.record.events import BrownedOut, Drained, Event, FaultBegan, Flown
from frostline.record.ledger import Ledger


class RunState:
    """A run's ledger, faults and flights so far. Call `apply` with each event in the order of the log.

    Events that it does not know are ignored.
    """

    def __init__(self) -> None:
        self.last_s = 0.0
        self.ledger = Ledger()
        self.faults: list[FaultBegan | Drained] = []
        self.browned_out_s: dict[tuple[int, int], float] = {}  # by the fault's number and the mote
        self.ended_s: dict[int, float] = {}  # by the fault's number
        self.flights: list[Flown] = []
        self.rosters: SurveyState | None = None
        self.flights_by_recovery: int | None = None  # up to the last `fly --recover`, with its own
        self.snapshots_s: list[float] = []

    @property
    def faults_begun(self) -> list[FaultBegan]:
        return [fault for fault in self.faults if isinstance(fault, FaultBegan)]

    @property
    def faults_unended(self) -> list[FaultBegan]:
        """The faults that have begun and not ended, including those of kinds that never end."""
        return [fault for fault in self.faults_begun if fault.number not in self.ended_s]

    @property
    def drained(self) -> list[int]:
        return [fault.mote for fault in self.faults if isinstance(fault, Drained)]

    def apply(self, event: Event) -> None:
        self.last_s = max(self.last_s, event.at_s)
        match event:
            case events.OfferMade() | events.OfferAnswered() | events.Finalised():
                self.ledger.apply(event)
            case FaultBegan() | Drained():
                self.faults.append(event)
            case BrownedOut():
                self.browned_out_s[self.faults_begun[-1].number, event.mote] = event.at_s
            case events.FaultEnded():
                self.ended_s[event.number] = event.at_s
            case Flown():
                self.flights.append(event)
            case events.RostersKept():
                if event.rosters.keys.recovered_epoch != (
                    self.rosters.keys.recovered_epoch if self.rosters else 0
                ):
                    self.flights_by_recovery = len(self.flights)
                self.rosters = event.rosters
            case events.SnapshotTaken():
                self.snapshots_s.append(event.at_s)


class Recorder(Protocol):
    """Where a run's events go, such as a `RunFolder`."""

    state: RunState

    def add(self, event: Event) -> None:
        """Keep the event, and apply it to `state`."""
