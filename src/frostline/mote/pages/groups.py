"""The census of a round (formats/census.py), which lets a source tell whether new motes are within reach.

The motes that are present when a page is stored form a *group*, and each mote remembers its last few groups.
A later round counts how many of its motes are in each group. The others are *strangers* to that group.

A census is taken only while nothing seals. No seal rests on it: a wrong count costs a copy, or delays one.
"""

from contextlib import suppress

from frostline.formats.census import GROUPS_MAX, Census, group_number
from frostline.formats.config import MoteConfig
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store.registers import GROUPS, Registers


def take_census(
    present: int, counts: list[tuple[int, int]], stripes: int, new_group: int = 0, spared: int = 0
) -> Census:
    """Build the leader's census from `counts`, with the groups that best match the motes present first.

    A round that stores a page starts `new_group`, unless an old group is nearly the same. `spared` is how
    many strangers the page's code tolerates, and a group is nearly the same if at most two thirds of that
    many motes have come or gone.
    """
    census = Census(present, counts)
    changes = sorted(
        [
            (census.strangers_to(group) + census.absent_from(group, stripes), group, count)
            for group, count in counts
        ]
    )
    census.counts = [(group, count) for _, group, count in changes[:GROUPS_MAX]]
    if new_group and not (changes and 3 * changes[0][0] <= 2 * spared):
        census.counts.insert(0, (new_group, present))
    return census


def after_joining(own: list[int], census: Census) -> list[int]:
    """A mote's list of groups after it has joined the first group of `census`.

    If the list is too long, the groups that least match the motes now present are dropped.
    """
    counted = [group for group, _ in census.counts]
    kept = [one for one in counted[1:] if one in own] + [one for one in own if one not in counted]
    return (counted[:1] + kept)[:GROUPS_MAX]


class Groups:
    """The groups that this mote belongs to. They are on its flash, so a wipe makes it a stranger to all."""

    def __init__(self, config: MoteConfig, registers: Registers) -> None:
        self._config = config
        self._registers = registers

    def own(self) -> list[int]:
        try:
            return list(unpack_integers(self._registers.get(GROUPS)))[:GROUPS_MAX]
        except Malformed:
            return []

    def note_counted(self, page: bytes, census: Census) -> None:
        """Record that the census of `page` counted this mote. If the page founds a group, the
        mote joins it.
        """
        founded = group_number(page, census.present, self._config.stripe, self._config.stripes)
        if census.counts and census.counts[0][0] == founded:
            with suppress(OSError):
                self._registers.update(GROUPS, pack_integers(after_joining(self.own(), census)))
