"""Keeps all that a mote's rounds hold within their part of its RAM."""

from collections.abc import Callable

from frostline.formats.limits import FRAME_BYTES
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.context import ARRIVING_BYTES_MIN, HELD_BYTES_MAX
from frostline.mote.pages.courier import Courier


class Ram:
    """Says how much may still arrive, and frees RAM when there is too little.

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

    def train_room(self, frames: int) -> int:
        if frames * FRAME_BYTES <= ARRIVING_BYTES_MIN // 2:
            return frames
        return min(frames, (HELD_BYTES_MAX - self._held_bytes()) // FRAME_BYTES)

    def free_bytes(self, wanted: int) -> int:
        if wanted and self.excess_bytes(wanted):
            self.release_readings(wanted)
        return HELD_BYTES_MAX - ARRIVING_BYTES_MIN - self._held_bytes()

    def excess_bytes(self, wanted: int = 0) -> int:
        return max(self._held_bytes() + wanted + ARRIVING_BYTES_MIN - HELD_BYTES_MAX, 0)

    def release_readings(self, wanted: int) -> None:
        for branch in self._branches:
            branch.release_lifted(self.excess_bytes(wanted))
        for branch in reversed(self._branches):
            branch.release_cargo(self.excess_bytes(wanted))

    def make_room(self) -> None:
        """Free RAM until the round is within its limit, dropping the least valuable data first.

        Readings on their way up are dropped before a closed page, since many motes have already paid for the
        page.
        """
        self._courier.has_grown = False
        if self.excess_bytes():
            self._drop([one for one in self._branches[:-1] if one.is_over() and one.owes_gateway()])
            for branch in self._branches:
                branch.release_spare()
            self.release_readings(0)
            self._drop([one for one in self._branches[:-1] if one.is_over() and self.excess_bytes()])
            while self.excess_bytes() and self._courier.release():
                pass
            # The other half of the reserve is for a piece that the mote has sent without room.
            for branch in self._branches:
                branch.release_keys(self.excess_bytes() - ARRIVING_BYTES_MIN // 2)
            while self._branches and self.excess_bytes() > ARRIVING_BYTES_MIN // 2:
                self._drop(self._branches[:1])
