"""`frostline decode` and `inspect`, which read answer files and nothing else.

This module imports no heavy library, because start-up is a large part of a decode's time.
"""

import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import click
import msgspec

from frostline.cli.options import json_option, print_json
from frostline.cli.progress import status_line
from frostline.coding.share_system import coefficients_of
from frostline.coding.shares import weights_of
from frostline.drone.decode import Decoded
from frostline.drone.decode import decode as decode_answers
from frostline.drone.decode_folder import write_decoded
from frostline.errors import Malformed, UserError
from frostline.formats import page_log
from frostline.formats.answer import Answer, HeldShare, state_of
from frostline.formats.batch import BatchName
from frostline.formats.share import parse_share
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.upgrade.answers import parse_any_answer
from frostline.upgrade.codewords import has_codewords, sums_in

INCOMPLETE = 1
_SUSPECTS_SHOWN_MAX = 20
_FILES_BETWEEN_UPDATES = 100
_FILE_BYTES_MAX = 32 << 20  # more than an answer's counts can describe

_survey_option = click.option(
    "--survey", "survey_path", required=True, type=Path, metavar="FILE", help="The run's survey.toml."
)
_files_argument = click.argument("paths", nargs=-1, required=True, type=Path, metavar="FILE...")


@click.command()
@_survey_option
@click.option("--out", required=True, type=Path, metavar="DIR", help="The folder for the CSV files.")
@json_option
@_files_argument
def decode(survey_path: Path, out: Path, as_json: bool, paths: tuple[Path, ...]) -> None:
    """Rebuild the readings from answer files.

    Exits 0 if every hour is complete, 1 if not, and 2 on misuse.

    \b
    Example:
      frostline decode --survey RUN/survey.toml --out decoded RUN/flights/0/*.bin
    """
    read: list[Path] = []

    def contents(say: Callable[[str], None]) -> Iterator[bytes]:
        for path, raw in _read_files(paths):
            if len(read) % _FILES_BETWEEN_UPDATES == 0:
                say(f"reading answers: {len(read):,} of {len(paths):,}")
            read.append(path)
            yield raw
        say("rebuilding the batches")

    if out.is_file():
        raise UserError(f"{out} is a file; give --out a folder")
    survey = read_survey(survey_path)
    with status_line() as say:
        decoded = decode_answers(survey, contents(say))
    for place, reason in decoded.ignored:
        _warn_ignored(read[place], reason)
    if not decoded.hours:
        raise _no_answers(survey_path)
    write_decoded(out, decoded)
    if decoded.suspects:
        motes = ", ".join(str(suspect.mote) for suspect in decoded.suspects[:_SUSPECTS_SHOWN_MAX])
        click.echo(f"frostline: dropped false data from motes {motes}; see {out / 'suspects.csv'}", err=True)
    _print_decoded(decoded, len(read) - len(decoded.ignored), survey.quorum, as_json)
    if not decoded.complete:
        sys.exit(INCOMPLETE)


def _print_decoded(decoded: Decoded, answers: int, quorum: int, as_json: bool) -> None:
    pending = sum(one.state == "pending" for one in decoded.readings)
    if as_json:
        counts = {"readings": len(decoded.readings), "pending": pending, "answers": answers}
        print_json(
            {"complete": decoded.complete, **counts, "hours": [one._asdict() for one in decoded.hours]}
        )
    else:
        verdicts = Counter(hour.verdict for hour in decoded.hours)
        click.echo(
            f"{len(decoded.readings):,} readings ({pending:,} pending) from {answers:,} answers; hours: "
            + ", ".join(f"{count} {verdict}" for verdict, count in sorted(verdicts.items()))
        )
        if not decoded.complete:
            click.echo(f"Add more answers: those of any {quorum:,} current motes complete every hour.")


@click.command()
@_survey_option
@click.option("--hour", type=int, help="Only the batches that may hold readings of this hour.")
@_files_argument
def inspect(survey_path: Path, hour: int | None, paths: tuple[Path, ...]) -> None:
    """Print a JSON line for each codeword in answer files.

    One that a mote has copied from a neighbour names its first holder as `copy_of`.

    For example: frostline inspect --survey RUN/survey.toml --hour 2 RUN/flights/0/17.bin
    """
    survey = read_survey(survey_path)
    encoder = msgspec.json.Encoder()
    answers = 0
    for path, raw in _read_files(paths):
        try:
            answer = parse_any_answer(survey, raw)
            lines = _lines_of(survey, answer, hour)
        except Malformed as error:
            _warn_ignored(path, str(error))
            continue
        answers += 1
        sys.stdout.buffer.writelines(encoder.encode(line) + b"\n" for line in lines)
    sys.stdout.buffer.flush()
    if not answers:
        raise _no_answers(survey_path)


def _lines_of(survey: Survey, answer: Answer, hour: int | None) -> Iterator[dict[str, object]]:
    yield from _lines_of_shares(survey, answer.mote, answer.shares, hour)
    for owner, record in map(page_log.parse_copy, answer.copies):
        share = HeldShare(page_log.name_in(record), record[page_log.NAMED_BYTES :], None)
        for line in _lines_of_shares(survey, owner, [share], hour):
            yield line | {"mote": answer.mote, "copy_of": owner}


def _lines_of_shares(
    survey: Survey, mote: int, shares: list[HeldShare], hour: int | None
) -> Iterator[dict[str, object]]:
    """Each sum of a thin share is a codeword, with a coefficient for each slice of each symbol."""
    for page, raw, sealed, _ in shares:
        try:
            share = parse_share(raw)
            former = {at: rows for at, _, rows in sums_in(survey, share)} if has_codewords(raw) else {}
        except Malformed as error:
            click.echo(f"frostline: ignoring a share of mote {mote}: {error}", err=True)
            continue
        names = [
            BatchName.unpack(page + bytes((at, share.max_age_hours)))
            for at, width in enumerate(share.widths)
            if width
        ]
        if names := [name for name in names if hour is None or hour in name.hours()]:
            weights = weights_of(survey.mesh_key, page, mote, share.coding)
            sums = [list(coefficients_of(share.coding, share.row, one)) for one in weights]
            for name in names:
                batch = {
                    "mote": mote,
                    "batch": str(name),
                    "state": state_of(sealed, name.number).name.lower(),
                }
                own = [list(coefficients) for coefficients, _ in former.get(name.number, ())]
                yield from ({**batch, "coefficients": one} for one in own or sums)


def _read_files(paths: Iterable[Path]) -> Iterator[tuple[Path, bytes]]:
    """One file at a time, with a warning for each that cannot be read."""
    for path in paths:
        try:
            if path.stat().st_size > _FILE_BYTES_MAX:
                _warn_ignored(path, "it is too large to be an answer")
            elif not path.is_file():
                _warn_ignored(path, "it is not a file; name the answers, as in flights/0/*.bin")
            else:
                yield path, path.read_bytes()
        except OSError as error:
            _warn_ignored(path, error.strerror or "it cannot be read")


def _warn_ignored(path: Path, reason: str) -> None:
    click.echo(f"frostline: ignoring {path}: {reason}", err=True)


def _no_answers(survey_path: Path) -> UserError:
    return UserError(f"no file is an answer of the survey in {survey_path}; give its run's flights/N/*.bin")
