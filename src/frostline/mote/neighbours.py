"""Who is in range, and how well each link works in each direction.

Gaps in a neighbour's sequence numbers measure the link from it. Only its Hello can tell of the link to it,
and hearing a neighbour does not mean that it hears us.
"""

from dataclasses import dataclass
from math import log, sqrt

from frostline.formats.frames import HELLO_ALL, Hello, in_groups
from frostline.mote.timers import STEP_S, Patience

MOST_NEIGHBOURS = 48
_WORTH_KEEPING = 0.55  # a link better than this keeps its place in a full table

# Measuring a link. Its quality is the share of frames that it delivers.
_MEMORY_FRAMES = 96  # the estimate of a link follows about this many of its latest frames
_MEMORY_KEPT = 0.75  # when that is full
_LONGEST_GAP = 8  # counted in full. A longer one may mean that one of us was away
_DOUBTED_FRAMES = 0.3  # taken off those heard
_SILENT_HOUR_FRAMES = 4  # taken as lost
_FLUKE = 0.001  # a streak as unlikely as this means that the link has changed
_SHORTEST_STREAK, _LONGEST_STREAK = 6, 15
_FRAMES_SENT_MARGIN = 1.15

# The link to a neighbour
_LINKS_PER_HELLO = 24
_NEWS = 0.25  # a change in a link that is worth a Hello
_UNREPORTED = 0.7  # of the link from it, until it says
_DEAF = 0.05
_KEPT_IF_UNANSWERED = 0.6
_GAINED_IF_ANSWERED = 0.1

# Judging a link
_PROMISED = 0.5  # promise 7 counts links from here up
_POOREST_USUAL, _BEST_USUAL = 0.45, 0.9  # bounds on what a mote takes for a usual link
_GOOD, _USABLE, _GREY = 0.66, 0.42, 0.35  # of a usual link
_GREY_HOPS = 450

# Trying again
_LEAST_TRIES, _MOST_TRIES = 16, 40
_LOG_BAD_LUCK = -14  # that every try to a living neighbour is lost: about one in a million
_TRUSTED = 0.9  # of a link's estimate, in reckoning that
_ANSWERS_EXPECTED = 8  # to a question that any neighbour can answer
_LEAST_ASKS = 3


@dataclass(slots=True)
class Neighbour:
    sequence: int
    heard: float = 1.0
    sent: float = 1.0
    reported: float | None = None  # how well it says that it hears us
    told: float = 0.0  # how well we last said that we hear it
    frames: int = 1  # heard lately
    load: int = 0
    streak: int = 0  # frames in a row with none lost

    @property
    def inward(self) -> float:
        """On the low side while there is little to go by."""
        heard = self.heard - _DOUBTED_FRAMES
        return (heard if heard > _DOUBTED_FRAMES else _DOUBTED_FRAMES) / (self.sent + 1)

    @property
    def frames_sent(self) -> int:
        """A high guess at how many it has lately sent."""
        return int(_FRAMES_SENT_MARGIN * self.frames / max(self.inward, _POOREST_USUAL))

    @property
    def outward(self) -> float:
        """Reports are only as fine as `_NEWS`. Within that, our own long count is the better guide."""
        inward = self.inward
        if self.reported is None:
            return _UNREPORTED * inward
        return inward if abs(self.reported - inward) < _NEWS else self.reported

    @property
    def both_ways(self) -> float:
        return self.inward * self.outward


_STRANGER = Neighbour(0)


class Neighbours:
    def __init__(self, mote: int) -> None:
        self.table: dict[int, Neighbour] = {}
        self.usual = _BEST_USUAL
        self._mote = mote

    def __getitem__(self, mote: int) -> Neighbour:
        return self.table.get(mote, _STRANGER)

    def heard(self, mote: int, sequence: int) -> None:
        """`sequence` is negative for a frame that has none."""
        neighbour = self.table.get(mote)
        if neighbour is None:
            if sequence >= 0 and self._make_room():
                self.table[mote] = Neighbour(sequence)
            return
        neighbour.frames += 1
        if sequence < 0:
            return
        gap = (sequence - neighbour.sequence) & 0xFF
        # Else a replay, after which the next real frame must not look like a loss; or it has rebooted,
        # and the estimate stands until its count catches up.
        if 0 < gap < 0x80:
            neighbour.sequence = sequence
            neighbour.heard += 1
            neighbour.sent += gap if gap < _LONGEST_GAP else _LONGEST_GAP
            neighbour.streak = streak = neighbour.streak + 1 if gap == 1 else 0
            if _SHORTEST_STREAK <= streak <= _LONGEST_STREAK and neighbour.inward**streak < _FLUKE:
                neighbour.heard = neighbour.sent = float(streak)  # the weather has cleared
            if neighbour.sent > _MEMORY_FRAMES:
                neighbour.heard *= _MEMORY_KEPT
                neighbour.sent *= _MEMORY_KEPT

    def _make_room(self) -> bool:
        if len(self.table) >= MOST_NEIGHBOURS:
            worst = min(self.table, key=lambda mote: self.table[mote].inward)
            if self.table[worst].inward > _WORTH_KEEPING:
                return False
            del self.table[worst]
        return True

    def hear_hello(self, sender: int, hello: Hello) -> None:
        if neighbour := self.table.get(sender):
            percent = {pair[0]: pair[1] for pair in in_groups(hello.links, 2)}.get(self._mote)
            if percent is not None:
                neighbour.reported = min(max(percent / 100, _DEAF), 1.0)
            elif hello.flags & HELLO_ALL:
                neighbour.reported = _DEAF

    def unanswered(self, mote: int) -> None:
        """It is dead or deaf to us, whatever it last said."""
        if neighbour := self.table.get(mote):
            neighbour.reported = max(_DEAF, neighbour.outward * _KEPT_IF_UNANSWERED)

    def answered(self, mote: int) -> None:
        """It heard us at the first try, so an old bad report should not be held against it for ever."""
        neighbour = self.table.get(mote)
        if neighbour and neighbour.outward < _PROMISED:
            neighbour.reported = neighbour.outward + _GAINED_IF_ANSWERED

    def links_to_tell(self) -> tuple[tuple[int, ...], bool]:
        """The links whose news is greatest, for a Hello, and whether that is all of them."""
        by_news = sorted(self.table.items(), key=lambda item: -abs(item[1].inward - item[1].told))
        links: list[int] = []
        for mote, neighbour in by_news[:_LINKS_PER_HELLO]:
            neighbour.told = neighbour.inward
            links += mote, round(100 * neighbour.inward)
        return tuple(links), len(by_news) <= _LINKS_PER_HELLO

    def has_news(self) -> bool:
        return any(abs(neighbour.inward - neighbour.told) > _NEWS for neighbour in self.table.values())

    # Links are judged against this mote's better ones: where all are poor, none should be shunned.

    def take_stock(self) -> None:
        links = sorted((neighbour.inward for neighbour in self.table.values()), reverse=True)
        better = links[: len(links) // 2 + 1]
        self.usual = min(max(sum(better) / max(len(better), 1), _POOREST_USUAL), _BEST_USUAL)

    @property
    def tries_factor(self) -> float:
        """How many times more tries a question and its answer take here than over good links."""
        return (_BEST_USUAL / self.usual) ** 2

    def _grade(self, mote: int) -> float:
        neighbour = self[mote]
        return min(neighbour.inward, neighbour.outward) / self.usual

    def is_usable(self, mote: int) -> bool:
        return self._grade(mote) >= _USABLE

    def is_good(self, mote: int) -> bool:
        return self._grade(mote) >= _GOOD

    def is_grey(self, mote: int) -> bool:
        """Surely too poor, and not just too little known."""
        neighbour = self[mote]
        is_known = neighbour.sent > _LONGEST_GAP or neighbour.reported is not None
        return is_known and self._grade(mote) < _GREY

    def usable(self) -> list[int]:
        return list(filter(self.is_usable, self.table))

    def penalty(self, mote: int) -> float:
        """What this link costs beyond a usual one, in hops. A grey link is a last resort."""
        neighbour = self[mote]
        frames = self.usual * sqrt(self.usual) / (neighbour.inward * sqrt(neighbour.outward))
        return max(frames - 1, 0) + max(_GOOD - self._grade(mote), 0) ** 2 * _GREY_HOPS

    def delivery(self, mote: int) -> float:
        """A fair guess at the link to it, where `outward` is a wary one."""
        return max(self[mote].outward, self.usual if self.is_good(mote) else _POOREST_USUAL)

    def with_spares(self, count: int, mote: int) -> int:
        """On a poor link asking again costs several frames, so most of the likely loss is sent unasked."""
        delivery = self.delivery(mote)
        loss = 1 - delivery
        spares_each = max(0.75 * loss / delivery - 0.06, 0)  # none on a good link
        for_bad_luck = 4 * loss**2  # which matters most to a short burst
        return count + int(count * spares_each + for_bad_luck) if count else 0

    def patience(self, mote: int) -> Patience:
        """Enough tries to make a death likelier than bad luck. On a poor link they come faster."""
        if not self.is_usable(mote):
            # Promise 7 does not count on such a link, so no round should wait long for it.
            return Patience(round(_LEAST_TRIES * self.tries_factor), STEP_S / 2)
        both_ways = self[mote].both_ways
        most = max(_MOST_TRIES, round(_LEAST_TRIES * self.tries_factor))
        enough = round(_LOG_BAD_LUCK / log(1 - _TRUSTED * both_ways))
        wait_steps = min(max(1.4 * both_ways, 0.3), 1)
        return Patience(min(max(enough, _LEAST_TRIES), most), STEP_S * wait_steps)

    def tries_to_reach_any(self) -> int:
        """Enough that a question which any neighbour can answer is all but sure of an answer."""
        answers = sum(neighbour.both_ways for neighbour in self.table.values())
        return min(max(round(_ANSWERS_EXPECTED / max(answers, 0.1)), _LEAST_ASKS), _LEAST_TRIES)

    def age(self) -> None:
        """Hourly. A link that has delivered only a frame or two and then nothing is a poor one."""
        for neighbour in self.table.values():
            if not neighbour.frames and neighbour.heard < _LONGEST_GAP:
                neighbour.sent = min(neighbour.sent + _SILENT_HOUR_FRAMES, _MEMORY_FRAMES)
            neighbour.frames //= 2
