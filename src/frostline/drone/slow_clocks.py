"""What may be made of a date that a wrong clock may have given (clock_history.py finds those clocks).

A slow clock dates losses too early, so that motes seem to hold what they have lost. All that may have been
dated between its flight and the one that showed it is taken to be so much later. That is safe even if it was
the motes that fell back. A loss that a fast clock dated is safe, but not the times that it corrected.
"""

from dataclasses import dataclass, field
from typing import NamedTuple


class Spell(NamedTuple):
    """Times in it may be so much too early."""

    from_s: int  # by the slow clock
    until_s: int  # the take-off of the flight that showed it
    lag_s: float


@dataclass(frozen=True, slots=True)
class SlowClocks:
    """It is made anew from the history of clocks whenever that changes."""

    overruled_s: dict[int, int] = field(default_factory=dict)  # by mote. Only earlier releases wrote this
    spells: tuple[Spell, ...] = ()
    fast_s: tuple[tuple[int, int], ...] = ()  # from and until when the drone's clock may have been fast

    def may_be_wrong(self, dated_s: float) -> bool:
        """Whether a date may be by a clock that has proved slow or fast."""
        return self.may_be_fast(dated_s) or self.latest_s(dated_s) != dated_s

    def may_be_fast(self, dated_s: float) -> bool:
        return any(from_s <= dated_s < until_s for from_s, until_s in self.fast_s)

    def latest_s(self, dated_s: float, take_off_s: float = 0) -> float:
        """The latest true time that a date may stand for. A flight has allowed for the spells before it."""
        for from_s, until_s, lag_s in self.spells:
            if from_s <= dated_s < until_s and take_off_s < until_s:
                dated_s = min(dated_s + lag_s, until_s)
        return dated_s
