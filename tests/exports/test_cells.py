"""The quick ways to spell a column give what the plain ones do."""

import numpy as np
import pytest

from frostline.exports import cells


def test_the_native_kernel_drops_just_the_zeros() -> None:
    native = pytest.importorskip("frostline.exports.native_text", reason="it was not built")
    rng = np.random.default_rng(1)
    for length in *range(40), 2**20 + 3:
        for share in 0, 0.05, 0.5, 1:
            padded = rng.choice(np.uint8([1, 44, 127, 128, 129, 255]), length) * (rng.random(length) >= share)
            text = padded.tobytes().replace(b"\0", b"")
            assert native.without_zeros(padded) == cells.plain_without_zeros(padded) == text


@pytest.mark.parametrize("other", ["800.0", "-800.0", "800.5", "-0.0", "0.12345", "7999.0", "46.8012345"])
def test_a_float_keeps_its_digits_whatever_stands_beside_it(other: str) -> None:
    texts = ["0.0", "-0.0001", "", "12.5", "-3.0", "0.3", other]
    values = np.array([float(text or "nan") for text in texts])
    assert cells.text_of(cells.lines_of(cells.floats(values))).decode().splitlines() == texts
