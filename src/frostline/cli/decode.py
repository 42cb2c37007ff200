"""`frostline decode`: rebuild the readings from answer files and nothing else."""

import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import click

from frostline.cli.answer_files import files_argument, no_answers, read_files, survey_option, warn_ignored
from frostline.cli.progress import status_line
from frostline.cli.scripting import json_option, print_json
from frostline.errors import UserError

INCOMPLETE = 1
_MOST_SUSPECTS_SHOWN = 20
_FILES_BETWEEN_UPDATES = 100


@click.command()
@survey_option
@click.option("--out", required=True, type=Path, metavar="DIR", help="The folder for the CSV files.")
@json_option
@files_argument
def decode(survey_path: Path, out: Path, as_json: bool, paths: tuple[Path, ...]) -> None:
    """Rebuild the readings from answer files.

    Exits 0 if every hour is complete, 1 if not, and 2 on misuse.

    \b
    Example:
      frostline decode --survey RUN/survey.toml --out decoded RUN/flights/0/*.bin
    """
    from frostline.drone import decode as decoder
    from frostline.drone.decode_folder import write_decoded
    from frostline.formats.survey_file import read_survey

    read: list[Path] = []

    def contents(say: Callable[[str], None]) -> Iterator[bytes]:
        for path, raw in read_files(paths):
            if len(read) % _FILES_BETWEEN_UPDATES == 0:
                say(f"reading answers: {len(read):,} of {len(paths):,}")
            read.append(path)
            yield raw
        say("rebuilding the batches")

    if out.is_file():
        raise UserError(f"{out} is a file; give --out a folder")
    survey = read_survey(survey_path)
    with status_line() as say:
        decoded = decoder.decode(survey, contents(say))
    for place, reason in decoded.ignored:
        warn_ignored(read[place], reason)
    if not decoded.hours:
        raise no_answers(survey_path)
    write_decoded(out, decoded)
    if decoded.suspects:
        motes = ", ".join(str(suspect.mote) for suspect in decoded.suspects[:_MOST_SUSPECTS_SHOWN])
        click.echo(f"frostline: dropped false data from motes {motes}; see {out / 'suspects.csv'}", err=True)
    pending, answers = (
        sum(one.state == "pending" for one in decoded.readings),
        len(read) - len(decoded.ignored),
    )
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
            click.echo(f"Add more answers: those of any {survey.quorum:,} current motes complete every hour.")
    if not decoded.complete:
        sys.exit(INCOMPLETE)
