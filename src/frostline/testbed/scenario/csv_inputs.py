"""The CSV files and id lists that a scenario points to. An error names the file, the line and the column."""

import csv
import math
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.record.ledger import Offer
from frostline.testbed.scenario.resolved import Links
from frostline.testbed.scenario.schema import read_text


def mote_id(value: str | int, motes: int, where: str) -> int:
    try:
        if 0 <= int(value) < motes:
            return int(value)
    except ValueError:
        pass
    raise UserError(f"{where}unknown mote {value!r:.20}; use an id from 0 to {motes - 1}")


class Row:
    """One line of a file, whose cells are checked as they are taken."""

    def __init__(self, cells: dict[str, str], where: str, is_ended: bool = True) -> None:
        self.cells = cells
        self.where = where
        self._is_ended = is_ended  # by a line break

    def require_whole(self) -> None:
        """-12.75 might else be taken for -1."""
        if not self._is_ended:
            raise UserError(
                f"{self.where}the file may be cut within its last value; copy it again or take that line out,"
                " or if the line is whole, end it with a line break"
            )

    def text(self, column: str) -> str:
        """Empty if there is no such column."""
        return self.cells.get(column, "").strip()

    def mote(self, column: str, motes: int) -> int:
        return mote_id(self.cells[column], motes, f"{self.where}`{column}`: ")

    def number(self, column: str, mend: str, fits: Callable[[float], bool] = math.isfinite) -> float:
        try:
            if math.isfinite(number := float(self.cells[column])) and fits(number):
                return number
        except ValueError:
            pass
        raise UserError(f"{self.where}`{column}` is {self.cells[column]!r:.20}; make it {mend}")

    def payload(self) -> bytes:
        mend = f"make it {PAYLOAD_BYTES} bytes, as {2 * PAYLOAD_BYTES} hex digits"
        try:
            payload = bytes.fromhex(self.cells["payload"])
        except ValueError as error:
            raise UserError(f"{self.where}`payload` is not hex; {mend}") from error
        if len(payload) != PAYLOAD_BYTES:
            raise UserError(f"{self.where}`payload` has {len(payload)} bytes; {mend}")
        return payload


def _rows(path: Path, named_by: str, header: str) -> Iterator[Row]:
    return read_rows(path, named_by, header, lambda columns: sorted(columns) == sorted(header.split(",")))


def read_rows(
    path: Path, named_by: str, header: str, fits: Callable[[Sequence[str]], object]
) -> Iterator[Row]:
    """`header` is what to suggest if the file's own, in lower case, does not fit."""
    text = read_text(path, named_by)
    written = text.splitlines()
    unended = 0 if text.endswith("\n") else len(written)
    lines = csv.reader(written)
    try:
        columns = [column.strip().lower() for column in next(lines, [])]
        if not fits(columns):
            raise UserError(f"{path}: the header is {','.join(columns)!r:.60}; make it {header}")
        last = lines.line_num
        for cells in lines:
            first, last = last + 1, lines.line_num
            # A note in quotes may have several lines, but two ditto marks would swallow the rows between.
            if any(line.count(",") >= len(columns) - 1 for line in written[first:last]):
                raise UserError(
                    f'{path}: line {first}: a " makes the next rows part of one cell; take it out, or put'
                    " that cell on one line"
                )
            if not cells:
                continue
            where = f"{path}: line {last}: "
            if len(cells) != len(columns):
                raise UserError(f"{where}{len(cells)} values; give one for each of {','.join(columns)}")
            yield Row(dict(zip(columns, cells, strict=True)), where, last != unended)
    except csv.Error as error:
        raise UserError(f"{path}: line {lines.line_num}: not CSV; mend this: {error}") from error


def read_links(path: Path, named_by: str, motes: int) -> Links:
    links: list[dict[int, float]] = [{} for _ in range(motes)]
    for row in _rows(path, named_by, "src,dst,delivery"):
        sender = row.mote("src", motes)
        receiver = row.mote("dst", motes)
        if sender == receiver or receiver in links[sender]:
            raise UserError(
                f"{row.where}the link from {sender} to {receiver} is a loop or a repeat; remove it"
            )
        links[sender][receiver] = row.number(
            "delivery", "above 0 and at most 1", lambda share: 0 < share <= 1
        )
    return [sorted(deliveries.items()) for deliveries in links]


def read_traffic(path: Path, named_by: str, motes: int) -> dict[int, list[Offer]]:
    """Offers by hour. Those of one instant keep the file's order."""
    offers = [
        Offer(
            row.number("at", "0 or more hours", lambda at: 0 <= at < 1e9) * HOUR_S,
            row.mote("mote", motes),
            row.payload(),
        )
        for row in _rows(path, named_by, "at,mote,payload")
    ]
    by_hour: dict[int, list[Offer]] = {}
    for offer in sorted(offers, key=lambda offer: offer.at_s):
        by_hour.setdefault(int(offer.at_s // HOUR_S), []).append(offer)
    return by_hour


def read_ids(path: Path, named_by: str, motes: int) -> list[int]:
    lines = enumerate(read_text(path, named_by).splitlines(), 1)
    return [mote_id(line, motes, f"{path}: line {number}: ") for number, line in lines if line.strip()]
