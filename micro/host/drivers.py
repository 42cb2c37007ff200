"""What a port supplies, as the Unix build of MicroPython has it: a flash, a source of chance, and a line."""

import os
import socket
from struct import pack
from typing import Any

from frostline.coding.primitives import Random
from frostline.formats.limits import BLOCK_BYTES

_ERASED = b"\xff" * 256


class FileFlash:
    """Implements `ports.Flash`."""

    def __init__(self, path: str) -> None:
        self._file = open(path, "r+b")  # noqa: PTH123, SIM115

    def read(self, offset: int, size: int) -> bytes:
        self._file.seek(offset)
        return self._file.read(size)

    def program(self, offset: int, data: bytes) -> None:
        bits = int.from_bytes(self.read(offset, len(data))) & int.from_bytes(data)
        self._write(offset, bits.to_bytes(len(data)))

    def erase(self, block: int) -> None:
        for offset in range(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES, len(_ERASED)):
            self._write(offset, _ERASED)

    def sync(self) -> None:
        self._file.flush()  # which is `fsync` here

    def _write(self, offset: int, data: bytes) -> None:
        self._file.seek(offset)
        if self._file.write(data) < len(data):
            raise OSError("the flash takes no more bytes")


class TrueRandom(Random):
    """It has no seed, since seals rest on draws that no other boot repeats."""

    def __init__(self) -> None:
        self._spare_gauss = None

    def _word(self) -> int:
        return int.from_bytes(os.urandom(4))


def line_to(path: str) -> Any:
    line = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
    line.connect(pack("H", socket.AF_UNIX) + path.encode() + b"\0")
    return line
