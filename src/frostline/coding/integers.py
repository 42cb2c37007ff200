"""Unsigned integers, seven bits to a byte. These define their twins in `native.c`, and are the fallback."""

from collections.abc import Sequence

_BITS_MAX = 49


def pack_integers(values: Sequence[int]) -> bytes:
    out = []
    for value in values:
        while value > 0x7F:
            out.append(value & 0x7F | 0x80)
            value >>= 7
        out.append(value)
    return bytes(out)


def split_integers(raw: bytes, most: int) -> tuple[tuple[int, ...], bytes]:
    """Up to so many integers, and the bytes after them."""
    values: list[int] = []
    at = value = shift = 0
    for byte in raw:
        if len(values) == most or shift >= _BITS_MAX:
            break
        at += 1
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            values.append(value)
            value = shift = 0
    if shift:
        raise ValueError("an integer does not end")
    return tuple(values), raw[at:]
