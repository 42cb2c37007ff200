"""Checking that 99% of a landslide's backlog seals within two hours of the roll call (promise 7).

That deadline covers the readings whose shares nearly all of the new roster can have stored and kept, since
those need only a new vote. The other readings have the longer deadline of any backlog.
"""

import math
from collections import Counter
from functools import cache
from itertools import pairwise

import numpy as np

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.necks import Neck
from frostline.audit.promises.p3_held import voters_needed
from frostline.audit.record import DATA_LOSSES, LedgerRow, Mask
from frostline.mote.round_table import round_of
from frostline.mote.sizes import shape_of

_HOURS = 2
_PERCENT = 99
_STORED_WITHIN_HOURS = 1.5
_AWAY_SHARE = 6  # of a quorum
_ROUNDS_MAX = (300, 1_024), (3_000, 256)  # the most motes, and the most usual rounds that the wait may span


def check_roll_calls(history: History, finding: Finding, necks: list[Neck]) -> str:
    """Add a breach to `finding` for each late backlog. Return a summary, or "" if none was owed."""
    for old, new in pairwise(history.rosters.versions):
        if 3 * (old.members & ~new.members).sum() <= 2 * history.record.survey.quorum:
            continue  # so readings did not have to wait for it
        due = new.at + _HOURS + history.record.lag_hours
        owed = _owed(history, new.at, new.members, necks)
        late = [row for row in owed if row.sealed_at > due]
        if owed:
            finding.count("owed_after_roll_calls", len(owed))
            finding.count("sealed_after_roll_calls", len(owed) - len(late))
        if 100 * len(late) > (100 - _PERCENT) * len(owed):
            finding.breach(
                f"only {len(owed) - len(late):,} of {len(owed):,} sealed within two hours of the roll call",
                [f"mote {row.mote}'s reading of hour {row.at:.3f}, due by {due:.3f}" for row in late],
            )
    if not (count := finding.figures.get("owed_after_roll_calls")):
        return ""
    return (
        f"{finding.figures['sealed_after_roll_calls'] / count:.2%} of {count:,} within 2 hours of a roll call"
    )


def _owed(history: History, called: float, members: Mask, necks: list[Neck]) -> list[LedgerRow]:
    record, survey, due = history.record, history.record.survey, called + _HOURS
    afterwards = history.intervals(called, due)
    waiting = [
        row
        for row in record.ledger
        if row.outcome == "accepted"
        and due - survey.window_hours <= row.at <= called < row.sealed_at
        and history.stays(history.settled, row.mote, called, due)
        and not history.may_have_lost(row.mote, row.at, due)
    ]
    if (
        not waiting
        or due > record.hours
        or _AWAY_SHARE * max(history.may_be_silent[afterwards]) > survey.quorum
    ):
        return []
    lost_at = np.full(survey.motes, -math.inf)
    for fault in record.faults:
        if fault.kind in DATA_LOSSES and fault.at <= due:
            lost_at[fault.motes] = np.maximum(lost_at[fault.motes], fault.end)

    @cache
    def present(first: int, stop: int) -> Mask:
        return np.asarray(history.settled[first:stop].all(axis=0) & history.settled[afterwards].all(axis=0))

    def is_on_nearly_all(row: LedgerRow) -> bool:
        stored = history.intervals(row.at, row.at + _STORED_WITHIN_HOURS)
        having = members & present(stored.start, stored.stop) & (lost_at < row.at)
        is_held = having[row.mote] and having.sum() > voters_needed(survey)
        return bool(is_held and _AWAY_SHARE * (members & ~having).sum() <= survey.quorum)

    owed = list(filter(is_on_nearly_all, waiting))
    return owed if owed and _is_usual_wait(history, min(row.at for row in owed), due, called, necks) else []


def _is_usual_wait(history: History, since: float, due: float, called: float, necks: list[Neck]) -> bool:
    """Whether a backlog is small and ordinary enough for the two-hour deadline to apply.

    It must have waited few enough rounds, with no hour of overload and no bottleneck at its capacity.
    """
    survey = history.record.survey
    config = survey.config_of(0)
    rounds = (called - since) * 3_600 / round_of(survey.protocol).period_s(config, shape_of(config))
    load = Counter(int(row.at) for row in history.record.ledger if since - 1 < row.at <= due)
    return (
        survey.stripes == 1
        and any(survey.deployed <= motes and rounds <= most for motes, most in _ROUNDS_MAX)
        and max(load.values()) <= survey.readings_per_hour
        and not any(since - 1 < neck.hour < due for neck in necks)
    )
