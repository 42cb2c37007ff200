"""Digests of simulated runs, to show that a change is only a move or a rename.

    python -m benchmarks.digests > before.txt    # then make the change
    python -m benchmarks.digests | diff before.txt -

It plays a few seeds of each torture and prints a line for each. The columns are digests of what the sensors
saw, of the radio's meters, of the faults, of the drone's files and of the checker's figures.
`--radio` and `--link-layer` play the same seeds on a radio that sleeps, which takes far longer.
"""

import tempfile
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from hashlib import blake2s
from pathlib import Path
from typing import Any

import click

from frostline.audit.torture import play
from frostline.audit.torture.aimed.draw import draw as draw_aimed
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.draw import draw
from frostline.cli.radio_options import radio_options
from frostline.formats.board import Board
from frostline.sim.scenario.resolved import choose_link_layer

_METHODS = {
    "discs": Method(partial(play.in_simulator, protocol="guided")),
    "shadowed": Method(partial(play.in_simulator, protocol="guided"), partial(draw, shadowed=True)),
    "aimed": Method(partial(play.as_written, protocol="guided"), draw_aimed),
}
_SEEDS = {"discs": (1, 2, 3), "shadowed": (1, 2), "aimed": (1, 2, 3, 4, 5, 6)}
_COLUMNS = "ledger.csv", "radio.csv", "faults.csv", "flights/*/*"


def _digest(parts: Iterable[bytes]) -> str:
    return blake2s(b"".join(parts), digest_size=4).hexdigest()


def _line(sleeping: dict[str, Any], method: str, seed: int) -> str:
    chosen = replace(_METHODS[method], draw=partial(_METHODS[method].draw, **sleeping))
    with tempfile.TemporaryDirectory() as scratch:
        outcome = try_seed(chosen, Path(scratch), True, seed)
        run = outcome.folder / "run"
        files = [_digest(path.read_bytes() for path in sorted(run.glob(column))) for column in _COLUMNS]
    figures = [value for finding in outcome.findings.values() for value in finding.figures.values()]
    checked = _digest(sorted(repr(value).encode() for value in figures))
    return " ".join([method, str(seed), *files, checked, *outcome.failures])


@click.command(help=__doc__)
@click.option("--jobs", type=int, help="Seeds at a time. The default is one for each core.")
@radio_options
def main(jobs: int | None, radio: str | None, link_layer: str | None) -> None:
    board = Board() if radio == "board" else None
    sleeping = (
        {"link_layer": choose_link_layer(radio, link_layer), "board": board} if radio or link_layer else {}
    )
    cases = [(method, seed) for method, seeds in _SEEDS.items() for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        for line in pool.map(partial(_line, sleeping), *zip(*cases, strict=True)):
            print(line)


if __name__ == "__main__":
    main()
