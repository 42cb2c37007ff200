"""Columns as the text of CSV, with no object for each value. No cell may need quotes.

A column's cells are made of *pieces*: arrays of bytes of a fixed width, mostly looked up in small tables.
Zero bytes pad them, and are dropped from the text.
"""

from array import array
from binascii import hexlify
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, lru_cache
from typing import Any

import numpy as np
from msgspec.json import encode
from numpy.typing import NDArray

from frostline.formats.probe import DEGREES_MAX, STEPS_PER_DEGREE

Piece = NDArray[np.bytes_]
Cells = Sequence[Piece | bytes]

_DAY_S = 86_400
_FIVE_DIGITS = 100_000


def lines_of(*columns: Cells) -> Piece:
    """Join columns of cells into lines of CSV. Each line begins as a copy of what all have in common."""
    common, places = bytearray(), []
    for column in columns:
        for piece in *column, b",":
            if isinstance(piece, bytes):
                common += piece
            else:
                places.append((len(common), piece))
                common += bytes(piece.itemsize)
    common[-1:] = b"\n"
    text = common * len(places[0][1])
    for place, piece in places if text else ():
        np.ndarray(piece.shape, piece.dtype, text, place, [len(common)])[:] = piece
    return np.frombuffer(text, f"S{len(common)}")


def plain_without_zeros(padded: NDArray[np.uint8]) -> bytes:
    return bytes(padded[padded != 0].data)


try:
    from frostline.exports.native_text import without_zeros
except ImportError:
    without_zeros = plain_without_zeros


def text_of(lines: Piece) -> bytes:
    return without_zeros(lines.view(np.uint8))


def words(texts: Sequence[str]) -> Cells:
    """Cells for these texts.

    There is a quick path for the usual case, in which all are as long as the first.
    """
    joined = "\0".join([*texts, ""]).encode()
    width = joined.find(0) + 1
    if (
        not texts
        or len(joined) != width * len(texts)
        or joined[width - 1 :: width].strip(b"\0")
        or width == 1
    ):
        return [np.array(texts, bytes)]
    return [np.frombuffer(joined, f"S{width}").astype(f"S{width - 1}")]


def in_hex(payloads: Sequence[bytes]) -> Cells:
    if len(lengths := set(map(len, payloads))) != 1 or 0 in lengths:
        return words([one.hex() for one in payloads])
    return [np.frombuffer(hexlify(b"".join(payloads)), f"S{2 * max(lengths)}")]


def numbers(column: Sequence[Any]) -> Cells:
    """Cells for these numbers, as the module `csv` writes them. None gives an empty cell."""
    if column and column[0] == column[-1] and column.count(column[0]) == len(column):
        return [encode(column[0]).replace(b"null", b"")]
    with suppress(TypeError, OverflowError):  # unless all are counts
        high, low = np.divmod(np.frombuffer(array("I", column), np.uintc), _FIVE_DIGITS)
        digits = _table(str, _FIVE_DIGITS)
        if not high.any():
            return [digits.take(low)]
        padded = np.where(high, _table(_five_digits, _FIVE_DIGITS).take(low), b"")
        return digits.take(np.where(high, high, low)), padded
    return [np.array(encode(column)[1:-1].replace(b"null", b"").split(b","), bytes)]


def with_five_decimals(values: NDArray[np.float64]) -> Cells:
    scaled = values * _FIVE_DIGITS
    steps = np.rint(scaled)
    if not ((scaled >= 0) & (steps < _FIVE_DIGITS**2)).all():
        return words([f"{value:.5f}" for value in values.tolist()])
    for row in np.flatnonzero(np.abs(scaled - steps) > 0.499):  # where the product's own rounding may tell
        steps[row] = int(f"{values[row]:.5f}".replace(".", ""))
    whole, decimals = np.divmod(steps.astype(np.int64), _FIVE_DIGITS)
    return _table(str, _FIVE_DIGITS).take(whole), b".", _table(_five_digits, _FIVE_DIGITS).take(decimals)


def temperatures(values_c: NDArray[np.float64]) -> list[Cells]:
    """The cells of each depth, for temperatures that a payload held, as `str` writes them. NaN is empty."""
    is_missing = np.isnan(values_c.T)
    steps = np.rint(np.where(is_missing, 0, np.abs(values_c.T)) * STEPS_PER_DEGREE).astype(np.int32)
    degrees = steps // STEPS_PER_DEGREE
    whole = _table(_signed, 4 * DEGREES_MAX).take(2 * degrees + (values_c.T < 0))
    decimals = _table(_fewest_decimals, STEPS_PER_DEGREE).take(steps - degrees * STEPS_PER_DEGREE)
    whole[is_missing] = decimals[is_missing] = b""
    return list(zip(whole, decimals, strict=True))


def floats(values: NDArray[np.float64]) -> Cells:
    """Cells for these floats, as `numbers` gives them, but quickly if a payload could have held them all."""
    given = values[~np.isnan(values)]
    if (np.abs(given) <= DEGREES_MAX).all():
        held = np.rint(given * STEPS_PER_DEGREE) / STEPS_PER_DEGREE + 0.0  # which has no negative zero
        if held.tobytes() == given.tobytes():
            return temperatures(values[:, None])[0]
    return numbers(values.tolist())


def in_iso(times_s: NDArray[Any]) -> Cells:
    """Cells for these times since 1970, in the form that `iso` gives."""
    days, seconds = np.divmod(np.floor(times_s).astype(np.int64), _DAY_S)
    first, last = (int(days.min()), int(days.max())) if len(days) else (0, 0)
    dates = _dates(first, last)
    return dates.take(days - first), _table(_time_of_day, _DAY_S).take(seconds)


def unless(is_empty: NDArray[np.bool_], cells: Cells) -> Cells:
    return [np.where(is_empty, b"", piece) for piece in cells] if is_empty.any() else cells


@lru_cache(maxsize=16)
def _dates(first_day: int, last_day: int) -> Piece:
    return np.arange(first_day, last_day + 1).astype("datetime64[D]").astype("S10")


@cache
def _table(text_for: Callable[[int], str], count: int) -> Piece:
    return np.array(list(map(text_for, range(count))), bytes)


def _five_digits(steps: int) -> str:
    return f"{steps:05}"


def _fewest_decimals(steps: int) -> str:
    return str(steps / STEPS_PER_DEGREE)[1:]


def _signed(number: int) -> str:
    return "-" * (number % 2) + str(number // 2)


def _time_of_day(seconds: int) -> str:
    return f"T{seconds // 3_600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}Z"
