"""One run and what it showed. A result is one line of JSON, so files of them can be joined."""

import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from math import ceil, inf
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.weathers.seasons import START, Site, weather_of, write_season
from frostline.csv_files import rows_of
from frostline.mote.events import Obstacle, RoundDecided
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import figures_of
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolved import GradeName

_IN_TIME_HOURS = 1.5
_WARM_HOUR = 2  # from which the rate of seals is taken

# By the options of `frostline torture`, the seeds that were late on the cc2420 in 0.1.0 or 0.2.0.
HARD_SEEDS = {
    "--ground shadowed --no-lost-blocks": (700071, 704002),
    "--aimed --ground shadowed --settings --no-lost-blocks": (701158, 701164, 701179, 705129),
    "--aimed --upkeep --no-lost-blocks": (706006, 706170, 710056),
    "--aimed --clocks --ground shadowed --no-lost-blocks": (707053,),
    "--ground discs": (34, 407),
    "--aimed": (243, 425),
}
# These are played from seed 1 on, for what nobody has picked.
TORTURES = "--ground shadowed", "--aimed", "--aimed --ground shadowed --settings", "--aimed --upkeep --clocks"


class Trial(Struct, frozen=True):
    """A weather on a `site`, or else a torture, whose `name` is its options."""

    name: str
    seed: int
    radio: str | None
    link_layer: str | None
    site: Site | None = None
    grade: GradeName = "rough"
    protocol: str = DEFAULT_PROTOCOL
    hours: int | None = None  # if it is cut short
    decodes: bool = True  # or else no flight is checked


class Result(Struct):
    """A run that raised has only an `error`, and a torture has no energy."""

    trial: Trial
    code: str  # the digest of the source that played it
    seconds: float = 0
    error: str = ""
    breaches: dict[str, list[str]] = {}  # by promise
    sealing: dict[str, float] = {}  # the checker's figures for promise 7
    busiest_mj: float = 0
    hourly_mj: list[float] = []  # of the mean mote
    cleared_hour: float = 0  # when the last reading from before the trouble's end sealed
    backlog: int = 0  # the readings that survivors had pending at the trouble's end
    backlog_hours: float | None = None  # from then until 99% of them had sealed; None if they never did
    in_time: float = 0  # the share that sealed in 90 minutes, of all offered until 90 minutes before the end
    p99_minutes: float | None = None  # of those of them that a survivor accepted; None if 99% never sealed
    came_home: float | None = None  # the yield
    pages: list[tuple[int, bool]] = []  # that most motes joined: its batches, and if too few votes came
    sealed_hourly: float = 0
    peak_frames: int = 0
    mean_mj: float = 0
    busiest_total_mj: float | None = None  # with the processor, if that was counted
    stripes: int = 1
    refusal: str = ""  # of the settings, which were played all the same


def code_of(python: str) -> str:
    """The digest of the source that this Python has."""
    return str(_ask_player(python))


def play(keep: Path | None, trial: Trial, python: str = sys.executable) -> Result:
    """An exception is a result too, since a new mote may raise in one run of many."""
    began_s = time.monotonic()
    with _folder(keep, trial) as folder:
        try:
            result = (_play_weather if trial.site else _play_torture)(trial, folder, python)
        except Exception as error:
            result = Result(trial, code_of(python), error=f"{error!r:.600}")
    result.seconds = round(time.monotonic() - began_s, 1)
    return result


@contextmanager
def _folder(keep: Path | None, trial: Trial) -> Iterator[Path]:
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        name = f"{Path(trial.name).stem}-{trial.grade}" if trial.site else "torture"
        yield Path(tempfile.mkdtemp(prefix=f"{name}-{trial.seed}.", dir=keep))
    else:
        with tempfile.TemporaryDirectory() as folder:
            yield Path(folder)


def _answer_of(command: list[str]) -> Any:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        raise ChildProcessError(done.stderr.strip()[-500:])
    return json.loads(done.stdout.splitlines()[0])


def _ask_player(python: str, *words: str) -> Any:
    return _answer_of([python, str(Path(__file__).with_name("player.py")), *words])


def _play_weather(trial: Trial, folder: Path, python: str) -> Result:
    assert trial.site
    keys = {"model": trial.radio, "link_layer": trial.link_layer}
    radio = {key: name for key, name in keys.items() if name}
    path = write_season(folder, trial.name, trial.site, trial.grade, trial.seed, radio, trial.hours)
    weather = weather_of(trial.name)
    order = {"scenario": str(path), "protocol": trial.protocol, "victim": weather.victim, "from_hour": START}
    order |= {"counts": weather.counts_bytecodes, "decodes": trial.decodes}
    result = Result(trial, **_ask_player(python, json.dumps(order)))
    measure_seals(result, folder / "run", trial.hours or weather.hours)
    result.pages = pages_of(folder / "run", trial.site.motes)
    measure_cost(result, folder / "run", trial.hours or weather.hours)
    return result


def measure_seals(result: Result, run: Path, hours: int) -> None:
    dead = {row["mote"] for row in rows_of(run / "faults.csv") if row["kind"] == "destroy"}
    ledger = [
        (
            float(row["at"]),
            float(row["sealed_at"] or inf),
            row["outcome"] == "accepted" and row["mote"] not in dead,
        )
        for row in rows_of(run / "ledger.csv")
    ]
    due = [(sealed_at - at, is_kept) for at, sealed_at, is_kept in ledger if at <= hours - _IN_TIME_HOURS]
    result.in_time = fmean(wait <= _IN_TIME_HOURS for wait, _ in due)
    p99_hours = _p99([wait for wait, is_kept in due if is_kept])
    result.p99_minutes = round(60 * p99_hours, 1) if p99_hours < inf else None
    result.sealed_hourly = sum(_WARM_HOUR <= at <= hours for _, at, _ in ledger) / (hours - _WARM_HOUR)
    if over_hour := weather_of(result.trial.name).over_hour:
        backlog = [sealed_at for at, sealed_at, is_kept in ledger if is_kept and at < over_hour < sealed_at]
        result.backlog, drained_hour = len(backlog), _p99(backlog)
        result.backlog_hours = round(drained_hour - over_hour, 2) if drained_hour < inf else None
        # Readings whose sources are dead or cut off never seal, and are no backlog.
        waited = (sealed_at for at, sealed_at, _ in ledger if at < over_hour and sealed_at < inf)
        result.cleared_hour = max([over_hour, *waited])


def _p99(hours: list[float]) -> float:
    return sorted(hours)[ceil(0.99 * len(hours)) - 1] if hours else inf


def pages_of(run: Path, motes: int) -> list[tuple[int, bool]]:
    """Of the rounds that over five sixths of the motes joined."""
    return [
        (event.batches, event.obstacle == Obstacle.TOO_FEW_VOTES and not event.sealed)
        for _, _, event in read_mote_events(run)
        if isinstance(event, RoundDecided) and event.batches and 6 * event.members > 5 * motes
    ]


def measure_cost(result: Result, run: Path, hours: int) -> None:
    figures = figures_of(run)
    result.peak_frames = figures.peak_frames
    result.mean_mj, result.busiest_mj = round(figures.mean_mj, 1), round(figures.busiest_mj, 1)
    result.busiest_total_mj = round(figures.busiest_total_mj, 1) if figures.counted_motes else None
    energies_mj = defaultdict(list)
    for row in rows_of(run / "radio.csv"):
        energies_mj[int(row["hour"])].append(float(row["energy_mj"]))
    result.hourly_mj = [round(fmean(energies_mj[hour] or [0]), 2) for hour in range(hours)]


def _play_torture(trial: Trial, folder: Path, python: str) -> Result:
    """By the command itself, so that the table's line is what replays it."""
    command = [python, "-m", "frostline", "torture", *trial.name.split(), *radio_flags(trial)]
    command += ["--seeds", str(trial.seed), "--jobs", "1", "--no-shrink", "--json", "--keep", str(folder)]
    outcome, result = _answer_of([*command, "--protocol", trial.protocol]), Result(trial, code_of(python))
    findings = outcome["findings"]
    if not findings:
        result.error = outcome["failures"][0]
        return result
    result.breaches = {promise: one["breaches"] for promise, one in findings.items() if one["breaches"]}
    if stalled := [failure for failure in outcome["failures"] if not failure.startswith("promise ")]:
        result.breaches["7"] = result.breaches.get("7", []) + stalled
    result.sealing = findings["7"]["figures"]
    return result


def radio_flags(trial: Trial) -> list[str]:
    flags = {"--radio": trial.radio, "--link-layer": trial.link_layer}
    return [word for flag, name in flags.items() if name for word in (flag, name)]


def read_results(paths: Iterable[Path]) -> list[Result]:
    """The last of each trial on each code. A line that was cut short counts as not played."""
    results = {}
    for line in (line for path in paths for line in path.read_bytes().splitlines()):
        try:
            result = msgspec.json.decode(line, type=Result)
        except msgspec.DecodeError:
            continue
        results[result.code, result.trial] = result
    return list(results.values())


def append_result(path: Path, result: Result) -> None:
    """The newline comes first, to end a line that was cut short."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(b"\n" + msgspec.json.encode(result))
