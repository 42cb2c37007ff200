"""The simulator's motes, hosted as `mote.ports` asks: their power, clocks, alarms and frames.

A mote runs when it has a core (its RAM) and nothing holds it down. A freeze is a hold alone; a crash is a
hold and the loss of the core. A call into a core takes no survey time. `_deliver` runs for every reception
of the project's every experiment, so it does the least that it can.
"""

import math
from collections.abc import Callable, Iterator, Sequence

from frostline.formats.survey import FRAME_BYTES, HOUR_S, Survey
from frostline.mote.ports import MoteFactory, MoteProtocol, Refused
from frostline.testbed.channel import Channel, OversizedFrame
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.flash import MemoryFlash, PowerCut, deployed
from frostline.testbed.ledger import Ledger
from frostline.testbed.meter import Meter
from frostline.testbed.scenario.resolved import Offer, ResolvedScenario, stream

Tap = Callable[[float, int, bytes, list[int]], None]  # survey seconds, sender, frame, receivers

AIRTIME_S = 0.005  # a full frame at 250 kbit/s, and the gap after it
OVERDUE_WAKE_S = 0.001  # so that time passes even if a mote's alarm stays in the past


class Mesh:
    """Also the drone's `Link`."""

    def __init__(
        self,
        season: ResolvedScenario,
        survey: Survey,
        queue: EventQueue,
        mote_factory: MoteFactory,
        tap: Tap | None,
        on_drained: Callable[[int, float], None],
    ) -> None:
        motes = len(season.basin)
        self.air = Channel(season.basin.links, stream(season.seed, "air"))
        self.meter = Meter(season.basin.batteries_j)
        self.ledger = Ledger()
        self.flashes = [MemoryFlash(deployed(survey.protocol)) for _ in range(motes)]
        self.cores: dict[int, MoteProtocol] = {}
        self.dead: set[int] = set()
        self._seed, self._survey, self._queue = season.seed, survey, queue
        self._mote_factory, self._tap, self._on_drained = mote_factory, tap, on_drained
        self._holds = [0] * motes
        self._boots = [0] * motes
        self._skews_s = [0.0] * motes
        self._alarms_s = [math.inf] * motes  # by each mote's own clock
        self._radio_free_s = [0.0] * motes
        self._frail: set[int] = set()  # batteries low enough to be checked at every frame

    def now_s(self) -> float:
        return self._queue.now_s

    def clock_s(self, mote: int) -> float:
        return self._queue.now_s + self._skews_s[mote]

    def is_running(self, mote: int) -> bool:
        return mote in self.cores and not self._holds[mote]

    def hold(self, mote: int) -> None:
        self._holds[mote] += 1
        self.meter.set_up(mote, False, self.now_s())
        self._silence(mote)

    def release(self, mote: int) -> None:
        self._holds[mote] -= 1
        if not self._holds[mote]:
            self.start(mote)

    def start(self, mote: int) -> None:
        """Let a mote run on, booting it if it has no core."""
        self.meter.set_up(mote, True, self.now_s())
        if mote not in self.cores:
            self._boots[mote] += 1
            rng = stream(self._seed, "boot", mote, self._boots[mote])
            try:
                self.cores[mote] = self._mote_factory(
                    self._survey.config_of(mote),
                    self.flashes[mote],
                    rng,
                    self.clock_s(mote),
                    self._survey.protocol,
                )
            except PowerCut:
                return
        self.air.set_listening(mote, True)
        self._settle(mote, self.cores[mote])

    def lose_core(self, mote: int) -> None:
        self.cores.pop(mote, None)
        self._silence(mote)

    def kill(self, mote: int) -> None:
        """Hold a mote down for good."""
        self.dead.add(mote)
        self.hold(mote)
        self.lose_core(mote)

    def skew(self, mote: int, jump_s: float) -> None:
        self._skews_s[mote] += jump_s
        if self.is_running(mote):
            self._alarms_s[mote] = math.inf
            self._settle(mote, self.cores[mote])

    def offer(self, offer: Offer) -> None:
        mote = offer.mote
        if not self.is_running(mote):
            # With no hold, it is stuck in the write that a crash is about to end.
            self.ledger.offered(offer, "refused" if self._holds[mote] else "unknown")
            return
        core = self.cores[mote]
        try:
            self.ledger.offered(offer, "accepted", core.submit_reading(offer.payload, self.clock_s(mote)))
        except Refused:
            self.ledger.offered(offer, "refused")
        except PowerCut:
            self.ledger.offered(offer, "unknown")
            self.lose_core(mote)
            return
        self._settle(mote, core)

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote in filter(self.is_running, motes):
            core = self.cores[mote]
            try:
                reply = b"".join(core.handle_request(request_for(mote), self.clock_s(mote)))
            except PowerCut:
                self.lose_core(mote)
                continue
            self._settle(mote, core)
            if reply:
                yield mote, reply

    def watch_batteries(self) -> None:
        """Call as each hour opens."""
        self._frail = self.meter.frail(self.now_s()) - self.dead
        for mote in sorted(self._frail):
            self._check_battery(mote)

    def _check_battery(self, mote: int) -> None:
        if mote in self.dead:
            return
        spent_at_s = self.meter.spent_at_s(mote)
        if spent_at_s <= self.now_s():
            self.kill(mote)
            self._on_drained(mote, self.now_s())
        elif spent_at_s < (self.meter.hour + 1) * HOUR_S:
            self._queue.add(spent_at_s, Priority.FAULT, self._check_battery, mote)

    def _silence(self, mote: int) -> None:
        self._alarms_s[mote] = math.inf
        self.air.set_listening(mote, False)

    def _settle(self, mote: int, core: MoteProtocol) -> None:
        """Act on what a call left behind. An alarm that moved later is only put right when it rings."""
        queue = self._queue
        now_s = queue.now_s
        if core.outbox:
            sent_s = max(now_s, self._radio_free_s[mote])
            for frame in core.outbox:
                if len(frame) > FRAME_BYTES:
                    raise OversizedFrame(mote, len(frame))
                sent_s += AIRTIME_S
                queue.add(sent_s, Priority.MOTE, self._send, mote, core, frame)
            self._radio_free_s[mote] = sent_s
            core.outbox.clear()
        if core.notices:
            for notice in core.notices:
                self.ledger.noticed(mote, notice, now_s)
            core.notices.clear()
        alarm_s = core.wake_at_s
        if alarm_s < self._alarms_s[mote]:
            self._alarms_s[mote] = alarm_s
            due_s = alarm_s - self._skews_s[mote]
            queue.add(
                due_s if due_s > now_s else now_s + OVERDUE_WAKE_S, Priority.MOTE, self._ring, mote, alarm_s
            )

    def _ring(self, mote: int, alarm_s: float) -> None:
        if self._alarms_s[mote] != alarm_s:
            return
        self._alarms_s[mote] = math.inf
        core, now_s, skew_s = self.cores[mote], self._queue.now_s, self._skews_s[mote]
        due_s = core.wake_at_s
        if due_s - skew_s <= now_s:
            try:
                core.handle_timer(max(now_s + skew_s, due_s))  # rounding must not leave the clock just short
            except PowerCut:
                self.lose_core(mote)
                return
        self._settle(mote, core)

    def _send(self, sender: int, core: MoteProtocol, frame: bytes) -> None:
        if self._holds[sender] or self.cores.get(sender) is not core:
            return
        now_s = self._queue.now_s
        self.meter.tally.sent(sender, frame, now_s)
        for delay_s in self.air.echo_delays_s(sender):
            self._queue.add(now_s + delay_s, Priority.MOTE, self._echo, sender, frame)
        receivers = self.air.receivers(sender, now_s)
        if self._tap:
            self._tap(now_s, sender, frame, receivers)
        self._deliver(sender, frame, receivers)
        if sender in self._frail:
            self._check_battery(sender)

    def _echo(self, sender: int, frame: bytes) -> None:
        self._deliver(sender, frame, self.air.receivers(sender, self._queue.now_s))

    def _deliver(self, sender: int, frame: bytes, receivers: list[int]) -> None:
        self.meter.tally.received(receivers, frame)
        cores, skews_s, alarms_s, now_s = self.cores, self._skews_s, self._alarms_s, self._queue.now_s
        for receiver in receivers:
            core = cores[receiver]
            try:
                core.receive_frame(sender, frame, now_s + skews_s[receiver])
            except PowerCut:
                self.lose_core(receiver)
                continue
            if core.outbox or core.notices or core.wake_at_s < alarms_s[receiver]:
                self._settle(receiver, core)
        if self._frail:
            for receiver in filter(self._frail.__contains__, receivers):
                self._check_battery(receiver)
