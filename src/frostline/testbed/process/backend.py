"""The `Backend` of real processes: faults are signals and changes to files, and time is the wall clock."""

import math
import random
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

from frostline.record.events import BrownedOut, Finalised
from frostline.record.state import Recorder
from frostline.testbed.backend import Receipt
from frostline.testbed.channel import Channel
from frostline.testbed.meter import Meter, Tally
from frostline.testbed.pcap import Sniffer
from frostline.testbed.process import flash_file, wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.time_scale import POLL_WALL_S, TimeScale

POLL_S = 60.0  # survey seconds between looks at low batteries, and at frames for the sniffer
_WATCH_WALL_S = 0.25  # between looks for a dead process, for which the clock may be waiting


class ProcessBackend:
    """Implements `Backend` on a pool, which may have only a share of the basin. `sniff` sees each frame."""

    def __init__(
        self,
        pool: MotePool,
        meter: Meter,
        record: Recorder,
        time_scale: TimeScale,
        sniff: Sniffer | None = None,
    ) -> None:
        self.lag = Lag()
        self.rpc = RpcClient(pool.client_link, pool.shared, pool.addresses, self._take_notice)
        self._pool = pool
        self._shared = pool.shared
        self._meter = meter
        self._record = record
        self._time_scale = time_scale
        self._sniff = sniff
        self._destroyed: set[int] = set()
        self._low_motes: set[int] = set()
        self._check_battery: Callable[[int], None] = lambda mote: None
        self._polled_s = -math.inf
        self._began_wall_s = self._watched_wall_s = time.monotonic()

    def now_s(self) -> float:
        return self._shared.now_s()

    def advance(self, stop_s: float, next_s: float) -> float:
        shared = self._shared
        late_s = shared.take_lateness_s()
        self._time_scale.tick(shared, shared.take_frame_lateness_s(), stop_s)
        self.rpc.listen(min(shared.wall_s_until(min(next_s, stop_s)), POLL_WALL_S))
        if time.monotonic() > self._watched_wall_s + _WATCH_WALL_S:
            self.watch()
        if shared.now_s() >= self._polled_s + POLL_S:
            self._poll()
        now_s = shared.now_s()
        self.lag.note(now_s, max(late_s, now_s - next_s))
        return now_s

    def settle(self) -> None:
        """Wait until every mote that is up has booted, answered its offers and had its notices taken."""
        unsettled = list(self._pool.addresses)
        while unsettled or self.rpc.awaits_reply():
            replies = self.rpc.call_each(unsettled, wire.PING, lambda _: b"", self.watch)
            unsettled = [mote for mote, reply in replies if not reply.granted]
            self.rpc.listen(0.01)
            self.watch()
        self._pass_on_frames()

    def watch(self) -> None:
        """Raise if a mote has died by itself."""
        self._watched_wall_s = time.monotonic()
        self._pool.watch()

    def finish(self) -> dict[str, Any]:
        """Take the last replies, and return what run.json should say of how the machine kept up."""
        self.rpc.hang_up()
        self.lag.dropped = self._pool.dropped()
        return {
            "lag_s": round(self.lag.worst_s, 1),
            "wall_s": round(time.monotonic() - self._began_wall_s, 1),
            "lagged": self.lag.spells(),
            "dropped_datagrams": self.lag.dropped,
        }

    def submit(self, mote: int, payload: bytes, done: Callable[[Receipt], None]) -> None:
        def answered(reply: wire.Reply | None) -> None:
            if reply is None:
                done(Receipt(self.now_s(), "unknown"))
            elif reply.granted:
                done(Receipt(reply.at_s, "accepted", reading=reply.body.decode()))
            else:
                done(Receipt(reply.at_s, "refused", refusal=reply.body.decode()))

        if self._shared.is_up(mote):
            self.rpc.call(mote, wire.OFFER, payload, answered)
        else:
            why = "it is destroyed" if mote in self._destroyed else "it is down or frozen"
            done(Receipt(self.now_s(), "refused", refusal=why))

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote, reply in self.rpc.call_each(self._living(motes), wire.SERVE, request_for, self.watch):
            if reply.granted:
                yield mote, reply.body

    def read_meters(self) -> None:
        for tally in self._pool.ask_shards(ChannelShard.take_tally):
            self.count(tally)

    def count(self, tally: Tally) -> None:
        self._meter.tally.add(tally)

    def flash_bytes(self, mote: int) -> int:
        return int(self._shared.flash_bytes[mote])

    def open_hour(self, low_motes: set[int], check_battery: Callable[[int], None]) -> None:
        self._low_motes = low_motes
        self._check_battery = check_battery
        for mote in low_motes:
            self._shared.battery_warning[mote] = float(self._meter.is_failing(mote, self.now_s()))

    def stop(self, motes: Collection[int]) -> None:
        self._pool.freeze(self._living(motes))

    def start(self, motes: Collection[int]) -> None:
        self._pool.wake(self._living(motes))

    def power_off(self, motes: Collection[int], rng: random.Random) -> None:
        shared = self._shared
        self._pool.kill(self._living(motes))
        for mote in motes:
            if shared.cut_at_s[mote]:
                self._record.add(BrownedOut(shared.cut_at_s[mote], mote))
            shared.cut_at_s[mote] = shared.power_left[mote] = 0

    def destroy(self, motes: Collection[int]) -> None:
        living = self._living(motes)
        self._destroyed.update(living)
        self._pool.kill(living)
        for mote in living:
            self._pool.flash_of(mote).unlink(missing_ok=True)

    def arm_power_cut(self, mote: int, operations: int, rng: random.Random) -> None:
        self._shared.power_left[mote] = operations

    def save_flash(self, motes: Collection[int], label: str) -> None:
        for mote in self._living(motes):
            flash_file.put_image(self._copy_of(mote, label), flash_file.image_in(self._pool.flash_of(mote)))

    def restore_flash(self, motes: Collection[int], label: str | None) -> None:
        for mote in self._living(motes):
            image = (
                flash_file.BLANK_IMAGE if label is None else flash_file.image_in(self._copy_of(mote, label))
            )
            flash_file.put_image(self._pool.flash_of(mote), image)

    def flip_bits(self, motes: Collection[int], bits: int, rng: random.Random) -> None:
        for mote in self._living(motes):
            flash_file.flip_bits(self._pool.flash_of(mote), bits, rng)
            self._shared.flash_edits[mote] += 1

    def skew(self, motes: Collection[int], jump_s: float) -> None:
        for mote in motes:
            self._shared.skew_s[mote] += jump_s
        self._pool.nudge(self._living(motes))

    def change_channel(self, change: Callable[[Channel], None]) -> None:
        self._pool.ask_shards(ChannelShard.change_channel, change)

    def _living(self, motes: Collection[int]) -> list[int]:
        return [mote for mote in motes if mote in self._pool.addresses and mote not in self._destroyed]

    def _copy_of(self, mote: int, label: str) -> Path:
        """A file, so that it outlasts a reboot of the machine."""
        return self._pool.flash_of(mote).with_suffix(f".at-{label}")

    def _take_notice(self, notice: wire.Notice) -> None:
        self._record.add(Finalised(notice.at_s, notice.mote, *notice.event))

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
