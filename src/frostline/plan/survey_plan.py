"""A plan: the site simulated as it is proposed, and after a landslide."""

from collections.abc import Callable, Sequence
from functools import partial
from multiprocessing.sharedctypes import RawValue
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.assessment.standing_cost import SLEEP_UA
from frostline.assessment.wording import counted
from frostline.audit.record import Mask
from frostline.drone.next_flight import HoldingTime
from frostline.errors import UserError, writing
from frostline.geo.geography import Point
from frostline.plan.calm_run import Budget, CalmRun
from frostline.plan.event import Event, EventTrials
from frostline.plan.gateways import GatewayPlan
from frostline.plan.landslides import BURIED_PERCENT, TRIAL_HOURS
from frostline.plan.necks import find_necks
from frostline.plan.proposal import Proposal
from frostline.plan.trial import Trial
from frostline.plan.workers import Questions, Workers
from frostline.sim.scenario.resolved import ResolvedScenario

CALM_RUN, _LANDSLIDE_RUN = "as-given", "landslide"  # their folders


class PeakLoad(NamedTuple):
    """The highest energy and the highest rate of frames among some motes."""

    energy_mj: float
    peak_frames: int


class _Run(NamedTuple):
    """One simulation. `play` takes its folder, and a function that is told each hour reached."""

    play: Callable[[Path, Callable[[float], None]], None]
    hours: float


class SurveyPlan:
    """A plan's results. The constructor plays both runs, and the `event` if there is one, into `out`.

    Any `workers` that those leave idle are given other simulations, which `meanwhile` supplies.
    """

    def __init__(
        self,
        proposal: Proposal,
        out: Path,
        hours: int,
        workers: Workers | None = None,
        say: Callable[[str], None] = lambda _: None,
        sleep_ua: float = SLEEP_UA,
        landslides_m: Sequence[Point] = (),
        event: Event | None = None,
        meanwhile: Callable[[Trial], Questions] = lambda _: {},
    ) -> None:
        if out.exists() and (not out.is_dir() or any(out.iterdir())):
            raise UserError(f"{out} is in use; choose another --out")
        _refuse_idle_hours(proposal.scenario, hours)
        with writing(out):
            out.mkdir(parents=True, exist_ok=True)
        self.proposal = proposal
        self.out = out
        self.hours = hours
        self.trial = trial = Trial(proposal, hours, landslides_m)
        scenario, site, workers = proposal.scenario, proposal.site, workers or Workers()
        say("looking for necks")
        self.necks = find_necks(site, scenario.quorum)
        runs = {
            CALM_RUN: _Run(trial.play_calm, hours),
            _LANDSLIDE_RUN: _Run(trial.play_landslide, TRIAL_HOURS),
        }
        if events := EventTrials(scenario, site, trial.slides, event, proposal.sampling) if event else None:
            runs |= {name: _Run(partial(events.play, name), events.hours_of(name)) for name in events.names}
        _play(runs, out, workers, partial(meanwhile, trial), say)
        self.calm = CalmRun(site, out / CALM_RUN, sleep_ua)
        self.gateways = GatewayPlan(self.calm) if scenario.gateways else None
        self.landslide = trial.read_landslide(out / _LANDSLIDE_RUN)
        self.event_loss = events.read(out, workers.jobs) if events else None

    @property
    def budgets(self) -> list[Budget]:
        return [*self.calm.budgets, self.landslide.budget()]

    @property
    def holds(self) -> bool:
        """Whether every budget holds. The terminal, the page and the exit code all give this one verdict."""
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


def _play(
    runs: dict[str, _Run],
    out: Path,
    workers: Workers,
    meanwhile: Callable[[], Questions],
    say: Callable[[str], None],
) -> None:
    """Play each of these `runs` into the folder of its name, and report the progress of the slowest."""
    reached = {name: RawValue("d", 0) for name in runs}  # hours, in memory that the workers share

    def left() -> list[str]:
        return [name for name in runs if name not in workers.answers][: workers.jobs]

    def tell() -> None:
        last = min(left(), key=lambda name: reached[name].value / runs[name].hours)
        say(f"simulating {', '.join(left())}: hour {reached[last].value:.1f} of {runs[last].hours:.3g}")

    def simulate(name: str) -> bool:
        def on_progress(hour: float) -> None:
            reached[name].value = hour
            if workers.jobs == 1:
                tell()

        runs[name].play(out / name, on_progress)
        return True

    def questions() -> Questions:
        tell()
        own: Questions = {name: partial(simulate, name) for name in runs}
        return {**own, **meanwhile()}

    workers.work(questions, lambda: not left())


def _refuse_idle_hours(scenario: ResolvedScenario, hours: int) -> None:
    """Raise `UserError` if the plan would run on after the scenario's own readings end.

    Those idle hours would make the survey look cheap.
    """
    busy_hours = hours if scenario.traffic is None else max(scenario.traffic, default=-1) + 1
    if hours > busy_hours:
        raise UserError(
            f"the scenario's readings last {counted(busy_hours, 'hour')}, and --hours is {hours};"
            " give fewer hours, or leave [traffic] out"
        )
