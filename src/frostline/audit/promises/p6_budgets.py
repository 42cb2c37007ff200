"""Promise 6: flash and frames stay within their budgets, as the testbed metered them. RAM cannot be seen
from outside."""

import math

from frostline.audit.promises.base import Checker
from frostline.audit.values import TIME_GOOD_TO_HOURS
from frostline.formats.survey import FLASH_BYTES, FRAME_BYTES, FRAMES_PER_HOUR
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
        frames = [max(row.peak_frames, row.tx_frames) for row in radio]
        flash = [row.flash_bytes for row in radio]
        budgets = [
            FRAMES_PER_HOUR * (self._budgets_in(row) if sent > FRAMES_PER_HOUR else 1)
            for row, sent in zip(radio, frames, strict=True)
        ]
        for what, amounts, limits in (
            (f"more than {FRAMES_PER_HOUR:,} frames in 60 minutes", frames, budgets),
            (f"more than {FLASH_BYTES:,} bytes of flash", flash, [FLASH_BYTES] * len(radio)),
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
            f" {FLASH_BYTES - max(flash):+,} bytes on the fullest flash"
        )

    def _budgets_in(self, row: RadioRow) -> int:
        """One for each hour of the mote's own clock, and another after a wipe or rollback, but no reboot.

        The busiest 60 minutes of a row may have begun in the hour before it.
        """
        start, end = row.hour - 1, row.hour + 1
        losses = self.history.faults_of(row.mote, ["wipe", "rollback"], end)
        jumped_hours = self.history.clocks.jumps(row.mote, start, end).forward
        own_hours = math.ceil(1 + max(jumped_hours - TIME_GOOD_TO_HOURS, 0))
        return own_hours + sum(start <= fault.until <= end for fault in losses)
