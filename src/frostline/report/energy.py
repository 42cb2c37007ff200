"""What the radios spent, on what, and how long the batteries would last at that rate."""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.audit.record import DEATHS, Mask, Record
from frostline.csv_files import parse_as, read_table
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S
from frostline.record.events import KindRow
from frostline.report.basin_map import Layer, Ramp, Style
from frostline.report.charts import BLUE, GREY, ORANGE, SHARE, Axis, Chart, Curve, Limit, hours_axis
from frostline.report.page import unit_for
from frostline.testbed.meter import IDLE_MJ_PER_S
from frostline.testbed.scenario.csv_inputs import read_layout

Amounts = NDArray[np.float64]

IDLE_MJ_PER_HOUR = IDLE_MJ_PER_S * HOUR_S
_PURPOSES = {
    "Spreading codewords": ("Coded",),
    "Asking for missed ones": ("Probe", "RankReport", "Detour"),
    "Growing the tree": ("TreeBeacon", "Join", "Reject"),
    "Gathering readings": ("Fragment", "SubtreeReport", "FragmentRequest"),
    "Planning and sealing": ("Assignment", "Vote", "Decision"),
    "Acknowledging": ("Ack",),
    "Neighbours and time": ("Hello", "RoundQuery", "RoundReply"),
    "Catching up": ("RosterRequest", "RosterPart", "SummaryRequest", "Summary", "CopyRequest", "Copy"),
}


class Purpose(NamedTuple):
    """Some kinds of frame, and what they cost a mote-hour."""

    name: str
    kinds: list[str]
    frames: float
    sent_mj: float
    heard_mj: float


class Lives(NamedTuple):
    """Hours from the start until the first battery is spent, 1% of them, and half."""

    first_hours: float
    one_percent_hours: float
    half_hours: float


class Energy:
    """`hourly_mj` and `peak_frames` are indexed by hour, then mote, and are nan where a mote was never up."""

    def __init__(self, record: Record) -> None:
        self._record = record
        shape = max((row.hour + 1 for row in record.radio), default=0), record.survey.deployed
        cells = [row.hour for row in record.radio], [row.mote for row in record.radio]
        self.hourly_mj = np.full(shape, math.nan)
        self.peak_frames = np.full(shape, math.nan)
        self.hourly_mj[cells] = [row.energy_mj for row in record.radio]
        self.peak_frames[cells] = [row.peak_frames for row in record.radio]
        self.mean_mj = _mean(self.hourly_mj, axis=0)
        _, batteries_j = read_layout(record.path / "motes.csv", "")
        self._batteries_mj = 1_000 * np.array(batteries_j)
        self.life_hours: Amounts = self._batteries_mj / (self.mean_mj + IDLE_MJ_PER_HOUR)
        for fault in record.faults:
            if fault.kind in DEATHS:
                self.life_hours[fault.motes] = fault.at if fault.kind == "drained" else math.nan
        self._is_projected: Mask = ~np.isnan(self.life_hours)

    def lives(self) -> Lives | None:
        """Of the motes that were not destroyed."""
        known = self.life_hours[self._is_projected]
        return Lives(*np.quantile(known, (0, 0.01, 0.5), method="lower").tolist()) if len(known) else None

    def purposes(self) -> list[Purpose]:
        """The most costly first."""
        if not (mote_hours := len(self._record.radio)):
            return []
        purpose_of = {kind: purpose for purpose, kinds in _PURPOSES.items() for kind in kinds}
        sums: dict[str, Amounts] = defaultdict(lambda: np.zeros(3))
        kinds = defaultdict(set)
        for row in read_table(self._record.path / "kinds.csv", partial(parse_as, KindRow)):
            purpose = purpose_of.get(row.kind, "Other")
            sums[purpose] += row.tx_frames, row.tx_mj, row.rx_mj
            kinds[purpose].add(row.kind)
        purposes = [Purpose(name, sorted(kinds[name]), *(sums[name] / mote_hours).tolist()) for name in sums]
        return sorted(purposes, key=lambda purpose: -purpose.sent_mj - purpose.heard_mj)

    def hourly_charts(self) -> list[Chart]:
        if not self._record.radio:
            return []
        hours = hours_axis(self._record.hours)
        middles = np.arange(len(self.hourly_mj)) + 0.5
        most_mj, most_frames = (np.fmax.reduce(table, axis=1) for table in (self.hourly_mj, self.peak_frames))
        energy = [
            Curve("that hour's busiest mote", ORANGE, middles, most_mj),
            Curve("the mean", BLUE, middles, _mean(self.hourly_mj, axis=1)),
        ]
        return [
            Chart("Radio energy in each hour", hours, Axis.holding("mJ", np.nanmax(most_mj)), energy),
            Chart(
                "Most frames sent in 60 minutes",
                hours,
                Axis.holding("", max(np.nanmax(most_frames), FRAMES_PER_HOUR)),
                [Curve("by any one mote", ORANGE, middles, most_frames)],
                y_limit=Limit("budget", FRAMES_PER_HOUR),
            ),
        ]

    def survival_chart(self) -> Chart:
        """Only if there are `lives`."""
        idling_hours = self._batteries_mj[self._is_projected] / IDLE_MJ_PER_HOUR
        unit, length = unit_for(idling_hours.max())
        alive = np.repeat(np.linspace(100, 0, len(idling_hours) + 1), 2)[:-1]
        lines = [
            Curve(label, colour, np.append(0, np.repeat(np.sort(hours), 2)) / length, alive)
            for label, colour, hours in (
                ("idle listening alone", GREY, idling_hours),
                ("with the vault's frames", BLUE, self.life_hours[self._is_projected]),
            )
        ]
        return Chart("Motes with charge left", Axis.holding(unit, idling_hours.max() / length), SHARE, lines)

    def life_layer(self, moments: int) -> Layer:
        """Only if there are `lives`."""
        low, high = np.nanmin(self.life_hours), np.nanmax(self.life_hours)
        unit, length = unit_for(high)
        return Layer(
            "Battery",
            "How long each battery lasts at its mote's mean rate over the run, with idle listening.",
            Ramp(unit, low / length, high / length, step=0.02, is_high_dark=False),
            self.life_hours / length,
            [0] * moments,
            Style("destroyed, or never up", GREY, "cross"),
        )


def energy_ramp(amounts_mj: Sequence[Amounts] | Amounts) -> Ramp:
    """A few outliers must not wash out the rest."""
    return Ramp("mJ", 0, math.ceil(np.nanquantile(amounts_mj, 0.995)))


def _mean(table: Amounts, axis: int) -> Amounts:
    counts = (~np.isnan(table)).sum(axis=axis)
    means: Amounts = np.nansum(table, axis=axis) / np.where(counts, counts, math.nan)
    return means
