"""The *trial* that a planned site must pass: some simulated hours with no fault, and a loss of 40% of its
motes.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from frostline.formats.survey import Survey
from frostline.geo.geography import Point
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.calm_run import play
from frostline.plan.landslides import (
    FAILING_PERCENT_MAX,
    Landslide,
    LandslideRun,
    landslides,
    percent_not_withstood,
    play_landslide,
)
from frostline.plan.proposal import Proposal


@dataclass(frozen=True, eq=False)
class Trial:
    """The trial of one proposal.

    Its properties are quick calculations. Its two simulations can be played side by side.
    """

    proposal: Proposal
    hours: int  # of the calm run
    landslides_m: Sequence[Point]

    @cached_property
    def survey(self) -> Survey:
        return self.proposal.scenario.survey(DEFAULT_PROTOCOL, b"")

    @cached_property
    def slides(self) -> list[Landslide]:
        """The landslides that are tried on this site, the worst first."""
        proposal = self.proposal
        return landslides(proposal.site, proposal.scenario.seed, self.landslides_m, proposal.buried_percent)

    @cached_property
    def failing_percent(self) -> float:
        """The percentage of a larger sample of landslides after which the survey would not go on sealing."""
        site, seed = self.proposal.site, self.proposal.scenario.seed
        return percent_not_withstood(site, self.survey, seed, self.landslides_m, self.proposal.buried_percent)

    @cached_property
    def holds_together(self) -> bool:
        """Whether good links join all the motes, and the survey would go on sealing after the worst
        landslide.
        """
        return bool(self.proposal.site.graph.largest_part().all()) and self.slides[0].is_withstood(
            self.survey
        )

    @property
    def may_pass(self) -> bool:
        return self.holds_together and self.failing_percent <= FAILING_PERCENT_MAX

    def play_calm(self, run: Path, on_progress: Callable[[float], None] = lambda _: None) -> None:
        play(self.proposal.scenario, self.proposal.site, self.hours, run, on_progress)

    def play_landslide(self, run: Path, on_progress: Callable[[float], None] = lambda _: None) -> None:
        play_landslide(self.proposal.scenario, self.proposal.site, self.slides[0], run, on_progress)

    def read_landslide(self, run: Path) -> LandslideRun:
        return LandslideRun(self.slides, run, self.failing_percent)
