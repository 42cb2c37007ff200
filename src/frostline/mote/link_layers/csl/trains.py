"""Sends a *train*: a burst of unacknowledged frames (*cars*), to one neighbour or to several.

A *step* is one planned action of the radio.
"""

from collections.abc import Sequence
from typing import Final

from frostline.formats.csl import Train
from frostline.mote.link.timed_orders import ANYONE, Action, Outcome, Transmit
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CALL_TICKS, GAP, train_ticks

# For the callee's processor to take a train in, before it replies: 1,000 bytecodes and 50 for each car
_TICKS_PER_TRAIN: Final = 120
_TICKS_PER_CAR: Final = 6
_TURN: Final = 3 * (CALL_TICKS + GAP)  # for one who shares a train to reply, and to be sent its repairs
_SCATTERED_LOSS: Final = 0.22
_REPEATED_FRAMES: Final = 16
_COPIES_MAX: Final = 4


def with_repeats(station: Station, to: int, cars: Sequence[bytes]) -> Sequence[bytes]:
    """The frames of a burst, repeated a few times if it is short and the link loses single frames now and
    then.

    That is cheaper than asking again for a lost frame, which would take a dozen.
    """
    if station.acks_lost < _SCATTERED_LOSS or station.links[to].prr_out > 1 - _SCATTERED_LOSS:
        return cars
    return list(cars) * min(max(_REPEATED_FRAMES // len(cars), 1), _COPIES_MAX)


class SendTrain(Step):
    """The step that sends a burst, whose order must reach the radio by `start`.

    Over a serial line the burst goes later, by twice the time that its bytes take there.
    """

    def __init__(
        self, station: Station, motes: list[int], cars: Sequence[bytes], start: float, channel: int
    ) -> None:
        self._channel = channel
        self._line = line = station.line_ticks(cars)
        self._at = at = start + 2 * line
        self._ticks = ticks = train_ticks(cars)
        super().__init__(start, at + ticks)
        self.frames = len(cars)
        self.motes = motes
        self.untold = list(motes)  # by a call, of when it comes
        self._station = station
        self._cars = cars

    def announcement(self, mote: int, call_at: float) -> Train:
        wait = self._line + _TICKS_PER_TRAIN + _TICKS_PER_CAR * self.frames + self.motes.index(mote) * _TURN
        return Train(self.frames, round(self._at - call_at), self._ticks, wait, self._channel)

    def action(self) -> Action | None:
        station = self._station
        cars = self._cars[: station.budget.bulk_left()]
        if not cars or len(self.untold) == len(self.motes):
            return None
        to = ANYONE if self.motes[1:] else self.motes[0]
        return Transmit(station.clock.tick(self._at), to, cars, "trains", channel=self._channel)

    def finish(self, outcome: Outcome) -> None:
        self.miss()

    def miss(self) -> None:
        self.motes = []
