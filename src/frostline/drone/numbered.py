"""What the numbers of one source's readings prove, with no quorum and no report (formats/numbers.py).

Times are the readings' own. One whose time is in doubt still has its number, but bounds nothing.
Nor does one that is stamped after the drone fetched it.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate
from math import inf
from typing import NamedTuple

from frostline.drone.decode import Recovered
from frostline.formats import numbers
from frostline.formats.reading import salt_of

_HOLE_MAX = 1 << 16  # two boots are so near once in 250,000 times. A longer hole is taken for a restart
_RIGHT_TO_S = 60  # a sound clock's stamps

Span = tuple[float, float]


class Hole(NamedTuple):
    """So many readings were accepted between these times, and the archive lacks them."""

    from_s: float
    until_s: float
    readings: int
    first_number: int


class Proof(NamedTuple):
    """Each list is in order of time."""

    whole: list[Span]  # the archive has all that was accepted in each, and nothing was refused
    holes: list[Hole]
    refusals: list[Span]  # at least one reading was refused in each


class _Numbered(NamedTuple):
    number: int
    follows_refusal: bool
    at_s: float | None


def proof_of(readings: Iterable[Recovered], fetched_by_s: Callable[[str], float] = lambda _: inf) -> Proof:
    numbered = []
    for one in readings:
        salt = salt_of(one.reading)
        is_dated = not one.is_in_doubt and one.at_s <= fetched_by_s(one.reading) + _RIGHT_TO_S
        at_s = one.at_s if is_dated else None
        numbered.append(_Numbered(numbers.number_in(salt), numbers.follows_refusal(salt), at_s))
    numbered.sort(key=lambda one: one.number)
    times_s = sorted(one.at_s for one in numbered if one.at_s is not None)
    proof = Proof([], [], [])
    for boot in _boots(numbered):
        first_s = next((one.at_s for one in boot if one.at_s is not None), -inf)
        earlier = bisect_left(times_s, first_s)
        _add_boot(proof, boot, times_s[earlier - 1] if earlier else 0)
    return Proof(sorted(proof.whole), sorted(proof.holes), sorted(proof.refusals))


def _boots(numbered: Sequence[_Numbered]) -> Iterator[Sequence[_Numbered]]:
    start = 0
    for end in range(1, len(numbered) + 1):
        if end == len(numbered) or numbered[end].number - numbered[end - 1].number > _HOLE_MAX:
            yield numbered[start:end]
            start = end


def _add_boot(proof: Proof, boot: Sequence[_Numbered], after_s: float) -> None:
    """It began after that time."""
    expected = boot[0].number - numbers.surely_before(boot[0].number)
    holes: list[tuple[int, int]] = []  # since the last reading that has a time
    has_refused, is_joined, is_run = False, False, False
    # A clock that was later set back may have been ahead, so its stamps end no whole span.
    least_s = [*accumulate((inf if one.at_s is None else one.at_s for one in reversed(boot)), min)]
    for number, follows_refusal, at_s in (*boot, (boot[-1].number + 1, False, inf)):
        is_set_back = at_s != (least_s.pop() if least_s else inf)
        if number > expected:
            holes.append((number - expected, expected))
        expected, has_refused = number + 1, has_refused or follows_refusal
        if at_s is None:
            is_joined = False
            continue
        span = min(after_s, at_s), max(after_s, at_s)
        proof.holes.extend(Hole(*span, *hole) for hole in holes)
        if has_refused:
            proof.refusals.append(span)
        was_run, is_run = (
            is_run,
            is_joined and not (holes or has_refused or is_set_back) and after_s <= at_s < inf,
        )
        if is_run:
            proof.whole.append((proof.whole.pop()[0] if was_run else after_s, at_s))
        holes, has_refused, is_joined, after_s = [], False, True, at_s


def without(spans: Iterable[Span], cuts: Sequence[Span]) -> list[Span]:
    """What is left of the first. The `cuts` are in order."""
    left = []
    for from_s, until_s in spans:
        for first_s, last_s in cuts:
            if from_s < last_s and first_s < until_s:
                left += [(from_s, first_s)] if from_s < first_s else []
                from_s = last_s
        left += [(from_s, until_s)] if from_s < until_s else []
    return left
