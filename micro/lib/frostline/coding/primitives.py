"""The twin of frostline/coding/primitives.py for MicroPython. A real board would have these in C."""

from binascii import crc32

from mersenne_twister import Random
from plain_blake2s import Blake2s as blake2s  # noqa: N813
from plain_rows import combine

from frostline.coding.integers import bitmap_of, offsets_in, pack_integers, split_integers

__all__ = [
    "Random", "bitmap_of", "blake2s", "combine", "compare_digest", "crc32", "mac", "offsets_in",
    "pack_integers", "split_integers",
]  # fmt: skip


def compare_digest(left: bytes, right: bytes) -> bool:
    difference = len(left) ^ len(right)
    for one, other in zip(left, right):  # noqa: B905
        difference |= one ^ other
    return not difference


def mac(key: bytes, purpose: bytes, message: bytes, size: int) -> bytes:
    return blake2s(message, key=key, person=purpose, digest_size=size).digest()
