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


class Protocol:
    pass


Any = ClassVar = Final = Literal = Self = TypeAlias = TypeVar = _Anything()
Generic = _Generic()


def cast(_: object, value: object) -> object:
    return value


def final(item: object) -> object:
    return item
