"""Integers at seven bits to a byte, and sets of small ones. These define their twins in `native.c`."""

from collections.abc import Sequence

_BITS_MAX = 49
_BITMAP_BYTES = 32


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


def offsets_in(bitmap: bytes) -> bytes:
    """Of its set bits, where the lowest of its first byte has 0."""
    if len(bitmap) != _BITMAP_BYTES:
        raise ValueError("a bitmap has 32 bytes")
    return bytes(
        [8 * at + bit for at, byte in enumerate(bitmap) if byte for bit in range(8) if byte >> bit & 1]
    )


def bitmap_of(offsets: bytes, are_runs: bool) -> bytes:
    """The inverse of `offsets_in`. A run is its first offset and its last."""
    step = 2 if are_runs else 1  # a lone offset is a run that ends where it begins
    bits = 0
    for at in range(step - 1, len(offsets), step):
        first, last = offsets[at + 1 - step], offsets[at]
        if last < first or bits >> first:
            raise ValueError("the offsets do not ascend")
        bits |= (2 << last) - (1 << first)
    return bits.to_bytes(_BITMAP_BYTES, "little")
