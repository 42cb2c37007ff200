"""How much a mote's flash holds, and which rounds may be evicted to make room.

No codeword is erased for its age, so a wrong clock costs nothing while there is room. When there is none,
whole rounds are *evicted*, oldest first. A round that may be of the window is *protected* and never evicted:
if that leaves no room, readings wait. docs/time.md explains why no clock can defeat this rule.

The *tally* is a clock that no crystal drives. Each vote counts the readings that its mote has accepted since
the round before, and a mote adds up the counts of the rounds that follow its own votes. So no reading counts
twice, or counts late. A round is *outnumbered* once the tally has grown by a window's readings.
"""

from collections.abc import Collection
from typing import NamedTuple

from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import HOUR_S
from frostline.mote.storage.index import RoundIndex
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, BLOCKS, footprint
from frostline.mote.time.clock import GAP_S, NEVER, Clock, Timestamp

SPARE_BLOCKS = 3  # where the oldest block's pinned records go, with power cuts on the way
_SLACK_BLOCKS = 3  # so that a lap of the log always frees something
_BLOCK_TAIL_BYTES = 80  # unused on average, as no entry spans two blocks
CAPACITY_BYTES = (BLOCKS - SPARE_BLOCKS - _SLACK_BLOCKS) * (BLOCK_ROOM_BYTES - _BLOCK_TAIL_BYTES)
ROUNDS_MAX = 320  # in the index in RAM

_RECORD_HEAD_BYTES = 7  # the kind, and the fields before a reading or a part of the roster
READING_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + READING_BYTES)
ROSTER_PART_BYTES = 96
ROSTER_PART_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + ROSTER_PART_BYTES)


def retention_s(window_s: int) -> int:
    """How long a round is protected: the window touches one more epoch, and a clock may slip."""
    return window_s + HOUR_S + 2 * GAP_S


class Retention(NamedTuple):
    """How long rounds are protected, and what that long holds at the survey's rate."""

    period_s: int
    flash_bytes: int
    readings: int  # of all stripes

    def protected_from(
        self, rounds: Collection[RoundIndex], clock: Clock, outnumbered: Timestamp
    ) -> Timestamp:
        """The time from which rounds may be of the window. Those up to `outnumbered` are so by the tally.

        A round is surely older if the drone has dated it so. Its age by monotonic time is not enough, since
        the clock may be fast: it must be outnumbered too.
        """
        superseded = min(outnumbered, clock.monotonic_s - self.period_s)
        for created in sorted((index.created for index in rounds), reverse=True):
            if created <= superseded or clock.age_at_last_visit_s(created) > self.period_s:
                return created + 1
        return NEVER
