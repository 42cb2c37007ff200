"""What the serial numbers of one source's readings prove about which of them are missing
(formats/numbers.py).

A *hole* is a range of numbers that the archive lacks, and a span of time is *whole* if it lacks none.

Times are the readings' own. A reading whose time is in doubt proves no time whole, and bounds a hole only by
its earliest and latest time. A reading that is dated after the drone fetched it bounds nothing.

Two numbers prove something only within one *boot*, which is one run of the mote between restarts. Each boot
draws its first number at random. A visit learns that number and the next, so the holes of a boot that a visit
has met are simply the numbers between those two that are not at home. Among other boots some are near each
other, so there a hole is named only where there is no sign of a restart across it.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise, starmap
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.decode import Recovered
from frostline.formats import numbers
from frostline.formats.reading import salt_of
from frostline.upgrade.numbering import has_numbers

HOLE_MAX = 1 << 16  # a longer one is taken for a restart
RIGHT_TO_S = 60  # a sound clock's stamps

Span = tuple[float, float]


class Hole(NamedTuple):
    """A number of readings that the source accepted between two times, and that the archive lacks."""

    from_s: float
    until_s: float
    readings: int
    first_number: int

    @property
    def is_least(self) -> bool:
        """Whether the hole's count is only a lower bound.

        That is so at the start of a boot, whose first number is known only to within 256.
        """
        return not numbers.surely_before(self.first_number)


class Proof(NamedTuple):
    """The spans that the numbers prove whole, the holes, and the refusals. Each list is in order of time."""

    whole: list[Span]  # the archive has all that was accepted in each, and nothing was refused
    holes: list[Hole]
    refusals: list[Span]  # at least one reading was refused in each


class Numbered(NamedTuple):
    """All that a proof needs of a reading."""

    number: int
    follows_refusal: bool
    at_s: float | None
    is_bridged: bool = False  # those since the one before are left out by `condensed`, and are not missing
    flight: int = 0  # the first to bring it, or any that it bridges
    between_s: Span | None = None  # as in `Recovered`


class ToldBoot(NamedTuple):
    """What the visits to one boot have learnt of its numbers."""

    first: int
    next: int  # at the last of those visits
    emptied: int  # the next, at the last that fetched all which the mote kept
    from_s: float  # the boot began after this time
    until_s: float  # that visit came by this time

    def has(self, number: int) -> bool:
        return self.first <= number < self.next

    def reaches(self, number: int) -> bool:
        """Whether the reading with this number is of this boot, even if it is from after the last visit."""
        return self.first <= number and number - numbers.surely_before(number) <= self.next


class Boot(NamedTuple):
    """What the readings of one boot prove."""

    proof: Proof
    flight: int  # the first to bring any
    first_s: float  # of its stamps
    last_s: float
    set_backs: list[tuple[int, float]]  # the flight and the stamp of each reading that went back in time
    unchecked: Sequence[Span] = ()  # before its first reading, unless a visit has learnt its first number

    def until_set_back(self, flight: int) -> list[Span]:
        """The boot's whole spans up to the point where its clock was first set back.

        Only steps back in the readings that came after `flight` count.
        """
        back_s = min((at_s for by, at_s in self.set_backs if by > flight), default=inf)
        return [span for span in self.proof.whole if span[1] <= back_s]


def numbered(reading: Recovered, fetched_by_s: float, flight: int = 0) -> Numbered:
    salt = salt_of(reading.reading)
    is_dated = not reading.is_in_doubt and reading.at_s <= fetched_by_s + RIGHT_TO_S
    at_s = reading.at_s if is_dated else None
    return Numbered(
        numbers.number_in(salt), numbers.follows_refusal(salt), at_s, False, flight, reading.between_s
    )


def runs_of(ids: Sequence[str]) -> NDArray[np.intp]:
    """A label for each of these readings. Two share one if the mote took them with none lacking or refused
    between them.
    """
    salts = list(map(salt_of, ids))
    taken = np.fromiter(map(numbers.number_in, salts), np.int64)
    order = np.argsort(taken, kind="stable")
    begins = np.fromiter(map(numbers.follows_refusal, salts), bool)[order]
    begins[1:] |= np.diff(taken[order]) != 1
    runs = np.empty(len(ids), np.intp)
    runs[order] = np.cumsum(begins)
    return runs


def condensed(earlier: Sequence[Numbered], new: Sequence[Numbered]) -> Sequence[Numbered] | None:
    """Add `new` readings to the `earlier` summary, keeping only the few that prove the same as all would.

    Returns None if `earlier` has dropped some that now matter.

    A *run* has consecutive numbers, no refusal, and times that never go back or are all in doubt. What is
    kept of it is its two ends, and its readings on either side of the time at which any other run begins.
    """
    if not new:
        return earlier
    taken, new_s = sorted(one.number for one in new), _times_of(new)
    for before, one in pairwise([*earlier[:1], *earlier]):
        is_met = _has_any(taken, before.number if one.is_bridged else one.number, one.number)
        if is_met or (one.is_bridged and _spans_any(new_s, before, one)):
            return None
    every = sorted([*earlier, *new], key=lambda one: one.number)
    go_on = [False, *starmap(_goes_on, pairwise(every))]
    starts_s = _times_of(one for one, goes_on in zip(every, go_on, strict=True) if not goes_on)
    kept, is_within = every[:1], False
    for (before, one), goes_on in zip(pairwise(every), go_on[1:], strict=True):
        was_within, is_within = is_within, goes_on and not _spans_any(starts_s, before, one)
        if was_within and is_within:
            kept[-1] = one._replace(is_bridged=True, flight=min(one.flight, kept[-1].flight))
        else:
            kept.append(one)
    return kept


def _goes_on(before: Numbered, one: Numbered) -> bool:
    is_next = one.is_bridged or (one.number == before.number + 1 and not one.follows_refusal)
    if before.at_s is None or one.at_s is None:
        return is_next and bool(before.between_s and one.between_s)
    return is_next and before.at_s <= one.at_s


def _spans_any(times_s: Sequence[float], before: Numbered, one: Numbered) -> bool:
    return before.at_s != one.at_s and _has_any(times_s, before.at_s or 0, one.at_s or 0)


def _has_any(in_order: Sequence[float], first: float, last: float) -> bool:
    return bisect_left(in_order, first) < bisect_right(in_order, last)


def _times_of(readings: Iterable[Numbered]) -> list[float]:
    return sorted(one.at_s for one in readings if one.at_s is not None)


def proof_of(readings: Iterable[Recovered], fetched_by_s: Callable[[str], float] = lambda _: inf) -> Proof:
    every = (numbered(one, fetched_by_s(one.reading)) for one in readings)
    return proof_by(sorted(every, key=lambda one: one.number))


def proof_by(numbered: Sequence[Numbered]) -> Proof:
    return proof_of_all(boots_of(numbered))


def proof_of_all(boots: Sequence[Boot]) -> Proof:
    return Proof(
        sorted(span for one in boots for span in one.proof.whole),
        sorted(hole for one in boots for hole in one.proof.holes),
        sorted(span for one in boots for span in one.proof.refusals),
    )


def boots_of(
    numbered: Sequence[Numbered],
    up_s: Sequence[Span] = (),
    met_s: float | None = None,
    ran_s: Sequence[Span] = (),
    told: Sequence[ToldBoot] = (),
) -> list[Boot]:
    """Divide one source's readings, which are in order of their numbers, into boots, with what each proves.

    - `up_s` has, for each health report, the time of the mote's last boot and the time of the report.
    - Each span in `ran_s` is known to lie within one boot.
    - `met_s` is given for a source that may have run a release from before serial numbers.
    - `told` has the boots that visits have met. One with no reading at home has only its hole.
    """
    times_s, boots, unmet = _times_of(numbered), [], set(told)
    for readings in _parted(numbered, times_s, up_s, ran_s, told):
        its = next((one for one in told if one.reaches(readings[0].number)), None)
        if not its and met_s is not None and not has_numbers([one[:4] for one in readings], met_s):
            continue
        unmet -= {its}
        dated = [(one.flight, one.at_s) for one in readings if one.at_s is not None]
        stamps_s = [at_s for _, at_s in dated]
        first_s = min([*stamps_s, *(readings[0].between_s or ())], default=0)
        earlier = bisect_left(times_s, first_s)
        after_s = times_s[earlier - 1] if earlier else 0
        _add_boot(proof := Proof([], [], []), readings, after_s, its)
        began = [] if its else [(after_s, _latest_s(readings[0]))]
        set_backs = [one for before, one in pairwise(dated) if one[1] < before[1] - RIGHT_TO_S]
        flight = min(one.flight for one in readings)
        span_s = min(stamps_s, default=inf), max(stamps_s, default=-inf)
        boots.append(Boot(proof, flight, *span_s, set_backs, began))
    for one in (one for one in told if one in unmet and one.first < one.emptied):
        hole = Hole(one.from_s, one.until_s, one.emptied - one.first, one.first)
        boots.append(Boot(Proof([], [hole], []), 0, inf, -inf, []))
    return boots


def _latest_s(one: Numbered) -> float:
    return one.between_s[1] if one.between_s else inf if one.at_s is None else one.at_s


def _parted(
    numbered: Sequence[Numbered],
    times_s: Sequence[float],
    up_s: Sequence[Span],
    ran_s: Sequence[Span],
    told: Sequence[ToldBoot],
) -> Iterator[Sequence[Numbered]]:
    def is_one_boot(before: Numbered, one: Numbered) -> bool:
        if its := [boot for boot in told if boot.has(one.number)]:
            return any(boot.has(before.number) for boot in its)
        return _is_one_boot(before, one, times_s, up_s, ran_s)

    start = 0
    for end in range(1, len(numbered) + 1):
        if end == len(numbered) or not is_one_boot(numbered[end - 1], numbered[end]):
            yield numbered[start:end]
            start = end


def _is_one_boot(
    before: Numbered, one: Numbered, times_s: Sequence[float], up_s: Sequence[Span], ran_s: Sequence[Span]
) -> bool:
    """Whether two readings are of the same boot, given that the archive has none with a number between
    theirs.

    `times_s` are the times of all the source's readings.
    """
    lacking = one.number - before.number - 1
    if one.is_bridged or lacking <= 0 or lacking < numbers.surely_before(one.number):
        return True
    if lacking >= HOLE_MAX:
        return False
    may_be_a_first = not numbers.surely_before(one.number)
    if before.at_s is None or one.at_s is None:
        return not may_be_a_first
    from_s, until_s = before.at_s, one.at_s
    if any(booted_s + RIGHT_TO_S <= from_s <= until_s <= heard_s for booted_s, heard_s in (*up_s, *ran_s)):
        return True
    has_others_between = bisect_right(times_s, from_s) < bisect_left(times_s, until_s)
    has_booted = any(from_s + RIGHT_TO_S < booted_s <= until_s + RIGHT_TO_S for booted_s, _ in up_s)
    return not (may_be_a_first or until_s < from_s or has_others_between or has_booted)


def _add_boot(proof: Proof, boot: Sequence[Numbered], after_s: float, told: ToldBoot | None) -> None:
    """Add to `proof` what the readings of one boot prove. The boot began after `after_s`."""
    expected = told.first if told else boot[0].number - numbers.surely_before(boot[0].number)
    end = Numbered(boot[-1].number + 1, False, inf)
    if told and told.emptied > end.number:
        end = Numbered(told.emptied, False, told.until_s)
    holes: list[tuple[int, int]] = []  # since the last reading that has a time
    has_refused, is_joined, is_run = False, False, False
    # A clock that was later set back may have been ahead, so its stamps end no whole span.
    least_s = [*accumulate((inf if one.at_s is None else one.at_s for one in reversed(boot)), min)]
    earliest_s = 0.0  # of the last reading whose time is in doubt
    for one in *boot, end:
        number, at_s = one.number, one.at_s
        is_set_back = at_s != (least_s.pop() if least_s else inf)
        if number > expected and not one.is_bridged:
            holes.append((number - expected, expected))
        is_joined &= number >= expected  # or else two boots have drawn one number
        expected, has_refused = number + 1, has_refused or one.follows_refusal
        if (until_s := one.between_s[1] if one.between_s else at_s) is not None:
            span = min(max(after_s, earliest_s), until_s), max(after_s, until_s)
            proof.holes.extend(Hole(*span, *hole) for hole in holes)
            proof.refusals.extend([span] * has_refused)
        if at_s is None:
            is_joined = False
            if one.between_s:
                holes, has_refused, earliest_s = [], False, one.between_s[0]
            continue
        was_run, is_run = (
            is_run,
            is_joined and not (holes or has_refused or is_set_back) and after_s <= at_s < inf,
        )
        if is_run:
            proof.whole.append((proof.whole.pop()[0] if was_run else after_s, at_s))
        holes, has_refused, is_joined, after_s, earliest_s = [], False, True, at_s, 0


def united(spans: Iterable[Span]) -> list[Span]:
    """These spans in order, with those that overlap joined into one."""
    joined: list[Span] = []
    for from_s, until_s in sorted(spans):
        if joined and from_s < joined[-1][1]:
            joined[-1] = joined[-1][0], max(joined[-1][1], until_s)
        else:
            joined.append((from_s, until_s))
    return joined


def without(spans: Iterable[Span], cuts: Sequence[Span]) -> list[Span]:
    """What is left of `spans` once the `cuts`, which must be in order, are taken out."""
    left = []
    for from_s, until_s in spans:
        for first_s, last_s in cuts:
            if from_s < last_s and first_s < until_s:
                left += [(from_s, first_s)] if from_s < first_s else []
                from_s = last_s
        left += [(from_s, until_s)] if from_s < until_s else []
    return left
