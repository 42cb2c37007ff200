"""How long a daemon takes to say what has become of a reading, after few readings and after many.

    python -m benchmarks.fates

A lone daemon takes so many readings, and a drone fetches them. After a restart, the sensor asks after
some at random. The times leave out the socket, and the first question, which builds an index.
"""

import random
from dataclasses import replace
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import perf_counter

import click
import pytest

from tests.support.device.board import CONFIG, Board

QUESTIONS = 300


def measure(count: int, fate: str) -> str:
    with TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        config = replace(CONFIG, flash_bytes=16 << 20, readings_per_hour=800)
        patch.setattr(Board, "settings", replace(Board.settings, config=config))
        patch.setattr("os.fsync", lambda _: None)
        board = Board(Path(folder), patch)
        readings = [board.offer() for _ in range(count)]
        board.seal() if fate == "sealed" else board.fetch()
        began_s = perf_counter()
        board.restart()
        restart_s, times_s = perf_counter() - began_s, []
        for reading in random.Random(1).choices(readings, k=QUESTIONS + 1):
            began_s = perf_counter()
            assert board.fate(reading) == fate
            times_s.append(perf_counter() - began_s)
        board.stack.close()
    return f"{count},{fate},{1e6 * median(times_s[1:]):.0f},{1e6 * max(times_s[1:]):.0f},{restart_s:.2f}"


@click.command()
@click.argument("counts", type=int, nargs=-1)
def main(counts: tuple[int, ...]) -> None:
    click.echo("readings,fate,median_us,slowest_us,restart_s")
    for count in counts or (100, 100_000):
        for fate in "sealed", "fetched":
            click.echo(measure(count, fate))


if __name__ == "__main__":
    main()
