"""For a plan that fails: a longer range, more motes or a higher quorum with which it passes.

Each is raised in small steps until the arithmetic of links and landslides allows it. That value is then
planned in full, as the user would plan it, and is named only if that plan passes.

A landslide that buries a quarter of the motes cuts a long glacier in two, however many they are. So where
nothing passes, it also looks for the largest landslide that more motes would withstand.
"""

import math
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from frostline.errors import UserError
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.landslides import FAILING_PERCENT_MAX, landslides, percent_not_withstood
from frostline.plan.proposal import OF_A_LINK_BUDGET, Options, Proposal
from frostline.plan.radio import gain_needed_db
from frostline.plan.sizing import fewest_motes, survivors_of
from frostline.plan.survey_plan import SurveyPlan

_STEP = 1.1  # from one value to the next. A range is seldom known better than that
_RETRY_STEP = 1.3  # past a value that failed in the simulator, since each such try takes minutes
_RANGE_TIMES_MAX = 4  # which takes 20 dB more: about all that antennas could add
_MOTES_TIMES_MAX = 3  # beyond which it is another survey, at another price
# A value must withstand the links and landslides of so many seeds. With one, a search finds the value at
# which that draw happens to miss (journal/planning.md).
_SEEDS = 8
_SMALLER_PERCENTS = 10, 5, 2, 1  # of the motes: what the smaller landslides bury

Reader = Callable[[Options], Proposal]


class Change(NamedTuple):
    """One option at a new value. `kept` are options that would otherwise follow it."""

    option: str
    value: int
    kept: dict[str, int]

    @property
    def arguments(self) -> list[str]:
        pairs = {self.option: self.value, **self.kept}.items()
        return [word for name, value in pairs for word in (f"--{name.replace('_', '-')}", str(value))]

    def applied_to(self, options: Options) -> Options:
        changed: dict[str, Any] = {self.option: self.value, **self.kept}
        if self.option == "range_m":
            changed |= dict.fromkeys(OF_A_LINK_BUDGET)
        return options._replace(**changed)


class Remedies(NamedTuple):
    """`searched` says in words how far each option could be raised. It is None if there was no search."""

    given: Options
    is_outline: bool
    searched: list[str] | None
    passed: list[Change]
    failed: list[Change]  # in the simulator
    weaker: Change | None = None  # passes with a smaller landslide than was asked for

    def describe(self) -> list[str]:
        if self.searched is None:
            return []
        if self.passed:
            return [self._describe_passed(change) for change in self.passed]
        if not self.searched:
            return ["No other range or number of motes was tried, since the files settle both."]
        lines = [f"Nothing within reason was found to pass: {'; '.join(self.searched)}."]
        if self.failed:
            tried = "; ".join(" ".join(change.arguments) for change in self.failed)
            lines.append(f"These were simulated, and failed too: {tried}. A higher --tries goes further.")
        if self.weaker:
            lines.append(
                "The site's shape is the cause: a landslide of this size cuts it in two. It withstands a"
                f" smaller one, and passes that weaker trial with {' '.join(self.weaker.arguments)}."
            )
        if not self.is_outline:
            lines.append(
                "More motes were not tried, since the layout settles them. Plan its outline for that."
            )
        return lines

    def _describe_passed(self, change: Change) -> str:
        text = f"It passes the same trial with {' '.join(change.arguments)}"
        if change.option != "range_m":
            return f"{text}."
        if self.given.power_dbm is not None:
            text += ", in place of the power, sensitivity and gain"
        lacking_db = round(gain_needed_db(change.value))
        return text + (
            f". That range takes about {lacking_db} dB more than a CC2420 has." if lacking_db > 0 else "."
        )


def find_remedies(
    plan: SurveyPlan, given: Options, read: Reader, tries: int, jobs: int, say: Callable[[str], None]
) -> Remedies:
    """At most one for each option, from at most `tries` simulated plans each. `plan` is of `read(given)`."""
    if not tries or not any(budget.holds is False for budget in plan.budgets):
        return Remedies(given, plan.proposal.is_outline, None, [], [])
    ladders = dict(_ladders(plan))
    remedies = Remedies(given, plan.proposal.is_outline, list(ladders), [], [])

    def first_to_pass(ladder: list[Change]) -> Change | None:
        vain: list[Change] = []
        for change in ladder:
            if len(vain) == tries:
                break
            say(f"trying {' '.join(change.arguments)}")
            options = change.applied_to(given)
            if (vain and change.value < _RETRY_STEP * vain[-1].value) or not _may_pass(plan, options, read):
                continue
            with TemporaryDirectory(dir=plan.out) as folder:
                trial = SurveyPlan(
                    read(options), Path(folder), plan.hours, jobs, landslides_m=plan.landslides_m
                )
            if trial.holds:
                return change
            vain.append(change)
            remedies.failed.append(change)
        return None

    remedies.passed.extend(filter(None, map(first_to_pass, ladders.values())))
    if remedies.passed or not plan.proposal.is_outline or not plan.landslide.worst.severs:
        return remedies
    counts = [len(plan.proposal.site.basin), *_counts(plan)]
    smaller = (percent for percent in _SMALLER_PERCENTS if percent < plan.proposal.buried_percent)
    weaker = [Change("motes", one, {"buried_percent": percent}) for percent in smaller for one in counts]
    return remedies._replace(weaker=first_to_pass(weaker))


def _ladders(plan: SurveyPlan) -> Iterator[tuple[str, list[Change]]]:
    """For each option that the site's files leave open: how far it is raised, in words, and the steps."""
    proposal = plan.proposal
    survey = plan.calm.record.survey
    motes = survey.deployed
    kept = {"motes": motes} if proposal.is_outline else {}
    if proposal.radio:
        ranges_m = _steps(proposal.range_m * _STEP, proposal.range_m * _RANGE_TIMES_MAX)
        yield f"no range up to {ranges_m[-1]:,} m", [Change("range_m", one, kept) for one in ranges_m]
    if proposal.is_outline:
        counts = _counts(plan)
        yield f"no number of motes up to {counts[-1]:,}", [Change("motes", one, {}) for one in counts]
    # A higher quorum allows more silent motes, and helps with nothing else.
    if proposal.radio and plan.landslide.stopping and survey.quorum * _STEP < survivors_of(motes):
        quorums = _steps(survey.quorum * _STEP, survivors_of(motes))
        yield "no higher quorum", [Change("quorum", one, kept) for one in quorums]


def _counts(plan: SurveyPlan) -> list[int]:
    survey = plan.calm.record.survey
    least = fewest_motes(survey, at_least=plan.proposal.motes_needed or 1)
    return _steps(max(survey.deployed * _STEP, least), max(survey.deployed, least) * _MOTES_TIMES_MAX)


def _steps(low: float, high: float) -> list[int]:
    count = math.ceil(math.log(high / low, _STEP))
    return sorted({round(min(low * _STEP**step, high)) for step in range(count + 1)})


def _may_pass(plan: SurveyPlan, options: Options, read: Reader) -> bool:
    """By arithmetic alone, which takes seconds at most."""
    first = plan.proposal.scenario.seed
    for seed in reversed(range(first, first + _SEEDS)):  # the plan's own is last
        try:
            proposal = read(options._replace(seed=seed))
        except UserError:  # such as more motes than there are ids
            return False
        site, survey = proposal.site, proposal.scenario.survey(DEFAULT_PROTOCOL, b"")
        worst = landslides(site, seed, plan.landslides_m, proposal.buried_percent)[0]
        if not (site.graph.largest_part().all() and worst.is_withstood(survey)):
            return False
    failing = percent_not_withstood(site, survey, first, plan.landslides_m, proposal.buried_percent)
    return failing <= FAILING_PERCENT_MAX
