"""The twin of frostline/formats/ordering.py for MicroPython."""

from collections import OrderedDict
from collections.abc import Callable, Iterable

dict_in_order = OrderedDict


def stably_sorted(items: Iterable, key: Callable) -> list:
    return [item for _, _, item in sorted((key(item), place, item) for place, item in enumerate(items))]
