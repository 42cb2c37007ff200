"""Whether motes that sleep can reach each other, judged by what arrives."""

from collections.abc import Callable, Collection
from contextlib import ExitStack
from random import Random
from typing import Any
from unittest.mock import patch

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import HOUR_S
from frostline.formats.waves import Report
from frostline.mote.link.orders import Order
from frostline.mote.link.timed_orders import TimedOrder
from frostline.mote.mote import Mote
from frostline.sim.simulator import Simulator

Link = tuple[int, int]  # sender and receiver

_NO_MESSAGE = bytes(8)  # its MAC is wrong, so whoever gets it drops it
_SPREAD_S = 120  # the frames of one trial are handed over within so long
_TRIALS = 3  # since in the first, many calls meet at the same sample
_PATIENCE_S = 60  # eight standby periods


def hand_over(simulator: Simulator, mote: int, act: Callable[[Any], object]) -> None:
    """Do something to that mote as within a call of its host, so that its radio gets any new order."""
    mesh = simulator.mesh
    core = mesh.cores[mote]
    core.handle_timer(mesh.clock_s(mote))
    act(core)
    core.handle_timer(mesh.clock_s(mote))
    mesh._settle(mote, core)


def links_of(simulator: Simulator, motes: Collection[int] | None = None) -> list[Link]:
    """The basin's links from or to those motes, or all of them."""
    links = simulator.scenario.basin.links
    pairs = [(sender, receiver) for sender, out in enumerate(links) for receiver, _ in out]
    return [pair for pair in pairs if motes is None or pair[0] in motes or pair[1] in motes]


def out_of_step(simulator: Simulator, motes: Collection[int] | None = None) -> list[Link]:
    """The links of those motes over which nothing arrives. It plays on for up to nine minutes."""
    links = links_of(simulator, motes)
    for _ in range(_TRIALS):
        links = links and undelivered(simulator, links, min(_SPREAD_S / len(links), 2))
    return links


def out_of_step_by(simulator: Simulator, hour: float, motes: Collection[int] | None = None) -> list[Link]:
    """The same, begun early enough that the last trial has ended by that hour."""
    trial_s = min(_SPREAD_S, 2 * len(links_of(simulator, motes))) + _PATIENCE_S
    simulator.run_until(hour - _TRIALS * trial_s / HOUR_S)
    return out_of_step(simulator, motes)


def undelivered(
    simulator: Simulator, links: list[Link], apart_s: float = 0, kind: type = Report
) -> list[Link]:
    """Hand over one frame for each link, and return those over which it has not come a minute later."""
    missing = set(links)

    def watching(receiver: int, receive: Callable[[int, bytes], object]) -> Callable[[int, bytes], object]:
        def watch(sender: int, frame: bytes) -> object:
            if frame == _NO_MESSAGE:
                missing.discard((sender, receiver))
            return receive(sender, frame)

        return watch

    with ExitStack() as stack:
        for mote, core in simulator.mesh.cores.items():
            stack.enter_context(patch.object(core.radio, "receive", watching(mote, core.radio.receive)))
        for sender, to in Random(1).sample(links, len(links)):
            hand_over(simulator, sender, lambda core, to=to: core.radio.layer.send(_NO_MESSAGE, kind, (to,)))
            simulator.run_until(simulator.hour + apart_s / HOUR_S)
        simulator.run_until(simulator.hour + _PATIENCE_S / HOUR_S)
    return sorted(missing)


class SamplingPeriods(dict[int, float]):
    """By mote, the seconds between the samples that it last ordered. `mote` is a factory for a simulator."""

    def mote(self, *arguments: Any) -> Mote:
        periods = self

        class Watched(Mote):
            def take_order(self) -> Order | None:
                order = super().take_order()
                if isinstance(order, TimedOrder) and order.sampling:
                    periods[self.config.mote] = order.sampling.period / TICKS_PER_S
                return order

        return Watched(*arguments)
