from collections.abc import Callable
from typing import NamedTuple


def dataclass(**_: bool) -> Callable:
    def complete(kind: type) -> type:
        for name in "__init__", "__eq__", "__hash__", "_values":
            setattr(kind, name, getattr(NamedTuple, name))
        return kind

    return complete
