"""Who is in range, and what to make of each link: whom to take as a parent, and how long to keep trying."""

from collections.abc import Collection, Sequence
from math import log, sqrt

from frostline.formats.link_hint import LinkHint
from frostline.formats.ordering import dict_in_order, stably_sorted
from frostline.mote.link.estimator import DEAF, GONE_HOURS, LinkEstimator
from frostline.mote.link.retransmit import RetryPolicy
from frostline.mote.time.timers import STEP_S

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
_GREY = 0.35
_GREY_HOPS = 900
_CALLED_MIN = 2  # neighbours, however poor their links
_SURE_FRAMES = 64  # of evidence, after which a link that seems poor is believed to be
_BRIDGE_SHARED = 1  # neighbours in common, at most
_WARY = 0.5  # standard errors, taken off an estimate in choosing a parent

# Trying again
_TRIES_MIN = 16
_TRIES_MAX = 40
_LOG_BAD_LUCK = -14  # that every try to a living neighbour is lost: about one in a million
_LOG_BAD_RUN = -5  # that the first few are: under one in a hundred
_TRUSTED = 0.9  # of a link's estimate, in reckoning that
_ANSWERS_EXPECTED = 8  # to a question that any neighbour can answer
_ASKS_MIN = 3
_FADE_MEMORY_HOURS = 2
_LOG_ODDS_OF_RECOVERY = 9  # about ten thousand to one, which a dozen frames in a row give after heavy loss

_UNKNOWN = LinkEstimator(0)


def percent(prr: float) -> int:
    return max(round(100 * prr), 1)


def _listed(links: Sequence[int]) -> dict[int, int]:
    """The percentage by mote, of what `links_to_tell` gave a neighbour."""
    return {links[at]: links[at + 1] for at in range(0, len(links) - 1, 2)}


class NeighbourTable:
    """A table of links. They are judged against this mote's better ones: where all are poor, none is grey."""

    def __init__(self, mote: int) -> None:
        self.capacity = NEIGHBOURS_MAX
        self.table: dict[int, LinkEstimator] = dict_in_order()
        self.typical_prr = _TYPICAL_MAX
        self.faded_hours = 0  # for which it still remembers that a link has faded
        self.are_fading = False  # as the latest round has it
        self.has_link_acks = False  # so that the link layer itself repeats what is lost
        self._mote = mote
        self._former_prr = 0.0  # of its better links, while most of those have fallen
        self._recovery = 0.0  # the log of the odds that a spell of heavy loss has ended

    def __getitem__(self, mote: int) -> LinkEstimator:
        return self.table.get(mote, _UNKNOWN)

    def note_frame(self, mote: int, sequence: int) -> None:
        """`sequence` is negative for a frame that has none."""
        link = self.table.get(mote)
        if link is not None:
            link.frames += 1
            link.silent_hours = 0
            if sequence >= 0:
                link.note_sequence(sequence, self.are_fading)
        elif sequence >= 0 and self._make_room(self._silent()):
            # Numbers start at one. But after a boot, the others show how long this mote has been listening.
            listened = max((other.sent for other in self.table.values()), default=0.0)
            self.table[mote] = LinkEstimator(sequence, min(float(max(sequence - 1, 0)), listened))

    def meet(self, mote: int, lost: Sequence[int] = ()) -> LinkEstimator | None:
        """The link with a mote that has just been heard, unless there is no room for it."""
        if mote not in self.table and self._make_room(lost):
            self.table[mote] = LinkEstimator(0)
        return self.table.get(mote)

    def watch_for_recovery(self, link: LinkEstimator, heard: int, sent: int) -> None:
        """Page's CUSUM test, over all the links that have fallen, since weather moves them together.

        Where only use measures a link, each would otherwise take hours to be trusted again.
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
        """A dead neighbour keeps its last estimate, so the `lost` may have only half of a full table."""
        if len(self.table) >= self.capacity:
            are_many_lost = 2 * len(lost) > self.capacity
            worst = min(lost if are_many_lost else self.table, key=lambda mote: self.table[mote].prr_in)
            if self.table[worst].prr_in > _WORTH_KEEPING and not are_many_lost:
                return False
            del self.table[worst]
        return True

    # Across a reboot

    def hints(self, peers: Collection[int]) -> list[LinkHint]:
        """The links to these peers in the tree, and then the others that are worth keeping, best first."""
        worthy = [mote for mote in self.table if mote in peers or self[mote].prr_in >= _WORTH_TELLING]
        hints = []
        for mote in stably_sorted(worthy, lambda mote: (mote not in peers, -self[mote].prr_min)):
            link = self.table[mote]
            prrs = percent(link.prr_in), round(100 * link.reported)
            hints.append(LinkHint(mote, round(link.sent), *prrs, link.shared + 1, int(mote in peers)))
        return hints

    def recall(self, hints: list[LinkHint]) -> None:
        for hint in hints:
            if link := self.meet(hint.mote):
                link.recall(hint.percent_in / 100, hint.frames, hint.percent_out / 100)
                link.shared = hint.shared - 1
        self.refresh()

    # Reports

    def take_report(self, sender: int, links: Sequence[int], lists_all: bool) -> None:
        link = self.table.get(sender)
        if link and link.is_in_step:
            heard = _listed(links).get(self._mote)
            if heard is not None or lists_all:
                link.take_report(heard / 100 if heard else DEAF)

    def take_early_report(self, sender: int, links: Sequence[int], lists_all: bool) -> None:
        """It rests on a few bursts, so a mote that it leaves out may only have been unlucky."""
        link = self.table.get(sender)
        if link:
            listed = _listed(links)
            link.shared = sum(prr >= 100 * _PROMISED and mote in self.table for mote, prr in listed.items())
            heard = listed.get(self._mote)
            if heard or lists_all:
                link.take_report(heard / 100 if heard else _UNLUCKY)

    def links_to_tell(self) -> tuple[tuple[int, ...], bool]:
        """The links whose news is greatest, for a Hello, and whether that is all that are worth telling."""
        by_news = stably_sorted(self.table.items(), lambda item: -abs(item[1].prr_in - item[1].told))
        worthy = [(mote, link) for mote, link in by_news if max(link.prr_in, link.told) >= _WORTH_TELLING]
        links: list[int] = []
        for mote, link in worthy[:_LINKS_PER_HELLO]:
            link.told = link.prr_in
            links += mote, percent(link.prr_in)
        return tuple(links), len(worthy) <= _LINKS_PER_HELLO

    def heard_lately(self) -> dict[int, LinkEstimator]:
        """For people. An estimate moves only when a frame is heard, so a dead link keeps its last."""
        return {mote: link for mote, link in self.table.items() if link.silent_hours < GONE_HOURS}

    def has_news(self) -> bool:
        return any(abs(link.prr_in - link.told) > _NEWS for link in self.table.values())

    def have_improved(self) -> bool:
        """Whether its links on the whole are much better than the neighbours think, as after heavy loss."""
        gains = [link.prr_in - link.told for link in self.table.values() if link.told >= _WORTH_TELLING]
        return len(gains) >= _LINKS_FOR_A_TREND and sum(gains) > _NEWS * len(gains)

    def is_mistaken(self, mote: int) -> bool:
        """Whether that neighbour takes a poor link to this mote for a much better one."""
        link = self[mote]
        return link.prr_in < min(link.told - _NEWS, _GOOD * self.typical_prr)

    # Judging

    def refresh(self) -> None:
        """Work out the typical PRR afresh, from the better links. Faint ones say nothing of it."""
        links = sorted((link.prr_in for link in self.table.values()), reverse=True)
        links = [prr for prr in links if 2 * prr >= links[0]]
        better = links[: len(links) // 2 + 1]
        self.typical_prr = min(max(sum(better) / max(len(better), 1), _TYPICAL_MIN), _TYPICAL_MAX)
        once = stably_sorted(self.table.values(), lambda link: -link.best)[:_LINKS_FOR_A_TREND]
        has_fallen = 2 * sum(link.has_fallen for link in once) > len(once)
        self._former_prr = min(once[-1].best, _TYPICAL_MAX) if has_fallen else 0.0

    @property
    def tries_factor(self) -> float:
        """How many times more tries a question and its answer take here than over good links."""
        return (_TYPICAL_MAX / self.typical_prr) ** 2

    def is_usable(self, mote: int) -> bool:
        return self[mote].prr_min >= _USABLE * self.typical_prr

    def is_good(self, mote: int) -> bool:
        return self[mote].prr_min >= _GOOD * self.typical_prr

    def is_sound(self, mote: int) -> bool:
        """Good, or at least such that promise 7 counts on it."""
        return self[mote].prr_min >= min(_GOOD * self.typical_prr, _PROMISED)

    def is_grey(self, mote: int) -> bool:
        """Surely too poor, and not just too little known."""
        link = self[mote]
        return link.is_known and link.prr_min + link.standard_error < _GREY * self.typical_prr

    def usable(self) -> list[int]:
        return list(filter(self.is_usable, self.table))

    def worth_calling(self) -> list[int]:
        """Where only use measures a link, one that was once sound must be tried after its bad spell."""
        usable = _USABLE * self.typical_prr
        links = self.table.items()
        worth = [mote for mote, link in links if link.best >= _TYPICAL_MIN or link.prr_min >= usable]
        return worth if len(worth) >= _CALLED_MIN else self.best(_CALLED_MIN)

    def doubtful_bridges(self) -> list[int]:
        """Those that it hears well but shuns after a few frames, and that few of its neighbours can reach."""
        bridges = [mote for mote, link in self.table.items() if 0 <= link.shared <= _BRIDGE_SHARED]
        unsure = [mote for mote in bridges if self[mote].sent < _SURE_FRAMES]
        return [mote for mote in unsure if self[mote].prr_in >= _WORTH_KEEPING and not self.is_good(mote)]

    def best(self, count: int) -> list[int]:
        """Of those that have been heard lately, if there are enough."""
        return stably_sorted(self.table, lambda mote: (not self[mote].frames, self.link_cost(mote)))[:count]

    def link_cost(self, mote: int) -> float:
        """What this link costs beyond a typical one, in hops. It is like ETX, but weighs the way in more.

        A grey link is a last resort. Under heavy loss only the links that are used are seen to fall, and the
        poor ones would seem the best. So then each counts as it was before.
        """
        link = self[mote]
        typical, prr_in, prr_out = self.typical_prr, link.prr_in, link.prr_out
        if self._former_prr:
            typical = max(typical, self._former_prr)
            prr_in, prr_out = max(prr_in, link.best), max(prr_out, link.best)
        frames = typical * sqrt(typical) / (prr_in * sqrt(prr_out))
        wary_grade = (min(prr_in, prr_out) - _WARY * link.standard_error) / typical
        return max(frames - 1, 0) + max(_GOOD - wary_grade, 0) ** 2 * _GREY_HOPS

    def likely_prr_out(self, mote: int) -> float:
        """A fair guess at the link to it, where `prr_out` is a wary one."""
        if self[mote].has_bursts:
            return max(self[mote].prr_out, _TYPICAL_MIN)
        return max(self[mote].prr_out, self.typical_prr if self.is_good(mote) else _TYPICAL_MIN)

    def with_redundancy(self, count: int, mote: int) -> int:
        """On a poor link asking again costs several frames, so most of the likely loss is sent unasked."""
        if self.has_link_acks:
            return count
        prr = self.likely_prr_out(mote)
        loss = 1 - prr
        extra_each = max(0.75 * loss / prr - 0.06, 0)  # none on a good link
        for_bad_luck = 4 * loss**2  # which matters most to a short burst
        return count + int(count * extra_each + for_bad_luck) if count else 0

    def retry_policy(self, mote: int) -> RetryPolicy:
        """Enough tries to make a death likelier than bad luck. On a poor link they come faster."""
        prr_round_trip = self[mote].prr_round_trip
        most = max(_TRIES_MAX, round(_TRIES_MIN * self.tries_factor))
        enough = round(_LOG_BAD_LUCK / log(1 - _TRUSTED * prr_round_trip))
        wait_steps = min(max(1.4 * prr_round_trip, 0.3), 1)
        return RetryPolicy(min(max(enough, _TRIES_MIN), most), STEP_S * wait_steps)

    def tries_before_search(self, mote: int) -> int:
        """Enough tries to make a faded link likelier than bad luck."""
        enough = round(_LOG_BAD_RUN / log(1 - _TRUSTED * self[mote].prr_round_trip))
        return min(max(enough, _ASKS_MIN), self.retry_policy(mote).tries // 2)

    def note_fade(self) -> None:
        self.faded_hours = _FADE_MEMORY_HOURS

    def tries_to_reach_any(self) -> int:
        """Enough that a question which any neighbour can answer is all but sure of an answer."""
        answers = sum(link.prr_round_trip for link in self.table.values())
        return min(max(round(_ANSWERS_EXPECTED / max(answers, 0.1)), _ASKS_MIN), _TRIES_MIN)

    def age(self) -> None:
        """Call this hourly."""
        self.faded_hours = max(self.faded_hours - 1, 0)
        for link in self.table.values():
            link.age()
