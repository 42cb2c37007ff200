"""A short simulated run with no faults, and what it shows of the budgets for frames, energy and flash."""

import math
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from statistics import median
from typing import NamedTuple

from frostline.assessment.standing_cost import SLEEP_UA
from frostline.assessment.wording import counted
from frostline.audit.promises.p7_liveness import FAST_TIER, PERCENT_IN_TIME
from frostline.audit.record import read_record
from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.formats.cc2420 import ON_S_PER_HOUR
from frostline.formats.survey import FRAMES_PER_HOUR
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import room_of
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.store.room import DATA_SEGMENTS, Room
from frostline.plan.site import Site
from frostline.plan.sizing import survivors_of
from frostline.plan.visits import own_bytes_an_hour
from frostline.record.figures import figures_of
from frostline.report.energy import Energy
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_NEAR_THE_BUDGET = 0.9  # a mote stops somewhat short of it
_NEAR_THE_TIME_BUDGET = 0.75  # and further short of this one, since it can only estimate its own time


class Budget(NamedTuple):
    """One budget of a plan, and whether it holds.

    `holds` is None if the run could not tell. `mend` is what to try if it does not hold.
    """

    name: str
    holds: bool | None
    detail: str
    mend: str

    @property
    def verdict(self) -> str:
        return {True: "holds", False: "fails", None: "unknown"}[self.holds]


def play(
    scenario: ResolvedScenario, site: Site, hours: int, out: Path, on_progress: Callable[[float], None]
) -> None:
    calm = replace(scenario, basin=site.basin, hours=hours).fully_loaded()
    Simulator(calm, out, DEFAULT_PROTOCOL).run(None, on_progress)


def has_run_out_of_frames(run: Path) -> bool:
    """Whether a run that is still playing has already failed the budget of radio frames."""
    return any(_is_held_back(int(row["peak_frames"])) for row in rows_of(run / "radio.csv"))


def _is_held_back(peak_frames: int) -> bool:
    return peak_frames >= _NEAR_THE_BUDGET * FRAMES_PER_HOUR


class CalmRun:
    """The results of a calm run, read from the folder that `play` wrote, and its verdict on each budget."""

    def __init__(self, site: Site, run: Path, sleep_ua: float = SLEEP_UA) -> None:
        self.site = site
        self.record = read_record(run)
        self.figures = figures_of(run)
        if not self.record.radio:
            raise UserError("every battery is empty from the start; give them some charge")
        self.energy = Energy(self.record, sleep_ua)
        self.joined = site.graph.largest_part()
        self.budgets = [self._joined(), self._frames(), self._flash(), self._sealing(), self._quorum()]
        if self.record.survey.link_layer == DEFAULT_SLEEPING:
            self.budgets.insert(2, self._radio_time())

    @property
    def holds(self) -> bool:
        return all(budget.holds for budget in self.budgets)

    def _joined(self) -> Budget:
        strays = int((~self.joined).sum())
        detail = f"{counted(strays, 'mote')} cut off" if strays else "all motes joined"
        detail += f", {self.site.covered:.0%} of the ground in range"
        return Budget("Links", not strays, detail, "add motes to bridge the gaps, or use a longer range")

    def _frames(self) -> Budget:
        """Check the budget of radio frames. A mote never exceeds it, so the check fails if any mote comes
        close.
        """
        peak = self.figures.peak_frames
        detail = f"at most {peak:,} of {FRAMES_PER_HOUR:,} radio messages in 60 min"
        return Budget("Frames", not _is_held_back(peak), detail, "widen the necks, or lower k")

    def _radio_time(self) -> Budget:
        peak_s = max(on.peak_on_s for on in self.record.on_times)
        detail = f"on for at most {peak_s:.0f} of {ON_S_PER_HOUR} s in 60 min"
        holds = peak_s < _NEAR_THE_TIME_BUDGET * ON_S_PER_HOUR
        return Budget("Radio time", holds, detail, "widen the necks, or lower k")

    def _flash(self) -> Budget:
        """Check that a window's shares fit the flash. A mote's own sealed readings can be erased, and so do
        not count.

        The need is calculated as the motes do it, since flash is metered in whole blocks and a few hours
        cannot be scaled up. If the run lasted a whole window, the measured use counts too.
        """
        survey = self.record.survey
        room, hours = room_of(survey.config_of(0)), survey.window_hours
        needed_kb = max(hours * room.hour_bytes, self._metered_window_bytes(room)) / 1024
        most_kb = room.longest_window_hours() * room.least_hour_bytes / 1024
        detail = f"{hours:,} hours take {needed_kb:,.0f} of the {most_kb:,.0f} KB that they may"
        return Budget("Flash", needed_kb <= most_kb, detail, "raise --flash-bytes, or shorten the window")

    def _metered_window_bytes(self, room: Room) -> float:
        """A lower bound on the flash that the median mote's shares took in the run's first window.

        Later hours would show nothing more, since the motes then erase old shares.
        """
        survey, hours = self.record.survey, self.record.survey.window_hours
        used_bytes = [row.flash_bytes for row in self.record.radio if row.hour == hours - 1]
        segments = median(used_bytes or [0]) / survey.flash_bytes * SEGMENTS - (SEGMENTS - DATA_SEGMENTS)
        return segments * room.segment_bytes - hours * own_bytes_an_hour(survey)

    def _sealing(self) -> Budget:
        due = [row for row in self.record.ledger if row.at + FAST_TIER.hours <= self.record.hours]
        if not due:
            return Budget("Sealing", None, "no reading came early enough", "simulate more --hours")
        percent = 100 * sum(row.sealed_at <= row.at + FAST_TIER.hours for row in due) / len(due)
        detail = f"{math.floor(10 * percent) / 10:g}% within 90 min"
        return Budget("Sealing", percent >= PERCENT_IN_TIME, detail, "add motes, or lower k")

    def _quorum(self) -> Budget:
        left = survivors_of(len(self.joined))
        quorum = self.record.survey.quorum
        loss = "after losing 40%" if left < len(self.joined) else "with none lost"
        detail = f"{left:,} for {quorum:,} needed, {loss}"
        return Budget("Quorum", left >= quorum, detail, "add motes, or lower k or the quorum")
