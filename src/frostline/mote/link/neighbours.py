"""Who is in range, and what to make of each link: whom to take as a parent, and how long to keep trying."""

from math import log, sqrt

from frostline.formats.frames import HELLO_ALL, Hello, in_groups
from frostline.mote.link.estimator import DEAF, LinkEstimator
from frostline.mote.link.retransmit import RetryPolicy
from frostline.mote.time.timers import STEP_S

NEIGHBOURS_MAX = 48
_WORTH_KEEPING = 0.55  # a link better than this keeps its place in a full table

# Reports
_LINKS_PER_HELLO = 24
_NEWS = 0.15  # a change in a link that is worth telling
_WORTH_TELLING = 0.15  # a neighbour that is left out of a whole list knows that it is heard worse than this

# Judging a link
_POOREST_USUAL, _BEST_USUAL = 0.45, 0.9  # bounds on what a mote takes for a usual link
_GOOD, _USABLE, _GREY = 0.66, 0.42, 0.35  # of a usual link
_GREY_HOPS = 900
_WARY = 0.5  # standard errors, taken off an estimate in choosing a parent

# Trying again
_LEAST_TRIES, _MOST_TRIES = 16, 40
_LOG_BAD_LUCK = -14  # that every try to a living neighbour is lost: about one in a million
_TRUSTED = 0.9  # of a link's estimate, in reckoning that
_ANSWERS_EXPECTED = 8  # to a question that any neighbour can answer
_LEAST_ASKS = 3

_STRANGER = LinkEstimator(0)


def percent(quality: float) -> int:
    return max(round(100 * quality), 1)


class NeighbourTable:
    """A table of links. They are judged against this mote's better ones: where all are poor, none is grey."""

    def __init__(self, mote: int) -> None:
        self.table: dict[int, LinkEstimator] = {}
        self.usual = _BEST_USUAL
        self._mote = mote

    def __getitem__(self, mote: int) -> LinkEstimator:
        return self.table.get(mote, _STRANGER)

    def heard(self, mote: int, sequence: int) -> None:
        """`sequence` is negative for a frame that has none."""
        link = self.table.get(mote)
        if link is not None:
            link.frames += 1
            if sequence >= 0:
                link.hear(sequence)
        elif sequence >= 0 and self._make_room():
            # Numbers start at one. But after a boot, the others show how long this mote has been listening.
            listened = max((other.sent for other in self.table.values()), default=0.0)
            self.table[mote] = LinkEstimator(sequence, min(float(max(sequence - 1, 0)), listened))

    def _make_room(self) -> bool:
        if len(self.table) >= NEIGHBOURS_MAX:
            worst = min(self.table, key=lambda mote: self.table[mote].prr_in)
            if self.table[worst].prr_in > _WORTH_KEEPING:
                return False
            del self.table[worst]
        return True

    # Reports

    def hear_hello(self, sender: int, hello: Hello) -> None:
        link = self.table.get(sender)
        if link and link.is_in_step:
            heard = {pair[0]: pair[1] for pair in in_groups(hello.links, 2)}.get(self._mote)
            if heard is not None or hello.flags & HELLO_ALL:
                link.take_report(heard / 100 if heard else DEAF)

    def links_to_tell(self) -> tuple[tuple[int, ...], bool]:
        """The links whose news is greatest, for a Hello, and whether that is all that are worth telling."""
        by_news = sorted(self.table.items(), key=lambda item: -abs(item[1].prr_in - item[1].told))
        worthy = [(mote, link) for mote, link in by_news if max(link.prr_in, link.told) >= _WORTH_TELLING]
        links: list[int] = []
        for mote, link in worthy[:_LINKS_PER_HELLO]:
            link.told = link.prr_in
            links += mote, percent(link.prr_in)
        return tuple(links), len(worthy) <= _LINKS_PER_HELLO

    def has_news(self) -> bool:
        return any(abs(link.prr_in - link.told) > _NEWS for link in self.table.values())

    def is_mistaken(self, mote: int) -> bool:
        """Whether that neighbour takes a poor link to this mote for a much better one."""
        link = self[mote]
        return link.prr_in < min(link.told - _NEWS, _GOOD * self.usual)

    # Judging

    def take_stock(self) -> None:
        links = sorted((link.prr_in for link in self.table.values()), reverse=True)
        links = [
            quality for quality in links if 2 * quality >= links[0]
        ]  # faint ones say nothing of the weather
        better = links[: len(links) // 2 + 1]
        self.usual = min(max(sum(better) / max(len(better), 1), _POOREST_USUAL), _BEST_USUAL)

    @property
    def tries_factor(self) -> float:
        """How many times more tries a question and its answer take here than over good links."""
        return (_BEST_USUAL / self.usual) ** 2

    def _grade(self, mote: int) -> float:
        return self[mote].worse_way / self.usual

    def is_usable(self, mote: int) -> bool:
        return self._grade(mote) >= _USABLE

    def is_good(self, mote: int) -> bool:
        return self._grade(mote) >= _GOOD

    def is_grey(self, mote: int) -> bool:
        """Surely too poor, and not just too little known."""
        link = self[mote]
        return link.is_known and link.worse_way + link.doubt < _GREY * self.usual

    def usable(self) -> list[int]:
        return list(filter(self.is_usable, self.table))

    def penalty(self, mote: int) -> float:
        """What this link costs beyond a usual one, in hops. A grey link is a last resort."""
        link = self[mote]
        frames = self.usual * sqrt(self.usual) / (link.prr_in * sqrt(link.prr_out))
        wary_grade = (link.worse_way - _WARY * link.doubt) / self.usual
        return max(frames - 1, 0) + max(_GOOD - wary_grade, 0) ** 2 * _GREY_HOPS

    def delivery(self, mote: int) -> float:
        """A fair guess at the link to it, where `prr_out` is a wary one."""
        return max(self[mote].prr_out, self.usual if self.is_good(mote) else _POOREST_USUAL)

    def with_spares(self, count: int, mote: int) -> int:
        """On a poor link asking again costs several frames, so most of the likely loss is sent unasked."""
        delivery = self.delivery(mote)
        loss = 1 - delivery
        spares_each = max(0.75 * loss / delivery - 0.06, 0)  # none on a good link
        for_bad_luck = 4 * loss**2  # which matters most to a short burst
        return count + int(count * spares_each + for_bad_luck) if count else 0

    def patience(self, mote: int) -> RetryPolicy:
        """Enough tries to make a death likelier than bad luck. On a poor link they come faster."""
        both_ways = self[mote].both_ways
        most = max(_MOST_TRIES, round(_LEAST_TRIES * self.tries_factor))
        enough = round(_LOG_BAD_LUCK / log(1 - _TRUSTED * both_ways))
        wait_steps = min(max(1.4 * both_ways, 0.3), 1)
        return RetryPolicy(min(max(enough, _LEAST_TRIES), most), STEP_S * wait_steps)

    def tries_to_reach_any(self) -> int:
        """Enough that a question which any neighbour can answer is all but sure of an answer."""
        answers = sum(link.both_ways for link in self.table.values())
        return min(max(round(_ANSWERS_EXPECTED / max(answers, 0.1)), _LEAST_ASKS), _LEAST_TRIES)

    def age(self) -> None:
        """Hourly."""
        for link in self.table.values():
            link.age()
