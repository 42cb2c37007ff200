"""What a plain class lacks of a named tuple, which MicroPython does not have."""

from typing import Any


class Value:
    """Two of one kind are equal if their fields are."""

    def fields(self) -> tuple[Any, ...]:
        raise NotImplementedError

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Value) and type(other) is type(self) and self.fields() == other.fields()

    def __repr__(self) -> str:
        return f"{type(self).__name__}{self.fields()}"
