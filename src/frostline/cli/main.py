"""The `frostline` command. Every failure that the user can fix is printed here as a one-line message."""

import io
import sys
from importlib import import_module

import click

from frostline.errors import UserError

MISUSE = 2

# By section of the help: each command, and the module that has a function of its name.
_SURVEY_SECTIONS = {
    "Try it, and plan a survey": {"demo": "run", "plan": "plan"},
    "Deploy a survey": {"survey": "survey"}
    | dict.fromkeys(["provision", "mote"], "device")
    | {"site": "site", "sensor": "sensor"},
    "Bring the readings home": {"fly": "drone", "office": "office", "export": "export", "archive": "archive"},
    "See how a survey is doing": {"status": "status", "watch": "watch"}
    | {"health": "health", "report": "status"},
}
_LABORATORY_SECTIONS = {
    "Play a scenario": dict.fromkeys(["sim", "run", "refresh"], "run"),
    "Rehearse on this machine": dict.fromkeys(
        ["up", "submit", "reading", "fault", "snapshot", "down"], "live"
    )
    | {"radios": "radios"},
    "See whether the promises held": dict.fromkeys(["check", "torture"], "audit")
    | dict.fromkeys(["decode", "inspect"], "decode"),
    "Use many machines": dict.fromkeys(["key", "host", "observe", "merge"], "cluster"),
}
_ALL_SECTIONS = _SURVEY_SECTIONS | _LABORATORY_SECTIONS
_COMMANDS = {name: module for section in _ALL_SECTIONS.values() for name, module in section.items()}
_SHOWS_ALL = "frostline.help_all"  # a key of click's `Context.meta`
_WHOLE_SENTENCE = 200


class _LazyGroup(click.Group):
    """The group of commands. It imports only the one that is run, so that each starts quickly."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        for name in [cmd_name] if cmd_name in _COMMANDS else _COMMANDS:  # all, for "did you mean"
            self.add_command(_load(name))
        return super().get_command(ctx, cmd_name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, names in (_ALL_SECTIONS if ctx.meta.get(_SHOWS_ALL) else _SURVEY_SECTIONS).items():
            with formatter.section(title):
                formatter.write_dl(
                    [(name, _load(name).get_short_help_str(_WHOLE_SENTENCE)) for name in names]
                )


def _load(name: str) -> click.Command:
    command: click.Command = getattr(import_module(f"frostline.cli.{_COMMANDS[name]}"), name)
    return command


def _show_all_help(ctx: click.Context, _: click.Parameter, is_asked: bool) -> None:
    if is_asked:
        ctx.meta[_SHOWS_ALL] = True
        click.echo(ctx.get_help())
        ctx.exit()


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="frostline")
@click.option(
    "--help-all",
    is_flag=True,
    expose_value=False,
    is_eager=True,
    callback=_show_all_help,
    help="Also list the commands that simulate, rehearse and test.",
)
def frostline() -> None:
    """A coded vault for sensor readings on a mesh of weak radio motes.

    Start with `frostline demo`. Every command's --help has an example.
    """


def _only_simulates(words: list[str]) -> bool:
    """Whether this command line only runs the simulator, and so may use the compiled build.

    Motes on real processes run the source, and coverage.py can measure nothing else.
    """
    return words[:1] in (["sim"], ["check"], ["torture"], ["plan"]) and not {
        "--processes",
        "--branches",
    }.intersection(words)


def main(command: click.Command = frostline) -> None:
    if _only_simulates(sys.argv[1:]):
        from frostline.compiled import restart_compiled

        restart_compiled()
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors == "strict":
        sys.stdout.reconfigure(errors="backslashreplace")  # a folder's name may be any bytes
    try:
        command()
    except UserError as error:
        _fail(str(error))
    except OSError as error:
        _fail(f"{error.filename}: {error.strerror}" if error.filename else str(error))


def _fail(message: str) -> None:
    click.echo(f"frostline: {message}", err=True)
    sys.exit(MISUSE)
