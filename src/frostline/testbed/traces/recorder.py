"""Records chosen motes of a run, through all their boots, without changing what they do."""

from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, BinaryIO

from frostline.formats.survey import MoteConfig
from frostline.mote.link.orders import Order, Result
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.ports import Flash, MoteFactory, MoteProtocol
from frostline.testbed.traces.records import (
    BOOT,
    CALL,
    END,
    FLASH,
    HOUR,
    ORDER,
    ORDERS_KEPT,
    outputs_of,
    summary_of,
    write,
)


class Recorder(ExitStack):
    """Wraps a `MoteFactory` to record some motes' calls. Its `traces` are whole once its `with` has ended."""

    def __init__(self, factory: MoteFactory, motes: Collection[int], folder: Path) -> None:
        super().__init__()
        self.traces = {mote: folder / f"{mote}.trace" for mote in motes}
        self._factory = factory
        self._files = {mote: self.enter_context(path.open("wb")) for mote, path in self.traces.items()}

    def __call__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str
    ) -> MoteProtocol:
        if not (file := self._files.get(config.mote)):
            return self._factory(config, flash, rng, clock_s, protocol)
        fields = [(name, getattr(config, name)) for name in config.__slots__]
        write(file, BOOT)
        write(file, fields, rng.getstate(), clock_s, protocol)
        recorded_flash: Any = _RecordedFlash(flash, file)
        return _RecordedMote(partial(self._factory, config, recorded_flash, rng, clock_s, protocol), file)

    def end_hour(self) -> None:
        for file in self._files.values():
            write(file, HOUR)


class _RecordedFlash:
    """A flash that records every call.

    Reads are recorded too, so a replay needs no chip, and meets whatever faults befell this one.
    """

    def __init__(self, flash: Flash, file: BinaryIO) -> None:
        self._flash = flash
        self._file = file

    def __getattr__(self, method: str) -> Callable[..., object]:
        return partial(self._use, method)

    def _use(self, method: str, *arguments: object) -> object:
        try:
            result = getattr(self._flash, method)(*arguments)
        except BaseException as error:
            write(self._file, FLASH, method, arguments, None, type(error).__name__)
            raise
        write(self._file, FLASH, method, arguments, result, None)
        return result


class _RecordedMote:
    """A `SleepingMote` that passes each call on to a real mote, and records it with its result."""

    _mote: Any = None

    def __init__(self, boot: Callable[[], Any], file: BinaryIO) -> None:
        self._file = file
        self._orders: deque[Order] = deque(maxlen=ORDERS_KEPT)
        self._play(partial(self._boot, boot))
        self.outbox, self.notices, self.events = self._mote.outbox, self._mote.notices, self._mote.events

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self._call("receive_frame", sender, frame, clock_s)

    def handle_timer(self, clock_s: float) -> None:
        self._call("handle_timer", clock_s)

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        return str(self._call("submit_reading", payload, clock_s))

    def submit_urgent_reading(self, payload: bytes, clock_s: float) -> str:
        return str(self._call("submit_urgent_reading", payload, clock_s))

    def take_order(self) -> Order | None:
        order: Order | None = self._mote.take_order()
        write(self._file, ORDER, order)
        if order:
            self._orders.append(order)
        return order

    def handle_radio(self, result: Result, clock_s: float) -> None:
        place = self._orders.index(result.order) if isinstance(result, Outcome) else None
        write(self._file, CALL, "handle_radio", (result, place, clock_s))
        self._play(partial(self._mote.handle_radio, result, clock_s))

    def handle_request(self, request: bytes, clock_s: float) -> Iterator[bytes]:
        frames: list[bytes] = []

        def answer() -> tuple[int, int]:
            frames.extend(self._mote.handle_request(request, clock_s))
            return summary_of(frames)

        write(self._file, CALL, "handle_request", (request, clock_s))
        self._play(answer)
        return iter(frames)

    def _boot(self, boot: Callable[[], Any]) -> None:
        self._mote = boot()

    def _call(self, method: str, *arguments: object) -> Any:
        write(self._file, CALL, method, arguments)
        return self._play(partial(getattr(self._mote, method), *arguments))

    def _play(self, call: Callable[[], Any]) -> Any:
        result = raised = None
        try:
            return (result := call())
        except BaseException as error:
            raised = type(error).__name__
            raise
        finally:
            write(self._file, END, result, raised, self._mote and outputs_of(self._mote))
            self.wake_at_s: float = self._mote.wake_at_s if self._mote else 0.0
