"""The parent of every mote process. It has imported the mote's code and little else.

So a mote's boot is one `fork`, and the motes share that memory. It keeps each mote's socket open, so that a
mote has the same port after a crash.
"""

import gc
import os
import signal
import socket
import sys
import traceback
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pkgutil import resolve_name
from typing import NoReturn

from frostline.mote.ports import MoteFactory
from frostline.testbed.process.lock_step_process import LockStepProcess
from frostline.testbed.process.mote_process import MoteProcess, MoteSlot
from frostline.testbed.process.shared_state import OFF, SharedState
from frostline.testbed.process.wire import DATAGRAM_BYTES, Address
from frostline.testbed.process.worker import answer, die_with


class ForkServer:
    """A `Service` that starts, signals and reaps mote processes. `factory` names what makes their motes."""

    def __init__(
        self,
        shared: int,
        slots: Mapping[int, MoteSlot],
        sensors: Address,
        factory: str,
        in_lock_step: bool,
    ) -> None:
        self._shared = SharedState(shared)
        self._slots = slots
        self._sensors = sensors
        self._factory: MoteFactory = resolve_name(factory)
        self._adapter = LockStepProcess if in_lock_step else MoteProcess
        self._process_of: dict[int, int] = {}
        self._crash_reports, self._crash_socket = socket.socketpair(
            type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
        )

    def serve(self, parent: Connection) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        gc.collect()
        gc.freeze()  # or each mote's collector would copy every shared page
        try:
            while True:
                answer(parent, self)
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            self.send(self._process_of, signal.SIGKILL)
            self.reap(list(self._process_of))

    def boot(self, motes: Collection[int]) -> str | None:
        """Fork a process for each of `motes`. Return the system's reason if it refuses one, or else None."""
        server = os.getpid()
        for mote in motes:
            try:
                process = os.fork()
            except OSError as error:
                return error.strerror
            if not process:
                self._become(mote, server)
            self._process_of[mote] = process
        return None

    def send(self, motes: Collection[int], number: int) -> None:
        for mote in motes:
            if mote in self._process_of:
                os.kill(self._process_of[mote], number)

    def reap(self, motes: Collection[int]) -> None:
        """Wait until the processes of `motes`, which were killed, have ended and can no longer touch their
        flash.
        """
        for mote in motes:
            if mote in self._process_of:
                os.waitpid(self._process_of.pop(mote), 0)

    def failure(self) -> str | tuple[int, int] | None:
        """Why a mote's process ended unexpectedly: its traceback, or else its id and exit code. None if none
        has.
        """
        if report := self._read_crash_report():
            return report
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                mote = next(mote for mote, process in self._process_of.items() if process == ended[0])
                del self._process_of[mote]
                if self._shared.boot[mote] != OFF:
                    return self._read_crash_report() or (mote, os.waitstatus_to_exitcode(ended[1]))
        return None

    def _read_crash_report(self) -> str | None:
        with suppress(BlockingIOError):
            return self._crash_reports.recv(DATAGRAM_BYTES).decode(errors="replace")
        return None

    def _factory_for(self, slot: MoteSlot) -> MoteFactory:
        """The factory of this slot's mote.

        Call it in the mote's own process, so that only a gateway imports a gateway's code.
        """
        if not slot.gateway:
            return self._factory
        from frostline.gateway.disk import Disk

        disk, make = Disk(slot.gateway[0]), resolve_name(slot.gateway[1])
        return partial(make, lambda items: disk.keep(items, self._shared.now_s()), disk.is_behind)

    def _become(self, mote: int, server: int) -> NoReturn:
        slot = self._slots[mote]
        crash_socket = self._crash_socket
        try:
            die_with(server)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            _close_all_but([slot.socket, crash_socket.fileno()])
            link = socket.socket(fileno=os.dup(slot.socket))  # `select` needs a low number
            self._adapter(self._shared, slot, link, self._sensors, self._factory_for(slot)).run()
        except BaseException:
            report = f"mote {mote} died of an exception\n{traceback.format_exc(limit=-30).rstrip()}"
            crash_socket.send(report.encode()[:DATAGRAM_BYTES])
        finally:
            os._exit(1)


def _close_all_but(kept: Iterable[int]) -> None:
    start = 3
    for descriptor in [*sorted(kept), os.sysconf("SC_OPEN_MAX")]:
        os.closerange(start, descriptor)
        start = descriptor + 1
