"""The `frostline` command. Every failure that a person can mend leaves here as one line."""

import sys

import click

from frostline.cli.check import check
from frostline.cli.decode import decode
from frostline.cli.demo import demo
from frostline.cli.down import down
from frostline.cli.export import export
from frostline.cli.fault import fault
from frostline.cli.fly import fly
from frostline.cli.inspect import inspect
from frostline.cli.plan import plan
from frostline.cli.reading import reading
from frostline.cli.report import report
from frostline.cli.run import run
from frostline.cli.sim import sim
from frostline.cli.snapshot import snapshot
from frostline.cli.status import status
from frostline.cli.submit import submit
from frostline.cli.torture import torture
from frostline.cli.up import up
from frostline.errors import UserError

MISUSE = 2


@click.group()
def frostline() -> None:
    """A coded vault for sensor readings on a mesh of weak radio motes."""


frostline.add_command(check)
frostline.add_command(decode)
frostline.add_command(fly)
frostline.add_command(inspect)
frostline.add_command(demo)
frostline.add_command(export)
frostline.add_command(plan)
frostline.add_command(report)
frostline.add_command(run)
frostline.add_command(sim)
frostline.add_command(torture)
frostline.add_command(up)
frostline.add_command(status)
frostline.add_command(submit)
frostline.add_command(reading)
frostline.add_command(fault)
frostline.add_command(snapshot)
frostline.add_command(down)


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
