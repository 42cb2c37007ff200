"""A simulated mesh of real motes, what its run shows, and motes and flash chips that fail."""

import json
from collections import Counter
from collections.abc import Container
from itertools import pairwise
from math import inf
from pathlib import Path
from typing import Any

from frostline.audit.check import check_run
from frostline.csv_files import rows_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.events import StartReason
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash, MoteFactory, ReadingEvent
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.eavesdropping import kind_of
from frostline.sim.mesh import Tap
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.stages import is_first_heir
from tests.support.stub_motes import scenario

MOTES = 64
SURVEY = Survey("desk", MOTES, 40, DEFAULT_PROTOCOL, bytes(32))
FULL_SIZE = Survey("full", 3_000, 800, DEFAULT_PROTOCOL, bytes(32)).config_of(0)
CAMP = {"name": "camp", "hours": 2, "motes": MOTES, "k": 40, "neighbours": 8, "loss": 0.1}
CORNER = {"x": 0, "y": 0, "fraction": 0.25}


def small_mesh(
    out: Path, protocol: str = DEFAULT_PROTOCOL, factory: Any = None, tap: Tap | None = None, **changes: Any
) -> Simulator:
    return Simulator(resolve_scenario(scenario(**CAMP | changes)), out, protocol, factory, tap)


def play_mesh(*arguments: Any, **changes: Any) -> Simulator:
    """A `small_mesh` that has been played to its end."""
    simulator = small_mesh(*arguments, **changes)
    simulator.run()
    return simulator


def turns_forgotten(trial: Simulator) -> set[int]:
    """The next root, if the trial's one fault takes away the record that named it."""
    [fault] = trial.scenario.faults
    if not fault.loses_data:
        return set()
    trial.run_until(fault.at_s / HOUR_S - 0.01)
    cores: Any = trial.mesh.cores
    return {mote for mote in fault.motes if is_first_heir(cores[mote])}


def sparing_the_next_root(trial: Simulator, fault: dict[str, Any]) -> dict[str, Any]:
    """The trial's one fault, with another mote in place of the next root if that was drawn."""
    roots, drawn = turns_forgotten(trial), set(trial.scenario.faults[0].motes)
    others = sorted(set(range(MOTES)) - drawn)[: len(roots)]
    return {key: fault[key] for key in fault if key != "fraction"} | {"motes": [*drawn - roots, *others]}


def elections(starts: list[tuple[float, int, StartReason]]) -> int:
    """How often a round was begun out of turn. Several motes may contend, within the same minute."""
    assert starts
    hours = [hour for hour, _, reason in starts if reason != StartReason.ITS_TURN]
    return sum(hour - before > 1 / 60 for before, hour in pairwise([-inf, *hours]))


class KindsSent(Counter[type]):
    """Frames by their kind. `count` is a tap for a simulator."""

    def count(self, _at_s: float, _sender: int, frame: bytes, _heard: list[int]) -> None:
        self[kind_of(frame)] += 1


def breaches(out: Path) -> dict[str, list[str]]:
    """By promise, for those that the run broke."""
    return {promise: finding.breaches for promise, finding in check_run(out).items() if finding.breaches}


def breaches_of(out: Path, promise: str) -> str:
    return "\n".join(check_run(out)[promise].breaches)


def contents(folder: Path) -> dict[str, bytes]:
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def rewrite_rows(path: Path, place: int, **cells: object) -> None:
    rows: list[dict[str, object]] = list(rows_of(path))
    rows[place].update(cells)
    path.write_text(
        "".join(",".join(map(str, line)) + "\n" for line in [rows[0], *(row.values() for row in rows)])
    )


def uncount_lines(run: Path) -> None:
    """For a test that shortens a finished run's files, and means them to be read as they are."""
    facts = json.loads((run / "run.json").read_text())
    (run / "run.json").write_text(json.dumps(facts | {"lines": {}}))


def fail(*arguments: object) -> None:
    raise OSError("the chip does not answer")


class FailingFlash:
    """A chip of which one operation always fails."""

    def __init__(self, flash: Flash, operation: str) -> None:
        self.read, self.program, self.erase, self.sync = flash.read, flash.program, flash.erase, flash.sync
        setattr(self, operation, fail)


def hasty(until_s: float) -> type[Mote]:
    """Sources that, until then, call a reading sealed as soon as they accept it."""

    class Hasty(Mote):
        def submit_reading(self, payload: bytes, clock_s: float) -> str:
            reading = super().submit_reading(payload, clock_s)
            self.notices += [ReadingEvent(reading, "sealed")] * (clock_s < until_s)
            return reading

    return Hasty


def storing_nothing(motes: Container[int]) -> type[Mote]:
    """Motes that attend rounds as members, and then fail to store any codeword."""

    class Empty(Mote):
        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            if self.config.mote in motes:
                self.state.pages.add_share = self.state.holdings.add_copy = fail

    return Empty


def with_dead_flash(motes: Container[int], operation: str = "program") -> MoteFactory:
    return lambda config, flash, *rest: Mote(
        config, FailingFlash(flash, operation) if config.mote in motes else flash, *rest
    )
