"""The simulator's `Backend`, which runs the motes, with their power, clocks, timers (*alarms*) and frames.

A mote's *core* is its state in RAM. It runs when it has a core and is not stopped, and a call into it takes
no survey time. A mote whose power fails in a write has no core and is not yet stopped, so a reading that is
offered to it gets no reply. `_deliver` runs for every frame that any mote hears, so it does the least that it
can.

The *meter* counts each mote's frames and energy.
"""

import math
import random
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import TypeAlias

from frostline.formats.survey import FRAME_BYTES, Survey
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory, MoteProtocol, Refused
from frostline.record.events import Finalised
from frostline.record.mote_events import MOTE_EVENTS, take_events
from frostline.record.run_folder import RunFolder
from frostline.sim.backend import Receipt, refusal_of_stopped
from frostline.sim.channel import Channel, OversizedFrame, Tap
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.flash import Access, MemoryFlash, PowerCut, Snapshot, blank, deployed
from frostline.sim.huge_pages import gather_into_huge_pages
from frostline.sim.meter import Meter
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import ResolvedScenario

AIRTIME_S = 0.005  # a full frame at 250 kbit/s, and the gap after it
OVERDUE_WAKE_S = 0.001  # so that time passes even if a mote's alarm stays in the past
BOOT_AGAIN_S = 60.0  # after a boot in which the flash failed
_HUGE_PAGES_MOTES_MIN = 1_000  # fewer stay within the processor's reach anyway

Core: TypeAlias = Mote | MoteProtocol  # compiled code reaches the first without looking up names


class Mesh:
    """All the simulated motes, as a `Backend`.

    Their alarms and frames wait in the runner's own queue, which is also the clock.
    """

    def __init__(
        self,
        scenario: ResolvedScenario,
        survey: Survey,
        queue: EventQueue,
        meter: Meter,
        folder: RunFolder,
        mote_factory: MoteFactory,
        tap: Tap | None,
    ) -> None:
        motes = len(scenario.basin)
        self.flashes = [MemoryFlash(deployed(survey.protocol, survey.flash_bytes)) for _ in range(motes)]
        self.cores: dict[int, Core] = {}
        self._channel = Channel(scenario.basin.links, stream(scenario.seed, "air"))
        self._seed = scenario.seed
        self._survey = survey
        self._queue = queue
        self._meter = meter
        self._folder = folder
        self._mote_events = folder.path / MOTE_EVENTS
        self._mote_factory = mote_factory
        self._tap = tap
        self._is_stopped = [False] * motes
        self._destroyed: set[int] = set()
        self._unbooted: set[int] = set()  # since their flash failed in the boot
        self._misbooted: set[int] = set()  # likewise, until a boot has succeeded
        self._boots = [0] * motes
        self._skews_s = [0.0] * motes
        self._alarms_s = [math.inf] * motes  # by each mote's own clock
        self._radio_free_s = [0.0] * motes
        self._snapshots: dict[tuple[int, str | None], Snapshot] = {}  # by mote and label
        self._low_motes: set[int] = set()  # whose batteries are checked at every frame
        self._check_battery: Callable[[int], None] = lambda mote: None

    def now_s(self) -> float:
        return self._queue.now_s

    def clock_s(self, mote: int) -> float:
        return self._queue.now_s + self._skews_s[mote]

    def _true_s(self, mote: int, clock_s: float) -> float:
        return clock_s - self._skews_s[mote]

    def _is_due(self, mote: int, clock_s: float) -> bool:
        return self._true_s(mote, clock_s) <= self._queue.now_s

    def is_running(self, mote: int) -> bool:
        return mote in self.cores and not self._is_stopped[mote]

    def advance(self, stop_s: float, next_s: float) -> float:
        """Return `stop_s` at once.

        Nothing happens but what is in the queue, so there is nothing to wait for.
        """
        return stop_s

    def submit(
        self, mote: int, payload: bytes, done: Callable[[Receipt], None], is_urgent: bool = False
    ) -> None:
        now_s = self.now_s()
        if self._is_stopped[mote] or mote in self._unbooted:
            done(refusal_of_stopped(now_s, mote in self._destroyed))
            return
        if mote not in self.cores:
            done(Receipt(now_s, "unknown"))
            return
        core = self.cores[mote]
        submit = core.submit_urgent_reading if is_urgent else core.submit_reading
        try:
            done(Receipt(now_s, "accepted", submit(payload, self.clock_s(mote))))
        except Refused as refusal:
            done(Receipt(now_s, "refused", refusal=str(refusal)))
        except PowerCut:
            done(Receipt(now_s, "unknown"))
            self._lose_core(mote)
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
                self._lose_core(mote)
                continue
            self._settle(mote, core)
            if reply:
                yield mote, reply

    def read_meters(self) -> None:
        """Do nothing, since each frame is counted in the meter as it goes."""

    def flash_bytes(self, mote: int) -> int:
        return self.flashes[mote].used_bytes()

    def open_hour(self, low_motes: set[int], check_battery: Callable[[int], None]) -> None:
        self._low_motes = low_motes
        self._check_battery = check_battery
        if len(self.flashes) >= _HUGE_PAGES_MOTES_MIN:
            gather_into_huge_pages()

    def stop(self, motes: Collection[int]) -> None:
        for mote in motes:
            self._is_stopped[mote] = True
            self._silence(mote)

    def start(self, motes: Collection[int]) -> None:
        for mote in motes:
            self._is_stopped[mote] = False
            self._unbooted.discard(mote)
            try:
                if mote not in self.cores:
                    self._boot(mote)
                # A flash that failed a boot may also have failed to take the drone's setting of the clock.
                if mote in self._misbooted and isinstance(core := self.cores[mote], Mote):
                    core.doubt_clock()
                self._misbooted.discard(mote)
            except PowerCut:
                continue
            except OSError:
                self._unbooted.add(mote)
                self._misbooted.add(mote)
                self._silence(mote)
                self._queue.add(self.now_s() + BOOT_AGAIN_S, Priority.MOTE, self._boot_again, [mote])
                continue
            self._channel.set_listening(mote, True)
            self._settle(mote, self.cores[mote])

    def power_off(self, motes: Collection[int], rng: random.Random) -> None:
        for mote in motes:
            self._lose_core(mote)
            self.flashes[mote].cut_power(rng)

    def destroy(self, motes: Collection[int]) -> None:
        self._destroyed.update(motes)
        for mote in motes:
            self._lose_core(mote)

    def arm_power_cut(self, mote: int, operations: int, rng: random.Random) -> None:
        self.flashes[mote].arm(operations, rng)

    def save_flash(self, motes: Collection[int], label: str) -> None:
        for mote in motes:
            self._snapshots[mote, label] = self.flashes[mote].snapshot()

    def saved_flash(self, mote: int, label: str) -> Snapshot:
        return self._snapshots.get((mote, label), blank(self._survey.flash_bytes))

    def restore_flash(self, motes: Collection[int], label: str | None) -> None:
        for mote in motes:
            self.flashes[mote].restore(self._snapshots.get((mote, label), blank(self._survey.flash_bytes)))

    def corrupt_flash(self, motes: Collection[int], damage: Callable[[MemoryFlash], None]) -> None:
        for mote in motes:
            damage(self.flashes[mote])

    def fail_flash(self, motes: Collection[int], access: Access, chance: float) -> None:
        for mote in motes:
            self.flashes[mote].fail(access, chance, stream(self._seed, access, mote, self.now_s()))
        if not chance:
            self._boot_again(motes)

    def _boot_again(self, motes: Collection[int]) -> None:
        self.start([mote for mote in motes if mote in self._unbooted and not self._is_stopped[mote]])

    def skew(self, motes: Collection[int], jump_s: float) -> None:
        for mote in motes:
            self._jump(mote, jump_s)
            if self.is_running(mote):
                self._alarms_s[mote] = math.inf
                self._settle(mote, self.cores[mote])

    def _jump(self, mote: int, jump_s: float) -> None:
        self._skews_s[mote] += jump_s

    def change_channel(self, change: Callable[[Channel], None]) -> None:
        change(self._channel)

    def _boot(self, mote: int) -> None:
        self._boots[mote] += 1
        rng = stream(self._seed, "boot", mote, self._boots[mote])
        self.cores[mote] = self._mote_factory(
            self._survey.config_of(mote), self.flashes[mote], rng, self.clock_s(mote), self._survey.protocol
        )

    def _lose_core(self, mote: int) -> None:
        self.cores.pop(mote, None)
        self._silence(mote)

    def _silence(self, mote: int) -> None:
        self._alarms_s[mote] = math.inf
        self._channel.set_listening(mote, False)

    def _settle(self, mote: int, core: Core) -> None:
        """After a call into a mote, send its frames, log its notices and events, and set its alarm.

        If the alarm has moved later, the old one is left to ring, and is set again then.
        """
        queue = self._queue
        now_s = queue.now_s
        self._transmit(mote, core)
        if core.notices:
            for notice in core.notices:
                self._folder.add(Finalised(now_s, mote, notice.reading, notice.state))
            core.notices.clear()
        if core.events:
            take_events(self._mote_events, mote, now_s, core.events)
        alarm_s = core.wake_at_s
        if alarm_s < self._alarms_s[mote]:
            self._alarms_s[mote] = alarm_s
            due_s = self._true_s(mote, alarm_s)
            queue.add(
                due_s if due_s > now_s else now_s + OVERDUE_WAKE_S, Priority.MOTE, self._ring, mote, alarm_s
            )

    def _transmit(self, mote: int, core: Core) -> None:
        if core.outbox:
            sent_s = max(self._queue.now_s, self._radio_free_s[mote])
            for frame in core.outbox:
                if len(frame) > FRAME_BYTES:
                    raise OversizedFrame(mote, len(frame))
                sent_s += AIRTIME_S
                self._queue.add(sent_s, Priority.MOTE, self._send, mote, core, frame)
            self._radio_free_s[mote] = sent_s
            core.outbox.clear()

    def _ring(self, mote: int, alarm_s: float) -> None:
        if self._alarms_s[mote] != alarm_s:
            return
        self._alarms_s[mote] = math.inf
        core = self.cores[mote]
        due_s = core.wake_at_s
        if self._is_due(
            mote, due_s
        ):  # after a jump back, the same alarm is in the queue for its old time too
            try:
                core.handle_timer(max(self.clock_s(mote), due_s))  # rounding must not leave it just short
            except PowerCut:
                self._lose_core(mote)
                return
        self._settle(mote, core)

    def _send(self, sender: int, core: Core, frame: bytes) -> None:
        if self._is_stopped[sender] or self.cores.get(sender) is not core:
            return
        now_s = self._queue.now_s
        self._meter.tally.sent(sender, frame, now_s)
        for delay_s in self._channel.duplicate_delays_s(sender):
            self._queue.add(now_s + delay_s, Priority.MOTE, self._send_duplicate, sender, frame)
        receivers = self._channel.receivers(sender, now_s)
        if self._tap:
            self._tap(now_s, sender, frame, receivers)
        self._deliver(sender, frame, receivers)
        if sender in self._low_motes:
            self._check_battery(sender)

    def _send_duplicate(self, sender: int, frame: bytes) -> None:
        self._deliver(sender, frame, self._channel.receivers(sender, self._queue.now_s))

    def _deliver(self, sender: int, frame: bytes, receivers: list[int]) -> None:
        self._meter.tally.received(receivers, frame)
        cores = self.cores
        skews_s = self._skews_s
        alarms_s = self._alarms_s
        now_s = self._queue.now_s
        for receiver in receivers:
            core = cores[receiver]
            try:
                core.receive_frame(sender, frame, now_s + skews_s[receiver])
            except PowerCut:
                self._lose_core(receiver)
                continue
            if core.outbox or core.notices or core.events or core.wake_at_s < alarms_s[receiver]:
                self._settle(receiver, core)
        if self._low_motes:
            for receiver in filter(self._low_motes.__contains__, receivers):
                self._check_battery(receiver)
