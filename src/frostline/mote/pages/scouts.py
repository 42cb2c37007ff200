"""Finding a way round a link that works just now, before any message is sent along it.

Where links come and go, a message that is handed to a helper on a guess often meets a second dead link. It
then wanders, at the price of all its fragments for each hop, and ends where nobody can deliver it. So its
holder keeps it, and sends a `Scout` of one frame to a few neighbours at once. Each calls the target, or asks
further neighbours, and the first good news to come back shows the way (journal/scouts.md).
"""

from functools import partial
from typing import TYPE_CHECKING, Final

from frostline.formats.hops import HELPERS_MAX
from frostline.formats.scouts import Scout

if TYPE_CHECKING:
    from frostline.mote.pages.courier import Courier

_ASKED_MAX: Final = 2  # neighbours at once. A pressing scout goes to one more
_WAYS_MAX: Final = 8
_TRUSTED_S: Final = 60  # for which a way that has worked is taken without asking again,
_FADING_TRUSTED_S: Final = 25  # or so long, where half of such ways are gone within a minute
_NEWS_S: Final = 6  # after a way is found. Later news of the same scouts is of slower ways


class Scouts:
    """Keeps the ways round links that have lately worked, and finds new ones."""

    def __init__(self, courier: "Courier") -> None:
        self._courier = courier
        self._ways: dict[int, tuple[int, int]] = {}  # by target: when that helper last led to it

    def note_way(self, target: int, via: int) -> None:
        """A frame has just gone to or come from `target` through the neighbour `via`, which may be itself."""
        if target == via:
            self._ways.pop(target, None)
            return
        if target not in self._ways and len(self._ways) >= _WAYS_MAX:
            del self._ways[min([(way, one) for one, way in self._ways.items()])[1]]
        self._ways[target] = int(self._courier.timers.now_s), via

    def helper_for(self, target: int) -> list[int]:
        """The helper that can be trusted to reach `target`, as a list of one or none."""
        return self._way_within(target, _FADING_TRUSTED_S if self._courier.ways.is_fading else _TRUSTED_S)

    def _way_within(self, target: int, age_s: int) -> list[int]:
        way = self._ways.get(target)
        return [way[1]] if way and self._courier.timers.now_s < way[0] + age_s else []

    def has_gone_round(self, target: int) -> bool:
        """Whether the last message from or to `target` needed a helper, in the last few minutes."""
        return bool(self._way_within(target, 3 * _TRUSTED_S))

    def send(self, scout: Scout, before: list[int], is_awaited: bool) -> None:
        """Look for a way for a message that this mote holds, and that the motes `before` have had.

        Those are left out at first, since their own links have just failed. A pressing scout always asks the
        last of them, who may be the only one to know a way. Unless the message `is_awaited` by many motes,
        frames matter more than seconds, and fewer are asked at once.
        """
        most = _ASKED_MAX + scout.is_pressing - (not is_awaited)
        if scout.is_pressing:
            self._ask(scout, before[-1:], [], most)
        else:
            self._ask(scout, [], before, most)

    def _ask(self, scout: Scout, first: list[int], but: list[int], most: int) -> None:
        """The way that a search has shown is asked too, however long it is."""
        courier, but = self._courier, but + scout.askers + [scout.target]
        guesses = min(scout.guesses, scout.helpers)
        asked = [one for one in courier.search.via(scout.target) if one not in but + first] + first
        asked += courier.ways.helpers(scout.target, but + asked, guesses > 1)[: most * (guesses > 0)]
        if scout.is_pressing and not scout.askers and len(asked) < most:
            asked += courier.ways.strangers_to(scout.target, but + asked)[: most - len(asked)]
        scout.askers = scout.askers + [courier.radio.mote]
        for neighbour in asked[: most * (scout.helpers > 0)]:
            courier.send_scout(neighbour, scout)

    def take(self, sender: int, scout: Scout) -> None:
        courier, target = self._courier, scout.target
        if target == courier.radio.mote:
            return
        if scout.is_back:
            if scout.askers.pop() == courier.radio.mote and not self._way_within(target, _NEWS_S):
                self._note_found(scout, sender)
        elif len(scout.askers) <= HELPERS_MAX and courier.will_help(scout.fragments, bool(scout.is_pressing)):
            scout.helpers, scout.guesses = max(scout.helpers - 1, 0), max(scout.guesses - 1, 0)
            if target in courier.radio.neighbours.worth_calling():
                courier.send_scout(target, scout, partial(self._on_called, scout))
            else:
                self._on_called(scout, False)

    def _on_called(self, scout: Scout, has_arrived: bool) -> None:
        if has_arrived:
            self._note_found(scout, scout.target)
        else:
            self._ask(scout, [], [], 1 + scout.is_pressing)

    def _note_found(self, scout: Scout, via: int) -> None:
        self.note_way(scout.target, via)
        for transfer in list(self._courier.transfers):
            if transfer.to == scout.target:
                transfer.take_way(via)
        if scout.askers:
            scout.is_back = 1
            self._courier.send_scout(scout.askers[-1], scout)
