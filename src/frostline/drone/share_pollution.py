"""Orders in which to take a page's shares, so that the first to reach full rank may all be clean.

A batch's digest judges each. A decode takes hundreds of motes, so a random order is seldom clean, and the
errors must be located. journal/thin-shares.md says how much pollution this overcomes.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

from frostline.coding import outer
from frostline.coding.basis import Basis, combine, inconsistent_rows, solve
from frostline.coding.share_system import Sum, coefficients_of, eliminate
from frostline.coding.shares import Coding

_SAMPLES = 6
_SPARE_CHECKS = 12
_ARCS = 12
_ORDERS_OF_A_ROW = 200
_SPARE_MOTES = 2  # that agree with a row's solution, after which no other is sought
_RANDOM_SUMS = 30_000  # drawn in all, so that a narrow code gets many orders
_RANDOM_ORDERS_MAX = 200
_LOCATING_SUMS_MAX = 2_000  # since the work grows with their cube. A bare quorum has no more at k = 800
_LOCATING_BYTES = 4  # random mixes of a sum's, all of which an error escapes once in 2³²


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
    if coding.rows_each == 1:
        yield _agreeing_in_rows(coding, given, rng)
    # Certain to get past a lone polluter, even where the clean shares have no rank to spare.
    for left_out in doubted:
        yield [one for one in given if one.mote != left_out.mote]
    if coding.rows_each == coding.degree == 1:
        some = rng.sample(given, min(len(given), _LOCATING_SUMS_MAX // coding.sums))
        for rows in _polluted_rows(coding, some, rng):
            yield [*(one for one in some if one.row not in rows), *given]
    for _ in range(min(_RANDOM_SUMS // coding.unknowns, _RANDOM_ORDERS_MAX, len(given) ** 2)):
        yield rng.sample(given, len(given))


def _polluted_rows(coding: Coding, given: Sequence[Given], rng: Random) -> Iterator[set[int]]:
    """Guesses at the rows of the outer code that have a false sum, by the method of Welch and Berlekamp.

    Take a polynomial that is zero at those rows, and multiply each sum by its value at the sum's row. The
    errors vanish, however they are related, and what is left are sums of a batch with as many more symbols
    as the polynomial's degree. That is a linear condition on the polynomial.
    """
    counts, width = Counter(one.row for one in given), len(given[0].sums[0][1])
    spare = sum(min(count * coding.sums, coding.slices) for count in counts.values()) - coding.unknowns
    most, mixes = spare // (coding.slices + 1), rng.randbytes(width * _LOCATING_BYTES)
    # The lower degree is quicker, and leaves checks to spare against errors that were made to cancel.
    for degree in (most // 2, most) if most > 0 else ():
        wider, terms = Coding(coding.generation_size + degree, 1, coding.slices, coding.sums), degree + 1
        wholes = []
        for _, row, sums in given:
            for weights, data in sums:
                wholes.append(coefficients_of(wider, row, weights))
                wholes += [combine(bytes([mixed]), outer.row(row, terms)) for mixed in combine(data, mixes)]
        length = wider.unknowns + terms * _LOCATING_BYTES
        (echelon, pivots), checks = eliminate(b"".join(wholes), length, length), Basis(terms)
        for place in (place for place, pivot in enumerate(pivots) if pivot >= wider.unknowns):
            for at in range(place * length + wider.unknowns, (place + 1) * length, terms):
                checks.absorb(echelon[at : at + terms])
        if free := checks.free_columns():
            least = checks.null_vector(bytes(column == free[0] for column in range(terms)))
            yield {row for row in counts if not any(combine(least, outer.row(row, terms)))}


def _agreeing_in_rows(coding: Coding, given: Sequence[Given], rng: Random) -> list[Given]:
    """First those that agree with others of their row, the best attested row first.

    A row is a small code of its own, in which a random order is often clean, however the errors are related.
    But it has shares to spare only once far more than a quorum have answered.
    """
    rows = defaultdict(list)
    for one in given:
        rows[one.row].append(one)
    agreeing = sorted((_agreeing(coding, some, rng) for some in rows.values()), key=len, reverse=True)
    return [*(one for some in agreeing for one in some), *given]


def _agreeing(coding: Coding, row: list[Given], rng: Random) -> list[Given]:
    """The most that were found to fit one symbol, if they are more than it takes to solve for that."""
    needed, best = -(-coding.slices // coding.sums), list[Given]()
    wholes = [[weights + data for weights, data in one.sums] for one in row]
    joined = b"".join([whole for some in wholes for whole in some])
    for _ in range(_ORDERS_OF_A_ROW if len(row) > needed else 0):
        order = b"".join([whole for some in rng.sample(wholes, len(wholes)) for whole in some])
        if (symbol := solve(order, coding.slices, len(wholes[0][0]))) is None:
            break
        wrong = {at // coding.sums for at in inconsistent_rows(joined, coding.slices, symbol)}
        best = max(best, [one for place, one in enumerate(row) if place not in wrong], key=len)
        if len(best) >= min(needed + _SPARE_MOTES, len(row)):
            break
    return best if len(best) > needed else []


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
