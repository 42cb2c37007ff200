"""The co-processor's frames, as in frostline/device/coprocessor/line.py, whose libraries a board lacks.

A message is a list. Of MessagePack this has only what those use, and traces.
"""

from binascii import crc32
from collections.abc import Callable
from io import BytesIO
from struct import calcsize, pack, unpack
from typing import Any

_CONSTANTS = {0xC0: None, 0xC2: False, 0xC3: True}
_NUMBERS, _FIRST_NUMBER = "fdBHIQbhiq", 0xCA
_BYTES, _FLOAT, _INTEGER, _TEXT, _ARRAY, _SHORT_ARRAY, _SHORT_TEXT = 0xC4, 0xCB, 0xD3, 0xD9, 0xDC, 0x90, 0xA0
_RUN_BYTES = 254  # the longest of COBS, which stands for no zero


def frame_of(message: list[Any]) -> bytes:
    body = _packed(message)
    runs = []
    for run in (body + pack("<I", crc32(body))).split(b"\0"):
        runs += [run[at : at + _RUN_BYTES] for at in range(0, len(run) + 1, _RUN_BYTES)]
    return b"".join([b"\0"] + [bytes((len(run) + 1,)) + run for run in runs] + [b"\0"])


def message_in(frame: bytes) -> Any:
    """Of what came between two zeros. None if that is damaged."""
    checked, at = b"", 0
    while at < len(frame):
        end = at + frame[at]
        checked += frame[at + 1 : end] + b"\0" * (frame[at] <= _RUN_BYTES and end < len(frame))
        at = end
    body = checked[:-4]
    return unpacked(BytesIO(body).read) if body and checked[-4:] == pack("<I", crc32(body)) else None


def _packed(value: Any) -> bytes:
    if value is None or isinstance(value, bool):
        return bytes([code for code in _CONSTANTS if _CONSTANTS[code] is value])
    if isinstance(value, int):
        return bytes((value,)) if 0 <= value < 0x80 else pack(">Bq", _INTEGER, value)
    if isinstance(value, float):
        return pack(">Bd", _FLOAT, value)
    if isinstance(value, str):
        return bytes((_TEXT, len(value))) + value.encode()
    if isinstance(value, bytes):
        return bytes((_BYTES, len(value))) + value
    return b"".join([pack(">BH", _ARRAY, len(value))] + [_packed(item) for item in value])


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
