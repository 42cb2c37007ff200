"""Finding where the loss of 40% of the motes would hurt a planned site most, and whether sealing would go on.

Landslides are tried all over the site by calculation alone, and the worst is then played in the simulator. A
landslide is *withstood* if the survey would go on sealing after it.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import cycle, islice
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.audit.promises.p7_liveness import PERCENT_IN_TIME, SLOW_TIER
from frostline.audit.record import Mask, read_record
from frostline.audit.subsets import distances_m
from frostline.formats.survey import HOUR_S, Survey
from frostline.geo.geography import Point
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_enough
from frostline.plan.calm_run import Budget
from frostline.plan.site import Site
from frostline.plan.sizing import better_settings, fewest_motes, survivors_of
from frostline.routes.paths import far_apart
from frostline.sim.faults import Destroy
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.sim.simulator import Simulator

BURIED_PERCENT = 25  # of the motes, as in promise 2. The rest of the loss is scattered
TRIAL_HOURS = 6  # so that the readings of an hour and a half after the roll call each have three hours
_LOSS_HOUR = 1.4  # after the first rounds
_ROLL_CALL_HOUR = 1.5
_TRIES = 32  # each with its own scatter. All must be withstood, and the worst is simulated
# So few often miss a failure that comes once in thirty, so it is also counted in a larger sample. Some
# scatter cuts any site, so not all of those can be demanded.
SAMPLE = 1_000
FAILING_PERCENT_MAX = 1
# Of the survivors. A mote that is cut off seals nothing more. The scattered loss strands a few on any site,
# and more than this means that a lobe has been severed (journal/planning.md).
_CUT_OFF_PERCENT_MAX = 10


class Landslide(NamedTuple):
    """One way to lose 40% of the motes. `joined` is the size of the largest connected group of survivors."""

    place_m: Point
    lost: Mask
    joined: Mask

    @property
    def cut_off(self) -> int:
        return int((~self.lost & ~self.joined).sum())

    @property
    def severs(self) -> bool:
        return 100 * self.cut_off > _CUT_OFF_PERCENT_MAX * int((~self.lost).sum())

    def is_withstood(self, survey: Survey) -> bool:
        """Whether the survey would go on sealing: nearly all survivors stay connected, and they
        are enough.
        """
        return not self.severs and can_seal(survey, int(self.joined.sum()))


def landslides(
    site: Site,
    seed: int,
    places_m: Sequence[Point] = (),
    buried_percent: int = BURIED_PERCENT,
    tries: int = _TRIES,
) -> list[Landslide]:
    """Work out landslides at `places_m`, or else all over the site, and return them with the worst first."""
    motes = len(site.basin)
    buried = min(round(buried_percent / 100 * motes), motes - survivors_of(motes))
    found = []
    places_m = places_m or far_apart(site.basin.positions_m, [], tries)
    for number, place_m in enumerate(islice(cycle(places_m), max(tries, len(places_m)))):
        nearest = np.argsort(distances_m(site.points, np.array(place_m)), kind="stable").tolist()
        lost = np.ones(motes, dtype=np.bool_)
        lost[stream(seed, "landslide", number).sample(nearest[buried:], survivors_of(motes))] = False
        found.append(Landslide(place_m, lost, site.graph.largest_part(~lost)))
    return sorted(found, key=lambda one: -one.cut_off)


def percent_not_withstood(
    site: Site, survey: Survey, seed: int, places_m: Sequence[Point], buried_percent: int
) -> float:
    sample = landslides(site, seed, places_m, buried_percent, SAMPLE)
    return 100 * sum(not one.is_withstood(survey) for one in sample) / len(sample)


def can_seal(survey: Survey, joined: int) -> bool:
    """Whether the survey could seal after losing 40% and a roll call, with `joined` survivors connected.

    The other survivors count as silent.
    """
    return is_enough(survey, survivors_of(survey.deployed), joined)


def play_landslide(
    scenario: ResolvedScenario, site: Site, slide: Landslide, out: Path, on_progress: Callable[[float], None]
) -> None:
    lost = tuple(np.flatnonzero(slide.lost).tolist())
    trial = replace(
        scenario,
        basin=site.basin,
        hours=TRIAL_HOURS,
        traffic=None,
        faults=[Destroy(number=0, at_s=_LOSS_HOUR * HOUR_S, motes=lost, until_s=None)],
        flights=[FlightPlan(0, _ROLL_CALL_HOUR * HOUR_S, tuple(range(len(site.basin))), roll_call=True)],
    )
    Simulator(trial.fully_loaded(), out, DEFAULT_PROTOCOL).run(None, on_progress)


class LandslideRun:
    """The result of simulating the worst of `slides`, read from the folder that `play_landslide` wrote.

    - `failing` are the landslides that are not withstood, and `failing_percent` is their share of a larger
      sample.
    - `stopping` are those that leave too few motes connected for any seal.
    - `percent` is how many readings of the connected survivors sealed in time.
    """

    def __init__(self, slides: Sequence[Landslide], run: Path, failing_percent: float = 0) -> None:
        record = read_record(run)
        self.slides = slides
        self.failing_percent = failing_percent
        self.worst = slides[0]
        self._survey = record.survey
        self._geography = record.geography
        self.failing = [one for one in slides if not one.is_withstood(record.survey)]
        self.stopping = [one for one in slides if not can_seal(record.survey, int(one.joined.sum()))]
        due = [
            row
            for row in record.ledger
            if _ROLL_CALL_HOUR <= row.at <= TRIAL_HOURS - SLOW_TIER.hours and self.worst.joined[row.mote]
        ]
        in_time = sum(row.sealed_at <= row.at + SLOW_TIER.hours for row in due)
        self.percent = 100 * in_time / len(due) if due else None

    def budget(self) -> Budget:
        """The plan's verdict on a loss of 40%. It holds only if the arithmetic and the simulator
        both say so.
        """
        name = "40% loss"
        worst = self.worst
        cut_off = f"{worst.cut_off:,} of {survivors_of(self._survey.deployed):,} survivors cut off"
        if not worst.lost.any():
            return Budget(name, None, "not tried, since one mote is more than 40% of these", "add motes")
        if worst.severs:
            return Budget(name, False, f"{cut_off}, over the {_CUT_OFF_PERCENT_MAX}% allowed", self._cause())
        if self.failing and (self.percent is None or self.percent >= PERCENT_IN_TIME):
            detail = f"{worst.joined.sum():,} survivors stay joined, too few to be sure of a seal"
            return Budget(name, False, detail, self._cause())
        if self.failing_percent > FAILING_PERCENT_MAX and not self.failing:
            detail = f"{self.failing_percent:g}% of landslides fail, over the {FAILING_PERCENT_MAX}% allowed"
            return Budget(name, False, detail, self._cause())
        if self.percent is None:
            return Budget(name, None, "no reading came to judge by", "try another --seed")
        holds = self.percent >= PERCENT_IN_TIME
        detail = f"{math.floor(10 * self.percent) / 10:g}% sealed within 3 hours"
        if worst.cut_off:
            detail += f", apart from {cut_off}"
        return Budget(name, holds, detail, "" if holds else self._cause())

    def describe(self) -> str:
        if not self.worst.lost.any():
            return "No landslide was tried. With so few motes, the loss of one stops all sealing."
        where = self._geography.place_text(*self.worst.place_m)
        return (
            f"Of {len(self.slides)} landslides tried, {len(self.failing) or 'none'} would cut off over"
            f" {_CUT_OFF_PERCENT_MAX}% of the survivors or leave too few joined to be sure of a seal."
            f" The worst, at {where}, was simulated with a roll call."
            f" Of {SAMPLE:,} that were reckoned in the same way, {self.failing_percent:g}% would."
        )

    def _cause(self) -> str:
        survey = self._survey
        survivors = survivors_of(survey.deployed)
        if not self.failing and self.failing_percent <= FAILING_PERCENT_MAX:
            return "the survivors are enough, but their links carry too little; add motes, or lower k"
        if not can_seal(survey, survivors):
            better = better_settings(survey)
            return (
                f"{survivors:,} survivors are too few for a quorum of {survey.quorum:,} and {survey.holders}"
                f" holders, which call for about {fewest_motes(survey, survey.deployed + 1):,} motes"
                + (f"; {survey.deployed:,} suit {better}" if better else "")
            )
        return (
            "the loss splits the survivors. What had sealed is safe, but the motes that are cut off cannot"
            " seal, and keep their new readings until the drone fetches them. If only some slopes can slide,"
            " name them with --landslide; if none can bury so many motes, give --buried-percent"
        )
