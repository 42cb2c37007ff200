"""A plan: the site as proposed and with the advised motes, each simulated, and what the two runs showed."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.audit.record import Mask
from frostline.audit.workers import share_out
from frostline.drone.next_flight import HoldingTime
from frostline.errors import UserError, writing
from frostline.plan.advice import advise
from frostline.plan.calm_run import CalmRun, play
from frostline.plan.necks import find_necks
from frostline.plan.proposal import Proposal
from frostline.report.page import counted
from frostline.report.standing_cost import SLEEP_UA
from frostline.testbed.scenario.resolved import ResolvedScenario

RUNS = "as-given", "with-extra"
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
    ) -> None:
        if out.exists() and (not out.is_dir() or any(out.iterdir())):
            raise UserError(f"{out} is in use; choose another --out")
        _refuse_idle_hours(proposal.scenario, hours)
        with writing(out):
            out.mkdir(parents=True, exist_ok=True)
        self.proposal = proposal
        self.out = out
        self.hours = hours
        scenario = proposal.scenario
        site = proposal.site
        self.quorum = scenario.quorum
        say("looking for necks")
        self.necks = find_necks(site, self.quorum)
        self.chains_m = advise(site, self.quorum, extra, lambda done: say(f"placed {done} of {extra} motes"))
        self.extra_m = np.concatenate([np.empty((0, 2)), *self.chains_m])
        sites = [site, site.with_motes(self.extra_m)] if len(self.extra_m) else [site]
        jobs = min(jobs, len(sites))

        def simulate(number: int) -> None:
            def on_progress(hour: float) -> None:
                if jobs == 1 or number == 0:  # side by side, one speaks for both
                    say(f"simulating {RUNS[number] if jobs == 1 else 'both'}: hour {hour:.1f} of {hours}")

            play(scenario, sites[number], hours, out / RUNS[number], on_progress)

        share_out(simulate, range(len(sites)), jobs)
        self.runs = [CalmRun(one, out / name, sleep_ua) for one, name in zip(sites, RUNS, strict=False)]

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
