"""Plays one host's share of a season by the wall clock: its motes' sensors, faults and meters.

The motes' clock is let run only a lapse ahead of the steward's last tick. So if any of the host stops, all of
it does, and the stall in the journal is the stall that the motes had. After a stall, as after a boot, the
motes are held down until every fault that fell due meanwhile has been done to them.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from frostline.errors import writing
from frostline.formats.survey import HOUR_S
from frostline.testbed.cluster.disk import STAMP_WALL_S, Disk
from frostline.testbed.cluster.gateway import Gateway
from frostline.testbed.cluster.journal import Booted, Drained, Journal, Kinds, Look, Stalled, metered
from frostline.testbed.cluster.pilot import Pass
from frostline.testbed.cluster.terms import Pact
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.fault_plan import plan_faults
from frostline.testbed.meter import Meter, Tally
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
_ANSWER_WALL_S = 2.0  # for a mote to answer the drone


class Steward:
    def __init__(
        self, pact: Pact, host: int, pool: MotePool, gateway: Worker, disk: Disk, journal: Journal
    ) -> None:
        self._pact, self._terms, self._host, self._share = pact, pact.terms, host, pact.shares[host]
        self._pool, self._shared, self._gateway = pool, pool.shared, gateway
        self._disk, self._journal = disk, journal
        self._queue, self._meter = EventQueue(), Meter(self._batteries_left_j())
        self._faults = Faults(pool, self._meter, journal, pact.season.seed)
        self._sensors = Sensors(pool, journal)
        self._ticked_s = self._woken_s = self._lag_s = self._stamped_wall_s = 0.0
        self._cpu_s, self._dropped = _cpu_s(os.getpid()), 0
        self._flash_bytes: dict[int, int] = {}

    def boot(self) -> None:
        """Before the start the motes are deployed. Later they boot on what is there, or on blank flash."""
        disk, faults, now_s = self._disk, self._faults, self._terms.now_s()
        as_of_s = disk.flash_as_of_s if now_s else None
        for path in map(self._pool.flash_of, self._share):
            if as_of_s is None or not is_image(path):
                with writing(path):
                    put_image(path, BLANK_IMAGE if now_s else deployed_image(self._terms.protocol))
        self._journal.add(Booted(now_s, self._host, self._terms, self._pact.fingerprint, as_of_s))
        faults.hold(self._share)
        faults.destroy([one.mote for life in disk.lives for one in life.entries if isinstance(one, Drained)])
        self._plan(now_s, -math.inf if as_of_s is None else as_of_s)
        self._wake_at(now_s)
        # The first boot uses up the record of deployment, and no snapshot may be taken before it has.
        list(self._sensors.rpc.call_each(self._share, wire.PING, lambda _: b"", self._pool.watch))

    async def run(self, on_progress: Callable[[float], None]) -> None:
        """Until the run's end."""
        terms, rpc = self._terms, self._sensors.rpc
        asyncio.get_running_loop().add_reader(self._pool.client_link, rpc.listen, 0)
        await asyncio.sleep(terms.wall_s_until(0))
        while self._ticked_s < terms.end_s:
            self._tick()
            on_progress(self._ticked_s / HOUR_S)
            await asyncio.sleep(min(terms.wall_s_until(self._queue.next_s), _TICK_WALL_S))
        self._read_meters()

    async def linger(self) -> None:
        """The clock has stopped for good, but a last flight may still call."""
        while True:
            self._sensors.rpc.listen(0)
            await asyncio.sleep(_TICK_WALL_S)

    async def pass_on(self, request: Pass) -> dict[int, bytes]:
        """The drone's requests."""
        replies: asyncio.Queue[tuple[int, wire.Reply | None]] = asyncio.Queue()
        called = [mote for mote in request.requests if self._shared.is_up(mote)]

        def call(mote: int) -> None:
            body = request.requests[mote]
            self._sensors.rpc.call(mote, wire.SERVE, body, lambda reply: replies.put_nowait((mote, reply)))

        for mote in called:
            call(mote)
        answers = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(_ANSWER_WALL_S):
                for _ in called:
                    mote, reply = await replies.get()
                    if reply and reply.granted:
                        answers[mote] = reply.body
        return answers

    def _batteries_left_j(self) -> list[float]:
        batteries_j = self._pact.season.basin.batteries_j
        spent = Tally(len(batteries_j))
        for life in self._disk.lives:
            for look in life.looks:
                look.add_to(spent)
        return [joules - spent.energy_mj(mote) / 1_000 for mote, joules in enumerate(batteries_j)]

    def _plan(self, now_s: float, done_s: float) -> None:
        """Every fault is played from the season's start, but what was done to flash by `done_s` only once."""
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
        plan_faults(self._queue, self._pact.season, take_snapshots, faults.arm, begin, faults.end)
        for fault in self._pact.season.faults:
            for at_s in {fault.to_s, fault.at_s}:
                if fault.kind in ("wipe", "rollback", "corrupt") and at_s > done_s:
                    self._queue.add(at_s, Priority.FAULT, self._stamp, at_s)  # before a mote can write again

    def _tick(self) -> None:
        terms, now_s = self._terms, self._terms.now_s()
        if now_s > self._ticked_s + terms.lapse_s:
            self._faults.hold(self._share)
            self._pool.freeze(self._share)
            self._journal.add(Stalled(now_s, self._ticked_s))
            self._wake_at(now_s)
            now_s = terms.now_s()
        self._ticked_s = now_s
        self._shared.run_from(now_s, min(now_s + terms.lapse_s, terms.end_s), terms.rate)
        self._lag_s = max(self._lag_s, now_s - self._queue.next_s)
        self._queue.run_until(now_s)
        self._sensors.rpc.listen(0)
        if time.monotonic() > self._stamped_wall_s + STAMP_WALL_S:
            self._stamp(now_s)

    def _wake_at(self, now_s: float) -> None:
        self._ticked_s = self._woken_s = now_s
        self._shared.run_from(now_s, now_s, self._terms.rate)
        self._queue.run_until(now_s)
        self._stamp(now_s)
        self._faults.release(self._share)

    def _stamp(self, now_s: float) -> None:
        self._stamped_wall_s = time.monotonic()
        self._journal.sync()
        self._disk.stamp(now_s)

    def _open_hour(self) -> None:
        hour = self._meter.hour
        for offer in self._pact.season.offers_in(hour):
            if self._pact.host_of[offer.mote] == self._host:
                self._queue.add(offer.at_s, Priority.OFFER, self._offer, offer)
        self._queue.add(float((hour + 1) * HOUR_S), Priority.HOUR, self._close_hour)

    def _offer(self, offer: Offer) -> None:
        """One that fell due while the host was away gets no reply, and so no entry."""
        if offer.at_s >= self._woken_s:
            self._sensors.offer(offer)

    def _close_hour(self) -> None:
        self._read_meters()
        self._journal.add(Kinds(self._ticked_s, self._meter.kinds()))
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
            flash_bytes = int(self._shared.flash_bytes[mote])
            if tally.sent_at_s[mote] or tally.rx_frames[mote] or flash_bytes != self._flash_bytes.get(mote):
                radio.append(metered(tally, mote, now_s, flash_bytes))
            self._flash_bytes[mote] = flash_bytes
        lag_s = max(self._lag_s, self._shared.take_lateness_s())
        cpu_s, dropped = _cpu_s(os.getpid()), self._pool.dropped()
        load = round(lag_s, 2), round(cpu_s - self._cpu_s, 2), dropped - self._dropped
        traffic, silences = self._gateway.ask(Gateway.hand_over)
        self._journal.add(Look(now_s, self._meter.hour, *load, traffic, silences, radio))
        self._lag_s, self._cpu_s, self._dropped = 0.0, cpu_s, dropped


def _cpu_s(process: int) -> float:
    """Of a process and all its descendants, living or reaped."""
    try:
        ticks = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:15]
        children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
    except OSError:
        return 0.0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(_cpu_s(int(child)) for child in children)
