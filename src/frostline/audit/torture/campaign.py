"""Many seeds on many cores. A seed's folder is removed as soon as it has passed, unless it is to be kept."""

import itertools
import shutil
import traceback
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from frostline.audit.check import check_run
from frostline.audit.finding import Finding
from frostline.audit.sweep import sweep
from frostline.audit.torture.draw import USUAL_MOTES, Drawn, draw
from frostline.errors import UserError
from frostline.formats.survey import quorum_of

Play = Callable[[Drawn, Path], None]

_SPARE_SEEDS = 10  # and a tenth of those asked for: a vault that never seals must not be redrawn for ever


@dataclass(frozen=True)
class Outcome:
    seed: int
    name: str
    hours: float
    folder: Path
    failures: list[str]
    findings: dict[str, Finding] = field(default_factory=dict)

    def figure(self, promise: str, name: str) -> int:
        return int(self.findings[promise].figures.get(name, 0)) if self.findings else 0

    @property
    def sealed(self) -> int:
        return self.figure("3", "sealed")

    @property
    def quorums(self) -> int:
        return self.figure("2", "quorums_decoded")

    @property
    def counts(self) -> bool:
        """A seed that sealed nothing or decoded no quorum has shown nothing, unless it failed."""
        return bool(self.failures or (self.sealed and self.quorums))


def try_seed(
    play: Play, parent: Path, keep: bool, seed: int, motes: int = USUAL_MOTES, shadowed: bool = False
) -> Outcome:
    folder = _new_folder(parent, seed)
    try:
        outcome = _play_and_check(play, folder, seed, motes, shadowed)
        keep = keep or bool(outcome.failures)
        return outcome
    finally:
        if not keep:
            shutil.rmtree(folder)


def torture(
    seeds: range,
    play: Play,
    parent: Path,
    keep: bool,
    jobs: int | None,
    scheduler: str | None = None,
    motes: int = USUAL_MOTES,
    shadowed: bool = False,
) -> Iterator[Outcome]:
    """Outcomes as they come. For each seed that does not count, the next one beyond `seeds` is tried."""
    spares = iter(range(seeds.stop, seeds.stop + _SPARE_SEEDS + len(seeds) // 10))
    work = partial(
        try_seed, play, parent.absolute() if scheduler else parent, keep, motes=motes, shadowed=shadowed
    )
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
    folder, attempts = parent / f"seed-{seed}", itertools.count(2)
    while True:
        try:
            folder.mkdir()
            return folder
        except FileExistsError:
            folder = parent / f"seed-{seed}.{next(attempts)}"


def _play_and_check(play: Play, folder: Path, seed: int, motes: int, shadowed: bool) -> Outcome:
    drawn = draw(seed, folder, motes, shadowed)
    outcome = partial(Outcome, seed, drawn.table["name"], drawn.table["hours"], folder)
    try:
        play(drawn, folder)
        findings = check_run(folder / "run")
    except UserError:
        raise  # a full disk is not the vault's failure
    except Exception as error:
        (folder / "error.txt").write_text(traceback.format_exc())
        return outcome([f"{error!r:.200} {' '.join(getattr(error, '__notes__', ()))} (see error.txt)"])
    failures = [
        f"promise {promise}: {breach}" for promise in findings for breach in findings[promise].breaches
    ]
    sealing = findings["7"].figures
    may_seal = 6 * sealing["silent_at_end"] <= quorum_of(drawn.table["readings_per_hour"])
    if may_seal and sealing["newest_sealed_hour"] < drawn.healed_at:
        failures.append(f"sealing did not resume after the roll call of hour {drawn.healed_at:g}")
    return outcome(failures, findings)
