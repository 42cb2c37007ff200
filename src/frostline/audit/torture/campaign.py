"""Many seeds on many cores. A seed's folder is removed as soon as it has passed, unless it is to be kept."""

import itertools
import shutil
import tempfile
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from frostline.audit.check import check_run
from frostline.audit.finding import Finding
from frostline.audit.sweep import sweep
from frostline.audit.torture.aimed.assumptions import keeps_the_assumptions
from frostline.audit.torture.branches import Arcs, tracing
from frostline.audit.torture.draw import DrawnScenario, draw
from frostline.audit.torture.fault_schedule import Table
from frostline.audit.torture.shrink import fewest_faults
from frostline.errors import UserError
from frostline.formats.survey import quorum_of
from frostline.sim.scenario.schema import write_scenario

Draw = Callable[[int, Path], DrawnScenario]
Play = Callable[[DrawnScenario, Path], Finding | None]  # what the monitor found, if there was one

_SPARE_SEEDS = 10  # and a tenth of those asked for: a vault that never seals is not redrawn for ever


@dataclass(frozen=True)
class SeedResult:
    """What came of one seed."""

    seed: int
    name: str
    hours: float
    folder: Path
    failures: list[str]
    findings: dict[str, Finding] = field(default_factory=dict)
    counts: bool = True
    fewest_faults: int | None = None  # in shrunk.toml
    arcs: Arcs = field(default_factory=set)

    def figure(self, promise: str, name: str) -> int:
        return int(self.findings[promise].figures.get(name, 0)) if self.findings else 0

    @property
    def sealed(self) -> int:
        return self.figure("3", "sealed")

    @property
    def quorums(self) -> int:
        return self.figure("2", "quorums_decoded")


@dataclass(frozen=True)
class Method:
    """What is done with each seed."""

    play: Play
    draw: Draw = draw
    shrinks: bool = False
    traces: bool = False
    needs_a_decode: bool = True  # an aimed seed may leave no flight a quorum, and be judged by the monitor

    def counts(self, outcome: SeedResult) -> bool:
        """A seed that sealed nothing or decoded no quorum has shown nothing, unless it failed."""
        return bool(outcome.failures or (outcome.sealed and (outcome.quorums or not self.needs_a_decode)))


def try_seed(method: Method, parent: Path, keep: bool, seed: int) -> SeedResult:
    folder = _new_folder(parent, seed)
    arcs = Arcs()
    try:
        drawn = method.draw(seed, folder)
        with tracing(arcs) if method.traces else nullcontext():
            outcome = _play_and_check(method.play, drawn, folder)
        keep = keep or bool(outcome.failures)
        if outcome.failures and method.shrinks:
            outcome = replace(outcome, fewest_faults=_shrink(method.play, drawn, outcome))
        return replace(outcome, counts=method.counts(outcome), arcs=arcs)
    finally:
        if not keep:
            shutil.rmtree(folder)


def torture(
    seeds: range, method: Method, parent: Path, keep: bool, jobs: int | None, scheduler: str | None = None
) -> Iterator[SeedResult]:
    """Outcomes as they come. For each seed that does not count, the next one beyond `seeds` is tried."""
    spares = iter(range(seeds.stop, seeds.stop + _SPARE_SEEDS + len(seeds) // 10))
    work = partial(try_seed, method, parent.absolute() if scheduler else parent, keep)
    waiting: Sequence[int] = seeds
    while waiting:
        void = 0
        for outcome in sweep(work, waiting, jobs, scheduler):
            void += not outcome.counts
            yield outcome
        waiting = list(itertools.islice(spares, void))


def _new_folder(parent: Path, seed: int) -> Path:
    """An earlier failure of the same seed is never overwritten."""
    parent.mkdir(parents=True, exist_ok=True)
    folder = parent / f"seed-{seed}"
    attempts = itertools.count(2)
    while True:
        try:
            folder.mkdir()
            return folder
        except FileExistsError:
            folder = parent / f"seed-{seed}.{next(attempts)}"


def _play_and_check(play: Play, drawn: DrawnScenario, folder: Path) -> SeedResult:
    outcome = partial(SeedResult, drawn.table["seed"], drawn.table["name"], drawn.table["hours"], folder)
    try:
        monitored = play(drawn, folder)
        findings = check_run(folder / "run") | ({monitored.promise: monitored} if monitored else {})
    except UserError:
        raise  # a full disk is not the vault's failure
    except Exception as error:
        (folder / "error.txt").write_text(traceback.format_exc())
        return outcome([f"{error!r:.200} {' '.join(getattr(error, '__notes__', ()))} (see error.txt)"])
    failures = [
        f"promise {promise}: {breach}" for promise in findings for breach in findings[promise].breaches
    ]
    sealing = findings["7"].figures
    quorum = drawn.table.get("quorum", quorum_of(drawn.table["readings_per_hour"]))
    may_seal = 6 * sealing["silent_at_end"] <= quorum
    if may_seal and sealing["newest_sealed_hour"] < drawn.healed_at:
        failures.append(f"sealing did not resume after the roll call of hour {drawn.healed_at:g}")
    return outcome(failures, findings)


def _shrink(play: Play, drawn: DrawnScenario, failed: SeedResult) -> int:
    """Leaves shrunk.toml, which breaks the promise that the seed broke first, or raises if that did."""
    broken = next((promise for promise, finding in failed.findings.items() if finding.breaches), None)

    def still_fails(faults: list[Table]) -> bool:
        table = drawn.table | {"fault": faults}
        if not keeps_the_assumptions(table, failed.folder):
            return False
        with tempfile.TemporaryDirectory(dir=failed.folder) as scratch:
            for sheet in failed.folder.glob("*.csv"):
                shutil.copy(sheet, scratch)
            findings = _play_and_check(play, drawn._replace(table=table), Path(scratch)).findings
        return bool(findings and findings[broken].breaches) if broken else not findings

    faults = fewest_faults(drawn.table["fault"], still_fails)
    write_scenario(failed.folder / "shrunk.toml", drawn.table | {"fault": faults})
    return len(faults)
