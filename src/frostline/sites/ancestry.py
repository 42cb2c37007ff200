"""Which version of a site file was edited from which, and so which is the newest. No clock has a part in it.

A version names its *parents*: the version that its folder held before the edit, or all those among which the
user chose. A version that no other was edited from is a *head*. Heads with different texts are in conflict.
"""

import re
from collections.abc import Iterable
from datetime import UTC, datetime
from graphlib import TopologicalSorter
from hashlib import blake2b
from itertools import pairwise, permutations
from typing import NamedTuple

_HEADING = re.compile(r"# Kept by Frostline as version (\w+), edited from \[([\w ]*)\]\n")


class Version(NamedTuple):
    """One text of the site file."""

    saved_s: int  # when it was last edited, in seconds since 1970, by its computer's clock
    text: str
    parents: tuple[str, ...] | None = None  # their names. Release 0.6.0 recorded none

    @property
    def saved(self) -> str:
        return f"{datetime.fromtimestamp(self.saved_s, UTC):%FT%TZ}"

    @property
    def name(self) -> str:
        return blake2b(repr(tuple(self)).encode(), digest_size=8).hexdigest()

    @property
    def stored(self) -> str:
        """The text as it is kept, under a comment that names the version and its parents."""
        if self.parents is None:
            return self.text
        return (
            f"# Kept by Frostline as version {self.name}, edited from [{' '.join(self.parents)}]\n{self.text}"
        )

    @classmethod
    def of(cls, saved_s: int, stored: str) -> "Version":
        """The version that was kept as `stored`. Raises `ValueError` if it has changed since."""
        heading = _HEADING.match(stored)
        version = cls(saved_s, stored[heading.end() :], tuple(heading[2].split())) if heading else None
        if not stored or (version and version.stored != stored):
            raise ValueError("it has changed since it was kept")
        return version or cls(saved_s, stored)


class Ancestry:
    """Some versions, each after those that it was edited from.

    A file that is copied by hand to another folder is kept there as a version too. Such a twin counts once.
    The versions of release 0.6.0 follow each other by their times, as they did in that release.
    """

    def __init__(self, versions: Iterable[Version]) -> None:
        self._by_name = {one.name: one for one in sorted(versions, key=lambda one: one[:2])}
        self.every = list(self._by_name.values())  # with the twins
        self._twin_of: dict[str, str] = {}
        self._parents = {
            name: {*(one.parents or ())} & {*self._by_name} for name, one in self._by_name.items()
        }
        earlier = [name for name, one in self._by_name.items() if one.parents is None]
        for before, name in pairwise(earlier):
            self._parents[name] = {before}
            if self._by_name[before].text == self._by_name[name].text:
                self._parents[name] = self._parents[before]
                self._join(before, name)
        while True:
            self._before: dict[str, set[str]] = {}
            for name in TopologicalSorter(self._parents).static_order():
                parents = self._parents[name]
                self._before[name] = parents.union(*(self._before[one] for one in parents))
            if not (twins := self._twins()):
                break
            self._join(*twins)
        names = sorted(self._parents, key=lambda name: len(self._before[name]))
        edited = set().union(*self._parents.values())
        self.versions = [self._by_name[name] for name in names]
        self.heads = [self._by_name[name] for name in names if name not in edited]

    def number_of(self, version: Version) -> int:
        """The place of a version, or of its twin, among `versions`. The first is 1."""
        name = version.name
        while name in self._twin_of:
            name = self._twin_of[name]
        return 1 + self.versions.index(self._by_name[name])

    def _twins(self) -> tuple[str, str] | None:
        """A version that adds nothing to another of the same text, and the earliest such other.

        A later one may be an undo, which the version and the edits that were made from it never saw.
        """
        with_text: dict[str, list[str]] = {}
        for name in self._parents:
            with_text.setdefault(self._by_name[name].text, []).append(name)
        pairs = (
            (one, other)
            for names in with_text.values()
            for one, other in permutations(names, 2)
            if self._parents[one] <= self._before[other] and one not in self._before[other]
        )
        in_order = sorted(pairs, key=lambda pair: len(self._before[pair[1]]))
        return next((pair for pair in in_order if not self._are_crossed(*pair)), None)

    def _are_crossed(self, one: str, other: str) -> bool:
        """Whether a text came after `one` but before `other`. Either may then be an undo of that text."""
        earlier = {self._by_name[name].text for name in self._before[other] - self._before[one]}
        return any(
            one in before and self._by_name[name].text in earlier for name, before in self._before.items()
        )

    def _join(self, twin: str, kept: str) -> None:
        self._twin_of[twin] = kept
        del self._parents[twin]
        for parents in self._parents.values():
            if twin in parents:
                parents.remove(twin)
                parents.add(kept)
