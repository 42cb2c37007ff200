"""The base of the link layers that are kept for comparison (*rivals*), each of which is written as a
coroutine.

An *order* tells the radio what to send or listen for, and when.
"""

from collections.abc import Callable, Generator
from typing import Final

from frostline.formats.cc2420 import BYTE_S, TICKS_PER_S
from frostline.mote.link.layer import LinkContext, LinkLayer
from frostline.mote.link.orders import FOREVER, NOTHING, Listen, Order, Result, Send, Sleep

Steps = Generator[Order, Result, None]

_OVERRUN: Final = 2 * TICKS_PER_S  # more than any order's frames take


def _ticks_max(order: Order) -> int:
    """The most ticks that `order` can keep the radio on. If it seems to take longer, the clock has jumped."""
    return (
        order.tone if isinstance(order, Send) else order.most if isinstance(order, Listen) else 0
    ) + _OVERRUN


class DutyCycled(LinkLayer):
    """A link layer that drives the radio itself. It is written as a coroutine, like a Contiki protothread.

    `run` yields one order after another, and is sent the result of each. While the order `is_idle`, anything
    that sets `has_news` ends it early, with a result in which nothing happened.
    """

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.now = 0  # in ticks
        self.has_news = False
        self.is_idle = False
        self._given: Order = Sleep((), FOREVER)
        self._given_at = 0
        self._is_running = False

    def run(self) -> Steps:
        raise NotImplementedError

    def start(self, deliver: Callable[[int, bytes], None]) -> None:
        self.deliver = deliver
        self._steps = self.run()
        self._give(next(self._steps))

    def note_bytes(self, count: int) -> None:
        """Do nothing, since this layer measures the energy used by its radio's time on, and not by bytes."""

    def read_clock(self, clock_s: float) -> None:
        self.now = int(clock_s * TICKS_PER_S // 1)

    def resume(self, result: Result) -> None:
        elapsed = self.now - self._given_at
        is_jump = not isinstance(self._given, Sleep) and not 0 <= elapsed <= _ticks_max(self._given)
        self._account(0 if result.is_late or is_jump else max(elapsed, 0))
        self.has_news = self.is_idle = False
        self._is_running = True
        try:
            self._give(self._steps.send(result))
        finally:
            self._is_running = False

    def poll(self) -> None:
        if self.has_news and self.is_idle and not self._is_running:
            self.resume(NOTHING)

    def _give(self, order: Order) -> None:
        if isinstance(order, Send):
            for _ in order.frames:
                self._budget.charge()
        self.order = self._given = order
        self._given_at = self.now

    def _account(self, elapsed: int) -> None:
        order = self._given
        on_s = elapsed / TICKS_PER_S
        if isinstance(order, Sleep):
            on_s = sum(elapsed / sampling.period * sampling.window_s for sampling in order.samplings)
        self.air_bytes += on_s / BYTE_S
