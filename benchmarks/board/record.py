"""Plays a scenario, and keeps the traces of its busiest relay and of its busiest root."""

import tempfile
from dataclasses import replace
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

from benchmarks.board.trace import Sent, Trace
from frostline.formats.survey import MoteConfig
from frostline.mote.events import RoundDecided
from frostline.mote.link.orders import Order, Result
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from frostline.mote.refill.asking import Refill
from frostline.mote.refill.serving import CopyServer
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator


class _Recorded:
    """A mote that notes its calls and its frames. It serves one life, with no flight."""

    def __init__(self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str) -> None:
        self.trace = Trace(None, config.mote, rng.getstate(), clock_s)  # the survey is not known yet
        self.sent = Sent()
        self._mote = mote = Mote(config, flash, rng, clock_s, protocol)
        self.outbox, self.notices, self.events = mote.outbox, mote.notices, mote.events
        self._note_outputs()

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self._call("receive_frame", (sender, frame), clock_s)

    def handle_timer(self, clock_s: float) -> None:
        self._call("handle_timer", (), clock_s)

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        return self._call("submit_reading", (payload,), clock_s)

    def handle_radio(self, result: Result, clock_s: float) -> None:
        fields = result.sensed, result.sender, result.frame, result.is_partial, result.is_late
        self.trace.add(("handle_radio", fields, clock_s))
        self._mote.handle_radio(result, clock_s)
        self._note_outputs()

    def take_order(self) -> Order | None:
        self.sent.add_order(order := self._mote.take_order())
        return order

    def _call(self, method: str, arguments: tuple[Any, ...], clock_s: float) -> Any:
        self.trace.add((method, arguments, clock_s))
        try:
            return getattr(self._mote, method)(*arguments, clock_s)
        finally:
            self._note_outputs()

    def _note_outputs(self) -> None:
        self.wake_at_s = self._mote.wake_at_s
        self.sent.add(self.outbox)


def record(scenario: ResolvedScenario, protocol: str, hours: float) -> dict[str, tuple[Trace, Sent]]:
    """By role. Faults and flights are left out.

    So is a mote that listed its pages for a refill. It would list the made-up pages of a replay too, and
    its neighbour's recorded frames would no longer answer its own.
    """
    listing = patch.object(Refill, "_list", autospec=True, side_effect=Refill._list)
    serving = patch.object(CopyServer, "_serve", autospec=True, side_effect=CopyServer._serve)
    with tempfile.TemporaryDirectory() as folder, listing as asked, serving as served:
        simulator = Simulator(replace(scenario, faults=[], flights=[]), Path(folder), protocol, _Recorded)
        simulator.run(hours)
        events = read_mote_events(Path(folder))
        sealed = [(event.sealed, mote) for _, mote, event in events if isinstance(event, RoundDecided)]
    listed = {call.args[0]._config.mote for call in asked.call_args_list + served.call_args_list}
    cores: dict[int, Any] = {mote: core for mote, core in simulator.mesh.cores.items() if mote not in listed}
    _, root = max((count, mote) for count, mote in sealed if mote in cores)
    never_roots = sorted(cores.keys() - {mote for _, mote in sealed})
    relay = max((cores[mote] for mote in never_roots), key=lambda core: core.sent.frames)
    roles = {"busiest relay": relay, "root": cores[root]}
    return {role: (replace(core.trace, survey=simulator.survey), core.sent) for role, core in roles.items()}
