"""The `Backend` of real processes on a radio that sleeps, in which simulated time waits for each mote.

A sleeping link layer times its frames to a tenth of a millisecond, which no scheduler can follow when an hour
is played in a minute. So the simulator's `SleepingMesh` keeps the time, the air and the counts of energy. Its
motes are proxies: each call into one goes to that mote's process, and the clock stands still until it has
answered. That is called *lock step*.
"""

import math
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence

from msgspec import msgpack

from frostline.formats.survey import HOUR_S, MoteConfig, Survey
from frostline.mote.events import MoteEvent
from frostline.mote.link.orders import Order, Result
from frostline.mote.ports import Flash, ReadingEvent, Refused
from frostline.record.run_folder import RunFolder
from frostline.sim.backend import Receipt
from frostline.sim.channel import Channel
from frostline.sim.event_queue import EventQueue
from frostline.sim.flash import MemoryFlash, PowerCut
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.sleeping_mesh import SleepingMesh
from frostline.testbed.pcap import Sniffer, tap_for
from frostline.testbed.process import wire
from frostline.testbed.process.lock_step_process import Answer
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.packed_orders import pack_result, unpack_order
from frostline.testbed.process.pool_backend import PoolBackend

_STEP_S = 1.0  # the most survey time that passes between looks at the wall clock
_STEP_WALL_S = 0.05  # and the most real time, so that a live mesh near real time takes its readings promptly
_CAUGHT_UP_WALL_S = 0.5  # a run that fell behind its pace makes up no more than this, and the rest is lost


class MoteProxy:
    """Implements `SleepingMote` for a mote in another process. `call` takes the mote, a verb and a body.

    The process's writes and erases are counted on `flash`, where the mesh looks for them.
    """

    def __init__(
        self, mote: int, call: Callable[[int, int, bytes], wire.Reply], flash: MemoryFlash, clock_s: float
    ) -> None:
        self.outbox: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self.events: deque[MoteEvent] = deque()  # it stays empty, since the process logs its own
        self.wake_at_s = math.inf
        self._mote = mote
        self._call = call
        self._flash = flash
        self._order: Order | None = None
        self._orders: list[Order] = []  # since the last result
        self._ask(wire.BOOT, clock_s)

    def take_order(self) -> Order | None:
        order, self._order = self._order, None
        return order

    def handle_radio(self, result: Result, clock_s: float) -> None:
        packed = pack_result(result, self._orders)
        self._orders.clear()
        self._ask(wire.RADIO, clock_s, packed)

    def handle_timer(self, clock_s: float) -> None:
        self._ask(wire.TIMER, clock_s)

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        return self._ask(wire.OFFER, clock_s, payload).decode()

    def submit_urgent_reading(self, payload: bytes, clock_s: float) -> str:
        return self._ask(wire.URGENT_OFFER, clock_s, payload).decode()

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        return [self._ask(wire.SERVE, clock_s, request)]

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        raise NotImplementedError("a sleeping mote gets its frames as the results of its orders")

    def _ask(self, verb: int, clock_s: float, argument: object = None) -> bytes:
        reply = self._call(self._mote, verb, msgpack.encode((clock_s, argument)))
        answer = msgpack.decode(reply.body, type=Answer)
        self._order = unpack_order(answer.order) if answer.order else None
        if self._order:
            self._orders.append(self._order)
        self._flash.writes += answer.writes
        self._flash.erases += answer.erases
        self.wake_at_s = answer.wake_at_s
        self.notices += answer.notices
        if not reply.granted:
            raise Refused(answer.returned.decode())
        return answer.returned


class LockStepBackend(PoolBackend):
    """Runs a pool of mote processes in lock step, as a `Backend`. It never runs faster than
    `hour_seconds`.
    """

    def __init__(
        self,
        pool: MotePool,
        scenario: ResolvedScenario,
        survey: Survey,
        queue: EventQueue,
        meter: OnTimeMeter,
        folder: RunFolder,
        hour_seconds: float | None = None,
        sniff: Sniffer | None = None,
    ) -> None:
        super().__init__(pool, folder)
        self._mesh = SleepingMesh(scenario, survey, queue, meter, folder, self._proxy, tap_for(sniff))
        self._wall_s_a_second = (hour_seconds or 0.0) / HOUR_S
        self._step_s = min(_STEP_S, _STEP_WALL_S / self._wall_s_a_second) if hour_seconds else _STEP_S
        self._due_wall_s = time.monotonic()  # of the present survey time
        self._queue = queue

    def now_s(self) -> float:
        return self._mesh.now_s()

    def set_clock(self, now_s: float) -> None:
        super().set_clock(now_s)
        self._queue.now_s = now_s

    def advance(self, stop_s: float, next_s: float) -> float:
        reached_s = min(stop_s, self.now_s() + self._step_s)
        wall_s = time.monotonic()
        self._due_wall_s = max(self._due_wall_s, wall_s - _CAUGHT_UP_WALL_S)
        self._due_wall_s += (reached_s - self.now_s()) * self._wall_s_a_second
        if self._due_wall_s > wall_s:
            time.sleep(self._due_wall_s - wall_s)
        self._watch_if_due()
        return reached_s

    def settle(self) -> None:
        """Boot each newly started process, by making the first call to it.

        No call is ever left open, so there is nothing else to wait for.
        """
        up = filter(self._shared.is_up, self._pool.addresses)
        self._mesh.start([mote for mote in up if mote not in self._mesh.cores])
        self.watch()

    def submit(
        self, mote: int, payload: bytes, done: Callable[[Receipt], None], is_urgent: bool = False
    ) -> None:
        self._mesh.submit(mote, payload, done, is_urgent)

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        return self._mesh.exchange(motes, request_for)

    def read_meters(self) -> None:
        self._mesh.read_meters()

    def open_hour(self, low_motes: set[int], check_battery: Callable[[int], None]) -> None:
        self._mesh.open_hour(low_motes, check_battery)

    def stop(self, motes: Collection[int]) -> None:
        super().stop(motes)
        self._mesh.stop(motes)

    def start(self, motes: Collection[int]) -> None:
        super().start(motes)
        self._mesh.start(motes)

    def power_off(self, motes: Collection[int], rng: random.Random) -> None:
        super().power_off(motes, rng)
        self._mesh.power_off(motes, rng)

    def destroy(self, motes: Collection[int]) -> None:
        super().destroy(motes)
        self._mesh.destroy(motes)

    def corrupt_flash(self, motes: Collection[int], damage: Callable[[MemoryFlash], None]) -> None:
        """Damage these motes' flash.

        As in the simulator, damage may also strike writes that are not synced yet, so those are first written
        to the file.
        """
        for mote in motes:
            if mote in self._mesh.cores and self._shared.is_up(mote):
                self._call(mote, wire.WRITE_OUT, b"")
        super().corrupt_flash(motes, damage)

    def skew(self, motes: Collection[int], jump_s: float) -> None:
        self._mesh.skew(motes, jump_s)

    def change_channel(self, change: Callable[[Channel], None]) -> None:
        self._mesh.change_channel(change)

    def _proxy(
        self, config: MoteConfig, flash: Flash, rng: random.Random, clock_s: float, protocol: str
    ) -> MoteProxy:
        """Make a stand-in for a mote that runs in its own process, with its own flash and randomness."""
        return MoteProxy(config.mote, self._call, self._mesh.flashes[config.mote], clock_s)

    def _call(self, mote: int, verb: int, body: bytes) -> wire.Reply:
        self._shared.set_clock(self.now_s())  # by which the process dates its events and a brown-out
        for _, reply in self.rpc.call_each([mote], verb, lambda _: body, self.watch):
            return reply
        raise PowerCut  # it tore a write and killed itself; `watch` deals with any other death
