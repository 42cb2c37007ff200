"""Putting right what a confirmed clock has dated, once it has proved slow (docs/drone.md).

A slow clock dates losses too early, so that motes seem to hold what they have lost. The motes that it
overruled keep its time, and a later flight sees by how much they lag. All that may have been dated in
between is then taken to be so much later. That is safe even if it was the motes that fell back.
If they lead instead, that clock was fast. What it dated is then safe, but not the times that it corrected.
"""

from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass, field
from statistics import median_high
from typing import NamedTuple

from frostline.drone.clock_check import ClockCheck


class Spell(NamedTuple):
    """Times in it may be so much too early."""

    from_s: int  # by the slow clock
    until_s: int  # the take-off of the flight that showed it
    lag_s: float


@dataclass(frozen=True, slots=True)
class SlowClocks:
    """What the drone must remember of the clocks that it has overruled."""

    overruled_s: dict[int, int] = field(default_factory=dict)  # by mote: when the clock that it keeps did so
    spells: tuple[Spell, ...] = ()
    fast_s: tuple[tuple[int, int], ...] = ()  # from and until when the drone's clock may have been fast

    def after(self, clock: ClockCheck, take_off_s: int, replaced: Container[int]) -> "SlowClocks":
        """With the votes that a trusted clock has had so far. A `replaced` flash has its board's time."""
        kept = self.overruled_s
        lags_s: dict[int, list[float]] = defaultdict(list)
        are_ahead: dict[int, list[bool]] = defaultdict(list)
        for mote in clock.lags_s.keys() & kept:
            lags_s[kept[mote]].append(clock.lags_s[mote])
            if mote not in replaced:
                are_ahead[kept[mote]].append(clock.leads_s[mote] < 0 and mote not in clock.agreeing)
        fast_s = [(at_s, take_off_s) for at_s, some in sorted(are_ahead.items()) if median_high(some)]
        spells = [
            Spell(self._start_s(at_s), take_off_s, lag_s)
            for at_s, some_s in sorted(lags_s.items())
            if (lag_s := median_high(some_s))
        ]
        moved = clock.leads_s.keys() - clock.agreeing
        overruled_s = {mote: at_s for mote, at_s in kept.items() if mote not in moved}
        # To be agreed with by the motes that it has itself overruled proves nothing of a clock.
        if clock.has_overruled or 2 * len(clock.agreeing - kept.keys()) < len(clock.agreeing):
            earlier_s = [] if clock.has_overruled else [kept[mote] for mote in clock.agreeing & kept.keys()]
            overruled_s |= dict.fromkeys(moved, min(earlier_s, default=take_off_s))
        return SlowClocks(overruled_s, (*self.spells, *spells), (*self.fast_s, *fast_s))

    def may_be_wrong(self, dated_s: float) -> bool:
        """Whether a date may be by a clock that has proved slow or fast."""
        was_fast = any(from_s <= dated_s < until_s for from_s, until_s in self.fast_s)
        return was_fast or self.latest_s(dated_s) != dated_s

    def latest_s(self, dated_s: float, take_off_s: float = 0) -> float:
        """The latest true time that a date may stand for. A flight has allowed for the spells before it."""
        for from_s, until_s, lag_s in self.spells:
            if from_s <= dated_s < until_s and take_off_s < until_s:
                dated_s = min(dated_s + lag_s, until_s)
        return dated_s

    def brought_back_to(self, now_s: int) -> "SlowClocks":
        """A clock that was ahead of this one saw lags that were so much too long.

        A spell with no lag left is kept, since it may be this clock that proves slow.
        """
        spells = (
            Spell(from_s, min(until_s, now_s), max(lag_s - max(until_s - now_s, 0), 0))
            for from_s, until_s, lag_s in self.spells
        )
        overruled_s = {mote: min(at_s, now_s) for mote, at_s in self.overruled_s.items()}
        fast_s = ((from_s, min(until_s, now_s)) for from_s, until_s in self.fast_s)
        return SlowClocks(overruled_s, tuple(spells), tuple(fast_s))

    def _start_s(self, at_s: int) -> int:
        """A clock that was slow itself has put the ones before it only partly right."""
        return min([at_s, *(spell.from_s for spell in self.spells if spell.until_s >= at_s)])
