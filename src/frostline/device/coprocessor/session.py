"""The host's end of the protocol, from one `Hello` until something goes wrong. Then `RadioDown` is raised."""

import secrets
import select
import time
from collections.abc import Callable
from math import floor, inf

from frostline.device.coprocessor.line import Line
from frostline.device.coprocessor.messages import VERSION, Ask, Burst, Hello, NoSession, Reply, Report
from frostline.device.coprocessor.orders import OrderFields
from frostline.device.radio import RadioDown
from frostline.formats.cc2420 import TICKS_PER_S

_PATIENCE_REAL_S = 10.0  # with a silent co-processor. An emulated one may be waiting for another host
_LATE_REAL_S = 2 * _PATIENCE_REAL_S
_REPEAT_REAL_S = 0.1  # a `Hello` or an `Ask`


class Session:
    """It is the host's turn while there is a `report`, and `reply` ends the turn."""

    def __init__(self, line: Line, address: int) -> None:
        self.line = line
        self.report: Report | None = None
        self._address = address
        self._number = secrets.randbits(32)
        self._last_reply: Reply | None = None
        self._patience_left_s = 0.0
        self._offered_s = inf  # the earliest time in a `Hello`

    @property
    def has_begun(self) -> bool:
        return bool(self.report or self._last_reply)

    def prompt(self, clock_s: float) -> None:
        """Ask for a report. `clock_s` is the host's best time, for a co-processor that has none."""
        hello = Hello(VERSION, self._number, self._address, floor(clock_s * TICKS_PER_S))
        self._offered_s = min(self._offered_s, hello.tick / TICKS_PER_S)
        self.line.send(Ask(self._number) if self.has_begun else hello)

    def may_have_set_it_behind(self, now_s: float, speed: float) -> bool:
        """Ask at the first report. A `Hello` is as old as any pause that came before it was read."""
        assert self.report
        return self._offered_s - 1 <= self.report.tick / TICKS_PER_S < now_s - _LATE_REAL_S * speed

    def read(self) -> Report | None:
        """Take in what has come, without waiting. Return the report, if it begins a turn."""
        before, last = self.report, self._last_reply
        is_reply_lost = False
        for message in self.line.receive():
            if isinstance(message, NoSession):
                if message.version != VERSION:
                    raise RadioDown(
                        f"the co-processor speaks version {message.version} of the protocol,"
                        f" and this program {VERSION}; update the older one"
                    )
                if self.has_begun:  # or else it is an answer to the last session
                    raise RadioDown("the co-processor has been reset")
            elif isinstance(message, Report) and message.session == self._number and not self.report:
                if message.serial == (last.serial if last else 0) + 1:
                    self.report = message
                else:
                    is_reply_lost = True
        if last and is_reply_lost and not self.report:
            self._send_reply(last)
        return None if before else self.report

    def wait(self, clock_s: float, due_in_s: float = 0.0, gives_up: Callable[[], bool] = bool) -> Report:
        """Until it is the host's turn. A report is due in so long, and after that it is asked for."""
        began_s = time.monotonic()
        prompt_s = began_s + due_in_s
        prompts_left = round(_PATIENCE_REAL_S / _REPEAT_REAL_S)  # counted, since this process may be paused
        while not self.report:
            if gives_up():
                raise RadioDown("the host no longer waits for its co-processor")
            if (now_s := time.monotonic()) >= prompt_s:
                if not prompts_left:
                    raise RadioDown(f"the co-processor on {self.line.name} does not answer; check its power")
                self.prompt(clock_s + now_s - began_s)
                prompt_s, prompts_left = now_s + _REPEAT_REAL_S, prompts_left - 1
            if select.select([self.line], (), (), min(prompt_s - now_s, _REPEAT_REAL_S))[0]:
                self.read()
        return self.report

    def reply(
        self, alarm: int, order: OrderFields | None = None, burst: Burst | None = None, credit_s: float = 0.0
    ) -> None:
        assert self.report
        self._last_reply = Reply(self._number, self.report.serial, alarm, order, burst, credit_s)
        self.report = None
        self._patience_left_s = _PATIENCE_REAL_S
        self._send_reply(self._last_reply)

    def _send_reply(self, reply: Reply) -> None:
        """All its repeats share one patience, or a line that takes no bytes would have that for each."""
        began_s = time.monotonic()
        self.line.send(reply, self._patience_left_s)
        self._patience_left_s = max(self._patience_left_s - (time.monotonic() - began_s), 0.0)
