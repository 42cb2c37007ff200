"""Whether a scenario stays within what safety assumes, worked out before it is played."""

from dataclasses import replace
from pathlib import Path

from frostline.audit.history import History
from frostline.audit.record import DEATHS, FlightRow, planned_record
from frostline.audit.torture.fault_schedule import Table
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario


def keeps_the_assumptions(table: Table, folder: Path) -> bool:
    """Only dead motes are retired, and none that forgot a roll call can seal as if there had been none."""
    ground = {key: table[key] for key in table if key != "traffic"}
    # Whether the window fits is for the protocol that plays it to say.
    scenario = resolve_scenario(ground | {"window_hours": 1}, folder / "scenario.toml")
    scenario = replace(scenario, window_hours=table.get("window_hours", DEFAULT_WINDOW_HOURS))
    record = planned_record(scenario, scenario.survey(DEFAULT_PROTOCOL, bytes(32)))
    unflown = History(record)
    flights = []
    for flight in scenario.flights:
        at = flight.at_s / HOUR_S
        if not all(unflown.faults_of(mote, DEATHS, at) for mote in flight.retire):
            return False
        answered = {mote: True for mote in flight.motes if unflown.up[unflown.interval_at(at), mote]}
        orders = flight.retire, flight.briefs, flight.new_key
        flights.append(FlightRow(flight.number, at, flight.roll_call, answered, *orders))
    return not History(replace(record, flights=flights)).knowledge.split_brains
