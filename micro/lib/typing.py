"""MicroPython never evaluates an annotation, so these need only stand in aliases and among base classes."""

TYPE_CHECKING = False


class _Anything:
    def __getitem__(self, _: object) -> "_Anything":
        return self

    def __or__(self, _: object) -> "_Anything":
        return self

    def __call__(self, *_: object, **__: object) -> "_Anything":
        return self


class _Generic:
    def __getitem__(self, _: object) -> type:
        return object


class _Union:
    def __getitem__(self, kinds: tuple) -> tuple:
        return kinds


def set_fields(self: object, *values: object, **named: object) -> None:
    """formats/named.py gives a class its `_fields`. A default is an attribute of that class."""
    for name, value in zip(self._fields, values):  # noqa: B905
        setattr(self, name, value)
    for name, value in named.items():
        setattr(self, name, value)


class NamedTuple(tuple):
    def __init__(self, *values: object, **named: object) -> None:
        set_fields(self, *values, **named)
        super().__init__([getattr(self, name) for name in self._fields])

    def _replace(self, **named: object) -> "NamedTuple":
        return type(self)(*self, **named)


class Protocol:
    pass


Any = ClassVar = Final = Literal = Self = Tuple = TypeAlias = TypeVar = _Anything()
Generic = _Generic()
Union = _Union()
get_args = tuple


def cast(_: object, value: object) -> object:
    return value


def final(item: object) -> object:
    return item
