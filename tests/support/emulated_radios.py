"""The emulated co-processors in the test's own thread, with hosts that the test plays by hand."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from frostline.device.coprocessor.line import line_opener
from frostline.device.coprocessor.messages import Burst, Report
from frostline.device.coprocessor.orders import NumberedOrders
from frostline.device.coprocessor.session import Session
from frostline.device.sensor_server import listen_at
from frostline.mote.link.orders import FOREVER
from frostline.mote.link.timed_orders import TimedOrder
from frostline.testbed.emulator.server import BenchSettings, Server

LATENCY_S = 0.005
_STEPS_MAX = 200  # only a test that fails takes so many


class HandClock:
    """The survey's clock, which only the test moves."""

    def __init__(self, at_s: float) -> None:
        self.at_s = at_s

    def now_s(self) -> float:
        return self.at_s

    def real_s_until(self, at_s: float) -> float:
        return 0.0


class HandHost:
    """A host's session, and the orders that it has given."""

    def __init__(self, rig: "Rig", address: int, clock_s: float = 0.0) -> None:
        self.line = rig.stack.enter_context(closing(line_opener(f"socket:{rig.path}")()))
        self.session = Session(self.line, address)
        self.orders = NumberedOrders()
        self._rig = rig
        self.session.prompt(clock_s)

    def reply(
        self, order: TimedOrder | None = None, alarm: int = FOREVER, burst: Burst | None = None
    ) -> None:
        assert self.session.report
        fields = self.orders.pack_order(self.session.report.serial, order) if order else None
        self.session.reply(alarm, fields, burst)

    def next_report(self) -> Report:
        for _ in range(_STEPS_MAX):
            if report := self.session.report or self.session.read():
                return report
            self._rig.server.step()
        raise AssertionError("no report came")

    def next_outcome(self) -> Any:
        fields = self.next_report().outcome
        assert fields
        return self.orders.unpack_outcome(fields)


class Rig:
    """Radios for three motes and the drone, which lose nothing and wait for a host for ever by default."""

    def __init__(self, stack: ExitStack, patience_real_s: float, start_s: float, s_per_byte: float) -> None:
        self.stack = stack
        self.path = Path(stack.enter_context(TemporaryDirectory())) / "radios.sock"
        self.clock = HandClock(start_s)
        listener: socket.socket = stack.enter_context(listen_at(self.path))
        settings = BenchSettings(3, 0.0, LATENCY_S, patience_real_s, s_per_byte)
        self.server = stack.enter_context(closing(Server(listener, self.clock, settings)))  # type: ignore[arg-type]

    @property
    def now_s(self) -> float:
        return self.server.radios.queue.now_s

    def host(self, address: int) -> HandHost:
        """It has its first report."""
        host = HandHost(self, address)
        host.next_report()
        return host

    def allow(self, seconds: float) -> None:
        """Move the survey's clock on, and let the server do all that it can."""
        self.step()
        self.clock.at_s += seconds
        self.step()

    def step(self) -> None:
        for _ in range(3):  # to accept, to read, and to let time pass
            self.server.step()


@contextmanager
def emulated_radios(
    patience_real_s: float = 1e9, start_s: float = 100.0, s_per_byte: float = 0.0
) -> Iterator[Rig]:
    with ExitStack() as stack:
        yield Rig(stack, patience_real_s, start_s, s_per_byte)
