"""What a run's radios spent in each hour, and how long each battery would last at that rate."""

import math

import numpy as np
from numpy.typing import NDArray

from frostline.assessment.standing_cost import SLEEP_UA, StandingCost
from frostline.audit.record import DEATHS, Mask, Record
from frostline.inputs.layouts import layout_of_run
from frostline.record.processor import method_of, processors_of

Amounts = NDArray[np.float64]


class Meters:
    """Each mote's energy and frames by hour, and the life of its battery.

    `hourly_mj` and `peak_frames` are indexed by hour, then mote, and are nan where a mote was never up.
    """

    def __init__(self, record: Record, sleep_ua: float = SLEEP_UA) -> None:
        self._record = record
        self.standing = StandingCost.of(record, sleep_ua)
        shape = max((row.hour + 1 for row in record.radio), default=0), record.survey.motes
        cells = [row.hour for row in record.radio], [row.mote for row in record.radio]
        self.hourly_mj = np.full(shape, math.nan)
        self.peak_frames = np.full(shape, math.nan)
        self.hourly_mj[cells] = [row.energy_mj for row in record.radio]
        self.peak_frames[cells] = [row.peak_frames for row in record.radio]
        self._on_s, self._peak_on_s = np.full((2, *shape), math.nan)
        if record.sleeps:
            self._on_s[cells] = [on.tx_s + on.rx_s for on in record.on_times]
            self._peak_on_s[cells] = [on.peak_on_s for on in record.on_times]
        self.mean_mj = known_mean(self.hourly_mj, axis=0)
        # Motes that sleep spend much of their first hour's energy on finding each other, and only once.
        self.counts_start_up_once = record.sleeps and len(self.hourly_mj) > 1
        total_mj = self.hourly_mj.copy()
        self.processor_method = ""  # empty if the processor is left out
        if processors := processors_of(record.path, record.radio):
            total_mj[cells] += processors.energies_mj
            self.processor_method = method_of(processors.counted_motes)
        rate_mj = known_mean(total_mj[1:] if self.counts_start_up_once else total_mj, axis=0)
        batteries_j = layout_of_run(record.path).batteries_j
        self._batteries_mj = 1_000 * np.array(batteries_j)
        self.life_hours: Amounts = self._batteries_mj / (rate_mj + self.standing.mj_per_hour)
        for fault in record.faults:
            if fault.kind in DEATHS:
                self.life_hours[fault.motes] = fault.at if fault.kind == "drained" else math.nan
        self._is_projected: Mask = ~np.isnan(self.life_hours)


def known_mean(table: Amounts, axis: int) -> Amounts:
    """The mean of the values that are not nan."""
    counts = (~np.isnan(table)).sum(axis=axis)
    means: Amounts = np.nansum(table, axis=axis) / np.where(counts, counts, math.nan)
    return means
