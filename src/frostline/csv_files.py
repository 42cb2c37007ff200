"""The CSV files that the program writes, and reads back. Those that people write go through `inputs`."""

import csv
import re
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TypeVar

from frostline.atomic_write import atomic_writes
from frostline.errors import UserError, writing

Cells = Sequence[object]
_FORMULA = re.compile(r"[\s']*[-=+@]")
_Parsed = TypeVar("_Parsed")


def write_rows(path: Path, header: str, rows: Iterable[Cells]) -> None:
    """A reader finds the old file or the new one, and never a part."""
    with writing(path), atomic_writes() as draft, draft(path).open("w", newline="", encoding="utf-8") as file:
        file.write(header + "\n")
        csv.writer(file, lineterminator="\n").writerows(rows)


def as_text(cell: object) -> object:
    """For one that may hold a person's words. A spreadsheet would run those that begin as a formula does."""
    return f"'{cell}" if isinstance(cell, str) and _FORMULA.match(cell) else cell


def from_text(cell: str) -> str:
    return cell.removeprefix("'") if _FORMULA.match(cell) else cell


def append_rows(path: Path, rows: Iterable[Cells]) -> None:
    with writing(path), path.open("a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def read_table(path: Path, parse: Callable[[dict[str, str]], _Parsed]) -> list[_Parsed]:
    """Each row, parsed. A row that does not parse is named to the user."""
    with path.open(newline="") as file:
        rows = csv.DictReader(file)
        try:
            return [parse(row) for row in rows]
        except (ValueError, KeyError, TypeError, csv.Error) as error:
            where = f"{path}: line {rows.line_num}"
            raise UserError(f"{where} is damaged ({error!r:.80}); run the scenario again") from error


def rows_of(path: Path) -> list[dict[str, str]]:
    return read_table(path, dict)


def parse_as(kind: type[_Parsed], row: dict[str, str]) -> _Parsed:
    """A named tuple of numbers and text, from the columns that bear its fields' names."""
    return kind(*(convert(row[name]) for name, convert in kind.__annotations__.items()))
