"""The twin of frostline/designs.py for MicroPython. A board has no rivals."""


def Designs(kind: str, own: dict, rivals: dict) -> dict:  # noqa: N802
    return own
