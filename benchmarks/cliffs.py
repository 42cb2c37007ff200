"""Is there a cliff? Plays the default link layer on boards that are worse than `--radio board`.

Replies come from 0 to 20 ms late, and each of the board's other effects is doubled in turn. Last, bytecodes
take time. It rewrites the table and the chart of journal/cliffs.md, and takes some hours of one core.
"""

from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from statistics import median

import click
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.peers.table import rewrite
from benchmarks.reference_run import Measured, Run, measure_all
from frostline.cli.main import main
from frostline.cli.options import jobs_option, seeds_option
from frostline.compiled import restart_compiled
from frostline.formats.board import Board

Results = Mapping[str, Sequence[Measured]]

_PAGE = Path(__file__).parents[1] / "journal" / "cliffs.md"
_MARKER = "<!-- table: `python -m benchmarks.cliffs` rewrites from here -->"
_HOURS = 12  # from midnight, so that every mote's sunrise is in it
_BOARD = Board()
_REPLIES_MS = 0, 2, 5, 8, 10, 12, 14, 16, 20
_TURNOVER_CELSIUS = 25  # a crystal slows by the square of its distance from here
_DOUBLED: dict[str, dict[str, float]] = {
    "flash times": {"write_ms": 2 * _BOARD.write_ms, "erase_ms": 2 * _BOARD.erase_ms},
    "bursts": {"burst_ms": 2 * _BOARD.burst_ms},
    "channel gains": {"channel_db": 2 * _BOARD.channel_db},
    "noise": {"noise": 2 * _BOARD.noise},
    "cold": {"air_celsius": 2 * _BOARD.air_celsius - _TURNOVER_CELSIUS},
    "daily swing": {"daily_celsius": 2 * _BOARD.daily_celsius},
    "sun": {"sun_celsius": 2 * _BOARD.sun_celsius},
}
_LATE = {f"replies {ms} ms late": {"reply_ms": float(ms)} for ms in _REPLIES_MS}
_OTHERS = {
    "the board": {"reply_ms": _BOARD.reply_ms},
    **_DOUBLED,
    "gains drawn anew every 4 hours": {"redraw_hours": 4.0},
    "all seven": {key: size for keys in _DOUBLED.values() for key, size in keys.items()},
}
# The board's bytecodes take no time, so there is nothing to double. Every mote of these runs must be counted.
_SLOW = {"1 µs a bytecode": {"bytecode_us": 1.0}}
BOARDS = _LATE | _OTHERS | _SLOW  # by name: the keys of [radio.board]
_PROMISED_PERCENT = 99
_MEDIAN_COLOUR, _SEED_COLOUR = "#08519c", "#6baed6"


@click.command(help=__doc__)
@click.option("--motes", default=300, help="Of a reference basin, with k in proportion.")
@seeds_option("1..3")
@jobs_option
@click.option("--out", type=Path, default=Path("build/cliffs.jsonl"), help="The file of results.")
def cliffs(motes: int, seeds: range, jobs: int | None, out: Path) -> None:
    radios = [{"model": "board", "board": keys} for keys in BOARDS.values()]
    runs = iter(
        measure_all([Run(motes, seed, _HOURS, radio) for radio in radios for seed in seeds], out, jobs)
    )
    results = {name: [next(runs) for _ in seeds] for name in BOARDS}
    rewrite(_PAGE, text := table(results), _MARKER)
    draw_chart(results, _PAGE.with_suffix(".png"))
    click.echo(text)


def table(results: Results) -> str:
    lines = [
        "| | busiest 1%, mJ an hour | sealed in 90 minutes, % | promises breached |",
        "| --- | --: | --: | --- |",
    ]
    for name, runs in results.items():
        if name != "the board":
            energies = ", ".join(f"{run.busiest_mj:.0f}" for run in runs)
            shares = ", ".join(f"{100 * run.in_time:.1f}" for run in runs)
            breached = ", ".join(sorted({promise for run in runs for promise in run.breached}))
            label = f"{name} doubled" if name in _OTHERS else name
            lines.append(f"| {label} | {energies} | {shares} | {breached} |")
    return "\n".join(lines)


def draw_chart(results: Results, path: Path) -> None:
    figure = Figure(figsize=(12, 7), layout="constrained")
    energy, sealed = figure.subplots(2, 2, sharex="col", sharey="row")
    for (late, others), value in (energy, _energy_mj), (sealed, _sealed_percent):
        _plot(late, _REPLIES_MS, [results[name] for name in _LATE], value, "o-")
        _plot(others, range(len(_OTHERS)), [results[name] for name in _OTHERS], value, "o")
    for pane in sealed:
        pane.axhline(_PROMISED_PERCENT, color="black", linestyle=":", linewidth=1, label="99%, as promised")
    energy[0].set(ylabel="busiest 1%, mJ an hour", ylim=(0, None), title="Slower replies")
    energy[1].set(title="Each other effect doubled")
    sealed[0].set(ylabel="sealed in 90 minutes, %", ylim=(-4, 112), xticks=_REPLIES_MS)
    sealed[0].set_xlabel(f"milliseconds from a result to the next order (the board: {_BOARD.reply_ms:g})")
    sealed[1].set_xticks(range(len(_OTHERS)), [name.replace(" ", "\n") for name in _OTHERS])
    figure.legend(*sealed[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(path, dpi=100, metadata={"Software": None})


def _energy_mj(run: Measured) -> float:
    return run.busiest_mj


def _sealed_percent(run: Measured) -> float:
    return 100 * run.in_time


def _plot(
    pane: Axes,
    places: Sequence[int],
    runs: Sequence[Sequence[Measured]],
    value: Callable[[Measured], float],
    style: str,
) -> None:
    values = [[value(run) for run in seeds] for seeds in runs]
    medians = [median(seeds) for seeds in values]
    each = [(place, one) for place, seeds in zip(places, values, strict=True) for one in seeds]
    pane.plot(*zip(*each, strict=True), "_", color=_SEED_COLOUR, markersize=12, label="one seed")
    pane.plot(places, medians, style, color=_MEDIAN_COLOUR, label="median")
    for place, seeds, middle in zip(places, values, medians, strict=True):
        text = f"{middle:.3g}" if middle < 1_000 else f"{middle:,.0f}"
        pane.annotate(text, (place, max(seeds)), (0, 7), textcoords="offset points", ha="center", fontsize=9)
    pane.margins(y=0.12)
    pane.spines[["top", "right"]].set_visible(False)


if __name__ == "__main__":
    restart_compiled()
    main(cliffs)
