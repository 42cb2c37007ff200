"""One way to write a named tuple as bytes, shared by frames and flash records.

Fields are unsigned integers, seven bits to a byte, so that the small numbers which most motes have to say
cost one byte each. The last field may instead be raw bytes or a tuple of integers, and takes what is left.
"""

from collections.abc import Sequence
from typing import Any, Generic, TypeVar

from frostline.formats.malformed import Malformed

Item = TypeVar("Item", bound="tuple[Any, ...]")

_BITS_MAX = 49


def pack_integers(values: Sequence[int]) -> bytes:
    out = []
    for value in values:
        while value > 0x7F:
            out.append(value & 0x7F | 0x80)
            value >>= 7
        out.append(value)
    return bytes(out)


def unpack_integers(raw: bytes) -> tuple[int, ...]:
    return tuple(_take_integers(raw, 0, len(raw))[0])


def split_integers(raw: bytes, count: int) -> tuple[tuple[int, ...], bytes]:
    """So many integers, and the bytes after them."""
    values, at = _take_integers(raw, 0, count)
    return tuple(values), raw[at:]


def _take_integers(raw: bytes, at: int, most: int) -> tuple[list[int], int]:
    values: list[int] = []
    value = shift = 0
    for byte in raw[at:]:
        if len(values) == most or shift >= _BITS_MAX:
            break
        at += 1
        if byte < 0x80:
            values.append(value | byte << shift)
            value = shift = 0
        else:
            value |= (byte & 0x7F) << shift
            shift += 7
    if shift:
        raise Malformed("an integer does not end")
    return values, at


class Codec(Generic[Item]):
    """Packs the given kinds of named tuple (named.py). The first byte is the kind's place in that list."""

    def __init__(self, kinds: Sequence[type[Item]]) -> None:
        self._layouts = [_layout(kind) for kind in kinds]
        self._numbers = {kind: number for number, kind in enumerate(kinds)}

    def pack(self, item: Item) -> bytes:
        number = self._numbers[type(item)]
        _, integers, tail = self._layouts[number]
        head = pack_integers((number,) + item[:integers])
        if tail is None:
            return head
        return head + (bytes(item[-1]) if tail is bytes else pack_integers(item[-1]))

    def unpack(self, raw: bytes) -> Item:
        if not raw or raw[0] >= len(self._layouts):
            raise Malformed("unknown kind")
        kind, integers, tail = self._layouts[raw[0]]
        values, at = _take_integers(raw, 1, integers)
        if len(values) < integers or (tail is None and at < len(raw)):
            raise Malformed(f"a {kind.__name__} of the wrong length")
        fields: list[Any] = values
        if tail is not None:
            fields.append(raw[at:] if tail is bytes else tuple(_take_integers(raw, at, len(raw))[0]))
        item: Item = kind(*fields)
        return item


def _layout(kind: Any) -> tuple[Any, int, object]:
    return kind, len(kind._fields) - bool(kind._rest), kind._rest
