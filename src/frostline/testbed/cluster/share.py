"""Plays one machine's (*host's*) part of a scenario, with the usual `Runner` and processes, by the wall
clock.

The motes' clock may run only a little ahead of the runner's last step. So if any part of the host stops, all
of it does, and the *stall* in the record is the stall that the motes had. After a stall, as after a boot, the
motes are held down until every fault that fell due meanwhile has been applied to them. The *meter* counts the
motes' frames and energy.
"""

import math
import os
import time
from collections.abc import Callable, Mapping

from frostline.errors import writing
from frostline.formats.survey import HOUR_S
from frostline.gateway.disk import Disk as GatewayDisk
from frostline.record.ledger import Offer, UrgentOffer
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.flash import ERASED
from frostline.sim.gateways import Uplinks
from frostline.sim.meter import Meter, Tally
from frostline.sim.runner import Runner
from frostline.sim.script import Script
from frostline.testbed.cluster.config import Cluster, ClusterConfig
from frostline.testbed.cluster.disk import STAMP_WALL_S, Disk, Stamp
from frostline.testbed.cluster.events import Booted, Metered, MotesReported, Polled, Stalled
from frostline.testbed.cluster.gateway import Gateway
from frostline.testbed.cluster.load import cpu_s_of
from frostline.testbed.cluster.mote_reports import read_lines, resume_at
from frostline.testbed.cluster.outbox import Outbox
from frostline.testbed.cluster.uploads import OutboxDestination
from frostline.testbed.process.backend import POLL_S, ProcessBackend
from frostline.testbed.process.flash_file import deployed_image, is_image, put_image
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.time_scale import TimeScale
from frostline.testbed.process.worker import Worker

_SLEEP_WALL_S_MAX = 0.05  # between steps; well within the shortest stall


class WallClock(TimeScale):
    """Sets the motes' clock from the wall clock. After a stall it leaves it stopped, until `resume`."""

    def __init__(self, config: ClusterConfig) -> None:
        super().__init__(config.hour_seconds)
        self.ticked_s = 0.0
        self._config = config

    def is_stalled(self) -> bool:
        return self._config.now_s() > self.ticked_s + self._config.silence_s

    def tick(self, shared: SharedState, late_s: float, stop_s: float) -> None:
        now_s = self._config.now_s()
        if not self.is_stalled():
            self.ticked_s = now_s
            shared.run_from(now_s, min(now_s + self._config.silence_s, stop_s), self.top_rate)

    def resume(self, shared: SharedState, now_s: float) -> None:
        self.ticked_s = now_s
        shared.set_clock(now_s)


class HostBackend(ProcessBackend):
    """One host's backend. It reports each reading of the meters, since a host may not outlive the hour."""

    def __init__(
        self, pool: MotePool, meter: Meter, outbox: Outbox, clock: WallClock, spent_mj: dict[int, float]
    ) -> None:
        """Set up the backend. `spent_mj` has the energy that each mote's radio has spent so far, and is added
        to.
        """
        super().__init__(pool, meter, outbox, clock)
        self._spent_mj = spent_mj

    def advance(self, stop_s: float, next_s: float) -> float:
        """Let time pass, but not beyond the end of the present hour until its counts have been recorded.

        Otherwise they would include later frames.
        """
        return super().advance(min(stop_s, (self._meter.hour + 1) * HOUR_S), next_s)

    def count(self, tally: Tally) -> None:
        super().count(tally)
        for mote in self._spent_mj:
            self._spent_mj[mote] += tally.energy_mj(mote)
        flash_bytes = {mote: self.flash_bytes(mote) for mote in self._pool.addresses}
        self._record.add(Metered.of(tally, self.now_s(), self._meter.hour, flash_bytes))


class ShareRunner:
    """Gives the runner the commands that concern this host, and saves on disk how far the host has got."""

    def __init__(
        self,
        cluster: Cluster,
        pool: MotePool,
        gateway: Worker,
        disk: Disk,
        outbox: Outbox,
        gateway_disks: Mapping[int, GatewayDisk],
    ) -> None:
        """Set up one host's runner.

        `gateway` is the process that talks to the other hosts. `gateway_disks` belong to motes that are
        gateways.
        """
        self._cluster = cluster
        self._pool = pool
        self._motes = list(pool.addresses)
        self._gateway = gateway
        self._disk = disk
        self._outbox = outbox
        self._stamp = disk.last_stamp or Stamp(
            cluster.fingerprint, 0.0, dict.fromkeys(pool.addresses, 0.0), set()
        )
        sent_bytes = disk.last_stamp.reported_bytes if disk.last_stamp else None
        self._stamp.reported_bytes = resume_at(disk.mote_events, sent_bytes)
        self._clock = WallClock(cluster.config)
        self._meter = Meter(self._batteries_left_j())
        self._meter.hour = int(cluster.config.now_s() // HOUR_S)
        self.backend = HostBackend(pool, self._meter, outbox, self._clock, self._stamp.spent_mj)
        self._runner = Runner(self.backend, EventQueue(), self._meter, outbox, cluster.scenario.seed)
        own = tuple(one for one in cluster.scenario.gateways if one.mote in gateway_disks)
        self._uplinks = Uplinks(self._runner, outbox, own, gateway_disks, OutboxDestination(outbox))
        self._resumed_s = 0.0
        self._stamped_wall_s = 0.0

    def run(self, on_progress: Callable[[float], None]) -> None:
        """Boot this host's motes, and play the scenario to its end."""
        config = self._cluster.config
        self._boot()
        Script(self._cluster.scenario, self._runner).report_progress(on_progress)
        time.sleep(max(config.wall_s_until(0), 0))
        self._runner.run_until(config.end_s, self._between_steps)
        self._report()
        self._write_stamp()

    def report_mote_events(self) -> None:
        """Put the events that this host's motes have logged since the last call into the outbox."""
        lines, offset = read_lines(self._disk.mote_events, self._stamp.reported_bytes)
        if lines:
            self._outbox.add(MotesReported(self.backend.now_s(), lines))
        self._stamp.reported_bytes = offset

    def _batteries_left_j(self) -> list[float]:
        """The joules left in each mote's battery. They are infinite for other hosts' motes, which never run
        out here.
        """
        full_j = self._cluster.scenario.basin.batteries_j
        left_j = [math.inf] * len(full_j)
        for mote, spent_mj in self._stamp.spent_mj.items():
            left_j[mote] = full_j[mote] - spent_mj / 1_000
        return left_j

    def _boot(self) -> None:
        """Boot this host's motes.

        At the start of the run they are newly deployed. After a restart they boot on whatever flash is there,
        or on blank flash.
        """
        now_s = self._cluster.config.now_s()
        as_of_s = self._stamp.as_of_s if self._disk.last_stamp and now_s else None
        size = self._cluster.survey.flash_bytes
        image = ERASED * size if now_s else deployed_image(self._cluster.config.protocol, size)
        for path in map(self._pool.flash_of, self._motes):
            if as_of_s is None or not is_image(path, size):
                with writing(path):
                    put_image(path, image)
        self._outbox.add(Booted(now_s, as_of_s))
        self._runner.faults.hold(self._motes)
        self._runner.faults.destroy(self._stamp.drained)
        self._schedule_faults(-math.inf if as_of_s is None else as_of_s)
        # Offers are drawn as if no battery were drained, since hosts do not know of each other's.
        Script(self._cluster.scenario, self._runner).schedule_offers(self._meter.hour, self._offer)
        self._runner.queue.add(now_s + POLL_S, Priority.MOTE, self._report)
        self._catch_up(now_s)
        self._uplinks.start()
        self.backend.settle()  # a first boot uses up the record of deployment, and no snapshot may come first

    def _schedule_faults(self, flash_as_of_s: float) -> None:
        """Schedule the scenario's faults, and a save of the host's progress after each that changes flash.

        The save comes before a mote can write again, so a restart does not repeat the damage.
        """
        scenario = self._cluster.scenario
        self._runner.faults.flash_as_of_s = flash_as_of_s
        self._runner.faults.schedule(scenario)
        for fault in scenario.faults:
            prepared_s, _ = fault.preparation(0.0) or (fault.at_s, None)
            for at_s in prepared_s, fault.at_s:
                if fault.loses_data and at_s > flash_as_of_s:
                    self._runner.queue.add(at_s, Priority.FAULT, self._write_stamp)

    def _offer(self, offer: Offer) -> None:
        """Offer a reading to its mote, if that is on this host. One that fell due while the host was down
        gets no reply.
        """
        if offer.mote in self._pool.addresses and offer.at_s >= self._resumed_s:
            self._runner.offer(offer.mote, offer.payload, is_urgent=isinstance(offer, UrgentOffer))

    def _between_steps(self) -> bool:
        config = self._cluster.config
        if self._clock.is_stalled():
            self._runner.faults.hold(self._motes)
            now_s = config.now_s()
            self._outbox.add(Stalled(now_s, self._clock.ticked_s))
            self._catch_up(now_s)
        is_news = not self._stamp.drained.issuperset(self._outbox.state.drained)
        if is_news or time.monotonic() > self._stamped_wall_s + STAMP_WALL_S:
            self._write_stamp()
        self.backend.rpc.listen(
            min(max(config.wall_s_until(self._runner.queue.next_s), 0), _SLEEP_WALL_S_MAX)
        )
        return True

    def _catch_up(self, now_s: float) -> None:
        self._resumed_s = now_s
        self._clock.resume(self._pool.shared, now_s)
        self._runner.queue.run_until(now_s)
        self._write_stamp()
        self._runner.faults.release(self._motes)

    def _write_stamp(self) -> None:
        self._stamped_wall_s = time.monotonic()
        self._stamp.as_of_s = self._runner.queue.now_s
        self._stamp.drained |= set(self._outbox.state.drained)
        self._outbox.sync()
        self._disk.stamp(self._stamp)

    def _report(self) -> None:
        """Report this host's meters, lag, traffic and motes' events, now and then every survey minute."""
        self.report_mote_events()
        self.backend.read_meters()
        now_s = self.backend.now_s()
        lag_s = round(self.backend.lag.worst_s, 2)
        self.backend.lag = Lag()
        traffic, silences = self._gateway.ask(Gateway.hand_over)
        self._outbox.add(Polled(now_s, lag_s, cpu_s_of(os.getpid()), self._pool.dropped(), traffic, silences))
        self._runner.queue.add(now_s + POLL_S, Priority.MOTE, self._report)
