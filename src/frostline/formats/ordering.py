"""The two orders that CPython keeps and MicroPython does not. A board replaces this module (micro/lib)."""

from collections.abc import Callable, Iterable
from typing import Any, TypeVar

_Item = TypeVar("_Item")


def dict_in_order() -> dict[Any, Any]:
    """An empty one, which will give its keys in the order of their insertion."""
    return {}


def stably_sorted(items: Iterable[_Item], key: Callable[[_Item], Any]) -> list[_Item]:
    """Items with equal keys stay in their order."""
    return sorted(items, key=key)
