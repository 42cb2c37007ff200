"""Measuring round trips, to set how fast a round may go.

Where motes come and go, only a short round gets through. Where neighbours are slow to answer, only a patient
one does. So motes time the answers to their Joins and share what they find, and a root sets a *timeout scale*
by which all the waits of its round are multiplied. A mote that is itself woken late takes it that its
neighbours may be, now and then, however quick their last answer was.

In doubt the scale is small. Too small a scale costs a few repeated frames, since a usable link gets eight
steps, and at worst one short round that measures the true one. Too large a scale costs round after round.
"""

from frostline.mote.time.timers import STEP_S

_SCALE_MIN = 0.25
_SCALE_MAX = 1.5
_ROUND_TRIPS_PER_STEP = 1  # so that a repeat seldom crosses its answer
_LATE_STEPS = 4  # half of the shortest retry policy
_FROZEN_S = 30.0  # no round waits for a mote as late as this, so it is no reason to slow down
_LATENESS_KEPT = 0.995  # from one waking to the next, which makes a memory of some hours
_WEIGHT = 0.25  # of each new measurement


def timeout_scale(eighths: int) -> float:
    """On the air a scale is a number of eighths."""
    return min(max(eighths / 8, _SCALE_MIN), _SCALE_MAX)


class RttEstimator:
    """The timeout scale that the round trips of this mote and its neighbours call for."""

    def __init__(self) -> None:
        self.measured_eighths = 0  # from this mote's last round trip; 0 if it has had none
        self._late_s = 0.0  # the worst lately
        self._mean_eighths = 8 * _SCALE_MIN  # of its neighbourhood

    @property
    def timeout_eighths(self) -> int:
        return round(max(self._mean_eighths, 8 * min(self._late_s / (_LATE_STEPS * STEP_S), 1)))

    def note_lateness(self, seconds: float) -> None:
        self._late_s *= _LATENESS_KEPT
        if self._late_s < seconds < _FROZEN_S:
            self._late_s = seconds

    def note_round_trip(self, seconds: float) -> None:
        self.measured_eighths = round(8 * timeout_scale(round(8 * _ROUND_TRIPS_PER_STEP * seconds / STEP_S)))
        self.note_measurement(self.measured_eighths)

    def note_measurement(self, eighths: int) -> None:
        if eighths:
            self._mean_eighths += _WEIGHT * (8 * timeout_scale(eighths) - self._mean_eighths)
