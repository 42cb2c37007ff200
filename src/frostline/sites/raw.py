"""The records of a *station* (a borehole or another sensor) as they came home, before any correction.

A *record* is one row of its values.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SEVERAL_RUNS = -1


class Raw(NamedTuple):
    """A row for each whole record, as its sensor gave it, in the order of their first readings (order.py)."""

    times_s: NDArray[np.int64]
    motes: NDArray[np.int64]
    deployments: NDArray[np.int64]  # its place among the station's, or -1 if its logger was not deployed then
    revisions: NDArray[np.int64]
    in_doubt: NDArray[np.bool_]
    taken_s: NDArray[np.float64]  # when a mote last took it. NaN in a survey without dates
    taken_by_s: NDArray[np.float64]  # `taken_s`, unless visits show that stamp to be wrong
    last_turns: NDArray[np.intp]  # its place in the order of the records' last readings
    numbers: NDArray[np.int64]  # two columns: the number within its run of its first reading, and of its last
    runs: NDArray[np.int64]  # the run of its readings, or `SEVERAL_RUNS`
    values: NDArray[np.float64]  # a column for each of the station's fields
