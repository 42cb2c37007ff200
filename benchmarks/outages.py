"""Seal times of a run on many hosts, by what befell them, and the readings to which no deadline was owed.

    python -m benchmarks.outages RUN OBSERVED

RUN is what `frostline merge` made of the observer's folder OBSERVED.

A host fails *in mid-round* if its motes have joined a round's tree, and have yet to hear the decision.
Readings are sorted by what happened in the hour after each was offered. That is a fixed hour and not their
own wait, or the slow ones would sort themselves. Those of the run's last 90 minutes are left out, and so are
unsealed ones whose source lost its flash, died or was left on an island.

The second table leaves out no accepted reading. One is *excused* if the checker held it to none of promise
7's deadlines.
"""

import json
import math
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from frostline.audit.history import History
from frostline.audit.promises.p7_liveness import FAST_TIER, SLOW_TIER, Liveness
from frostline.audit.record import LedgerRow, read_record
from frostline.formats.survey import HOUR_S
from frostline.formats.waves import Outcome, Report
from frostline.record.log import read_events
from frostline.sim.eavesdropping import kind_of
from frostline.testbed.cluster.events import Incarnation, Metered, ObserverEvent, incarnations_in
from frostline.testbed.cluster.observer import LOG_NAME

_AFTER_HOURS = 1.0
_TOO_MANY = "too many silent to seal"
_MID_ROUND = "a host failed in mid-round"
_AWAY = "a host failed between rounds, or was still away"
_CALM = "no failure"
_CALM_AFTER = "no failure, after a roll call wrote motes off"


class Outage(NamedTuple):
    """One of run.json's outages. `until` is `at` for a host that never came back."""

    kind: str
    at: float
    until: float
    is_mid_round: bool


def round_changes(incarnation: Incarnation) -> list[tuple[float, bool]]:
    """Hours from which a host was in a round, or was not. Its meters tell that to a survey minute."""
    changes = [(incarnation.booted.at_s / HOUR_S, False)]
    for metered in incarnation.of_kind(Metered):
        kinds = {kind_of(first) for (first, _), _ in (*metered.tx_kinds, *metered.rx_kinds)}
        if Outcome in kinds:
            changes.append((metered.at_s / HOUR_S, False))
        elif any(kind_of(first) is Report for (first, _), _ in metered.tx_kinds):
            changes.append((metered.at_s / HOUR_S, True))
    return changes


def _outages(run: Path, observed: Path) -> Iterator[Outage]:
    changes = defaultdict(list)
    for incarnation in incarnations_in(read_events(observed / LOG_NAME, ObserverEvent)[0]):
        changes[incarnation.host] += round_changes(incarnation)
    for one in json.loads((run / "run.json").read_text())["outages"]:
        is_mid_round = any(_is_in_a_round(changes[host], one["at"]) for host in one["hosts"])
        yield Outage(one["kind"], one["at"], one["until"] or one["at"], is_mid_round)


def _is_in_a_round(changes: Sequence[tuple[float, bool]], at: float) -> bool:
    past = bisect_right(changes, (at, True))
    return past > 0 and changes[past - 1][1]


def _seal_lots(history: History, outages: Sequence[Outage]) -> dict[str, list[LedgerRow]]:
    record = history.record

    def lot_of(row: LedgerRow) -> str:
        until = row.at + _AFTER_HOURS
        if 6 * max(history.silent[history.intervals(row.at, until)]) > _most_silent_sixths(history):
            return _TOO_MANY
        if any(one.is_mid_round and row.at <= one.at <= until for one in outages):
            return _MID_ROUND
        if any(one.at <= until and row.at <= one.until for one in outages):
            return _AWAY
        return _CALM if history.roster[history.interval_at(row.at)].all() else _CALM_AFTER

    lots: dict[str, list[LedgerRow]] = {lot: [] for lot in (_CALM, _MID_ROUND, _AWAY, _TOO_MANY, _CALM_AFTER)}
    for row in record.ledger:
        is_lost = history.may_have_lost(row.mote, row.at, record.hours) or not history.joined[-1, row.mote]
        is_counted = row.outcome == "accepted" and row.at + FAST_TIER.hours <= record.hours
        if is_counted and (row.sealed_at < math.inf or not is_lost):
            lots[lot_of(row)].append(row)
    return lots


def _most_silent_sixths(history: History) -> int:
    return SLOW_TIER.silent_sixths * history.record.survey.quorum


def excuse_lots(history: History) -> dict[str, list[LedgerRow]]:
    """Every accepted reading, under the first reason that fits it."""
    record, liveness = history.record, Liveness(history, 1)
    liveness.conclude()

    def lot_of(row: LedgerRow) -> str:
        deadline = row.at + SLOW_TIER.hours
        if row in liveness.judged:
            return "held to a deadline"
        if history.may_have_lost(row.mote, row.at, deadline):
            return "excused: its source died or lost its flash"
        if 6 * max(history.may_be_silent[history.intervals(row.at, deadline)]) > _most_silent_sixths(history):
            return "excused: too many were silent"
        if not history.stays(history.settled, row.mote, row.at, deadline):
            return "excused: its source was down or cut off, or had been within an hour"
        if deadline > record.hours:
            return "excused: the run ended before its deadline"
        return "excused: it waited at a neck"

    lots = defaultdict(list)
    for row in record.ledger:
        if row.outcome == "accepted":
            lots[lot_of(row)].append(row)
    return dict(sorted(lots.items()))


def _print_table(title: str, lots: Mapping[str, Sequence[LedgerRow]]) -> None:
    """Times are of the readings that sealed."""
    print(f"\n| {title} | readings | unsealed | sealed after 90 minutes | median, min | p99 | worst |")
    print("| --- | --: | --: | --: | --: | --: | --: |")
    for lot, rows in lots.items():
        waits = sorted(60 * (row.sealed_at - row.at) for row in rows if row.sealed_at < math.inf)
        late = sum(wait > 60 * FAST_TIER.hours for wait in waits)
        counts = (f"{count:,}" for count in (len(rows), len(rows) - len(waits), late))
        ranks = (math.ceil(len(waits) * percent / 100) - 1 for percent in (50, 99, 100))
        print(
            "|", " | ".join([lot, *counts, *(f"{waits[rank]:.1f}" if waits else "" for rank in ranks)]), "|"
        )


def main(run: Path, observed: Path) -> None:
    history, outages = History(read_record(run)), list(_outages(run, observed))
    for kind, count in sorted(Counter(one.kind for one in outages).items()):
        mid_round = sum(one.is_mid_round for one in outages if one.kind == kind)
        print(f"{kind}: {count}, of which {mid_round} in mid-round")
    _print_table("in the hour after the offer", _seal_lots(history, outages))
    _print_table("for promise 7", excuse_lots(history))
    sealed = sum(row.sealed_at < math.inf for row in history.record.ledger)
    print(
        f"\nexcused from the promises of safety: {sealed - len(history.safely_sealed):,} of {sealed:,} sealed"
    )


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
