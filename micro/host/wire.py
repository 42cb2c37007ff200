"""The co-processor's frames, as in frostline/device/coprocessor/line.py, whose libraries a board lacks.

A message is a list. Of MessagePack this has only what those use, and traces.
One with a train of frames may be longer than any free stretch of the heap, so its bytes are never joined.
"""

from binascii import crc32
from collections.abc import Callable, Iterator
from struct import calcsize, pack, unpack
from typing import Any

_CONSTANTS = {0xC0: None, 0xC2: False, 0xC3: True}
_NUMBERS, _FIRST_NUMBER = "fdBHIQbhiq", 0xCA
_BYTES, _FLOAT, _INTEGER, _TEXT, _ARRAY, _SHORT_ARRAY, _SHORT_TEXT = 0xC4, 0xCB, 0xD3, 0xD9, 0xDC, 0x90, 0xA0
_RUN_BYTES = 254  # the longest of COBS, which stands for no zero
_CRC_OF_THE_SOUND = 0x2144DF1C  # any bytes that end in their own
_CHUNK_BYTES = 128


def frame_of(message: list[Any]) -> Iterator[bytes]:
    out, run = b"\0", b""
    for piece in _checked(message):
        run += piece
        while (end := run.find(b"\0", 0, _RUN_BYTES)) >= 0 or len(run) >= _RUN_BYTES:
            size = _RUN_BYTES if end < 0 else end
            out, run = out + bytes((size + 1,)) + run[:size], run[size + (end >= 0) :]
            if len(out) >= _CHUNK_BYTES:
                yield out
                out = b""
    yield out + bytes((len(run) + 1,)) + run + b"\0"


class Parser:
    """Takes a stream in pieces of any size, and drops what is damaged."""

    def __init__(self) -> None:
        self._begin()

    def _begin(self) -> None:
        self._chunks, self._crc, self._run, self._zero = [b""], 0, b"", b""

    def feed(self, more: bytes) -> Iterator[Any]:
        for place, part in enumerate(more.split(b"\0")):
            if place:
                is_sound = self._crc == _CRC_OF_THE_SOUND and len(self._chunks[0]) > 4
                message = unpacked(self._take) if is_sound else None
                self._begin()
                if message:
                    yield message
            self._add(self._run + part)

    def _add(self, runs: bytes) -> None:
        while runs and runs[0] <= len(runs):
            plain, self._zero = self._zero + runs[1 : runs[0]], b"\0" * (runs[0] <= _RUN_BYTES)
            self._crc, runs = crc32(plain, self._crc), runs[runs[0] :]
            if len(self._chunks[-1]) >= _CHUNK_BYTES:
                self._chunks.append(b"")
            self._chunks[-1] += plain
        self._run = runs

    def _take(self, size: int) -> bytes:
        held = self._chunks.pop(0)
        while len(held) < size:
            held += self._chunks.pop(0)
        self._chunks.insert(0, held[size:])
        return held[:size]


def _checked(message: list[Any]) -> Iterator[bytes]:
    crc = 0
    for piece in _pieces(message):
        crc = crc32(piece, crc)
        yield piece
    yield pack("<I", crc)


def _pieces(value: Any) -> Iterator[bytes]:
    if isinstance(value, (list, tuple)):
        yield pack(">BH", _ARRAY, len(value))
        for item in value:
            yield from _pieces(item)
    else:
        yield _packed(value)


def _packed(value: Any) -> bytes:
    if value is None or isinstance(value, bool):
        return bytes([code for code in _CONSTANTS if _CONSTANTS[code] is value])
    if isinstance(value, int):
        return bytes((value,)) if 0 <= value < 0x80 else pack(">Bq", _INTEGER, value)
    if isinstance(value, float):
        return pack(">Bd", _FLOAT, value)
    if isinstance(value, str):
        return bytes((_TEXT, len(value))) + value.encode()
    return bytes((_BYTES, len(value))) + bytes(value)


def unpacked(take: Callable[[int], bytes]) -> Any:
    code = take(1)[0]
    if code < 0x80 or code >= 0xE0:
        return unpack("b", bytes((code,)))[0]
    if code in _CONSTANTS:
        return _CONSTANTS[code]
    if _BYTES <= code <= _BYTES + 2:
        return take(int.from_bytes(take(1 << code - _BYTES)))
    if code == _TEXT or code & 0xE0 == _SHORT_TEXT:
        return take(take(1)[0] if code == _TEXT else code & 0x1F).decode()
    if code == _ARRAY or code & 0xF0 == _SHORT_ARRAY:
        return [unpacked(take) for _ in range(unpack(">H", take(2))[0] if code == _ARRAY else code & 0xF)]
    layout = ">" + _NUMBERS[code - _FIRST_NUMBER]
    return unpack(layout, take(calcsize(layout)))[0]
