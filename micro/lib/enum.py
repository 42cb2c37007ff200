"""A member is just its value."""

IntEnum = StrEnum = object
