"""Meters the processors of a finished run, which so pays nothing for it.

Only at its end is it known which motes were the busiest. So it is played once more, to the same bytes, with
those and a spread of the others recorded. Their traces are then replayed and counted.
"""

from collections.abc import Callable, Sequence
from functools import partial
from math import ceil
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.csv_files import parse_as, read_table, write_rows
from frostline.errors import UserError
from frostline.formats.survey import DIRECT
from frostline.mote.mote import Mote
from frostline.record.events import RadioRow
from frostline.record.processor import (
    MJ_PER_BYTECODE,
    PROCESSOR_FILE,
    ProcessorRow,
    estimated_bytecodes,
    means_by_mote,
)
from frostline.testbed.scenario.resolved import ResolvedScenario
from frostline.testbed.sim.simulator import Simulator
from frostline.testbed.sim.slow_motes import provisioned
from frostline.testbed.traces.counting import Count, count_all
from frostline.testbed.traces.recorder import Recorder

_BUSY_SHARE = 0.04  # they are picked by an estimate, which has put one of the true 1% as low as this
_OTHERS = 24


def sample_of(radio: Sequence[RadioRow]) -> tuple[list[int], list[int]]:
    """The busiest, and others that are spread evenly over the ranks."""
    means_mj = means_by_mote(
        radio, [row.energy_mj + MJ_PER_BYTECODE * estimated_bytecodes(row) for row in radio]
    )
    ranked = sorted(means_mj, key=lambda mote: -means_mj[mote])
    busy = ceil(_BUSY_SHARE * len(ranked)) + 2
    rest = ranked[busy:]
    others = min(_OTHERS, len(rest))
    return ranked[:busy], [rest[(2 * place + 1) * len(rest) // (2 * others)] for place in range(others)]


def require_countable(scenario: ResolvedScenario, hours: float | None) -> None:
    if scenario.link_layer == DIRECT:
        raise UserError("the ideal radio is on no board, so it has no processor to count; add --radio board")
    if scenario.last_hour(hours) < 1:
        raise UserError("the processor is metered by the whole hour; run for one at least")


def meter_processors(
    scenario: ResolvedScenario,
    protocol: str,
    run: Path,
    on_progress: Callable[[float], None] | None = None,
    jobs: int | None = None,
) -> dict[int, Count]:
    """Write the run's processor.csv, which has whole hours as radio.csv does."""
    radio = _radio_of(run)
    busy, others = sample_of(radio)
    with TemporaryDirectory() as scratch:
        again = Path(scratch) / "run"
        with Recorder(Mote, busy + others, Path(scratch)) as recorder:
            simulator = Simulator(scenario, again, protocol, provisioned(recorder))
            for hour in sorted({row.hour for row in radio}):
                simulator.run_until(hour + 1)
                recorder.end_hour()
                if on_progress:
                    on_progress(hour + 1)
            simulator.finish()
        if _radio_of(again) != radio:
            raise RuntimeError(f"{run} is not what this scenario gives, or not with this code")
        counts = dict(zip(recorder.traces, count_all(Mote, [*recorder.traces.values()], jobs), strict=True))
    rows = [
        ProcessorRow(
            row.hour, row.mote, count.running[row.hour], count.visits[row.hour], int(row.mote in busy)
        )
        for row in radio
        if (count := counts.get(row.mote))
    ]
    write_rows(run / PROCESSOR_FILE, ",".join(ProcessorRow._fields), rows)
    return counts


def _radio_of(run: Path) -> list[RadioRow]:
    return read_table(run / "radio.csv", partial(parse_as, RadioRow))
