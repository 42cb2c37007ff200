"""Whether a returned reading is one that was offered, with its source, payload and time."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from frostline.audit.clocks import Jumps
from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.record import LedgerRow
from frostline.drone.decode import Recovered
from frostline.formats.survey import HOUR_S

TIME_GOOD_TO_HOURS = 1 / 60


class ValueCheck:
    """Holds returned readings to the ledger. It remembers those that passed, as decodes repeat them."""

    def __init__(self, history: History) -> None:
        self._clocks = history.clocks
        self._lag_hours = history.record.lag_hours
        self._by_id = {row.reading: row for row in history.record.ledger if row.reading}
        # A mote may have kept a reading although its reply never came.
        self._without_id: dict[tuple[int, bytes], list[LedgerRow]] = defaultdict(list)
        for row in history.record.ledger:
            if not row.reading:
                self._without_id[row.mote, row.payload].append(row)
        self._sound: set[tuple[object, ...]] = set()

    def check(self, finding: Finding, label: str, readings: Sequence[Recovered]) -> None:
        finding.count("values", len(readings))
        unseen = [found for found in readings if found[:4] not in self._sound]
        flaws = {found: flaw for found in unseen if (flaw := self._flaw(found))}
        self._sound.update(found[:4] for found in unseen if found not in flaws)
        finding.breach(f"{label}: a wrong value", [f"{found.reading} {flaws[found]}" for found in flaws])
        times = Counter(found.reading for found in readings)
        finding.breach(f"{label}: returned twice", [one for one in times if times[one] > 1])

    def _flaw(self, found: Recovered) -> str:
        known = self._by_id.get(found.reading)
        rows = [known] if known else self._without_id.get((found.mote, found.payload), [])
        if not rows:
            return "was never offered"
        if (rows[0].mote, rows[0].payload) != (found.mote, found.payload):
            return "has another source or payload than was offered"
        at = found.at_s / HOUR_S
        if any(self._is_in_time(row, found) for row in rows):
            return ""
        row = min(rows, key=lambda row: abs(row.at - at))
        back, forward = self._error(row, found)
        clock = f"clock may have gone {back:.3f} back and {forward:.3f} forward since it was set"
        return f"is dated {at:.3f}, but was offered at {row.at:.3f} to a mote whose {clock}"

    def _error(self, row: LedgerRow, found: Recovered) -> Jumps:
        if found.is_corrected:
            return self._clocks.error_once_corrected(row.mote, row.at)
        return self._clocks.error(row.mote, row.at, found.is_in_doubt)

    def _is_in_time(self, row: LedgerRow, found: Recovered) -> bool:
        at = found.at_s / HOUR_S
        slack = TIME_GOOD_TO_HOURS + self._lag_hours
        if abs(at - row.at) <= slack:
            return True
        back, forward = self._error(row, found)
        return -back - slack <= at - row.at <= forward + slack
