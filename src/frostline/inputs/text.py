"""A file that a person wrote, as text. `named_by` is the option, or the file and key, that pointed to it."""

import io
import os
from pathlib import Path

from frostline.errors import UserError

MEGABYTES_MAX = 128
_LINE_LENGTH_MAX = 100_000


def read_text(
    path: Path,
    named_by: str = "",
    errors: str = "strict",
    megabytes_max: int = MEGABYTES_MAX,
    opened: int | None = None,
) -> str:
    """Its lines end in "\\n", whichever system saved it. `opened` is its descriptor, if it is held open."""
    try:
        if opened is not None:
            os.lseek(opened, 0, os.SEEK_SET)
        with path.open("rb") if opened is None else os.fdopen(opened, "rb", closefd=False) as file:
            raw = file.read((megabytes_max << 20) + 1)
    except OSError as error:
        raise UserError(f"{named_by}{path}: {error.strerror}; mend the path") from error
    if len(raw) > megabytes_max << 20:
        raise UserError(f"{named_by}{path}: over {megabytes_max} MB, which is the limit; give a part")
    try:
        return io.TextIOWrapper(io.BytesIO(raw), "utf-8-sig", errors).read()
    except ValueError as error:
        raise UserError(f"{named_by}{path}: not UTF-8 text; save it as such") from error


def read_lines(
    path: Path, named_by: str, lines_max: int, errors: str = "strict", opened: int | None = None
) -> list[str]:
    """Without their line breaks. So the last is empty, unless the file ends within a line."""
    text = read_text(path, named_by, errors, opened=opened)
    if text.count("\n") > lines_max:
        raise UserError(f"{named_by}{path}: over {lines_max:,} lines, which is the limit; give a part")
    lines = text.split("\n")
    if any(len(line) - line.count("\0") > _LINE_LENGTH_MAX for line in lines):  # a card may lose a cluster
        raise UserError(f"{named_by}{path}: not CSV, for a line has over {_LINE_LENGTH_MAX:,} characters")
    return lines


def require_file(path: Path, named_by: str = "") -> None:
    """For one that another library is to open, which would take a URL too."""
    if not path.is_file():
        raise UserError(f"{named_by}{path}: there is no such file; mend the path")
