"""For annotations and aliases only."""

from typing import Any

Callable = Collection = Container = Generator = Hashable = Iterable = Iterator = Mapping = Sequence = Any
