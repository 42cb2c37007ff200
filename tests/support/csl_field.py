"""A few motes that are nothing but the link layer `csl`, on the testbed's radios. No round ever runs.

Each has a real flash and a real budget. A test hands frames to their MACs, and looks at what arrives.
"""

import random
from collections.abc import Callable, Iterable
from itertools import permutations
from typing import NamedTuple

from frostline.formats.board import Board
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.events import Telemetry
from frostline.mote.link.budget import TxBudget
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.mac import Parcel
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.orders import Result
from frostline.mote.link.timed_orders import TimedOrder
from frostline.mote.link_layers.csl.layer import Csl
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.sim.event_queue import Priority
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.scripted_radios import Radios

SURVEY = Survey("field", 64, 40, DEFAULT_PROTOCOL, bytes(32), link_layer="csl")
KEY = SURVEY.mesh_key
RADIOS = {"cc2420": None, "board": Board()}
SETTLED_S = 300  # by then motes that were switched on together have measured their links
_LOSSES = 1  # the number under which the channel knows the field's filter


class Note:
    """The kind of a short message."""


class Bulk:
    """The kind of a frame of a train."""


def note(text: bytes) -> Parcel:
    return Parcel(text, Note)


def bulk(count: int) -> list[Parcel]:
    return [Parcel(bytes((number,)) * 100, Bulk, is_bulk=True) for number in range(count)]


def line(motes: int, delivery: float = 1.0) -> dict[tuple[int, int], float]:
    return {pair: delivery for pair in permutations(range(motes), 2) if abs(pair[0] - pair[1]) == 1}


def clique(motes: int, delivery: float = 1.0) -> dict[tuple[int, int], float]:
    return dict.fromkeys(permutations(range(motes), 2), delivery)


class Node:
    """One life of one mote. `got` has the frames that its link layer has delivered, with their senders."""

    def __init__(self, mote: int, flash: MemoryFlash, rng: random.Random, clock_s: float) -> None:
        config, telemetry = SURVEY.config_of(mote), Telemetry()
        self.state = State(config, flash, room_of(config), clock_s, telemetry)
        self.budget = TxBudget(self.state, 0, telemetry)
        self.budget.recall()
        self.links = NeighbourTable(mote)
        is_first = self.state.is_first_boot
        self.layer = Csl(
            LinkContext(
                config, rng, self.budget, self.links, is_first, lambda _: True, lambda: SURVEY.deployed
            )
        )
        self.layer.read_clock(clock_s)
        self.got: list[tuple[int, bytes]] = []
        self.on_frame: Callable[[int, bytes], object] = lambda sender, frame: None

    def is_sending(self) -> bool:
        return any(queue.parcels for queue in self.layer.waiting.queues.values())

    def deliver(self, sender: int, frame: bytes) -> None:
        self.got.append((sender, frame))
        self.on_frame(sender, frame)


def new_node(clock_s: float = 0.0) -> Node:
    """Mote 0, with no radio."""
    return Node(0, MemoryFlash(deployed()), random.Random(1), clock_s)


class Aired(NamedTuple):
    """A frame on the air. Wake-up frames are left out."""

    at_s: float
    sender: int
    frame: bytes
    receivers: list[int]


class Field(Radios):
    """The radio of a mote that is not switched on can still be scripted, to jam or to replay."""

    def __init__(
        self, links: dict[tuple[int, int], float], board: Board | None = None, seed: int = 1
    ) -> None:
        self.aired: list[Aired] = []
        super().__init__(links, seed, board, lambda *frame: self.aired.append(Aired(*frame)))
        self.flashes = [MemoryFlash(deployed()) for _ in self.told]
        self.nodes: dict[int, Node] = {}
        self.peak_on_s = [0.0] * len(self.told)  # in any 60 minutes of the hours that have ended
        self._rng = random.Random(seed)

    @property
    def now_s(self) -> float:
        return self.queue.now_s

    def clock_s(self, mote: int) -> float:
        return self.air.radios[mote].tick_at(self.now_s) / TICKS_PER_S

    # Time

    def wait(self, seconds: float) -> "Field":
        until_s = self.now_s + seconds
        while (hour_ends_s := (self.meter.hour + 1) * HOUR_S) <= until_s:
            self.run(hour_ends_s)
            for radio in self.air.radios:
                self.air.read_meter(radio)
            self.meter.close_hour(lambda _: 0)
            peaks_s = [row.peak_on_s for row in self.meter.on_times]
            self.peak_on_s = list(map(max, self.peak_on_s, peaks_s))
        self.run(until_s)
        return self

    def wait_for(self, condition: Callable[[], object], within_s: float, step_s: float = 1.0) -> bool:
        deadline_s = self.now_s + within_s
        while not condition() and self.now_s < deadline_s:
            self.wait(step_s)
        return bool(condition())

    def spent_mj(self, mote: int, purpose: str | None = None) -> float:
        self.air.read_meter(self.air.radios[mote])
        purposes = self.meter.purposes.items()
        return sum(spent.by_mote_mj[mote] for name, spent in purposes if purpose in (None, name))

    def peak_frames(self, mote: int) -> int:
        """In any 60 minutes."""
        times_s = [aired.at_s for aired in self.aired if aired.sender == mote]
        first = peak = 0
        for last, at_s in enumerate(times_s):
            while times_s[first] <= at_s - HOUR_S:
                first += 1
            peak = max(peak, last + 1 - first)
        return peak

    # Faults

    def switch_on(self, *motes: int, hint: tuple[int, ...] = ()) -> "Field":
        for mote in motes:
            self.air.boot(mote)
            rng = random.Random(self._rng.random())
            self.nodes[mote] = node = Node(mote, self.flashes[mote], rng, self.clock_s(mote))
            if hint:
                node.layer.resume_time(hint)
            node.layer.start(node.deliver)
            self._end_call(mote)
        return self

    def switch_off(self, mote: int) -> None:
        self.air.switch_off(mote)
        self.flashes[mote].cut_power(self._rng)
        del self.nodes[mote]

    def reboot(self, mote: int, down_s: float, has_hint: bool) -> None:
        hint = self.call(mote).layer.time_hint()
        self.switch_off(mote)
        self.wait(down_s).switch_on(mote, hint=hint if has_hint else ())

    def pause(self, mote: int, seconds: float) -> None:
        self.air.switch_off(mote)
        self.wait(seconds)
        self.air.resume(mote)

    def cut(self, *side: int) -> None:
        self.lose(lambda sender, to: (sender in side) != (to in side))

    def lose(self, is_lost: Callable[[int, int], bool]) -> None:
        """It takes a sender and a receiver, and is asked as each frame begins."""
        self.channel.filter_frames(
            _LOSSES, lambda sender, links, _: [link for link in links if not is_lost(sender, link[0])]
        )

    def heal(self) -> None:
        self.channel.remove(_LOSSES)

    # Calls into a mote

    def call(self, mote: int) -> Node:
        """The call ends when time next passes."""
        self.queue.add(self.now_s, Priority.MOTE, self._end_call, mote)
        return self._begin_call(mote)

    def send(self, mote: int, to: int, parcels: Iterable[Parcel]) -> None:
        node = self.call(mote)
        for parcel in parcels:
            node.layer.post(parcel, to)

    def reaches(self, mote: int, to: int, within_s: float = 60) -> bool:
        """Whether one message, handed over once, arrives."""
        text = self._rng.randbytes(8)
        self.send(mote, to, [note(text)])
        return self.wait_for(lambda: to in self.nodes and (mote, text) in self.nodes[to].got, within_s)

    def _begin_call(self, mote: int) -> Node:
        node = self.nodes[mote]
        node.layer.read_clock(self.clock_s(mote))
        node.state.clock.advance(self.clock_s(mote))
        return node

    def _end_call(self, mote: int) -> None:
        if not (node := self.nodes.get(mote)):
            return
        node.layer.poll()
        node.budget.reserve()
        flash = self.flashes[mote]
        self.air.use_flash(mote, flash.writes, flash.erases)
        flash.writes = flash.erases = 0
        order, node.layer.order = node.layer.order, None
        if isinstance(order, TimedOrder):
            self.air.carry_out(mote, order)

    def _tell(self, mote: int, result: Result) -> None:
        if mote in self.nodes:
            self._begin_call(mote).layer.resume(result)
            self._end_call(mote)
        else:
            super()._tell(mote, result)


def settled(links: dict[tuple[int, int], float], board: Board | None = None, seed: int = 1) -> Field:
    """Its motes were all switched on together, and know each other."""
    field = Field(links, board, seed)
    return field.switch_on(*range(len(field.flashes))).wait(SETTLED_S)
