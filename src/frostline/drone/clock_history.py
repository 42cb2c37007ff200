"""Deciding which of the drone's past sorties had a wrong clock (docs/drone.md).

A sortie's clock is *proved*, for good, if most motes agree with it of their own accord. It is *unproved* if
the operator made it overrule the motes, or if it only agrees with motes that an unproved clock had set. In
that last case the two count as one clock.

Motes keep the time that they were given. So a later sortie that finds them all wrong by the same amount
*disputes* the clock that set them. The later sortie is believed, until it proves wrong in its turn, or the
motes show that the two clocks were the same. A sortie that visits only one mote disputes nothing. But among
several motes one is enough, if it is wrong by just the amount by which its clock was overruled.

Only these observations are kept, so two teams' histories are simply pooled. `findings` is the one place that
draws conclusions. A sortie is named by the time at which it began, by its own clock, and a clock by its
earliest sortie.

The *survey state* is what the drone remembers of rosters, keys, clocks and devices.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from math import ceil
from statistics import median_low
from typing import NamedTuple

from frostline.drone.clock_check import AGREES_WITHIN_S, ClockCheck, allowed_s
from frostline.drone.slow_clocks import SlowClocks, Spell
from frostline.formats.survey import HOUR_S

_WITNESSES = 2
_SORTIE_S = HOUR_S  # about the length of one that the record lacks

InTheAir = Mapping[int, int]  # by sortie whose clock was trusted: until when it may have set the motes'
Jump = tuple[int, int, int]  # a mote's clock was found wrong: the visit before, that one, and its lead


class Unproved(NamedTuple):
    """A sortie whose clock rests on an operator's word."""

    flight_s: int  # the take-off of its flight
    clock: int
    lead_s: float | None  # on the motes that it overruled
    upheld_s: int | None = None  # when a sortie that the record lacks had set the motes that agreed with it


class Dispute(NamedTuple):
    """A sortie's finding that most of the motes which one earlier clock had set show the wrong time."""

    set_s: int  # when that clock set one of them
    sortie: int
    lead_s: float  # of the sortie's clock on theirs
    within_s: float  # which drift would explain
    motes: tuple[int, ...]  # as many of them as it takes
    is_steady: bool  # that many have had no restart and no step since
    setter: int | None = None  # the sortie of `set_s`, if the record had it then
    is_alone: bool = False  # hardly any other mote upheld the sortie's clock, or was as far out
    out: int = _WITNESSES  # so many motes in all


class Finding(NamedTuple):
    """The conclusion that a drone's clock was wrong, and by how much."""

    lead_s: float  # on true time
    shown_s: int
    is_sure: bool  # or else it seems slow, but the motes may have fallen back together, as at a power cut


@dataclass(frozen=True, slots=True)
class ClockHistory:
    """All that the drone remembers of clocks that the motes did not prove."""

    unproved: dict[int, Unproved] = field(default_factory=dict)  # by sortie
    disputes: tuple[Dispute, ...] = ()  # in the order in which they came, whatever the clocks showed

    @classmethod
    def pooled(cls, histories: Sequence["ClockHistory"], in_the_air: InTheAir) -> "ClockHistory":
        """Combine several teams' histories into one, with the disputes in the order in which they must have
        happened.
        """
        unproved = {sortie: one for history in histories for sortie, one in history.unproved.items()}
        for sortie in [sortie for sortie, one in sorted(unproved.items()) if one.upheld_s]:
            unproved = cls(unproved)._with_its_setter(sortie, in_the_air)
        earlier: dict[Dispute, list[Dispute]] = {one: [] for history in histories for one in history.disputes}
        for before, one in (pair for history in histories for pair in pairwise(history.disputes)):
            earlier[one].append(before)
        for one, known in earlier.items():
            if (setter := cls(unproved)._setter_in(one, in_the_air)) is not None and setter in unproved:
                same = {at_s for at_s, other in unproved.items() if other.clock == unproved[setter].clock}
                known += (other for other in earlier if other.sortie in same and other.sortie <= setter)
        disputes = tuple(earlier)
        with suppress(CycleError):  # two clocks have shown one time, and the wrong one is blamed
            disputes = tuple(TopologicalSorter(earlier).static_order())
        return cls(dict(sorted(unproved.items())), disputes)

    def _with_its_setter(self, sortie: int, in_the_air: InTheAir) -> dict[int, Unproved]:
        """The `unproved` sorties, updated for the case that `sortie` agreed with motes that another team had
        set.

        The two sorties then count as one clock. If the other team's is proved, so is this one.
        """
        one = self.unproved.get(sortie)
        if not one or not (setter := self.setter_of(in_the_air, one.upheld_s or 0, sortie, None)):
            return self.unproved
        if setter in self.unproved:
            return _joined(self.unproved, {one.clock, self.unproved[setter].clock})
        if one.lead_s is not None:  # most motes disagreed with it
            return self.unproved
        return {at_s: other for at_s, other in self.unproved.items() if other.clock != one.clock}

    @classmethod
    def of_earlier_release(
        cls, kept: SlowClocks, jumps: Mapping[int, Sequence[Jump]], in_the_air: InTheAir
    ) -> "ClockHistory":
        """Rebuild a history from an earlier release's archive, which kept only its conclusions about clocks.

        The observations behind those are worked out from the recorded `jumps` of the motes' clocks.
        """

        def leads_s(sortie: int, since_s: int = 0) -> dict[int, int]:
            return {
                mote: -lead_s
                for mote, some in sorted(jumps.items())
                for before_s, at_s, lead_s in some
                if before_s >= min(since_s, sortie) and sortie - 1 <= at_s <= in_the_air.get(sortie, sortie)
            }

        def note(clock: int, until_s: float) -> None:
            overruled_s = median_low(leads_s(clock).values()) if leads_s(clock) else None
            if len(leads_s(clock)) == 1:  # one mote has upheld no later flight
                until_s = clock
            for sortie in clock, *(one for one in in_the_air if clock < one < until_s):
                unproved[sortie] = Unproved(sortie, clock, overruled_s)

        unproved, disputes = dict[int, Unproved](), []
        concluded = [*kept.spells, *((*span, -2.0 * AGREES_WITHIN_S) for span in kept.fast_s)]
        for from_s, until_s, lead_s in sorted(one for one in concluded if one[0] < one[1] and one[2]):
            note(from_s, until_s)
            shown_s = leads_s(until_s, from_s) or dict.fromkeys(range(_WITNESSES), round(lead_s))
            lead_s, motes = median_low(shown_s.values()), tuple(shown_s)[:_WITNESSES]
            disputes.append(Dispute(from_s, until_s, lead_s, AGREES_WITHIN_S, motes, False))
        for clock in sorted(set(kept.overruled_s.values()) - unproved.keys()):
            note(clock, max(in_the_air, default=0) + 1)
        return cls(dict(sorted(unproved.items())), tuple(disputes))

    def after(self, check: ClockCheck, sortie: int, flight_s: int, in_the_air: InTheAir) -> "ClockHistory":
        """A copy of this history, with what `sortie` has so far found by comparing its clock with
        the motes'.
        """
        if not check.leads_s:
            return self
        keeping = defaultdict[int, list[int]](list)  # by clock that is unproved, or below 0 if it is unknown
        for mote, (set_s, by) in check.last_set.items():
            if by is None:
                keeping[-1 - set_s // _SORTIE_S].append(mote)
            elif by in self.unproved:
                keeping[self.unproved[by].clock].append(mote)
        found = (one for clock in sorted(keeping) for one in _disputes(check, sortie, keeping[clock]))
        alone = ClockHistory(self.unproved, (*self.disputes, *filter(None, found)))
        upheld = {clock: len(check.agreeing.intersection(motes)) for clock, motes in keeping.items()}
        agreeing = len(check.agreeing) - sum(upheld.values())
        agreeing -= sum(by == 0 for _, by in check.last_set.values())  # an unproved clock may have set those
        free = len(check.leads_s) - sum(map(len, keeping.values()))
        if check.do_most_agree and 2 * agreeing > free and agreeing >= min(_WITNESSES, len(check.leads_s)):
            return alone
        same = {clock for clock, count in upheld.items() if 2 * count > len(keeping[clock])}
        unknown = (mote for clock in same if clock < 0 for mote in keeping[clock] if mote in check.agreeing)
        upheld_s = max((check.last_set[mote][0] for mote in unknown), default=None)
        out_s = [lead_s for mote, lead_s in check.leads_s.items() if mote not in check.agreeing]
        own = Unproved(flight_s, sortie, median_low(out_s) if check.has_overruled else None, upheld_s)

        def as_one(clocks: set[int]) -> ClockHistory:
            return ClockHistory(_joined(self.unproved | {sortie: own}, {sortie, *clocks}), alone.disputes)

        def out(clock: int) -> int:
            return sum(one.out for one in alone.disputes if alone._disputed_by(one, in_the_air) == clock)

        wrong = alone.findings(in_the_air).keys()
        same = {clock for clock in same if clock >= 0 and (clock not in wrong or upheld[clock] > out(clock))}
        if min([sortie, *same]) in as_one(same).findings(in_the_air):
            same -= wrong  # which stay wrong
        return as_one(same)

    def setter_of(self, in_the_air: InTheAir, set_s: int, witness: int, lead_s: float | None) -> int | None:
        """The sortie that set a mote's clock at `set_s`, or None.

        If two different clocks have shown that time, it picks the one that better explains `lead_s`, or
        returns 0 if neither does. `lead_s` is how far the later sortie `witness` is ahead of the mote, and is
        None if they agree.
        """
        some = [
            at_s for at_s, last_s in in_the_air.items() if at_s - 1 <= set_s <= last_s and at_s != witness
        ]
        suspects = {at_s: self.unproved[at_s] for at_s in some if at_s in self.unproved}
        if len({suspects[at_s].clock if at_s in suspects else None for at_s in some}) <= 1:
            return max(some, default=None)
        if lead_s is None:
            return 0
        return min(suspects, key=lambda at_s: abs((suspects[at_s].lead_s or 0) + lead_s))

    def _setter_in(self, one: Dispute, in_the_air: InTheAir) -> int | None:
        return one.setter or self.setter_of(in_the_air, one.set_s, one.sortie, one.lead_s)

    def findings(self, in_the_air: InTheAir) -> dict[int, Finding]:
        """The clocks that were wrong, each with its `Finding`."""
        against = defaultdict[int, list[tuple[Dispute, float]]](list)
        found: dict[int, Finding] = {}
        for one in reversed(self.disputes):  # so a witness is judged by what came after it
            witness = self.unproved[one.sortie].clock if one.sortie in self.unproved else None
            if (clock := self._disputed_by(one, in_the_air)) is not None and clock != witness:
                own = None if witness is None else found.get(witness)
                against[clock].insert(0, (one, own.lead_s if own else 0.0))
                leads_s = [its.lead_s for its in self.unproved.values() if its.clock == clock and its.lead_s]
                if finding := _finding(against[clock], leads_s):
                    found[clock] = finding
        return found

    def _disputed_by(self, one: Dispute, in_the_air: InTheAir) -> int | None:
        """The clock that this dispute is against, or None if that clock is proved.

        If this archive has no record of the clock's sortie, it returns the earliest time at which that may
        have begun.
        """
        if (sortie := self._setter_in(one, in_the_air)) is None:
            return one.set_s if one.set_s in self.unproved else one.set_s - _SORTIE_S
        return self.unproved[sortie].clock if sortie in self.unproved else None

    def misdated(self, in_the_air: InTheAir) -> dict[int, Finding]:
        """The sorties whose clocks were surely wrong, so that their times are not used, each with its
        `Finding`.
        """
        sure = {clock: one for clock, one in self.findings(in_the_air).items() if one.is_sure}
        return {sortie: sure[one.clock] for sortie, one in self.unproved.items() if one.clock in sure}

    def misdated_flights_s(self, in_the_air: InTheAir) -> set[int]:
        """The take-off times of the flights that have a sortie whose clock was surely wrong."""
        return {self.unproved[sortie].flight_s for sortie in self.misdated(in_the_air)}

    def doubts(self, in_the_air: InTheAir, only_of_the_dated: bool = False) -> SlowClocks:
        """The spans of time that a wrong clock may have shown.

        They are needed to judge the times that are stored on motes and in the survey state, since those do
        not say which flight gave them.
        """
        spells, fast_s = [], []
        for clock, (lead_s, shown_s, is_sure) in self.findings(in_the_air).items():
            if is_sure and only_of_the_dated:
                continue
            if lead_s < 0:
                spells.append(Spell(clock, shown_s, allowed_s(shown_s - clock) - lead_s))
            else:
                fast_s.append((clock, shown_s))
                own = (sortie for sortie, one in self.unproved.items() if one.clock == clock)
                fast_s += ((sortie - 1, in_the_air.get(sortie, sortie) + 1) for sortie in own)
        return SlowClocks(
            {}, tuple(sorted(spells, key=lambda one: (one.until_s, one))), tuple(sorted(fast_s))
        )


def sortie_at(in_the_air: InTheAir, at_s: float) -> int | None:
    """The sortie whose clock showed `at_s`, or None if `in_the_air` has none."""
    return max(
        (first_s for first_s, last_s in in_the_air.items() if first_s - 1 <= at_s <= last_s), default=None
    )


def _joined(unproved: Mapping[int, Unproved], clocks: set[int]) -> dict[int, Unproved]:
    first = min(clocks)
    return {at_s: one._replace(clock=first) if one.clock in clocks else one for at_s, one in unproved.items()}


def _disputes(check: ClockCheck, sortie: int, motes: Sequence[int]) -> list[Dispute | None]:
    """The disputes that `sortie` raises against the earlier clock which had set these `motes`.

    Usually that is one, or None if the motes are not wrong alike. If just two motes are wrong by different
    amounts, either may have jumped, so each gets a dispute of its own.
    """
    if (one := _dispute(check, sortie, motes)) or len(motes) > _WITNESSES or check.agreeing & {*motes}:
        return [one]
    return [_dispute(check, sortie, [mote]) for mote in sorted(motes)]


def _dispute(check: ClockCheck, sortie: int, motes: Sequence[int]) -> Dispute | None:
    if not (out := [mote for mote in motes if mote not in check.agreeing]):
        return None
    lead_s = median_low(check.leads_s[mote] for mote in out)
    within_s = allowed_s(sortie - lead_s - min(check.last_set[mote][0] for mote in out))
    alike = sorted(mote for mote in out if abs(check.leads_s[mote] - lead_s) <= 2 * within_s)
    if 2 * len(alike) < len(motes) or len(alike) < min(len(motes), _WITNESSES):
        return None
    set_s, setter = min((check.last_set[mote] for mote in alike), key=lambda pair: pair[0])
    is_steady = len(check.steady.intersection(alike)) >= _WITNESSES
    as_far_out = sum(abs(other_s - lead_s) <= 2 * within_s for other_s in check.leads_s.values())
    return Dispute(
        set_s,
        sortie,
        lead_s,
        within_s,
        tuple(alike[:_WITNESSES]),
        is_steady,
        setter,
        len(check.agreeing) < _WITNESSES and as_far_out <= _WITNESSES,
        len(alike),
    )


def _finding(heard: Iterable[tuple[Dispute, float]], overruled_s: Sequence[float]) -> Finding | None:
    """What the disputes against one clock prove about it, or None.

    Each dispute in `heard` comes with how far its own sortie's clock was ahead. `overruled_s` says how far
    the disputed clock was ahead of the motes that it overruled.
    """
    shown: list[tuple[float, Dispute]] = []
    found = None
    for one, own_s in heard:
        if abs(lead_s := own_s - one.lead_s) <= one.within_s * (2 if own_s else 1):
            continue
        shown.append((lead_s, one))
        near_s = 2 * one.within_s
        motes = {mote for other_s, other in shown if abs(other_s - lead_s) <= near_s for mote in other.motes}
        # The motes that it overruled may have had true time, or the same wrong time as this witness.
        is_borne_out = any(
            abs(its_s - other_s) <= near_s for its_s in (lead_s, -one.lead_s) for other_s in overruled_s
        )
        if (is_borne_out and not one.is_alone) or len(motes) >= _WITNESSES:
            new = Finding(lead_s, ceil(one.sortie - own_s), is_borne_out or one.is_steady or lead_s > 0)
            if new.is_sure:
                return new
            found = new if not found or lead_s < found.lead_s - near_s else found
    return found
