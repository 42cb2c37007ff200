"""Stands for frostline/mote/shape_search.py, which a board has no need of."""


def search_shape(*_: int) -> None:
    raise ValueError("these settings lack the shape of a batch; provision the mote again")
