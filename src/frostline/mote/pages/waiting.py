"""What a leader knows of the readings that wait at their sources, and how it makes rounds follow them.

A reading that travels to the leader and is left out of the page wastes the frames of the busiest relays. So
the leader gives each reading a *chance* of being sent, such that about one page travels however much waits.
While a backlog waits, the mesh *drains* it: each round starts as the last one ends, for as long as the
relays can pay for large pages. journal/draining-a-backlog.md has the measurements.

A *fresh* reading can still seal in 90 minutes, and any other is *old*. The *forecast* is what a round tells
the next of the mesh's load and weather.
"""

from typing import Final

from frostline.formats.limits import HOUR_S
from frostline.formats.waves import ARRIVED, CERTAIN, FRESH, OLD, Forecast
from frostline.mote.pages.context import Context
from frostline.mote.pages.stakes import FRESH_S, LATE_TIMES

_ROUND_MIN_S: Final = 5 * 60  # however small the mesh, since each round costs every mote about 20 frames
_LAST_SHARE: Final = 16  # of a page. Fewer readings are left to the round that follows a drain


class Waiting:
    """The numbers of fresh and of old readings that a round's `sums` show, less those that its page takes.

    If the flood said that nothing could seal, sources have held back what other motes have stored already.
    Those readings wait too if the round can seal after all (`is_healed`). Their ages are not reported, so
    they are taken to be the newest that the survey's rate allows.
    """

    def __init__(self, mote: Context, sums: list[int], is_healed: bool) -> None:
        self._mote = mote
        self.fresh, self.old = sums[FRESH], sums[OLD]
        if is_healed:
            stored, usual = sums[OLD] + sums[ARRIVED], mote.config.readings_per_hour * FRESH_S // HOUR_S
            young = min(stored, max(usual - self.fresh, 0))
            self.fresh += young
            self.old = stored - young + (LATE_TIMES - 1) * min(stored - young, usual)
        self._fresh_offered = self.fresh

    def note_page(self, fresh: int, old: int = 0) -> None:
        """Take off the readings of the round's page. Any beyond the fresh ones that wait are old."""
        self.old = max(self.old - old - max(fresh - self.fresh, 0), 0)
        self.fresh = max(self.fresh - fresh, 0)

    def admit(self, forecast: Forecast, room: int, coming: int) -> None:
        """Set the chances in `forecast` so that a little over `room` readings are sent, the fresh ones first.

        `coming` more fresh readings are expected by then.
        """
        fresh = self.fresh + coming
        left = max(12 * room - 10 * fresh, 10 * (room - self._fresh_offered), 0)
        forecast.fresh = min(1 + CERTAIN * 13 * room // (10 * fresh + 10), CERTAIN)
        forecast.old = min(1 + CERTAIN * left // (10 * self.old + 10), CERTAIN)

    def is_backlog(self, last: Forecast, page: int, affords: int) -> bool:
        """Whether enough readings wait for the next round to follow this one at once.

        A `page` has so many readings, and relays had the frames for `affords`. A round costs them the same
        calls however small its page is, so small pages are not hurried.
        """
        if last.is_draining:
            return self.fresh + self.old > page // _LAST_SHARE and 2 * affords >= page
        # A page of fresh readings can wait, as when all loggers have read at once.
        return max(self.fresh - page, 0) + self.old > page // 2 and 3 * affords >= 2 * page

    def next_round_s(self, took_s: int, gathered_s: int) -> int:
        """The seconds from this round's start to its end, or 0 if a hurried round would come as soon.

        The round `took_s` to fix its page, of which its last flood took `gathered_s`. The page will take
        about as long to spread, and the next flood may begin while the last votes are on their way.
        """
        mote = self._mote
        round_s = max(gathered_s + 2 * max(gathered_s, mote.crossing_s) // 3, _ROUND_MIN_S)
        return (took_s - gathered_s + round_s) * (round_s < mote.period_s - mote.sooner_s)
