"""Counts the bytecodes that a mote's source carries out under CPython, which are about MicroPython's.

Only the mote's own files count. What a board has in native code does not, nor does the host's flash.
"""

import contextlib
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

from frostline.errors import UserError
from frostline.mote.link.orders import ticks

_PACKAGE = Path(__file__).parents[1]
_PARTS = "mote", "formats", "coding", "rivals"
# A named tuple's and a dataclass's own methods have no file. `suppress` is Python on a board too.
_COUNTED = (*(f"{_PACKAGE / part}/" for part in _PARTS), "<string>", contextlib.__file__)
_NATIVE_ON_A_BOARD = f"{_PACKAGE}/coding/reference.py", f"{_PACKAGE}/coding/integers.py"


def caches() -> Iterator[tuple[object, str, Any]]:
    """Each `lru_cache` of the mote's files, with a module that holds it and its name there."""
    modules = tuple(f"frostline.{part}." for part in _PARTS)
    for name, module in list(sys.modules.items()):
        if name.startswith(modules):
            yield from (
                (module, key, one) for key, one in vars(module).items() if hasattr(one, "cache_clear")
            )


class Bytecodes:
    """Counts within `with`, and may be entered again and again.

    Meanwhile the caches are off, as on a board: they are for a simulator, whose motes share them.
    """

    def __init__(self) -> None:
        if not hasattr(ticks, "__code__"):
            raise UserError("the compiled build has no bytecodes to count; set FROSTLINE_PLAIN=1")
        self._total = [0]
        self._counts: dict[CodeType, list[int]] = {}
        self._calls: Counter[CodeType] = Counter()
        self._tracers: dict[CodeType, Callable[..., Any] | None] = {}
        self._caches = list(caches())

    def __enter__(self) -> "Bytecodes":
        for module, key, cache in self._caches:
            setattr(module, key, cache.__wrapped__)
        self._tracer_before = sys.gettrace()
        sys.settrace(self._enter_frame)
        return self

    def __exit__(self, *_: object) -> None:
        sys.settrace(self._tracer_before)
        for module, key, cache in self._caches:
            setattr(module, key, cache)

    @property
    def total(self) -> int:
        return self._total[0]

    def by_function(self) -> Counter[str]:
        return _by_name({code: count for code, (count,) in self._counts.items()})

    def calls(self) -> Counter[str]:
        """A generator is called for each item."""
        return _by_name({code: self._calls[code] for code in self._counts})

    def _enter_frame(self, frame: FrameType, *_: object) -> Callable[..., Any] | None:
        code = frame.f_code
        if code not in self._tracers:
            is_counted = code.co_filename.startswith(_COUNTED) and code.co_filename not in _NATIVE_ON_A_BOARD
            self._tracers[code] = self._tracer_of(code) if is_counted else None
        self._calls[code] += 1
        frame.f_trace_lines = False
        frame.f_trace_opcodes = True
        return self._tracers[code]

    def _tracer_of(self, code: CodeType) -> Callable[..., Any]:
        total, count = self._total, self._counts.setdefault(code, [0])

        def tracer(_: FrameType, event: str, __: object) -> None:
            if event == "opcode":
                total[0] += 1
                count[0] += 1

        return tracer


def _by_name(amounts: dict[CodeType, int]) -> Counter[str]:
    named: Counter[str] = Counter()
    for code, amount in amounts.items():
        named[f"{code.co_filename.removeprefix(f'{_PACKAGE}/')}:{code.co_qualname}"] += amount
    return named


def bytecodes_of(function: Callable[..., object], *arguments: object) -> int:
    with Bytecodes() as counted:
        function(*arguments)
    return counted.total
