"""A run's headline figures, worked out from its folder alone, whichever runner wrote it."""

import math
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from functools import partial
from pathlib import Path
from statistics import fmean

from frostline.csv_files import parse_as, read_table, rows_of
from frostline.record.events import RadioRow
from frostline.record.processor import means_by_mote, method_of, processors_of


@dataclass(frozen=True, slots=True)
class Figures:
    """Seal times are of sealed readings only. A figure with nothing behind it is nan."""

    offered: int
    accepted: int
    sealed: int
    expired: int
    seal_median_minutes: float
    seal_p99_minutes: float
    frames_per_mote_hour: float
    peak_frames: int
    most_flash_bytes: int
    mean_mj: float
    busiest_mj: float  # average each mote over its hours, then take the mean of the highest 1%
    # Those two are the radio's. These add the processor, on a radio that sleeps.
    mean_total_mj: float = math.nan
    busiest_total_mj: float = math.nan  # of the 1% that spend the most on both
    busiest_radio_part_mj: float = math.nan
    counted_motes: int = 0  # whose bytecodes were counted, and not estimated

    def for_json(self) -> dict[str, float | None]:
        return {name: None if math.isnan(figure) else figure for name, figure in asdict(self).items()}

    @property
    def has_processor(self) -> bool:
        return not math.isnan(self.mean_total_mj)

    def describe_total(self) -> str:
        """Only if it `has_processor`."""
        return (
            f"{method_of(self.counted_motes)}: mean {self.mean_total_mj:.1f} mJ,"
            f" busiest 1% {self.busiest_total_mj:.1f} mJ, of which the radio {self.busiest_radio_part_mj:.1f}"
        )

    def lines(self) -> list[str]:
        pending = self.accepted - self.sealed - self.expired
        asked = f"{self.offered:,} offered, {self.accepted:,} accepted"
        lines = [f"readings: {asked}, {self.sealed:,} sealed, {pending:,} pending, {self.expired:,} expired"]
        if self.sealed:
            median = self.seal_median_minutes
            p99 = self.seal_p99_minutes
            lines.append(f"seal time: median {median:.1f} min, p99 {p99:.1f} min")
        if math.isnan(self.mean_mj):
            return [*lines, "radio: no whole hour was metered"]
        lines += [
            f"flash: at most {self.most_flash_bytes:,} bytes",
            f"frames: {self.frames_per_mote_hour:.1f} a mote-hour, at most {self.peak_frames:,} in 60 min",
            f"energy: mean {self.mean_mj:.1f} mJ a mote-hour, busiest 1% {self.busiest_mj:.1f} mJ",
        ]
        if self.has_processor:
            lines.append(f"with the processor, {self.describe_total()}")
        return lines


def figures_of(run: Path) -> Figures:
    ledger = rows_of(run / "ledger.csv")
    waits_minutes = sorted(
        60 * (float(row["sealed_at"]) - float(row["at"])) for row in ledger if row["sealed_at"]
    )
    radio = read_table(run / "radio.csv", partial(parse_as, RadioRow))
    radio_mj = means_by_mote(radio, [row.energy_mj for row in radio])
    figures = Figures(
        offered=len(ledger),
        accepted=sum(row["outcome"] == "accepted" for row in ledger),
        sealed=len(waits_minutes),
        expired=sum(bool(row["expired_at"]) for row in ledger),
        seal_median_minutes=_percentile(waits_minutes, 50),
        seal_p99_minutes=_percentile(waits_minutes, 99),
        frames_per_mote_hour=_mean([row.tx_frames for row in radio]),
        peak_frames=max((row.peak_frames for row in radio), default=0),
        most_flash_bytes=max((row.flash_bytes for row in radio), default=0),
        mean_mj=_mean([row.energy_mj for row in radio]),
        busiest_mj=_mean([radio_mj[mote] for mote in _busiest(radio_mj)]),
    )
    if not (processors := processors_of(run, radio)):
        return figures
    totals_mj = [row.energy_mj + mj for row, mj in zip(radio, processors.energies_mj, strict=True)]
    total_mj = means_by_mote(radio, totals_mj)
    return replace(
        figures,
        mean_total_mj=_mean(totals_mj),
        busiest_total_mj=_mean([total_mj[mote] for mote in _busiest(total_mj)]),
        busiest_radio_part_mj=_mean([radio_mj[mote] for mote in _busiest(total_mj)]),
        counted_motes=processors.counted_motes,
    )


def _busiest(means_mj: dict[int, float]) -> list[int]:
    return sorted(means_mj, key=lambda mote: -means_mj[mote])[: math.ceil(len(means_mj) / 100)]


def _mean(values: Sequence[float]) -> float:
    return fmean(values) if values else math.nan


def _percentile(ordered: Sequence[float], percent: int) -> float:
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan
