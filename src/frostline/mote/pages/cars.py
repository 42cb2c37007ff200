"""Cuts a long message into fragments (*cars*), each made only when the link layer asks for it.

A message that waits for its neighbour therefore takes no RAM beyond its own bytes, and a batch that is being
passed on takes none beyond the page's.
"""

from collections.abc import Iterator, Sequence
from typing import Any, cast

from frostline.formats.hops import FIRST_CAR


class _Cars:
    """The fragments of `data` that have these `numbers`, as a lazy sequence.

    Fragment n has the `size` bytes from `start` + n × `size`, counted as if `lead` came before `data`.
    """

    def __init__(self, data: bytes, start: int, size: int, tag: int, numbers: bytes, lead: bytes) -> None:
        self._lead = lead
        self._data = data
        self._start = start
        self._size = size
        self._tag = tag
        self._numbers = numbers

    def __len__(self) -> int:
        return len(self._numbers)

    def __iter__(self) -> Iterator[bytes]:
        return map(self._car, self._numbers)

    def __getitem__(self, place: Any) -> Any:
        if isinstance(place, int):
            return self._car(self._numbers[place])
        return _Cars(self._data, self._start, self._size, self._tag, self._numbers[place], self._lead)

    def _car(self, number: int) -> bytes:
        at = self._start + number * self._size
        end, lead = at + self._size, self._lead
        if lead:
            part = lead[at:end] + self._data[max(at - len(lead), 0) : max(end - len(lead), 0)]
        else:
            part = self._data[at:end]
        return bytes((FIRST_CAR + number, self._tag)) + part


def cars_of(data: bytes, start: int, size: int, tag: int, missing: int, lead: bytes = b"") -> Sequence[bytes]:
    """The fragments of `lead` + `data` that are to be sent: fragment n is, if bit n of `missing` is set."""
    numbers = bytes([one for one in range(-((start - len(lead) - len(data)) // size)) if missing >> one & 1])
    return cast("Sequence[bytes]", _Cars(data, start, size, tag, numbers, lead))
