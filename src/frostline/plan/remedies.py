"""Finding *remedies* for a plan that fails: a longer range, more motes or a higher quorum with which it
passes.

Each option is raised in small steps (its *ladder*) until a quick calculation of links and landslides allows
it. That value is then simulated in full (a *trial*), as the user would plan it, and is suggested only if it
passes.

A landslide that buries a quarter of the motes cuts a long glacier in two, however many they are. So where
nothing passes, the search also looks for the largest *weaker* landslide that more motes would withstand.

Each simulation answers a yes-or-no *question* (workers.py). They are played side by side, as far as there are
cores, and the result does not depend on how many.
"""

import math
from collections.abc import Callable, Hashable, Iterator
from functools import cache, partial
from itertools import zip_longest
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from frostline.errors import UserError
from frostline.plan.calm_run import CalmRun, has_run_out_of_frames
from frostline.plan.landslides import can_seal
from frostline.plan.proposal import OF_A_LINK_BUDGET, Options, Proposal
from frostline.plan.radio import gain_needed_db
from frostline.plan.sizing import fewest_motes, survivors_of
from frostline.plan.survey_plan import SurveyPlan
from frostline.plan.trial import Trial
from frostline.plan.workers import Questions, Workers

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
    """A possible remedy: one of the plan's options at a new value.

    `kept` are other options that must be given too, since they would otherwise change with it.
    """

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
    """The result of a search for remedies: which changes passed, and which failed.

    `searched` says in words how far each option could be raised. It is None if there was no search.
    """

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


class _Climb(NamedTuple):
    """How far the search has got up one option's ladder. It is final once all its `questions` are
    answered.
    """

    passed: Change | None
    failed: list[Change]
    questions: list[Questions]  # for each try
    playing: list[Change]


class Search:
    """Finds at most one remedy for each option, from at most `tries` simulated trials each.

    `read` makes a proposal from options, and `given` are the user's. The trials are played in a temporary
    folder inside `out`, so close the search afterwards.
    """

    def __init__(self, given: Options, read: Reader, tries: int, workers: Workers, out: Path) -> None:
        self._given, self._read, self._tries, self._workers = given, read, tries, workers
        self._out, self._scratch = out, list[TemporaryDirectory[str]]()
        self._ladders = cache(lambda trial: dict(_ladders(trial)))
        self._weaker = cache(_weaker_ladder)

    def ahead(self, trial: Trial) -> Questions:
        """The trials that are worth starting while the plan itself is still being simulated.

        There are none unless the plan is already bound to fail.
        """
        return self._questions(trial) if self._tries and not trial.may_pass else {}

    def remedies(self, plan: SurveyPlan, say: Callable[[str], None]) -> Remedies:
        trial, is_outline = plan.trial, plan.proposal.is_outline
        if not self._tries or not any(budget.holds is False for budget in plan.budgets):
            return Remedies(self._given, is_outline, None, [], [])

        def questions() -> Questions:
            climbs, weaker = self._climbs(trial)
            playing = [" ".join(one.playing[0].arguments) for one in (*climbs, weaker) if one.playing]
            say(f"trying {'; '.join(playing)}" if playing else "looking for a plan that passes")
            return self._questions(trial)

        self._workers.work(questions)
        climbs, weaker = self._climbs(trial)
        passed = [one.passed for one in climbs if one.passed]
        failed = [change for one in (*climbs, weaker) for change in one.failed]
        return Remedies(self._given, is_outline, list(self._ladders(trial)), passed, failed, weaker.passed)

    def close(self) -> None:
        self._workers.close()
        for folder in self._scratch:
            folder.cleanup()

    def _questions(self, trial: Trial) -> Questions:
        """The questions that the search may still need answered, the most urgent first.

        Every option's first try comes before any second, which is less likely to be needed.
        """
        self._scratch = self._scratch or [TemporaryDirectory(dir=self._out)]
        climbs, weaker = self._climbs(trial)
        in_turn = (one for some in zip_longest(*(one.questions for one in climbs)) for one in some if one)
        return {name: ask for one in (*in_turn, *weaker.questions) for name, ask in one.items()}

    def _climbs(self, trial: Trial) -> tuple[list[_Climb], _Climb]:
        """The progress on each option's ladder, and on weaker landslides, which count only if nothing else
        passes.
        """
        climbs = [self._climb(trial, ladder) for ladder in self._ladders(trial).values()]
        return climbs, self._climb(trial, [] if any(one.passed for one in climbs) else self._weaker(trial))

    def _climb(self, trial: Trial, ladder: list[Change]) -> _Climb:
        answers, climb = self._workers.answers, _Climb(None, [], [], [])
        tried, unreckoned = list[Change](), dict[Hashable, Callable[[], bool]]()
        for change in ladder:
            if len(tried) == self._tries:
                break
            if tried and change.value < _RETRY_STEP * tried[-1].value:
                continue
            if (name := (_may_pass, *change.arguments)) not in answers:
                unreckoned[name] = partial(_may_pass, trial, change.applied_to(self._given), self._read)
            if not answers.get(name):
                continue
            if unreckoned:  # one of those may come first
                break
            tried.append(change)
            runs: Questions = {
                (run, *change.arguments): partial(self._holds, run, trial, change)
                for run in (_is_calm_run_sound, _is_landslide_withstood)
            }
            if all(map(answers.get, runs)):
                return climb._replace(passed=change)
            has_failed = any(answers.get(one) is False for one in runs)
            (climb.failed if has_failed else climb.playing).append(change)
            climb.questions.append({} if has_failed else runs)
        climb.questions.append(unreckoned)
        return climb

    def _holds(self, run: Callable[[Trial, Path], bool], trial: Trial, change: Change) -> bool:
        changed = Trial(self._read(change.applied_to(self._given)), trial.hours, trial.landslides_m)
        with TemporaryDirectory(dir=self._scratch[0].name) as folder:
            return run(changed, Path(folder, "run"))


class _Failed(Exception):
    """Raised to stop a simulation early, once it is sure to fail."""


def _is_calm_run_sound(trial: Trial, run: Path) -> bool:
    @cache
    def judge(_whole_hours: int) -> None:
        if has_run_out_of_frames(run):
            raise _Failed

    try:
        trial.play_calm(run, lambda hour: judge(int(hour)))
    except _Failed:
        return False
    return CalmRun(trial.proposal.site, run).holds


def _is_landslide_withstood(trial: Trial, run: Path) -> bool:
    trial.play_landslide(run)
    return bool(trial.read_landslide(run).budget().holds)


def _ladders(trial: Trial) -> Iterator[tuple[str, list[Change]]]:
    """Yield each option that can be raised for this site: words for how far it is raised, and its steps."""
    proposal, survey = trial.proposal, trial.survey
    motes = survey.deployed
    kept = {"motes": motes} if proposal.is_outline else {}
    if proposal.radio:
        ranges_m = _steps(proposal.range_m * _STEP, proposal.range_m * _RANGE_TIMES_MAX)
        yield f"no range up to {ranges_m[-1]:,} m", [Change("range_m", one, kept) for one in ranges_m]
    if proposal.is_outline:
        counts = _counts(trial)
        yield f"no number of motes up to {counts[-1]:,}", [Change("motes", one, {}) for one in counts]
    # A higher quorum allows more silent motes, and helps with nothing else.
    may_stop = not all(can_seal(survey, int(one.joined.sum())) for one in trial.slides)
    if proposal.radio and may_stop and survey.quorum * _STEP < survivors_of(motes):
        quorums = _steps(survey.quorum * _STEP, survivors_of(motes))
        yield "no higher quorum", [Change("quorum", one, kept) for one in quorums]


def _weaker_ladder(trial: Trial) -> list[Change]:
    if not trial.proposal.is_outline or not trial.slides[0].severs:
        return []
    counts = [trial.survey.deployed, *_counts(trial)]
    smaller = (percent for percent in _SMALLER_PERCENTS if percent < trial.proposal.buried_percent)
    return [Change("motes", one, {"buried_percent": percent}) for percent in smaller for one in counts]


def _counts(trial: Trial) -> list[int]:
    survey = trial.survey
    least = fewest_motes(survey, at_least=trial.proposal.motes_needed or 1)
    return _steps(max(survey.deployed * _STEP, least), max(survey.deployed, least) * _MOTES_TIMES_MAX)


def _steps(low: float, high: float) -> list[int]:
    count = math.ceil(math.log(high / low, _STEP))
    return sorted({round(min(low * _STEP**step, high)) for step in range(count + 1)})


def _may_pass(trial: Trial, options: Options, read: Reader) -> bool:
    """Whether a quick calculation, with no simulation, finds that a plan with these `options` may pass."""
    first = trial.proposal.scenario.seed
    for seed in reversed(range(first, first + _SEEDS)):  # the plan's own is last
        try:
            changed = Trial(read(options._replace(seed=seed)), trial.hours, trial.landslides_m)
        except UserError:  # such as more motes than there are ids
            return False
        if not changed.holds_together:
            return False
    return changed.may_pass
