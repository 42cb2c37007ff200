"""Promise 4 for times: once a visit has found a clock wrong, each reading's time is true or is marked.

The faults tell which visits must have found a clock wrong, so the archive's own word is not needed.
"""

import math
from collections.abc import Iterable, Sequence

from frostline.audit.history import History
from frostline.audit.record import LedgerRow
from frostline.audit.values import TIME_GOOD_TO_HOURS
from frostline.drone.decode import Recovered
from frostline.formats.survey import HOUR_S

_SOUND_DRIFT = 100e-6  # of a crystal that the drone still calls sound


def misdated_in(
    history: History, readings: Iterable[Recovered], take_offs: Sequence[float], rounding: float
) -> list[str]:
    """Describe each reading of an archive that breaks the rule. `take_offs` are the archive's flights."""
    offers = {row.reading: row for row in history.record.ledger if row.reading}
    slack = TIME_GOOD_TO_HOURS + history.record.lag_hours
    flaws = []
    for found in readings:
        row = offers.get(found.reading)
        if row is None or (abs(found.at_s / HOUR_S - row.at) <= slack and not found.between_s):
            continue
        taken = f"{row.reading} was offered at {row.at:.3f}"
        if found.between_s:  # which must hold, whatever brought the doubt
            earliest, latest = (at_s / HOUR_S for at_s in found.between_s)
            if not earliest - slack <= row.at <= latest + slack:
                flaws.append(f"{taken}, outside its bounds of {earliest:.3f} and {latest:.3f}")
            continue
        visit = history.clocks.next_setting(row.mote, row.at)
        if not any(abs(at - visit) <= rounding + history.record.lag_hours for at in take_offs):
            continue  # no visit in this archive has measured the clock since
        is_wrong = abs(found.at_s / HOUR_S - row.at) > slack + _drift_hours(history, row, visit)
        if is_wrong and _must_have_found_it_wrong(history, row, visit):
            flaws.append(f"{taken}, and is dated {found.at_s / HOUR_S:.3f} with no mark")
    return flaws


def _must_have_found_it_wrong(history: History, row: LedgerRow, visit: float) -> bool:
    """Whether the visit at hour `visit` must have noticed that the source's clock was wrong.

    It must if the clock's jumps add up to more than drift can explain. After a loss of flash that sum is
    unknown, and the answer is no.
    """
    if history.may_have_lost(row.mote, -math.inf, visit):
        return False
    back, forward = history.clocks.jumps(row.mote, history.clocks.set_at(row.mote, row.at), visit)
    return abs(forward - back) > 2 * (TIME_GOOD_TO_HOURS + _drift_hours(history, row, visit))


def _drift_hours(history: History, row: LedgerRow, visit: float) -> float:
    return _SOUND_DRIFT * (visit - max(history.clocks.set_at(row.mote, row.at), 0))
