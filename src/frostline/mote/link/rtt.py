"""How fast a round may go.

Where motes come and go, only a short round gets through. Where neighbours are slow to answer, only a patient
one does. So motes time the answers to their Joins, share what they find, and a root stretches all the waits
of its round to suit. A mote that is itself woken late takes it that its neighbours may be, now and
then, however quick their last answer was.

When in doubt, be brisk. Haste costs a few repeated frames, since a usable link gets eight steps, and
at worst one short round that teaches the true tempo. Needless patience costs round after round.
"""

from frostline.mote.time.timers import STEP_S

_STRETCHES = 0.25, 1.5
_ROUND_TRIPS_PER_STEP = 1  # so that a repeat seldom crosses its answer
_LATE_STEPS = 4  # half of the least patience
_FROZEN_S = 30.0  # no round waits for a mote as late as this, so it is no reason to slow down
_LATENESS_KEPT = 0.995  # from one waking to the next, which makes a memory of some hours
_WEIGHT = 0.25  # of each new measurement


def stretch_of(eighths: int) -> float:
    return min(max(eighths / 8, _STRETCHES[0]), _STRETCHES[1])


class RttEstimator:
    """In eighths of the usual waits."""

    def __init__(self) -> None:
        self.measured = 0  # from this mote's last round trip; 0 if it has had none
        self._late_s = 0.0  # the worst lately
        self._mean = 8 * _STRETCHES[0]  # of its neighbourhood's

    @property
    def eighths(self) -> int:
        return round(max(self._mean, 8 * min(self._late_s / (_LATE_STEPS * STEP_S), 1)))

    def note_lateness(self, seconds: float) -> None:
        self._late_s *= _LATENESS_KEPT
        if self._late_s < seconds < _FROZEN_S:
            self._late_s = seconds

    def note_round_trip(self, seconds: float) -> None:
        self.measured = round(8 * stretch_of(round(8 * _ROUND_TRIPS_PER_STEP * seconds / STEP_S)))
        self.hear_of(self.measured)

    def hear_of(self, measured: int) -> None:
        if measured:
            self._mean += _WEIGHT * (8 * stretch_of(measured) - self._mean)
