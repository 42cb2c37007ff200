"""A few cc2420 radios or boards with no motes behind them. Each follows a script of orders."""

import math
import random
from typing import NamedTuple

from frostline.formats.board import Board
from frostline.formats.survey import HOUR_S
from frostline.mote.link.orders import Order, Result
from frostline.record.events import OnTimeRow, RadioRow
from frostline.sim.board_crystal import BoardCrystal
from frostline.sim.channel import Channel, Tap
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.timed_air import TimedAir


class Told(NamedTuple):
    """A result, and when it came."""

    at_s: float
    result: Result


class Radios:
    """`links` gives the delivery by sender and receiver. Without it, three radios hear each other well."""

    def __init__(
        self,
        links: dict[tuple[int, int], float] | None = None,
        seed: int = 1,
        board: Board | None = None,
        tap: Tap | None = None,
    ) -> None:
        links = links or {(one, other): 1.0 for one in range(3) for other in range(3) if one != other}
        motes = range(1 + max(map(max, links)))
        out = [[(to, share) for (sender, to), share in links.items() if sender == mote] for mote in motes]
        rng = random.Random(seed)
        self.queue = EventQueue()
        self.channel = Channel(out, rng)
        self.meter = OnTimeMeter([math.inf] * len(motes), board)
        crystals = [BoardCrystal(rng, board) if board else Crystal(rng) for _ in motes]
        self.air = TimedAir(out, crystals, self.channel, self.queue, self.meter, tap, board, seed)
        self.air.start(self._tell)
        self.told: list[list[Told]] = [[] for _ in motes]
        self._scripts: list[list[Order]] = [[] for _ in motes]

    def at(self, at_s: float, mote: int, *orders: Order) -> "Radios":
        """Give the first order then, and each of the others as soon as the one before has ended."""
        self.queue.add(at_s, Priority.MOTE, self._begin, mote, list(orders))
        return self

    def run(self, until_s: float) -> "Radios":
        self.queue.run_until(until_s)
        return self

    def frames(self, mote: int) -> list[bytes]:
        return [result.frame for _, result in self.told[mote] if result.sender >= 0]

    def close_hour(self) -> list[tuple[RadioRow, OnTimeRow]]:
        """Play to the hour's end, and return its rows by mote."""
        self.run((self.meter.hour + 1) * HOUR_S)
        for radio in self.air.radios:
            self.air.read_meter(radio)
        return list(zip(self.meter.close_hour(lambda _: 0), self.meter.on_times, strict=True))

    def _begin(self, mote: int, orders: list[Order]) -> None:
        self._scripts[mote] = orders
        self.air.carry_out(mote, orders.pop(0))

    def _tell(self, mote: int, result: Result) -> None:
        self.told[mote].append(Told(self.queue.now_s, result))
        if self._scripts[mote]:
            self.air.carry_out(mote, self._scripts[mote].pop(0))
