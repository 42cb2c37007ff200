"""Each cause of a wait, on records written by hand: a strip of 120 motes with a quorum of 25."""

import math
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from frostline.audit.history import History
from frostline.audit.necks import binding_necks
from frostline.audit.record import FaultRow, FlightRow, LedgerRow, Record
from frostline.formats.survey import Survey
from frostline.report.pending import Cause, why_pending

MOTES, K, HOURS = 120, 21, 10
OLD = LedgerRow(5, 0, b"", "accepted", "old", math.inf, math.inf)
STRIP = Record(
    path=Path(),
    survey=Survey("by hand", MOTES, K, "guided", b"key"),
    hours=HOURS,
    lag_hours=0,
    positions_m=np.array([(50.0 * mote, 0) for mote in range(MOTES)]),
    links={(one, other): 0.9 for one in range(MOTES) for other in range(MOTES) if 0 < abs(one - other) <= 2},
    faults=[],
    ledger=[OLD],
    radio=[],
    flights=[],
)


def fault(kind: str, motes: range, until: float = math.inf) -> list[FaultRow]:
    return [FaultRow(kind, 5.5, until, 0, 0, list(motes))]


@pytest.mark.parametrize(
    ("cause", "changes"),
    [
        (Cause.DEAD, {"faults": fault("drained", range(1))}),
        (Cause.LOST, {"faults": fault("wipe", range(1), until=6)}),
        (Cause.DOWN, {"faults": fault("freeze", range(1), until=11)}),
        (Cause.SPLIT, {"faults": fault("partition", range(60, MOTES), until=11)}),
        (Cause.CUT_OFF, {"faults": fault("destroy", range(1, 3))}),
        (Cause.TOO_FEW, {"faults": fault("destroy", range(40, MOTES))}),
        (Cause.TOO_FEW, {"faults": fault("destroy", range(60, MOTES))}),  # a roll call needs more than half
        (Cause.SILENT, {"faults": fault("destroy", range(61, MOTES))}),
        (Cause.SILENT, {"faults": fault("destroy", range(100, MOTES))}),
        (Cause.YOUNG, {"ledger": [OLD._replace(at=8.6)]}),
        (Cause.YOUNG, {"ledger": [OLD._replace(at=7.1)], "faults": fault("destroy", range(110, MOTES))}),
        (Cause.NECK, {"ledger": [OLD, *[OLD._replace(at=6, sealed_at=7)] * 1_400]}),
        (
            Cause.BACKLOG,
            {
                "faults": fault("destroy", range(100, MOTES)),
                "flights": [FlightRow(0, 9, True, dict.fromkeys(range(100), True))],
            },
        ),
        (Cause.BURST, {"ledger": [OLD, *[OLD._replace(sealed_at=6)] * K]}),
        (Cause.OVERDUE, {"ledger": [OLD._replace(at=8.4)]}),
    ],
)
def test_a_wait_gets_its_cause(cause: Cause, changes: dict[str, object]) -> None:
    history = History(replace(STRIP, **changes))
    (waiting,) = why_pending(history, binding_necks(history), {"old"})
    assert (waiting.cause, waiting.readings, waiting.recovered) == (cause.value[0], 1, 1)


def test_what_is_settled_or_was_refused_is_not_pending() -> None:
    ledger = [OLD._replace(sealed_at=6), OLD._replace(expired_at=9), OLD._replace(outcome="refused")]
    assert why_pending(History(replace(STRIP, ledger=ledger)), [], ()) == []
