"""What every part of the round may use of its mote, and the sizes that follow from the survey.

A page is made of *batches* of readings, whose size is their `shape`.
"""

from collections.abc import Callable
from math import sqrt
from typing import TYPE_CHECKING, Final

from frostline.formats.cargo import usual_weight
from frostline.formats.limits import HOUR_S
from frostline.formats.share import WIDTH_BYTES_MAX
from frostline.mote.pages.asked import AskedRounds
from frostline.mote.pages.pace import USUAL_PERCENT, Pace
from frostline.mote.pages.page import BATCHES_MAX, SUMS_BYTES_MAX
from frostline.mote.pages.standstill import Standstill

if TYPE_CHECKING:
    from frostline.formats.config import MoteConfig
    from frostline.mote.batch_shape import BatchShape
    from frostline.mote.rounds import RoundParts

PERIOD_MAX_S: Final = 27 * 60  # two turns may fail, and a reading still seals within 90 minutes
_PERIOD_MIN_S: Final = 150  # since each turn costs every mote about 20 frames
_HURRIED_MIN_S: Final = 5 * 60  # by when relays know what the last page will cost them
_BUSY_PERIOD_S: Final = 15 * 60  # a survey with a shorter period is *busy*: its frames limit its pages
_OVERDRAFT_FRAMES: Final = 80  # with which a relay that planned too boldly still finishes its page
HELD_BYTES_MAX: Final = 41_000  # of a mote's 64 KB: all that its waves hold, and all that is arriving
ARRIVING_BYTES_MIN: Final = 2_400  # of that, which are kept free
_TREE_BYTES: Final = 2_400  # that an owner's children and their wants mostly take
_ID_BITS: Final = 5  # for the marks of each mote of a stripe, and one more for any mote
_HURRIED_PERCENT: Final = 50  # the rest clears a backlog within its wait
_SMALL_QUORUM: Final = 100  # above which batches are so wide that RAM limits a page first
# Above this, a page goes to one gateway only. At 2,100, a page for each of four made many seals late.
HEAVY_READINGS_PER_HOUR: Final = 1_200
_AIR_BYTES_PER_MJ: Final = 555


def page_readings(config: "MoteConfig", shape: "BatchShape") -> int:
    """The most readings that a page has, if they are as long as the survey expects."""
    free = (
        HELD_BYTES_MAX
        - ARRIVING_BYTES_MIN
        - _TREE_BYTES
        - (_ID_BITS * config.stripe_motes + config.deployed) // 8
    )
    # A mote's shares of a page must fit one message. With a small quorum each is a whole symbol.
    share_bytes = shape.symbol_bytes if config.quorum < _SMALL_QUORUM else 0
    batches = min(BATCHES_MAX, SUMS_BYTES_MAX // (share_bytes + WIDTH_BYTES_MAX))
    record_bytes = config.record_bytes
    return min(free // usual_weight(record_bytes), batches * shape.readings_of(record_bytes))


def whole_pieces(config: "MoteConfig", foretold: int) -> int:
    """About how many motes' shares are together as long as a page: `foretold`, or the usual
    number if more.
    """
    return max(foretold, 1 + config.quorum // 3)


def usual_period_s(config: "MoteConfig", shape: "BatchShape") -> int:
    """The seconds from one round to the next, unless the next is brought forward."""
    filled_s = USUAL_PERCENT * page_readings(config, shape) * (HOUR_S // 100) // config.readings_per_hour
    return min(max(filled_s, _PERIOD_MIN_S), PERIOD_MAX_S)


class Context:
    def __init__(self, parts: "RoundParts", period_s: int) -> None:
        self.shape = parts.shape
        self.rng = parts.rng
        self.timers = parts.timers
        self.radio = parts.radio
        self.state = parts.state
        self.roster = parts.roster
        self.source = parts.source
        self.telemetry = parts.telemetry
        self.give_up_id = parts.give_up_id
        self.standstill = Standstill(parts.state.clock, parts.radio.budget)
        self.asked = AskedRounds()
        self.gateway_wants: Callable[[bytes], int] = lambda _: 0  # of the round with that name, for itself
        self.gateway_misses: Callable[[int], int] = lambda _: -1  # before that turn. Others have no page
        self.resize(parts, period_s)

    def resize(self, parts: "RoundParts", period_s: int) -> None:
        """Compute all the sizes and times that follow from the survey's settings.

        The drone may raise those settings, even in mid-round.
        """
        self.config = config = parts.config
        self.page_readings = page_readings(config, self.shape)
        self.page_weight = self.page_readings * usual_weight(config.record_bytes)  # of its cargo, in bytes
        self.period_s = period_s
        self.is_heavy = config.readings_per_hour > HEAVY_READINGS_PER_HOUR
        least_s = min(_HURRIED_MIN_S, 3 * period_s // 4)
        hurried_s = max(self.period_s * _HURRIED_PERCENT // USUAL_PERCENT, least_s)
        self.sooner_s = max(self.period_s - hurried_s, 0)  # after a turn that left readings behind
        self.crossing_s = 60 + int(4 * sqrt(config.deployed))  # for a flood to cross the basin
        # Whether a turn may begin before the last has been served. Relays then lift readings more sparingly.
        self.has_overlaps = self.period_s - self.sooner_s < 2 * self.crossing_s
        self.is_busy = self.has_overlaps or self.period_s < _BUSY_PERIOD_S
        self.radio.budget.overdraft = _OVERDRAFT_FRAMES * (self.is_busy and self.radio.layer.acknowledges)
        # After one that could not seal and left over a page, all of which is due within three hours.
        self.soonest_s = max(
            self.period_s - max(hurried_s // 2, _HURRIED_MIN_S, 4 * self.crossing_s), self.sooner_s
        )
        self.pace = Pace(parts, period_s, period_s - self.sooner_s, self.crossing_s, self.page_readings)

    def now_s(self) -> int:
        return int(self.timers.now_s)

    def has_twin(self) -> bool:
        """Whether another device is known to use this mote's id.

        It is false on a board that the drone has found to be the duplicate, since that board uses no id.
        """
        return self.state.is_disowned and not self.state.is_on_another_board

    def wear_mj(self) -> int:
        """The energy that this mote's radio has spent in the last few days, in millijoules."""
        return int(self.radio.layer.air_bytes) // _AIR_BYTES_PER_MJ
