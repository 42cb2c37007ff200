"""Plays and checks one scenario, in a process of its own, and prints what it found as JSON.

    python player.py            # prints the digest of this Python's Frostline
    python player.py ORDER      # the arguments of `play`, as JSON

Another checkout's Python may run it, back to that of release 0.3.0. So it imports nothing from `benchmarks`,
and at its top nothing that 0.3.0 lacks.
"""

import json
import sys
import tomllib
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import patch

from frostline.audit.check import check_history
from frostline.audit.history import History
from frostline.audit.promises import p7_liveness
from frostline.audit.record import read_record
from frostline.compiled import restart_compiled, source_digest
from frostline.errors import UserError
from frostline.mote.events import RoundStarted
from frostline.record.mote_events import read_mote_events

try:
    from frostline.sim.scenario.resolve import load_scenario, lone_fault, resolve_scenario
    from frostline.sim.scenario.resolved import ResolvedScenario
    from frostline.sim.simulator import Simulator
except ModuleNotFoundError:  # release 0.3.0
    from frostline.testbed.scenario.resolve import load_scenario, lone_fault, resolve_scenario
    from frostline.testbed.scenario.resolved import ResolvedScenario
    from frostline.testbed.sim.simulator import Simulator

_STEPS = 120  # in an hour, at each of which the killer looks
_PEAK_SHARE = 0.7  # of the last hour's peak, since this hour's is known only when it has passed


def play(scenario: str, protocol: str, victim: str, from_hour: int, counts: bool, decodes: bool) -> Any:
    """The run is left beside the scenario. It `counts` bytecodes, and `decodes` its flights, if told to."""
    season, refusal = _load(Path(scenario))
    run = Path(scenario).with_name("run")
    if counts:
        from frostline.testbed.processor_meter import ProcessorMeter, pilot_of

        with ProcessorMeter(pilot_of(season, protocol)) as meter:
            meter.simulator(season, run, protocol).run()
            meter.count(run, jobs=1)
    elif victim:
        _kill_hourly(Simulator(season, run, protocol), victim, from_hour)
    else:
        Simulator(season, run, protocol).run()
    return {"refusal": refusal, **check(run, decodes)}


def _load(path: Path) -> tuple[ResolvedScenario, str]:
    """Settings that are refused are played all the same, since the limits are set from these runs."""
    try:
        return load_scenario(path), ""
    except UserError as refusal:
        table = tomllib.loads(path.read_text())
        k, quorum = table["readings_per_hour"], table.pop("quorum", None)
        window_hours = table.pop("window_hours", None)
        light = resolve_scenario(table | {"readings_per_hour": 1}, path)
        season = replace(
            light, readings_per_hour=k, chosen_quorum=quorum, window_hours=window_hours or light.window_hours
        )
        return season, str(refusal).removeprefix(f"{path}: ")


def _kill_hourly(simulator: Simulator, victim: str, from_hour: int) -> None:
    """Destroys one mote in each hour, when some mote sends nearly as fast as any did in the hour before.

    The `relay` is that mote, and the `owner` the last to begin a round. An hour with no such peak has its
    death at the end.
    """
    faults, season, last_peak = simulator.runner.faults, simulator.scenario, 0
    for hour in range(from_hour - 1, int(season.hours)):
        simulator.run_until(hour)
        before, peak, is_due = [0] * len(season.basin), 0, hour >= from_hour
        for step in range(1, _STEPS):
            simulator.run_until(hour + step / _STEPS)
            sent = [len(times_s) for times_s in simulator.meter.tally.sent_at_s]
            frames, mote = max((sent[mote] - before[mote], mote) for mote in range(len(sent)))
            before, peak = sent, max(peak, frames)
            if is_due and (frames >= _PEAK_SHARE * last_peak or step == _STEPS - 1):
                if victim == "owner":
                    events = read_mote_events(simulator.folder.path)
                    owners = [one for _, one, event in events if isinstance(event, RoundStarted)]
                    mote = next((one for one in reversed(owners) if one not in faults.dead), mote)
                death = {"at": simulator.hour, "kind": "destroy", "motes": [mote]}
                faults.inject(lone_fault(death, season.basin, season.seed, hour - from_hour, faults.dead))
                is_due = False
        last_peak = peak
    simulator.run()


def check(run: Path, decodes: bool) -> dict[str, Any]:
    """Every protocol is held to all the deadlines of promise 7, as the default one is."""
    record = read_record(run)
    home: set[str] = set()
    with patch.object(p7_liveness, "DEFAULT_PROTOCOL", record.survey.protocol, create=True):
        findings = check_history(
            History(record),
            record.flights if decodes else [],
            jobs=1,
            say=lambda _: None,
            on_evidence=lambda evidence: home.update(evidence.everyone.returned),
        )
    return {
        "code": source_digest(),
        "breaches": {promise: one.breaches for promise, one in findings.items() if one.breaches},
        "sealing": {name: float(figure) for name, figure in findings["7"].figures.items()},
        "came_home": len(home) / len(record.ledger) if decodes else None,
        "stripes": record.survey.stripes,
    }


if __name__ == "__main__":
    restart_compiled()
    print(json.dumps(play(**json.loads(sys.argv[1])) if sys.argv[1:] else source_digest()))
