"""The window that is promised at each time, in a survey whose window has been lengthened.

A longer window brings back nothing that the motes were free to erase. So from the moment when the last mote
has it, the window's start stands still, and the window grows by an hour in each hour until it is full.
"""

from typing import NamedTuple


class Lengthening(NamedTuple):
    """One lengthening of the window: by `at_s`, every mote had `window_s` in place of `before_s`."""

    window_s: int
    at_s: int
    before_s: int
    until_s: int | None = None  # when a mote that counts was found to lack it, if one has been

    def holds_at(self, at_s: float) -> bool:
        return self.until_s is None or at_s <= self.until_s

    @property
    def since_s(self) -> int:
        """The earliest time of sealing for which the longer window is promised."""
        return self.at_s - self.before_s


class Windows(NamedTuple):
    """The history of a survey's window: `first_s`, with which motes are provisioned, and each lengthening."""

    first_s: float
    lengthenings: tuple[Lengthening, ...] = ()

    @property
    def longest_s(self) -> float:
        return max([self.first_s, *(one.window_s for one in self.lengthenings)])

    def at(self, now_s: float) -> float:
        """The window of a flight that takes off at this time."""
        holding = (one for one in self.lengthenings if one.holds_at(now_s))
        return max([self.first_s, *(min(one.window_s, now_s - one.since_s) for one in holding)])

    def after(self, sealed_s: float) -> float:
        """For how long the motes keep what sealed at this time."""
        holding = (one for one in self.lengthenings if one.holds_at(sealed_s + one.window_s))
        return max([self.first_s, *(one.window_s for one in holding if one.since_s <= sealed_s)])
