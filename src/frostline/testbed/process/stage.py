"""What it takes to keep one `MotePool` going, for a season or live: the clock's steps,
the meters and batteries, the drone's way to the motes, and the last words in the run's folder."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence

from frostline.testbed.event_queue import EventQueue
from frostline.testbed.ledger import Entry
from frostline.testbed.meter import Meter, Tally
from frostline.testbed.process import wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.faults import Faults
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.time_scale import POLL_WALL_S, TimeScale
from frostline.testbed.run_folder import RunFolder

LOOK_S = 60.0  # between looks at batteries and the motes' health


class Stage:
    """A base for whoever runs the show. Also the drone's `Link`."""

    def __init__(self, pool: MotePool, folder: RunFolder, meter: Meter, rpc: RpcClient, seed: int) -> None:
        self.lag = Lag()
        self._began_wall_s = time.monotonic()
        self._pool, self._shared, self._folder = pool, pool.shared, folder
        self._queue, self._meter, self._rpc = EventQueue(), meter, rpc
        self._faults = Faults(pool, meter, folder, seed)

    def now_s(self) -> float:
        return self._shared.now_s()

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote, reply in self._rpc.call_each(motes, wire.SERVE, request_for, self._watch):
            if reply.granted:
                yield mote, reply.body

    def _step(self, stop_s: float, pace: TimeScale) -> bool:
        """Let a moment pass, and do what falls due. True once the clock is held at `stop_s`."""
        queue, shared = self._queue, self._shared
        late_s = shared.take_lateness_s()
        pace.tick(shared, shared.take_frame_lateness_s(), stop_s)
        self._rpc.listen(min(shared.wall_s_until(min(queue.next_s, stop_s)), POLL_WALL_S))
        now_s = shared.now_s()
        self.lag.note(now_s, max(late_s, now_s - queue.next_s))
        queue.run_until(now_s)
        return now_s == stop_s

    def _settle(self) -> None:
        """Wait until every mote that is up has booted, answered its offers and had its notices taken."""
        unsettled = list(self._pool.addresses)
        while unsettled or self._rpc.awaits_reply():
            replies = self._rpc.call_each(unsettled, wire.PING, lambda _: b"", self._watch)
            unsettled = [mote for mote, reply in replies if not reply.granted]
            self._rpc.listen(0.01)
            self._watch()

    def _watch(self) -> None:
        self._pool.watch()

    def _look(self) -> None:
        self._watch()
        self._read_meters()
        self._faults.drain_batteries()

    def _read_meters(self) -> None:
        for tally in self._pool.ask_shards(ChannelShard.hand_over):
            self._count(tally)

    def _count(self, tally: Tally) -> None:
        self._meter.tally.add(tally)

    def _close_hour(self) -> None:
        self._read_meters()
        self._folder.add_kinds(self._meter.kinds())
        self._folder.add_radio(self._meter.close_hour(lambda mote: int(self._shared.flash_bytes[mote])))

    def _finish(self, ledger: Iterable[Entry], runner: str, hour_seconds: float | None) -> None:
        end_s, lag = self._shared.now_s(), self.lag
        self._rpc.hang_up()
        self._faults.write_unended()
        lag.dropped = self._pool.dropped()
        more = {
            "hour_seconds": hour_seconds,
            "wall_s": round(time.monotonic() - self._began_wall_s, 1),
            "lagged": lag.spells(),
            "dropped_datagrams": lag.dropped,
        }
        self._folder.finish(ledger, end_s, runner, round(lag.worst_s, 1), **more)
