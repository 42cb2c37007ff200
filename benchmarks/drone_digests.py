"""Digests of the real drone's work, to show that a change is only a move or a rename.

    python -m benchmarks.drone_digests > before.txt    # then make the change
    python -m benchmarks.drone_digests | diff before.txt -

It plays drawn histories of two teams, with sorties, kills, wrong clocks, roll calls, damage and merges. The
commands are the real ones, and the random numbers and the wall clock are fixed. For each history it prints a
digest of all that the commands printed, and one of each table of the archive.
"""

import json
import os
import random
import sqlite3
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from hashlib import blake2s
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import msgspec
import pytest
from click.testing import CliRunner, Result

_SEEDS = {"teams": (1, 3, 5, 7), "clocks": (6, 7, 15, 17)}
_WALL_CLOCK_S = 1_800_000_000
_DECODERS = {"rosters": json.loads, "rosters_copy": json.loads, "branches": msgspec.msgpack.decode}
_SUMS = "head", "totals"  # these follow from the bytes of the other tables


def _digest(value: object) -> str:
    return blake2s(repr(value).encode(), digest_size=4).hexdigest()


def _fix_chance_and_time(patch: pytest.MonkeyPatch, seed: int) -> None:
    draw = random.Random(seed).randbytes
    patch.setattr(os, "urandom", draw)
    patch.setattr(random, "_urandom", draw)  # which `secrets` uses
    patch.setattr(time, "time", lambda: float(_WALL_CLOCK_S))
    patch.setattr(time, "time_ns", lambda: _WALL_CLOCK_S * 10**9)


def _record_output(patch: pytest.MonkeyPatch, scratch: str) -> list[str]:
    printed: list[str] = []
    invoke = CliRunner.invoke

    def recording(*arguments: Any, **keys: Any) -> Result:
        result = invoke(*arguments, **keys)
        printed.append(f"{result.exit_code} {result.stdout}".replace(scratch, ""))
        return result

    patch.setattr(CliRunner, "invoke", recording)
    return printed


def _tables(archive: Path) -> Iterator[tuple[str, list[Any]]]:
    with closing(sqlite3.connect(archive)) as database:
        names = database.execute("SELECT name FROM sqlite_master WHERE type = 'table' ORDER BY name")
        for (name,) in names.fetchall():
            rows = database.execute(f'SELECT * FROM "{name}"').fetchall()
            if name in _DECODERS:
                rows = [_in_order(_DECODERS[name](row[0])) for row in rows]
            if name not in _SUMS:
                yield name, sorted(rows, key=repr)


def _in_order(value: Any) -> Any:
    """A decoded record with its fields and its sets sorted, since their order means nothing."""
    if isinstance(value, dict):
        fields = {key: sorted(one, key=repr) if isinstance(one, list) else one for key, one in value.items()}
        return sorted((key, _in_order(one)) for key, one in fields.items())
    return list(map(_in_order, value)) if isinstance(value, list) else value


def _lines(kind: str, seed: int) -> str:
    with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
        _fix_chance_and_time(patch, seed)
        printed = _record_output(patch, scratch)
        # The drone draws random numbers as it is imported, so it is imported only now.
        from tests.support.device.drawn_clocks import History
        from tests.support.device.drawn_teams import SplitHistory

        history = (SplitHistory if kind == "teams" else History)(Path(scratch), patch, seed)
        history.play()
        parts = [("output", printed), *_tables(history.field.path)]
    return "\n".join(f"{kind} {seed} {name} {_digest(rows)}" for name, rows in parts if rows)


@click.command(help=__doc__)
@click.option("--jobs", type=int, help="Histories at a time. The default is one for each core.")
def main(jobs: int | None) -> None:
    cases = [(kind, seed) for kind, seeds in _SEEDS.items() for seed in seeds]
    with ProcessPoolExecutor(jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for lines in pool.map(_lines, *zip(*cases, strict=True)):
            print(lines)


if __name__ == "__main__":
    main()
