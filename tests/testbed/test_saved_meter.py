"""All that a meter knows outlasts the plain data in which a live mesh's checkpoint keeps it."""

from itertools import count
from typing import Any

from msgspec import msgpack

from frostline.formats.board import Board
from frostline.sim.meter import SavedMeter
from frostline.sim.on_time_meter import OnTimeMeter, SavedOnTimes

_FROM_THE_BOARD = "_reply_s", "_write_s", "_erase_s", "_motes"


def scramble(part: Any, numbers: "count[int]") -> Any:
    """Every number becomes another, so one that is left out or misplaced shows."""
    if isinstance(part, bool):
        return not part
    if isinstance(part, int | float):
        return type(part)(next(numbers))
    if isinstance(part, list | set):
        return type(part)(scramble(one, numbers) for one in part)
    known = part if isinstance(part, dict) else vars(part)
    for key in known.keys() - set(_FROM_THE_BOARD):
        known[key] = scramble(known[key], numbers)
    return part


def laid_open(part: Any) -> Any:
    if isinstance(part, list):
        return list(map(laid_open, part))
    if isinstance(part, dict):
        return {key: laid_open(one) for key, one in part.items()}
    return laid_open(vars(part)) if hasattr(part, "__dict__") else part


def test_a_restored_meter_equals_the_one_that_was_saved() -> None:
    meter, restored = OnTimeMeter([1, 2], Board()), OnTimeMeter([1, 2], Board())
    meter.sent(0, "call", b"frame", 1.0)
    meter.received([1], b"frame", 1.0)
    meter.set_up(1, False, 2.0)
    scramble(meter, count(1))
    packed = msgpack.encode((meter.saved(), meter.saved_on_times()))
    counts, on_times = msgpack.decode(packed, type=tuple[SavedMeter, SavedOnTimes])
    restored.restore(counts)
    restored.restore_on_times(on_times)
    assert laid_open(restored) == laid_open(meter)
