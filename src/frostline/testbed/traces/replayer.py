"""Gives a mote all that a trace has it given, and holds it to every frame, order, alarm and use of flash.

MicroPython runs this file too. It keeps neither the trace nor a flash in the heap.
"""

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any

from frostline.coding.primitives import Random
from frostline.testbed.traces.records import (
    BOOT,
    END,
    FLASH,
    HOUR,
    ORDER,
    ORDERS_KEPT,
    outputs_of,
    plain,
    read,
    result_from,
    summary_of,
)

if TYPE_CHECKING:
    from typing import BinaryIO

    from frostline.mote.ports import MoteFactory


class Differs(BaseException):
    """The mote has not done what the trace has. No `except Exception` in a mote can hide it."""


class PowerCut(BaseException):
    """Stands for the testbed's, of the same name."""


class Replayer:
    """`config_type` makes the factory's first argument from its fields, by name."""

    def __init__(self, factory: "MoteFactory", config_type: Callable[..., Any], file: "BinaryIO") -> None:
        self.boots = self.calls = self.frames = self.flash_writes = self.hours = 0
        self._factory = factory
        self._config_type = config_type
        self._file = file
        self._mote: Any = None
        self._orders: list[Any] = []
        self._difference: Differs | None = None

    def play(self) -> None:
        while record := read(self._file):
            if record[0] == HOUR:
                self.hours += 1
            elif record[0] == ORDER:
                self._compare(record, (ORDER, self._keep(self._make("take_order", ()))))
            elif record[0] == BOOT:
                self._mote, self._orders = None, []  # first, as the random state needs their room
                self._call("boot", read(self._file))
            else:
                self._call(record[1], record[2])

    def _call(self, method: str, arguments: tuple[Any, ...]) -> None:
        self.calls += 1
        try:
            result = self._make(method, arguments)
        except (Exception, PowerCut) as error:
            if read(self._file) != plain((END, None, type(error).__name__, self._take_outputs())):
                raise
        else:
            self._expect(END, result, None, self._take_outputs())

    def _keep(self, order: Any) -> Any:
        if order:
            self._orders.append(order)
            del self._orders[:-ORDERS_KEPT]
            self.frames += len(getattr(getattr(order, "action", order), "frames", ()))
        return order

    def enter(self, method: str, call: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        """All of the mote's code runs within this."""
        return call(*arguments)

    def _make(self, method: str, arguments: tuple[Any, ...]) -> Any:
        if method == "boot":
            return self._boot(*arguments)
        if method == "handle_radio":
            fields, place, clock_s = arguments
            arguments = result_from(fields, None if place is None else self._orders[place]), clock_s
        call = self._answer if method == "handle_request" else getattr(self._mote, method)
        return self.enter(method, call, arguments)

    def _answer(self, request: bytes, clock_s: float) -> tuple[int, int]:
        summary = summary_of(self._mote.handle_request(request, clock_s))
        self.frames += summary[0]
        return summary

    def _boot(self, fields: Any, rng_state: Any, clock_s: float, protocol: str) -> None:
        self.boots += 1
        rng = Random(0)
        rng.setstate((rng_state[0], tuple(rng_state.pop(1)), rng_state[-1]))
        arguments = self._config_type(**dict(fields)), _TracedFlash(self._use_flash), rng, clock_s, protocol
        self._mote = self.enter("boot", self._factory, arguments)

    def _take_outputs(self) -> Any:
        if not (mote := self._mote):
            return None
        outputs = plain(outputs_of(mote))
        self.frames += len(mote.outbox)
        for queue in mote.outbox, mote.notices, mote.events:
            while queue:
                queue.pop()
        return outputs

    def _use_flash(self, method: str, *arguments: object) -> object:
        self.flash_writes += method in ("program", "erase")
        result, raised = self._expect(FLASH, method, arguments)[3:]
        if raised:
            raise PowerCut if raised == "PowerCut" else OSError("the flash failed")
        return result

    def _expect(self, *found: object) -> tuple[Any, ...]:
        return self._compare(read(self._file), found)

    def _compare(self, record: tuple[Any, ...], found: tuple[object, ...]) -> tuple[Any, ...]:
        """The record must begin so. The first difference stands, whatever a `finally` then does."""
        if self._difference is None and record[: len(found)] != plain(found):
            self._difference = Differs(
                f"call {self.calls}: the trace has {record}, and the mote {plain(found)}"
            )
        if self._difference:
            raise self._difference
        return record


class _TracedFlash:
    def __init__(self, use: Callable[..., object]) -> None:
        self._use = use

    def __getattr__(self, method: str) -> Callable[..., object]:
        return partial(self._use, method)
