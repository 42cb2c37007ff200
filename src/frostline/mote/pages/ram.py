"""Keeps all that a mote's rounds hold within their part of its RAM, and says what may come in.

A long message comes in only when room has been made for the whole of it. Otherwise its sender is told to
wait (courier.py). These make way, the least valuable first:

1. What nobody waits for: fragments whose sender is silent, and pages that no longer move.
2. Readings on their way up, which their sources send again.
3. An earlier page that is decided.

So a page that is still spreading is never dropped for a later one, which waits for it.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.limits import FRAME_BYTES
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.context import ARRIVING_BYTES_MIN, HELD_BYTES_MAX
from frostline.mote.pages.courier import Courier

# Always kept free, for short messages and for a piece that the mote has sent without room.
_SHORT_BYTES: Final = ARRIVING_BYTES_MIN // 2


class Ram:
    """Makes room for what arrives.

    `branches` is the mote's own list, with the newest round last, and `drop` takes some of them out of it.
    """

    def __init__(
        self,
        courier: Courier,
        branches: list[Branch],
        held_bytes: Callable[[], int],
        drop: Callable[[list[Branch]], None],
    ) -> None:
        self._courier = courier
        self._branches = branches
        self._held_bytes = held_bytes
        self._drop = drop
        courier.admit = self.admit

    def train_room(self, sender: int, frames: int) -> int:
        """How many to take of so many `frames` that `sender` has announced: all of them, or none."""
        return frames * self.admit(frames - self._courier.arrivals.awaited_from(sender))

    def admit(self, frames: int) -> bool:
        """Make room for so many more `frames`, and return whether there is. If not, no reading is dropped."""
        if frames * FRAME_BYTES <= _SHORT_BYTES:
            return True
        wanted = frames * FRAME_BYTES + _SHORT_BYTES - ARRIVING_BYTES_MIN
        if not self.excess_bytes(wanted):
            return True
        self._release_idle(wanted)
        # Keys save the frames of whole readings. So they go only if no other round's page will free its RAM.
        is_alone = not any(one.page and one.page.held_bytes for one in self._branches[:-1])
        yielding = 0
        for branch in self._branches:
            is_decided = branch is not self._branches[-1] and branch.is_over()
            yielding += branch.held_bytes() if is_decided else branch.yielding_bytes(is_alone)
        if self.excess_bytes(wanted) > yielding:
            return False
        self._release_valued(wanted)
        self._release_keys(wanted)
        return not self.excess_bytes(wanted)

    def free_bytes(self, wanted: int) -> int:
        """The RAM for the mote's own messages, once readings have made way for `wanted` bytes."""
        if wanted and self.excess_bytes(wanted):
            self._release_lapsed(wanted)
            self.release_readings(wanted)
        return HELD_BYTES_MAX - ARRIVING_BYTES_MIN - self._held_bytes()

    def excess_bytes(self, wanted: int = 0) -> int:
        return max(self._held_bytes() + wanted + ARRIVING_BYTES_MIN - HELD_BYTES_MAX, 0)

    def make_room(self) -> None:
        """Free RAM after it has grown, as it may by short messages and by the mote's own."""
        self._courier.has_grown = False
        if not self.excess_bytes():
            return
        self._release_idle(0)
        self._release_valued(0)
        wanted = _SHORT_BYTES - ARRIVING_BYTES_MIN
        while self.excess_bytes(wanted) and self._courier.release():
            pass
        self._release_keys(wanted)
        while self._branches and self.excess_bytes(wanted):
            self._drop(self._branches[:1])

    def release_readings(self, wanted: int) -> None:
        for branch in self._branches:
            branch.release_lifted(self.excess_bytes(wanted))
        for branch in reversed(self._branches):
            branch.release_cargo(self.excess_bytes(wanted))

    def _release_lapsed(self, wanted: int) -> None:
        while self.excess_bytes(wanted) and self._courier.arrivals.release_lapsed():
            pass

    def _release_idle(self, wanted: int) -> None:
        self._release_lapsed(wanted)
        for branch in self._branches if self.excess_bytes(wanted) else []:
            branch.release_spare()
        for branch in self._branches[:-1]:
            is_stalled = not branch.is_busy and branch.page is not None and branch.page.held_bytes > 0
            if (is_stalled or (branch.is_over() and branch.owes_gateway())) and self.excess_bytes(wanted):
                self._drop([branch])

    def _release_valued(self, wanted: int) -> None:
        self.release_readings(wanted)
        for branch in self._branches[:-1]:
            if branch.is_over() and self.excess_bytes(wanted):
                self._drop([branch])

    def _release_keys(self, wanted: int) -> None:
        for branch in self._branches:
            branch.release_keys(self.excess_bytes(wanted))
