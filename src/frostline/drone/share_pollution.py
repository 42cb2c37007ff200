"""Orders in which to take a page's shares, so that the first to reach full rank may all be clean.

A batch's digest judges each. A decode takes hundreds of motes, so a random order is seldom clean, and the
errors must be located. journal/thin-shares.md says how much pollution this overcomes.
"""

from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

from frostline.coding.basis import Basis, combine
from frostline.coding.share_system import Sum, coefficients_of, eliminate
from frostline.coding.shares import Coding

_SAMPLES = 6
_SPARE_CHECKS = 12
_ARCS = 12
_RANDOM_SUMS = 30_000  # drawn in all, so that a narrow code gets many orders
_RANDOM_ORDERS_MAX = 200


class Given(NamedTuple):
    """One mote's sums of the batches in question."""

    mote: int
    row: int
    sums: list[Sum]


def other_orders(coding: Coding, given: Sequence[Given], rng: Random) -> Iterator[Sequence[Given]]:
    """For when the order as given has failed."""
    doubted: list[Given] = []
    for sample in range(_SAMPLES):
        order = rng.sample(given, len(given)) if sample else given
        found, is_whole = _doubted(coding, order, rng)
        doubted = doubted or [order[place] for place in found]
        if found:
            yield [one for place, one in enumerate(order) if place not in found] + [order[at] for at in found]
        if is_whole:
            break
    # One false frame pollutes a subtree, whose motes have a run of rows.
    by_row = sorted(given, key=lambda one: one.row)
    for start in sorted({len(given) * arc // _ARCS for arc in range(_ARCS)}):
        yield by_row[start:] + by_row[:start]
    # Certain to get past a lone polluter, even where the clean shares have no rank to spare.
    for left_out in doubted:
        yield [one for one in given if one.mote != left_out.mote]
    for _ in range(min(_RANDOM_SUMS // coding.unknowns, _RANDOM_ORDERS_MAX, len(given) ** 2)):
        yield rng.sample(given, len(given))


def _doubted(coding: Coding, order: Sequence[Given], rng: Random) -> tuple[dict[int, None], bool]:
    """The places of those among the first shares that may be polluted, and whether it looked at all.

    Clean sums take part freely in the linear dependencies of whole sums, data included. A mote with an error
    unlike the others' cannot, for nothing cancels it. So this finds any unrelated errors at once, while
    they are no more than a sum has bytes.
    """
    length = coding.unknowns + len(order[0].sums[0][1])
    spans: dict[int, Basis] = {}
    wholes: list[bytes] = []
    useful = 0
    for _, row, sums in order:
        if useful >= coding.unknowns and len(wholes) >= length + _SPARE_CHECKS:
            break
        wholes += [coefficients_of(coding, row, weights) + data for weights, data in sums]
        span = spans.setdefault(row, Basis(coding.slices))
        useful += sum(coding.rows_each > 1 or span.absorb(weights) for weights, _ in sums)
    count, matrix = len(wholes), b"".join(wholes)
    echelon, pivots = eliminate(b"".join([matrix[at::length] for at in range(length)]), count, count)
    # Random dependencies: any weights for the sums without a pivot, and what those make of the others'.
    draws = coding.sums + _SPARE_CHECKS
    weights = {at: rng.randbytes(draws) for at in range(count) if at not in pivots}
    free, drawn = list(weights), b"".join(weights.values())
    for place, pivot in enumerate(pivots):
        factors = bytes([echelon[place * count + at] for at in free])
        weights[pivot] = combine(factors, drawn) if free else bytes(draws)
    doubted: dict[int, None] = {}
    for place in range(count // coding.sums):
        span = Basis(draws)
        if not all(span.absorb(weights[place * coding.sums + at]) for at in range(coding.sums)):
            doubted[place] = None
    return doubted, count == len(order) * coding.sums
