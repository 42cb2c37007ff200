"""When and where each mote samples the channel. It follows from the mote's id, so nobody has to be told.

A mote always takes a *standby* sample on the drone's channel, every 7.5 s. While it expects calls it also
samples a channel of its own, on a period given by its *level*. Each level's instants are among those of the
level below, so a caller who guesses too slow a level is never wrong.
"""

from hashlib import blake2s
from typing import Final

from frostline.formats.cc2420 import CHANNELS, DRONE_CHANNEL
from frostline.rivals.rendezvous.mesh_time import CYCLE

STANDBY: Final = 6  # as a level: only the standby samples
STANDBY_PERIOD: Final = CYCLE // 16  # short of the drone's call by enough to finish a burst first
_FINEST_PERIOD: Final = STANDBY_PERIOD >> STANDBY

DENSE: Final = 0  # the level at which a strobe of one period is cheap, so that no shared time is needed
UNSTEADY: Final = 7  # in a header: DENSE, and because the sender's own clock keeps jumping
AWAITING: Final = 2  # the level while a round is due, and while the tree grows
SLOWEST: Final = 4  # in a round
_LEVELS: Final = (60, 1), (8, 2), (2, 3)  # by the motes in a subtree, all of which wait on its top


def period_of(level: int) -> int:
    return _FINEST_PERIOD << level


def level_for(motes: int) -> int:
    return next((level for least, level in _LEVELS if motes >= least), SLOWEST)


class Slot:
    """One mote's phase and channel."""

    def __init__(self, mote: int) -> None:
        draw = int.from_bytes(blake2s(mote.to_bytes(4), digest_size=4).digest())
        self._phase, channel = divmod(draw, CHANNELS - 1)
        self._channel = channel + 1

    def phase(self, level: int) -> int:
        """The standby sample lies midway between two of the others, so that they never meet."""
        return (self._phase + (0 if level == STANDBY else _FINEST_PERIOD // 2)) % STANDBY_PERIOD

    def channel(self, level: int) -> int:
        return DRONE_CHANNEL if level == STANDBY else self._channel
