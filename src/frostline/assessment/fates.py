"""What came home and what did not: one fate for each reading that a sensor offered.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

import math
from collections import Counter
from collections.abc import Callable, Container, Sequence
from functools import cache
from typing import get_args

from frostline.assessment.states import Fate, FateCount, Whereabouts
from frostline.assessment.wording import counted
from frostline.audit.history import History
from frostline.audit.record import DATA_LOSSES, DEATHS, LedgerRow


def fates_of(history: History, home: Container[str] | None, unopened: Sequence[float]) -> list[Fate]:
    """The fate of each row of the run's ledger of offered readings.

    `home` has the ids that the drone returned, if they are known. `unopened` has the hours of the flights
    whose readings `home` lacks.
    """
    record = history.record
    dead = {mote for fault in record.faults if fault.kind in DEATHS for mote in fault.motes}
    damaged = {mote for fault in record.faults if fault.kind in DATA_LOSSES for mote in fault.motes} - dead
    can_give = ~record.unreadable_at(record.hours) & ~history.rosters.retired(math.inf) & ~record.mask(dead)

    @cache
    def has_a_sound_quorum(sealed_at: float) -> bool:
        """Whether a quorum of motes surely still holds shares of a reading that sealed at hour `sealed_at`.

        A mote does not count if it has lost data since, or was not on every roster under which the reading
        may have sealed.
        """
        sound = can_give.copy()
        for roster in history.rosters.versions:
            if roster.at <= sealed_at <= roster.closed_at:
                sound &= roster.members
        spare = int(sound.sum()) - record.survey.quorum
        lost = (mote for mote in damaged if history.may_have_lost(mote, sealed_at, record.hours))
        return len(damaged) <= spare or int(sound[list(lost)].sum()) <= spare

    def was_on_its_mote(row: LedgerRow, at: float) -> bool:
        is_gone = history.faults_of(row.mote, DEATHS, at) or history.may_have_lost(row.mote, row.at, at)
        return row.at <= at < row.expired_at and not is_gone

    def fate_of(row: LedgerRow) -> Fate:
        if row.outcome != "accepted":
            return Fate.REFUSED if row.outcome == "refused" else Fate.UNANSWERED
        if home is not None and row.reading in home:
            return Fate.HOME
        may_be_home = any(row.at <= at for at in unopened)  # a flight takes all that it finds, sealed or not
        if row.sealed_at < math.inf:
            if home is None or may_be_home:
                return Fate.UNOPENED
            if row.at < record.hours - record.survey.window_hours:
                return Fate.TOO_OLD
            if record.survey.motes - len(dead) < record.survey.quorum:
                return Fate.TOO_FEW
            return Fate.SEALED if has_a_sound_quorum(row.sealed_at) else Fate.UNSOUND
        if any(was_on_its_mote(row, at) for at in unopened):
            return Fate.UNOPENED
        if row.expired_at < math.inf:
            return Fate.EXPIRED_UNOPENED if may_be_home else Fate.EXPIRED
        is_orphaned = row.mote in dead or history.may_have_lost(row.mote, row.at, record.hours)
        return Fate.ORPHANED if is_orphaned else Fate.PENDING

    return list(map(fate_of, record.ledger))


def with_offers_under_way(history: History, fates: Sequence[Fate]) -> list[Fate]:
    """The fates in a running mesh, where a sound mote's last offer may simply await its reply."""
    record, found = history.record, list(fates)
    for mote, place in {row.mote: place for place, row in enumerate(record.ledger)}.items():
        later = (fault for fault in record.faults if fault.at >= record.ledger[place].at)
        is_open = found[place] is Fate.UNANSWERED and history.up[-1][mote]
        if is_open and not any(mote in fault.motes for fault in later):
            found[place] = Fate.PENDING
    return found


def with_rows_home_again(
    ledger: Sequence[LedgerRow], fates: Sequence[Fate], has_own_time: Callable[[bytes], bool]
) -> list[Fate]:
    """The fates, with `HOME_AGAIN` for each lost reading whose row has come home from the same mote anyway.

    Two equal payloads are the same row only if they hold the time at which it was measured.
    """
    pairs = list(zip(ledger, fates, strict=True))
    home = {(row.mote, row.payload) for row, fate in pairs if fate is Fate.HOME}
    return [
        Fate.HOME_AGAIN
        if fate.is_missing and (row.mote, row.payload) in home and has_own_time(row.payload)
        else fate
        for row, fate in pairs
    ]


def headline(lines: Sequence[FateCount]) -> str:
    """A sentence or two that sum up how many readings came home, and where the others are."""
    counts = Counter[Whereabouts]()
    for line in lines:
        counts[line.whereabouts] += line.readings
    if not lines:
        return "No reading has been taken yet."
    taken = counted(counts.total(), "reading")
    if any(line.fate == Fate.UNOPENED.name.lower() for line in lines):
        return f"The sensors took {taken}. Which of them came home was not looked at."
    words = {"home": "came home", "basin": "still in the basin", "doubt": "in doubt", "lost": "not saved"}
    again = sum(line.readings for line in lines if line.fate == Fate.HOME_AGAIN.name.lower())
    counts["home"] -= again
    parts = [f"{counts[place]:,} {words[place]}" for place in get_args(Whereabouts) if counts[place]]
    parts += [f"{again:,} lost but submitted again"] * bool(again)
    return f"Of {taken}: {', '.join(parts)}."
