"""The MAC in C, against the standard library's BLAKE2s."""

import random

import pytest

from frostline.coding import reference


@pytest.fixture
def native():
    return pytest.importorskip("frostline.coding.native_mac", reason="it was not built")


def test_both_give_the_same_bytes_whichever_keys_were_used_before(native):
    rng = random.Random(1)
    whole = rng.randbytes(32)
    keys = [b"", b"\0", bytes(32), whole, whole[:31], whole[:31] + b"\0", whole[:4], rng.randbytes(32)]
    purposes = [b"", b"hop", b"between7", b"between8", b"betw"]
    for length in [*range(200), 4_096] * 40:
        case = rng.choice(keys), rng.choice(purposes), rng.randbytes(length), rng.choice([1, 4, 7, 32])
        assert native.mac(*case) == reference.mac(*case)
    assert native.mac(bytearray(whole), b"", memoryview(whole), 8) == reference.mac(whole, b"", whole, 8)


@pytest.mark.parametrize(("key", "purpose", "size"), [(33, 8, 32), (32, 9, 32), (32, 8, 33), (32, 8, 0)])
def test_both_refuse_what_does_not_fit(native, key, purpose, size):
    for module in native, reference:
        with pytest.raises(ValueError, match=r"key|person|size"):
            module.mac(bytes(key), bytes(purpose), b"message", size)
