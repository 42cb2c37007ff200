"""The one path to the flash chip, on which every error is counted before anyone can swallow it."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from frostline.mote.events import FlashFailed, Telemetry
from frostline.mote.ports import Flash

_TRIES = 10  # most work takes many operations, so a flaky chip would otherwise be taken for a dead one

_Result = TypeVar("_Result")


def succeeds(work: Callable[[], object], tries: int = _TRIES) -> bool:
    """Do something to the flash, and again while that fails. Return whether it was done."""
    for _ in range(tries):
        with suppress(OSError):
            work()
            return True
    return False


def retried(work: Callable[[], _Result]) -> _Result:
    """As `succeeds`, for work whose result is wanted. It raises the last failure."""
    for _ in range(_TRIES - 1):
        with suppress(OSError):
            return work()
    return work()


class MonitoredFlash:
    """A `Flash` that reports each `OSError` of the chip, and then raises it."""

    def __init__(self, chip: Flash, telemetry: Telemetry) -> None:
        self.failures = 0  # since the boot
        self._chip = chip
        self._telemetry = telemetry

    def read(self, offset: int, size: int) -> bytes:
        return bytes(self._call("read", offset, size))

    def program(self, offset: int, data: bytes) -> None:
        self._call("program", offset, data)

    def erase(self, block: int) -> None:
        self._call("erase", block)

    def sync(self) -> None:
        self._call("sync")

    def _call(self, operation: str, *arguments: object) -> Any:
        try:
            return getattr(self._chip, operation)(*arguments)
        except OSError:
            self.note_failure(operation)
            raise

    def note_failure(self, operation: str) -> None:
        self.failures += 1
        self._telemetry.report(FlashFailed(operation))
