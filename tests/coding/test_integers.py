from itertools import product
from random import Random

import pytest

from frostline.coding import integers


def outcome(function, *arguments):
    try:
        return function(*arguments)
    except (TypeError, ValueError) as error:
        return type(error)


def test_native_and_plain_give_the_same_for_any_integers_and_any_bytes():
    native, rng = pytest.importorskip("frostline.coding.native"), Random(1)
    assert native.pack_integers((0, True, 127, 128, 300)) == bytes.fromhex("00017f8001ac02")
    cases = [[(1 << bits) + step] for bits in range(90) for step in (-1, 0)] + [[1, -1], [-(1 << 70)], [None]]
    cases += [[rng.getrandbits(rng.randrange(52)) for _ in range(size % 9)] for size in range(500)]
    for values in cases:
        packed = outcome(integers.pack_integers, values)
        assert outcome(native.pack_integers, values) == packed
        for raw in (packed, packed[:-1], rng.randbytes(len(packed))) if isinstance(packed, bytes) else ():
            for most in 0, 1, 3, len(raw):
                assert outcome(native.split_integers, raw, most) == outcome(
                    integers.split_integers, raw, most
                )


def test_native_and_plain_give_the_same_for_any_set():
    native, rng = pytest.importorskip("frostline.coding.native"), Random(1)
    assert native.offsets_in(native.bitmap_of(bytes((0, 2, 255, 255)), True)) == bytes((0, 1, 2, 255))
    for size in 20 * [*range(35)]:
        raw = rng.randbytes(size)
        assert outcome(native.offsets_in, raw) == outcome(integers.offsets_in, raw)
        for case in product((raw, bytes(sorted(raw))), (False, True)):
            assert outcome(native.bitmap_of, *case) == outcome(integers.bitmap_of, *case)
