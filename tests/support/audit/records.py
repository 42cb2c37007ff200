"""Records of runs, written by hand: a strip of motes with a quorum of 25."""

import math
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.p7_liveness import Liveness
from frostline.audit.record import FaultRow, FlightRow, LedgerRow, Record
from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL

MOTES, K, HOURS = 60, 20, 24
SURVEY = Survey("by hand", MOTES, K + 1, DEFAULT_PROTOCOL, b"key")


def strip(motes: int, hours: int, ledger: list[LedgerRow]) -> Record:
    """Each mote hears two on either side."""
    links = {(one, other): 0.9 for one in range(motes) for other in range(motes) if 0 < abs(one - other) <= 2}
    positions_m = np.array([(50.0 * mote, 0) for mote in range(motes)])
    return Record(Path(), replace(SURVEY, deployed=motes), hours, 0, positions_m, links, [], ledger, [], [])


def record(seal: Callable[[float], float], *faults: FaultRow, per_hour: int = K, **changes: object) -> Record:
    """Motes 0 to 9 are the sources. `seal` gives the hour at which a reading of a given hour seals."""
    times = [(place + 0.5) / per_hour for place in range(HOURS * per_hour)]
    ledger = [
        LedgerRow(at, n % 10, b"", "accepted", str(n), seal(at), math.inf) for n, at in enumerate(times)
    ]
    return replace(strip(MOTES, HOURS, ledger), **{"faults": list(faults)} | changes)


def fault(kind: str, last: int, at: float = 0, until: float = math.inf, loss: float = 0) -> FaultRow:
    return FaultRow(kind, at, until, 0, loss, list(range(MOTES - last, MOTES)))


def roll_call(at: float, answered: int) -> FlightRow:
    return FlightRow(0, at, True, dict.fromkeys(range(answered), True))


def judge(run: Record, promise: type[Checker] = Liveness) -> Finding:
    checker = promise(History(run), jobs=1)
    checker.conclude()
    return checker.finding
