"""*Schedule time*: the shared time by which all motes of a baseline link layer listen at the same instants.

It is flooded from each round's leader, as in the Flooding Time Synchronization Protocol. A mote takes the
time of the beacon that brings it into a round. Its rate is measured from the last round that it saw to the
end. So competing leaders do no harm: all motes that end in one round have the same time and the same rate.
"""

from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import ticks

CYCLE: Final = 120 * TICKS_PER_S  # of the stamps, and of the times at which a round may be due

_CRYSTAL_ERROR: Final = 40e-6  # of a rate that has not been measured
_RATE_CHANGE: Final = 7.3e-10 / TICKS_PER_S  # a tick, at most: a daily swing of 10 ppm
_PATH_ERROR = 6  # ticks, from rounding at each hop
_BLEND_ERROR: Final = ticks(1.5e-3)  # between neighbours that average their times
_USUAL_BASELINE: Final = ticks(57 * 60)
_BASELINE_MIN: Final = ticks(10 * 60)  # between two roots, whose own errors would spoil a shorter one
_FIRST_BASELINE: Final = ticks(60)  # against one neighbour
_BLEND: Final = 0.3
_JUMP_ERRORS: Final = 4  # a step of so many times the error is no drift
_ROOT_PULL: Final = 0.005  # of the rate, so that it cannot wander from the crystals' without end


class Fix:
    """A reference point for schedule time: it was `time` at this `tick` of the mote's clock."""

    def __init__(self, tick: int, time: float, knows_rate: bool, error: int = _PATH_ERROR) -> None:
        self._error = error
        self.tick = tick
        self.time = time
        self.knows_rate = knows_rate

    def error(self, tick: int) -> float:
        """How many ticks a time that is counted on from this point may have drifted from the mesh's mean by
        `tick`.
        """
        age = abs(tick - self.tick)
        drift = _RATE_CHANGE * (age + _USUAL_BASELINE) / 2 if self.knows_rate else _CRYSTAL_ERROR
        return self._error + age * drift


class ScheduleTime:
    """This mote's estimate of the shared schedule time. It begins as the mote's own clock."""

    def __init__(self) -> None:
        self.rate = 0.0  # how much faster than the crystal it runs
        self.latest = Fix(0, 0.0, False)  # shared by the motes of this mote's round
        self.settled = self.latest  # shared by all that ended the last round
        self._anchor = self.latest  # from which the rate is measured

    def at(self, tick: int) -> float:
        return self.latest.time + (tick - self.latest.tick) * (1 + self.rate)

    def next_tick(self, period: int, phase: int, earliest: int) -> float:
        """The first tick from `earliest` on at which schedule time is `phase` into a `period`."""
        return earliest + (phase - self.at(earliest)) % period / (1 + self.rate)

    def offset(self, tick: int, stamp: float) -> float:
        """How far a neighbour's `stamp` is ahead of this schedule time at `tick`, the shorter way round the
        cycle.
        """
        return (stamp - self.at(tick) + CYCLE // 2) % CYCLE - CYCLE // 2

    def follow(self, tick: int, offset: float) -> None:
        """Adopt the time of a round that the mote joins, which is `offset` ahead of its own."""
        if abs(offset) > _JUMP_ERRORS * self.settled.error(tick):
            self.reset(tick, offset)
            return
        if tick - self.settled.tick >= _BASELINE_MIN:
            self._anchor = self.settled
        self._step(tick, offset, _BASELINE_MIN)

    def lead(self, tick: int) -> None:
        """Set the time for a round that this mote leads, pulling it a little towards the mote's
        own crystal.
        """
        self.follow(tick, -_ROOT_PULL * self.rate * min(abs(tick - self.settled.tick), _USUAL_BASELINE))

    def settle(self) -> None:
        """Make the latest time the reference for measuring the rate, since the round has ended."""
        self.settled = self.latest

    def reset(self, tick: int, offset: float) -> None:
        """Jump to a neighbour's time, which is `offset` ahead, and forget the earlier reference points."""
        self.latest = self.settled = self._anchor = Fix(tick, self.at(tick) + offset, self.latest.knows_rate)

    def blend(self, tick: int, offset: float) -> None:
        """Go part of the way to a neighbour's time and rate, while there has been no round to follow."""
        self._step(tick, offset * _BLEND, 1)
        self.latest = self.settled = Fix(tick, self.latest.time, False, _BLEND_ERROR)

    def calibrate(self, tick: int, offset: float) -> None:
        """Take a neighbour's time a second time, to measure this clock's rate against it."""
        self._step(tick, offset, _FIRST_BASELINE)
        self.settle()

    def _step(self, tick: int, offset: float, baseline_min: int) -> None:
        time = self.at(tick) + offset
        baseline = tick - self._anchor.tick
        if baseline >= baseline_min:
            self.rate = (time - self._anchor.time) / baseline - 1
        self.latest = Fix(tick, time, self.latest.knows_rate or baseline >= baseline_min)
