"""What a `fade` does to links, as promise 7 counts them.

A link is absent during a dead spell of over five minutes, and otherwise counts at its average. A basin has
thousands of spells an hour, so each is widened to whole minutes of the fault.
"""

import math

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import FaultRow, Motes
from frostline.formats.survey import HOUR_S

_LONG_SPELL_S = 5 * 60
_STEP_S = 60


class FadeEffect:
    """One fault's effect on the links between `ends`, which has a row for each end."""

    def __init__(self, fault: FaultRow, ends: Motes, run_hours: float) -> None:
        assert fault.fading
        start_s, end_s = fault.at * HOUR_S, min(fault.until, run_hours) * HOUR_S
        steps = max(math.ceil((end_s - start_s) / _STEP_S), 1)
        self.changes = [fault.at + step * _STEP_S / HOUR_S for step in range(steps)]
        is_hit = np.isin(ends, fault.motes).any(axis=0)
        self._average = np.where(is_hit, fault.fading.alive_share(_LONG_SPELL_S), 1.0)
        self._absent = np.zeros((steps, ends.shape[1]), dtype=np.bool_)
        for link in np.flatnonzero(is_hit).tolist():
            for dead_s, alive_s in fault.fading.spells(*ends[:, link].tolist()):
                if dead_s >= end_s:
                    break
                if alive_s > start_s and alive_s - dead_s > _LONG_SPELL_S:
                    first = int(max(dead_s - start_s, 0) // _STEP_S)
                    self._absent[first : math.ceil((min(alive_s, end_s) - start_s) / _STEP_S), link] = True

    def factors(self, at: float) -> NDArray[np.float64]:
        """What each link's delivery is multiplied by at that hour."""
        step = int(np.searchsorted(self.changes, at, side="right")) - 1
        return np.where(self._absent[step], 0.0, self._average)
