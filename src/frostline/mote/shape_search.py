"""The search for the shape of a survey's batches. A board is provisioned with the result, and lacks this.

It goes by the bound for motes that each store a whole codeword.
Such a codeword is taken to be *dense*, with no zero coefficient, where that costs the bound next to nothing.
"""

from functools import lru_cache
from math import log

from frostline.coding import outer
from frostline.formats.limits import quorum_of
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.seal_bound import LOG_RISK, log_choose, most_silent, row_layout, usual_slack
from frostline.mote.thin_bound import PART_BYTES_MAX

_FIELD = log(256)
_WIDEST_DENSE = 20  # over GF(256)
_QUORUM_PER_SYMBOL = 33  # about 20 batches an hour
_ROW_BYTES = 109  # what a frame has for a symbol and the number of its row
_GENERATION_SIZE_MAX = 38  # wider batches cost edge relays less, but the drone more motes and relays more RAM


@lru_cache(maxsize=4)  # simulated motes share a process, and so the work
def search_shape(motes: int, quorum: int, readings_per_hour: int) -> BatchShape:
    """GF(256), if one row each will do with a sixth of a quorum silent, and anything with two thirds."""
    plain = best_shape(motes, quorum, readings_per_hour, 1)
    few, many = (
        thin_bound.choose_with_slack(max(motes - silent, 1), silent, plain, quorum, PART_BYTES_MAX)
        for silent in (quorum // 6, most_silent(quorum))
    )
    will_do = motes <= outer.rows_in(1) or (few and many and few.coding.rows_each == 1)
    return plain if will_do else best_shape(motes, quorum, readings_per_hour, 2)


def best_shape(deployed: int, quorum: int, readings_per_hour: int, degree: int) -> BatchShape:
    """Flow falls as generation size times motes per row grows, and a smaller generation may give more."""
    widest = widest_batch(deployed, quorum, readings_per_hour, _GENERATION_SIZE_MAX, degree)
    allowed = quorum - 1 - usual_slack(quorum)
    symbol_bytes = (_ROW_BYTES - degree) // degree * degree
    shapes = [
        BatchShape(generation_size, symbol_bytes, degree)
        for generation_size in range(widest, widest - 1 - widest // 10, -1)
    ]
    return max(shapes, key=lambda shape: shape.generation_size * most_motes_per_row(deployed, shape, allowed))


def most_motes_per_row(motes: int, shape: BatchShape, blind_allowed: int) -> int:
    """The most that keep blind sets this small if each stores a whole codeword, or else 0."""
    size, degree = shape.generation_size, shape.degree
    for motes_per_row in range(min(blind_allowed // max(size - 1, 1), motes), 0, -1):
        group, rows_each = row_layout(motes, motes_per_row, size, degree)
        if blind_with_rows(motes, size, group, rows_each, degree) <= blind_allowed:
            return motes_per_row
    return 0


def is_dense(generation_size: int, degree: int) -> bool:
    return degree > 1 or generation_size <= _WIDEST_DENSE


def most_by_chance(
    motes: int, log_hyperplanes: float, generation_size: int, degree: int, least: int = 0
) -> int:
    """How many motes fall in the best of so many hyperplanes, when each does so once in the field's size.

    To draw again until a row is dense makes any hyperplane likelier, by at most the share of draws refused.
    The search returns no less than `least`. It ends only at a number of which it has ruled out one more,
    so it cannot be too hopeful, whichever numbers it skips.
    """
    log_odds = degree * _FIELD + (
        log(1 - generation_size / 256**degree) if is_dense(generation_size, degree) else 0
    )

    def is_ruled_out(caught: int) -> bool:
        return caught > motes or log_hyperplanes + log_choose(motes, caught) - caught * log_odds < LOG_RISK

    # Past its mean the chance only falls. The answer is often close to `least`, so the steps start small.
    low = max(least, motes >> 8 * degree)
    step = 1
    while not is_ruled_out(low + step):
        low += step
        step *= 2
    while step > 1:
        step //= 2
        if not is_ruled_out(low + step):
            low += step
    return low


def log_hyperplanes(dimensions: int, degree: int) -> float:
    return (dimensions - 1) * degree * _FIELD + log(256 / 255)


@lru_cache(maxsize=64)
def blind_at_full_rank(motes: int, generation_size: int, degree: int = 1) -> int:
    """The largest blind set when each mote stores its own random combination of the whole batch."""
    return (
        0
        if generation_size == 1
        else most_by_chance(motes, log_hyperplanes(generation_size, degree), generation_size, degree)
    )


@lru_cache(maxsize=64)
def blind_with_rows(motes: int, generation_size: int, group: int, rows_each: int, degree: int) -> int:
    """The largest blind set when each `group` of motes mixes its rows of an MDS code into what it stores.

    A group's `rows_each` rows are consecutive, and the next group's begin one row later. It is blind by
    design only to a hyperplane that holds them all.
    """
    rows = -(-motes // group)
    most = 0
    # The most rows are usually the worst case, and then one test shows that each other case is no worse.
    for held in range(min(generation_size - 1, rows), -1, -1):
        hyperplanes = (
            log_choose(rows, held) + log_hyperplanes(generation_size - held, degree) + log(generation_size)
        )
        groups = held if held == rows else max(held - rows_each + 1, 0)
        others = max(motes - (groups - 1) * group, 0)
        by_design = groups * group
        most = by_design + most_by_chance(others, hyperplanes, generation_size, degree, most - by_design)
    return most


@lru_cache(maxsize=4)
def widest_batch(deployed: int, quorum: int, readings_per_hour: int, most: int, degree: int = 1) -> int:
    """The most symbols in a batch that can still seal with two thirds of a quorum silent, as is promised.

    Where the motes are very many for their readings, chance alone uses up that margin. Batches then stay wide
    enough for a window of them to fit the flash, and fewer motes may be silent.
    """
    allowed, heard = 0.9 * quorum / 3, max(deployed - most_silent(quorum), 1)
    least = min(-(-quorum_of(readings_per_hour) // _QUORUM_PER_SYMBOL), most)
    return max(
        (w for w in range(least, most + 1) if blind_at_full_rank(heard, w, degree) < allowed),
        default=least,
    )
