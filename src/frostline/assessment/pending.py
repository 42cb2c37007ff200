"""Why each reading that is pending at the end of a run has not sealed.

The testbed knows things that no mote can, such as who is dead. So a reading gets the first `Cause` that fits
the testbed's record, from those that nothing will cure to its mere youth. Beside that stands the last trouble
that its source reported since it took the reading (`reasons.py`).
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Mapping, Sequence

import numpy as np

from frostline.assessment.reasons import StatedReason
from frostline.assessment.states import Cause, Waiting, state_of
from frostline.audit.history import History
from frostline.audit.necks import Neck, lasting_split
from frostline.audit.promises.p7_liveness import FAST_TIER, SLOW_TIER
from frostline.audit.record import DEATHS, LedgerRow
from frostline.mote.seal_bound import fewest_holders


def why_pending(
    history: History,
    necks: Sequence[Neck],
    recovered: Container[str],
    stated: Mapping[int, StatedReason],
    made_good: Container[str] = (),
) -> list[Waiting]:
    """Group the pending readings by the cause that holds them up, the largest group first.

    The readings whose ids are in `made_good` are left out.
    """
    record = history.record
    judge = _Judge(history, necks)
    rows = defaultdict(list)
    for row in record.ledger:
        if state_of(row) == "pending" and row.reading not in made_good:
            rows[judge.cause_of(row)].append(row)
    return [
        Waiting(
            *cause.value,
            readings=len(held),
            motes=len({row.mote for row in held}),
            oldest_hours=record.hours - min(row.at for row in held),
            recovered=sum(row.reading in recovered for row in held),
            reasons=_count_reasons(held, stated),
        )
        for cause, held in sorted(rows.items(), key=lambda entry: -len(entry[1]))
    ]


def stoppage_of(history: History) -> Cause | None:
    """What keeps the whole mesh from sealing as the run ends, whether or not any reading waits yet."""
    survey = history.record.survey
    is_stalled = 6 * history.silent[-1] > SLOW_TIER.silent_sixths * survey.quorum
    roster = int(history.roster[-1].sum())
    joined = int(history.joined[-1].sum())
    can_write_off = history.makes_a_roster(history.up[-1], history.roster[-1])
    least_joined = fewest_holders(survey.motes, min(roster, joined), survey.holders)
    if joined < least_joined or (is_stalled and not can_write_off):
        return Cause.TOO_FEW
    return Cause.SILENT if is_stalled else None


def _count_reasons(rows: list[LedgerRow], stated: Mapping[int, StatedReason]) -> dict[str, int]:
    texts = (reason.text for row in rows if (reason := stated.get(row.mote)) and reason.at >= row.at)
    return dict(Counter(texts).most_common())


class _Judge:
    """Finds each reading's cause from the testbed's record alone."""

    def __init__(self, history: History, necks: Sequence[Neck]) -> None:
        self._history = history
        self._survey = history.record.survey
        self._end = history.record.hours
        self._last_neck_hour = max((neck.hour for neck in necks), default=-math.inf)
        self._is_split = lasting_split(history) is not None
        self._offered = Counter(int(row.at) for row in history.record.ledger)
        self._silent_sixths = 6 * np.array(history.silent) / self._survey.quorum
        self._stoppage = stoppage_of(history)

    def cause_of(self, row: LedgerRow) -> Cause:
        history = self._history
        most_silent_sixths = self._silent_sixths[history.interval_at(row.at) :].max()
        tier = FAST_TIER if most_silent_sixths <= FAST_TIER.silent_sixths else SLOW_TIER
        was_cut_off = not history.stays(history.joined, row.mote, row.at, self._end)
        fits = {
            Cause.DEAD: history.faults_of(row.mote, DEATHS),
            Cause.LOST: history.may_have_lost(row.mote, row.at, self._end),
            Cause.DOWN: not history.up[-1, row.mote],
            Cause.SPLIT: self._is_split and history.joined[:, row.mote].any(),
            Cause.CUT_OFF: not history.joined[-1, row.mote],
            Cause.TOO_FEW: self._stoppage is Cause.TOO_FEW,
            Cause.SILENT: self._stoppage is Cause.SILENT,
            Cause.YOUNG: self._end - row.at <= tier.hours,
            Cause.NECK: row.at - 1 < self._last_neck_hour,
            Cause.BACKLOG: was_cut_off or most_silent_sixths > SLOW_TIER.silent_sixths,
            Cause.BURST: self._offered[int(row.at)] > self._survey.readings_per_hour,
        }
        return next((cause for cause in fits if fits[cause]), Cause.OVERDUE)
