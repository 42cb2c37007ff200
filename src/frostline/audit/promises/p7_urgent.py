"""Promise 7 for urgent readings: in calm weather, one that comes alone seals within minutes.

The others have only the deadlines of every reading, and their longest wait is reported beside these.
"""

import math
import re

from scipy.sparse.csgraph import shortest_path

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.record import LedgerRow
from frostline.formats.reading import is_marked_urgent
from frostline.mote.sizes import room_of

# The most motes, the most hops from the source to 95% of them, and the deadline in minutes.
_DEADLINES = (25, 6, 3), (3_000, 80, 20)
_GOOD_DELIVERY = 0.7  # of each of those hops, both ways
_CALM_HOURS = 1  # before the reading, with no fault, no flight, no other urgent reading and at most k offered
_READINGS_MAX, _READINGS_A_MOTE_MAX = 800, 30  # an hour, which leave the relays frames for another round
_SPARE_HOURS = 12  # of flash beyond the window
_ID = re.compile(r"\d+-[0-9a-f]+-[0-9a-f]{9,}")


def check_urgent(history: History, finding: Finding) -> str:
    """Add any late urgent reading to `finding`. Return a summary, or "" if no reading was urgent."""
    rows = [
        row for row in history.record.ledger if _ID.fullmatch(row.reading) and is_marked_urgent(row.reading)
    ]
    if not rows:
        return ""
    befores = [-math.inf] + [row.at for row in rows[:-1]]
    alone = [row for row, before in zip(rows, befores, strict=True) if row.at > before + _CALM_HOURS]
    owed = [(row, minutes) for row in alone if (minutes := _deadline_minutes(history, row))]
    late = [
        f"mote {row.mote}'s of hour {row.at:.3f} took {_minutes(row):.1f} minutes, and not {minutes}"
        for row, minutes in owed
        if _minutes(row) > minutes + 60 * history.record.lag_hours
    ]
    finding.breach("an urgent reading is late", late)
    waits = sorted(_minutes(row) for row in rows if row.sealed_at < math.inf) or [0.0]
    finding.figures |= {"urgent": len(rows), "urgent_owed": len(owed), "urgent_longest_minutes": waits[-1]}
    margin = f"{len(rows):,} urgent, of which those that sealed took {waits[-1]:.1f} minutes at most"
    return margin + (
        f", and {len(owed) - len(late):,} of {len(owed):,} met their own deadline" if owed else ""
    )


def _minutes(row: LedgerRow) -> float:
    return 60 * (row.sealed_at - row.at)


def _deadline_minutes(history: History, row: LedgerRow) -> int:
    """The minutes within which this urgent reading must seal, or 0 if only the usual deadlines apply."""
    record, interval = history.record, history.interval_at(row.at)
    survey, since = record.survey, row.at - _CALM_HOURS
    good = history.deliveries(interval, history.up[interval]) >= _GOOD_DELIVERY
    hops = sorted(shortest_path(good, unweighted=True, indices=row.mote))[survey.deployed * 19 // 20]
    minutes = next((one[2] for one in _DEADLINES if survey.deployed <= one[0] and hops <= one[1]), 0)
    due = row.at + minutes / 60
    if since < 0 or due > record.hours or history.silent[interval]:
        return 0
    is_calm = not any(fault.at <= due and since <= fault.until for fault in record.faults)
    is_calm &= not any(since <= flight.at <= due for flight in record.flights)
    most = min(survey.readings_per_hour, _READINGS_MAX, _READINGS_A_MOTE_MAX * survey.deployed)
    is_light = sum(since <= one.at < row.at for one in record.ledger) <= most
    has_flash = survey.window_hours + _SPARE_HOURS <= room_of(survey.config_of(0)).longest_window_hours()
    return minutes * (is_calm and is_light and has_flash and survey.quorum <= survey.deployed)
