"""`--json`, for the commands whose output a script would read."""

import click

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for a script.")


def print_json(value: object) -> None:
    """On one line. A number that is nan becomes null."""
    import msgspec

    click.echo(msgspec.json.encode(value))
