"""The radio that a plan is made for. Its range is always the user's, or follows from the user's figures."""

import math
from typing import NamedTuple

import numpy as np

from frostline.audit.record import Points
from frostline.errors import UserError
from frostline.formats.cc2420 import POWER_DBM, SENSITIVITY_DBM
from frostline.testbed.random_streams import stream
from frostline.testbed.scenario.placement import links_within
from frostline.testbed.scenario.resolved import GradeName, Links
from frostline.testbed.scenario.shadowing import DB_PER_DECADE, shadowed_links

_FIRST_METRE_DB = 40.2  # the loss of free space at 2.44 GHz
_SURE_SHARE = 0.8  # of the range. A signal there has 3 dB to spare, which is the spread of rough shadowing


class Radio(NamedTuple):
    """At `range_m` the median link delivers half. With a `loss`, all shorter links are alike instead."""

    range_m: float
    grade: GradeName
    loss: float | None
    source: str  # of the range, in words

    @property
    def sure_range_m(self) -> float:
        """Within which a mote that is added can be counted on to be heard."""
        return self.range_m * (_SURE_SHARE if self.loss is None else 1)

    def links(self, points: Points, seed: int) -> Links:
        if self.loss is not None:
            return links_within(points, self.range_m, self.loss)
        rng = np.random.default_rng(stream(seed, "layout").getrandbits(128))
        return shadowed_links(points, self.grade, rng, self.range_m)

    def describe(self) -> str:
        links = f"{self.grade} shadowing" if self.loss is None else f"every link losing {self.loss:.0%}"
        return f"range {self.range_m:,.0f} m, {self.source}, with {links}"


def range_of(power_dbm: float, sensitivity_dbm: float, antenna_dbi: float) -> tuple[float, str]:
    """By the log-distance model of the simulator's shadowed links, and that assumption in words.

    The energy is always a CC2420's, so a stronger or keener radio would get its range for nothing.
    """
    if power_dbm > POWER_DBM or sensitivity_dbm < SENSITIVITY_DBM:
        raise UserError(
            f"a plan prices only a CC2420, which sends at {POWER_DBM} dBm at most and hears down to"
            f" {SENSITIVITY_DBM} dBm; keep within those, and give the antennas' gain as --antenna-dbi"
        )
    budget_db = power_dbm - sensitivity_dbm + 2 * antenna_dbi  # there is one at each end
    range_m = math.pow(10, (budget_db - _FIRST_METRE_DB) / DB_PER_DECADE)
    exponent = DB_PER_DECADE / 10
    return (
        range_m,
        f"from a link budget of {budget_db:g} dB at 2.4 GHz and a path-loss exponent of {exponent:g}",
    )


def gain_needed_db(range_m: float) -> float:
    """What a CC2420 with plain antennas lacks to reach so far, by the same model."""
    return _FIRST_METRE_DB + DB_PER_DECADE * math.log10(range_m) - (POWER_DBM - SENSITIVITY_DBM)
