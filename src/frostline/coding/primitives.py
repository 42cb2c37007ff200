"""What a mote takes from native code: a keyed hash, a CRC, rows of the field, integers, random numbers.

A board replaces this one module, and must give the same bytes. micro/lib has its twin for MicroPython, which
is also the list of what may be used: of `Random`, for one, only a few methods.
"""

from hashlib import blake2s
from hmac import compare_digest
from random import Random
from zlib import crc32

try:
    from frostline.coding.native import bitmap_of, combine, offsets_in, pack_integers, split_integers
    from frostline.coding.native_mac import mac
except ImportError:  # it was not built
    from frostline.coding.integers import bitmap_of, offsets_in, pack_integers, split_integers
    from frostline.coding.reference import combine, mac

__all__ = [
    "Random", "bitmap_of", "blake2s", "combine", "compare_digest", "crc32", "mac", "offsets_in",
    "pack_integers", "split_integers",
]  # fmt: skip
