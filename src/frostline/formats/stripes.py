"""Stripes: how a survey with more readings than one flash holds is shared out. docs/design.md has the why.

Each mote belongs to one stripe for life, and each round is stored by one stripe, which its nonce tells. All
motes relay for all stripes. To the seal, a stripe is a survey of its own with a quorum of its own.
"""

from functools import lru_cache
from math import exp, lgamma, log

from frostline.coding.primitives import blake2s

READINGS_PER_STRIPE = 800  # an hour; half as many again still fit
STRIPE_MOTES_MIN = 650  # at deployment, so that a seal's spread takes only about a third of a stripe
UNSTRIPED_MOTES_MAX = 3_000  # at any rate of readings
_WIDE_MOTES = 6_000  # more may need GF(65,536), whose coefficients take twice the flash,
_WIDE_STRIPE_READINGS_MAX = 1_000  # so that only this many readings an hour fit
_RISK = 2**-20  # that motes picked without the key have too few of some one stripe, or too many


def stripes_for(readings_per_hour: int, deployed: int = 0) -> int:
    stripes = max((2 * readings_per_hour + READINGS_PER_STRIPE) // (2 * READINGS_PER_STRIPE), 1)
    return (
        max(stripes, -(-readings_per_hour // _WIDE_STRIPE_READINGS_MAX))
        if deployed > _WIDE_MOTES
        else stripes
    )


def stripe_of(mesh_key: bytes, stripes: int, mote: int) -> int:
    """Each run of `stripes` ids is dealt round from a keyed start. So stripes are of one size, and no
    pattern in the ids or the layout favours any."""
    if stripes == 1:
        return 0
    run, place = divmod(mote, stripes)
    start = blake2s(run.to_bytes(4), key=mesh_key, person=b"stripe", digest_size=8).digest()
    return (int.from_bytes(start) + place) % stripes


def stripe_in_service(in_service: int, stripes: int) -> int:
    """The number whose quarter a seal must exceed, to be spread beyond any quarter of the basin (promise 1).

    Stripes are dealt by chance, so such a quarter may hold more than a quarter of one. That it holds more
    than a third is within `_RISK` while 1.15 k motes or more are in service (`MoteConfig.spread_against`).
    """
    return in_service if stripes == 1 else -(-4 * in_service // (3 * stripes))


def most_in_a_quarter(in_service: int, stripes: int) -> int:
    """The motes of one stripe that a quarter of those in service all but surely does not exceed."""
    quarter = in_service // 4
    return quarter if stripes == 1 else quarter - _fewest_in(quarter, stripes - 1, stripes)


@lru_cache(maxsize=4)  # simulated motes share a process, and so the work
def stripe_sizes(mesh_key: bytes, stripes: int, members: bytes) -> tuple[int, ...]:
    """How many of a roster's members are in each stripe."""
    if stripes == 1:
        return (sum(bin(byte).count("1") for byte in members),)
    sizes = [0] * stripes
    for mote in range(8 * len(members)):
        sizes[stripe_of(mesh_key, stripes, mote)] += members[mote >> 3] >> (mote & 7) & 1
    return tuple(sizes)


def stripe_quorum(quorum: int, stripes: int) -> int:
    """The motes of one stripe that a quorum all but surely has."""
    return quorum if stripes == 1 else max(_fewest_in(quorum, 1, stripes), 1)


@lru_cache(maxsize=8)
def _fewest_in(motes: int, some: int, stripes: int) -> int:
    """How many of these motes `some` stripes all but surely have. Dealing varies less than this binomial."""
    count = -1
    tail = 0.0
    while tail <= _RISK:
        count += 1
        ways = lgamma(motes + 1) - lgamma(count + 1) - lgamma(motes - count + 1)
        tail += exp(ways + count * log(some) + (motes - count) * log(stripes - some) - motes * log(stripes))
    return count
