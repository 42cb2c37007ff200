"""Lets a source ask the leaders of later rounds to seal pages that were stored but not sealed.

A page is *held* if a quorum stored it while nothing could seal. The source's request is a *claim*. The leader
answers it with a *list* of such pages, on which all motes vote again (journal/late-seal.md). A *wave* is one
flood from the round's leader, which builds a tree. A *stripe* is one of the groups into which a very large
survey's motes are divided.
"""

from typing import Final

from frostline.formats.late import LISTED_MAX
from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Wave
from frostline.mote.pages.context import Context
from frostline.mote.pages.page import stripe_of_page

_PASSES_MAX: Final = 3  # since each leader lacks a few pages, and some outcomes are lost
_UNSERVED_MAX: Final = 6  # rounds with a claim and no list decided, after which the source gives up
_REST_S: Final = 6 * HOUR_S  # after giving up. It doubles each time, until the roster changes
_HIGHEST: Final = b"\xff"  # above every key


class Claims:
    """Chooses which held pages one source asks to have sealed, under one roster. No seal's safety depends on
    it.

    A *pass* goes through the source's held pages from the newest, a list at a time, and through the stripes
    in turn. After the last pass the source stops asking, and sends the readings that it still has in new
    pages.
    """

    def __init__(self, mote: Context, roster_version: int) -> None:
        self.roster_version = roster_version
        self.next_key = b""  # of the page that it claims next, if there is one
        self._mote = mote
        self._below = _HIGHEST  # this pass has had the pages from this key up listed
        self._passes = 0
        self._round = b""  # of the last claim
        self._unserved = 0  # rounds with a claim, since any list was decided
        self._missed = 0  # rounds with a claim, since a list that began at or above it was decided
        self._rest_s = _REST_S
        self._rests_until_s = 0

    def _key_of(self, name: bytes) -> bytes:
        """The key by which a page is sorted. A pass takes pages in descending order of their keys."""
        stripes = self._mote.config.stripes
        return bytes((stripes - stripe_of_page(name, stripes),)) + name

    def renew(self, wave: Wave) -> bytes:
        """The claim that this source makes in `wave`, or b"" if it has none. May raise `OSError`."""
        roster, members = self._mote.roster, wave.forecast.reach
        if roster.version == wave.roster_version:  # a member that is absent lacks every page
            members = max(members, min(roster.stripe_sizes))
        self.next_key = self._find_next(members)
        is_its_turn = self.next_key[:1] == self._key_of(wave.name)[:1]
        if is_its_turn and wave.name != self._round:
            self._round, self._unserved, self._missed = wave.name, self._unserved + 1, self._missed + 1
        if self._passes >= _PASSES_MAX or self._unserved > _UNSERVED_MAX:
            self._rests_until_s, self._rest_s = self._mote.now_s() + self._rest_s, 2 * self._rest_s
            self.next_key = self._find_next(0)
        # A source that has missed an outcome comes after the others, or each list would be repeated for one.
        priority = 2 * (_PASSES_MAX - self._passes) - 1 - (self._missed > 1)
        return bytes((priority,)) + self.next_key[1:] if is_its_turn and self.next_key else b""

    def _find_next(self, members: int) -> bytes:
        """The key of the next held page to claim, or b"" if there is none.

        A page is left out if too few motes hold it to seal among so many `members`, as after a partition.
        """
        mote, highest, highest_below = self._mote, b"", b""
        for name, fits in mote.source.open_receipts() if mote.now_s() >= self._rests_until_s else ():
            if fits >= members:
                key = self._key_of(name)
                highest = max(highest, key)
                highest_below = max(highest_below, key) if key < self._below else highest_below
        if not highest:
            self._below, self._passes, self._unserved, self._missed = _HIGHEST, 0, 0, 0
        elif not highest_below:
            self._below, self._passes = _HIGHEST, self._passes + 1
        return highest_below or highest

    def note_decided(self, names: list[bytes]) -> None:
        """Move the pass on, since a round has decided on the list of these pages.

        A list that is not full has reached the oldest page of its stripe.
        """
        first, last = self._key_of(names[0]), self._key_of(names[-1])
        self._unserved = 0
        if first[:1] == self.next_key[:1] and first >= self.next_key:
            self._below, self._missed = min(self._below, last if len(names) == LISTED_MAX else last[:1]), 0
