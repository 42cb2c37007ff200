"""Scenarios, and toy motes with which the testbed is tested apart from the protocol."""

import random
from collections import deque
from pathlib import Path
from typing import Any

from frostline.csv_files import rows_of
from frostline.formats.survey import MoteConfig
from frostline.mote.events import MoteEvent
from frostline.mote.ports import Flash, ReadingEvent, Refused
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.schema import write_scenario
from frostline.sim.simulator import Simulator

BEACON_S = 60.0
BEACON_BYTES = 20
RECORD_BYTES = 64

Table = dict[str, Any]


class Beacon:
    """Each minute, from half a minute after boot, it sends a frame and seals what it was offered.

    It appends each reading to flash, refuses an all-zero one, and remembers all that it hears.
    """

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: random.Random, clock_s: float, protocol: str
    ) -> None:
        self.outbox: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self.events: deque[MoteEvent] = deque()
        self.wake_at_s = clock_s + BEACON_S / 2
        self.booted_at_s = clock_s
        self.heard: list[tuple[int, bytes, float]] = []
        self.woke_at_s: list[float] = []
        self._flash, self._rng = flash, rng
        self._pending: list[str] = []
        self._end = 0
        while flash.read(self._end, RECORD_BYTES) != b"\xff" * RECORD_BYTES:
            self._end += RECORD_BYTES

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self.heard.append((sender, frame, clock_s))

    def handle_timer(self, clock_s: float) -> None:
        assert clock_s >= self.wake_at_s
        self.woke_at_s.append(clock_s)
        self.wake_at_s = clock_s + BEACON_S
        self.outbox.append(self._rng.randbytes(BEACON_BYTES))
        self.notices += [ReadingEvent(reading, "sealed") for reading in self._pending]
        self._pending.clear()

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        if not any(payload):
            raise Refused("all zero")
        self.append(payload)
        self._pending.append(self._rng.randbytes(8).hex())
        return self._pending[-1]

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return []

    def append(self, record: bytes) -> None:
        self._flash.program(self._end, record)
        self._flash.sync()
        self._end += RECORD_BYTES


class Doomed(Beacon):
    """A mote with a bug."""

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        raise ArithmeticError("a bug in the mote")


def scenario(motes: int = 4, k: int = 4, neighbours: int = 3, loss: float = 0.0, **keys: Any) -> Table:
    """By default, four motes that all hear each other without loss, for three hours.

    `keys` are a scenario file's own. A whole `basin` or `radio` among them overrides the numbers before it.
    """
    return {
        "name": "toy",
        "seed": 1,
        "hours": 3,
        "readings_per_hour": k,
        "basin": {"motes": motes},
        "radio": {"neighbours": neighbours, "loss": loss},
    } | keys


def write_toy(folder: Path, **changes: Any) -> Path:
    write_scenario(folder / "toy.toml", scenario(**changes))
    return folder / "toy.toml"


def simulator(folder: Path, mote: Any = Beacon, tap: Any = None, **changes: Any) -> Simulator:
    """Its run goes to `folder / "run"`, and the scenario's files are looked for in `folder`."""
    return Simulator(
        resolve_scenario(scenario(**changes), folder / "toy.toml"), folder / "run", "toy", mote, tap
    )


def play_toys(folder: Path, mote: Any = Beacon, **changes: Any) -> Simulator:
    run = simulator(folder, mote, **changes)
    run.run()
    return run


def traffic(folder: Path, *offers: tuple[float, int, bytes]) -> dict[str, str]:
    lines = [f"{at},{mote},{payload.hex()}" for at, mote, payload in offers]
    (folder / "readings.csv").write_text("\n".join(["at,mote,payload", *lines]))
    return {"readings": "readings.csv"}


def rows(folder: Path, name: str) -> list[dict[str, str]]:
    return list(rows_of(folder / "run" / name))
