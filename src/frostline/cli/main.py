"""The `frostline` command. Every failure that a person can mend leaves here as one line."""

import sys
from importlib import import_module

import click

from frostline.errors import UserError

MISUSE = 2

# Each is the function of that name in the module of that name.
_COMMANDS = (
    *("sim", "run", "demo", "check", "torture", "report", "plan"),
    *("up", "status", "submit", "reading", "fault", "snapshot", "down"),
    *("key", "host", "merge"),
    *("fly", "export", "decode", "inspect"),
)


class _LazyGroup(click.Group):
    """Imports only the command that is run, so that none starts slower for the sake of the others."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        for name in [cmd_name] if cmd_name in _COMMANDS else _COMMANDS:  # all, for "did you mean"
            self.add_command(getattr(import_module(f"frostline.cli.{name}"), name))
        return super().get_command(ctx, cmd_name)


@click.group(cls=_LazyGroup)
def frostline() -> None:
    """A coded vault for sensor readings on a mesh of weak radio motes."""


def main(command: click.Command = frostline) -> None:
    try:
        command()
    except UserError as error:
        _fail(str(error))
    except OSError as error:
        _fail(f"{error.filename}: {error.strerror}" if error.filename else str(error))


def _fail(message: str) -> None:
    click.echo(f"frostline: {message}", err=True)
    sys.exit(MISUSE)
