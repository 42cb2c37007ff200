"""Simulating an *event*, in which the sensors near a slope speed up, and some hours later it fails.

The question is how many of their last minutes of readings are lost. The slope destroys 40% of the motes, as
in the rest of the plan. A flight over the survivors follows, and its answers are decoded. The loss depends on
the moment in a round at which the slope fails, so the event is played a few times.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from statistics import median
from typing import NamedTuple

import numpy as np

from frostline.assessment.wording import counted
from frostline.audit.record import read_record
from frostline.audit.subsets import distances_m
from frostline.audit.workers import share_out
from frostline.drone.decode import decode
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.landslides import Landslide
from frostline.plan.sampling import Logger, Sampling
from frostline.plan.site import Site
from frostline.record.ledger import Offer, UrgentOffer
from frostline.sim.faults import Destroy
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.sim.simulator import Simulator

_BEGINS_S = 2 * HOUR_S  # so that the mesh has settled into its usual rounds
_FAILS_LATER_S = 30, 7 * 60 + 30, 17 * 60 + 30  # than the event's hours, in each trial
_PARTS_APART_S = 0.1  # a sensor waits for the reply to each reading of a long record
_FLIGHT_AFTER_S = HOUR_S  # by when the survivors have stored all that the dead had sent


class Event(NamedTuple):
    """How the team expects its sensors to speed up before a slope fails."""

    every_s: float  # between the records of a sensor that has sped up
    hours: float
    percent: int  # of the motes. Those nearest to the slope speed up, and all read at the same moments
    is_urgent: bool


class EventLoss(NamedTuple):
    """What an event loses, over all its trials. A refused reading counts as lost."""

    event: Event
    trials: int
    # The median over the lost motes of how long before the slide their loss begins. None if none took any.
    usual_minutes: float | None
    worst_minutes: float | None
    offered_to_the_lost: int  # from the event's start
    home_from_the_lost: int
    offered: int
    home: int
    refused: int

    def describe(self) -> str:
        event = self.event
        kind = "an urgent record" if event.is_urgent else "a record"
        every = f"{event.every_s / 60:g} min" if event.every_s >= 60 else f"{event.every_s:g} s"
        refused = f", and {self.refused:,} were refused" if self.refused else ""
        return (
            f"Event: {event.percent}% of the motes took {kind} every {every} for {event.hours:g} h, and then"
            f" 40% were lost. In {self.trials} trials {self._describe_the_lost()}. Of all"
            f" {self.offered:,} readings {self.home:,} came home{refused}."
        )

    def _describe_the_lost(self) -> str:
        if self.usual_minutes is None or self.worst_minutes is None:
            return (
                "no lost mote had taken a reading, so what a buried logger loses is not known; give"
                " --landslide the place of a logger"
            )
        return (
            "a lost mote usually lost its last"
            f" {counted(math.ceil(self.usual_minutes), 'minute')}, and at worst readings from"
            f" {counted(math.ceil(self.worst_minutes), 'minute')} before. Of the lost motes'"
            f" {self.offered_to_the_lost:,} readings {self.home_from_the_lost:,} came home"
        )

    def figures(self) -> dict[str, object]:
        return self._asdict() | {"event": self.event._asdict()}


class EventTrials:
    """The few simulations of an event, each with one of the worst landslides in `slides`.

    `names` are the folders of their runs.
    """

    def __init__(
        self,
        scenario: ResolvedScenario,
        site: Site,
        slides: Sequence[Landslide],
        event: Event,
        sampling: Sampling | None,
    ) -> None:
        self.names = [f"event-{number + 1}" for number in range(len(_FAILS_LATER_S))]
        self._calm, self._site, self._event = replace(scenario, basin=site.basin), site, event
        self._sampling = sampling
        self._slides = dict(zip(self.names, slides, strict=False))
        ends_s = _BEGINS_S + event.hours * HOUR_S
        self._fails_s = {name: ends_s + _FAILS_LATER_S[at] for at, name in enumerate(self.names)}

    def hours_of(self, name: str) -> float:
        return (self._fails_s[name] + _FLIGHT_AFTER_S) / HOUR_S

    def play(self, name: str, run: Path, on_progress: Callable[[float], None]) -> None:
        played = _with_event(
            self._calm, self._site, self._slides[name], self._event, self._fails_s[name], self._sampling
        )
        Simulator(played, run, DEFAULT_PROTOCOL).run(None, on_progress)

    def read(self, out: Path, jobs: int) -> EventLoss:
        """Work out what the event loses, from the runs that `play` has left in `out`."""

        def fates_of(name: str) -> list[_Fate]:
            return _fates_in(out / name, self._slides[name], self._fails_s[name])

        trials = share_out(fates_of, self.names, min(jobs, len(self.names)))
        minutes = [one for fates in trials for one in _minutes_lost(fates)]
        usual, worst = (median(minutes), max(minutes)) if minutes else (None, None)
        every = [one for fates in trials for one in fates]
        of_the_lost = [one for one in every if one.is_of_a_lost_mote]
        counts = len(of_the_lost), sum(one.is_home for one in of_the_lost), len(every)
        home, refused = sum(one.is_home for one in every), sum(one.is_refused for one in every)
        return EventLoss(self._event, len(trials), usual, worst, *counts, home, refused)


class _Fate(NamedTuple):
    """What became of one reading of the event."""

    mote: int
    minutes_before: float  # the slide
    is_of_a_lost_mote: bool
    is_refused: bool
    is_home: bool


def _with_event(
    calm: ResolvedScenario,
    site: Site,
    slide: Landslide,
    event: Event,
    fails_s: float,
    sampling: Sampling | None,
) -> ResolvedScenario:
    """The scenario with the event's traffic. Loggers whose motes are unknown are put nearest to the slope."""
    motes, flight_s = len(site.basin), fails_s + _FLIGHT_AFTER_S
    nearest = np.argsort(distances_m(site.points, np.array(slide.place_m)), kind="stable").tolist()
    fast = set(nearest[: math.ceil(event.percent * motes / 100)])
    calm, rng = replace(calm, traffic=None), stream(calm.seed, "event")

    def usual_until_s(mote: int) -> float:
        return _BEGINS_S if mote in fast else fails_s

    def logged(mote: int, one: Logger, from_s: float, until_s: float, kind: type[Offer]) -> Iterator[Offer]:
        for step in range(math.ceil((until_s - from_s) / one.every_s)):
            for part in range(one.readings):
                if (at_s := from_s + step * one.every_s + part * _PARTS_APART_S) < until_s:
                    yield kind(at_s, mote, rng.randbytes(calm.record_bytes).ljust(PAYLOAD_BYTES, b"\0"))

    offers: list[Offer] = []
    if loggers := sampling.loggers_on(nearest) if sampling else {}:
        for mote, its in sorted(loggers.items()):
            for one in its:  # out of step with each other, as in the plan's other runs
                offers += logged(mote, one, rng.uniform(0, one.every_s), usual_until_s(mote), Offer)
    else:  # only the rate is known, so each mote has one sensor whose record is one reading
        loggers = {mote: [Logger(mote, 1, math.inf)] for mote in fast}
        for hour in range(math.ceil(flight_s / HOUR_S)):
            offers += (
                one for one in calm.offers_in(hour, is_full=True) if one.at_s < usual_until_s(one.mote)
            )
    for mote in sorted(fast):
        for one in loggers.get(mote, ()):
            quick = one._replace(every_s=min(one.every_s, event.every_s))
            offers += logged(mote, quick, _BEGINS_S, fails_s, UrgentOffer if event.is_urgent else Offer)
    traffic = defaultdict(list)
    for offer in sorted(offers):
        traffic[int(offer.at_s // HOUR_S)].append(offer)
    lost = Destroy(number=0, at_s=fails_s, motes=tuple(np.flatnonzero(slide.lost).tolist()), until_s=None)
    flight = FlightPlan(0, flight_s, tuple(range(motes)), roll_call=False)
    return replace(
        calm, hours=(flight_s + 1) / HOUR_S, traffic=dict(traffic), faults=[lost], flights=[flight]
    )


def _fates_in(run: Path, slide: Landslide, fails_s: float) -> list[_Fate]:
    record = read_record(run)
    (flight,) = record.flights
    decoded = decode(record.survey, (record.answer(flight, mote) for mote in flight.current))
    home = {one.reading for one in decoded.readings}
    return [
        _Fate(
            row.mote,
            (fails_s - row.at * HOUR_S) / 60,
            bool(slide.lost[row.mote]),
            row.outcome == "refused",
            row.reading in home,
        )
        for row in record.ledger
        if row.at * HOUR_S >= _BEGINS_S
    ]


def _minutes_lost(fates: Sequence[_Fate]) -> list[float]:
    """For each destroyed mote that took a reading, how many of its last minutes of readings were lost.

    That is the age of its oldest reading that did not come home, or 0.
    """
    minutes = defaultdict[int, float](float)
    for one in fates:
        if one.is_of_a_lost_mote:
            minutes[one.mote] = max(minutes[one.mote], 0 if one.is_home else one.minutes_before)
    return list(minutes.values())
