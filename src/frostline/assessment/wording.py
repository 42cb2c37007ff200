"""Small phrases that every view words alike, and the names that people type."""

from collections.abc import Iterable, Sequence

_NAMED_MAX = 3


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def some_of(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED_MAX]) + " and others" * (len(names) > _NAMED_MAX)


def find_name(typed: str, names: Iterable[str | None]) -> int | None:
    """The index of the name that was typed, or None.

    Case matters only between names that are otherwise equal.
    """
    alike = {name: place for place, name in enumerate(names) if name and name.casefold() == typed.casefold()}
    return alike.get(typed, next(iter(alike.values()), None))
