import os
from typing import Any

HOOKS: list[Any] = []


def knob(name: str, default: int = 0) -> int:
    return int(os.environ.get(name, default))
