"""A plan: the site as proposed, with the advised motes and after a landslide, each simulated."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.audit.record import Mask
from frostline.audit.workers import share_out
from frostline.drone.next_flight import HoldingTime
from frostline.errors import UserError, writing
from frostline.geo.geography import Point
from frostline.plan.advice import advise
from frostline.plan.calm_run import Budget, CalmRun, play
from frostline.plan.flights import USUAL_DRONE, Drone, height_of, plan_flights
from frostline.plan.landslides import TRIAL_HOURS, LandslideRun, landslides, play_landslide
from frostline.plan.necks import find_necks
from frostline.plan.proposal import Proposal
from frostline.report.page import counted
from frostline.report.standing_cost import SLEEP_UA
from frostline.testbed.scenario.resolved import ResolvedScenario

RUNS = "as-given", "with-extra"
_LANDSLIDE_RUN = "landslide"
_NOISE = 0.1  # motes placed at random moved the busiest 1% by 6% (journal/planning.md)


class PeakLoad(NamedTuple):
    """The worst among some motes."""

    energy_mj: float
    peak_frames: int


class SurveyPlan:
    """`runs` has the site as given and then, if any motes are advised, the site with them."""

    def __init__(
        self,
        proposal: Proposal,
        out: Path,
        extra: int,
        hours: int,
        jobs: int = 1,
        say: Callable[[str], None] = lambda _: None,
        sleep_ua: float = SLEEP_UA,
        drone: Drone = USUAL_DRONE,
        landslides_m: Sequence[Point] = (),
    ) -> None:
        if out.exists() and (not out.is_dir() or any(out.iterdir())):
            raise UserError(f"{out} is in use; choose another --out")
        _refuse_idle_hours(proposal.scenario, hours)
        drone = drone._replace(height_m=height_of(drone, proposal.range_m))
        with writing(out):
            out.mkdir(parents=True, exist_ok=True)
        self.proposal = proposal
        self.out = out
        self.hours = hours
        self.landslides_m = landslides_m
        scenario = proposal.scenario
        site = proposal.site
        self.quorum = scenario.quorum
        say("looking for necks")
        self.necks = find_necks(site, self.quorum)
        self.chains_m = advise(site, self.quorum, extra, lambda done: say(f"placed {done} of {extra} motes"))
        self.extra_m = np.concatenate([np.empty((0, 2)), *self.chains_m])
        sites = [site, site.with_motes(self.extra_m)] if len(self.extra_m) else [site]
        slides = landslides(site, scenario.seed, landslides_m)
        names = [*RUNS[: len(sites)], _LANDSLIDE_RUN]

        def simulate(number: int) -> None:
            def on_progress(hour: float) -> None:
                if number % jobs == 0:  # of those that run side by side, one speaks for all
                    last = hours if number < len(sites) else TRIAL_HOURS
                    say(f"simulating {', '.join(names[number : number + jobs])}: hour {hour:.1f} of {last}")

            if number < len(sites):
                play(scenario, sites[number], hours, out / names[number], on_progress)
            else:
                play_landslide(scenario, site, slides[0], out / names[number], on_progress)

        share_out(simulate, range(len(names)), min(jobs, len(names)))
        self.runs = [CalmRun(one, out / name, sleep_ua) for one, name in zip(sites, RUNS, strict=False)]
        self.landslide = LandslideRun(slides, out / _LANDSLIDE_RUN)
        survey = self.runs[0].record.survey
        self.flights = plan_flights(sites[-1].basin.positions_m, proposal.range_m, survey, drone)

    @property
    def budgets(self) -> list[Budget]:
        """Of the site as given."""
        return [*self.runs[0].budgets, self.landslide.budget()]

    @property
    def holds(self) -> bool:
        """The one verdict, which the terminal, the page and the exit code all give."""
        return all(budget.holds for budget in self.budgets)

    @property
    def verdict(self) -> str:
        if self.holds:
            return "The plan passes: every budget holds."
        unmet = (
            one.name + (" (unknown)" if one.holds is None else "") for one in self.budgets if not one.holds
        )
        return f"The plan does not pass. Budgets not met: {', '.join(unmet)}."

    def loads(self, motes: Mask) -> list[PeakLoad]:
        """For each run, among these motes of the site as given."""
        chosen = np.flatnonzero(motes)
        return [
            PeakLoad(
                float(np.nan_to_num(run.energy.mean_mj[chosen]).max()),
                int(np.nan_to_num(run.energy.peak_frames[:, chosen]).max()),
            )
            for run in self.runs
        ]

    @property
    def holding_time(self) -> HoldingTime:
        return HoldingTime.of(self.runs[0].record.survey)

    @property
    def gain(self) -> float | None:
        """The share by which the advised motes lowered the busiest 1%."""
        before_mj, after_mj = self.runs[0].figures.busiest_mj, self.runs[-1].figures.busiest_mj
        return 1 - after_mj / before_mj if len(self.runs) > 1 and before_mj else None

    def advice(self) -> str:
        """What the second run showed, which may be that the motes are not worth placing."""
        if self.gain is None:
            return "No extra motes are advised."
        before, after = self.runs
        change = (
            f"With {counted(len(self.extra_m), 'extra mote')}, the busiest 1% spent"
            f" {after.figures.busiest_mj:,.0f} mJ an hour instead of {before.figures.busiest_mj:,.0f}"
            f" ({-self.gain:+.0%})"
        )
        if rejoined := int((~before.joined).sum() - (~after.joined).sum()):
            return f"{change}, and they joined up {counted(rejoined, 'mote')} that had been cut off."
        if abs(self.gain) < _NOISE:
            return f"{change}. That is within the noise of a short run, so they are not shown to help."
        return f"{change}." if self.gain > 0 else f"{change}. Do not place them."


def _refuse_idle_hours(scenario: ResolvedScenario, hours: int) -> None:
    """Hours after a scenario's own readings end would pass for a cheap survey."""
    busy_hours = hours if scenario.traffic is None else max(scenario.traffic, default=-1) + 1
    if hours > busy_hours:
        raise UserError(
            f"the scenario's readings last {counted(busy_hours, 'hour')}, and --hours is {hours};"
            " give fewer hours, or leave [traffic] out"
        )
