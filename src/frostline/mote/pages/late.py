"""A mote's part in sealing pages that earlier rounds stored at a time when nothing could seal.

Such a page is *held*. The leader of a later round sends a *list* of them, and each mote votes once for all of
them that it has. A source asks for a list with a *claim*. journal/late-seal.md has the numbered rules that
the comments here name, and model/late.pml checks them.
"""

from contextlib import suppress
from typing import Final

from frostline.formats.late import LISTED_MAX, pack_counts, parse_counts, parse_list
from frostline.formats.waves import Outcome, Wave
from frostline.mote.pages.claims import Claims
from frostline.mote.pages.context import Context
from frostline.mote.store.store import NoRoom

_LACKS_ALL: Final = pack_counts([1] * LISTED_MAX)


class LateSeals:
    """Votes on a round's list of earlier pages, and applies the outcome.

    Only the newest list is kept. Asked about any other, the mote says that it lacks every page.
    """

    def __init__(self, mote: Context) -> None:
        self._mote = mote
        self._claims = Claims(mote, 0)
        self._round = b""
        self._list = b""
        self._lacking = _LACKS_ALL
        self._is_settled = False

    def held_bytes(self) -> int:
        return len(self._list) + len(self._lacking) if self._list else 0

    def claim(self, wave: Wave) -> bytes:
        if wave.forecast.can_seal and not wave.is_closed and self._mote.state.works():
            if self._claims.roster_version != wave.roster_version:
                self._claims = Claims(self._mote, wave.roster_version)
            with suppress(OSError):
                return self._claims.renew(wave)
        return b""

    def awaits_a_list(self) -> bool:
        """Whether this mote's readings are in a held page that a list could seal. Meanwhile it does not send
        them again.
        """
        return bool(self._claims.next_key)

    def take_list(self, name: bytes, packed: bytes) -> None:
        """Keep the list of held pages that the leader sent in this round, which is usually empty. May raise
        `Malformed`.
        """
        if name != self._round:
            parse_list(packed)
            self._round, self._list, self._lacking, self._is_settled = name, packed, _LACKS_ALL, False

    def list_of(self, name: bytes) -> bytes:
        return self._list if name == self._round else b""

    def vote(self, name: bytes) -> None:
        """Vote on the pages that round `name` lists: read their shares back, and record the vote on flash.

        The round's own share must just have been stored (rule L1).
        """
        if names := parse_list(self.list_of(name)):
            state, self._lacking = self._mote.state, _LACKS_ALL
            with suppress(OSError, NoRoom):
                has = state.pages.vote_late(name, names, state.now_s)  # L2 and L3
                self._lacking = pack_counts([1 - (has >> at & 1) for at in range(len(names))])

    def lacking_in(self, name: bytes) -> bytes:
        """Which listed pages this mote could not vote for in that round, as packed counts."""
        return self._lacking if name == self._round else _LACKS_ALL

    def settle(self, outcome: Outcome) -> None:
        """Record as sealed those pages of the round's list that the leader's decision (`outcome`) names (rule
        L6).
        """
        mote = self._mote
        if not outcome.has_late or self._is_settled or not (names := parse_list(self.list_of(outcome.name))):
            return
        self._is_settled = True
        if sealed := [name for name, has_sealed in zip(names, parse_counts(outcome.late)) if has_sealed]:
            mote.source.seal_pages(sealed)
            with suppress(OSError):
                mote.state.pages.note_sealed(sealed)
        self._claims.note_decided(names)
