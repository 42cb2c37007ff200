"""The `Backend` of real processes on the ideal radio: all run at once, and time is the wall clock."""

import math
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import chain

from frostline.record.state import Recorder
from frostline.sim.backend import Receipt, refusal_of_stopped
from frostline.sim.channel import Channel
from frostline.sim.meter import Meter, Tally
from frostline.testbed.pcap import Sniffer
from frostline.testbed.process import wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.pool_backend import PoolBackend
from frostline.testbed.process.time_scale import POLL_WALL_S, TimeScale

POLL_S = 60.0  # survey seconds between looks at low batteries, and at frames for the sniffer


class ProcessBackend(PoolBackend):
    """Runs a pool of mote processes as a `Backend`.

    The pool may have only some of the survey's motes. `sniff` is shown each frame.
    """

    def __init__(
        self,
        pool: MotePool,
        meter: Meter,
        record: Recorder,
        time_scale: TimeScale,
        sniff: Sniffer | None = None,
    ) -> None:
        super().__init__(pool, record)
        self._meter = meter
        self._time_scale = time_scale
        self._sniff = sniff
        self._low_motes: set[int] = set()
        self._check_battery: Callable[[int], None] = lambda mote: None
        self._polled_s = -math.inf

    def now_s(self) -> float:
        return self._shared.now_s()

    def advance(self, stop_s: float, next_s: float) -> float:
        shared = self._shared
        late_s = shared.take_lateness_s()
        self._time_scale.tick(shared, shared.take_frame_lateness_s(), stop_s)
        self.rpc.listen(min(shared.wall_s_until(min(next_s, stop_s)), POLL_WALL_S))
        self._watch_if_due()
        if shared.now_s() >= self._polled_s + POLL_S:
            self._poll()
        now_s = shared.now_s()
        self.lag.note(now_s, max(late_s, now_s - next_s))
        return now_s

    def settle(self) -> None:
        """Wait until every running mote has booted, answered every reading offered, and passed on its notices
        of seals.
        """
        unsettled = list(self._pool.addresses)
        while unsettled or self.rpc.awaits_reply():
            replies = self.rpc.call_each(unsettled, wire.PING, lambda _: b"", self.watch)
            unsettled = [mote for mote, reply in replies if not reply.granted]
            self.rpc.listen(0.01)
            self.watch()
        self._pass_on_frames()

    def submit(
        self, mote: int, payload: bytes, done: Callable[[Receipt], None], is_urgent: bool = False
    ) -> None:
        def answered(reply: wire.Reply | None) -> None:
            if reply is None:
                done(Receipt(self.now_s(), "unknown"))
            elif reply.granted:
                done(Receipt(reply.at_s, "accepted", reading=reply.body.decode()))
            else:
                done(Receipt(reply.at_s, "refused", refusal=reply.body.decode()))

        if self._shared.is_up(mote):
            self.rpc.call(mote, wire.URGENT_OFFER if is_urgent else wire.OFFER, payload, answered)
        else:
            done(refusal_of_stopped(self.now_s(), mote in self._destroyed))

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote, reply in self.rpc.call_each(self._living(motes), wire.SERVE, request_for, self.watch):
            if reply.granted:
                yield mote, reply.body

    def read_meters(self) -> None:
        for tally in self._pool.ask_shards(ChannelShard.take_tally):
            self.count(Tally.of(tally))

    def count(self, tally: Tally) -> None:
        self._meter.tally.add(tally)

    def open_hour(self, low_motes: set[int], check_battery: Callable[[int], None]) -> None:
        self._low_motes = low_motes
        self._check_battery = check_battery

    def skew(self, motes: Collection[int], jump_s: float) -> None:
        for mote in motes:
            self._shared.skew_s[mote] += jump_s
        self._pool.nudge(self._living(motes))

    def change_channel(self, change: Callable[[Channel], None]) -> None:
        self._pool.ask_shards(ChannelShard.change_channel, change)

    def _poll(self) -> None:
        self._polled_s = self.now_s()
        self._pass_on_frames()
        # Reading the meters holds up the clock and every shard, so it is done only when a battery needs it.
        if low_motes := self._living(self._low_motes):
            self.read_meters()
            for mote in low_motes:
                self._check_battery(mote)

    def _pass_on_frames(self) -> None:
        if self._sniff:
            for sent in sorted(chain.from_iterable(self._pool.ask_shards(ChannelShard.take_frames))):
                self._sniff(*sent)
