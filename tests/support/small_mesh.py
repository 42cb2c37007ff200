"""A simulated mesh of 64 real motes, and flash chips that fail."""

import csv
from collections.abc import Container
from pathlib import Path
from typing import Any

from frostline.audit.check import check_run
from frostline.formats.survey import Survey
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash, MoteFactory
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.sim.simulator import Simulator

MOTES = 64
SURVEY = Survey("desk", MOTES, 40, DEFAULT_PROTOCOL, bytes(32))


def small_mesh(
    out: Path, protocol: str = DEFAULT_PROTOCOL, factory: MoteFactory | None = None, **scenario: Any
) -> Simulator:
    table = {
        "name": "camp",
        "seed": 1,
        "hours": 2,
        "readings_per_hour": SURVEY.readings_per_hour,
        "basin": {"motes": MOTES},
        "radio": {"neighbours": 8, "loss": 0.1},
    }
    return Simulator(resolve_scenario(table | scenario), out, protocol, factory)


def breaches(out: Path) -> dict[str, list[str]]:
    """By promise, for those that the run broke."""
    return {promise: finding.breaches for promise, finding in check_run(out).items() if finding.breaches}


def rewrite_rows(path: Path, place: int, **cells: object) -> None:
    rows: list[dict[str, object]] = list(csv.DictReader(path.read_text().splitlines()))
    rows[place].update(cells)
    path.write_text(
        "\n".join(",".join(map(str, line)) for line in [rows[0], *(row.values() for row in rows)])
    )


def fail(*arguments: object) -> None:
    raise OSError("the chip does not answer")


class FailingFlash:
    """A chip of which one operation always fails."""

    def __init__(self, flash: Flash, operation: str) -> None:
        self.read, self.program, self.erase, self.sync = flash.read, flash.program, flash.erase, flash.sync
        setattr(self, operation, fail)


def with_dead_flash(motes: Container[int], operation: str = "program") -> MoteFactory:
    return lambda config, flash, *rest: Mote(
        config, FailingFlash(flash, operation) if config.mote in motes else flash, *rest
    )
