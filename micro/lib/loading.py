"""A board has the code in its ROM. A process loads it into a heap that cannot be compacted."""

import builtins
import gc

_GARBAGE_BYTES_MAX = 2_048


def load(module: str) -> None:
    """Import it with little garbage between the parts that last."""
    gc.threshold(_GARBAGE_BYTES_MAX)
    __import__(module)
    gc.collect()
    gc.threshold(gc.mem_free() // 4)  # so that small objects stay low, and long messages find room above


def share(names: dict) -> None:
    """Move a linked file's globals to the one table that all files share (joining.py)."""
    for name, value in names.items():
        if not name.startswith("__"):
            setattr(builtins, name, value)
    names.clear()


# That table is nearly full, so a name that it lacks would be sought through most of it.
for _name in "abs all any bool bytes enumerate int isinstance len list max min range sum tuple zip".split():  # noqa: SIM905
    setattr(builtins, _name, getattr(builtins, _name))
