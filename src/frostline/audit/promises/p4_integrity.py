"""Promise 4: no value is wrong and no verdict says more than is so.

Every decode that any checker made is held to this, and so are a few from sets too small to be sure.
"""

import math
from functools import cached_property

from frostline.audit.evidence import DecodeAttempt, FlightEvidence
from frostline.audit.promises.base import Checker
from frostline.audit.subsets import distances_m
from frostline.audit.values import ValueCheck

_FEW_MOTES = 24  # about a batch's width, so that some batches decode and some do not


class Integrity(Checker):
    """Holds every decode's values and verdicts to the ledger."""

    promise = "4"
    title = "Never wrong"

    def examine(self, evidence: FlightEvidence) -> None:
        answered = list(evidence.flight.current)
        quorum = self.record.survey.quorum
        if not answered:
            return
        positions_m = self.record.positions_m
        away_m = distances_m(positions_m, positions_m[evidence.rng.choice(answered)])
        evidence.rng.shuffle(answered)
        current = [mote for mote in answered if evidence.flight.current[mote]]
        few = [
            evidence.begin_decode("a few motes", answered[:_FEW_MOTES]),
            evidence.begin_decode("a small patch", sorted(answered, key=away_m.__getitem__)[: quorum // 3]),
        ]
        stalest = sorted(answered, key=evidence.flight.current.__getitem__)
        quorums = [
            evidence.begin_decode("current motes", current[:quorum]),
            evidence.begin_decode("the stalest motes", stalest[:quorum]),
        ]
        for wait in few:
            self._check_nothing_withheld(evidence, wait())
        for wait in quorums:
            wait()
        picked = None
        if self.record.survey.stripes > 1:
            short = evidence.rng.randrange(self.record.survey.stripes)
            others = [mote for mote in current if self.history.stripes[mote] != short]
            picked = evidence.decode("a quorum picked by stripe", others[:quorum])
        for attempt in evidence.attempts:
            self._values.check(self.finding, attempt.label, attempt.decoded.readings)
            if attempt.motes:
                self._check_verdicts(evidence, attempt, is_fair=attempt is not picked)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures.get("values"):
            self.finding.margin = f"{figures['values']:,} values and {figures['verdicts']:,} verdicts checked"

    @cached_property
    def _values(self) -> ValueCheck:
        return ValueCheck(self.history)

    def _check_verdicts(self, evidence: FlightEvidence, attempt: DecodeAttempt, is_fair: bool) -> None:
        verdicts = {hour.hour: hour.verdict for hour in attempt.decoded.hours}
        self.finding.count("verdicts", len(verdicts))
        hours = range(max(0, math.floor(evidence.window_start)), math.floor(evidence.drone_at) + 1)
        self.finding.breach(
            f"{attempt.label}: no verdict", [f"hour {hour}" for hour in hours if hour not in verdicts]
        )
        missing = [
            f"hour {int(row.at)} lacks {row.reading}"
            for row in evidence.sealed
            if row.reading not in attempt.returned and verdicts.get(int(row.at)) == "complete"
        ]
        self.finding.breach(f"{attempt.label}: called complete with a sealed reading missing", missing)
        if (
            is_fair
            and sum(evidence.flight.current[mote] for mote in attempt.motes) >= self.record.survey.quorum
        ):
            doubted = [
                f"hour {hour} is {verdict}" for hour, verdict in verdicts.items() if verdict != "complete"
            ]
            self.finding.breach(f"{attempt.label}: not complete from a quorum of current motes", doubted)

    def _check_nothing_withheld(self, evidence: FlightEvidence, attempt: DecodeAttempt) -> None:
        """Readings that verify are returned whatever the verdict. Pollution may rightly stand in the way."""
        if evidence.everyone.decoded.suspects:
            return
        places = evidence.places(attempt.motes)
        size = len(attempt.motes)
        withheld = []
        for batches, readings in evidence.groups:
            absent = [row.reading for row in readings if row.reading not in attempt.returned]
            if absent and any(evidence.batches[number].needed(places, size) <= size for number in batches):
                withheld += absent
        self.finding.breach(f"{attempt.label}: of full rank, yet not returned", withheld)
