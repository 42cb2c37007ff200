"""Decides whose rounds a mote follows: a round that reaches few never displaces one that reaches many.

Any mote may flood with the next turn's number, and a mote that is heard but hardly hears will often do so. So
each flood (a *wave*) shows its leader's *backing*: how many motes that leader's last round was seen to reach.
A mote that has had no news of two rounds in a row has none. The smaller the backing, the later is the wave's
precedence, so among rivals the larger part of the mesh wins.

A mote ignores a wave with far less backing than its own, since its own part will hold that turn and call the
smaller part into it. A part that is several turns ahead could never be called in, so it is followed once, for
its turn's number. journal/who-leads.md has the reasons.
"""

from typing import TYPE_CHECKING, Final

if TYPE_CHECKING:
    from frostline.formats.waves import Forecast, Wave
    from frostline.mote.pages.context import Context

LONGEST_CROSSINGS: Final = 5  # for which any mote waits to lead a turn that is due
_LAPSE_S: Final = 30 * 60  # without terms, since short turns overlap
_FAR_TIMES: Final = 4  # so that no storm's change of reach from one turn to the next passes for a partition


class Backing:
    """How many motes this mote has lately been seen to share its rounds with."""

    def __init__(self, mote: "Context") -> None:
        self._mote = mote
        self._reach = 0  # by the last terms that it believed, or 0 if it has heard none in this boot
        self._turns = 0  # that it has joined since
        self._since_s = 0  # when the first of those began

    def note_turn(self) -> None:
        self._since_s = self._since_s if self._turns else self._mote.now_s()
        self._turns += 1

    def note_late_terms(self) -> None:
        """Record that terms have come for an earlier turn than the present one."""
        self._turns = min(self._turns, 1)

    def note_reach(self, reach: int) -> None:
        self._reach, self._turns = reach, 0

    def has_lapsed(self) -> bool:
        """One turn is excused, since it may still be under way, or its leader may have died."""
        return self._turns > 1 and self._mote.now_s() >= self._since_s + _LAPSE_S

    def is_far_over(self, motes: int) -> bool:
        return not self.has_lapsed() and self._reach > _FAR_TIMES * motes

    def is_far_under(self, motes: int) -> bool:
        """Whether the present turn is known to have reached far fewer than so many `motes`."""
        return not self._turns and 0 < _FAR_TIMES * self._reach < motes

    def has_most(self, forecast: "Forecast") -> bool:
        """Whether the present turn, whose terms had this `forecast`, is known to have reached most motes."""
        return not self._turns and self._reach > 0 and not self.handicap_s(forecast)

    def handicap_s(self, forecast: "Forecast") -> int:
        """What this mote adds to its precedence, if it leads with that `forecast`.

        It is the longest wait for each halving that takes all motes down to its backing.
        """
        reach = 1 if self.has_lapsed() else self._all() if forecast.can_seal else max(forecast.reach, 1)
        halvings = 0
        while 2 * reach << halvings <= self._all():
            halvings += 1
        return halvings * self._longest_s()

    def of(self, wave: "Wave") -> int:
        """The backing of the leader of `wave`."""
        return min(wave.forecast.reach, self._all() >> wave.precedence // self._longest_s())

    def _all(self) -> int:
        return self._mote.config.deployed // self._mote.config.stripes

    def _longest_s(self) -> int:
        return LONGEST_CROSSINGS * self._mote.crossing_s
