"""Promise 6 limits the radio's time as well as its frames. One count on flash serves both.

Each frame that is sent pays for some time, and any time beyond that is charged to the frame budget as frames.
"""

from math import ceil
from typing import TYPE_CHECKING, Final

from frostline.formats.cc2420 import TICKS_PER_S

if TYPE_CHECKING:
    from frostline.mote.link.budget import TxBudget

_ON_S_PER_FRAME: Final = 0.040
_CREDIT_MAX_S: Final = 2.0  # that is paid for and unused; it must fit in what 1,500 frames leave of the 72 s


def frames_for(on_ticks: float) -> int:
    return ceil(on_ticks / TICKS_PER_S / _ON_S_PER_FRAME)


class OnTime:
    """Charges the budget for what the radio has done."""

    def __init__(self, budget: "TxBudget") -> None:
        self._budget = budget
        self._credit_s = 0.0
        self._prepaid_s = 0.0

    def prepay(self, on_ticks: int) -> bool:
        """For an order so long that a crash in it must not be forgotten. False if the budget cannot."""
        if self._budget.is_nearly_spent:
            return False
        self._prepaid_s = on_ticks / TICKS_PER_S
        self._credit_s -= self._prepaid_s
        self._settle()
        return True

    def charge(self, frames: int, on_s: float) -> None:
        if frames:
            self._budget.charge(frames)
        if self._prepaid_s and on_s >= self._prepaid_s / 2:
            on_s, self._prepaid_s = max(on_s - self._prepaid_s, 0.0), 0.0
        self._credit_s = credit_s = min(self._credit_s + frames * _ON_S_PER_FRAME - on_s, _CREDIT_MAX_S)
        if credit_s < 0:
            self._settle()

    def charge_unknown(self, frames: int) -> None:
        """For an order that was cut short, and may have spent so many frames or their time."""
        self._budget.charge(min(frames, self._budget.frames_left()))
        self._prepaid_s = 0.0

    def _settle(self) -> None:
        """A debt waits until the budget has room, or it would take the frames that are kept for the drone."""
        while self._credit_s < 0 and self._budget.frames_left():
            self._credit_s += _ON_S_PER_FRAME
            self._budget.charge()
