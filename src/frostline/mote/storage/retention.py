"""How much a mote's flash holds, and which rounds may be evicted to make room.

No codeword is erased for its age, so a wrong clock costs nothing while there is room. When there is none,
whole rounds are *evicted*, oldest first. A round that may be of the window is *protected* and never evicted:
if that leaves no room, readings wait. docs/time.md explains why no clock can defeat this rule.

The *tally* is a clock that no crystal drives. Each vote counts the readings that its mote has accepted since
the round before, and a mote adds up the counts of the rounds that follow its own votes. So no reading counts
twice, or counts late. A round is *outnumbered* once the tally has grown by a window's readings. While nothing
can seal, each round counts all readings since the last that could. That outnumbers too, but is not added.
"""

from math import floor
from typing import NamedTuple

from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import HOUR_S
from frostline.mote.storage.log import BLOCK_ROOM_BYTES, BLOCKS, footprint
from frostline.mote.time.clock import GAP_S, NEVER, VISITS_MAX, Clock, Timestamp

SPARE_BLOCKS = 3  # where the oldest block's pinned records go, with power cuts on the way
_SLACK_BLOCKS = 3  # so that a lap of the log always frees something
_BLOCK_TAIL_BYTES = 80  # unused on average, as no entry spans two blocks
CAPACITY_BYTES = (BLOCKS - SPARE_BLOCKS - _SLACK_BLOCKS) * (BLOCK_ROOM_BYTES - _BLOCK_TAIL_BYTES)
ROUNDS_MAX = 304  # in the index in RAM. Further protected ones go to the overflow
_BETWEEN_FLIGHTS_HOURS = 12  # that come twice a day, and so from a round to the visit that dates it

_RECORD_HEAD_BYTES = 7  # the kind, and the fields before a reading or a part of the roster
READING_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + READING_BYTES)
ROSTER_PART_BYTES = 96
ROSTER_PART_FOOTPRINT = footprint(_RECORD_HEAD_BYTES + ROSTER_PART_BYTES)


def retention_s(window_s: int) -> int:
    """How long a round is protected: the window touches one more epoch, and a clock may slip."""
    return window_s + HOUR_S + 2 * GAP_S


def spare_hours(window_hours: int) -> int:
    """How much longer a round is wanted, for the visit that dates it to have left the window.

    In a long window a mote cannot keep every visit, and those that it keeps lie further apart.
    """
    return max(_BETWEEN_FLIGHTS_HOURS, 2 * window_hours // (VISITS_MAX - 1))


class Retention(NamedTuple):
    """How long rounds are protected, and what that long holds at the survey's rate."""

    period_s: int
    flash_bytes: int
    readings: int  # of all stripes
    spare_s: int = 0  # for which rounds are kept beyond that, unless their room is needed

    @property
    def wanted_s(self) -> int:
        return self.period_s + self.spare_s

    def takes_s(self, readings: int) -> float:
        """How long so many readings take at the survey's rate."""
        return readings * self.period_s / self.readings

    def protected_from(self, clock: Clock, outnumbered: Timestamp, since_visit: int) -> Timestamp:
        """The time from which rounds may be of the window. Those up to `outnumbered` are so by the tally.

        Monotonic time may be fast, so it counts only as far as the tally bears it out. That is either for a
        round's whole age, or for the time since the last visit, with so many readings `since_visit`.
        """
        until = min(outnumbered, floor(clock.monotonic_s - self.period_s))
        return max(until, clock.last_before(self.outdated_s(clock, since_visit))) + 1

    def outdated_s(self, clock: Clock, since_visit: int) -> float:
        """A true time, before which all has left the window."""
        if not clock.visits:
            return 0
        since_s = min(clock.monotonic_s - clock.visits[-1].timestamp, self.takes_s(since_visit))
        return max(clock.visited_s + max(since_s, 0) - self.period_s, 0)


class SinceVisit(NamedTuple):
    """The tally at the second round that the mote voted in after a visit. The first may have begun before."""

    visit: Timestamp = NEVER
    rounds: int = 0
    tally: int = 0

    def after_round(self, visit: Timestamp, tally: int) -> "SinceVisit":
        rounds = self.rounds if visit == self.visit else 0
        return SinceVisit(visit, rounds + 1, tally) if rounds < 2 else self

    def readings(self, visit: Timestamp, tally: int) -> int:
        return tally - self.tally if visit == self.visit else 0
