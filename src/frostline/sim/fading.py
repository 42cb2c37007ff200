"""When a fading link is dead.

A link's spells follow from the fault's seed and the link's two ends alone. So both directions, every process
of a run and the checker all agree on them, with nothing passed between them.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from frostline.sim.channel import OutLinks
from frostline.sim.random_streams import stream

Spell = tuple[float, float]  # its start and end, in survey seconds


class Fading(NamedTuple):
    """A link is dead for the share `chance` of the time, in spells that last `spell_s` on average."""

    chance: float
    spell_s: float
    seed: int

    def spells(self, one: int, other: int) -> Iterator[Spell]:
        """All of one link's dead spells from hour 0 on, whenever the fault itself is in force."""
        if self.chance in (0, 1):
            yield (0.0 if self.chance else math.inf), math.inf
            return
        rng = stream(self.seed, min(one, other), max(one, other))
        between_s = self.spell_s * (1 - self.chance) / self.chance
        start_s = 0.0 if rng.random() < self.chance else rng.expovariate(1 / between_s)
        while True:
            end_s = start_s + rng.expovariate(1 / self.spell_s)
            yield start_s, end_s
            start_s = end_s + rng.expovariate(1 / between_s)

    def alive_share(self, longest_s: float) -> float:
        """The share of the time that a link is alive, leaving out its spells of over `longest_s`."""
        means = longest_s / self.spell_s
        in_short_spells = self.chance * (1 - math.exp(-means) * (1 + means))
        return (1 - self.chance) / (1 - self.chance + in_short_spells) if self.chance < 1 else 0.0


class FadingLinks:
    """One fault's links as time goes on. It never goes back."""

    def __init__(self, fading: Fading, motes: frozenset[int]) -> None:
        self._fading = fading
        self._motes = motes
        self._links: dict[tuple[int, int], tuple[Spell, Iterator[Spell]]] = {}

    def alive(self, sender: int, links: OutLinks, now_s: float) -> OutLinks:
        return [link for link in links if not self._is_dead(sender, link[0], now_s)]

    def _is_dead(self, one: int, other: int, now_s: float) -> bool:
        if one not in self._motes and other not in self._motes:
            return False
        link = (one, other) if one < other else (other, one)
        spell, later = self._links.get(link) or ((0.0, -math.inf), self._fading.spells(*link))
        while spell[1] <= now_s:
            spell = next(later)
            self._links[link] = spell, later
        return spell[0] <= now_s
