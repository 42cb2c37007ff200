"""Options that many commands share: `--json`, and which seeds to run on which cores."""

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
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for a script.")


def print_json(value: object) -> None:
    """On one line. A number that is nan becomes null."""
    import msgspec

    click.echo(msgspec.json.encode(value))
