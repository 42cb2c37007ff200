"""The adversary against weaknesses planted in otherwise ideal coefficients."""

import random
from typing import NamedTuple

import numpy as np
import pytest

from frostline.audit.adversary import blind_to_vectors
from frostline.audit.share_matrix import ShareMatrix, sums_of_page
from frostline.audit.subsets import distances_m
from frostline.coding.basis import Basis, combine
from frostline.coding.shares import Coding
from frostline.formats.answer import BatchState

MOTES, WIDTH = 1_000, 24
POSITIONS_M = np.random.default_rng(0).random((MOTES, 2)) * 1_000
EVERYONE = np.ones(MOTES, dtype=np.bool_)


class BatchMatrix(NamedTuple):
    holders: np.ndarray
    vectors: np.ndarray


def batch_of(rows: list[tuple[int, bytes]]) -> BatchMatrix:
    vectors = np.frombuffer(b"".join(vector for _, vector in rows), dtype=np.uint8).reshape(-1, WIDTH)
    return BatchMatrix(np.array([mote for mote, _ in rows]), vectors)


def planted(rng: random.Random, families: list[tuple[int, int]], scattered: bool = False) -> BatchMatrix:
    """Each family is so many motes whose codewords have only so much rank. It is a patch unless scattered."""
    vectors = {}
    for size, rank in families:
        free = [mote for mote in range(MOTES) if mote not in vectors]
        away_m = distances_m(POSITIONS_M, POSITIONS_M[rng.choice(free)])
        inflow = rng.randbytes(rank * WIDTH)
        for mote in rng.sample(free, size) if scattered else sorted(free, key=away_m.__getitem__)[:size]:
            vectors[mote] = combine(rng.randbytes(rank), inflow)
    return batch_of([(mote, vectors.get(mote) or rng.randbytes(WIDTH)) for mote in range(MOTES)])


def attack(batch: BatchMatrix, swaps: int) -> int:
    blind = blind_to_vectors(*batch, EVERYONE, POSITIONS_M, random.Random(1), swaps)
    assert Basis(WIDTH).rank_deficit(batch.vectors[blind[batch.holders]].tobytes()) < WIDTH
    return int(blind.sum())


def test_ideal_coefficients_leave_a_width_and_what_chance_adds() -> None:
    assert WIDTH + MOTES // 256 < attack(planted(random.Random(0), []), swaps=30) < 3 * WIDTH


def test_multiples_of_one_codeword_are_found_wherever_they_lie() -> None:
    batch = planted(random.Random(1), [(size, 1) for size in range(5, 35)], scattered=True)
    assert attack(batch, swaps=0) >= sum(range(35 - (WIDTH - 1), 35))


@pytest.mark.parametrize("seed", range(3))
def test_starved_patches_far_apart_are_piled_into_one_hyperplane(seed: int) -> None:
    batch = planted(random.Random(seed), [(70, 5), (60, 4), (50, 3), (40, 2)])
    assert attack(batch, swaps=200) >= 220


def test_the_empty_handed_are_blind_and_a_mote_with_the_whole_batch_is_not() -> None:
    rng = random.Random(2)
    whole = [(0, bytes(place == symbol for place in range(WIDTH))) for symbol in range(WIDTH)]
    batch = batch_of(whole + [(mote, rng.randbytes(WIDTH)) for mote in range(1, 100)])
    blind = blind_to_vectors(*batch, EVERYONE, POSITIONS_M, rng, swaps=5)
    assert blind[100:].all()
    assert not blind[0]


def test_motes_needed_in_an_order() -> None:
    rows = [(mote, max(mote - 99, 0) % 255) for mote in range(50, MOTES)]
    batch = ShareMatrix(
        "test", sums_of_page(Coding(WIDTH, 1, 1, 1), rows, lambda *_: [b"\1"]), BatchState.OPEN
    )
    assert batch.needed(np.arange(MOTES), MOTES) == 100 + WIDTH - 1
    assert batch.needed(np.arange(MOTES), 110) == 111
