"""What the monitor demands of held readings and late seals, from the shares and records on every flash.

A reading is *held* once a quorum of other motes have stored it while nothing can seal. It seals *late* when
those motes vote on its page again in a later round.

A *batch* is a group of a page's readings that are coded together.
"""

import random
from collections.abc import Iterator, Sequence

from frostline.audit.adversary import blind_set
from frostline.audit.monitor.holdings import SEAL_HEARD_HOURS, Holdings, StoredBatch
from frostline.audit.promises.p3_held import decoders_owed, voters_needed
from frostline.audit.record import LedgerRow, Record

FEW_VOTERS = "promise 3: held on too few other motes"
BLIND_VOTERS = "promise 3: held, yet a quorum or three fifths of its voters could not decode"
HELD_ERASED = "promise 3: a share of a held reading erased within the window"
UNRECORDED = "promise 4: sealed late, and a quorum has no record of a vote for it"


class LateSeals:
    """Checks held readings and late seals.

    `see_held` and `see_seal` yield each breach's kind and its words.
    """

    def __init__(self, record: Record, holdings: Holdings) -> None:
        self._survey = record.survey
        self._record = record
        self._holdings = holdings
        self._blind: dict[StoredBatch, int] = {}  # the largest blind set among the holders, when first held
        self._held: dict[StoredBatch, LedgerRow] = {}  # each with one of its readings

    def see_held(self, row: LedgerRow) -> Iterator[tuple[str, str]]:
        """Check that a reading which has just become held is really stored by enough motes.

        It is enough if one of the reading's batches passes. A mote whose share a fault has only just
        destroyed still counts.
        """
        batches = list(self._holdings.symbols[row.reading])
        counts = {one: (_holders_lately(one, row.held_at) & ~(1 << row.mote)).bit_count() for one in batches}
        enough = [one for one in batches if counts[one] >= voters_needed(self._survey)]
        if not enough:
            yield FEW_VOTERS, f"is on {max(counts.values(), default=0)}"
        elif all(self._blind_to(one) >= decoders_owed(self._survey, counts[one]) for one in enough):
            yield BLIND_VOTERS, f"has {self._blind_to(enough[0])} of {counts[enough[0]]} voters blind to it"
        if len(batches) == 1:
            self._held.setdefault(batches[0], row)

    def see_seal(self, batches: Sequence[StoredBatch], counted: int) -> Iterator[tuple[str, str]]:
        """Check a late seal of these batches: the `counted` motes with no record of a late vote must be under
        a quorum.
        """
        without = min((counted & ~self._holdings.late_voters(one)).bit_count() for one in batches)
        if without >= self._survey.quorum and self._survey.stripes == 1:
            yield UNRECORDED, f"has {without} motes with no late vote record"

    def see_erasure(self, given_up: list[StoredBatch], hour: float) -> Iterator[LedgerRow]:
        """Yield one reading of each batch in `given_up` that was held and is still in the window."""
        rows = (self._held[one] for one in given_up if one in self._held)
        return (row for row in rows if row.at >= hour - self._survey.window_hours)

    def _blind_to(self, stored: StoredBatch) -> int:
        if stored not in self._blind:
            batch, rng = self._holdings.batch(stored), random.Random(0)
            pool = self._record.mask(batch.holders)
            self._blind[stored] = int(blind_set(batch, pool, self._record.positions_m, rng).sum())
        return self._blind[stored]


def _holders_lately(stored: StoredBatch, hour: float) -> int:
    struck = (mote for mote, (hit_at, _) in stored.struck.items() if hour - hit_at <= SEAL_HEARD_HOURS)
    return stored.holders | sum(1 << mote for mote in struck)
