"""When a sleeping mote listens on each radio channel, and which channels suit each of its links.

A link that loses half of its frames on one channel may lose few on another. So a mote that expects calls
takes its brief listens (*samples*) on eight channels in turn, and a caller waits for a sample on a channel
that suits their link. The order follows from the mote's clock alone, so nobody needs to be told of it.

A *level* stands for how often a mote samples, and *standby* is the slowest. A *lap* is half a standby period,
and each channel has a *slot* of its own in the lap. The slower a mote samples, the fewer slots it uses, until
only the drone's channel is left.

Two neighbours that have more to say to each other, such as a parent and its child, therefore agree on a
*meeting* channel and sample that too. A mote that expects only certain neighbours samples just their meeting
channels, besides the drone's. A *sounding* measures a link on all channels (sounding.py).
"""

from math import inf
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.csl import CHANNELS_USED, SWEEPS
from frostline.mote.link.orders import LAP_SLOTS, ticks
from frostline.mote.link_layers.csl.timing import DENSE, STANDBY, period_of

LAP: Final = period_of(STANDBY - 1)
AWAKE: Final = 3  # the level at which a lap has just one sample on each channel
_SLOT: Final = LAP // LAP_SLOTS
# The slot of each channel. All are even, so that two laps have room for them too. They fall between the drone
# channel's faster samples, and no two are a multiple of 32 apart, so each can come four times in a lap.
_SLOTS: Final = 0, 18, 38, 54, 74, 90, 110, 126
NO_MEETINGS: Final = bytes([STANDBY + 1] * CHANNELS_USED)  # as the level of each channel
_EACH: Final = tuple(range(CHANNELS_USED))
_ALL: Final = 0b1111_1111
_CHANNELS_AT: Final = 1, _ALL, _ALL, _ALL, 0b0101_0101, 0b0001_0001, 1, 1  # by level
PERFECT: Final = 4 * SWEEPS  # the quality of a channel on which nothing was lost
# A lost call costs a frame and the wait for another good sample, so avoiding one is worth some waiting.
_RETRY_TICKS: Final = ticks(3)
_DELAY_TICKS: Final = ticks(0.05)  # the unit of a link's `delays`
_TOO_LATE: Final = 4 * 256 * _DELAY_TICKS
# Neighbours meet on a channel that is sampled anyway, unless another has more quality by so much.
_SAMPLED_ANYWAY: Final = bytes((7, 0, 1, 0, 3, 0, 1, 0))
_UNTRIED: Final = bytes([PERFECT] + [PERFECT * 8 // 10] * (CHANNELS_USED - 1))
_ALIKE: Final = bytes([PERFECT] * CHANNELS_USED)
_REACHABLE: Final = 2  # probes on the drone's channel. With fewer, no call would reach a neighbour on standby


def phase_of(channel: int) -> int:
    """How many ticks into a lap this channel's sample comes."""
    return _SLOTS[channel] * _SLOT


def channels_at(level: int) -> int:
    """The channels that a mote at this level samples in every lap, as a bitmap. Meeting channels are not
    included.
    """
    return _CHANNELS_AT[level]


def next_sample(delays: bytes, level: int, sampled: int, time: float, latest: float) -> tuple[int, int]:
    """The channel and the period of the sample that is best to call at, from this time of the callee's clock.

    `sampled` has a bit for each channel that the callee samples. A channel that loses fewer calls is worth a
    longer wait, but none beyond `latest` ticks if any sample comes sooner.
    """
    chosen, least, unit = (DRONE_CHANNEL, LAP), inf, _DELAY_TICKS * (1 + (level > AWAKE))
    for channel in _EACH:
        if sampled >> channel & 1:
            period = period_of(level) if channel == DRONE_CHANNEL and level < AWAKE else LAP
            wait = (_SLOTS[channel] * _SLOT - time) % period
            cost = wait + unit * delays[channel] + (_TOO_LATE if wait > latest else 0)
            if cost < least:
                chosen, least = (channel, period), cost
    return chosen


def lap_of(level: int, sampled: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """The channels and the slots of a lap's samples, if `sampled` has a bit for each of those channels."""
    if level < AWAKE:
        return _FAST_LAPS[level]
    if sampled == _ALL:
        return _EACH, _SLOTS
    channels = [channel for channel in _EACH if sampled >> channel & 1]
    return tuple(channels), tuple([_SLOTS[channel] for channel in channels])


def _fast_lap(level: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    slots = sorted(list(_SLOTS[1:]) + list(range(0, LAP_SLOTS, period_of(level) // _SLOT)))
    return tuple([_SLOTS.index(slot) if slot % 4 else DRONE_CHANNEL for slot in slots]), tuple(slots)


_FAST_LAPS: Final = {level: _fast_lap(level) for level in range(DENSE + 1, AWAKE)}


def with_meetings(
    channels: tuple[int, ...], slots: tuple[int, ...], meetings: bytes, ticks_a_lap: int
) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Add samples of the meeting channels to a lap's `channels` and `slots`, and return the two again.

    `meetings` gives the level at which each channel is to be sampled. At over four samples in a lap, two
    channels may want one slot. It goes to the one that would have it at the slower level, so that no
    neighbour is shut out.
    """
    by_slot, slot = dict(zip(slots, channels)), ticks_a_lap // LAP_SLOTS
    for level in range(min(meetings), STANDBY + 1):
        period = period_of(level)
        for channel in _EACH:
            if meetings[channel] <= level:
                for place in range(phase_of(channel) % period // slot, LAP_SLOTS, period // slot):
                    by_slot[place] = channel
    slots = tuple(sorted(by_slot))
    return tuple([by_slot[place] for place in slots]), slots


def _delays_of(qualities: bytes) -> bytes:
    unit = _RETRY_TICKS // _DELAY_TICKS
    return bytes([min(unit * (PERFECT - quality) // (quality + 1), 255) for quality in qualities])


class LinkChannels:
    """What soundings have shown of one link. A *table* counts the probes that arrived on each channel."""

    def __init__(self) -> None:
        self.heard = b""  # the table of the way in, or nothing if this mote has not followed a sounding
        self.told = b""  # the table of the way out, as the neighbour has told it
        self.counted = b""  # a new table of the way in, which has yet to be taken in
        self.unread = b""  # likewise both tables, as the neighbour's call packed them
        self.qualities = _UNTRIED  # for each channel, up to PERFECT
        self.delays = _delays_of(_UNTRIED)  # for each channel, the wait that its lost calls are worth
        self.best = DRONE_CHANNEL  # for trains
        self.meeting = DRONE_CHANNEL  # the channel that this mote's calls propose
        self.has_choice = False  # the qualities come from tables that show the channels to differ
        self.owes_tables = False  # the neighbour has yet to be told them

    def judge(self, are_alike: bool) -> None:
        """Rate each channel of this link from the two ends' tables, and pick the best.

        Both ends have the same two tables, and so pick the same. If one table is missing the other is used
        for both, since a channel is equally good in both directions.
        """
        one, other = self.heard or self.told, self.told or self.heard
        self.has_choice = bool(one) and not are_alike
        if self.has_choice:
            self.qualities = bytes([3 * min(pair) + max(pair) for pair in zip(one, other)])
        else:
            self.qualities = _ALIKE if are_alike else _UNTRIED
        self.best = list(self.qualities).index(max(self.qualities))
        self.delays = _delays_of(self.qualities)
        favoured = list(map(sum, zip(self.qualities, _SAMPLED_ANYWAY)))
        self.meeting = favoured.index(max(favoured))

    def is_reachable(self) -> bool:
        """Whether the link works on the drone's channel too, however poorly."""
        return min((self.heard or self.told)[0], (self.told or self.heard)[0]) >= _REACHABLE

    def share_on(self, channel: int) -> float:
        """The link's delivery rate on this channel, as a fraction of its rate on its best channel."""
        return (self.qualities[channel] + 1) / (self.qualities[self.best] + 1) if self.has_choice else 1.0


def best_for_all(links: list[LinkChannels]) -> int:
    """The channel that best suits all these `links`, for one burst to all their neighbours."""
    sums = [sum([link.qualities[channel] for link in links]) for channel in range(CHANNELS_USED)]
    return sums.index(max(sums))
