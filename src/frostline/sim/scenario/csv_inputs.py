"""Reads the CSV files that a scenario points to: its traffic, and lists of mote ids."""

from pathlib import Path

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.inputs.tables import Row, mote_id, read_columns
from frostline.inputs.text import read_text
from frostline.record.ledger import Offer, UrgentOffer

_LINES_MAX = 1_000_000


def _payload_in(row: Row) -> bytes:
    mend = f"make it {PAYLOAD_BYTES} bytes, as {2 * PAYLOAD_BYTES} hex digits"
    try:
        payload = bytes.fromhex(row.cells["payload"])
    except ValueError as error:
        raise UserError(f"{row.where}`payload` is not hex; {mend}") from error
    if len(payload) != PAYLOAD_BYTES:
        raise UserError(f"{row.where}`payload` has {len(payload)} bytes; {mend}")
    return payload


def _is_urgent(row: Row) -> bool:
    """Whether the row marks its reading as urgent.

    One digit cannot have been cut short, so such a cell is taken even if its line has no end.
    """
    if (cell := row.text("urgent")) in ("", "0", "1"):
        return cell == "1"
    return bool(row.number("urgent", "0 or 1", lambda mark: mark in (0, 1)))


def read_traffic(path: Path, named_by: str, motes: int) -> dict[int, list[Offer]]:
    """Read a traffic file into the offers of each hour. Offers at the same instant keep the file's order."""
    offers = [
        (UrgentOffer if _is_urgent(row) else Offer)(
            row.number("at", "0 or more hours", lambda at: 0 <= at < 1e9) * HOUR_S,
            row.mote("mote", motes),
            _payload_in(row),
        )
        for row in read_columns(path, named_by, "at,mote,payload", _LINES_MAX)
    ]
    by_hour: dict[int, list[Offer]] = {}
    for offer in sorted(offers, key=lambda offer: offer.at_s):
        by_hour.setdefault(int(offer.at_s // HOUR_S), []).append(offer)
    return by_hour


def read_ids(path: Path, named_by: str, motes: int) -> list[int]:
    lines = enumerate(read_text(path, named_by).splitlines(), 1)
    return [mote_id(line, motes, f"{path}: line {number}: ") for number, line in lines if line.strip()]
