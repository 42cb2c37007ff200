"""The rows as Markdown, and their place on the page. A figure that breaks a promise is set in bold."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from benchmarks.peers.entrants import ENTRANTS
from benchmarks.peers.trial import Row
from frostline.errors import UserError
from frostline.formats.survey import FLASH_BYTES, FRAMES_PER_HOUR, quorum_of
from frostline.testbed.season import Season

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
_TERMS = ("name", "hours", "readings spread", "CPU seconds", "favours")
_EVERY_PEERS_FAVOURS = "no tags, seals, frame budget or flash budget"


def tables(rows: Mapping[str, Row], season: Season, floor: float) -> str:
    figures = [[ENTRANTS[name].title, *_figures(row, season)] for name, row in rows.items()]
    figures.append(["Cut-set floor", f"{floor:.1f}", *[""] * (len(_FIGURES) - 1)])
    terms = [[ENTRANTS[name].title, *_terms(name, row)] for name, row in rows.items()]
    return f"{_markdown(_FIGURES, '--:', figures)}\n\n{_markdown(_TERMS, '---', terms)}"


def rewrite(page: Path, text: str, marker: str = START) -> None:
    before, start, rest = page.read_text().partition(marker)
    _, end, after = rest.partition(END)
    if not end:
        raise UserError(f"{page} has lost its markers; put back {marker} and {END}")
    page.write_text(f"{before}{start}\n\n{text}\n\n{end}{after}")


def _figures(row: Row, season: Season) -> list[str]:
    quorum = quorum_of(season.readings_per_hour)
    needed = row.needed_random, row.needed_patch, row.needed_adversary
    return [
        *(_within(frames, FRAMES_PER_HOUR) for frames in (row.frames, row.busiest_frames)),
        *(f"{energy_mj:,.0f}" for energy_mj in (row.energy_mj, row.busiest_mj)),
        _within(row.flash_bytes / KIB, FLASH_BYTES / KIB),
        *("**never**" if motes > len(season.basin) else _within(motes, quorum) for motes in needed),
        _within(row.lost, 0),
    ]


def _terms(name: str, row: Row) -> list[str]:
    entrant = ENTRANTS[name]
    favours = f"{entrant.favours}; {_EVERY_PEERS_FAVOURS}" if entrant.peer else entrant.favours
    return [f"`{name}`", str(row.hours), f"{row.owed:,} of {row.offered:,}", f"{row.cpu_s:.0f}", favours]


def _within(figure: float, limit: float) -> str:
    return f"{figure:,.0f}" if figure <= limit else f"**{figure:,.0f}**"


def _markdown(heads: Sequence[str], rule: str, lines: Iterable[Sequence[str]]) -> str:
    table = [["", *heads], ["---", *[rule] * len(heads)], *lines]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in table)
