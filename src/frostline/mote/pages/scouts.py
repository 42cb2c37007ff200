"""Finds a detour round a failed link, and tests it before any message is sent along it.

Where links come and go, a message that is handed to a neighbour on a guess often meets a second dead link. It
then wanders, at the price of all its fragments for each hop. So the sender keeps the message, and sends a
one-frame probe (a `Scout`) to a few neighbours at once. Each calls the target, or asks further neighbours.
The first to report success becomes the *helper* that relays the message (journal/scouts.md).
"""

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Final

from frostline.formats.hops import HELPERS_MAX
from frostline.formats.scouts import Scout

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver
    from frostline.mote.pages.search import Search
    from frostline.mote.pages.ways import Ways
    from frostline.mote.time.timers import Timers

_ASKED_MAX: Final = 2  # neighbours at once. A pressing scout goes to one more
_WAYS_MAX: Final = 8
_TRUSTED_S: Final = 60  # for which a way that has worked is taken without asking again,
_FADING_TRUSTED_S: Final = 25  # or so long, where half of such ways are gone within a minute
_NEWS_S: Final = 6  # after a way is found. Later news of the same scouts is of slower ways


class Scouts:
    """Remembers the detours that have lately worked, and finds new ones.

    - `post` sends a scout to a neighbour, and may be given a callback that learns whether it arrived.
    - `will_help` says whether this mote would relay a message, given its fragments and whether it is urgent.
    - `on_found` is called with a target and the neighbour through which it can be reached.
    """

    def __init__(
        self,
        radio: "Transceiver",
        timers: "Timers",
        links: "Ways",
        search: "Search",
        post: "Callable[[int, Scout, Callable[[bool], None] | None], None]",
        will_help: Callable[[int, bool], bool],
        on_found: Callable[[int, int], None],
    ) -> None:
        self._radio = radio
        self._timers = timers
        self._links = links
        self._search = search
        self._post = post
        self._will_help = will_help
        self._on_found = on_found
        self._ways: dict[int, tuple[int, int]] = {}  # by target: when that helper last led to it

    def note_way(self, target: int, via: int) -> None:
        """Record that a frame has just passed to or from `target` through `via`, which may be `target`
        itself.
        """
        if target == via:
            self._ways.pop(target, None)
            return
        if target not in self._ways and len(self._ways) >= _WAYS_MAX:
            del self._ways[min([(way, one) for one, way in self._ways.items()])[1]]
        self._ways[target] = int(self._timers.now_s), via

    def helper_for(self, target: int) -> list[int]:
        """The helper that can be trusted to reach `target`, as a list of one or none."""
        return self._way_within(target, _FADING_TRUSTED_S if self._links.is_fading else _TRUSTED_S)

    def _way_within(self, target: int, age_s: int) -> list[int]:
        way = self._ways.get(target)
        return [way[1]] if way and self._timers.now_s < way[0] + age_s else []

    def has_gone_round(self, target: int) -> bool:
        """Whether the last message from or to `target` needed a helper, in the last few minutes."""
        return bool(self._way_within(target, 3 * _TRUSTED_S))

    def send(self, scout: Scout, before: list[int], is_awaited: bool) -> None:
        """Send scouts to find a detour for a message that this mote holds.

        The motes `before` have already had the message. They are left out at first, since their own links
        have just failed. But an urgent scout always asks the last of them, which may be the only one to know
        a way. Fewer neighbours are asked at once unless the message `is_awaited` by many motes.
        """
        most = _ASKED_MAX + scout.is_pressing - (not is_awaited)
        if scout.is_pressing:
            self._ask(scout, before[-1:], [], most)
        else:
            self._ask(scout, [], before, most)

    def _ask(self, scout: Scout, first: list[int], but: list[int], most: int) -> None:
        """Send `scout` to some neighbours. The next hop of any route that a search has found is
        always asked.
        """
        but = but + scout.askers + [scout.target]
        guesses = min(scout.guesses, scout.helpers)
        asked = [one for one in self._search.via(scout.target) if one not in but + first] + first
        asked += self._links.helpers(scout.target, but + asked, guesses > 1)[: most * (guesses > 0)]
        if scout.is_pressing and not scout.askers and len(asked) < most:
            asked += self._links.strangers_to(scout.target, but + asked)[: most - len(asked)]
        scout.askers = scout.askers + [self._radio.mote]
        for neighbour in asked[: most * (scout.helpers > 0)]:
            self._post(neighbour, scout, None)

    def take(self, sender: int, scout: Scout) -> None:
        target = scout.target
        if target == self._radio.mote:
            return
        if scout.is_back:
            if scout.askers.pop() == self._radio.mote and not self._way_within(target, _NEWS_S):
                self._note_found(scout, sender)
        elif len(scout.askers) <= HELPERS_MAX and self._will_help(scout.fragments, bool(scout.is_pressing)):
            scout.helpers, scout.guesses = max(scout.helpers - 1, 0), max(scout.guesses - 1, 0)
            if target in self._radio.neighbours.worth_calling():
                self._post(target, scout, partial(self._on_called, scout))
            else:
                self._on_called(scout, False)

    def _on_called(self, scout: Scout, has_arrived: bool) -> None:
        if has_arrived:
            self._note_found(scout, scout.target)
        else:
            self._ask(scout, [], [], 1 + scout.is_pressing)

    def _note_found(self, scout: Scout, via: int) -> None:
        self.note_way(scout.target, via)
        self._on_found(scout.target, via)
        if scout.askers:
            scout.is_back = 1
            self._post(scout.askers[-1], scout, None)
