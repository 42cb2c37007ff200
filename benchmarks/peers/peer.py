"""What the peers have in common: they are motes that keep their records in RAM and never seal.

A plain reading is its name and its payload, with no tag. A peer's answer to the drone is its records, so the
answer's length is the flash that it would need. `Courier` adds routing, with retries at every hop.
"""

import math
import random
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any

from benchmarks.peers.oracle import NAME, Oracle, Route
from frostline.formats.survey import PAYLOAD_BYTES, MoteConfig
from frostline.mote.events import MoteEvent
from frostline.mote.ports import ReadingEvent

PLAIN_BYTES = NAME.size + PAYLOAD_BYTES
_RETRY_S = 1.0  # longer than any queue at a radio, so that no frame is repeated before it was sent


class Peer(ABC):
    def __init__(self, oracle: Oracle, config: MoteConfig, rng: random.Random) -> None:
        self.outbox: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self.events: deque[MoteEvent] = deque()
        self.wake_at_s = math.inf
        self._oracle, self._config, self._rng = oracle, config, rng
        self._timers: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._serials = count()

    @abstractmethod
    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None: ...

    @abstractmethod
    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]: ...

    @abstractmethod
    def _spread(self, reading: bytes, clock_s: float) -> None:
        """Take a plain reading from this mote's own sensor."""

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        name = self._oracle.name_reading(clock_s)
        self._spread(name + payload, clock_s)
        return name.hex()

    def submit_urgent_reading(self, payload: bytes, clock_s: float) -> str:
        """No peer has a use for the mark."""
        return self.submit_reading(payload, clock_s)

    def handle_timer(self, clock_s: float) -> None:
        timers = self._timers
        while timers and timers[0][0] <= clock_s:
            _, _, action, arguments = heappop(timers)
            action(*arguments, clock_s)
        self.wake_at_s = timers[0][0] if timers else math.inf

    def _at(self, at_s: float, action: Callable[..., None], *arguments: object) -> None:
        """The action gets the clock as its last argument."""
        heappush(self._timers, (at_s, next(self._serials), action, arguments))
        self.wake_at_s = self._timers[0][0]


class Courier(Peer):
    """A mote on a route takes the frame from whoever it hears first, which saves its parent a retry."""

    @abstractmethod
    def _keep(self, frame: bytes) -> None:
        """Take a frame that was routed to this mote."""

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        route, mote = self._oracle.routes.get(frame), self._config.mote
        if route is None or mote not in route.unheard:
            return
        route.unheard.remove(mote)
        if not route.unheard:
            del self._oracle.routes[frame]
        if mote in route.keepers:
            self._keep(frame)
        if mote in route.children:
            self._pass_on(frame, route, clock_s)

    def _post(self, frames: list[bytes], keepers: list[int], clock_s: float) -> None:
        """Send frames, each unlike any other under way, to these other motes."""
        children = self._oracle.tree(self._config.mote, keepers, len(frames), clock_s)
        for frame in frames:
            route = self._oracle.routes[frame] = Route(children, keepers, set().union(*children.values()))
            self._pass_on(frame, route, clock_s)

    def _pass_on(self, frame: bytes, route: Route, clock_s: float) -> None:
        if not route.unheard.isdisjoint(route.children[self._config.mote]):
            self.outbox.append(frame)
            self._at(clock_s + _RETRY_S, self._pass_on, frame, route)
