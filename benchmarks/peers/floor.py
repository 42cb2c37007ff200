"""The cut-set floor: frames that any protocol must send if any quorum is to decode.

Sort the motes into rings by hops from some mote. Only a ring's own frames cross it. If a quorum lies beyond
it, they must carry all readings from it and within; if a quorum lies within it, all from it and beyond. One
frame may serve both ways, so the larger counts. Rings share no mote, so their needs add up. The floor is
loose: it ignores loss, and all cuts but one family.
"""

import numpy as np
from scipy.sparse.csgraph import shortest_path

from benchmarks.peers.oracle import link_matrix
from frostline.sim.scenario.resolved import ResolvedScenario


def floor_frames(season: ResolvedScenario) -> float:
    """Frames a mote-hour, each with one reading's worth, when sources are spread evenly."""
    motes, quorum = len(season.basin), season.quorum
    most = 0
    for hops in shortest_path(link_matrix(season.basin), unweighted=True).astype(int):
        ring = np.bincount(hops)
        within, beyond = ring.cumsum() - ring, motes - ring.cumsum()
        outward, inward = (within + ring) * (beyond >= quorum), (beyond + ring) * (within >= quorum)
        most = max(most, int(np.maximum(outward, inward).sum()))
    return most * season.readings_per_hour / motes**2
