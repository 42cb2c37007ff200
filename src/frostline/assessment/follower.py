"""Reads a run's logs as they grow, each line once, and writes nothing."""

import math
from pathlib import Path

import numpy as np

from frostline.audit.record import FaultRow, FlightRow, LedgerRow, Record, fault_row, read_flights
from frostline.formats.survey import HOUR_S, Survey
from frostline.inputs.layouts import layout_of_run
from frostline.inputs.links import read_links
from frostline.mote.events import MoteEvent
from frostline.record.events import Drained, FaultBegan, HourClosed, RostersKept, RunEvent
from frostline.record.log import EVENTS, LogReader, whole_lines
from frostline.record.mote_events import MOTE_EVENTS, parse_mote_events
from frostline.record.run_folder import require_whole
from frostline.record.state import RunState
from frostline.sim.faults import Fault
from frostline.sim.scenario.resolved import by_pair


class RunFollower:
    """Follows a run's event log, to give its record so far.

    ledger.csv and faults.csv will not do, since they are written only at the end.
    """

    def __init__(self, run: Path, survey: Survey) -> None:
        require_whole(run, EVENTS, "links.csv", "flights.csv")
        self.run = run
        self.survey = survey
        self.state = RunState()
        self.mote_events: list[tuple[float, int, MoteEvent]] = []
        self.roll_calls_s: set[int] = set()  # of a live mesh: the take-off of each
        self._layout = layout_of_run(run)
        self._links = by_pair(read_links(run / "links.csv", "", self.survey.motes))
        self._metered: dict[int, HourClosed] = {}
        self._flights: list[FlightRow] = []
        self.log = LogReader(run / EVENTS)
        self._mote_offset = 0

    def catch_up(self) -> None:
        for event in self.log.new_events(RunEvent):
            self.state.apply(event)
            if isinstance(event, RostersKept) and event.rosters.members.called_s:
                self.roll_calls_s.add(event.rosters.members.called_s)
            if isinstance(event, HourClosed):
                self._metered.setdefault(event.hour, event)  # a resumed mesh may close an hour again
        if len(self._flights) < len(self.state.flights):
            self._flights = read_flights(self.run, self.survey)
        if (self.run / MOTE_EVENTS).exists():
            lines = whole_lines(self.run / MOTE_EVENTS, self._mote_offset)
            self._mote_offset += len(lines)
            self.mote_events += parse_mote_events(lines.splitlines())

    def record(self, hours: float) -> Record:
        """The run's record, which ends at `hours`, or at its last event if that is later."""
        ledger = [
            LedgerRow(
                at_s / HOUR_S, mote, payload, outcome, reading, *map(_hours, (sealed_s, expired_s, held_s))
            )
            for (at_s, mote, payload), outcome, reading, sealed_s, expired_s, _, held_s in self.state.ledger
        ]
        return Record(
            self.run,
            self.survey,
            # flights.csv may have rounded a flight's hour up.
            max(hours, self.state.last_s / HOUR_S, *(flight.at for flight in self._flights)),
            lag_hours=0,
            positions_m=np.array(self._layout.positions_m),
            links=self._links,
            faults=list(map(self._fault, self.state.faults)),
            ledger=ledger,
            radio=[row for hour in self._metered.values() for row in hour.radio],
            flights=self._flights,
            on_times=[row for hour in self._metered.values() for row in hour.on_times],
            geography=self._layout.geography,
            flights_by_recovery=self.state.flights_by_recovery,
        )

    def _fault(self, fault: FaultBegan | Drained) -> FaultRow:
        if isinstance(fault, Drained):
            return FaultRow("drained", fault.at_s / HOUR_S, math.inf, 0, 0, [fault.mote])
        until_s = self.state.ended_s.get(fault.number, fault.until_s)
        return fault_row(Fault.of(fault))._replace(until=_hours(until_s))


def _hours(time_s: float | None) -> float:
    return math.inf if time_s is None else time_s / HOUR_S
