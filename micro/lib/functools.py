from collections.abc import Callable


def partial(function: Callable, *first: object, **named: object) -> Callable:
    return lambda *rest: function(*(first + rest), **named)


def lru_cache(maxsize: int | None) -> Callable:
    """The caches are for a simulator, whose motes share them. A board has no room for any."""
    return lambda function: function
