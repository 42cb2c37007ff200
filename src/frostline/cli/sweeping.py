"""The options of commands that share work out: over which seeds, and on which cores."""

import re
from collections.abc import Callable

import click

from frostline.errors import UserError


def _parse_seeds(_context: click.Context, _option: click.Parameter, text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,9})(?:\.\.([0-9]{1,9}))?", text)
    if not match or not (seeds := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise UserError(f"--seeds is {text!r}; give one seed, or the first and the last as in 1..100")
    return seeds


def seeds_option(default: str) -> Callable[[Callable[..., None]], Callable[..., None]]:
    return click.option(
        "--seeds", default=default, metavar="A..B", callback=_parse_seeds, help="Both ends included."
    )


scheduler_option = click.option(
    "--scheduler", metavar="ADDRESS", help="Run on this Dask cluster, as in tcp://HOST:8786, and not here."
)
jobs_option = click.option("--jobs", type=click.IntRange(min=1), help="Cores to use; all by default.")
