"""Promise 6: flash, frames and the radio's time stay within their budgets, as the testbed metered them.

RAM cannot be seen from outside.
"""

import math

from frostline.audit.promises.base import Checker
from frostline.audit.values import TIME_GOOD_TO_HOURS
from frostline.formats.cc2420 import ON_S_PER_HOUR
from frostline.formats.survey import FRAME_BYTES, FRAMES_PER_HOUR
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.record.events import RadioRow


class Budgets(Checker):
    """Holds each metered hour of each mote to the budgets."""

    promise = "6"
    title = "Fixed budgets"

    def conclude(self) -> None:
        radio = self.record.radio
        finding = self.finding
        if not radio:
            return
        flash_bytes = self.record.survey.flash_bytes
        frames = [max(row.peak_frames, row.tx_frames) for row in radio]
        flash = [row.flash_bytes for row in radio]
        budgets = [
            FRAMES_PER_HOUR * (self._budgets_in(row) if sent > FRAMES_PER_HOUR else 1)
            for row, sent in zip(radio, frames, strict=True)
        ]
        for what, amounts, limits in (
            (f"more than {FRAMES_PER_HOUR:,} frames in 60 minutes", frames, budgets),
            (f"more than {flash_bytes:,} bytes of flash", flash, [flash_bytes] * len(radio)),
            (
                f"more bytes than fit in frames of {FRAME_BYTES}",
                [row.tx_bytes for row in radio],
                [row.tx_frames * FRAME_BYTES for row in radio],
            ),
        ):
            over = [
                f"{amount:,} at mote {row.mote} in hour {row.hour}"
                for row, amount, limit in zip(radio, amounts, limits, strict=True)
                if amount > limit
            ]
            finding.breach(what, over)
        finding.figures.update(most_frames=max(frames), most_flash_bytes=max(flash))
        finding.margin = (
            f"{FRAMES_PER_HOUR - max(frames):+,} frames in the busiest 60 minutes;"
            f" {flash_bytes - max(flash):+,} bytes on the fullest flash"
        )
        if self.record.sleeps:
            self._check_on_time()

    def _check_on_time(self) -> None:
        """Other link layers than the default are only measured."""
        peaks_s = [max(on.peak_on_s, on.tx_s + on.rx_s) for on in self.record.on_times]
        self.finding.figures["most_on_s"] = most_s = max(peaks_s)
        if self.record.survey.link_layer != DEFAULT_SLEEPING:
            self.finding.notes.append(
                f"this link layer has no limit on its time, and took up to {most_s:,.1f} s"
            )
            return
        over = [
            f"{peak_s:.1f} s at mote {row.mote} in hour {row.hour}"
            for row, peak_s in zip(self.record.radio, peaks_s, strict=True)
            if peak_s > ON_S_PER_HOUR and peak_s > ON_S_PER_HOUR * self._budgets_in(row)
        ]
        self.finding.breach(f"the radio was on for more than {ON_S_PER_HOUR} s in 60 minutes", over)
        self.finding.margin += f"; {ON_S_PER_HOUR - most_s:+.1f} s of the radio's time"

    def _budgets_in(self, row: RadioRow) -> int:
        """One for each hour of the mote's own clock, and another after a wipe or rollback, but no reboot.

        Lost blocks count as a rollback. The busiest 60 minutes of a row may have begun in the hour before it.
        """
        start, end = row.hour - 1, row.hour + 1
        losses = self.history.faults_of(row.mote, ["wipe", "rollback"], end)
        losses += [fault for fault in self.history.faults_of(row.mote, ["corrupt"], end) if fault.blocks]
        jumped_hours = self.history.clocks.gained(row.mote, start, end)
        own_hours = math.ceil(1 + max(jumped_hours - TIME_GOOD_TO_HOURS, 0))
        return own_hours + sum(start <= fault.end <= end for fault in losses)
