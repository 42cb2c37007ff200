"""The loop that runs one mote in real time. A device's daemon and the testbed's mote processes both use it.

The host decides the order of things. It passes on all that a call left behind before it makes the next. It
takes waiting input before any timer, so that a mote which was kept waiting for a processor does not give up
on a neighbour whose answer has already come. Sockets, flash and clock belong to its adapters.
"""

import gc
import random
import select
import time
from collections import deque
from collections.abc import Callable
from typing import Generic, NoReturn, Protocol, TypeVar

from frostline.device.randomness import BootRandom, past_of
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.events import MoteEvent
from frostline.mote.ports import Flash, MoteProtocol, ReadingEvent

Core = TypeVar("Core", bound=MoteProtocol)
Action = Callable[[], None]

_SLEEP_REAL_S_MAX = 60.0  # so that a clock which has jumped ahead is noticed
_INPUTS_BEFORE_TIMER_MAX = 1_000  # or whoever floods a socket could stop the mote's timers


class HardwareClock(Protocol):
    """The mote's own clock, in survey seconds."""

    def now_s(self) -> float: ...

    def real_s_until(self, at_s: float) -> float:
        """The host asks this of the mote's next deadline each time that it is about to wait."""


class Outputs(Protocol):
    """Takes what a mote's calls leave behind. The host empties each collection afterwards."""

    def broadcast(self, frames: list[bytes]) -> None: ...
    def notify(self, notices: list[ReadingEvent]) -> None: ...
    def report(self, events: deque[MoteEvent]) -> None: ...

    def note_timer(self) -> None:
        """The mote's deadline has come, and the host is about to wake it."""


class Host(Generic[Core]):
    """One boot of one mote. An adapter has its sockets watched, and makes the calls that they ask for."""

    def __init__(
        self,
        factory: Callable[[MoteConfig, Flash, random.Random, float, str], Core],
        config: MoteConfig,
        protocol: str,
        flash: Flash,
        clock: HardwareClock,
    ) -> None:
        self.clock = clock
        self.mote = factory(config, flash, BootRandom(past_of(flash, config)), clock.now_s(), protocol)
        self._readers: dict[int, Action] = {}
        self._chores: dict[Action, float] = {}  # and when each is due, by `time.monotonic`
        self._collect_s = clock.now_s() + config.mote % HOUR_S  # so that not all on a machine do it at once

    def watch(self, descriptor: int, reader: Action) -> None:
        """Call `reader` whenever there is input. It takes one message, and must not wait."""
        self._readers[descriptor] = reader

    def unwatch(self, descriptor: int) -> None:
        del self._readers[descriptor]

    def later(self, real_s: float, chore: Action) -> None:
        """Call an adapter back once. This replaces any earlier time for the same chore."""
        self._chores[chore] = time.monotonic() + real_s

    def run(self, outputs: Outputs) -> NoReturn:
        mote = self.mote
        clock = self.clock
        readers = self._readers
        inputs = 0
        self._pass_on(outputs)
        while True:
            wait_s = self._do_chores(outputs) if self._chores else _SLEEP_REAL_S_MAX
            ready = select.select(readers, (), (), min(clock.real_s_until(mote.wake_at_s), wait_s))[0]
            for descriptor in ready:
                if reader := readers.get(descriptor):  # unless an earlier reader has closed it
                    reader()
                    self._pass_on(outputs)
            inputs += 1
            if not ready or inputs >= _INPUTS_BEFORE_TIMER_MAX:
                inputs = 0
                self._wake_if_due(outputs)

    def _wake_if_due(self, outputs: Outputs) -> None:
        if (clock_s := self.clock.now_s()) < self.mote.wake_at_s:
            return
        outputs.note_timer()
        self.mote.handle_timer(clock_s)
        self._pass_on(outputs)
        # Ended rounds are cycles, and a mote makes too few objects for Python to look for them unasked.
        if not 0 < self._collect_s - clock_s <= HOUR_S:
            self._collect_s = clock_s + HOUR_S
            gc.collect()

    def _do_chores(self, outputs: Outputs) -> float:
        """Return the real seconds until the next is due."""
        now_s = time.monotonic()
        for chore in [chore for chore, due_s in self._chores.items() if due_s <= now_s]:
            del self._chores[chore]
            chore()
            self._pass_on(outputs)
        return max(min([now_s + _SLEEP_REAL_S_MAX, *self._chores.values()]) - now_s, 0.0)

    def _pass_on(self, outputs: Outputs) -> None:
        mote = self.mote
        if mote.events:
            outputs.report(mote.events)
            mote.events.clear()
        if mote.notices:
            outputs.notify(mote.notices)
            mote.notices.clear()
        if mote.outbox:
            outputs.broadcast(mote.outbox)
            mote.outbox.clear()
