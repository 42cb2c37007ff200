"""Finds a long detour round a link, where the neighbours' lists of links show none that works.

A route request (`Seek`) spreads for a few hops, and each mote notes its cheapest way back. The target answers
along that way, and so shows each mote on it the route to the target.
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.marks import PLACES_MAX
from frostline.formats.waves import Seek
from frostline.mote.pages.ways import Ways, cost_of

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver
    from frostline.mote.time.timers import Timers

_TRAILS_MAX: Final = 8
_TRAIL_KEPT_S: Final = 12 * 60  # for the rest of a turn
_SEEK_EVERY_S: Final = 100  # at most, by one mote. A search is over by then
_CALLED_MAX: Final = 6  # neighbours, over the best links
_CALLED_PERCENT: Final = 45
_FRAMES_MIN: Final = 480  # that a mote must have left, since the way may have to carry a page


class _Trail:
    """The next hop towards a mote."""

    def __init__(self, to: int, via: int, cost: int, at_s: int) -> None:
        self.to = to
        self.via = via
        self.cost = cost
        self.at_s = at_s


class Search:
    def __init__(self, radio: "Transceiver", timers: "Timers", ways: Ways) -> None:
        self._radio = radio
        self._timers = timers
        self._ways = ways
        self._trails: list[_Trail] = []  # the newest last
        self._next_s = 0  # when it may begin another

    def via(self, target: int) -> list[int]:
        """The next hop towards `target` that a recent search has found, as a list of one id or none."""
        since_s = int(self._timers.now_s) - _TRAIL_KEPT_S
        return [one.via for one in self._trails if one.to == target and one.at_s > since_s]

    def may_begin(self, target: int) -> bool:
        """Whether this mote may start a search for `target` now. If so, the search is counted as started.

        Where all links are lossy no way round one is better, but a holder of the page (holders.py) is.
        """
        now_s, is_futile = int(self._timers.now_s), target < PLACES_MAX and self._ways.are_all_lossy()
        if now_s < self._next_s or is_futile or not self._radio.budget.bulk_left():
            return False
        self._next_s = now_s + _SEEK_EVERY_S
        return True

    def note_answer(self, target: int, via: int) -> None:
        """Record that `target` has answered a search through `via`.

        Only the answer's first arrival counts, or an answer that is handed back would leave a loop.
        """
        since_s = int(self._timers.now_s) - _SEEK_EVERY_S // 2
        if not any(one.to == target and one.at_s > since_s for one in self._trails):
            self._note_way(target, via, 0)

    def _note_way(self, target: int, via: int, cost: int) -> None:
        others = [one for one in self._trails if one.to != target]
        self._trails = others[1 - _TRAILS_MAX :] + [_Trail(target, via, cost, int(self._timers.now_s))]

    def take(self, sender: int, seek: Seek) -> bool:
        """Handle a route request: add the last hop's cost to it, and note the way back to its origin.

        Return whether the request is new, so that the mote should answer it or pass it on.
        """
        seek.cost += cost_of(self._ways.percent(sender))
        seek.hops += 1
        since_s = int(self._timers.now_s) - _SEEK_EVERY_S * 3 // 4
        going_on = [one for one in self._trails if one.at_s > since_s]
        for trail in going_on:
            if trail.to == seek.origin:
                if seek.cost < trail.cost:
                    trail.via, trail.cost = sender, seek.cost
                return False
        most = _TRAILS_MAX if seek.wave else _TRAILS_MAX // 2
        can_help = len(going_on) < most and self._radio.budget.bulk_left() > _FRAMES_MIN
        if seek.origin == self._radio.mote or not (can_help or seek.target == self._radio.mote):
            return False
        self._note_way(seek.origin, sender, seek.cost)
        return True

    def callees(self, seek: Seek, sender: int) -> list[int]:
        links = self._ways.own_list()
        ranked = sorted([(mote != seek.target, -percent, mote) for mote, percent in links.items()])
        return [
            mote
            for _, _, mote in ranked
            if mote not in (sender, seek.origin) and links[mote] >= _CALLED_PERCENT
        ][:_CALLED_MAX]
