"""The arithmetic of a seal. docs/seal.md has the argument.

A set of motes is *blind* to a batch if its codewords lie in one hyperplane. A quorum decodes when the
members without a backed codeword and the largest blind set of those with one are together too few to fill it.
A field of some `degree` has 256 to that power elements.

A codeword holds a reading only if it has weight on its symbols. Where a coefficient may be zero, a seal
takes a few spare holders.
"""

from math import lgamma, log

from frostline.coding.outer import rows_in
from frostline.formats.limits import DEFAULT_HOLDERS

LOG_RISK = -32 * log(2)  # the chance, for one batch, that a larger blind set exists at all
_HOLDERS_PER_SPARE = 4  # that over a fifth of 50 or more have one coefficient zero is far rarer than the risk


def log_choose(total: int, chosen: int) -> float:
    return lgamma(total + 1) - lgamma(chosen + 1) - lgamma(total - chosen + 1)


def spare_for_zeros(holders: int) -> int:
    return -(-max(holders, DEFAULT_HOLDERS) // _HOLDERS_PER_SPARE)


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
