"""Counts the bytecodes that a mote's source carries out under CPython, which are about MicroPython's.

Only the mote's own files count. What a board has in native code does not, nor does the host's flash.
"""

import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

_PACKAGE = Path(__file__).parents[1]
_COUNTED = (*(f"{_PACKAGE / part}/" for part in ("mote", "formats", "coding", "rivals")), "<string>")
_NATIVE_ON_A_BOARD = str(_PACKAGE / "coding" / "reference.py")


class Bytecodes:
    """Counts within `with`, and may be entered again and again. Compiled modules have nothing to count."""

    def __init__(self) -> None:
        self._counts: dict[CodeType, list[int]] = {}
        self._tracers: dict[CodeType, Callable[..., Any] | None] = {}

    def __enter__(self) -> "Bytecodes":
        self._tracer_before = sys.gettrace()
        sys.settrace(self._enter_frame)
        return self

    def __exit__(self, *_: object) -> None:
        sys.settrace(self._tracer_before)

    @property
    def total(self) -> int:
        return sum(count for (count,) in self._counts.values())

    def by_function(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for code, (count,) in self._counts.items():
            counts[f"{code.co_filename.removeprefix(f'{_PACKAGE}/')}:{code.co_qualname}"] += count
        return counts

    def _enter_frame(self, frame: FrameType, *_: object) -> Callable[..., Any] | None:
        code = frame.f_code
        if code not in self._tracers:
            is_counted = code.co_filename.startswith(_COUNTED) and code.co_filename != _NATIVE_ON_A_BOARD
            self._tracers[code] = self._tracer_of(code) if is_counted else None
        frame.f_trace_lines = False
        frame.f_trace_opcodes = True
        return self._tracers[code]

    def _tracer_of(self, code: CodeType) -> Callable[..., Any]:
        count = self._counts[code] = [0]

        def tracer(_: FrameType, event: str, __: object) -> None:
            count[0] += event == "opcode"

        return tracer


def bytecodes_of(function: Callable[..., object], *arguments: object) -> int:
    with Bytecodes() as counted:
        function(*arguments)
    return counted.total
