"""How long a daemon takes to say what has become of a reading, after few readings and after many.

    python -m benchmarks.fates

A lone daemon takes so many readings, and they seal or are fetched. After a restart, the sensor asks
after some at random. The times leave out the socket, and the first question, which builds an index.
"""

import random
from dataclasses import replace
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import perf_counter
from zlib import crc32

import click
import pytest

from frostline.mote.store.readings import MINUTE_BYTES
from tests.support.device.board import CONFIG, Board

QUESTIONS = 300


def note_fetched(board: Board) -> None:
    """Give the mote a drone's notice of all its readings. A testbed's drone takes fewer in one visit."""
    readings = board.mote.state.store.readings
    *entries, end = readings.stream.entries(0, -1, True)
    assert readings.note_fetched(
        0, end.position, crc32(b"".join(one.record[MINUTE_BYTES:] for one in entries))
    )
    board.mote.source.late.note_fetched(0)
    board.daemon._note_fates()


def measure(count: int, fate: str) -> str:
    with TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        config = replace(CONFIG, flash_bytes=16 << 20, readings_per_hour=800)
        patch.setattr(Board, "settings", replace(Board.settings, config=config))
        patch.setattr("os.fsync", lambda _: None)
        board = Board(Path(folder), patch)
        readings = [board.offer() for _ in range(count)]
        board.seal() if fate == "sealed" else note_fetched(board)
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
