"""The twin of frostline/designs.py for MicroPython. A board has no rivals."""


def Designs(kind: str, own: dict, **_: object) -> dict:  # noqa: N802
    return own
