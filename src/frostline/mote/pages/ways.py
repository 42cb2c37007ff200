"""What a mote knows of the links around it: which neighbours to call in a flood, and the detours to each.

Neighbours exchange *lists* of their best links. A *way* is a detour through another neighbour, the *helper*.
"""

from typing import TYPE_CHECKING, Final

from frostline.coding.primitives import Random
from frostline.formats.waves import Forecast
from frostline.mote.pages.weather import is_fading, is_foggy, is_hazy, is_lossy_ground, is_sparse

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver

LINKS_MAX: Final = 12  # in one mote's list, which then fits a call
_LISTS_MAX: Final = 24  # as many as `csl` has neighbours
_HELPERS_TRIED: Final = 4  # that are tried before the link is again, by when most flickers are over
_WAYS_ROUND_MIN: Final = 2  # of two better hops, for a good link to be left out of a flood
_GOOD_PERCENT: Final = (
    78  # of a typical link. One way round will do for a poorer one, and one more if links fade
)
_POOR_FLOODS: Final = 6  # in one of so many, a link that promise 7 does not count on is tried
_RENEWED_FLOODS: Final = 16  # in one of so many, a neighbour is asked for its list again
_FADING_SLOWNESS: Final = 3
_ASKED_PERCENT: Final = 55
_LOSSY_ASKS_MAX: Final = 2  # for lists, in each turn, where all links are lossy
_JITTER: Final = 120  # a hop's cost, so that each round of tries takes other ways


class Ways:
    """This mote's table of its neighbours' links, and its view of the weather.

    A link's quality is the percentage of frames that it delivers, in its worse direction.
    """

    def __init__(self, radio: "Transceiver", rng: Random) -> None:
        self._radio = radio
        self._rng = rng
        self._lists: dict[int, dict[int, int]] = {}  # by neighbour
        self._vias: dict[int, list[int]] = {}  # by neighbour: those with a better link to both its ends
        self.is_fading = self.is_foggy = self.is_sparse = False  # by the last forecast
        self.slowness = 1  # by which waits for a neighbour's word are stretched. Both ends have the same
        self.heavy: list[int] = []  # neighbours that have a large branch of the last wave to pay for
        self.silent: list[int] = []  # neighbours that did not answer a flood, and have not been heard since

    def take_forecast(self, forecast: Forecast) -> None:
        self.is_fading, self.is_foggy = bool(forecast.is_fading or forecast.is_foggy), bool(forecast.is_foggy)
        self._radio.neighbours.note_haze(bool(forecast.is_hazy))
        self.is_sparse, self.slowness = bool(forecast.is_sparse), _FADING_SLOWNESS if self.is_fading else 1

    def take_sums(self, sums: list[int]) -> None:
        """Update this mote's view of the weather from its subtree's counts of calls and failures (`sums`).

        Only a large subtree's counts are used. The mote's `slowness` is left as its neighbours know it, so
        that it does not stop listening for them.
        """
        was_sparse = self.is_sparse
        if is_hazy(sums, was_sparse):
            self._radio.neighbours.note_haze(True)
        self.is_sparse, self.is_foggy = is_sparse(sums, was_sparse), is_foggy(sums, was_sparse)
        self.is_fading |= self.is_foggy or is_fading(sums, was_sparse)

    def are_all_lossy(self) -> bool:
        """Whether all links are lossy, so that a silent link is probably just unlucky, and no detour is
        better.
        """
        return self.is_foggy or is_lossy_ground(self._radio)

    def percent(self, neighbour: int) -> int:
        """The percentage of frames that the link to `neighbour` delivers.

        In bad weather only the links in use are seen to fall, so the figure is then averaged with the link's
        best.
        """
        link = self._radio.neighbours[neighbour]
        now = link.prr_min
        return max(int(50 * (now + (max(now, link.best) if self.is_fading else now))), 1)

    def note_calls(self, neighbour: int, was_answered: bool, misses: int) -> None:
        """Update a link's rating from a call to `neighbour`, of which so many tries went unanswered
        (`misses`).

        Received frames measure only the way in, so failed calls must count too. Half of them do.
        """
        link = self._radio.neighbours.table.get(neighbour)
        if link and not self.is_sparse:
            link.note_calls(was_answered, misses)

    def own_list(self, are_awake: bool = False) -> dict[int, int]:
        """This mote's best links, as a percentage of delivery for each neighbour.

        Unless the neighbours `are_awake`, only links over which a sleeping neighbour can be woken are listed.
        A flood skips any link that has a better detour, so that detour must work while motes sleep.
        """
        links = self._radio.neighbours
        worth = [mote for mote in links.worth_calling() if are_awake or not links.is_only_awake(mote)]
        best = sorted([(-self.percent(mote), mote) for mote in worth])
        return {mote: -negated for negated, mote in best[:LINKS_MAX]}

    def take_list(self, neighbour: int, percents: dict[int, int]) -> None:
        """Store a neighbour's list of links, and work out which detours to it are better than the direct
        link.

        Both ends judge their link by the same two lists, so that neither waits in vain for a call from the
        other.
        """
        for gone in [mote for mote in self._lists if mote not in self._radio.neighbours.table]:
            self.forget(gone)
        if len(percents) <= LINKS_MAX and (neighbour in self._lists or len(self._lists) < _LISTS_MAX):
            self._lists[neighbour] = percents
            direct = min(self.percent(neighbour), percents.get(self._radio.mote, 100))
            self._vias[neighbour] = [
                via for via, first in self.own_list().items() if min(first, percents.get(via, 0)) > direct
            ]

    def forget(self, neighbour: int) -> None:
        self._lists.pop(neighbour, None)
        self._vias.pop(neighbour, None)

    def renew(self) -> None:
        """Now and then forget one neighbour's list at random, so that it is fetched afresh. Call at each
        flood.
        """
        if self._lists and not self._rng.randrange(_RENEWED_FLOODS):
            self.forget(sorted(self._lists)[self._rng.randrange(len(self._lists))])

    def unlisted(self) -> list[int]:
        """The neighbours to ask for their lists of links.

        If all links are lossy it picks only a few, since many such calls would crowd out the round's own.
        """
        links = self._radio.neighbours
        found = [mote for mote in links.table if mote not in self._lists and links.is_sound_asleep(mote)]
        best = self.own_list() if found else {}
        found = sorted([mote for mote in found if mote in best and self._is_working(mote)])
        is_too_many = len(found) > _LOSSY_ASKS_MAX and self.are_all_lossy()
        return self._rng.sample(found, _LOSSY_ASKS_MAX) if is_too_many else found

    def in_common(self, neighbour: int) -> int:
        """How many neighbours this mote and `neighbour` are known to have in common."""
        return len([one for one in self._lists if self._between(one, neighbour)])

    def has_list(self, neighbour: int) -> bool:
        return neighbour in self._lists

    def _is_working(self, neighbour: int) -> bool:
        return neighbour not in self.silent and not self._radio.layer.failures(neighbour)

    def _between(self, one: int, other: int) -> int:
        return self._lists.get(one, {}).get(other) or self._lists.get(other, {}).get(one, 0)

    def note_silent(self, neighbour: int) -> None:
        if neighbour not in self.silent:
            self.silent = self.silent[1 - _LISTS_MAX :] + [neighbour]

    def for_a_flood(self) -> dict[int, int]:
        """The neighbours to call in a flood, each with its number of two-hop detours that beat the direct
        link.
        """
        links, counts = self._radio.neighbours, {}
        worth = links.worth_calling()
        working = [mote for mote in worth if self._is_working(mote) and not links.is_only_awake(mote)]
        good = _GOOD_PERCENT * links.typical_prr
        tries_poor = not self._lists or not self._rng.randrange(_POOR_FLOODS)
        for mote in worth:
            direct, vias = self.percent(mote), self._vias.get(mote)
            if vias is None:
                if not (tries_poor or links.is_sound(mote)):
                    continue
                vias = [via for via in working if self._between(via, mote) > direct < self.percent(via)]
            count = len([via for via in vias if via in working])
            if count < (_WAYS_ROUND_MIN if direct >= good else 1) + self.is_sparse:
                counts[mote] = count
        return counts

    def helpers(self, target: int, but: list[int], may_be_far: bool = True) -> list[int]:
        """The neighbours through which `target` is best reached, the best first, leaving out those in `but`.

        They reach it in one hop, or in two if `may_be_far`.
        """
        found = []
        for via, first in sorted(self.own_list(self.is_fading).items()):
            if via == target or via in but:
                continue
            costs = [cost_of(self._between(via, target))]
            for then, second in self._lists.get(via, {}).items():
                if may_be_far and then != self._radio.mote and then not in but:
                    costs.append(cost_of(second) + cost_of(self._between(then, target)))
            if min(costs) < cost_of(0):
                doubt = self._rng.randrange(_JITTER) + (0 if self._is_working(via) else _JITTER)
                doubt += 2 * _JITTER * (via in self.heavy)
                found.append((cost_of(first) + min(costs) + doubt, via))
        return [via for _, via in sorted(found)[:_HELPERS_TRIED]]

    def strangers_to(self, target: int, but: list[int]) -> list[int]:
        """Good neighbours in random order, to try as helpers to `target` although no list shows that they can
        reach it.

        The lists have only each mote's best links, so any of them may have a link to it.
        """
        links = self.own_list(self.is_fading)
        found = [
            one for one in sorted(links) if links[one] >= _ASKED_PERCENT and one != target and one not in but
        ]
        return self._rng.sample(found, len(found))


def cost_of(percent: int) -> int:
    """The tries that a call and its answer take, in hundredths, over a link that delivers this `percent`."""
    return 1_000_000 // max(percent * percent, 1)
