"""What the testbed knows of a run at its latest hour. No real survey knows as much between flights."""

import json
from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import numpy as np

from frostline.assessment.fates import fates_of, with_offers_under_way, with_rows_home_again
from frostline.assessment.gaps import chain_of, gaps_of_flights
from frostline.assessment.ledger import Readings, states_at
from frostline.assessment.meters import Meters
from frostline.assessment.pending import stoppage_of, why_pending
from frostline.assessment.reasons import last_reasons
from frostline.assessment.rounds import rounds_of
from frostline.assessment.states import Cause, Fate, MoteState, state_of, tally
from frostline.audit.history import History
from frostline.audit.necks import binding_necks, lasting_split
from frostline.audit.promises.p7_liveness import SLOW_TIER
from frostline.audit.record import DEATHS, FaultRow, Record
from frostline.drone.coverage import CoverChain
from frostline.drone.state import SurveyState
from frostline.formats.survey import HOUR_S
from frostline.mote.events import MoteEvent
from frostline.record.run_folder import home_of, is_live
from frostline.testbed.live.control import is_attended
from frostline.testbed.live.folder import read_checkpoint

Phase = Literal["running", "stopped", "finished", "unfinished"]  # the first two are a live mesh's


def clock_of(run: Path) -> tuple[float, Phase]:
    """The run's hour as far as it is known, and what it is doing."""
    if is_live(run):
        return read_checkpoint(run).now_s / HOUR_S, "running" if is_attended(home_of(run)) else "stopped"
    with suppress(FileNotFoundError, ValueError, KeyError):
        return float(json.loads((run / "run.json").read_text())["hours"]), "finished"
    return 0, "unfinished"


class MeshView:
    """The testbed's full knowledge of a run: each mote's state, and each reading's fate.

    `home` has the ids of the readings that the drone is known to have. `unopened` has the hours of the run's
    own flights whose readings `home` lacks. `drone` is a live mesh's copy of the drone's state, and
    `has_own_time` says whether a payload holds the time of its measurement.
    """

    def __init__(
        self,
        record: Record,
        mote_events: Sequence[tuple[float, int, MoteEvent]],
        phase: Phase,
        home: Container[str],
        unopened: Sequence[float],
        drone: SurveyState | None,
        has_own_time: Callable[[bytes], bool],
        roll_calls_s: Iterable[float] = (),
    ) -> None:
        self.phase = phase
        self.record = record
        self.unopened = unopened
        # A live mesh's record marks only roll calls that changed the roster, each after its take-off.
        self.roll_calls = {one.number for one in record.flights if one.roll_call}
        for called_s in roll_calls_s:
            self.roll_calls.update(
                [one.number for one in record.flights if called_s <= one.at * HOUR_S + 1][:1]
            )
        self.history = history = History(record)
        self.readings = Readings(record)
        self.fates = Counter(map(state_of, record.ledger))
        self.states = [list(MoteState)[index] for index in states_at(history, self.readings, record.hours)]
        self.motes_up = 0 if phase == "stopped" else int(history.up[-1].sum())
        self.rounds = rounds_of(mote_events, history)
        self.split = lasting_split(history)
        self.stoppage = Cause.SPLIT if self.split else stoppage_of(history)
        self.life_hours = Meters(record).life_hours
        self.retired = set(np.flatnonzero(history.rosters.retired(record.hours)).tolist())
        if drone:  # a live mesh retires motes between flights too
            self.retired |= drone.members.retired
        dead = {mote for fault in record.faults if fault.kind in DEATHS for mote in fault.motes}
        self.living = living = set(range(record.survey.motes)) - dead - self.retired
        since = record.hours - record.survey.window_hours
        # A seal owes nothing to a mote that was off the roster, so one that has rejoined may lack it too.
        off_until = history.rosters.off_until(np.inf)
        unreadable = record.unreadable_at(record.hours)
        self.sound = {
            mote
            for mote in living
            if off_until[mote] < since
            and not unreadable[mote]
            and (drone is None or mote in drone.members.standing)  # its flight may have yet to land
            and not history.may_have_lost(mote, since, record.hours)
        }
        fates = fates_of(history, home, unopened)
        if phase == "running":
            fates = with_offers_under_way(history, fates)
        self.ledger = list(
            zip(record.ledger, with_rows_home_again(record.ledger, fates, has_own_time), strict=True)
        )
        self.whereabouts = tally(fate for _, fate in self.ledger)
        necks = binding_necks(history) if self.fates["pending"] else []
        made_good = {row.reading for row, fate in self.ledger if fate is Fate.HOME_AGAIN}
        self.waiting = why_pending(history, necks, home, last_reasons(mote_events), made_good)
        self.late = {
            row.mote
            for row in record.ledger
            if state_of(row) == "pending"
            if row.at + SLOW_TIER.hours < record.hours and row.mote in living
            if not history.may_have_lost(row.mote, row.at, record.hours)
        }
        self.pending_by_mote = self.readings.by_mote(self.readings.pending(record.hours)).tolist()
        for row, fate in zip(record.ledger, fates, strict=True):
            if fate is Fate.ORPHANED and row.mote not in dead:  # so its mote has lost it
                self.pending_by_mote[row.mote] -= 1
        self.sealed_only = Counter[int]()  # by hour, as are the next two
        self.unsealed_only = Counter[int]()
        self.missing = Counter[int]()  # lost or in doubt
        for row, fate in self.ledger:
            if fate.whereabouts != "home":
                waiting = self.sealed_only if state_of(row) == "sealed" else self.unsealed_only
                (self.missing if fate.is_missing else waiting)[int(row.at)] += 1

    def deaths_of(self, mote: int) -> list[FaultRow]:
        return self.history.faults_of(mote, DEATHS)

    def gaps(self) -> list[tuple[int, int]]:
        """The spans of hours that the run's own flights leave incomplete."""
        return gaps_of_flights(self.record)

    def chain(self) -> CoverChain:
        """The spans of time for which the run's own flights fetched all that sealed."""
        return chain_of(self.record)
