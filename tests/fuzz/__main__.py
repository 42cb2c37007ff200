"""The fuzzers at length, over all cores: `python -m tests.fuzz --help`."""

import time
from collections import Counter
from functools import partial

import click

from frostline.audit.workers import cores, share_out
from tests.fuzz import answers, archives, coprocessor, csl, flash, former_flash, frames, streams, visits

_FUZZERS = {
    "frames": frames.run,
    "flash": flash.run,
    "lost-blocks": flash.run_with_lost_blocks,
    "answers": answers.run,
    "visits": visits.run,
    "coprocessor": coprocessor.run,
    "csl": csl.run,
    "streams": streams.run_on_images,
    "refills": streams.run_on_refills,
    "requests": streams.run_on_requests,
    "full-flash": streams.run_on_full_images,
    "former-flash": former_flash.run,
    "archives": archives.run,
}
_FEWER = {
    "full-flash": 50,
    "former-flash": 10,
    "archives": 50,
}  # times, since their cases cost more
_CASES_PER_SEED = 5_000


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(_FUZZERS)))
@click.option("--cases", default=1_000_000, show_default=True, help="For each fuzzer but the dearest.")
@click.option("--seed", default=1, show_default=True, help=f"The first; each is {_CASES_PER_SEED:,} cases.")
@click.option("--jobs", type=click.IntRange(min=1), help="Cores to use; all by default.")
def main(names: tuple[str, ...], cases: int, seed: int, jobs: int | None) -> None:
    """Run these fuzzers, or all. A failure names its seed."""
    seeds = range(seed, seed + -(-cases // _CASES_PER_SEED))
    for name in names or _FUZZERS:
        started_s, per_seed = time.monotonic(), _CASES_PER_SEED // _FEWER.get(name, 1)
        counts = share_out(partial(_FUZZERS[name], cases=per_seed), seeds, jobs or cores())
        click.echo(f"{name}: {len(seeds) * per_seed:,} cases in {time.monotonic() - started_s:.0f} s")
        click.echo("  " + ", ".join(f"{what} {count:,}" for what, count in sum(counts, Counter()).items()))


main()
