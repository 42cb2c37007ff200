"""What a mote knows of its neighbours' links: which of its own are worth a flood, and the ways round each."""

from typing import TYPE_CHECKING, Final

from frostline.coding.primitives import Random

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver

LINKS_MAX: Final = 12  # in one mote's list, which then fits a call
_LISTS_MAX: Final = 24  # as many as `csl` has neighbours
_DETOURS_MAX: Final = 3  # that are tried before the link is again, by when most flickers are over
_FADING_S: Final = 30 * 60  # after a good link has failed and come back, so through the next turn
_JITTER: Final = 200  # two hops' cost, so that each round of tries takes other ways


class Ways:
    """Links are in percent of frames delivered, in the worse direction."""

    def __init__(self, radio: "Transceiver", rng: Random) -> None:
        self._radio = radio
        self._rng = rng
        self._lists: dict[int, dict[int, int]] = {}  # by neighbour
        self.fading_until_s = 0
        self.silent: list[int] = []  # neighbours that did not answer a flood, and have not been heard since

    def percent(self, neighbour: int) -> int:
        """A link counts as it has been at its best, since only use measures one."""
        link = self._radio.neighbours[neighbour]
        return max(int(100 * max(link.prr_min, link.best)), 1)

    def own_list(self) -> dict[int, int]:
        best = sorted([(-self.percent(mote), mote) for mote in self._radio.neighbours.worth_calling()])
        return {mote: -negated for negated, mote in best[:LINKS_MAX]}

    def take_list(self, neighbour: int, percents: dict[int, int]) -> None:
        for gone in [mote for mote in self._lists if mote not in self._radio.neighbours.table]:
            del self._lists[gone]
        if len(percents) <= LINKS_MAX and (neighbour in self._lists or len(self._lists) < _LISTS_MAX):
            self._lists[neighbour] = percents

    def forget(self, neighbour: int) -> None:
        self._lists.pop(neighbour, None)

    def unlisted(self) -> list[int]:
        return [
            mote for mote in sorted(self._working()) if mote not in self._lists and mote not in self.silent
        ]

    def _working(self) -> dict[int, int]:
        return {mote: one for mote, one in self.own_list().items() if not self._radio.layer.failures(mote)}

    def _between(self, one: int, other: int) -> int:
        return self._lists.get(one, {}).get(other) or self._lists.get(other, {}).get(one, 0)

    def note_silent(self, neighbour: int) -> None:
        if neighbour not in self.silent:
            self.silent = self.silent[1 - _LISTS_MAX :] + [neighbour]

    def note_heard(self, neighbour: int, now_s: int) -> None:
        if neighbour in self.silent:
            self.silent.remove(neighbour)
            if self._radio.neighbours.is_good(neighbour):
                self.fading_until_s = now_s + _FADING_S

    def ways_round(self) -> dict[int, int]:
        """By neighbour that is worth a call: how many ways of two better hops lead to it."""
        working = {mote: one for mote, one in self._working().items() if mote not in self.silent}
        counts = {}
        for mote in self._radio.neighbours.worth_calling():
            direct = self.percent(mote)
            counts[mote] = sum(
                [min(first, self._between(via, mote)) > direct for via, first in working.items()]
            )
        return counts

    def detours(self, target: int) -> list[list[int]]:
        """The best few ways of two or three hops, each from this mote to that one."""
        own, found = self._radio.mote, []
        for via, first in sorted(self._working().items()):
            if via == target:
                continue
            if last := self._between(via, target):
                found.append((self._cost([first, last]), [own, via, target]))
            for then, second in sorted(self._lists.get(via, {}).items()):
                if second and then not in (own, via, target) and (last := self._between(then, target)):
                    found.append((self._cost([first, second, last]), [own, via, then, target]))
        return [way for _, way in sorted(found)[:_DETOURS_MAX]]

    def _cost(self, percents: list[int]) -> int:
        """The tries that a call and its answer take over all the hops, in hundredths."""
        return sum([1_000_000 // (one * one) for one in percents]) + self._rng.randrange(_JITTER)
