"""What a mote must tell, and has heard, of pages that may be *held*: stored by a quorum, but not sealed.

The far side of a partition may hold a page of which the motes on the drone's route know nothing. So a mote
that stores such a page says so in every round (pages/hearsay.py), until a page that carried this news has
sealed, or the drone has fetched the mote's shares. Motes that hear the news note when, and tell the drone.

Both facts are in one *register* on the flash. Each `note` method may raise `OSError`.
"""

from contextlib import suppress

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store.registers import HELD_NEWS, Registers


class HeldNews:
    def __init__(self, saved: Registers) -> None:
        self.must_tell = False
        self.heard_s = 0  # in monotonic time, or 0 for never
        self.stored = 0  # how many pages that may be held this boot has stored
        self._saved = saved
        with suppress(Malformed):
            self.heard_s, must_tell = divmod(sum(unpack_integers(saved.get(HELD_NEWS))), 2)
            self.must_tell = bool(must_tell)

    def _save(self, must_tell: bool, heard_s: int) -> None:
        if (must_tell, heard_s) != (self.must_tell, self.heard_s):
            self._saved.put(HELD_NEWS, pack_integers([2 * heard_s + must_tell]))
            self.must_tell, self.heard_s = must_tell, heard_s

    def note_stored(self) -> None:
        """Call this before a share of a page that may be held is written."""
        self.stored += 1
        self._save(True, self.heard_s)

    def note_told(self, stored: int) -> None:
        """Note that the news has been passed on, as it stood when the mote had `stored` so many pages."""
        if stored == self.stored:
            self._save(False, self.heard_s)

    def note_heard(self, now_s: int) -> None:
        self._save(self.must_tell, now_s)
