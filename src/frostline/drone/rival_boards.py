"""When a second board may have taken readings under a mote's id (docs/data.md).

A report, and the numbers of readings, speak only for the board that gave them. So from the last visit that
both boards may have shared, until the other is known to have stopped, they account for nothing.

Another flash than at the last visit is no sign by itself, since a wipe or a rollback leaves that too. But
those take a restart. So there are two boards if this one was already running when the other was met.
"""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from frostline.drone.clock_check import allowed_s
from frostline.mote.time.clock import LAST_S


class Rival(NamedTuple):
    """One stretch in which an id may have had two boards."""

    from_s: int
    eui64: bytes | None  # of the one that is not the mote, if their radios tell them apart
    is_sure: bool = True  # or else nothing has shown that it ran then, as after `--moved-to`
    lives: tuple[int, ...] = ()  # of their flashes
    visits_s: tuple[float, ...] = ()  # it counts only while these have dates
    until_s: int = LAST_S


def was_up_at(then_s: float, heard_s: float, up_s: float) -> bool:
    """Whether a board that had been up so long when it was heard was surely running at that earlier time."""
    return 0 <= heard_s - then_s < up_s - allowed_s(up_s)


def pooled(rivals: Iterable[Rival]) -> list[Rival]:
    """Each once, with the end that any copy of it has."""
    return sorted({one[:-1]: one for one in sorted(rivals, key=lambda one: -one.until_s)}.values(), key=repr)


def ended(rivals: Iterable[Rival], eui64: bytes | None, life: int, now_s: int) -> list[Rival]:
    """That board is dismissed. Or the id has a third flash, as the operator leaves it with the other off."""
    return [
        one._replace(until_s=min(one.until_s, now_s)) if one.eui64 == eui64 and life not in one.lives else one
        for one in rivals
    ]


def stretches(rivals: Iterable[Rival], is_sure: bool) -> list[tuple[float, float]]:
    return [
        (one.from_s, one.until_s if one.until_s < LAST_S else inf) for one in rivals if one.is_sure == is_sure
    ]
