"""The facts from which the next flight's deadline follows, beyond the flights' own rows (docs/drone.md).

The next flight is due one window after the last flight that left nothing behind. A flight's *cover*, which is
the time for which it fetched all that sealed, usually shows that. This module keeps what else can show it,
such as which motes (*holders*) may still have unfetched readings. It also keeps what is left of a cover that
is *voided*, or cancelled, because the motes may have had a roster that the drone did not know.

Invariants:
- `holders`, `emptied_s`, `claimed_s` and `debts` bear on the deadline only, and never on a verdict.
- If a flight comes into doubt, `void_since` takes back every time that it gave.
- `certain_since_s` holds only for a survey of at most `certain_ids` motes.

In a merge, a mote that either team must still empty stays a holder, and the earlier `emptied_s` is kept.
Each team's debts and stalled motes stay too, until a flight has met those motes.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from math import inf
from typing import NamedTuple

from msgspec import Struct

from frostline.drone.coverage import whole_hour_s
from frostline.mote.time.clock import LAST_S


class Debt(NamedTuple):
    """Motes that may have held readings which a flight has not fetched (held_pages.py)."""

    since_s: float  # the next flight is due a window after this, until enough of the motes have been met
    found_s: float  # the take-off of the flight that saw the signs
    unmet: list[int]
    pages: list[bytes]  # that are known to be lacking
    is_quiet: bool = False  # the only sign is that no seal rules a split out


class Deadline(Struct):
    """What has been fetched, and what may have been left behind."""

    unwatched_s: int | None = None  # the start of the first hour after the survey's first flight
    reopened_s: int | None = None  # covers since this time are void, and the archive has yet to void them
    certain_since_s: dict[int, float] = {}  # by flight: the start of its cover under any roster
    certain_frontiers: list[tuple[bytes, float]] = []  # the last pages of the latest such cover
    certain_ids: int = 0  # how many motes those flights knew of
    joins_from_s: dict[int, float] = {}  # by flight that may lack a page which sealed late (`CoverChain`)
    sealed_late: set[bytes] = set()  # the names of the missing pages that a later round has sealed
    holders: set[int] | None = None  # motes that may hold what no flight has fetched. None is all in service
    emptied_s: float = 0  # by when each of the holders had last given all that it held
    claimed_s: float = 0  # the last take-off that left nothing, by the word of motes that were newly met
    debts: list[Debt] = []
    stalled: set[int] = set()  # the motes whose last rounds had sealed nothing, when flights last met them
    has_retried_gaps: bool = False  # those that an earlier release gave up, perhaps after meeting few motes

    @property
    def held_since_s(self) -> float:
        """The time since which motes may have held readings that no flight has fetched."""
        return min((one.since_s for one in self.debts), default=inf)

    def note_debts(self, debts: list[Debt]) -> None:
        self.debts = debts

    def note_stalled(self, motes: set[int]) -> None:
        self.stalled = motes

    def note_gaps_retried(self) -> None:
        self.has_retried_gaps = True

    def void_since(self, since_s: int) -> None:
        """Record that the flights since `since_s` may have left sealed readings behind, and so move no
        deadline.
        """
        self.reopened_s = min(since_s, LAST_S if self.reopened_s is None else self.reopened_s)
        if self.claimed_s + 1 >= since_s:
            self.claimed_s = 0
        if self.emptied_s + 1 >= since_s:  # until a landing has asked it of all that may have sealed
            self.emptied_s = 0

    def note_voided(self) -> None:
        """Record that the archive's table of flights has now been updated after `void_since`."""
        self.reopened_s = None

    def note_unwatched(self, until_s: int | None) -> None:
        self.unwatched_s = until_s

    def note_ids(self, ids: int) -> None:
        """Record how many mote ids the survey has. If that has grown, forget the covers that held under any
        roster.

        The new motes may have formed a roster of their own, and sealed readings that no mote which was met
        has.
        """
        if ids > self.certain_ids:
            self.certain_since_s, self.certain_frontiers, self.certain_ids = {}, [], ids

    def note_certain(self, flight: int, since_s: float, pages: Iterable[bytes]) -> None:
        self.certain_since_s[flight] = since_s
        self.certain_frontiers = [(page, since_s) for page in pages]

    def note_join(self, flight: int, since_s: float, joins_from_s: float) -> None:
        """Record that this flight's cover joins only those earlier covers which end at `joins_from_s` or
        later.

        That matters only if it is after `since_s`, the start of the flight's own cover.
        """
        self.joins_from_s.pop(flight, None)
        if joins_from_s > since_s:
            self.joins_from_s[flight] = joins_from_s

    def note_sealed_late(self, page: bytes) -> None:
        self.sealed_late.add(page)

    def note_lacking(self, pages: set[bytes]) -> None:
        """Keep only `pages` on the list of old pages that a later round has sealed, and that the archive
        still lacks.
        """
        self.sealed_late &= pages

    def note_claimed(self, take_off_s: float) -> None:
        self.claimed_s = take_off_s

    def note_holders(self, motes: set[int], emptied_s: Mapping[int, float]) -> None:
        self.holders = motes
        self.emptied_s = min((emptied_s.get(mote, 0) for mote in motes), default=0)

    def add_holder(self, mote: int) -> None:
        if self.holders is not None:
            self.holders.add(mote)

    def drop_holders(self, motes: set[int]) -> None:
        self.holders = self.holders and self.holders - motes

    def forget_fetched(self) -> None:
        self.claimed_s, self.holders, self.emptied_s = 0, None, 0

    def bring_back_to(self, now_s: float) -> None:
        if max(self.claimed_s, self.emptied_s) > now_s:  # so it is not known when
            self.claimed_s = self.emptied_s = 0
        if self.unwatched_s:
            self.unwatched_s = min(self.unwatched_s, whole_hour_s(now_s))

    def renumber(self, numbers: Sequence[int]) -> None:
        """Give the flights their numbers in a merged archive, which `numbers` has by old number."""
        self.certain_since_s, self.joins_from_s = (
            {new: old_s[old] for old, new in enumerate(numbers) if old in old_s}
            for old_s in (self.certain_since_s, self.joins_from_s)
        )

    def merge(self, teams: Sequence["Deadline"]) -> None:
        if (ids := max(team.certain_ids for team in teams)) > self.certain_ids:
            self.certain_frontiers, self.certain_ids = [], ids
        certain = (team.certain_since_s for team in teams if team.certain_ids == ids)
        self.certain_since_s = {flight: since_s for some in certain for flight, since_s in some.items()}
        self.joins_from_s = dict(sorted(pair for team in teams for pair in team.joins_from_s.items()))
        self.sealed_late = set[bytes]().union(*(team.sealed_late for team in teams))
        holders = [team.holders for team in teams if team.holders is not None]
        self.holders = set[int]().union(*holders) if len(holders) == len(teams) else None
        self.emptied_s = min(team.emptied_s for team in teams)
        self.debts = [one for one, _ in groupby(sorted(one for team in teams for one in team.debts))]
        self.stalled = set[int]().union(*(team.stalled for team in teams))
        self.has_retried_gaps = all(team.has_retried_gaps for team in teams)
