"""A board has the code in its ROM. A process loads it into a heap that cannot be compacted."""

import gc

_GARBAGE_BYTES_MAX = 2_048


def load(module: str) -> None:
    """Import it with little garbage between the parts that last."""
    gc.threshold(_GARBAGE_BYTES_MAX)
    __import__(module)
    gc.collect()
    gc.threshold(gc.mem_free() // 4)  # so that small objects stay low, and long messages find room above
