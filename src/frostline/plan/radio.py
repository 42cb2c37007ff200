"""The radio that a plan is made for. Its range is always the user's, or follows from the user's figures."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import Points
from frostline.errors import UserError
from frostline.formats.cc2420 import POWER_DBM, SENSITIVITY_DBM
from frostline.geo.terrain import Floats, Terrain
from frostline.plan.diffraction import ANTENNA_M, terrain_loss_db
from frostline.sim.random_streams import stream
from frostline.sim.scenario.placement import links_within
from frostline.sim.scenario.resolved import GradeName, Links
from frostline.sim.scenario.shadowing import DB_PER_DECADE, shadowed_links

_FIRST_METRE_DB = 40.2  # the loss of free space at 2.44 GHz
_SURE_SHARE = 0.8  # of the range. A signal there has 3 dB to spare, which is the spread of rough shadowing


class Radio(NamedTuple):
    """At `range_m` the median link delivers half. With a `loss`, all shorter links are alike instead."""

    range_m: float
    grade: GradeName
    loss: float | None
    source: str  # of the range, in words
    terrain: Terrain | None = None
    antenna_m: float = ANTENNA_M

    @property
    def sure_range_m(self) -> float:
        """Within which a mote can be counted on to be heard, on level ground."""
        return self.range_m * (_SURE_SHARE if self.loss is None else 1)

    def links(self, points: Points, seed: int) -> Links:
        terrain = self.terrain

        def loss_db(ends: NDArray[np.intp]) -> Floats:
            assert terrain
            return terrain_loss_db(terrain, points[ends[0]], points[ends[1]], self.antenna_m, self.antenna_m)

        if self.loss is None:
            rng = np.random.default_rng(stream(seed, "layout").getrandbits(128))
            return shadowed_links(points, self.grade, rng, self.range_m, loss_db if terrain else None)
        links = links_within(points, self.range_m, self.loss)
        if not terrain:
            return links
        pairs = [(one, other) for one, heard in enumerate(links) for other, _ in heard if one < other]
        ends = np.array(pairs, dtype=np.intp).reshape(-1, 2).T
        is_hidden = np.hypot(*(points[ends[0]] - points[ends[1]]).T) > shortened_by(
            self.range_m, loss_db(ends)
        )
        hidden = set(map(frozenset, ends.T[is_hidden].tolist()))
        return [[link for link in heard if {one, link[0]} not in hidden] for one, heard in enumerate(links)]

    def describe(self) -> str:
        links = f"{self.grade} shadowing" if self.loss is None else f"every link losing {self.loss:.0%}"
        return f"range {self.range_m:,.0f} m, {self.source}, with {links}"


def shortened_by(range_m: float, losses_db: Floats) -> Floats:
    """The range that is left with so much more loss."""
    return range_m * 10 ** (-losses_db / DB_PER_DECADE)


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
