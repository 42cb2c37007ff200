"""Results as Markdown: for each code, radio and basin a row a season, and then the tortures that failed."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import ceil, inf
from pathlib import Path
from statistics import fmean, median

from msgspec.structs import replace

from benchmarks.weathers.seasons import WEATHERS, calm_twin
from benchmarks.weathers.trials import Result, Trial, radio_flags

RECOVERED_TIMES = 1.5  # what an hour may cost after the trouble, against fair weather
_RECOVERY_HOURS = 3  # from the clearing of the backlog
_FEWEST_HOURS = 2  # one hour alone has one round or two, and so says little
_FULL_BATCHES = 8  # of a page at k = 800
_VERDICTS = "promise 7", "other promises"
_SEALS = "in 90 min", "yield", "minutes for 99%", "sealed an hour"
_COSTS = "most frames", "mean, mJ", "busiest 1%, mJ", "with the processor", "cost afterwards"


def share_in_time(result: Result, *deadlines: str) -> float:
    """Of the readings that were owed a seal. The least over the checker's deadlines that are named."""
    figures = result.sealing
    owed = [name for name in deadlines if figures.get(f"owed_in_{name}")]
    return min((figures[f"sealed_in_{name}"] / figures[f"owed_in_{name}"] for name in owed), default=1)


def _settled_hour(result: Result) -> int:
    return ceil(result.cleared_hour) + _RECOVERY_HOURS - 1


def _last_start(result: Result) -> int:
    return len(result.hourly_mj) - _FEWEST_HOURS


def cost_afterwards(result: Result, calm: Result) -> float:
    """The mean mote's energy against the calm run's, from the third hour after the backlog cleared."""
    first = min(_settled_hour(result), _last_start(result))
    return fmean(result.hourly_mj[first:]) / fmean(calm.hourly_mj[first:])


def lines(results: Sequence[Result]) -> Iterator[str]:
    groups = defaultdict(list)
    for result in results:
        trial = result.trial
        flags = ["--protocol", trial.protocol, *radio_flags(trial)]
        flags += [f"--hours {trial.hours}"] * bool(trial.hours) + ["--no-decode"] * (not trial.decodes)
        groups[" ".join(flags), result.code].append(result)
    for (options, code), group in sorted(groups.items()):
        hours = sum(result.seconds for result in group) / 3600
        yield f"## `{options}`, source {code[:8]}: {len(group)} runs in {hours:.2f} core-hours\n"
        for site in sorted({result.trial.site for result in group if result.trial.site}, key=str):
            yield f"{site}\n"
            yield from _weathers({one.trial: one for one in group if one.trial.site == site})
        yield from _tortures([result for result in group if not result.trial.site])
        yield from (f"{_label(one.trial)} raised {one.error}\n" for one in group if one.error)


def _weathers(results: dict[Trial, Result]) -> Iterator[str]:
    yield _row("season", "grade", *_VERDICTS, *_SEALS, *_COSTS)
    yield _row(*["---"] * (2 + len(_VERDICTS)), *["--:"] * len(_SEALS + _COSTS))
    for name in *WEATHERS, *sorted({trial.name for trial in results} - {*WEATHERS}):
        for grade in "rough", "harsh":
            if runs := [one for trial, one in results.items() if (trial.name, trial.grade) == (name, grade)]:
                cells = _sealing(runs), _others(runs), *_figures(runs), _recovery(runs, results)
                notes = [f"{runs[0].stripes} stripes"] * (runs[0].stripes > 1)
                notes += ["refused"] * bool(runs[0].refusal)
                yield _row(", ".join([Path(name).stem, *notes]), grade, *cells)
    runs = [result for trial, result in results.items() if trial.name in WEATHERS]
    yield f"\nPromise 7 was kept in {sum(map(_is_in_time, runs))} of {len(runs)} weathers.\n" if runs else ""
    if pages := [page for run in runs if run.trial.grade == "harsh" for page in run.pages]:
        full = [has_failed for batches, has_failed in pages if batches >= _FULL_BATCHES]
        yield (
            f"On harsh ground, {sum(has_failed for _, has_failed in pages)} of {len(pages)} pages failed for"
            f" too few votes, and {sum(full)} of the {len(full)} that had {_FULL_BATCHES} batches or more.\n"
        )
    for trial, result in results.items():
        if trial.name == "partition" and result.backlog:
            took = "never sealed" if result.backlog_hours is None else f"took {result.backlog_hours:g} hours"
            yield f"{_label(trial)}: 99% of a backlog of {result.backlog:,} {took}.\n"


def _figures(runs: list[Result]) -> list[str]:
    """Of several seeds, the worst. Energy is the median, and then the worst."""
    if not (runs := [run for run in runs if not run.error]):
        return [""] * (len(_SEALS + _COSTS) - 1)
    yields = [run.came_home for run in runs if run.came_home is not None]
    minutes = max(run.p99_minutes or inf for run in runs)
    return [
        _percent(min(run.in_time for run in runs)),
        _percent(min(yields)) if yields else "",
        f"{minutes:.0f}" if minutes < inf else "never",
        f"{min(run.sealed_hourly for run in runs):,.0f}",
        f"{max(run.peak_frames for run in runs):,}",
        _energy([run.mean_mj for run in runs]),
        _energy([run.busiest_mj for run in runs]),
        _energy([run.busiest_total_mj for run in runs if run.busiest_total_mj]),
    ]


def _energy(seeds_mj: list[float]) -> str:
    worst = f" ({max(seeds_mj):.0f})" if len(seeds_mj) > 1 else ""
    return f"{median(seeds_mj):.0f}{worst}" if seeds_mj else ""


def _is_in_time(result: Result) -> bool:
    return not result.error and "7" not in result.breaches


def _sealing(runs: list[Result]) -> str:
    """Of several seeds, the worst."""
    late = [run for run in runs if not _is_in_time(run)]
    if not late:
        return "kept"
    in_time = min(share_in_time(run, "90_minutes", "3_hours") for run in late)
    backlog = min(share_in_time(run, "backlogs") for run in late)
    words = [f"late in {len(late)} of {len(runs)}"] if len(runs) > 1 else []
    words += [f"{_percent(in_time)} in time"] if in_time < 0.99 else []
    words += [f"{_percent(backlog)} of a backlog in time"] if backlog < 1 else []
    words += ["raised"] if any(run.error for run in late) else []
    return f"**{'; '.join(words) or late[0].breaches['7'][0]}**"


def _percent(share: float) -> str:
    """Rounded down, so that a miss never reads as 99% or 100%."""
    return f"{int(1000 * share) / 10:g}%"


def _others(runs: list[Result]) -> str:
    breached = sorted({promise for run in runs for promise in run.breaches} - {"7"})
    if any(run.error for run in runs):
        breached.append("not checked")
    return f"**{', '.join(breached)}**" if breached else "kept"


def _recovery(runs: list[Result], results: dict[Trial, Result]) -> str:
    """Of several seeds, the worst. It is empty for a weather that has no end."""
    pairs = [(run, results.get(replace(run.trial, name=calm_twin(run.trial.name)))) for run in runs]
    times = [
        cost_afterwards(run, calm) for run, calm in pairs if run.cleared_hour and calm and not calm.error
    ]
    if not times:
        return ""
    worst = f"{max(times):.2f}" if max(times) <= RECOVERED_TIMES else f"**{max(times):.2f}**"
    return worst + (" (early)" if any(_settled_hour(run) > _last_start(run) for run in runs) else "")


def _tortures(runs: list[Result]) -> Iterator[str]:
    failed = sorted((run for run in runs if run.breaches or run.error), key=lambda run: _label(run.trial))
    if failed:
        yield _row("`frostline torture`", *_VERDICTS)
        yield _row(*["---"] * 3)
        yield from (_row(_label(run.trial), _sealing([run]), _others([run])) for run in failed)
    if runs:
        yield f"\n{len(runs) - len(failed)} of {len(runs)} torture seeds passed.\n"


def _label(trial: Trial) -> str:
    if trial.site:
        return f"{trial.name}, {trial.grade}, seed {trial.seed}"
    return f"`{trial.name} --seeds {trial.seed}`"


def _row(*cells: str) -> str:
    return f"| {' | '.join(cells)} |"
