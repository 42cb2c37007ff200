from collections.abc import Callable
from typing import set_fields


def _are_equal(one: object, other: object) -> bool:
    return type(one) is type(other) and all(
        getattr(one, name) == getattr(other, name) for name in one._fields
    )


def _complete(kind: type) -> type:
    kind.__init__, kind.__eq__ = set_fields, _are_equal
    return kind


def dataclass(**_: bool) -> Callable:
    return _complete
