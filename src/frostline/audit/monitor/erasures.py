"""The monitor's check that a mote erases shares only when it needs the room, and erases the oldest first.

The rule covers the shares of sealed readings, and of *held* ones, which a quorum has stored unsealed. The
order is not checked for a share that the mote copied from a neighbour, since the mote cannot know its age.

A *batch* is a group of a page's readings that are coded together.
"""

import math
from collections.abc import Iterator

from frostline.audit.monitor.holdings import SEAL_HEARD_HOURS, Holdings, StoredBatch
from frostline.audit.record import LedgerRow


class Erasures:
    """Checks that motes erase shares only for room, and the oldest first.

    `copies` counts the erased shares whose order was not judged.
    """

    def __init__(self, holdings: Holdings) -> None:
        self.copies = 0
        self._holdings = holdings
        self._sealed: dict[
            StoredBatch, LedgerRow
        ] = {}  # each with one of its readings. They may be only held
        self._held_since: dict[StoredBatch, int] = {}  # the motes that have held it ever since its seal

    def note_seal(self, row: LedgerRow) -> None:
        """Begin to watch the batch of a reading that has just sealed or become held.

        A reading that lies in several batches is skipped, since the monitor cannot tell which of them sealed.
        """
        batches = list(self._holdings.symbols[row.reading])
        if len(batches) == 1 and batches[0] not in self._sealed:
            self._sealed[batches[0]] = row
            self._held_since[batches[0]] = batches[0].holders

    def note_loss(self, mote: int, given_up: list[StoredBatch]) -> None:
        for stored in self._held_since.keys() & given_up:
            self._held_since[stored] &= ~(1 << mote)

    def flaws(self, mote: int, given_up: list[StoredBatch], is_full: bool) -> Iterator[tuple[LedgerRow, str]]:
        """Yield each breach in the mote's erasure of its shares of these batches. Call this before
        `note_loss`.
        """
        held = (one for one, motes in self._held_since.items() if (motes & one.holders) >> mote & 1)
        oldest_at = min((one.stored_at for one in held), default=math.inf)
        for stored in filter(self._sealed.__contains__, given_up):
            row = self._sealed[stored]
            if not is_full:
                yield row, f"was given up by mote {mote}, which had room"
            elif not self._held_since[stored] >> mote & 1:
                self.copies += 1
            elif oldest_at + SEAL_HEARD_HOURS < stored.stored_at:
                yield row, f"was given up by mote {mote}, which kept what it had stored at {oldest_at:.3f}"
