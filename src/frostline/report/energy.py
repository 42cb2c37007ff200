"""What the radios spent, on what, and how long the batteries would last at that rate."""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from frostline.assessment.meters import Amounts, Meters, known_mean
from frostline.csv_files import parse_as, read_table
from frostline.formats.cc2420 import LISTEN_MW, ON_S_PER_HOUR
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.record.events import KindRow
from frostline.report.basin_map import Layer, Ramp, Style
from frostline.report.charts import BLUE, GREY, ORANGE, SHARE, Axis, Chart, Curve, Limit, hours_axis
from frostline.report.page import span, unit_for

_PURPOSES = {
    "Carrying readings and shares": ("Fragment",),
    "Growing the tree": ("Wave",),
    "Reporting and voting": ("Report",),
    "Offering and sealing": ("Offer", "Outcome"),
    "Acknowledging": ("Missing",),
    "Finding ways round links": ("Seek", "Scout"),
    "Neighbours": ("Hello", "Links", "WhoElse"),
    "Catching up": ("RosterRequest", "RosterPart", "NoCopy", "CopyRequest", "Copy"),
}
# What the default link layer and the radio label each order with (docs/design.md).
_MEANINGS = {
    "standby": "a sample of the channel every 7.5 s, by which the drone reaches a mote",
    "awaiting": "faster samples, while a round is due",
    "sampling": "faster samples, during a round",
    "meeting": "samples for the drone and for neighbours in the tree, during a quiet round",
    "helping": "fast samples, while a message may come round a failed link",
    "unsteady": "fast samples, near a clock that keeps jumping",
    "woken": "staying on after a sample, for a call or for a frame that is another's",
    "waking": "wake-up frames before a call, which span the time at which its neighbour may sample",
    "calling": "calls, and waiting for the acknowledgement",
    "replies": "listening for a reply to a call",
    "trains": "codewords and readings, sent and received",
    "keep-alive": "empty calls, to idle neighbours and to lost ones",
    "discovery": "finding neighbours, with the wake-up frames for anyone, and measuring links",
    "sounding": "measuring each link on every channel",
}


class Purpose(NamedTuple):
    """One use of the radio, such as some kinds of frame, and the energy that it costs a mote in an hour."""

    name: str
    kinds: list[str]
    frames: float
    sent_mj: float
    heard_mj: float


class Lives(NamedTuple):
    """Battery lives: the hours from the start until the first is spent, until 1% are, and until half are."""

    first_hours: float
    one_percent_hours: float
    half_hours: float


class Duty(NamedTuple):
    """The duty cycle of radios that sleep: the mean, the busiest mote's, and the most seconds on in 60
    minutes.
    """

    mean: float
    busiest: float  # the mean of the 1% of motes that were on for longest
    peak_s: float


class Energy(Meters):
    """A run's meters as the figures, charts and map layers of a report or a plan."""

    def lives(self) -> Lives | None:
        """The projected battery lives of the motes that were not destroyed, or None if there are none."""
        known = self.life_hours[self._is_projected]
        return Lives(*np.quantile(known, (0, 0.01, 0.5), method="lower").tolist()) if len(known) else None

    @property
    def deployed_hours(self) -> float:
        """How long the smallest battery would feed a CC2420 that always listens, as a device's radio does."""
        return float(self._batteries_mj.min()) / (LISTEN_MW * HOUR_S)

    def describe_deployed(self) -> str:
        """The caution that goes with every simulated battery life: today's real device lasts only days."""
        return (
            "The only mote that can be deployed today never sleeps. Its radio alone empties a battery of"
            f" {self._batteries_mj.min() / 1_000:,.0f} J in {span(self.deployed_hours)},"
            " and its Linux board draws more. The simulated lives are not a device's. They need a radio"
            " co-processor, which the mote can drive, but for which no firmware exists yet."
        )

    def duty(self) -> Duty | None:
        if not self._record.on_times:
            return None
        by_mote_s = known_mean(self._on_s, axis=0)
        longest_s = -np.sort(-by_mote_s[~np.isnan(by_mote_s)])
        busiest_s = longest_s[: math.ceil(len(longest_s) / 100)].mean()
        mean_s, peak_s = np.nanmean(self._on_s), np.nanmax(self._peak_on_s)
        return Duty(float(mean_s) / HOUR_S, float(busiest_s) / HOUR_S, float(peak_s))

    def purposes(self) -> list[Purpose]:
        """The radios' energy broken down by purpose, the most costly first."""
        if not (mote_hours := len(self._record.radio)):
            return []
        purpose_of = {kind: purpose for purpose, kinds in _PURPOSES.items() for kind in kinds}
        sums: dict[str, Amounts] = defaultdict(lambda: np.zeros(3))
        kinds: dict[str, set[str]] = defaultdict(set)
        for row in read_table(self._record.path / "kinds.csv", partial(parse_as, KindRow)):
            if self._record.sleeps:
                purpose = row.kind.capitalize()
            else:
                purpose = purpose_of.get(row.kind, "Other")
                kinds[purpose].add(row.kind)
            sums[purpose] += row.tx_frames, row.tx_mj, row.rx_mj
        purposes = [Purpose(name, sorted(kinds[name]), *(sums[name] / mote_hours).tolist()) for name in sums]
        return sorted(purposes, key=lambda purpose: -purpose.sent_mj - purpose.heard_mj)

    def meaning_of(self, purpose: Purpose) -> str:
        """A few words that explain `purpose` in a report.

        A rival link layer uses some of the same labels for other things, so it gets only their list.
        """
        is_default = self._record.survey.link_layer == DEFAULT_SLEEPING
        return _MEANINGS.get(purpose.name.lower(), "") if is_default else ", ".join(purpose.kinds)

    def hourly_charts(self) -> list[Chart]:
        if not self._record.radio:
            return []
        hours = hours_axis(self._record.hours)
        middles = np.arange(len(self.hourly_mj)) + 0.5
        most_mj, most_frames = (np.fmax.reduce(table, axis=1) for table in (self.hourly_mj, self.peak_frames))
        energy = [
            Curve("that hour's busiest mote", ORANGE, middles, most_mj),
            Curve("the mean", BLUE, middles, known_mean(self.hourly_mj, axis=1)),
        ]
        charts = [
            Chart("Radio energy in each hour", hours, Axis.holding("mJ", np.nanmax(most_mj)), energy),
            Chart(
                "Most frames sent in 60 minutes",
                hours,
                Axis.holding("", max(np.nanmax(most_frames), FRAMES_PER_HOUR)),
                [Curve("by any one mote", ORANGE, middles, most_frames)],
                y_limit=Limit("budget", FRAMES_PER_HOUR),
            ),
        ]
        if self._record.sleeps:
            most_s = np.fmax.reduce(self._peak_on_s, axis=1)
            is_limited = self._record.survey.link_layer == DEFAULT_SLEEPING
            axis = Axis.holding("seconds", max(np.nanmax(most_s), ON_S_PER_HOUR * is_limited))
            curves = [
                Curve("any one mote, in 60 minutes", ORANGE, middles, most_s),
                Curve("the mean", BLUE, middles, known_mean(self._on_s, axis=1)),
            ]
            limit = Limit("budget", ON_S_PER_HOUR) if is_limited else None
            charts.append(Chart("Time with the radio on", hours, axis, curves, y_limit=limit))
        return charts

    def survival_chart(self) -> Chart:
        """A chart of the share of motes that have charge left, over time. Call it only if there
        are `lives`.
        """
        idling_hours = self._batteries_mj[self._is_projected] / self.standing.mj_per_hour
        unit, length = unit_for(idling_hours.max())
        alive = np.repeat(np.linspace(100, 0, len(idling_hours) + 1), 2)[:-1]
        lines = [
            Curve(label, colour, np.append(0, np.repeat(np.sort(hours), 2)) / length, alive)
            for label, colour, hours in (
                (f"{self.standing.name} alone", GREY, idling_hours),
                ("with what the vault spends", BLUE, self.life_hours[self._is_projected]),
            )
        ]
        return Chart("Motes with charge left", Axis.holding(unit, idling_hours.max() / length), SHARE, lines)

    def life_layer(self, moments: int) -> Layer:
        """A layer of the map that colours each mote by its battery's life. Call it only if there
        are `lives`.
        """
        low, high = np.nanmin(self.life_hours), np.nanmax(self.life_hours)
        unit, length = unit_for(high)
        return Layer(
            "Battery",
            f"How long each battery lasts at its mote's simulated rate, with {self.standing.name}."
            f" A deployed mote never sleeps, and lasts {span(self.deployed_hours)} at most.",
            Ramp(unit, low / length, high / length, step=0.02, is_high_dark=False),
            self.life_hours / length,
            [0] * moments,
            Style("destroyed, or never up", GREY, "cross"),
        )


def energy_ramp(amounts_mj: Sequence[Amounts] | Amounts) -> Ramp:
    """A colour scale for these energies. It ends at the 99.5th percentile, so outliers do not wash out the
    rest.
    """
    return Ramp("mJ", 0, math.ceil(np.nanquantile(amounts_mj, 0.995)))
