"""Finding a batch's content among codewords of one shape, some of which may be polluted.

A guess is the solution of the first rows that reach full rank, and the batch's digest says whether it is
right. So the search is for an order of the rows that begins with clean ones. Rows are grouped by the mote
that gave them, because a polluter is one mistake however many rows it gives. The work is bounded by the
number of rows; journal/pollution-search.md says how much pollution that bound overcomes.
"""

import random
from collections.abc import Callable, Iterable, Iterator, Sequence

from frostline.coding.basis import Basis

Rows = Sequence[bytes]  # all that one mote gave

_RANDOM_DRAWS_PER_MOTE = 200
_RANDOM_DRAWS_MAX = 30_000


def find_content(
    generation_size: int,
    holders: Sequence[Rows],
    verify: Callable[[bytes], object | None],
    rng: random.Random,
) -> bytes | None:
    """A content for which `verify` is not None, if one is found. Put the most trusted holders first."""
    content, used = _guess(generation_size, holders)
    if content is None or verify(content) is not None:
        return content
    for order in _other_orders(holders, used, rng):
        content, _ = _guess(generation_size, order)
        if content is not None and verify(content) is not None:
            return content
    return None


def _guess(generation_size: int, holders: Iterable[Rows]) -> tuple[bytes | None, list[Rows]]:
    """The solution of the first rows to reach full rank, and the holders that added to that rank."""
    basis = Basis(generation_size)
    used = []
    for rows in holders:
        if sum(map(basis.absorb, rows)):
            used.append(rows)
            if basis.rank == generation_size:
                break
    return basis.solve(), used


def _other_orders(holders: Sequence[Rows], used: list[Rows], rng: random.Random) -> Iterator[Iterable[Rows]]:
    yield _corroborated(rng.sample(holders, len(holders)))  # shuffled, or it might see only polluters
    # Certain to get past a lone polluter, even where the clean rows have no rank to spare.
    for left_out in used:
        yield (rows for rows in holders if rows is not left_out)
    yield from _random_orders(list(holders), rng)


def _corroborated(holders: Sequence[Rows]) -> list[Rows]:
    """Rows that take part in a linear dependency of whole rows, data included.

    Clean rows do as soon as there is a surplus. A row with an error unlike the others' cannot, for nothing
    cancels it. So this sheds any number of unrelated errors at once, while they are fewer than a symbol has
    bytes. It takes a row from each mote and ignores mere multiples, lest an error corroborate itself.
    """
    length = len(holders[0][0])
    span = Basis(length)  # a row's data here says which members were summed to make it
    members: list[bytes] = []
    corroborated: dict[bytes, None] = {}
    for row, *_ in holders:
        weights = span.express(row)
        if weights is None:
            if span.absorb(row + (bytes(len(members)) + b"\1").ljust(length, b"\0")):
                members.append(row)
            if span.rank == length:
                break
        elif weights.count(0) < length - 1:
            corroborated |= {member: None for member, weight in zip(members, weights, strict=False) if weight}
    return [(row,) for row in corroborated]


def _random_orders(holders: list[Rows], rng: random.Random) -> Iterator[Iterable[Rows]]:
    """For polluters whose errors are related. Each order is shuffled only as far as it is read."""
    draws_left = min(_RANDOM_DRAWS_PER_MOTE * len(holders), _RANDOM_DRAWS_MAX)

    def shuffled() -> Iterator[Rows]:
        nonlocal draws_left
        for place in range(len(holders)):
            other = rng.randrange(place, len(holders))
            holders[place], holders[other] = holders[other], holders[place]
            draws_left -= len(holders[place])
            yield holders[place]

    while draws_left > 0 and len(holders) > 2:
        yield shuffled()
