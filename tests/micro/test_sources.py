"""Every file that a mote needs compiles with `mpy-cross` as it stands, and imports only what a board has."""

import pytest

from micro import sources
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow

BYTECODE_BYTES_MAX = 150_000  # what an nRF52840 has room for beside MicroPython


@pytest.mark.tour
@pytest.mark.parametrize("name", sources.needed())
def test_a_file_suits_a_board(name):
    assert sources.faults(name) == []


@known_bug("B2")
def test_what_a_board_needs_fits_its_rom():
    total = sum(sources.sizes().values())
    with promised():
        assert 0 < total <= BYTECODE_BYTES_MAX


@pytest.mark.parametrize(
    ("source", "fault"),
    [
        ("from typing import Final, TypedDict", "a board has no typing.TypedDict"),
        ("class Pair(NamedTuple):\n    first: int", "Pair lacks @named"),
        ("@dataclass(frozen=True)\nclass Pair:\n    first: int", "Pair lacks @named"),
        ("def late():\n    import enum", "a board has no enum"),
        ("from zlib import crc32", "a board has no zlib.crc32"),
        ("from frostline.formats.probe import Probe", "a board has no frostline.formats.probe.Probe"),
        ("bits = (5).bit_length()", "a board has no bit_length"),
        ("self._rng.triangular()", "a board has no Random.triangular"),
        ("evens = raw[::2]", "a board has no slice of bytes with a step"),
        ("both = [*range(2), 2]", "mpy-cross refuses it"),
    ],
)
def test_each_kind_of_fault_is_named(tmp_path, source, fault):
    (path := tmp_path / "new.py").write_text(source)
    (found,) = sources.faults(str(path))
    assert found.startswith(fault)
