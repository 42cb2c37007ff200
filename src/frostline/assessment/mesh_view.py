"""What the testbed knows of a run at its latest hour. No real survey knows as much between flights."""

import json
from collections import Counter
from collections.abc import Container, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import numpy as np

from frostline.assessment.fates import fates_of
from frostline.assessment.follower import RunFollower
from frostline.assessment.gaps import gaps_of_flights
from frostline.assessment.ledger import Readings, states_at
from frostline.assessment.meters import Meters
from frostline.assessment.pending import stoppage_of, why_pending
from frostline.assessment.reasons import last_reasons
from frostline.assessment.rounds import rounds_of
from frostline.assessment.states import Cause, Fate, MoteState, tally
from frostline.audit.history import History
from frostline.audit.necks import binding_necks, lasting_split
from frostline.audit.promises.p7_liveness import SLOW_TIER
from frostline.audit.record import DEATHS, FaultRow
from frostline.formats.survey import HOUR_S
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
    """It is made of the report's parts. `archived` are the ids of the readings that the drone has.

    `flown_s` are the times of its archive's flights. A scenario's own are there only once `fly` replays them.
    """

    def __init__(
        self,
        follower: RunFollower,
        hours: float,
        phase: Phase,
        archived: Container[str],
        flown_s: Sequence[float],
    ) -> None:
        self.phase = phase
        self.record = record = follower.record(hours)
        self.history = history = History(record)
        self.readings = Readings(record)
        self.fates = Counter(entry.state for entry in follower.state.ledger)
        self.states = [list(MoteState)[index] for index in states_at(history, self.readings, record.hours)]
        self.motes_up = 0 if phase == "stopped" else int(history.up[-1].sum())
        self.rounds = rounds_of(follower.mote_events, history)
        self.split = lasting_split(history)
        self.stoppage = Cause.SPLIT if self.split else stoppage_of(history)
        self.life_hours = Meters(record).life_hours
        self.retired = set(np.flatnonzero(history.rosters.retired(record.hours)).tolist())
        if follower.state.rosters:  # a live mesh retires motes between flights too
            self.retired |= follower.state.rosters.members.retired
        dead = {mote for fault in record.faults if fault.kind in DEATHS for mote in fault.motes}
        self.living = living = set(range(record.survey.motes)) - dead - self.retired
        since = record.hours - record.survey.window_hours
        # A seal owes nothing to a mote that was off the roster, so one that has rejoined may lack it too.
        off_until = history.rosters.off_until(np.inf)
        rosters = follower.state.rosters  # it has a roll call whose flight has yet to land
        unreadable = record.unreadable_at(record.hours)
        self.sound = {
            mote
            for mote in living
            if off_until[mote] < since
            and not unreadable[mote]
            and (rosters is None or mote in rosters.members.standing)
            and not history.may_have_lost(mote, since, record.hours)
        }
        own = [] if phase in ("running", "stopped") else [flight.at for flight in record.flights]
        unopened = [at for at in own if not any(abs(at * HOUR_S - at_s) < 1 for at_s in flown_s)]
        self.ledger = list(zip(follower.state.ledger, fates_of(history, archived, unopened), strict=True))
        self.whereabouts = tally(fate for _, fate in self.ledger)
        necks = binding_necks(history) if self.fates["pending"] else []
        self.waiting = why_pending(history, necks, archived, last_reasons(follower.mote_events))
        self.late = {
            row.mote
            for row in record.ledger
            if row.outcome == "accepted" and min(row.sealed_at, row.expired_at) == np.inf
            if row.at + SLOW_TIER.hours < record.hours and row.mote in living
            if not history.may_have_lost(row.mote, row.at, record.hours)
        }
        self.pending_by_mote = self.readings.by_mote(self.readings.pending(record.hours)).tolist()
        self.sealed_only = Counter[int]()  # by hour, as are the next two
        self.unsealed_only = Counter[int]()
        self.missing = Counter[int]()  # lost or in doubt
        for entry, fate in self.ledger:
            if fate is Fate.ORPHANED and entry.offer.mote not in dead:  # so its mote has lost it
                self.pending_by_mote[entry.offer.mote] -= 1
            if fate is not Fate.HOME:
                waiting = self.sealed_only if entry.state == "sealed" else self.unsealed_only
                counts = waiting if fate.whereabouts == "basin" else self.missing
                counts[int(entry.offer.at_s / HOUR_S)] += 1

    def deaths_of(self, mote: int) -> list[FaultRow]:
        return self.history.faults_of(mote, DEATHS)

    def gaps(self) -> list[tuple[int, int]]:
        """Those that the run's own flights leave."""
        return gaps_of_flights(self.record)
