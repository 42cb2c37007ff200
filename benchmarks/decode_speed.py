"""`frostline decode` against two erasure codes: `python -m benchmarks.decode_speed RUN`.

The command is timed as a whole process, on answers drawn at random from the run's first flight. The peers
are timed in this process, on 48 blocks of 800 symbols already in memory, 40% of them lost. They read no
files and check nothing, so they are a floor. All take turns, so that a busy machine slows them alike.
"""

import compileall
import csv
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click
import raptorq
import zfec

import frostline
from frostline.formats.survey import DEFAULT_WINDOW_HOURS, PAYLOAD_BYTES

HOURS = DEFAULT_WINDOW_HOURS
SYMBOLS = 800
LOSS = 0.4
ZFEC_SYMBOLS = 32  # it takes no more than 256 to a block, so it gets blocks about the size of a batch


def raptorq_blocks(rng: random.Random, hours: int = HOURS) -> Callable[[], None]:
    blocks = []
    for _ in range(hours):
        data = rng.randbytes(SYMBOLS * PAYLOAD_BYTES)
        packets = raptorq.Encoder.with_defaults(data, PAYLOAD_BYTES).get_encoded_packets(SYMBOLS)
        blocks.append((data, [packet for packet in packets if rng.random() >= LOSS]))

    def decode() -> None:
        for data, packets in blocks:
            decoder = raptorq.Decoder.with_defaults(len(data), PAYLOAD_BYTES)
            assert next(filter(None, map(decoder.decode, packets))) == data

    return decode


def zfec_blocks(rng: random.Random) -> Callable[[], None]:
    shape, lost = (ZFEC_SYMBOLS, 2 * ZFEC_SYMBOLS), round(LOSS * ZFEC_SYMBOLS)
    blocks = []
    for _ in range(HOURS * SYMBOLS // ZFEC_SYMBOLS):
        symbols = [rng.randbytes(PAYLOAD_BYTES) for _ in range(ZFEC_SYMBOLS)]
        shares = zfec.Encoder(*shape).encode(symbols)
        kept = [*rng.sample(range(ZFEC_SYMBOLS), ZFEC_SYMBOLS - lost), *rng.sample(range(*shape), lost)]
        blocks.append((symbols, [shares[number] for number in kept], kept))

    def decode() -> None:
        decoder = zfec.Decoder(*shape)
        for symbols, shares, kept in blocks:
            assert decoder.decode(shares.copy(), kept.copy()) == symbols

    return decode


def run_command(run: Path, out: Path, answers: list[Path]) -> int:
    """Returns the process's peak memory in MB."""
    program = Path(sys.executable).with_name("frostline")
    command = [program, "decode", "--survey", run / "survey.toml", "--out", out, *answers]
    _, _, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    return usage.ru_maxrss >> 10


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def shortfall(run: Path, out: Path) -> str:
    at = float(read_rows(run / "flights.csv")[0]["at"])
    found = {(row["reading"], row["payload"]) for row in read_rows(out / "readings.csv")}
    owed = {
        (row["reading"], row["payload"])
        for row in read_rows(run / "ledger.csv")
        if row["sealed_at"] and at - HOURS < float(row["at"]) and float(row["sealed_at"]) <= at
    }
    return f"{len(found):,} readings; {len(owed - found)} missing of {len(owed):,} sealed in the window"


@click.command(help=__doc__)
@click.argument("run", type=Path)
@click.option("--answers", "counts", multiple=True, default=[64, 920], show_default=True)
@click.option("--repeats", default=7, show_default=True)
def main(run: Path, counts: tuple[int, ...], repeats: int) -> None:
    compileall.compile_dir(frostline.__path__[0], quiet=1)  # as an installed program's first start does
    rng, files = random.Random(1), sorted(run.glob("flights/0/*.bin"))
    with TemporaryDirectory() as scratch:
        outs = {f"{count} answers": (Path(scratch, str(count)), rng.sample(files, count)) for count in counts}
        entrants = {"raptorq": raptorq_blocks(rng), "zfec": zfec_blocks(rng)}
        entrants |= {name: partial(run_command, run, *given) for name, given in outs.items()}
        times_s, peaks_mb = {name: [] for name in entrants}, {}
        for name in [*entrants] * repeats:
            start_s = time.perf_counter()
            peaks_mb[name] = entrants[name]()
            times_s[name].append(time.perf_counter() - start_s)
        for name, spent_s in times_s.items():
            line = f"{name}: {median(spent_s):.3f} s ({min(spent_s):.3f} to {max(spent_s):.3f})"
            line += f", {median(spent_s) / median(times_s['raptorq']):.1f} × raptorq"
            if name in outs:
                line += f", {peaks_mb[name]} MB; {shortfall(run, outs[name][0])}"
            click.echo(line)


if __name__ == "__main__":
    main()
