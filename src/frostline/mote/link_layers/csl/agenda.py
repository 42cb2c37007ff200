"""What the radio is to do and when. Each `Step` becomes one timed order, and is told how that ended."""

from typing import Final

from frostline.mote.link.orders import SAMPLE_TICKS, TURN_TICKS, WAKE_TICKS
from frostline.mote.link.timed_orders import Action, Outcome
from frostline.mote.link_layers.csl.timing import GAP

NOTICE: Final = WAKE_TICKS + SAMPLE_TICKS + TURN_TICKS  # that a radio needs, to wake and assess the channel


class Step:
    """It takes the radio from `start` to `end` of the link clock. Calls keep clear of one that `is_firm`."""

    def __init__(self, start: float, end: float, is_firm: bool = True) -> None:
        self.start = start
        self.end = end
        self.is_firm = is_firm
        self.frames = 1  # that it may send, or that follow it at once

    def action(self) -> Action | None:
        """What to order, as things stand. None if the step is no longer possible."""
        raise NotImplementedError

    def finish(self, outcome: Outcome) -> None:
        """The radio has begun the action, and it has ended so."""

    def miss(self) -> None:
        """Its time has passed, and the radio never began it."""


class Agenda:
    """The steps that have been agreed with neighbours, in order of time."""

    def __init__(self) -> None:
        self.steps: list[Step] = []

    def add(self, step: Step) -> None:
        place = len(self.steps)
        while place and self.steps[place - 1].start > step.start:
            place -= 1
        self.steps.insert(place, step)

    def remove(self, step: Step) -> None:
        if step in self.steps:
            self.steps.remove(step)

    def first(self, now: float) -> Step | None:
        """Those that can no longer begin in time are missed."""
        while self.steps and self.steps[0].start < now + WAKE_TICKS:
            self.steps.pop(0).miss()
        return self.steps[0] if self.steps else None

    def clash(self, start: float, end: float) -> float | None:
        """If that span is too near a firm step, the time from which the radio is free of it."""
        for step in self.steps:
            if step.is_firm and step.start < end + GAP / 2 and start < step.end + GAP / 2:
                return step.end + GAP / 2
        return None
