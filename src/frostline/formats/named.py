"""MicroPython drops annotations, so a named tuple or a dataclass that a mote needs lists its fields again."""

from collections.abc import Callable
from typing import Any, TypeVar

_Kind = TypeVar("_Kind")


def named(names: str, rest: type | None = None) -> Callable[[_Kind], _Kind]:
    """For packing.py, `rest` is `bytes` or `tuple` if the last field is one."""

    def mark(kind: Any) -> Any:
        fields = tuple(names.split())
        assert getattr(kind, "__match_args__", fields) == fields, kind
        kind._fields, kind._rest = fields, rest
        return kind

    return mark
