"""Plays one host's share of a scenario by the wall clock: its motes' sensors, faults and meters.

The motes' clock is let run only a lapse ahead of the steward's last tick. So if any of the host stops, all of
it does, and the stall in the journal is the stall that the motes had. After a stall, as after a boot, the
motes are held down until every fault that fell due meanwhile has been done to them.
"""

import math
import os
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from frostline.errors import writing
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import ReadingEvent
from frostline.testbed.cluster.config import Cluster
from frostline.testbed.cluster.disk import STAMP_WALL_S, Disk, Stamp
from frostline.testbed.cluster.events import Booted, Drained, Kinds, Look, Noticed, Offered, Stalled, metered
from frostline.testbed.cluster.gateway import Gateway
from frostline.testbed.cluster.outbox import Outbox
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.fault_plan import plan_faults
from frostline.testbed.ledger import Outcome
from frostline.testbed.meter import Meter
from frostline.testbed.process import wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.faults import Faults
from frostline.testbed.process.flash_file import BLANK_IMAGE, deployed_image, is_image, put_image
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.sensors import Sensors
from frostline.testbed.process.stage import LOOK_S
from frostline.testbed.process.worker import Worker
from frostline.testbed.scenario.resolved import Fault, Offer

_TICK_WALL_S = 0.05


class Steward:
    def __init__(
        self, cluster: Cluster, host: int, pool: MotePool, gateway: Worker, disk: Disk, outbox: Outbox
    ) -> None:
        self._cluster, self._config, self._host, self._share = (
            cluster,
            cluster.config,
            host,
            cluster.shares[host],
        )
        self._pool, self._shared, self._gateway = pool, pool.shared, gateway
        self._disk, self._outbox = disk, outbox
        stamp = disk.last_stamp
        self._spent_mj = dict.fromkeys(self._share, 0.0) | (stamp.spent_mj if stamp else {})
        self._drained = stamp.drained if stamp else []
        batteries_j = enumerate(cluster.scenario.basin.batteries_j)
        self._meter = Meter([joules - self._spent_mj.get(mote, 0) / 1_000 for mote, joules in batteries_j])
        self._queue = EventQueue()
        self._faults = Faults(pool, self._meter, self, cluster.scenario.seed)
        self._sensors = Sensors(pool, self)
        self._ticked_s = self._woken_s = self._lag_s = self._stamped_wall_s = 0.0
        self._cpu_s, self._dropped = _cpu_s(os.getpid()), 0
        self._flash_bytes: dict[int, int] = {}

    def boot(self) -> None:
        """Before the start the motes are deployed. Later they boot on what is there, or on blank flash."""
        disk, faults, now_s = self._disk, self._faults, self._config.now_s()
        as_of_s = disk.last_stamp.as_of_s if disk.last_stamp and now_s else None
        for path in map(self._pool.flash_of, self._share):
            if as_of_s is None or not is_image(path):
                with writing(path):
                    put_image(path, BLANK_IMAGE if now_s else deployed_image(self._config.protocol))
        self._outbox.append(Booted(now_s, as_of_s))
        faults.hold(self._share)
        faults.destroy(self._drained)
        self._plan(now_s, -math.inf if as_of_s is None else as_of_s)
        self._wake_at(now_s)
        # The first boot uses up the record of deployment, and no snapshot may be taken before it has.
        list(self._sensors.rpc.call_each(self._share, wire.PING, lambda _: b"", self._pool.watch))

    def run(self, on_progress: Callable[[float], None]) -> None:
        """Until the run's end."""
        config = self._config
        time.sleep(max(config.wall_s_until(0), 0))
        while self._ticked_s < config.end_s:
            self._tick()
            on_progress(self._ticked_s / HOUR_S)
            self.listen(min(max(config.wall_s_until(self._queue.next_s), 0), _TICK_WALL_S))
        self._read_meters()

    def listen(self, wall_s: float) -> None:
        self._sensors.rpc.listen(wall_s)

    def offered(self, offer: Offer, outcome: Outcome, reading: str = "") -> None:
        self._outbox.append(Offered(*offer, outcome, reading))

    def noticed(self, mote: int, notice: ReadingEvent, now_s: float) -> None:
        self._outbox.append(Noticed(now_s, mote, *notice))

    def add_drained(self, mote: int, at_s: float) -> None:
        self._drained.append(mote)
        self._outbox.append(Drained(at_s, mote))
        self._stamp(at_s)

    def add_fault(self, fault: Fault) -> None:
        """The scenario has it already, also for the hosts that never live to tell."""

    def _plan(self, now_s: float, done_s: float) -> None:
        """Every fault is played from hour 0, but what was done to flash by `done_s` is not done again."""
        faults = self._faults

        def take_snapshots(fault: Fault) -> None:
            if fault.to_s > done_s:
                faults.take_snapshots(fault)

        def begin(fault: Fault) -> None:
            if fault.at_s <= done_s and fault.kind in ("wipe", "rollback"):
                fault = replace(fault, kind="crash")
            faults.begin(replace(fault, bits=0) if fault.at_s <= done_s and fault.bits else fault)

        self._meter.hour = int(now_s // HOUR_S)
        self._queue.add(now_s, Priority.HOUR, self._open_hour)
        self._queue.add(now_s + LOOK_S, Priority.MOTE, self._look)
        plan_faults(self._queue, self._cluster.scenario, take_snapshots, faults.arm, begin, faults.end)
        for fault in self._cluster.scenario.faults:
            for at_s in {fault.to_s, fault.at_s}:
                if fault.kind in ("wipe", "rollback", "corrupt") and at_s > done_s:
                    self._queue.add(at_s, Priority.FAULT, self._stamp, at_s)  # before a mote can write again

    def _tick(self) -> None:
        config, now_s = self._config, self._config.now_s()
        if now_s > self._ticked_s + config.silence_s:
            self._faults.hold(self._share)
            self._pool.freeze(self._share)
            self._outbox.append(Stalled(now_s, self._ticked_s))
            self._wake_at(now_s)
            now_s = config.now_s()
        self._ticked_s = now_s
        self._shared.run_from(now_s, min(now_s + config.silence_s, config.end_s), config.rate)
        self._lag_s = max(self._lag_s, now_s - self._queue.next_s)
        self._queue.run_until(now_s)
        self._sensors.rpc.listen(0)
        if time.monotonic() > self._stamped_wall_s + STAMP_WALL_S:
            self._stamp(now_s)

    def _wake_at(self, now_s: float) -> None:
        self._ticked_s = self._woken_s = now_s
        self._shared.run_from(now_s, now_s, self._config.rate)
        self._queue.run_until(now_s)
        self._stamp(now_s)
        self._faults.release(self._share)

    def _stamp(self, now_s: float) -> None:
        self._stamped_wall_s = time.monotonic()
        self._outbox.sync()
        self._disk.stamp(Stamp(self._cluster.fingerprint, now_s, self._spent_mj, self._drained))

    def _open_hour(self) -> None:
        hour = self._meter.hour
        for offer in self._cluster.scenario.offers_in(hour):
            if self._cluster.host_of[offer.mote] == self._host:
                self._queue.add(offer.at_s, Priority.OFFER, self._offer, offer)
        self._queue.add(float((hour + 1) * HOUR_S), Priority.HOUR, self._close_hour)

    def _offer(self, offer: Offer) -> None:
        """One that fell due while the host was away gets no reply, and so no event."""
        if offer.at_s >= self._woken_s:
            self._sensors.offer(offer)

    def _close_hour(self) -> None:
        self._read_meters()
        self._outbox.append(Kinds(self._ticked_s, self._meter.kinds()))
        self._meter.close_hour(lambda _: 0)  # for the batteries' sake; the merge makes the rows
        self._open_hour()

    def _look(self) -> None:
        self._pool.watch()
        self._read_meters()
        self._faults.drain_batteries()
        self._queue.add(self._ticked_s + LOOK_S, Priority.MOTE, self._look)

    def _read_meters(self) -> None:
        tally, *others = self._pool.ask_shards(ChannelShard.hand_over)
        for other in others:
            tally.add(other)
        self._meter.tally.add(tally)
        now_s, radio = round(self._ticked_s, 6), []
        for mote in self._share:
            self._spent_mj[mote] += tally.energy_mj(mote)
            flash_bytes = int(self._shared.flash_bytes[mote])
            if tally.sent_at_s[mote] or tally.rx_frames[mote] or flash_bytes != self._flash_bytes.get(mote):
                radio.append(metered(tally, mote, now_s, flash_bytes))
            self._flash_bytes[mote] = flash_bytes
        lag_s = max(self._lag_s, self._shared.take_lateness_s())
        cpu_s, dropped = _cpu_s(os.getpid()), self._pool.dropped()
        load = round(lag_s, 2), round(cpu_s - self._cpu_s, 2), dropped - self._dropped
        traffic, silences = self._gateway.ask(Gateway.hand_over)
        self._outbox.append(Look(now_s, self._meter.hour, *load, traffic, silences, radio))
        self._lag_s, self._cpu_s, self._dropped = 0.0, cpu_s, dropped


def _cpu_s(process: int) -> float:
    """Of a process and all its descendants, living or reaped."""
    try:
        ticks = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:15]
        children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
    except OSError:
        return 0.0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(_cpu_s(int(child)) for child in children)
