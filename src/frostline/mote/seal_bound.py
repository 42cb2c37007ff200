"""The arithmetic of a seal. docs/seal.md has the argument.

A set of motes is *blind* to a batch if its codewords lie in one hyperplane. A quorum decodes when the
members without a backed codeword and the largest blind set of those with one are together too few to fill it.
A field of some `degree` has 256 to that power elements.

A codeword holds a reading only if it has weight on its symbols, and a random coefficient may be zero.
So a mote recodes until its codeword is *dense*, with no zero, where that costs the bound next to nothing.
Elsewhere a seal takes a few spare holders.
"""

from functools import lru_cache
from math import lgamma, log

from frostline.coding.outer import rows_in
from frostline.formats.limits import DEFAULT_HOLDERS, quorum_of

LOG_RISK = -32 * log(2)  # the chance, for one batch, that a larger blind set exists at all
_FIELD = log(256)
_WIDEST_DENSE = 20  # over GF(256)
_HOLDERS_PER_SPARE = 4  # that over a fifth of 50 or more have one coefficient zero is far rarer than the risk
_QUORUM_PER_SYMBOL = 33  # about 20 batches an hour


def log_choose(total: int, chosen: int) -> float:
    return lgamma(total + 1) - lgamma(chosen + 1) - lgamma(total - chosen + 1)


def is_dense(generation_size: int, degree: int) -> bool:
    return degree > 1 or generation_size <= _WIDEST_DENSE


def spare_for_zeros(holders: int) -> int:
    return -(-max(holders, DEFAULT_HOLDERS) // _HOLDERS_PER_SPARE)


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


def row_layout(motes: int, motes_per_row: int, generation_size: int, degree: int) -> tuple[int, int]:
    """How many motes in a row are due the same rows, and how many rows each of them is due.

    The field has only so many rows. If `motes_per_row` would need more, then each mote is due several, so
    that no more are blind by design. So the cost rises by steps to that of full rank, and does not jump.
    """
    group = max(-(-motes // rows_in(degree)), 1)
    if motes_per_row >= group:
        return motes_per_row, 1
    return group, generation_size - (generation_size - 1) * motes_per_row // group


def most_silent(quorum: int) -> int:
    """With so many motes silent, sealing must still go on (promise 7)."""
    return 2 * quorum // 3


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


def usual_slack(quorum: int) -> int:
    """How many motes may fail between a round's reports and its votes, and still leave it sealed."""
    return 4 + quorum // 100


def fewest_holders(
    in_service: int, roster: int, holders: int, spare: int = 0, non_voting: int = 0, in_doubt: int = 0
) -> int:
    """How many members: most of the roster, so that a roll call can close it, and enough for promise 1.

    Members `in_doubt` may have left this roster, so they are no part of that majority.
    Promise 1 asks for `holders` besides the source, and for half that number outside any quarter of the
    basin. Non-voting motes will do.
    """
    spread = max(holders, in_service // 4 + -(-holders // 2)) + 1 + spare
    return max(roster // 2 + 1 + in_doubt, spread - non_voting)


def backed_needed(
    in_service: int,
    roster: int,
    quorum: int,
    blind: int,
    holders: int,
    spare: int = 0,
    non_voting: int = 0,
    in_doubt: int = 0,
) -> int:
    """How many members must hold a backed codeword of a batch for it to seal (promises 1 and 2)."""
    return max(
        roster - quorum + blind + 1, fewest_holders(in_service, roster, holders, spare, non_voting, in_doubt)
    )
