"""One way to write a named tuple as bytes, shared by frames and flash records.

Fields are unsigned integers, seven bits to a byte, so that the small numbers which most motes have to say
cost one byte each. The last field may instead be raw bytes or a tuple of integers, and takes what is left.
"""

from collections.abc import Sequence
from typing import Any, Generic, TypeVar

from frostline.coding import primitives
from frostline.coding.primitives import pack_integers as pack_integers
from frostline.formats.malformed import Malformed

Item = TypeVar("Item", bound="tuple[Any, ...]")


def unpack_integers(raw: bytes) -> tuple[int, ...]:
    return split_integers(raw, len(raw))[0]


def split_integers(raw: bytes, most: int) -> tuple[tuple[int, ...], bytes]:
    """Up to so many integers, and the bytes after them."""
    try:
        return primitives.split_integers(raw, most)
    except ValueError:
        raise Malformed("an integer does not end") from None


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
        values, rest = split_integers(raw[1:], integers)
        if len(values) < integers or (tail is None and rest):
            raise Malformed(f"a {kind.__name__} of the wrong length")
        fields: tuple[Any, ...] = values
        if tail is not None:
            fields += (rest if tail is bytes else unpack_integers(rest),)
        item: Item = kind(*fields)
        return item


def _layout(kind: Any) -> tuple[Any, int, object]:
    return kind, len(kind._fields) - bool(kind._rest), kind._rest
