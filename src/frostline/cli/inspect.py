"""`frostline inspect`: the coefficients in answer files, for whoever wants to check their rank."""

import sys
from functools import cache
from pathlib import Path

import click

from frostline.cli.answer_files import files_argument, no_answers, read_files, survey_option, warn_ignored
from frostline.errors import Malformed


@click.command()
@survey_option
@click.option("--hour", type=int, help="Only the batches that may hold readings of this hour.")
@files_argument
def inspect(survey_path: Path, hour: int | None, paths: tuple[Path, ...]) -> None:
    """Print a JSON line for each codeword in answer files.

    For example: frostline inspect --survey RUN/survey.toml --hour 2 RUN/flights/0/17.bin
    """
    import msgspec

    from frostline.formats.answer import BatchState, CodewordShape, parse_answer_file
    from frostline.formats.survey_file import read_survey

    @cache
    def describe(packed: bytes, state: int) -> tuple[int, dict[str, str]] | None:
        name, generation_size, _ = CodewordShape.unpack(packed)
        if hour is not None and hour not in name.hours():
            return None
        return generation_size, {"batch": str(name), "state": BatchState(state).name.lower()}

    survey, encoder, answers = read_survey(survey_path), msgspec.json.Encoder(), 0
    for path, raw in read_files(paths):
        try:
            body = parse_answer_file(survey, raw).body
        except Malformed as error:
            warn_ignored(path, str(error))
            continue
        answers += 1
        lines = []
        for packed, state, row in body.codewords():
            if described := describe(packed, state):
                generation_size, batch = described
                lines.append({"mote": body.mote, **batch, "coefficients": list(row[:generation_size])})
        sys.stdout.buffer.write(encoder.encode_lines(lines))
    sys.stdout.buffer.flush()
    if not answers:
        raise no_answers(survey_path)
