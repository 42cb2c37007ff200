"""A strip of motes whose readings stay pending, for reports."""

import math

from frostline.audit.record import FaultRow, LedgerRow
from tests.support.audit.records import strip

MOTES, K, HOURS = 120, 21, 10
OLD = LedgerRow(5, 0, b"", "accepted", "old", math.inf, math.inf)
STRIP = strip(MOTES, HOURS, [OLD])


def fault(kind: str, motes: range, until: float = math.inf) -> list[FaultRow]:
    return [FaultRow(kind, 5.5, until, 0, 0, list(motes))]
