"""A round's census: how many of the motes that are present belong to each of a few groups.

A *group* is the motes that were present when one page closed. Its number holds its size, its stripe and some
bits of that page's name. Each member remembers the number, so nobody needs a list of the members, and yet a
round can count exactly how many of its motes are strangers to the group. Sources need that count to tell when
a pending reading must be stored again (mote/store/spreading.py).

A *stripe* is one of the groups into which a very large survey's motes are divided.
"""

from typing import Final

GROUPS_MAX: Final = 4  # that a mote remembers. A census has as many, and one more if it founds a group
REPORTED_MAX: Final = 7  # in a report, since the motes of a subtree may remember different groups
GROUP_BYTES: Final = 7  # packed, with a count
_TAGS: Final = 1 << 23  # so that two groups of one size and stripe hardly ever share a number


def group_number(page: bytes, size: int, stripe: int, stripes: int) -> int:
    return (size * _TAGS + int.from_bytes(page[-3:], "big") % _TAGS) * stripes + stripe


def size_of(group: int, stripes: int) -> int:
    return group // stripes // _TAGS


def summed(counts: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Add up pairs of a group and a count. Only the largest sums are kept, so no sum is ever too high."""
    sums: dict[int, int] = {}
    for group, count in counts:
        sums[group] = sums.get(group, 0) + count
    largest = sorted([(count, group) for group, count in sums.items()])[-REPORTED_MAX:]
    return [(group, count) for count, group in largest]


class Census:
    """One round's census.

    `present` is the number of motes that could store the round's page. `counts` pairs each group with how
    many of its members are among them.
    """

    def __init__(self, present: int, counts: list[tuple[int, int]]) -> None:
        self.present = present
        self.counts = counts

    def strangers_to(self, group: int) -> int:
        """How many of the motes present are not known to be members of `group`."""
        return max(self.present - sum([count for one, count in self.counts if one == group]), 0)

    def absent_from(self, group: int, stripes: int) -> int:
        """How many members of `group` are not known to be present."""
        return max(size_of(group, stripes) - self.present + self.strangers_to(group), 0)
