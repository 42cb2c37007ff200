"""Finding the lines of a logger's file that were cut short, as by a power cut.

Such a line is reported as *broken*, and the other lines are still read. A cut leaves the start of a cell,
which may look like a whole value. So a short number at the end of a line is known to be cut only if its
logger writes a fixed number of decimals. The size of a value is never taken as a sign.
"""

import csv
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import groupby, pairwise
from statistics import median_low, mode

from frostline.inputs.loggers.times import Written, begins_as_a_date
from frostline.inputs.tables import TITLE_ROWS_MAX, Record, number_in

RARE_ROWS = 3  # more that end alike were not cut
_CELL_LINES_MAX = 50
_WHOLE_START = re.compile(
    r"\D|\d{4}|\d\d\W\w+\W\d{4}|\d+[,;\t]"
)  # where 1.8.2026 may be the end of 21.8.2026


def name_lines(numbers: Iterable[int]) -> str:
    runs = [
        [one for _, one in run] for _, run in groupby(enumerate(sorted(numbers)), lambda at: at[1] - at[0])
    ]
    named = ", ".join(f"{run[0]} to {run[-1]}" if run[1:] else str(run[0]) for run in runs)
    return f"line {named}" if named.isdecimal() else f"lines {named}"


def begins_whole(line: str) -> bool:
    """Whether a line cannot be the end of a row whose date has lost its first digits."""
    return not line or bool(_WHOLE_START.match(line))


def without_zeros(lines: Sequence[str], broken: dict[int, str]) -> list[str]:
    """The lines without the zero bytes that a memory card leaves where it lost data.

    Lines that those may have cut are added to `broken`.
    """
    kept = list(lines)
    for at, line in enumerate(lines):
        if "\0" in line:
            kept[at] = rest = line.lstrip("\0")
            if rest and ("\0" in rest or not begins_whole(rest)):
                text, kept[at] = re.sub("\0+", " ", rest).strip(), ""
                broken[at + 1] = (
                    f"zero bytes show that {text!r:.80} may be cut; if it is whole, take them out"
                )
    return kept


def without_open_quotes(lines: Sequence[str], separator: str, broken: dict[int, str]) -> list[str]:
    """The lines, with those that end within quotes emptied and added to `broken`.

    A line stays if its note or heading goes on in the next.
    """
    kept, at = list(lines), 0
    while at < len(lines) - 1:
        count = (
            _lines_of_a_row(lines[at : at + _CELL_LINES_MAX], separator) if lines[at].count('"') % 2 else 1
        )
        if not count:
            broken[at + 1] = f'{lines[at]!r:.80} has a " that is not closed, so it may be cut; mend it'
            kept[at] = ""
        at += count or 1
    return kept


def without_run_ons(rows: list[Record], date: int, width: int, broken: dict[int, str]) -> list[Record]:
    """The rows, without those in which a cut row and the next have run together. Those are added to `broken`.

    One sign is a cell that ends with the second row's date, in a column where most rows have none. Another is
    a cell too many, which moves the later cells to the right.
    """
    firsts, kept = [one.cells for one in rows[:TITLE_ROWS_MAX]], []
    dated = Counter(at for cells in firsts for at, cell in enumerate(cells) if begins_as_a_date(cell))
    usual = median_low(map(len, firsts or [[]]))
    ends_empty = 2 * sum(any(cells[width - 1 :]) for cells in firsts) < len(firsts)
    for line, cells in rows:
        form = _form_of(re.sub(r"\d", "0", "".join(cells[date : date + 1])))
        if (
            form
            and form.search("\n".join(cells[date + 1 :]))
            and any(
                (found := form.search(cell))
                and (len(cells) > usual or " " not in cell[: found.start()])
                and any(number_in(one) is not None for one in cells[at + 1 :])  # or it is a note
                and 2 * dated[at] <= len(firsts)
                for at, cell in enumerate(cells[date + 1 :], date + 1)
            )
        ):
            broken[line] = "it has a second time, so a row was cut and the next ran on; part them"
        elif ends_empty and len(cells) > max(usual, width) and cells[width - 1] and not any(cells[width:]):
            broken[line] = f"{len(cells)} cells, where the others have {usual}, so its values may be shifted"
        else:
            kept.append(Record(line, cells))
    return kept


@lru_cache(maxsize=256)
def _form_of(date: str) -> re.Pattern[str] | None:
    """A pattern for text that ends in a date written like `date`, whose digits are zeros.

    None if it is no date.
    """
    if not begins_as_a_date(date):
        return None
    parts = re.findall(r"0+|[A-Za-z]+|.", date)
    figures = {"0": r"\d\d?", "00": r"\d\d?"}
    form = (
        "[A-Za-z]+" if one.isalpha() else figures.get(one) or re.escape(one).replace("0", r"\d")
        for one in parts
    )
    return re.compile("(?=(19|20)..[01].[0-3])" * date.isdecimal() + "".join(form) + "$", re.MULTILINE)


def is_cut_from(first: str, cell: str, ends_its_line: bool) -> bool:
    """Whether `cell`, which should be the same as `first`, has been cut short.

    It then has only the start of `first`, perhaps followed by the next row's cell.
    """
    return (ends_its_line or cell.endswith(first)) and first.startswith(cell.removesuffix(first))


def cut_times(cells: Mapping[int, str], read: Mapping[int, Written]) -> dict[int, str]:
    """Find the times that end their lines and seem cut, and return a message for each by its line.

    Such a time is shorter than the usual form, is rare in the file, and is not the usual interval from its
    neighbours.
    """
    in_step = _in_step(read) if cells else set()
    forms = {line: re.sub(r"\d", "0", cell).replace("P", "A") for line, cell in cells.items()}
    counts = Counter(forms.values())
    return {
        line: f"{cells[line]!r:.40} is shorter than the other times, so it may be cut; write it as they are"
        for line, form in forms.items()
        if counts[form] <= RARE_ROWS
        and line not in in_step
        and any(one.startswith(form) and times > RARE_ROWS * counts[form] for one, times in counts.items())
    }


def _in_step(read: Mapping[int, Written]) -> set[int]:
    """The lines whose times are the usual interval from their neighbours', and so are probably whole.

    If any time has a zone the set is empty, since a time that has lost only its zone would pass too.
    """
    if len(read) < 2 or any(one.time.tzinfo or one.zone_word for one in read.values()):
        return set()
    steps = {pair: read[pair[1]].time - read[pair[0]].time for pair in pairwise(read)}
    usual = mode(steps.values())
    return set(read).difference(*(pair for pair, step in steps.items() if step != usual))


def _lines_of_a_row(lines: Sequence[str], separator: str) -> int:
    """How many lines the first row takes, or 0 if its quotes would swallow another row."""
    reader = csv.reader([*lines, ""], delimiter=separator, skipinitialspace=True)
    with suppress(csv.Error):
        cells = next(reader)
        later = [line.replace('"', "").split(separator) for line in lines[1 : reader.line_num]]
        has_rows = any(len(one) >= len(cells) or any(map(begins_as_a_date, one)) for one in later)
        return 0 if has_rows or reader.line_num > len(lines) else reader.line_num
    return 0
