"""Booting: going on with the mesh time that is on flash (mote/round/hints.py), or starting afresh.

The clock may have jumped while the mote was down, and so may the clocks of a whole region. So a recalled time
is *doubted* until it agrees with one that is not, or a round replaces it. Meanwhile no neighbour takes it.

The mote calls its peers of the last tree, and sweeps if one stays silent while the doubt lasts. A tree spans
the mesh, so a region that has jumped has a mote at its rim that sweeps, and the true time spreads from there.
If the whole mesh has rebooted, all stay in doubt until the next round, but nobody sweeps.
"""

from collections.abc import Collection
from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import ticks
from frostline.rivals.rendezvous.contact import Contact
from frostline.rivals.rendezvous.header import LinkHeader
from frostline.rivals.rendezvous.mesh_time import DOUBTED_BITS, TimeHint
from frostline.rivals.rendezvous.searcher import Searcher
from frostline.rivals.rendezvous.timekeeper import CALL_BACK, OTHER_TIME

_HINT_AGE_MAX: Final = ticks(6 * 3_600)  # by then its error may be nearly the longest guard
_PEER_CALLS: Final = 2  # series of them, since after a blackout many calls meet a busy channel
_PEER_CALL_GAP: Final = ticks(75)  # at least, which is enough for one series


class Resumer(Searcher):
    """Takes up a time from flash, and tests it."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._is_first_boot = context.is_first_boot
        self._unheard: list[int] = []  # those of its former peers that it has not heard since the boot
        self._calls_left = _PEER_CALLS

    def time_hint(self) -> TimeHint | None:
        return None if self.time.is_lost else self.time.hint(self._sealed_at)

    def resume_time(self, fields: tuple[int, ...], peers: Collection[int]) -> bool:
        hint = TimeHint._make(fields)
        if not 0 <= self.now - hint.stepped_at <= _HINT_AGE_MAX:
            return False
        self.time.recall(hint)
        self._is_booting = False
        self._sealed_at = hint.stepped_at - hint.sealed_before
        self._unheard = sorted(peers)
        return True

    def _boot(self) -> None:
        self.heard_at = self.now
        if self.time.is_doubted:
            self._searches.resume(self.now, self._sealed_at)
            return
        if self._is_first_boot and 0 <= self.now < TICKS_PER_S:  # the survey begins, and all clocks agree
            self.time.step(self.now, 0.0, 0.0)
            self._has_agreed_start = True
        self._sealed_at = self.now
        self._searches.boot(self.now, self.time.is_lost)

    @property
    def _misses_peers(self) -> bool:
        return self.time.is_doubted and not self.time.is_lost and bool(self._unheard)

    @property
    def _needs_sweep(self) -> bool:
        return super()._needs_sweep or self._misses_peers

    def _search(self) -> Steps:
        if not self._misses_peers or not self._calls_left:
            yield from super()._search()
            return
        self._calls_left -= 1
        self._searches.next_at = self.now + _PEER_CALL_GAP + self._rng.randrange(_PEER_CALL_GAP)
        for peer in map(self._contact, self._unheard):
            peer.failures = 0
            self._call_later(peer, self._rng.randrange(CALL_BACK))

    def note_header(self, peer: Contact, header: LinkHeader) -> None:
        super().note_header(peer, header)
        if not self.time.is_doubted:
            return
        self._unheard = [mote for mote in self._unheard if mote != peer.mote]
        if header.error_bits < DOUBTED_BITS and abs(peer.offset) < OTHER_TIME:
            self.time.is_doubted = False
