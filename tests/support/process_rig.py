"""A mote that does what a test tells it, and a rig that steps a pool of them by hand."""

import os
import pickle
import random
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from frostline.formats.survey import MoteConfig, Survey
from frostline.mote.events import MoteEvent
from frostline.mote.ports import Flash, ReadingEvent
from frostline.record.run_folder import RunFolder
from frostline.sim.event_queue import EventQueue
from frostline.sim.faults import KINDS, Fault
from frostline.sim.injector import FaultInjector
from frostline.sim.meter import Meter, Tally
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.script import new_run_folder
from frostline.testbed.process import wire
from frostline.testbed.process.backend import ProcessBackend
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.time_scale import TimeScale
from tests.support.stub_motes import scenario

RATE = 1_000.0
GIVE_UP_S = 120  # only so that a broken test ends


class Puppet:
    """A drone request is the pickled name and arguments of one of its methods."""

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: random.Random, clock_s: float, protocol: str
    ) -> None:
        self.outbox: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self.events: deque[MoteEvent] = deque()
        self.wake_at_s = float("inf")
        self._flash, self._booted_s, self._clock_s = flash, clock_s, clock_s
        self._diary: list[bytes] = []

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self._diary.append(frame)

    def handle_timer(self, clock_s: float) -> None:
        self._diary.append(b"woke")
        self.wake_at_s = float("inf")

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        self._diary.append(payload)
        self.notices.append(ReadingEvent(payload.hex(), "sealed"))
        return payload.hex()

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        self._clock_s = clock_s
        name, arguments = pickle.loads(request)
        return [pickle.dumps(getattr(self, name)(*arguments))]

    def say(self, frame: bytes) -> None:
        self.outbox.append(frame)

    def diary(self) -> list[bytes]:
        return self._diary

    def clocks(self) -> tuple[float, float]:
        return self._booted_s, self._clock_s

    def set_alarm(self, clock_s: float) -> None:
        self.wake_at_s = clock_s

    def flash(self, name: str, *arguments: object) -> Any:
        return getattr(self._flash, name)(*arguments)

    def write(self, offset: int, data: bytes) -> None:
        self._flash.program(offset, data)
        self._flash.sync()

    def process(self) -> int:
        return os.getpid()


class Rig:
    """A `ProcessBackend` and its injector. A fault lasts until the test ends it."""

    def __init__(self, pool: MotePool, folder: RunFolder, meter: Meter) -> None:
        self.pool = pool
        self.shared = pool.shared
        self.backend = ProcessBackend(pool, meter, folder, TimeScale(None))
        self.faults = FaultInjector(self.backend, EventQueue(), meter, folder, seed=1)
        self.notices: list[wire.Notice] = []
        self.rpc = RpcClient(pool.client_link, pool.shared, pool.addresses, self.notices.append)
        self._faults = 0

    def ask(self, mote: int, name: str, *arguments: object) -> Any:
        """Raises `LookupError` if the mote gives no answer."""
        request = pickle.dumps((name, arguments))
        replies = dict(self.rpc.call_each([mote], wire.SERVE, lambda _: request, self.pool.watch))
        return pickle.loads(replies[mote].body)

    def say(self, mote: int, frame: bytes) -> Tally:
        """Returns once the frame is in its receivers' sockets, with what was metered."""
        self.ask(mote, "say", frame)
        self.ask(mote, "process")
        [tally] = self.pool.ask_shards(ChannelShard.take_tally)
        return Tally.of(tally)

    def begin(self, kind: str, *motes: int, **details: Any) -> Fault:
        fault = self.fault(kind, *motes, **details)
        self.faults.inject(fault)
        return fault

    def fault(self, kind: str, *motes: int, **details: Any) -> Fault:
        self._faults += 1
        until_s = 1e9 if KINDS[kind].lasts else None
        return KINDS[kind](number=self._faults, at_s=0.0, motes=motes, until_s=until_s, **details)


@contextmanager
def puppet_rig(folder: Path) -> Iterator[Rig]:
    """Four puppets that all hear each other. The clock runs."""
    resolved = resolve_scenario(scenario())
    survey = Survey("toy", 4, 4, "toy", bytes(32))
    with MotePool(resolved.basin, folder / "run" / "flash", RATE, None) as pool:
        run = new_run_folder(folder / "run", resolved, survey, "rig")
        rig = Rig(pool, run, Meter(resolved.basin.batteries_j))
        pool.start(survey, Puppet)
        for mote in range(4):
            rig.ask(mote, "process")
        pool.shared.run_to(1e9, RATE)
        yield rig


def wait_until(condition: Callable[[], object]) -> None:
    give_up_s = time.monotonic() + GIVE_UP_S
    while not condition():
        assert time.monotonic() < give_up_s
        time.sleep(0.01)


def descendants(process: int) -> list[int]:
    found = []
    for children in Path(f"/proc/{process}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, children.read_text().split()):
                found += [child, *descendants(child)]
    return found


def state_of(process: int) -> str:
    """Linux's letter for it, such as T for stopped, or nothing if it has ended."""
    try:
        state = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return ""
    return "" if state in "ZX" else state
