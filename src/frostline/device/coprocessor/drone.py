"""The drone's link to motes that sleep. Its co-processor always listens, and keeps its time.

Every wait is by that time. So a co-processor whose time stands still or crawls is down for good.
"""

from collections import deque
from collections.abc import Callable

from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.line import Line
from frostline.device.coprocessor.messages import ALERT_PERIOD_S, Burst, Report
from frostline.device.coprocessor.session import Session
from frostline.device.drone_radio import DroneTraffic
from frostline.device.radio import BROADCAST, DRONE, RadioDown
from frostline.formats.cc2420 import DRONE_CALL_S, TICKS_PER_S
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import ANYONE

_OVERDUE_REAL_S = 0.1  # after its alarm, a report is asked for
_HELLOS_MAX = 3  # each sets the clock of the drone's co-processor anew
_STILL_REAL_S_MAX = 20.0  # of sleep, in which its time must move by
_PROGRESS_S = 0.2
_SLEEP_REAL_S_MAX = 1.0  # that count of any one, since this process or an emulator's other host may be paused


class CoprocessorDrone(DroneTraffic):
    """Between its calls it is the host's turn, so an emulated radio's time waits while the drone decodes."""

    _outages_real_s_max = DRONE_CALL_S + 2  # a reset costs the call that is under way
    _may_hurry = False  # a repeat is a train of wake-up frames, which would drown a late reply

    def __init__(self, open_line: Callable[[], Line], system_clock: SurveyClock) -> None:
        super().__init__(system_clock)
        self._open_line = open_line
        self._line: Line | None = open_line()
        self._heard: deque[tuple[int, bytes]] = deque()
        self._tick = 0
        self._progress_s = 0.0  # its time when it had last made any
        self._still_real_s = 0.0  # slept since

    def take_off(self, must_land: Callable[[], bool], patience_real_s: float) -> None:
        super().take_off(must_land, patience_real_s)
        self._begin_session()

    def now_s(self) -> float:
        self._use(self._refresh_link_s)
        return self._link_s()

    def close(self) -> None:
        line, self._line = self._line, None
        if line:
            line.close()

    def _reopen(self) -> None:
        self._require_time()
        self.close()
        self._line = self._open_line()
        self._begin_session()

    def _begin_session(self) -> None:
        """It takes its time from the system's clock."""
        assert self._line
        for _ in range(_HELLOS_MAX):
            self._session = Session(self._line, DRONE)
            report = self._session.wait(max(super().now_s(), self._link_s()), 0.0, self._must_land)
            if not self._session.may_have_set_it_behind(super().now_s(), self._speed):
                return self._note(report)
        raise RadioDown("the co-processor is slow to take the time; check its line")

    def _link_s(self) -> float:
        return self._tick / TICKS_PER_S

    def _refresh_link_s(self) -> None:
        self._sleep(0.0)

    def _send(self, payload: bytes, to: int) -> None:
        """It returns when the train of wake-up frames is over."""
        is_call = to == BROADCAST
        self._sleep(0.0, Burst(ANYONE if is_call else to, [payload]))
        sent_s = self._link_s() + (DRONE_CALL_S if is_call else ALERT_PERIOD_S)
        while (left_s := sent_s - self._link_s()) > 0:
            self._sleep(left_s)

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        while not self._heard and (left_s := until_s - self._link_s()) > 0:
            self._sleep(left_s)
        return self._heard.popleft() if self._heard and self._link_s() <= until_s else None

    def _sleep(self, seconds: float, burst: Burst | None = None) -> None:
        """Until the next report, which comes after so long at the latest."""
        began_s = uptime_s()
        self._session.reply(self._tick + ticks(seconds), None, burst)
        self._note(self._session.wait(self._link_s(), seconds + _OVERDUE_REAL_S, self._must_land))
        if self._link_s() >= self._progress_s + _PROGRESS_S:
            self._progress_s, self._still_real_s = self._link_s(), 0.0
        elif seconds:
            self._still_real_s += min(uptime_s() - began_s, _SLEEP_REAL_S_MAX)
            self._require_time()

    def _require_time(self) -> None:
        if self._still_real_s > _STILL_REAL_S_MAX:
            raise RadioDown("the co-processor's clock stands still or crawls; check its crystal")

    def _note(self, report: Report) -> None:
        if heard := report.visit_frame:
            self._heard.append((heard.sender, heard.frame))
        self._tick = max(self._tick, report.tick)
