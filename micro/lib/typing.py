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


class NamedTuple:
    """formats/named.py gives a subclass its `_fields`. A default is an attribute of that class."""

    def __init__(self, *values: object, **named: object) -> None:
        for name, value in zip(self._fields, values):  # noqa: B905
            setattr(self, name, value)
        for name, value in named.items():
            setattr(self, name, value)

    def _values(self) -> tuple:
        return tuple([getattr(self, name) for name in self._fields])

    def _replace(self, **named: object) -> "NamedTuple":
        return type(self)(*self._values(), **named)

    def __iter__(self) -> object:
        return iter(self._values())

    def __getitem__(self, place: int | slice) -> object:
        return self._values()[place]

    def __eq__(self, other: object) -> bool:
        return type(other) is type(self) and self._values() == other._values()

    def __lt__(self, other: "NamedTuple") -> bool:
        return self._values() < other._values()

    def __hash__(self) -> int:
        return hash(self._values())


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
