"""The trials as Markdown, and their place on the page.

A figure is the median of the seeds, with their range. It is set in bold if any seed breaks a promise.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from statistics import median

from benchmarks.peers.entrants import ENTRANTS
from benchmarks.peers.trial import Row
from frostline.errors import UserError
from frostline.formats.survey import FLASH_BYTES, FRAMES_PER_HOUR
from frostline.sim.scenario.resolved import ResolvedScenario

START, END = "<!-- table: `make peers` rewrites from here -->", "<!-- to here -->"
KIB = 1_024
_FIGURES = (
    "frames: mean",
    "busiest 1%",
    "mJ: mean",
    "busiest 1%",
    "flash, KiB",
    "motes needed: random",
    "worst patch",
    "adversary",
    "lost to the landslide",
)
_TERMS = ("name", "seeds", "hours", "readings spread", "CPU seconds", "favours")
_EVERY_PEERS_FAVOURS = "no tags, seals, frame budget or flash budget"


def tables(trials: Mapping[str, Sequence[Row]], season: ResolvedScenario, floor: float) -> str:
    figures = [[ENTRANTS[name].title, *_figures(rows, season)] for name, rows in trials.items()]
    figures.append(["Cut-set floor", f"{floor:.1f}", *[""] * (len(_FIGURES) - 1)])
    terms = [[ENTRANTS[name].title, *_terms(name, rows)] for name, rows in trials.items()]
    return f"{_markdown(_FIGURES, '--:', figures)}\n\n{_markdown(_TERMS, '---', terms)}"


def rewrite(page: Path, text: str, marker: str = START) -> None:
    before, start, rest = page.read_text().partition(marker)
    _, end, after = rest.partition(END)
    if not end:
        raise UserError(f"{page} has lost its markers; put back {marker} and {END}")
    page.write_text(f"{before}{start}\n\n{text}\n\n{end}{after}")


def column(rows: Sequence[Row], field: str, unit: int = 1) -> list[float]:
    return [getattr(row, field) / unit for row in rows]


def _figures(rows: Sequence[Row], season: ResolvedScenario) -> list[str]:
    quorum = season.quorum
    needed = (column(rows, f"needed_{kind}") for kind in ("random", "patch", "adversary"))
    return [
        *(_cell(column(rows, field), FRAMES_PER_HOUR) for field in ("frames", "busiest_frames")),
        *(_cell(column(rows, field)) for field in ("energy_mj", "busiest_mj")),
        _cell(column(rows, "flash_bytes", KIB), FLASH_BYTES / KIB),
        *("**never**" if max(motes) > len(season.basin) else _cell(motes, quorum) for motes in needed),
        _cell(column(rows, "lost"), 0),
    ]


def _terms(name: str, rows: Sequence[Row]) -> list[str]:
    entrant = ENTRANTS[name]
    favours = f"{entrant.favours}; {_EVERY_PEERS_FAVOURS}" if entrant.peer else entrant.favours
    hours, owed, offered, cpu_s = (
        _cell(column(rows, field)) for field in ("hours", "owed", "offered", "cpu_s")
    )
    return [f"`{name}`", str(len(rows)), hours, f"{owed} of {offered}", cpu_s, favours]


def _cell(figures: Sequence[float], limit: float = math.inf) -> str:
    least, middle, most = (f"{pick:,.0f}" for pick in (min(figures), median(figures), max(figures)))
    text = middle if least == most else f"{middle} ({least} to {most})"
    return text if max(figures) <= limit else f"**{text}**"


def _markdown(heads: Sequence[str], rule: str, lines: Iterable[Sequence[str]]) -> str:
    table = [["", *heads], ["---", *[rule] * len(heads)], *lines]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in table)
