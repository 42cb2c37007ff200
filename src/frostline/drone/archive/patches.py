"""Storing the *survey state* (what the drone remembers of rosters, keys, clocks and devices) as small
changes.

The state of a long survey is large, and a flight saves it at every visit. So the table has one row with the
whole state, and one more for each later save: a numbered JSON merge patch (RFC 7386). Closing the archive
makes one row of them again.
"""

from collections.abc import Iterable
from typing import Any

import msgspec

from frostline.drone.archive.tables import Row

Fields = dict[str, Any]  # a decoded JSON object


def patch_text(number: int, old: Fields, new: Fields) -> str:
    return msgspec.json.encode({"number": number, "patch": _difference(old, new)}).decode()


def joined(texts: Iterable[str]) -> Fields:
    """The state that these rows add up to, in whatever order they are given.

    It is empty if there are none.
    """
    record: Fields = {}
    for row in sorted(map(_DECODER.decode, texts), key=lambda row: row.get("number", 0)):
        record = _patched(record, row["patch"]) if "patch" in row else row
    return record


def as_one_row(rows: list[Row]) -> list[Row]:
    return [(msgspec.json.encode(joined(text for (text,) in rows)).decode(),)] if len(rows) > 1 else rows


def are_in_turn(texts: Iterable[str]) -> bool:
    """Whether these rows are one whole state and an unbroken sequence of its patches, numbered from 1."""
    numbers = sorted(row.get("number", 0) for row in map(_DECODER.decode, texts))
    return bool(numbers) and numbers == list(range(len(numbers)))


def _difference(old: Fields, new: Fields) -> Fields:
    patch: Fields = dict.fromkeys(key for key in old if key not in new)
    for key, value in new.items():
        if value != (before := old.get(key)):
            are_objects = isinstance(before, dict) and isinstance(value, dict)
            patch[key] = _difference(old[key], value) if are_objects else value
    return patch


def _patched(record: Fields, patch: Fields) -> Fields:
    for key, value in patch.items():
        if value is None:
            record.pop(key, None)
        elif isinstance(value, dict):
            record[key] = _patched(old if isinstance(old := record.get(key), dict) else {}, value)
        else:
            record[key] = value
    return record


_DECODER = msgspec.json.Decoder(Fields)
