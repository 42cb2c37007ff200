"""Booting: going on with the mesh time that is on flash (mote/hints.py), or starting afresh."""

from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.hint import TimeHint
from frostline.formats.link_header import LinkHeader
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.orders import FOREVER, ticks
from frostline.mote.link_layers.rendezvous.contact import Contact
from frostline.mote.link_layers.rendezvous.searcher import Searcher
from frostline.mote.link_layers.rendezvous.timekeeper import WIDE_GUARD

_HINT_AGE_MAX: Final = ticks(6 * 3_600)  # by then its error may be nearly the longest guard
_TRIAL: Final = ticks(150)  # in which the query that follows a boot is put to six neighbours


class Resumer(Searcher):
    """A time from flash is *on trial* until a header from any neighbour agrees with it."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._is_first_boot = context.is_first_boot

    def time_hint(self) -> TimeHint | None:
        return None if self.time.is_lost else self.time.hint(self._sealed_at)

    def resume_time(self, hint: TimeHint) -> bool:
        if not 0 <= self.now - hint.stepped_at <= _HINT_AGE_MAX:
            return False
        self.time.recall(hint)
        self._sealed_at = hint.stepped_at - hint.sealed_before
        self._trial_until = self.now + _TRIAL
        return True

    def _boot(self) -> None:
        if self._is_on_trial:
            self._searches.resume(self.now, self._sealed_at)
            return
        if self._is_first_boot and 0 <= self.now < TICKS_PER_S:  # the survey begins, and all clocks agree
            self.time.step(self.now, 0.0, 0.0)
            self._has_agreed_start = True
        self._start_afresh()

    def _start_afresh(self) -> None:
        self._sealed_at = self.now
        self._searches.boot(self.now, self.time.is_lost)

    def note_header(self, peer: Contact, header: LinkHeader) -> None:
        super().note_header(peer, header)
        if self._is_on_trial and (self._is_in_step(peer) or abs(peer.offset) < WIDE_GUARD):
            self._trial_until = FOREVER

    def _fail_trial(self) -> None:
        """A mote that has lost the time meanwhile is searching already, and a round will give it one."""
        self._trial_until = FOREVER
        if not self.time.is_lost and not self._is_in_round:
            self.time.is_lost = True
            self._start_afresh()
