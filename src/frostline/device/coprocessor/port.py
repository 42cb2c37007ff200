"""A mote's co-processor, which is both the daemon's radio and the clock of its `Host`.

The mote runs only in the host's turn, at the tick of the report that began it. Reading the clock out of turn
asks for a report. The turn ends when the host is about to wait, and the reply has all that the mote's calls
left for the radio. While the co-processor is down the clock runs on by the system's, and orders are lost.

A report may be of any age when it is read, since this process may have been paused. So its tick says only
that it is no earlier than that.

The drone's correction is of the co-processor's clock, and a boot at which that is down or has been reset goes
by the system's. So the lead of the one on the other is kept in a file. If it is large, nothing tells which
clock was wrong, or whether it still is, and the time is in doubt. It is too if a large lead has changed since
it was kept, since a boot in between may have given the co-processor the system's time, and left no trace.
"""

from collections.abc import Callable
from math import ceil, inf
from pathlib import Path

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.credit import Credit
from frostline.device.coprocessor.line import Line
from frostline.device.coprocessor.messages import Burst, Report
from frostline.device.coprocessor.orders import NumberedOrders
from frostline.device.coprocessor.session import Session
from frostline.device.eui64 import name_eui64
from frostline.device.files import jot, jotted
from frostline.device.host import Host
from frostline.device.radio import DRONE, RadioDown
from frostline.device.radio_port import CHECK_EVERY_REAL_S, note_trouble
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import FOREVER, LATE
from frostline.mote.link.timed_orders import TimedOrder
from frostline.mote.mote import Mote

LINK_LAYER = "csl"  # of a survey whose radios are co-processors, since it gives only timed orders
_LEAD_KEPT_WITHIN_S = 5
_LEAD_S_MAX = 10  # that leaves a reading's time good to a minute
_LEAD_KEPT_EVERY_REAL_S = 1.0  # at most
_RATE_MIN = 1 - 500e-6  # of the co-processor's clock, by the system's


class CoprocessorPort:
    """Implements `HardwareClock`. Make it, boot the mote by its time, and then `attach` it.

    `check_eui64` is told that of each session's radio, before the mote hears anything of it, and may raise.
    """

    def __init__(
        self,
        open_line: Callable[[], Line],
        address: int,
        system_clock: SurveyClock,
        lead_path: Path | None = None,
        check_eui64: Callable[[str], object] = bool,
    ) -> None:
        self.trouble = ""  # why it is down, if it is
        self._open_line = open_line
        self._address = address
        self._check_eui64 = check_eui64
        self._host: Host[Mote] | None = None
        self._session: Session | None = None
        self._orders = NumberedOrders()
        self._speed = system_clock.speed
        self._system_clock = system_clock
        self._lead_path = lead_path
        kept = jotted(lead_path) if lead_path else [0]
        self._lead_s, self._lead_at_s = kept[0] if kept else inf, -inf  # as kept, and the uptime then
        self._clock_s = offered_s = system_clock.now_s()  # as last reported
        self._known_s, self._known_at_s = self._clock_s, uptime_s()  # it was at least so late then
        self._news: Report | None = None  # that the mote has yet to be told
        self._frames_for_drone: list[bytes] = []
        self._has_had_timer = False  # in this turn
        self._may_be_behind = False  # its clock, and the mote has yet to be told
        self._has_stepped = False  # likewise, from the time that was reckoned while it was down
        try:
            self._session = Session(open_line(), address)
            self._begin_turn(self._session.wait(self._clock_s))
        except RadioDown as error:
            self._note_down(error)
        self.has_system_time = (  # at the boot
            offered_s - _LEAD_KEPT_WITHIN_S <= self._clock_s <= system_clock.now_s() + _LEAD_KEPT_WITHIN_S
        )
        # An emulator may lag by real seconds, and then its lead means nothing.
        lag_s, lead_s = _LEAD_S_MAX * self._speed, self._clock_s - system_clock.now_s()
        has_changed = abs(self._lead_s) > lag_s and abs(lead_s - self._lead_s) > lag_s
        # It is a clock other than the one that the drone corrected.
        self._may_be_another = has_changed or (self.has_system_time and abs(self._lead_s) > _LEAD_S_MAX)

    def attach(
        self,
        host: Host[Mote],
        take: Callable[[int, bytes], None],
        note_doubt: Callable[[], object] = bool,
    ) -> None:
        """`take` is given each frame from the drone. `note_doubt` is told when the clock is put in doubt."""
        self._host = host
        self._take = take
        self._note_doubt = note_doubt
        self._credit = Credit(host.mote.radio.budget)
        if self._session:
            host.watch(self._session.line.fileno(), self._receive)
        # No flight has corrected a new mote, which has no file, and an emulator may lag by real seconds.
        have_differed = _LEAD_S_MAX * self._speed < abs(self._lead_s) < inf
        if self._may_be_another and (host.mote.clock.visited_s or have_differed):
            self._doubt_clock(host.mote)
        self._keep_lead()
        host.later(0, self._tell_mote)
        host.later(CHECK_EVERY_REAL_S, self._reconnect)

    def send(self, frames: list[bytes], to: int = DRONE) -> None:
        """Frames for the drone. Those for the mesh are in the mote's orders."""
        self._frames_for_drone += frames

    def now_s(self) -> float:
        session = self._session
        if session and session.has_begun and not session.report:
            try:
                self._begin_turn(session.wait(self._clock_s))
            except RadioDown as error:
                self._note_down(error)
        return self.reckoned_s() if self.trouble else self._clock_s

    def fresh_s(self) -> float:
        """The time at some instant of this call, from a report that was asked for in it.

        It ends a turn, so it must not be called from within a call of the mote.
        """
        began_s = self.reckoned_s()
        self.now_s()
        self._tell_mote()
        if (session := self._session) and session.report:
            self._end_turn(session, session.report.serial, self._clock_s)
        self.now_s()
        return max(began_s, self._clock_s) if self.trouble else self._clock_s  # it may have waited in vain

    def _doubt_clock(self, mote: Mote) -> None:
        mote.doubt_clock()
        self._note_doubt()

    def _keep_lead(self) -> None:
        assert self._host
        state = self._host.mote.state
        if self._may_be_another and state.clock.is_in_doubt and state.saved_setting != state.clock.setting:
            return  # the old lead is all that would tell the next boot
        lead_s = round(self.reckoned_s() - self._system_clock.now_s())
        has_moved = abs(lead_s - self._lead_s) > _LEAD_KEPT_WITHIN_S
        if self._lead_path and has_moved and uptime_s() > self._lead_at_s + _LEAD_KEPT_EVERY_REAL_S:
            self._lead_s, self._lead_at_s = lead_s, uptime_s()
            jot(self._lead_path, lead_s)

    def reckoned_s(self, rate: float = 1.0) -> float:
        """The time by the best report so far and the survey's speed. An emulator may lag it."""
        return self._known_s + (uptime_s() - self._known_at_s) * self._speed * rate

    def real_s_until(self, at_s: float) -> float:
        """End the turn, unless the mote has more to do in it. The co-processor then keeps the deadline."""
        session = self._session
        if session and session.report:
            if self._news:
                return 0.0
            # Only once, or a deadline that stayed in the past would stop the time.
            if at_s <= self._clock_s and not self._has_had_timer:
                self._has_had_timer = True
                return 0.0
            self._end_turn(session, session.report.serial, at_s)
        return max(at_s - self.now_s(), 0.0) / self._speed if self.trouble else inf

    def _begin_turn(self, report: Report) -> None:
        if is_new_clock := report.serial == 1:
            self._check_eui64(name_eui64(report.eui64 or b""))
        self._clock_s = report.tick / TICKS_PER_S
        if is_new_clock and self._session:
            self._may_be_behind |= self._session.may_have_set_it_behind(self.reckoned_s(), self._speed)
            self._has_stepped |= self._clock_s > self.reckoned_s() + _LEAD_S_MAX
        self._known_s = self._clock_s if is_new_clock else max(self._clock_s, self.reckoned_s(_RATE_MIN))
        self._known_at_s = uptime_s()
        self._news = report
        self._has_had_timer = False
        if self._host:
            self._host.later(0, self._tell_mote)  # not at once, since this may be in the midst of a call

    def _tell_mote(self) -> None:
        report, self._news = self._news, None
        if not (report and self._host):
            return
        mote = self._host.mote
        if self._may_be_behind:
            self._may_be_behind = False
            self._doubt_clock(mote)
        if self._has_stepped:
            self._has_stepped = False
            mote.source.stamps.end_run()
        if self._session and report.serial == 1:
            mote.radio.layer.allow_for_line(self._session.line.s_per_byte)
        if report.outcome:
            mote.take_order()  # the outcome voids it
            mote.handle_radio(self._orders.unpack_outcome(report.outcome), self._clock_s)
        if report.visit_frame:
            self._take(DRONE, report.visit_frame.frame)
        self._keep_lead()

    def _end_turn(self, session: Session, serial: int, alarm_s: float) -> None:
        assert self._host and session.report
        credit_s = self._credit.grant_s(session.report.wants_credit, self._host.mote.clock.monotonic_s)
        order = self._host.mote.take_order()
        assert order is None or isinstance(order, TimedOrder)
        frames, self._frames_for_drone = self._frames_for_drone, []
        try:
            session.reply(
                ceil(min(alarm_s * TICKS_PER_S, FOREVER)),
                self._orders.pack_order(serial, order) if order else None,
                Burst(DRONE, frames) if frames else None,
                credit_s,
            )
        except RadioDown as error:
            self._note_down(error)

    def _receive(self) -> None:
        assert self._host and self._session
        try:
            report = self._session.read()
        except RadioDown as error:
            self._note_down(error)
            return
        if not report:
            return
        self._begin_turn(report)
        if self.trouble:
            self.trouble = note_trouble(self.trouble, "")
            self._host.mote.take_order()
            self._host.mote.handle_radio(LATE, self._clock_s)  # a new session has no order in force

    def _reconnect(self) -> None:
        """It does not wait for the answer, so that the sensor is served meanwhile."""
        if not (self._host and self.trouble):
            return
        self._host.later(CHECK_EVERY_REAL_S, self._reconnect)
        self._keep_lead()
        try:
            if not self._session:
                self._session = Session(self._open_line(), self._address)
                self._host.watch(self._session.line.fileno(), self._receive)
            self._session.prompt(self.now_s())
        except RadioDown as error:
            self._note_down(error)

    def _note_down(self, error: RadioDown) -> None:
        if self._session:
            if self._host:
                self._host.unwatch(self._session.line.fileno())
            self._session.line.close()
        self._session = self._news = None
        self._orders = NumberedOrders()
        self._frames_for_drone.clear()
        self.trouble = note_trouble(self.trouble, str(error))
        if self._host:
            self._host.later(CHECK_EVERY_REAL_S, self._reconnect)
