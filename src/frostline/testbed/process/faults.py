"""The scenario's faults, done to real processes and files, and written down as they really happened.

A mote is up when no fault holds it down. A fault's row is written when its end is known: from when the
signal was sent, or the mote's brown-out came, until it was woken again.
"""

import random
from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace
from pathlib import Path
from typing import Protocol

from frostline.testbed.channel import RADIO_FAULTS
from frostline.testbed.meter import Meter
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.flash_file import BLANK_IMAGE, flip_bits, put_image
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.scenario.resolved import Fault, stream


class FaultBook(Protocol):
    """Such as a `RunFolder`."""

    def add_fault(self, fault: Fault) -> None: ...
    def add_drained(self, mote: int, at_s: float) -> None: ...


class Faults:
    def __init__(self, pool: MotePool, meter: Meter, folder: FaultBook, seed: int) -> None:
        self.dead: set[int] = set()
        self._pool, self._shared, self._meter, self._folder = pool, pool.shared, meter, folder
        self._seed = seed
        self._holds = dict.fromkeys(pool.addresses, 0)
        self._in_force: dict[int, list[Fault]] = {}  # by number, as they happened

    def take_snapshots(self, fault: Fault) -> None:
        for mote in self._living(fault):
            put_image(self.snapshot_of(mote, fault), self._pool.flash_of(mote).read_bytes())

    def arm(self, mote: int, operations: int, _rng: random.Random) -> None:
        self._shared.power_left[mote] = operations

    def begin(self, fault: Fault) -> None:
        shared, pool, motes = self._shared, self._pool, self._living(fault)
        at_s = shared.now_s()
        if fault.kind in RADIO_FAULTS:
            pool.ask_shards(ChannelShard.begin, fault)
        elif fault.kind == "destroy":
            self.destroy(motes)
        elif fault.kind == "freeze":
            self.hold(motes)
            pool.freeze(motes)
        elif fault.kind == "corrupt":
            rng = stream(self._seed, "damage", fault.number)
            for mote in motes:
                flip_bits(pool.flash_of(mote), fault.bits, rng)
                shared.flash_edits[mote] += 1
        elif fault.kind == "skew":
            for mote in motes:
                shared.skew_s[mote] += fault.skew_s
            pool.nudge(motes)
        else:
            self.hold(motes)
            pool.kill(motes)
            if fault.kind != "crash":
                for mote in motes:
                    snapshot = self.snapshot_of(mote, fault)
                    put_image(
                        pool.flash_of(mote), snapshot.read_bytes() if snapshot.exists() else BLANK_IMAGE
                    )
        self._in_force[fault.number] = self._as_it_happened(fault, at_s)
        if fault.until_s is None:
            self._write(fault.number, None)

    def end(self, fault: Fault) -> None:
        until_s = self._shared.now_s()
        if fault.kind in RADIO_FAULTS:
            self._pool.ask_shards(ChannelShard.end, fault)
        else:
            self.release(self._living(fault))
        if fault.kind == "rollback":
            for mote in fault.motes:
                self.snapshot_of(mote, fault).unlink(missing_ok=True)
        self._write(fault.number, until_s)

    def drain_batteries(self) -> None:
        now_s, motes = self._shared.now_s(), self._holds
        spent = [mote for mote in motes if mote not in self.dead and self._meter.spent_at_s(mote) <= now_s]
        if spent:
            self.destroy(spent)
        for mote in spent:
            self._folder.add_drained(mote, now_s)

    def write_unended(self) -> None:
        """Those still in force as the run ends keep the scenario's `until`."""
        for number, parts in list(self._in_force.items()):
            self._write(number, parts[0].until_s if parts else None)

    def hold(self, motes: Collection[int]) -> None:
        for mote in motes:
            self._holds[mote] += 1
            self._meter.set_up(mote, False, self._shared.now_s())

    def release(self, motes: Collection[int]) -> None:
        """Undo one `hold`, and wake those that have no other."""
        for mote in motes:
            self._holds[mote] -= 1
        freed = [mote for mote in motes if not self._holds[mote]]
        for mote in freed:
            self._meter.set_up(mote, True, self._shared.now_s())
        self._pool.wake(freed)

    def destroy(self, motes: Collection[int]) -> None:
        self.hold(motes)
        self.dead.update(motes)
        self._pool.kill(motes)
        for mote in motes:
            self._pool.flash_of(mote).unlink(missing_ok=True)

    def snapshot_of(self, mote: int, rollback: Fault) -> Path:
        """A file, so that it outlasts a reboot of the machine."""
        return self._pool.flash_of(mote).with_suffix(f".before-{rollback.number}")

    def _living(self, fault: Fault) -> list[int]:
        """Of this machine's motes."""
        return [mote for mote in fault.motes if mote in self._holds and mote not in self.dead]

    def _as_it_happened(self, fault: Fault, at_s: float) -> list[Fault]:
        """One part for each instant at which the fault took motes. It also ends a crash's brown-out."""
        shared = self._shared
        motes_at: dict[float, list[int]] = defaultdict(list)
        for mote in fault.motes:
            cut_at_s = 0.0
            if fault.kind == "crash":
                cut_at_s, shared.cut_at_s[mote], shared.power_left[mote] = shared.cut_at_s[mote], 0, 0
            motes_at[cut_at_s or at_s].append(mote)
        return [replace(fault, at_s=at_s, motes=tuple(motes)) for at_s, motes in sorted(motes_at.items())]

    def _write(self, number: int, until_s: float | None) -> None:
        for part in self._in_force.pop(number):
            self._folder.add_fault(replace(part, until_s=until_s))
