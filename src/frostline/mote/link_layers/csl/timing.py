"""The timing that all motes' sleeping radios keep without being told. Times are ticks of a link clock.

A mote listens briefly to the channel (*samples* it) whenever its *link clock* (link_clock.py) is a multiple
of its period. Each *level* has twice the period of the one below, so a caller who guesses too slow a level
still meets a sample. A *stamp* is a link clock's time in a frame, and wraps round.
"""

from collections.abc import Sequence
from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.cc2420 import BYTE_S, TURN_S, air_s
from frostline.formats.limits import FRAME_BYTES
from frostline.mote.link.orders import TURN_TICKS, air_ticks, ticks
from frostline.mote.link.timed_orders import ACK_BYTES_MAX

STANDBY: Final = 7  # the slowest level
DENSE: Final = 0  # the fastest, at which a wake-up sequence of one whole period is cheap
STANDBY_PERIOD: Final = ticks(7.5)  # short of the drone's call by more than the longest train
CYCLE: Final = 16 * STANDBY_PERIOD  # stamps are taken modulo this, which fits 22 bits

# Between two steps of an exchange both radios are off for so long, and so the processors may take that long.
GAP: Final = ticks(1 / 64)
FRAME_TICKS: Final = air_ticks(FRAME_BYTES)
CALL_TICKS: Final = FRAME_TICKS + TURN_TICKS + air_ticks(ACK_BYTES_MAX)  # at most, with its acknowledgement
# After a call, or after its train, the caller samples at these times for a reply. The second is late enough
# for an erase of flash to have ended, and for a burst of loss to be over more often than not.
REPLY_WAITS: Final = GAP, 8 * GAP
# Callers that meet at a slow sample would wait long for the next, and meet again. So a mote that senses
# anything there takes a few *follow-up* samples at a faster level, and each caller tries one of those.
SLOW: Final = STANDBY
FOLLOW_UP: Final = 2
FOLLOW_UP_SAMPLES: Final = 8
ROUNDING: Final = 3  # ticks, by which two motes may differ on an instant that they have just agreed
REBOOT_ERROR: Final = ticks(0.008)  # by which a mote may carry its clock wrongly through an outage
DRIFT_MAX: Final = 80e-6  # between two crystals
_EMPTY_FRAME_S: Final = air_s(0) + TURN_S


def period_of(level: int) -> int:
    return STANDBY_PERIOD >> (STANDBY - level)


def level_for(period_s: float) -> int:
    """The slowest sampling level whose period is no longer than `period_s`."""
    level, period, longest = STANDBY, STANDBY_PERIOD, ticks(period_s)
    while period > longest and level > DENSE:
        level, period = level - 1, period >> 1
    return level


def signed(ticks_ahead: float) -> float:
    """The difference of two stamps as a signed number of ticks, taking the shorter way round their cycle."""
    return (ticks_ahead + CYCLE / 2) % CYCLE - CYCLE / 2


def place_in_series(sender: int, number: int, every: int) -> int:
    """The offset of frame `number` of a series within its interval.

    It differs by sender and by frame, so that two series never keep colliding.
    """
    return number * every + (crc32(bytes((number,)), sender) * 0x9E37_79B1 >> 16) % (every * 7 // 8)


def train_ticks(frames: Sequence[bytes]) -> int:
    return ticks(sum(map(len, frames)) * BYTE_S + len(frames) * _EMPTY_FRAME_S)


def guard_after(wait: float) -> int:
    """The ticks by which two motes' clocks may differ on an instant that they agreed `wait` ticks before."""
    return ROUNDING + int(DRIFT_MAX * wait)
