"""Seal times of a merged run, by what befell the basin in the hour after each reading was offered.

    python -m benchmarks.outages RUN

Readings are sorted by a fixed hour and not by their own wait, or the slow ones would sort themselves. Those
of the run's last 90 minutes are left out, and so are unsealed ones whose source lost its flash, died or was
left on an island.
"""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path

from frostline.audit.history import History
from frostline.audit.record import LedgerRow, read_record

_AFTER_HOURS = 1.0
_LAST_HOURS = 1.5


def main(run: Path) -> None:
    history = History(read_record(run))
    record, outages = history.record, json.loads((run / "run.json").read_text())["outages"]

    def lot_of(row: LedgerRow) -> str:
        until = row.at + _AFTER_HOURS
        if 3 * max(history.silent[history.intervals(row.at, until)]) > 2 * record.survey.quorum:
            return "too many silent to seal"
        if any(one["at"] <= until and row.at <= (one["until"] or one["at"]) for one in outages):
            return "a host failed or was away"
        return (
            "no failure"
            if history.roster[history.interval_at(row.at)].all()
            else "no failure, after a roll call"
        )

    waits_minutes = defaultdict(list)
    for row in record.ledger:
        is_lost = history.may_have_lost(row.mote, row.at, record.hours) or not history.joined[-1, row.mote]
        is_counted = row.outcome == "accepted" and row.at <= record.hours - _LAST_HOURS
        if is_counted and (row.sealed_at < math.inf or not is_lost):
            waits_minutes[lot_of(row)].append(60 * (row.sealed_at - row.at))
    print("| in the hour after the offer | readings | unsealed | median, min | p99 | worst |")
    print("| --- | --- | --- | --- | --- | --- |")
    for lot, waits in waits_minutes.items():
        waits.sort()
        ranks = (waits[math.ceil(len(waits) * percent / 100) - 1] for percent in (50, 99, 100))
        cells = lot, f"{len(waits):,}", str(waits.count(math.inf)), *(f"{wait:.1f}" for wait in ranks)
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
