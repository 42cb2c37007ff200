"""Brings a page to the motes that are cut off from it, by a flood that leaves the rest of the tree standing.

A link may fail where the way round it is longer than a search reaches (search.py). The motes below it cannot
tell that from a slow round, but the leader sees its votes stop. It then sends a *mending* flood, once. A mote
that has been served only passes that on. One that is still waiting takes its caller as its parent, and asks
it for its share as a latecomer would. So a part that is cut off is served from all its borders, each time by
the nearest relay that has the page (journal/finishing-a-page.md).

The mending flood is the round's own, with one of the two values below as its `is_closed`.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.waves import Wave, parse_wave
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import Courier
from frostline.mote.pages.flood import Flood

SERVED: Final = 2  # the caller has kept its place in the tree
MOVED: Final = 3
_SEARCHED_MOTES: Final = 100  # about so many hear a search, so a smaller mesh has no longer way round
_STALLED_S: Final = 90  # with next to no new votes, times the weather's slowness
_JOINING_S: Final = 8  # after a call, by when a new child has reported
_NEWS_SHARE: Final = 40  # of a quorum. Fewer new votes are stragglers'


class Mending:
    """One mote's part in the mending flood of one tree. `pack_wave` packs the round's flood."""

    def __init__(
        self, mote: Context, courier: Courier, pack_wave: Callable[[bool], bytes], on_done: Callable[[], None]
    ) -> None:
        self.flood: Flood | None = None  # once the mote has had it
        self.until_s = 0  # for which the mote waits for what it brings: votes, or else new children
        self.gathers_until_s = 0  # at most. A mote that has moved asks for all its subtree's shares at once
        self._mote = mote
        self._courier = courier
        self._pack_wave = pack_wave
        self._on_done = on_done
        self._kind = SERVED
        self._votes = self._stalls_s = 0

    def note_votes(self, votes: int, motes: int) -> None:
        """Start the flood if the leader's count of `votes` has stalled, in a tree of so many `motes`."""
        mote, ways, now_s = self._mote, self._courier.ways, self._mote.now_s()
        times = ways.slowness + ways.are_all_lossy() + 2 * mote.is_busy  # where a page waits for the last
        wait_s = _STALLED_S * times + self._courier.slack_s()
        if not self._stalls_s:  # the page has yet to cross the mesh
            self._stalls_s = now_s + mote.crossing_s + wait_s
        if votes > self._votes + mote.config.quorum // _NEWS_SHARE:
            self._votes, self._stalls_s = votes, max(self._stalls_s, now_s + wait_s)
        if now_s >= self._stalls_s and motes > _SEARCHED_MOTES and not self.flood:
            self.until_s = now_s + mote.crossing_s + wait_s
            self.pass_on(SERVED, [])

    def pass_on(self, kind: int, peers: list[int]) -> None:
        """Call the neighbours, and these `peers` however poor their links seem."""
        self._kind, self.gathers_until_s = (
            kind,
            (self._mote.now_s() + self._mote.crossing_s) * (kind == MOVED),
        )
        self.flood = Flood(self._mote, self._courier, self._pack, self._on_done, self._note_called)
        wave = self._wave()
        wave.repeat += 1  # only so that it calls them as in a second flood, since most have dozed off
        self.flood.start(wave, peers, 0)

    def _note_called(self, _: int, note: int) -> None:
        if note >= 0 and self._kind == MOVED:
            self.until_s = self._mote.now_s() + _JOINING_S

    def _wave(self) -> Wave:
        wave = parse_wave(self._pack_wave(False))
        wave.is_closed = self._kind
        return wave

    def _pack(self) -> bytes:
        return self._wave().pack()
