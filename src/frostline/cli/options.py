"""Options that many commands share: `--json`, shipped examples, lists of motes, seeds and cores."""

import json
import math
import re
from collections.abc import Callable, Container, Iterable, Mapping
from functools import reduce
from itertools import islice
from operator import methodcaller
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from frostline.errors import UserError
from frostline.formats.dates import checked_start
from frostline.formats.limits import SOURCES_MAX
from frostline.formats.origin import Origin
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey import Survey

_Decorator = Callable[[Callable[..., None]], Callable[..., None]]
_PACKAGE = Path(__file__).parent.parent
_SHIPPED = Path("scenarios")  # in the package, and in a clone of the repository


def caution_about(survey: Survey) -> None:
    """Say what the operator must know before the survey starts."""
    from frostline.drone.next_flight import HoldingTime

    if survey.holders < survey.deployed < survey.quorum:
        click.echo(
            f"frostline: a quorum is {survey.quorum:,} and there are {survey.deployed:,} motes, so nothing"
            " will seal; set a lower `quorum`",
            err=True,
        )
    if caution := HoldingTime.of(survey).caution():
        click.echo(f"frostline: {caution}", err=True)


def given_or_shipped(text: str | Path) -> Path:
    """The examples name files in scenarios/, which only a clone has at hand. The package has copies."""
    path = Path(text)
    if path.exists() or path.parent != _SHIPPED or not (_PACKAGE / path).is_file():
        return path
    click.echo(
        f"frostline: there is no {path} here, so this is the example in {_PACKAGE / _SHIPPED}", err=True
    )
    return _PACKAGE / path


class TakesNegativeNumbers(click.Command):
    """A command whose arguments may begin as -3.2 does, which click would take for options."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        with_values = (one for one in self.params if isinstance(one, click.Option) and not one.is_flag)
        values = {name: option.nargs for option in with_values for name in option.opts}
        options: list[str] = []
        arguments: list[str] = []
        words = iter(args)
        for word in words:
            if word == "--":
                arguments += words
            elif re.match(r"-[^0-9.]", word):
                options += word, *islice(words, values.get(word, 0))
            else:
                arguments.append(word)
        return super().parse_args(ctx, [*options, "--", *arguments])


class InSections(click.Command):
    """A command whose `--help` has the everyday options. `--help-all` adds the others, by section."""

    def __init__(self, *args: Any, sections: Mapping[str, Container[str]], **settings: Any) -> None:
        super().__init__(*args, **settings)
        self._sections = sections
        words = f"Also show the options {', and those '.join(sections)}."
        click.help_option("--help-all", callback=self._show_all, help=words)(self)

    def _show_all(self, ctx: click.Context, _option: click.Parameter, is_given: bool) -> None:
        if is_given:
            ctx.meta["frostline.help_all"] = True
            click.echo(ctx.get_help())
            ctx.exit()

    def format_options(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        rows: dict[str, list[tuple[str, str]]] = {title: [] for title in ("", *self._sections)}
        for option in self.get_params(ctx):
            if isinstance(option, click.Option) and (row := option.get_help_record(ctx)):
                titles = (title for title, names in self._sections.items() if option.name in names)
                rows[next(titles, "")].append(row)
        for title in rows if ctx.meta.get("frostline.help_all") else [""]:
            with formatter.section(f"Options {title}".strip()):
                formatter.write_dl(rows[title])


def _parse_seeds(_context: click.Context, _option: click.Parameter, text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,9})(?:\.\.([0-9]{1,9}))?", text)
    if not match or not (seeds := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise UserError(f"--seeds is {text!r}; give one seed, or the first and the last as in 1..100")
    return seeds


def seeds_option(default: str) -> _Decorator:
    return click.option(
        "--seeds", default=default, metavar="A..B", callback=_parse_seeds, help="Both ends included."
    )


def _parse_depths(_context: click.Context, _option: click.Parameter, text: str | None) -> object:
    try:
        return None if text is None else ProbeLayout([float(depth) for depth in text.split(",")]).depths_m
    except ValueError as error:
        raise UserError(f"--depths is {text!r}: {error}; write them as in 0,0.2,0.5") from error


def depths_option(
    meaning: str = "The thermistors' depths, if the survey does not declare them.",
) -> _Decorator:
    return click.option("--depths", metavar="M,M,...", callback=_parse_depths, help=meaning)


start_option = click.option(
    "--start",
    metavar="TIME",
    callback=lambda _context, _option, text: None if text is None else checked_start(text, "--start"),
    help="When hour 0 was, if the survey does not say: in ISO 8601, and UTC if no zone is given.",
)
scheduler_option = click.option(
    "--scheduler", metavar="ADDRESS", help="Run on this Dask cluster, as in tcp://HOST:8786, and not here."
)
jobs_option = click.option("--jobs", type=click.IntRange(min=1), help="Cores to use; all by default.")
site_option = click.option(
    "--site",
    "site_file",
    type=Path,
    metavar="FILE",
    help="The site file.  [default: site.toml beside the survey]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for a script.")


class Number(click.FloatRange):
    """Without nan, which click lets through any range."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value} is not a number.", param, ctx)
        return number


wait_option = click.option("--wait", is_flag=True, help="Wait for the seal, and exit 1 if none comes.")
timeout_option = click.option(
    "--timeout", type=Number(min=0), metavar="S", help="As --wait, for S real seconds at most."
)


def limit_s(timeout: float | None) -> float:
    return math.inf if timeout is None else timeout


def patience_s(wait: bool, timeout: float | None) -> float | None:
    """Of `--wait` and `--timeout`: how many real seconds to wait for a seal, or None not to."""
    return math.inf if wait and timeout is None else timeout


def print_json(value: object) -> None:
    """On one line. A number that is nan becomes null."""
    import msgspec

    as_number = methodcaller("item")  # of numpy's
    try:
        click.echo(msgspec.json.encode(value, enc_hook=as_number))
    except UnicodeEncodeError:  # a folder's name may be any bytes
        text = json.dumps(msgspec.to_builtins(value, enc_hook=as_number), ensure_ascii=False)
        print_json(json.loads(text.encode(errors="replace")))


def print_result(value: object, lines: Iterable[str], as_json: bool) -> None:
    """A command's result: the value for a script, or the lines for a person."""
    if as_json:
        print_json(value)
    else:
        click.echo("\n".join(lines))


def refuse_options(names: Container[str], when: str) -> None:
    """If the running command was given any of these. `when` is such as "with --radio"."""
    context = click.get_current_context()
    for option in context.command.params:
        if option.name in names and context.get_parameter_source(option.name) is ParameterSource.COMMANDLINE:
            raise UserError(f"{option.opts[0]} means nothing {when}; leave it out")


def all_of(*options: _Decorator) -> _Decorator:
    """One decorator that gives a command all these options, in this order."""
    return lambda command: reduce(lambda inner, option: option(inner), reversed(options), command)


def parse_pair(text: str) -> tuple[float, float] | None:
    """Two numbers with a comma between them, or else None."""
    try:
        first, second = map(float, text.split(","))
    except ValueError:
        return None
    return (first, second) if math.isfinite(first + second) else None


def parse_origin(_context: click.Context, _option: click.Parameter, text: str | None) -> Origin | None:
    if text is None:
        return None
    if (place := parse_pair(text)) and abs(place[0]) <= 180 and abs(place[1]) < 90:
        return Origin.at(*place)
    raise UserError(f"--origin is {text!r}; make it longitude then latitude, such as -145.58,65.41")


def _parse_ids(_context: click.Context, option: click.Parameter, texts: tuple[str, ...]) -> list[int] | None:
    """Whoever knows the survey checks that it has these motes."""
    motes: list[int] = []
    for text in texts:
        for part in text.replace(",", " ").split() or [text]:
            span = re.fullmatch(r"([0-9]{1,7})(?:-([0-9]{1,7}))?", part)
            if not span or not (ids := range(int(span[1]), int(span[2] or span[1]) + 1)):
                raise UserError(f"{option.opts[0]} has {part!r:.40}; give ids, as in 4,10-19")
            if len(motes) + len(ids) > SOURCES_MAX:
                raise UserError(f"{option.opts[0]} has {part!r:.40}, which is more motes than any survey has")
            motes += ids
    return motes or None


def ids_option(name: str, meaning: str) -> _Decorator:
    """It may be repeated, where click would keep only the last."""
    return click.option(name, metavar="ID,ID,...", multiple=True, callback=_parse_ids, help=meaning)
