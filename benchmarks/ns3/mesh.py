"""The simulator's `Mesh`, with ns-3's `lr-wpan` in place of the ideal radio. It plays no faults.

The two simulators go in lock step. ns-3 runs until the motes' next event, or until a frame ends if that is
sooner, so neither ever has to go back in time.
"""

from collections import deque
from functools import cache
from pathlib import Path
from typing import Any

from frostline.mote.ports import MoteProtocol
from frostline.sim.event_queue import Priority
from frostline.sim.mesh import Mesh
from frostline.sim.scenario.resolved import ResolvedScenario


@cache
def _compiled() -> Any:
    from ns import ns

    ns.cppyy.cppdef(Path(__file__).with_name("lr_wpan.cc").read_text())
    return ns.cppyy.gbl.frostline


class Ns3Mesh(Mesh):
    """A frame reaches a mote if ns-3 received it there and the link's own draw succeeds too."""

    def __init__(self, scenario: ResolvedScenario, *arguments: Any, accesses: int) -> None:
        super().__init__(scenario, *arguments)
        self._network = _compiled().Network(len(scenario.basin), scenario.seed, accesses)
        for sender, links in enumerate(scenario.basin.links):
            for receiver, _ in links:
                self._network.link(sender, receiver)
        self._frames: dict[int, deque[bytes]] = {}  # of the motes that have any queued
        self._is_stepping = False

    def _transmit(self, mote: int, core: MoteProtocol) -> None:
        if not core.outbox:
            return
        if not self._is_stepping:
            self._is_stepping = True
            self._network.run(self._queue.now_s)
            self._queue.add(self._queue.now_s, Priority.MOTE, self._step)
        for frame in core.outbox:
            if self._network.send(mote, len(frame)):
                self._frames.setdefault(mote, deque()).append(frame)
        core.outbox.clear()

    def _step(self) -> None:
        if not self._frames:
            self._is_stepping = False
            return
        network, queue = self._network, self._queue
        until_s = queue.next_s
        reached_s = network.run(until_s)
        if network.aired.empty() and network.dropped.empty():
            reached_s = until_s  # ns-3 rounds to nanoseconds
        reached_s = min(max(reached_s, queue.now_s), until_s)
        for sender in network.dropped:
            self._take_frame(sender)
        for aired in network.aired:
            frame = self._take_frame(aired.sender)
            queue.add(reached_s, Priority.MOTE, self._end_frame, aired.sender, frame, set(aired.receivers))
        queue.add(reached_s, Priority.MOTE, self._step)

    def _take_frame(self, sender: int) -> bytes:
        frame = self._frames[sender].popleft()
        if not self._frames[sender]:
            del self._frames[sender]
        return frame

    def _end_frame(self, sender: int, frame: bytes, received: set[int]) -> None:
        now_s = self._queue.now_s
        self._meter.tally.sent(sender, frame, now_s)
        receivers = [mote for mote in self._channel.receivers(sender, now_s) if mote in received]
        if self._tap:
            self._tap(now_s, sender, frame, receivers)
        self._deliver(sender, frame, receivers)
