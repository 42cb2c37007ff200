"""Field and basis against an independent implementation: bitwise products and textbook elimination."""

import random
from contextlib import suppress
from functools import cache

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from frostline.coding import basis as basis_module
from frostline.coding import reference
from frostline.coding.basis import Basis, full_rank
from frostline.coding.gf256 import PRODUCTS, inverse


@cache
def times(left: int, right: int) -> int:
    product = 0
    for bit in range(8):
        product ^= (left << bit) * (right >> bit & 1)
    for bit in range(14, 7, -1):
        product ^= (0b1_0001_1101 << bit - 8) * (product >> bit & 1)
    return product


def weighted_sum(weights: bytes, rows: list[bytes], length: int) -> bytes:
    total = [0] * length
    for weight, row in zip(weights, rows, strict=True):
        total = [so_far ^ times(weight, element) for so_far, element in zip(total, row, strict=True)]
    return bytes(total)


def eliminate(rows: list[bytes], width: int) -> list[bytes]:
    """Gauss-Jordan, a column at a time."""
    done: list[bytes] = []
    for column in range(width):
        lead = next((row for row in rows if row[column]), None)
        if lead is not None:
            scale = next(element for element in range(256) if times(element, lead[column]) == 1)
            lead = weighted_sum(bytes([scale]), [lead], len(lead))
            done, rows = (
                [weighted_sum(bytes([1, row[column]]), [row, lead], len(lead)) for row in part]
                for part in (done, rows)
            )
            done.append(lead)
    return done


def draw_vectors(rng: random.Random, width: int, count: int) -> list[bytes]:
    """Often sparse or dependent, which uniform bytes hardly ever are."""
    density, vectors = rng.choice([0.1, 0.5, 1]), []
    for _ in range(count):
        fresh = bytes(rng.randrange(256) * (rng.random() < density) for _ in range(width))
        vectors.append(
            fresh if rng.random() < 0.7 else weighted_sum(rng.randbytes(len(vectors)), vectors, width)
        )
    return vectors


def native_kernels():
    return pytest.importorskip("frostline.coding.native", reason="the native kernels were not built")


@pytest.fixture(params=["reference", "native"], scope="module")
def kernels(request):
    chosen = reference if request.param == "reference" else native_kernels()
    with pytest.MonkeyPatch.context() as patch:
        for name in ("absorb", "combine", "rank_deficit"):
            patch.setattr(basis_module, name, getattr(chosen, name))
        yield chosen


def test_every_product_and_inverse():
    assert all(PRODUCTS[left][right] == times(left, right) for left in range(256) for right in range(256))
    assert all(times(element, inverse(element)) == 1 for element in range(1, 256))
    with pytest.raises(ZeroDivisionError):
        inverse(0)


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(width=st.integers(1, 12), size=st.integers(0, 40), count=st.integers(1, 18), seed=st.integers(0))
def test_a_basis_agrees_with_textbook_elimination(kernels, width, size, count, seed):
    rng = random.Random(seed)
    symbols = [rng.randbytes(size) for _ in range(width)]
    vectors = draw_vectors(rng, width, count + 4)
    heard, probes = vectors[:count], vectors[count:]
    basis, echelon = Basis(width), []
    for vector in heard:
        row = vector + weighted_sum(vector, symbols, size)
        before, echelon = len(echelon), eliminate([*echelon, row], width)
        assert basis.absorb(row) == (len(echelon) > before)
    assert basis.rank == len(echelon)
    assert basis.rank_deficit(b"".join(probes)) == len(eliminate(vectors, width)) - basis.rank
    for probe in probes:
        inside = len(eliminate([*heard, probe], width)) == basis.rank
        assert basis.express(probe) == (weighted_sum(probe, symbols, size) if inside else None)
    weights = rng.randbytes(basis.rank)
    assert basis.recode(weights) == weighted_sum(weights, echelon, width + size)
    assert basis.solve() == (b"".join(symbols) if basis.rank == width else None)


@pytest.mark.parametrize("width", [1, 28, 64])
def test_content_survives_recoding_by_a_chain_of_relays(kernels, width):
    rng = random.Random(width)
    content = rng.randbytes(width * 77)
    sender = full_rank(width, content)
    for _ in range(3):
        listener = Basis(width)
        for _ in range(width + 4):
            listener.absorb(sender.recode(rng.randbytes(width)))
        sender = listener
    assert sender.solve() == content


def test_many_codewords_are_solved_and_checked_at_every_symbol_length(kernels):
    rng = random.Random(1)
    for size in range(140):
        width = rng.randint(1, 6)
        symbols = [rng.randbytes(size) for _ in range(width)]
        vectors = draw_vectors(rng, width, rng.randrange(12))
        rows = [bytearray(vector + weighted_sum(vector, symbols, size)) for vector in vectors]
        content, full_rank = b"".join(symbols), len(eliminate(vectors, width)) == width
        assert kernels.solve(b"".join(rows), width, width + size) == (content if full_rank else None)
        spoilt = [place for place in range(len(rows)) if size and rng.random() < 0.3]
        for place in spoilt:
            rows[place][width + rng.choice([0, rng.randrange(size), size - 1])] ^= 1 << rng.randrange(8)
        assert kernels.inconsistent_rows(b"".join(rows), width, content) == spoilt


def test_misuse_raises(kernels):
    basis = full_rank(2, b"abcd")
    for misuse in (
        lambda: Basis(0),
        lambda: Basis(2).absorb(b""),
        lambda: Basis(2).absorb(b"a"),
        lambda: basis.absorb(b"abcde"),
        lambda: basis.recode(b"a"),
        lambda: basis.express(b"abc"),
        lambda: basis.rank_deficit(b"abc"),
        lambda: full_rank(2, b"abc"),
        lambda: kernels.combine(b"ab", b"abc"),
        lambda: kernels.solve(b"abc", 1, 2),
        lambda: kernels.solve(b"abcd", 3, 2),
        lambda: kernels.solve(b"", 0, 0),
        lambda: kernels.solve(bytes(256 * 256), 256, 256),
        lambda: kernels.inconsistent_rows(b"abc", 1, b"a"),
        lambda: kernels.inconsistent_rows(b"abc", 2, b"abc"),
        lambda: kernels.inconsistent_rows(b"", 0, b""),
    ):
        with pytest.raises(ValueError):
            misuse()


def test_native_and_reference_give_the_same_bytes_at_every_row_length():
    native, rng = native_kernels(), random.Random(1)
    for length in range(1, 140):
        width = rng.randint(1, min(length, 64))
        ours, theirs = (bytearray(), bytearray()), (bytearray(), bytearray())
        for vector in draw_vectors(rng, width, min(width + 2, 20)):
            row, probes = vector + rng.randbytes(length - width), vector + rng.randbytes(2 * width)
            assert native.rank_deficit(*ours, width, probes) == reference.rank_deficit(*theirs, width, probes)
            assert native.absorb(*ours, width, row) == reference.absorb(*theirs, width, row)
            assert ours == theirs
        weights = rng.randbytes(len(ours[1]))
        assert native.combine(weights, ours[0]) == reference.combine(weights, ours[0])


def test_the_native_kernels_survive_arguments_that_are_no_echelon():
    native, rng = native_kernels(), random.Random(1)
    for _ in range(20_000):
        rows = bytearray(rng.randbytes(rng.randrange(70)))
        pivots = bytearray(rng.choices([0, 1, 2, 3, 200], k=rng.randrange(4)))
        width = rng.choice([-1, 0, 1, 2, 4, 20, 255, 256])
        for kernel in (native.rank_deficit, native.absorb):
            with suppress(ValueError):
                kernel(rows, pivots, width, rng.randbytes(rng.randrange(40)))


@pytest.mark.parametrize("rank", range(7))
def test_an_orthogonal_vector_passes_the_span_and_little_else(rank: int) -> None:
    rng, basis = random.Random(rank), Basis(6)
    while basis.rank < rank:
        basis.absorb(bytes(rng.choice([0, rng.randrange(256)]) for _ in range(9)))
    inside = [basis.recode(rng.randbytes(rank))[:6].ljust(6, b"\0") for _ in range(100)]
    outside = [vector for _ in range(100) if basis.rank_deficit(vector := rng.randbytes(6))]

    def caught(vectors: list[bytes]) -> int:
        return sum(any(reference.combine(basis.null_vector(rng.randbytes(6)), vector)) for vector in vectors)

    assert caught(inside) == 0 and caught(outside) >= len(outside) - 3
