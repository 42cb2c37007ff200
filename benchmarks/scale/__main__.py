"""Simulate 3,000 to 30,000 motes, at fixed k and in proportion, and redo journal/scale.md's table and chart.

Each run and its row are kept in runs/scale/, and only those that are missing are measured: delete a row to
measure it again. All take about two hours of one core, and the largest 5 GB.
"""

import json
from collections.abc import Mapping
from pathlib import Path

import click

from benchmarks.peers.table import rewrite
from benchmarks.scale.chart import draw_chart, rim_frames
from benchmarks.scale.trial import Row, Size, run_trial
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.compiled import restart_compiled

_ROOT = Path(__file__).parents[2]
_CACHE = _ROOT / "runs" / "scale"
_PAGE = _ROOT / "journal" / "scale.md"
_MARKER = "<!-- table: `make scale` rewrites from here -->"
_GROWTHS = {
    "k = 800": [Size(motes, 800, 6) for motes in (3_000, 10_000, 30_000)],
    "k in proportion": [Size(motes, round(motes * 4 / 15), 4) for motes in (3_000, 10_000, 20_000, 30_000)],
}
_HEADINGS = (
    *("motes", "k", "stripes", "hours", "flash, KiB", "frames", "√n bound", "energy, mJ"),
    *("most frames in 60 min", "sealed in 90 min", "sealed an hour"),
)


@click.command(help=__doc__)
@jobs_option
def scale(jobs: int | None) -> None:
    sizes = [size for growth in _GROWTHS.values() for size in growth]
    _CACHE.mkdir(parents=True, exist_ok=True)
    longest_first = sorted((size for size in sizes if not _path(size).exists()), reverse=True)
    click.echo(f"measuring {len(longest_first)} of {len(sizes)} sizes", err=True)
    for size, row in sweep(_measure, longest_first, jobs):
        _path(size).write_text(json.dumps(row._asdict(), indent=1))
        click.echo(f"{size.motes:,} motes, k = {size.k:,}: {row.cpu_s:,.0f} s", err=True)
    rows = {size: Row(**json.loads(_path(size).read_text())) for size in sizes}
    rewrite(_PAGE, text := _table(rows), _MARKER)
    draw_chart(_GROWTHS, rows, _PAGE.with_suffix(".png"))
    click.echo(text)


def _path(size: Size) -> Path:
    return _CACHE / f"{size}.json"


def _measure(size: Size) -> tuple[Size, Row]:
    return size, run_trial(size, _CACHE / str(size))


def _table(rows: Mapping[Size, Row]) -> str:
    lines = [_HEADINGS, ("--:",) * len(_HEADINGS), *(_cells(size, row) for size, row in rows.items())]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def _cells(size: Size, row: Row) -> tuple[str, ...]:
    flash, frames, energy = (
        " / ".join(f"{value:,.0f}" for value in cost) for cost in (row.flash_kib, row.frames, row.energy_mj)
    )
    return (
        *(f"{count:,}" for count in (size.motes, size.k, row.stripes, size.hours)),
        *(flash, frames, f"{rim_frames(size):.1f}", energy, f"{row.peak_frames:,}"),
        *(f"{row.in_time_percent:.1f}%", f"{row.sealed_per_hour:,.0f}"),
    )


if __name__ == "__main__":
    restart_compiled()
    main(scale)
