"""Makes sure that a busy mote does not miss the drone's call.

An idle mote listens briefly for the drone every 7.5 s, in a *standby sample*, and the call lasts 8 s. So if
other work has displaced such a sample, the mote must take an extra one. A *step* is one planned action of the
radio.
"""

from typing import Final

from frostline.mote.link.orders import SAMPLE_TICKS, ticks
from frostline.mote.link.timed_orders import Action, Receive
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import GAP, STANDBY_PERIOD

_BEFORE: Final = 2 * GAP  # a step, in which the radio takes no samples
# The radio has a new order within so long even if the processor erases flash, and any listening so shortly
# before a sample will do in its place.
_SLACK: Final = ticks(0.35)
_OVERDUE: Final = ticks(
    0.1
)  # after which an extra sample goes before any call, which may be on another channel


def cover_for_drone(station: Station, busy_since: float) -> None:
    """Schedule an extra sample if the radio's work since `busy_since` may have displaced a standby sample."""
    until = station.clock.now + _SLACK
    sample = until - until % STANDBY_PERIOD
    if sample < busy_since - _BEFORE or station.listened_at >= sample - _SLACK:
        return
    if not any(isinstance(step, ExtraSample) for step in station.agenda.steps):
        station.agenda.add(ExtraSample(station, sample))


class ExtraSample(Step):
    """The step that takes one extra sample. It receives nothing, since the drone's call need only
    be sensed.
    """

    def __init__(self, station: Station, due_at: float) -> None:
        at = station.clock.now + 2 * GAP
        if is_overdue := at > due_at + _OVERDUE:
            at -= GAP
            while (free := station.agenda.clash(at, at + SAMPLE_TICKS)) is not None:
                at = free + 1
        super().__init__(at, at + SAMPLE_TICKS, is_firm=is_overdue)
        self._station = station
        self._due_at = due_at

    def action(self) -> Action:
        at = self._station.clock.tick(self.start)
        return Receive(at, at + SAMPLE_TICKS, at + SAMPLE_TICKS, self._station.mote, "standby")

    def miss(self) -> None:
        self._station.agenda.add(ExtraSample(self._station, self._due_at))
