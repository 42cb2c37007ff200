"""Watch the link layer of a mesh, to strike at a chosen step."""

from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from frostline.formats.survey import HOUR_S
from frostline.mote.link.timed_orders import Transmit
from frostline.record.mote_events import read_mote_events
from frostline.sim.faults import Fault
from frostline.sim.scenario.resolved import FlightPlan
from frostline.sim.timed_radio import SAMPLING
from tests.support.small_mesh import small_mesh
from tests.support.stages import (
    stage_of,
)


class Watch:
    """A simulated mesh that is struck, or flown over, at a moment that the test has seen come."""

    def __init__(self, out: Path, model: str, neighbours: int = 8, **changes: Any) -> None:
        self.out = out
        self.simulator = small_mesh(
            out, radio={"neighbours": neighbours, "loss": 0.1, "model": model}, **changes
        )
        self.mesh: Any = self.simulator.mesh
        self.cores: dict[int, Any] = self.mesh.cores
        self._faults = len(self.simulator.scenario.faults)
        self._flights = 0

    def wait(self, seconds: float) -> None:
        self.simulator.run_until(self.simulator.hour + seconds / HOUR_S)

    def until(self, has_come: Callable[[], Any], step_s: float = 1.0) -> Any:
        """Return what `has_come` does."""
        while not (found := has_come()):
            assert self.simulator.hour < self.simulator.scenario.hours, "the moment never came"
            self.wait(step_s)
        return found

    def rounds(self) -> dict[int, str]:
        return {mote: stage for mote, core in self.cores.items() if (stage := stage_of(core))}

    def in_state(self, state: str) -> list[int]:
        return [mote for mote, stage in self.rounds().items() if stage == state]

    def until_between_rounds(self) -> None:
        self.until(self.rounds)
        self.until(lambda: not self.rounds())

    def sending(self, mote: int) -> Transmit | None:
        """What its radio is in the middle of."""
        radio = self.mesh.air.timed[mote]
        action = radio.order.action if radio.order and radio.state != SAMPLING else None
        return action if isinstance(action, Transmit) else None

    def strike(
        self, kind: type[Fault], motes: Iterable[int], for_s: float | None = None, **more: Any
    ) -> None:
        now_s = self.mesh.now_s()
        until_s = None if for_s is None else now_s + for_s
        fault = kind(number=self._faults, at_s=now_s, motes=tuple(motes), until_s=until_s, **more)
        self.simulator.runner.faults.inject(fault)
        self._faults += 1

    def fly(self, roll_call: bool = True, **more: Any) -> None:
        motes = tuple(range(len(self.mesh.flashes)))
        self.simulator.fly(FlightPlan(self._flights, self.mesh.now_s(), motes, roll_call, **more))
        self._flights += 1

    def finish(self, hours: float) -> None:
        self.wait(hours * HOUR_S)
        self.simulator.finish()

    def events(self, kind: type, after: float = 0.0) -> list[tuple[float, int, Any]]:
        return [
            entry for entry in read_mote_events(self.out) if isinstance(entry[2], kind) and entry[0] > after
        ]

    def keys(self) -> Counter[bytes]:
        return Counter(core.keys.key for core in self.cores.values())
