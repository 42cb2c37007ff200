"""Keeps a mesh running, in legs of at most a survey minute.

Between two legs the clock is held. Then faults end, one order is carried out, and a checkpoint is saved that
names the next leg's end, the horizon. So however the warden dies, the next one knows a time that no mote has
passed, and goes on from there. To the motes, and in faults.csv, the gap is a crash of them all.

Readings are submitted while the clock runs. A flight is one order, and so one instant.
"""

import random
import time
from collections import deque
from functools import partial

from frostline.drone.dump import Drone
from frostline.drone.rosters import Rosters
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.mote.ports import MoteFactory
from frostline.record.figures import rows_of
from frostline.testbed.live import orders
from frostline.testbed.live.desk import Answer, Desk
from frostline.testbed.live.folder import LiveFolder
from frostline.testbed.live.logbook import Checkpoint, Logbook
from frostline.testbed.live.status import injected
from frostline.testbed.live.weather import Weather
from frostline.testbed.meter import Meter, Tally
from frostline.testbed.process import wire
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.stage import LOOK_S, Stage
from frostline.testbed.process.time_scale import TimeScale
from frostline.testbed.process.worker import MoteKilled
from frostline.testbed.scenario import csv_inputs
from frostline.testbed.scenario.resolved import Fault, FlightPlan, Offer

_LEG_WALL_S = 0.5  # at most, at the quickest pace; an order waits for a leg's end
_MOST_SUBMISSIONS_A_STEP = 16  # each waits for the disk


class Warden(Stage):
    def __init__(self, pool: MotePool, folder: LiveFolder, logbook: Logbook, saved: Checkpoint) -> None:
        rpc = RpcClient(pool.client_link, pool.shared, pool.addresses, self._noticed)
        super().__init__(pool, folder, _meter_at(saved, folder, logbook), rpc, saved.seed)
        self._stopping = False
        self.lag.worst_s = saved.lag_s
        self._live_folder, self._logbook, self._saved = folder, logbook, saved
        self._weather = Weather(pool, self._faults, folder, saved, self._save)
        self._unsaved: list[tuple[int, Tally]] = []
        self._killed: deque[int] = deque()

    def boot(self, factory: MoteFactory) -> None:
        pool, survey = self._pool, self._live_folder.survey
        if self._saved.horizon_s:
            pool.prepare(survey, factory, pool.shard_of)
            self._weather.resume(max(self._saved.now_s, self._logbook.last_word_s()))
            self._between_legs()
        else:
            pool.start(survey, factory)
        self._settle()
        self._save()

    def keep(self, pace: TimeScale, desk: Desk) -> None:
        """Until `stop`."""
        leg_s = min(LOOK_S, _LEG_WALL_S * pace.top_rate)
        while not self._stopping:
            horizon_s = min(self.now_s() + leg_s, self._hour_ends_s(), self._weather.next_end_s())
            self._save(horizon_s)
            self._run_leg(horizon_s, pace, desk)
            self._between_legs()
            # One at an instant, because the run's files do not tell the order of things within one.
            if desk.orders:
                self._carry_out(*desk.orders.popleft(), desk)

    def stop(self) -> None:
        self._stopping = True

    def finish(self) -> None:
        self._settle()
        self._read_meters()
        self._save()
        self._finish(self._logbook.ledger(), "live", hour_seconds=self._saved.hour_seconds)
        self._saved.process = None
        self._logbook.save(self._saved)

    def _hour_ends_s(self) -> float:
        return (self._meter.hour + 1.0) * HOUR_S

    def _run_leg(self, horizon_s: float, pace: TimeScale, desk: Desk) -> None:
        watched_wall_s = time.monotonic()
        while not self._step(horizon_s, pace):
            for _ in range(min(len(desk.submissions), _MOST_SUBMISSIONS_A_STEP)):
                self._submit(*desk.submissions.popleft())
            if time.monotonic() - watched_wall_s > _LEG_WALL_S:  # the clock may be waiting for a dead mote
                watched_wall_s = time.monotonic()
                self._watch()

    def _between_legs(self) -> None:
        self._look()
        if self.now_s() == self._hour_ends_s():
            self._close_hour()
            self._folder.write_ledger(self._logbook.ledger())  # for a report made meanwhile
        self._weather.end_due()
        while self._killed:
            self._weather.reboot(self._killed.popleft())

    def _save(self, horizon_s: float = 0.0) -> None:
        """The clock is held."""
        saved, shared = self._saved, self._shared
        saved.now_s = self.now_s()
        saved.horizon_s = max(saved.horizon_s, horizon_s)
        saved.motes_up = sum(map(shared.is_up, self._pool.addresses))
        saved.dead, saved.lag_s = self._faults.dead, self.lag.worst_s
        saved.skews_s = {mote: skew_s for mote, skew_s in enumerate(shared.skew_s) if skew_s}
        self._live_folder.sync(saved.sizes)
        self._logbook.save(saved, self._unsaved)
        self._unsaved.clear()

    def _count(self, tally: Tally) -> None:
        super()._count(tally)
        if any(tally.tx_bytes) or any(tally.rx_bytes):
            self._unsaved.append((self._meter.hour, tally))

    def _watch(self) -> None:
        """A mote that is killed from outside has crashed, and boots again."""
        while True:
            try:
                return super()._watch()
            except MoteKilled as killed:
                self._shared.switch_off(killed.mote)
                self._killed.append(killed.mote)

    def _carry_out(self, order: orders.Order, answer: Answer, desk: Desk) -> None:
        self._settle()
        if isinstance(order, orders.TakeOff):
            answer.set_result(orders.Clearance(self.now_s(), self._saved.rosters))
            self._attend_flight(desk)
            return
        result: object = None
        try:
            match order:
                case orders.Inject(keys, for_hours):
                    result = self._weather.plan(keys, for_hours)
                case orders.Snapshot():
                    result = self._weather.take_snapshot()
                case orders.Retire(motes):
                    self._saved.rosters.retire(self._live_folder.survey, motes, self.now_s())
                case orders.Stop():
                    self.stop()
        except UserError as error:  # nothing has changed yet
            answer.set_exception(error)
            return
        if isinstance(result, Fault):
            self._weather.strike(result)
            result = injected(result)
        self._save()
        answer.set_result(result)

    def _attend_flight(self, desk: Desk) -> None:
        """Carry the drone's frames. The flight is recorded as it lands, or with the roster that it makes."""
        flights, met_motes = self._saved.flights, False
        while True:
            order, answer = desk.airborne.get()
            match order:
                case orders.Serve(mote, request):
                    met_motes = True
                    answer.set_result(self._serve(mote, request))
                case orders.KeepRosters(rosters):
                    self._keep(rosters)
                    answer.set_result(None)
                case None:
                    if met_motes and self._saved.flights == flights:
                        self._record_flight(None)
                        self._save()
                    answer.set_result(None)
                    return

    def _serve(self, mote: int, request: bytes) -> bytes | None:
        motes = [mote] if mote in self._pool.addresses else []
        return dict(self.exchange(motes, lambda _: request)).get(mote)

    def _keep(self, rosters: Rosters) -> None:
        if rosters.standing != self._saved.rosters.standing:
            self._record_flight(rosters.standing)
        self._saved.rosters = rosters
        self._save()

    def _record_flight(self, called: Roster | None) -> None:
        """Visit every mote for all that it has, for the checker. No mote hears of `called` from this."""
        saved = self._saved
        motes = tuple(mote for mote in self._pool.addresses if called is None or mote in called)
        retired = tuple(sorted(saved.rosters.retired - saved.retired_on_record))
        flight = FlightPlan(saved.flights, self.now_s(), motes, called is not None, retired)
        drone = Drone(self._live_folder.survey, random.SystemRandom(), saved.rosters)
        self._folder.add_flight(flight, saved.rosters, drone.pull(motes, self))
        saved.retired_on_record |= set(retired)
        saved.flights += 1

    def _submit(self, submit: orders.Submit, answer: Answer) -> None:
        try:
            mote = csv_inputs.mote_id(submit.mote, len(self._pool.addresses), "")
            if (size := len(submit.payload)) != PAYLOAD_BYTES:
                raise UserError(f"the payload has {size} bytes; a reading holds {PAYLOAD_BYTES}")
        except UserError as error:
            answer.set_exception(error)
            return
        number = self._logbook.offering(Offer(self.now_s(), mote, submit.payload))
        answered = partial(self._answered, number, answer)
        if self._shared.is_up(mote):
            self._rpc.call(mote, wire.OFFER, submit.payload, answered)
        else:
            why = b"it is destroyed" if mote in self._faults.dead else b"it is down or frozen"
            answered(wire.Reply(self.now_s(), False, why))

    def _answered(self, number: int, answer: Answer, reply: wire.Reply | None) -> None:
        if reply is None:
            answer.set_result(orders.Receipt())
        elif reply.granted:
            self._logbook.answered(number, reply.at_s, "accepted", reply.body.decode())
            answer.set_result(orders.Receipt(reading=reply.body.decode()))
        else:
            self._logbook.answered(number, reply.at_s, "refused")
            answer.set_result(orders.Receipt(refusal=reply.body.decode()))

    def _noticed(self, packed: bytes) -> None:
        _, at_s, notice = wire.unpack_notice(packed)
        self._logbook.noticed(notice, at_s)


def _meter_at(saved: Checkpoint, folder: LiveFolder, logbook: Logbook) -> Meter:
    """The last whole hour is counted again, for the 60 minutes that straddle it and the open one."""
    hour, batteries_j = int(saved.now_s // HOUR_S), list(folder.season.basin.batteries_j)
    for row in rows_of(folder.path / "radio.csv"):
        if int(row["hour"]) < hour - 1:
            batteries_j[int(row["mote"])] -= float(row["energy_mj"]) / 1_000
    meter = Meter(batteries_j)
    meter.hour = hour - 1
    for tally in logbook.tallies(hour - 1):
        meter.tally.add(tally)
    meter.close_hour(lambda _mote: 0)
    for tally in logbook.tallies(hour):
        meter.tally.add(tally)
    return meter
