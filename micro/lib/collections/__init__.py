"""The built-in module as a package, so that it can hold `abc`."""

from ucollections import OrderedDict, deque

__all__ = ["OrderedDict", "deque"]
