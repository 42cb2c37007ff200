"""Promise 7 for the readings that must seal within minutes, in calm weather.

Those are an urgent reading that comes alone, and the readings of a *surge*, in which a small site logs far
faster than its k. Other urgent readings have only the deadlines of every reading, and their longest wait is
reported beside these.
"""

import math
import re
from bisect import bisect_right
from functools import cache, partial
from itertools import pairwise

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
_SURGE_TIMES_K, _SURGE_READINGS_MAX = 5, 1_200  # an hour, in each sixth of the hour before
_SURGE_ROOM_TIMES = 8  # of the readings of the last window, which the flash can spare room for
_SURGE_DEADLINES = (False, 15, 99), (True, 5, 95)  # whether only of urgent ones, the minutes, and the percent
_ID = re.compile(r"\d+-[0-9a-f]+-[0-9a-f]{9,}")


def check_urgent(history: History, finding: Finding) -> str:
    """Add any late urgent reading to `finding`. Return a summary, or "" if no reading was urgent."""
    rows = list(filter(_is_urgent, history.record.ledger))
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


def check_surges(history: History, finding: Finding) -> str:
    """Add a breach to `finding` if a surge's readings sealed late. Return a summary, or "" with no surge."""
    record, margins = history.record, []
    if record.survey.deployed > _DEADLINES[0][0]:
        return ""
    times, hops = sorted(row.at for row in record.ledger), cache(partial(_hops_to_most, history))
    spare_readings = _spare_hours(history) * record.survey.readings_per_hour
    rows = [
        row
        for row in record.ledger
        if _is_in_a_surge(history, times, row.at, spare_readings)
        and hops(history.interval_at(row.at), row.mote) <= _DEADLINES[0][1]
    ]
    for only_urgent, minutes, percent in _SURGE_DEADLINES:
        kind = "urgent_in_surges" if only_urgent else "in_surges"
        owed = [
            one for one in rows if (_is_urgent(one) or not only_urgent) and _is_calm(history, one, minutes)
        ]
        late = [row for row in owed if _minutes(row) > minutes + 60 * record.lag_hours]
        if owed:
            finding.figures |= {f"owed_{kind}": len(owed), f"sealed_{kind}": len(owed) - len(late)}
            share = f"{1 - len(late) / len(owed):.2%} of {len(owed):,}"
            margins.append(f"{share} {kind.replace('_', ' ')} within {minutes} minutes")
            if 100 * len(late) > (100 - percent) * len(owed):
                cases = [f"mote {row.mote}'s of hour {row.at:.3f} took {_minutes(row):.1f}" for row in late]
                finding.breach(f"only {margins[-1]}", cases)
    return "; ".join(margins)


def _is_in_a_surge(history: History, times: list[float], at: float, spare_readings: int) -> bool:
    """Whether hour `at` is within a surge that the promise covers. `times` has every offer's
    hour, in order.
    """
    survey = history.record.survey
    edges = [bisect_right(times, at - sixths / 6) for sixths in range(7)]
    rates = [6 * (later - earlier) for later, earlier in pairwise(edges)]
    of_the_window = edges[0] - bisect_right(times, at - survey.window_hours)
    is_surging = _SURGE_TIMES_K * survey.readings_per_hour <= min(rates) and max(rates) <= _SURGE_READINGS_MAX
    return is_surging and _SURGE_ROOM_TIMES * of_the_window <= spare_readings


def _is_urgent(row: LedgerRow) -> bool:
    return bool(_ID.fullmatch(row.reading)) and is_marked_urgent(row.reading)


def _minutes(row: LedgerRow) -> float:
    return 60 * (row.sealed_at - row.at)


def _deadline_minutes(history: History, row: LedgerRow) -> int:
    """The minutes within which this urgent reading must seal, or 0 if only the usual deadlines apply."""
    survey, hops = history.record.survey, _hops_to_most(history, history.interval_at(row.at), row.mote)
    minutes = next((one[2] for one in _DEADLINES if survey.deployed <= one[0] and hops <= one[1]), 0)
    most = min(survey.readings_per_hour, _READINGS_MAX, _READINGS_A_MOTE_MAX * survey.deployed)
    is_light = sum(row.at - _CALM_HOURS <= one.at < row.at for one in history.record.ledger) <= most
    return minutes * (_is_calm(history, row, minutes) and is_light and _spare_hours(history) >= _SPARE_HOURS)


def _hops_to_most(history: History, interval: int, source: int) -> float:
    good = history.deliveries(interval, history.up[interval]) >= _GOOD_DELIVERY
    hops = sorted(shortest_path(good, unweighted=True, indices=source))
    return float(hops[history.record.survey.deployed * 19 // 20])


def _is_calm(history: History, row: LedgerRow, minutes: int) -> bool:
    """Whether the mesh was free of silent motes, faults and flights, from an hour before `row` to its
    deadline.
    """
    record, since, due = history.record, row.at - _CALM_HOURS, row.at + minutes / 60
    return (
        since >= 0
        and due <= record.hours
        and record.survey.quorum <= record.survey.deployed
        and not history.silent[history.interval_at(row.at)]
        and not any(fault.at <= due and since <= fault.until for fault in record.faults)
        and not any(since <= flight.at <= due for flight in record.flights)
    )


def _spare_hours(history: History) -> int:
    """How many more hours of shares than the window the motes' flash can hold."""
    survey = history.record.survey
    return room_of(survey.config_of(0)).longest_window_hours() - survey.window_hours
