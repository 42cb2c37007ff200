"""Meters the processors of a run, from a sample of its motes and hours. Other runs pay nothing for that.

The sample is recorded as the run is played, and its traces are then replayed and counted. It must hold busy
motes, so it is picked by a *pilot*: the same run's first hours, played beforehand. The load moves, so most of
the whole run's busiest are estimated from those. journal/whole-mote.md has the error.
"""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from math import ceil
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.csv_files import parse_as, read_table, write_rows
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.mote import Mote
from frostline.record.events import RadioRow
from frostline.record.processor import (
    MJ_PER_BYTECODE,
    PROCESSOR_FILE,
    ProcessorRow,
    estimated_bytecodes,
    means_by_mote,
)
from frostline.sim.channel import Tap
from frostline.sim.event_queue import Priority
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator
from frostline.sim.slow_motes import provisioned
from frostline.testbed.traces.counting import Count, count_all
from frostline.testbed.traces.recorder import Recorder

_BUSY_SHARE = 0.04  # they are picked by an estimate, which has put one of the true 1% as low as this
_OTHERS = 24
_HOURS_MAX = 10  # that are counted, evenly spread
_PILOT_SHARE = 0.06  # of the hours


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


class ProcessorMeter(ExitStack):
    """Within its `with`, play its `simulator` to the finish, and then `count`."""

    def __init__(self, pilot: Sequence[RadioRow]) -> None:
        super().__init__()
        self.busy, self.others = sample_of(pilot)
        scratch = Path(self.enter_context(TemporaryDirectory()))
        self._recorder = self.enter_context(Recorder(Mote, self.busy + self.others, scratch))

    def simulator(
        self, scenario: ResolvedScenario, run: Path, protocol: str, tap: Tap | None = None
    ) -> Simulator:
        simulator = Simulator(scenario, run, protocol, provisioned(self._recorder), tap)
        for hour in range(1, int(scenario.last_hour(None)) + 1):
            simulator.runner.queue.add(float(hour * HOUR_S), max(Priority), self._recorder.end_hour)
        return simulator

    def count(self, run: Path, jobs: int | None = None) -> dict[int, Count]:
        """Write the run's processor.csv, which has whole hours as radio.csv does."""
        self._recorder.close()
        radio, traces = _radio_of(run), self._recorder.traces
        last = max(row.hour for row in radio)
        hours = range(0, last + 1, 1 + last // _HOURS_MAX)
        counts = dict(zip(traces, count_all(Mote, [*traces.values()], jobs, hours), strict=True))
        rows = [
            ProcessorRow(
                row.hour,
                row.mote,
                count.running[row.hour],
                count.visits[row.hour],
                int(row.mote in self.busy),
            )
            for row in radio
            if row.hour in hours and (count := counts.get(row.mote))
        ]
        write_rows(run / PROCESSOR_FILE, ",".join(ProcessorRow._fields), rows)
        return counts


def pilot_hours(scenario: ResolvedScenario, hours: float | None) -> int:
    return ceil(_PILOT_SHARE * scenario.last_hour(hours))


def pilot_of(
    scenario: ResolvedScenario,
    protocol: str,
    hours: float | None = None,
    on_progress: Callable[[float], None] | None = None,
    is_whole: bool = False,
) -> list[RadioRow]:
    """For a run of so many hours."""
    with TemporaryDirectory() as scratch:
        run = Path(scratch) / "run"
        Simulator(scenario, run, protocol).run(
            hours if is_whole else pilot_hours(scenario, hours), on_progress
        )
        return _radio_of(run)


def meter_processors(
    scenario: ResolvedScenario, protocol: str, run: Path, jobs: int | None = None
) -> dict[int, Count]:
    """For a run that has finished without a meter. It is its own pilot, and is played once more."""
    radio = _radio_of(run)
    with ProcessorMeter(radio) as meter, TemporaryDirectory() as scratch:
        meter.simulator(scenario, again := Path(scratch) / "run", protocol).run(radio[-1].hour + 1)
        if _radio_of(again) != radio:
            raise RuntimeError(f"{run} is not what this scenario gives, or not with this code")
        return meter.count(run, jobs)


def _radio_of(run: Path) -> list[RadioRow]:
    return read_table(run / "radio.csv", partial(parse_as, RadioRow))
