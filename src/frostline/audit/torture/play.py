"""Playing a drawn scenario, in the simulator or on processes.

Either way leaves scenario.toml beside the run. `frostline sim` on that file repeats a simulated run exactly.
"""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

from frostline.audit.finding import Finding
from frostline.audit.monitor.checker import Monitor
from frostline.audit.torture.draw import DrawnScenario
from frostline.audit.torture.fault_schedule import Table
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import MoteFactory
from frostline.sim.faults import BROWN_OUT_S
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import FlightPlan
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator

_STEP_HOURS = 0.000_137  # half a second, and off the round numbers on which motes' timers fall


class ProcessRunFailed(Exception):
    """`frostline run` did not finish."""


def in_simulator(
    drawn: DrawnScenario, folder: Path, protocol: str, mote_factory: MoteFactory | None = None
) -> Finding:
    """Flights are flown from here, since those that follow a seal at once have no time until it happens."""
    scenario = resolve_scenario(drawn.table, folder / "scenario.toml", protocol)
    seal_flights = list(drawn.seal_flights)
    crashes_s = [fault.at_s for fault in scenario.faults if fault.kind == "crash"]

    def is_in_brown_out(at_s: float) -> bool:
        """A replay would know of the flight and cut the brown-out short, and so would differ."""
        return any(0 <= crash_s - at_s <= BROWN_OUT_S for crash_s in crashes_s)

    written = zip(drawn.table["flight"], scenario.flights, strict=True)
    planned = [(table, flight) for table, flight in written if not is_in_brown_out(flight.at_s)]
    flown: list[Table] = []
    simulator = Simulator(replace(scenario, flights=[]), folder / "run", protocol, mote_factory)
    monitor = Monitor.attached_to(simulator)

    def fly(table: Table, flight: FlightPlan) -> None:
        flown.append(table)
        simulator.fly(replace(flight, number=len(flown) - 1))

    try:
        while planned:
            next_hour = planned[0][0]["at"]
            hour = round(max(simulator.hour, min(seal_flights, default=scenario.hours)) + _STEP_HOURS, 6)
            if next_hour <= hour:
                simulator.run_until(next_hour)
                fly(*planned.pop(0))
                continue
            simulator.run_until(hour)
            is_fresh = simulator.ledger.last_seal_s > (hour - _STEP_HOURS) * HOUR_S
            if is_fresh and not is_in_brown_out(hour * HOUR_S):
                seal_flights.pop(0)
                fatal = (fault for fault in scenario.faults if fault.is_fatal and fault.at_s <= hour * HOUR_S)
                destroyed = {mote for fault in fatal for mote in fault.motes}
                everyone = tuple(mote for mote in range(len(scenario.basin)) if mote not in destroyed)
                fly(_survey_flight(hour), FlightPlan(0, hour * HOUR_S, everyone, False))
        simulator.run_until(scenario.hours)
    finally:
        write_scenario(
            folder / "scenario.toml", drawn.table | {"flight": flown + [table for table, _ in planned]}
        )
        simulator.finish()
    return monitor.finding()


def as_written(
    drawn: DrawnScenario, folder: Path, protocol: str, mote_factory: MoteFactory | None = None
) -> Finding:
    """In the simulator, for a scenario with no flights that wait for a seal."""
    write_scenario(folder / "scenario.toml", drawn.table)
    scenario = resolve_scenario(drawn.table, folder / "scenario.toml", protocol)
    simulator = Simulator(scenario, folder / "run", protocol, mote_factory)
    monitor = Monitor.attached_to(simulator)
    simulator.run()
    return monitor.finding()


def on_processes(drawn: DrawnScenario, folder: Path, protocol: str, hour_seconds: float | None) -> None:
    """Nobody can know here when a seal will come, so the flights after seals come at fixed times."""
    flights = drawn.table["flight"] + [_survey_flight(hour) for hour in drawn.seal_flights]
    write_scenario(folder / "scenario.toml", drawn.table | {"flight": flights})
    command = [sys.executable, "-m", "frostline", "run", str(folder / "scenario.toml")]
    command += ["--out", str(folder / "run"), "--protocol", protocol]
    command += ["--hour-seconds", str(hour_seconds)] if hour_seconds else []
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        raise ProcessRunFailed(done.stderr.strip())


def _survey_flight(hour: float) -> Table:
    """Over every mote, but with a selection, so that it is no roll call."""
    return {"at": hour, "fraction": 1.0}
