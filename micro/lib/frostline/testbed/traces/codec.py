"""The twin of frostline/testbed/traces/codec.py for MicroPython, which only reads."""

from collections.abc import Callable
from io import BytesIO

from micro.host.wire import unpacked

_AT_ONCE_BYTES = 512  # a heap that suits the mote may have no longer stretch free


def read_from(file: BytesIO, size: int) -> object:
    return unpacked((BytesIO(file.read(size)) if size <= _AT_ONCE_BYTES else file).read)


def as_read(value: object, listed: Callable) -> object:
    if value is None or isinstance(value, (bool, int, float, bytes, str)):
        return value
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    return [as_read(item, listed) for item in (value if isinstance(value, (list, tuple)) else listed(value))]
