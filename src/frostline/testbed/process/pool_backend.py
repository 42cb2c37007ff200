"""What both backends of real processes share: faults are signals to the motes, and changes to their files."""

import random
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from frostline.record.events import BrownedOut, Finalised
from frostline.record.state import Recorder
from frostline.sim.flash import ERASED, Access, MemoryFlash, Snapshot, blank, snapshot_of
from frostline.testbed.process import flash_file, wire
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient

_WATCH_WALL_S = 0.25  # between looks for a dead process, for which the clock may be waiting
_ROUSE_WALL_S = 10.0  # a mote that is paused from outside all but stops the clock


class PoolBackend:
    """The part of `Backend` that concerns power and flash. A subclass adds time and the radio."""

    def __init__(self, pool: MotePool, record: Recorder) -> None:
        self.lag = Lag()
        self.rpc = RpcClient(pool.client_link, pool.shared, pool.addresses, self._take_notice, pool.rouse)
        self._pool = pool
        self._shared = pool.shared
        self._record = record
        self._destroyed: set[int] = set()
        self._began_wall_s = self._watched_wall_s = self._roused_wall_s = time.monotonic()

    def set_clock(self, now_s: float) -> None:
        """For a run that is resumed, before any mote has booted."""
        self._shared.set_clock(now_s)

    def watch(self) -> None:
        """Raise if a mote has died by itself."""
        self._watched_wall_s = time.monotonic()
        self._pool.watch()

    def _watch_if_due(self) -> None:
        if time.monotonic() > self._watched_wall_s + _WATCH_WALL_S:
            self.watch()
        if time.monotonic() > self._roused_wall_s + _ROUSE_WALL_S:
            self._roused_wall_s = time.monotonic()
            self._pool.rouse(self._pool.addresses)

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

    def flash_bytes(self, mote: int) -> int:
        return int(self._shared.flash_bytes[mote])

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
            image = flash_file.image_in(self._pool.flash_of(mote), self._pool.flash_bytes)
            flash_file.put_image(self._copy_of(mote, label), image)

    def saved_flash(self, mote: int, label: str) -> Snapshot:
        size = self._pool.flash_bytes
        return (
            snapshot_of(flash_file.image_in(self._copy_of(mote, label), size), size)
            if self._living([mote])
            else blank(size)
        )

    def restore_flash(self, motes: Collection[int], label: str | None) -> None:
        size = self._pool.flash_bytes
        for mote in self._living(motes):
            image = ERASED * size if label is None else flash_file.image_in(self._copy_of(mote, label), size)
            flash_file.put_image(self._pool.flash_of(mote), image)

    def corrupt_flash(self, motes: Collection[int], damage: Callable[[MemoryFlash], None]) -> None:
        for mote in self._living(motes):
            flash_file.corrupt(self._pool.flash_of(mote), damage, self._pool.flash_bytes)
            self._shared.flash_edits[mote] += 1

    def fail_flash(self, motes: Collection[int], access: Access, chance: float) -> None:
        for mote in motes:
            self._shared.failing[access][mote] = chance

    def _living(self, motes: Collection[int]) -> list[int]:
        return [mote for mote in motes if mote in self._pool.addresses and mote not in self._destroyed]

    def _copy_of(self, mote: int, label: str) -> Path:
        """A file, so that it outlasts a reboot of the machine."""
        return self._pool.flash_of(mote).with_suffix(f".at-{label}")

    def _take_notice(self, notice: wire.Notice) -> None:
        self._record.add(Finalised(notice.at_s, notice.mote, *notice.event))
