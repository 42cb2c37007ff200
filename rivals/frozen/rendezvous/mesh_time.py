"""Mesh time: a cycle of two minutes on which neighbours agree, so that each knows when the others wake.

A mote keeps it as a phase and a rate against its own crystal. In each round the motes' phases are averaged on
the way up the tree, and the decision carries that mean down again. A mote's rate follows from the steps that
this takes. The mean of many crystals is far steadier than any one, so parts of the mesh that lose touch drift
apart only slowly.

Only the radio goes by mesh time. It dates nothing, so a wrong one costs energy but cannot harm a seal.
"""

from typing import Final, NamedTuple

from frostline.formats.cc2420 import TICKS_PER_S

CYCLE: Final = 120 * TICKS_PER_S
LOST_BITS: Final = 15  # as the bits of an error: the phase could be anything
DOUBTED_BITS: Final = 14  # likewise: it is from before a reboot, and may be right

CRYSTAL_ERROR: Final = 40e-6  # of a rate that has not been measured
RATE_ERROR: Final = 4e-6  # of one that has, up to an hour later
OTHER_RATE: Final = 1.5 * RATE_ERROR  # a neighbour whose rate differs by more has been in another group
_RATE_CHANGE: Final = 7.3e-10 / TICKS_PER_S  # a tick, at most: a daily swing of 10 ppm
_USUAL_BASELINE: Final = 3_400 * TICKS_PER_S
_PATH_ERROR: Final = 24  # ticks, from rounding at each hop of the tree
_SAME_SOURCE_BASELINE: Final = 60 * TICKS_PER_S
_FIRST_BASELINE: Final = 15 * 60 * TICKS_PER_S
_BASELINE: Final = 30 * 60 * TICKS_PER_S
_USUAL_ERROR: Final = 150  # ticks that a step may well be, however lately the last was
_STEP_ERRORS: Final = 4  # a step of more than so many times the error is a change of phase, not of rate
_SURPRISE: Final = 2  # times the error; in a round a rate can be measured, so less is needed to doubt it
_PULL: Final = 0.03  # of the mesh's rate against the mean crystal, which one round takes back
_TREND_KEPT: Final = 0.9
_TREND_ERROR: Final = 0.3  # of the drift that the trend corrects
_RATE_MAX: Final = 2 * CRYSTAL_ERROR
_SAME_TIME: Final = TICKS_PER_S // 8  # two groups that differ by more are not averaged, even by bare crystals
_PPB: Final = 1e-9


def signed(phase: float) -> float:
    """The shorter way round the cycle."""
    return (phase + CYCLE // 2) % CYCLE - CYCLE // 2


class TimeHint(NamedTuple):
    """Mesh time against the crystal, as a hint keeps it on flash. All but rates are ticks."""

    stepped_at: int  # by the hardware clock
    phase: int  # then
    error: int  # then
    rate_ppb: int
    knows_rate: int
    knows_trend: int
    mean_ppb: int  # the rate over the last baseline,
    mean_baseline: int  # which was so long
    baseline: int  # of the next measurement, up to `stepped_at`,
    steps: int  # and the sum of the steps within it
    sealed_before: int  # `stepped_at`, when it last took the time of a majority


class Consensus(NamedTuple):
    """How far the mean time of so many motes is ahead of one mote's."""

    motes: int
    offset: float
    rate: float = 0.0  # at which that grows

    def joined(self, other: "Consensus", knows_rate: bool = False) -> "Consensus":
        """Of two groups that keep different times, the larger keeps its own, and so its rate too."""
        motes = self.motes + other.motes
        gap = signed(other.offset - self.offset)
        if abs(gap) > (_STEP_ERRORS * _USUAL_ERROR if knows_rate else _SAME_TIME) or not motes:
            return self if self.motes >= other.motes else other
        share = other.motes / motes
        return Consensus(motes, self.offset + gap * share, self.rate + (other.rate - self.rate) * share)


class MeshTime:
    """It begins as the mote's own clock. Arguments called `tick` are of that clock."""

    def __init__(self) -> None:
        self.rate = 0.0  # how much faster than the crystal it runs
        self.knows_rate = False
        self.is_lost = True
        self.is_doubted = False  # it is recalled from flash, and nothing has borne it out yet
        self._tick = 0  # of the last step
        self._phase = 0.0  # then
        self._error = 0.0  # then
        self._baseline_tick = 0  # since when steps have been summed
        self._steps = 0.0
        self._last_mean = 0.0  # the rate over the last baseline
        self._last_baseline = 0
        self._knows_trend = False

    def hint(self, sealed_at: int) -> TimeHint:
        return TimeHint(
            stepped_at=self._tick,
            phase=round(self._phase),
            error=round(self._error),
            rate_ppb=round(self.rate / _PPB),
            knows_rate=int(self.knows_rate),
            knows_trend=int(self._knows_trend),
            mean_ppb=round(self._last_mean / _PPB),
            mean_baseline=self._last_baseline,
            baseline=self._tick - self._baseline_tick,
            steps=round(self._steps),
            sealed_before=self._tick - sealed_at,
        )

    def recall(self, hint: TimeHint) -> None:
        self.is_lost = False
        self.is_doubted = True
        self._tick = hint.stepped_at
        self._phase = float(hint.phase)
        self._error = float(hint.error)
        self.rate = min(max(hint.rate_ppb * _PPB, -_RATE_MAX), _RATE_MAX)
        self.knows_rate = hint.knows_rate > 0
        self._knows_trend = hint.knows_trend > 0
        self._last_mean = hint.mean_ppb * _PPB
        self._last_baseline = hint.mean_baseline
        self._baseline_tick = hint.stepped_at - hint.baseline
        self._steps = float(hint.steps)

    def phase_at(self, tick: int) -> float:
        return (self._phase + (tick - self._tick) * (1 + self.rate)) % CYCLE

    def next_tick(self, phase: float, period: int, earliest: int) -> float:
        """When mesh time next has that phase within a period that divides the cycle."""
        return earliest + (phase - self.phase_at(earliest)) % period / (1 + self.rate)

    def error(self, tick: int) -> float:
        """How far it may have drifted from the true mean of the mesh, in ticks."""
        age = abs(tick - self._tick)
        span = age + _USUAL_BASELINE
        if self._knows_trend:
            span = abs(age - _USUAL_BASELINE) + int(_TREND_ERROR * span)
        drift = _RATE_CHANGE * span / 2 if self.knows_rate else CRYSTAL_ERROR
        return self._error + _PATH_ERROR + age * drift

    def error_since(self, since: int, tick: int) -> float:
        """The same, had it taken no step since then."""
        age = abs(tick - since)
        return age * (_RATE_CHANGE * (age + _USUAL_BASELINE) / 2 if self.knows_rate else CRYSTAL_ERROR)

    def pull(self, tick: int) -> float:
        """What a mote adds to its time as that is averaged, in ticks.

        Neighbours need only agree, so nothing else would keep the rate of the whole mesh from wandering. The
        mean of these pulls draws it towards the mean of the crystals.
        """
        return -_PULL * self.rate * min(abs(tick - self._tick), _USUAL_BASELINE)

    def error_bits(self, tick: int) -> int:
        least = LOST_BITS if self.is_lost else DOUBTED_BITS if self.is_doubted else 0
        return min(max(int(self.error(tick)).bit_length(), least), LOST_BITS)

    def step(self, tick: int, step: float, error: float, is_same_source: bool = False) -> None:
        """Take a time that is `step` ahead, and is wrong by `error` at most.

        Two sources differ a little, so only steps from the same one show a rate after a short baseline.
        """
        is_far = abs(step) > _STEP_ERRORS * max(self.error(tick), _USUAL_ERROR)
        was_lost = self.is_lost
        # Only a jump of the clock explains a far step. Otherwise the rate is wrong, or is another group's.
        if is_far and (not was_lost or abs(step) < 2 * _RATE_MAX * abs(tick - self._tick)):
            self.knows_rate = False
        self._phase = self.phase_at(tick) + step
        self._tick = tick
        self._error = error
        self.is_lost = self.is_doubted = False
        if is_far or was_lost:
            self._knows_trend = False
            self._last_baseline = 0
            self.restart_baseline(tick)
            return
        self._steps += step
        baseline = tick - self._baseline_tick
        if baseline >= (
            _BASELINE if self.knows_rate else _SAME_SOURCE_BASELINE if is_same_source else _FIRST_BASELINE
        ):
            mean = self.rate + self._steps / baseline
            if abs(mean) < _RATE_MAX:  # or else the source has taken a step of its own meanwhile
                self._take_rate(mean, baseline)
            self.restart_baseline(tick)

    def adopt(self, tick: int, step: float, shift: float) -> None:
        """Take a time that is `step` ahead and runs faster by `shift`. Earlier steps no longer count."""
        self._phase = self.phase_at(tick) + step
        self._tick = tick
        self._error = 0.0
        self.rate = min(max(self.rate + shift, -_RATE_MAX), _RATE_MAX)
        self.knows_rate = True
        self.is_lost = self.is_doubted = self._knows_trend = False
        self._last_baseline = 0
        self.restart_baseline(tick)

    def is_surprised_by(self, tick: int, step: float) -> bool:
        """Whether that is more than drift can explain, so that no rate should be learnt from it."""
        return (
            self.is_lost or not self.knows_rate or abs(step) > _SURPRISE * max(self.error(tick), _USUAL_ERROR)
        )

    def _take_rate(self, mean: float, baseline: int) -> None:
        """A crystal warms and cools slowly, so the change since the baseline before will mostly go on."""
        self._knows_trend = min(baseline, self._last_baseline) >= _BASELINE
        # A change that all motes share is never corrected, so it would grow if more than all of it went on.
        ahead = min((baseline + _USUAL_BASELINE) / (baseline + self._last_baseline), 1.0)
        trend = (mean - self._last_mean) * ahead
        self.rate = min(max(mean + (_TREND_KEPT * trend if self._knows_trend else 0), -_RATE_MAX), _RATE_MAX)
        self.knows_rate = True
        self._last_mean = mean
        self._last_baseline = baseline

    def restart_baseline(self, tick: int) -> None:
        self._baseline_tick = tick
        self._steps = 0.0
