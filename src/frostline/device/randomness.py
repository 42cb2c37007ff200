"""Randomness that does not repeat from one boot to the next, even if the kernel's does.

Seals rest on that (docs/seal.md), and a board that boots from a cloned seed may be given the same numbers
every time. So each draw also hashes the time, and the flash as the boot found it. No two boots that act find
the same flash, since a mote writes to it before it sends a frame or accepts a reading.
"""

import os
import time
from contextlib import suppress
from hashlib import blake2s, shake_256
from itertools import count
from random import Random

from frostline.formats.survey import BLOCK_BYTES, MoteConfig
from frostline.mote.ports import Flash

_KERNEL_BYTES = 32
_FLOAT_BITS = 53


class BootRandom(Random):
    """It has no seed. `past` is what sets this boot apart."""

    def __init__(self, past: bytes = b"") -> None:
        super().__init__()
        self._past = past
        self._draws = count()

    def randbytes(self, n: int) -> bytes:
        moment = f"{time.time_ns()} {next(self._draws)}".encode()
        return shake_256(self._past + os.urandom(_KERNEL_BYTES) + moment).digest(n)

    def getrandbits(self, k: int) -> int:
        return int.from_bytes(self.randbytes(-(-k // 8))) >> -k % 8

    def random(self) -> float:
        return self.getrandbits(_FLOAT_BITS) / (1 << _FLOAT_BITS)


def past_of(flash: Flash, config: MoteConfig) -> bytes:
    """It is under the mote's own key, so nobody else can foresee a draw, and no two motes draw alike."""
    digest = blake2s(config.own_key, person=b"past")
    for start in range(0, config.flash_bytes, BLOCK_BYTES):
        with suppress(OSError):  # the boot will say so
            digest.update(flash.read(start, BLOCK_BYTES))
    return digest.digest()
