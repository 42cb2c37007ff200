"""Checking the order in which a source erases its own readings (promise 3).

Sealed readings must go first. Then go the *held* ones, which a quorum has stored unsealed, the oldest first.
Last go those that a drone has merely *fetched*.

A flight shows which readings are gone, but not when they went. So a breach is a reading that is gone, while
others remain that should have gone before it at any time when it can have been erased. Flash is erased in
large segments, so two segments' worth of those others may remain.
"""

from collections.abc import Iterator, Mapping

from frostline.audit.record import LedgerRow
from frostline.formats.survey import Survey
from frostline.mote.store.chip import SEGMENTS

_SEGMENTS_ALLOWED = 2  # the newest, which is still being written, and one that has readings of both kinds
_ENTRY_BYTES_MIN = 16  # besides a reading's payload


def out_of_order(
    survey: Survey, kept: list[LedgerRow], gone_after: Mapping[LedgerRow, float], at: float
) -> Iterator[str]:
    """Yield a sentence for each breach of the order by one source, as a flight at hour `at` sees it.

    `kept` are the readings that the source still has. `gone_after` maps each erased reading to an hour at
    which the source still had it.
    """
    allowed_bytes = _SEGMENTS_ALLOWED * survey.flash_bytes // SEGMENTS
    unsealed = [row for row in gone_after if row.sealed_at > at]
    for row in sorted(unsealed, key=lambda one: (gone_after[one], one.at))[-1:] + unsealed[-1:]:
        after, is_held = gone_after[row], row.held_at <= at
        sooner = {
            "sealed": [one for one in kept if one.sealed_at < after],
            "held": [one for one in kept if one.held_at < after and (one.at < row.at or not is_held)],
        }
        for kind, rows in sooner.items():
            if sum(_ENTRY_BYTES_MIN + len(one.payload.rstrip(b"\0")) for one in rows) > allowed_bytes:
                yield f"mote {row.mote} erased {row.reading}, and kept {len(rows):,} {kind} ones before it"
