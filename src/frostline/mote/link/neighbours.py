"""A mote's table of the neighbours in range, and how good the link to each is.

A link's quality is its packet reception ratio (PRR). It is rated against the mote's better links: *good*,
*sound* (enough for the deadlines of promise 7), *usable*, or *grey* (a last resort).

Neighbours report their links to each other in *Hellos* and *beacons*. A link may be better on some radio
channels than on others, but a mote on *standby*, between rounds, listens only on the drone's channel.
"""

from collections.abc import Sequence
from math import sqrt

from frostline.formats.ordering import dict_in_order, stably_sorted
from frostline.mote.link.estimator import DEAF, GONE_HOURS, LinkEstimator

NEIGHBOURS_MAX = 48
_WORTH_KEEPING = 0.55  # a link better than this keeps its place in a full table
_LOST_HOURS = 2  # that have ended in silence, so one of them whole

# Reports
_LINKS_PER_HELLO = 24
_UNLUCKY = 0.25
_NEWS = 0.15  # a change in a link that is worth telling
_LINKS_FOR_A_TREND = 3
_WORTH_TELLING = 0.15  # a neighbour that is left out of a whole list knows that it is heard worse than this

# Judging a link
_TYPICAL_MIN = 0.45  # bounds on the PRR that a mote takes for typical
_TYPICAL_MAX = 0.9
_GOOD = 0.66  # of a typical link's PRR
_USABLE = 0.42
_PROMISED = 0.5  # of all frames
_PROMISED_PERCENT = 100 * _PROMISED
_ASLEEP_SHARE = 0.8
_HAZY_PRR = 0.6  # of a typical link, while the mesh finds that all links lose many calls
_GREY_HOPS = 900
_CALLED_MIN = 2  # neighbours, however poor their links
_WARY = 0.5  # standard errors, taken off an estimate in choosing a neighbour
_LOG_ODDS_OF_RECOVERY = 9  # about ten thousand to one, which a dozen frames in a row give after heavy loss

_UNKNOWN = LinkEstimator(0)


def percent(prr: float) -> int:
    return max(round(100 * prr), 1)


def _listed(links: Sequence[int]) -> dict[int, int]:
    """Turn a Hello's flat list of (mote, percent) pairs into a dict."""
    return {links[at]: links[at + 1] for at in range(0, len(links) - 1, 2)}


class NeighbourTable:
    """The estimate of each neighbour's link.

    Links are judged against this mote's better ones, so where all are poor, none is rated grey.
    """

    def __init__(self, mote: int) -> None:
        self.capacity = NEIGHBOURS_MAX
        self.table: dict[int, LinkEstimator] = dict_in_order()
        self.typical_prr = _TYPICAL_MAX
        self.clarity = 1.0  # the share of their ratings that all links deliver in this weather
        self._mote = mote
        self._former_prr = 0.0  # of its better links, while most of those have fallen
        self._recovery = 0.0  # the log of the odds that a spell of heavy loss has ended

    def __getitem__(self, mote: int) -> LinkEstimator:
        return self.table.get(mote, _UNKNOWN)

    def note_frame(self, mote: int, sequence: int) -> None:
        """Count a frame heard from `mote`, adding it to the table if it is new and there is room.

        `sequence` is negative for a frame that has no sequence number.
        """
        link = self.table.get(mote)
        if link is not None:
            link.frames += 1
            link.silent_hours = 0
            if sequence >= 0:
                link.note_sequence(sequence)
        elif sequence >= 0 and self._make_room(self._silent()):
            # Numbers start at one. But after a boot, the others show how long this mote has been listening.
            listened = max((other.sent for other in self.table.values()), default=0.0)
            self.table[mote] = LinkEstimator(sequence, min(float(max(sequence - 1, 0)), listened))

    def meet(self, mote: int, lost: Sequence[int] = ()) -> LinkEstimator | None:
        """Return the link to a mote that has just been heard, adding it if new, or None if the
        table is full.
        """
        if mote not in self.table and self._make_room(lost):
            self.table[mote] = LinkEstimator(0)
        return self.table.get(mote)

    def watch_for_recovery(self, link: LinkEstimator, heard: int, sent: int) -> None:
        """Restore the ratings of all fallen links at once, when recent bursts show that the weather has
        cleared.

        This is Page's CUSUM test, over all those links together, since weather moves them together. Where
        only use measures a link, each would otherwise take hours to be trusted again.
        """
        self._recovery = max(self._recovery + link.odds_of_recovery(heard, sent), 0.0)
        if self._recovery > _LOG_ODDS_OF_RECOVERY:
            self._recovery = 0.0
            for each in self.table.values():
                if each.has_fallen:
                    each.restore()
            self.refresh()

    def _silent(self) -> list[int]:
        return [mote for mote, link in self.table.items() if link.silent_hours >= _LOST_HOURS]

    def _make_room(self, lost: Sequence[int]) -> bool:
        """Make room in the table for one more neighbour, by dropping the worst. Return whether there is room.

        A dead neighbour keeps its last good estimate. So the `lost` ones, which no longer answer, may fill
        only half of a full table.
        """
        if len(self.table) >= self.capacity:
            are_many_lost = 2 * len(lost) > self.capacity
            worst = min(lost if are_many_lost else self.table, key=lambda mote: self.table[mote].prr_in)
            if self.table[worst].prr_in > _WORTH_KEEPING and not are_many_lost:
                return False
            del self.table[worst]
        return True

    # Reports

    def take_report(self, sender: int, links: Sequence[int], lists_all: bool) -> None:
        link = self.table.get(sender)
        if link and link.is_in_step:
            heard = _listed(links).get(self._mote)
            if heard is not None or lists_all:
                link.take_report(heard / 100 if heard else DEAF)

    def take_early_report(self, sender: int, links: Sequence[int], lists_all: bool) -> None:
        """Learn from a neighbour's beacon how well it hears this mote, and how many neighbours the two have
        in common.

        The beacon's figures rest on only a few frames. So if it leaves this mote out, the link is rated as
        poor but not dead.
        """
        link = self.table.get(sender)
        if link:
            listed = _listed(links)
            link.shared = len(
                [mote for mote, prr in listed.items() if prr >= _PROMISED_PERCENT and mote in self.table]
            )
            heard = listed.get(self._mote)
            if heard or lists_all:
                link.take_report(heard / 100 if heard else _UNLUCKY)

    def links_to_tell(self) -> tuple[tuple[int, ...], bool]:
        """Pick the links for a Hello, those that have changed most first. Also return whether all fitted."""
        by_news = stably_sorted(self.table.items(), lambda item: -abs(item[1].prr_in - item[1].told))
        worthy = [(mote, link) for mote, link in by_news if max(link.prr_in, link.told) >= _WORTH_TELLING]
        links: list[int] = []
        for mote, link in worthy[:_LINKS_PER_HELLO]:
            link.told = link.prr_in
            links += mote, percent(link.prr_in)
        return tuple(links), len(worthy) <= _LINKS_PER_HELLO

    def heard_lately(self) -> dict[int, LinkEstimator]:
        """The links that have been heard lately, for display to people.

        An estimate moves only when a frame is heard, so a dead link would otherwise show its last rating.
        """
        return {mote: link for mote, link in self.table.items() if link.silent_hours < GONE_HOURS}

    def has_news(self) -> bool:
        return any(abs(link.prr_in - link.told) > _NEWS for link in self.table.values())

    def have_improved(self) -> bool:
        """Whether this mote's links are on the whole much better than it last told its neighbours, as after
        bad weather.
        """
        gains = [link.prr_in - link.told for link in self.table.values() if link.told >= _WORTH_TELLING]
        return len(gains) >= _LINKS_FOR_A_TREND and sum(gains) > _NEWS * len(gains)

    # Judging

    def refresh(self) -> None:
        """Work out again the PRR of a typical link, against which each link is rated. Only the better links
        count.
        """
        links = sorted((link.prr_in for link in self.table.values()), reverse=True)
        links = [prr for prr in links if 2 * prr >= links[0]]
        better = links[: len(links) // 2 + 1]
        self.typical_prr = min(max(sum(better) / max(len(better), 1), _TYPICAL_MIN), _TYPICAL_MAX)
        once = stably_sorted(self.table.values(), lambda link: -link.best)[:_LINKS_FOR_A_TREND]
        has_fallen = 2 * sum(link.has_fallen for link in once) > len(once)
        self._former_prr = min(once[-1].best, _TYPICAL_MAX) if has_fallen else 0.0

    def note_haze(self, is_hazy: bool) -> None:
        """Take the mesh's word on whether all links now lose many calls. Poor ratings say as much already."""
        self.clarity = min(_HAZY_PRR / self.typical_prr, 1.0) if is_hazy else 1.0

    def is_usable(self, mote: int) -> bool:
        return self[mote].prr_min >= _USABLE * self.typical_prr

    def is_good(self, mote: int) -> bool:
        """Whether the link is good, even on the drone's channel. If such a link fails, the weather is
        probably bad.
        """
        return self[mote].prr_min * self[mote].asleep_share >= _GOOD * self.typical_prr

    def is_sound(self, mote: int) -> bool:
        """Whether the link to `mote` is good, or at least good enough for promise 7 to count on it."""
        return self[mote].prr_min >= min(_GOOD * self.typical_prr, _PROMISED)

    def is_sound_asleep(self, mote: int) -> bool:
        """Whether the link is sound on the drone's channel, the only one that a neighbour on
        standby samples.
        """
        return self[mote].prr_min * self[mote].asleep_share >= min(_GOOD * self.typical_prr, _PROMISED)

    def is_only_awake(self, mote: int) -> bool:
        """Whether the link is good only on channels on which the neighbour does not listen while it is on
        standby.
        """
        return self[mote].asleep_share < _ASLEEP_SHARE and not self.is_sound_asleep(mote)

    def usable(self) -> list[int]:
        return list(filter(self.is_usable, self.table))

    def worth_calling(self) -> list[int]:
        """The neighbours whose links are usable or have once been sound, or else the best few.

        A link is measured only when it is used, so one that was once sound must be tried again after bad
        weather.
        """
        usable = _USABLE * self.typical_prr
        links = self.table.items()
        worth = [mote for mote, link in links if link.best >= _TYPICAL_MIN or link.prr_min >= usable]
        return worth if len(worth) >= _CALLED_MIN else self.best(_CALLED_MIN)

    def best(self, count: int) -> list[int]:
        """The `count` neighbours with the cheapest links. Those that have been heard lately come first."""
        return stably_sorted(self.table, lambda mote: (not self[mote].frames, self.link_cost(mote)))[:count]

    def link_cost(self, mote: int) -> float:
        """The extra cost of routing over this link, compared with a typical link, in hops.

        It is like the expected count of transmissions (ETX), but weighs the way in more. A grey link is a
        last resort. In bad weather each link counts as it was before, since only the links in use are seen to
        get worse, and the poor ones would then seem the best.
        """
        link = self[mote]
        typical, prr_in, prr_out = self.typical_prr, link.prr_in, link.prr_out
        if self._former_prr:
            typical = max(typical, self._former_prr)
            prr_in, prr_out = max(prr_in, link.best), max(prr_out, link.best)
        frames = typical * sqrt(typical) / (prr_in * sqrt(prr_out))
        wary_grade = (min(prr_in, prr_out) - _WARY * link.standard_error) / typical
        return max(frames - 1, 0) + max(_GOOD - wary_grade, 0) ** 2 * _GREY_HOPS

    def age(self) -> None:
        """Age every link's estimate by an hour. Call this hourly."""
        for link in self.table.values():
            link.age()
