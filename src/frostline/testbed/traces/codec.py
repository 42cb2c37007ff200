"""A trace's values in MessagePack. micro/lib has this file's twin for MicroPython.

`listed` gives the list that stands for a value of any other type.
"""

from collections.abc import Callable
from typing import Any, BinaryIO

from msgspec import msgpack


def encoded(value: Any, listed: Callable[[Any], list[Any]]) -> bytes:
    return msgpack.encode(value, enc_hook=listed)


def read_from(file: BinaryIO, size: int) -> Any:
    return msgpack.decode(file.read(size))


def as_read(value: Any, listed: Callable[[Any], list[Any]]) -> Any:
    return msgpack.decode(encoded(value, listed))
