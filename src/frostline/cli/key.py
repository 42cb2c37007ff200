"""`frostline key`: make the secret that the hosts of a run share."""

from pathlib import Path

import click

key_option = click.option(
    "--key", "key_file", type=Path, metavar="FILE", required=True, help="The secret from `frostline key`."
)


@click.command()
@click.argument("file", type=Path)
def key(file: Path) -> None:
    """Write a new secret to FILE, for `frostline host` and `frostline merge`. Never commit it.

    For example: frostline key survey.key
    """
    from frostline.testbed.cluster.terms import make_secret

    make_secret(file)
