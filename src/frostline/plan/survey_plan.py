"""A plan: the site simulated as it is proposed, and after a landslide."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.assessment.standing_cost import SLEEP_UA
from frostline.assessment.wording import counted
from frostline.audit.record import Mask
from frostline.audit.workers import share_out
from frostline.drone.next_flight import HoldingTime
from frostline.errors import UserError, writing
from frostline.geo.geography import Point
from frostline.plan.calm_run import Budget, CalmRun, play
from frostline.plan.event import Event, play_event
from frostline.plan.gateways import GatewayPlan
from frostline.plan.landslides import (
    BURIED_PERCENT,
    TRIAL_HOURS,
    LandslideRun,
    landslides,
    percent_not_withstood,
    play_landslide,
)
from frostline.plan.necks import find_necks
from frostline.plan.proposal import Proposal
from frostline.sim.scenario.resolved import ResolvedScenario

CALM_RUN, _LANDSLIDE_RUN = "as-given", "landslide"  # their folders


class PeakLoad(NamedTuple):
    """The worst among some motes."""

    energy_mj: float
    peak_frames: int


class SurveyPlan:
    """A plan's results. The constructor plays both runs, and the `event` if there is one, into `out`."""

    def __init__(
        self,
        proposal: Proposal,
        out: Path,
        hours: int,
        jobs: int = 1,
        say: Callable[[str], None] = lambda _: None,
        sleep_ua: float = SLEEP_UA,
        landslides_m: Sequence[Point] = (),
        event: Event | None = None,
    ) -> None:
        if out.exists() and (not out.is_dir() or any(out.iterdir())):
            raise UserError(f"{out} is in use; choose another --out")
        _refuse_idle_hours(proposal.scenario, hours)
        with writing(out):
            out.mkdir(parents=True, exist_ok=True)
        self.proposal = proposal
        self.out = out
        self.hours = hours
        self.landslides_m = landslides_m
        scenario = proposal.scenario
        site = proposal.site
        say("looking for necks")
        self.necks = find_necks(site, scenario.quorum)
        slides = landslides(site, scenario.seed, landslides_m, proposal.buried_percent)
        names = CALM_RUN, _LANDSLIDE_RUN

        def simulate(number: int) -> None:
            def on_progress(hour: float) -> None:
                if number % jobs == 0:  # of those that run side by side, one speaks for all
                    last = TRIAL_HOURS if number else hours
                    say(f"simulating {', '.join(names[number : number + jobs])}: hour {hour:.1f} of {last}")

            if number:
                play_landslide(scenario, site, slides[0], out / _LANDSLIDE_RUN, on_progress)
            else:
                play(scenario, site, hours, out / CALM_RUN, on_progress)

        share_out(simulate, range(len(names)), min(jobs, len(names)))
        self.calm = CalmRun(site, out / CALM_RUN, sleep_ua)
        self.gateways = GatewayPlan(self.calm) if scenario.gateways else None
        survey = self.calm.record.survey
        failing = percent_not_withstood(site, survey, scenario.seed, landslides_m, proposal.buried_percent)
        self.landslide = LandslideRun(slides, out / _LANDSLIDE_RUN, failing)
        self.event_loss = play_event(scenario, site, slides, event, out, jobs, say) if event else None

    @property
    def budgets(self) -> list[Budget]:
        return [*self.calm.budgets, self.landslide.budget()]

    @property
    def holds(self) -> bool:
        """The one verdict, which the terminal, the page and the exit code all give."""
        return all(budget.holds for budget in self.budgets)

    @property
    def verdict(self) -> str:
        if self.holds and (percent := self.proposal.buried_percent) < BURIED_PERCENT:
            return f"The plan passes, but only if no landslide buries over {percent}% of the motes."
        if self.holds:
            return "The plan passes: every budget holds."
        unmet = (
            one.name + (" (unknown)" if one.holds is None else "") for one in self.budgets if not one.holds
        )
        return f"The plan does not pass. Budgets not met: {', '.join(unmet)}."

    def load(self, motes: Mask) -> PeakLoad:
        energy = self.calm.energy
        return PeakLoad(
            float(np.nan_to_num(energy.mean_mj[motes]).max()),
            int(np.nan_to_num(energy.peak_frames[:, motes]).max()),
        )

    @property
    def holding_time(self) -> HoldingTime:
        return HoldingTime.of(self.calm.record.survey)


def _refuse_idle_hours(scenario: ResolvedScenario, hours: int) -> None:
    """Hours after a scenario's own readings end would pass for a cheap survey."""
    busy_hours = hours if scenario.traffic is None else max(scenario.traffic, default=-1) + 1
    if hours > busy_hours:
        raise UserError(
            f"the scenario's readings last {counted(busy_hours, 'hour')}, and --hours is {hours};"
            " give fewer hours, or leave [traffic] out"
        )
