"""Promise 4: no value is wrong and no verdict says more than is so.

Every decode that any checker made is held to this, and so are a few from sets too small to be sure.
"""

import math
from functools import cached_property

from frostline.audit.haul import Haul, Trial
from frostline.audit.promises.base import Checker
from frostline.audit.shapes import distances_m
from frostline.audit.values import Values

_FEW_MOTES = 24  # about a batch's width, so that some batches decode and some do not


class Exact(Checker):
    promise = "4"
    title = "Never wrong"

    def examine(self, haul: Haul) -> None:
        answered, quorum = list(haul.flight.current), self.record.survey.quorum
        if not answered:
            return
        positions_m = self.record.positions_m
        away_m = distances_m(positions_m, positions_m[haul.rng.choice(answered)])
        haul.rng.shuffle(answered)
        current = [mote for mote in answered if haul.flight.current[mote]]
        for trial in (
            haul.decode("a few motes", answered[:_FEW_MOTES]),
            haul.decode("a small patch", sorted(answered, key=away_m.__getitem__)[: quorum // 3]),
        ):
            self._check_nothing_withheld(haul, trial)
        haul.decode("current motes", current[:quorum])
        haul.decode("the stalest motes", sorted(answered, key=haul.flight.current.__getitem__)[:quorum])
        picked = None
        if self.record.survey.stripes > 1:
            short = haul.rng.randrange(self.record.survey.stripes)
            others = [mote for mote in current if self.history.stripes[mote] != short]
            picked = haul.decode("a quorum picked by stripe", others[:quorum])
        for trial in haul.trials:
            self._values.check(self.finding, trial.label, trial.decoded.readings)
            if trial.motes:
                self._check_verdicts(haul, trial, is_fair=trial is not picked)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures.get("values"):
            self.finding.margin = f"{figures['values']:,} values and {figures['verdicts']:,} verdicts checked"

    @cached_property
    def _values(self) -> Values:
        return Values(self.history)

    def _check_verdicts(self, haul: Haul, trial: Trial, is_fair: bool) -> None:
        verdicts = {hour.hour: hour.verdict for hour in trial.decoded.hours}
        self.finding.count("verdicts", len(verdicts))
        hours = range(max(0, math.floor(haul.window_start)), math.floor(haul.drone_at) + 1)
        self.finding.breach(
            f"{trial.label}: no verdict", [f"hour {hour}" for hour in hours if hour not in verdicts]
        )
        missing = [
            f"hour {int(row.at)} lacks {row.reading}"
            for row in haul.sealed
            if row.reading not in trial.returned and verdicts.get(int(row.at)) == "complete"
        ]
        self.finding.breach(f"{trial.label}: called complete with a sealed reading missing", missing)
        if is_fair and sum(haul.flight.current[mote] for mote in trial.motes) >= self.record.survey.quorum:
            doubted = [
                f"hour {hour} is {verdict}" for hour, verdict in verdicts.items() if verdict != "complete"
            ]
            self.finding.breach(f"{trial.label}: not complete from a quorum of current motes", doubted)

    def _check_nothing_withheld(self, haul: Haul, trial: Trial) -> None:
        """Readings that verify are returned whatever the verdict. Pollution may rightly stand in the way."""
        if haul.everyone.decoded.suspects:
            return
        places, size = haul.places(trial.motes), len(trial.motes)
        withheld = [
            row.reading
            for batches, readings in haul.debts
            if any(haul.batches[number].needed(places, size) <= size for number in batches)
            for row in readings
            if row.reading not in trial.returned
        ]
        self.finding.breach(f"{trial.label}: of full rank, yet not returned", withheld)
