"""Rebuilding one batch from every codeword that bears its name, and telling who disagrees with it.

Every mote has the key of a batch's digest, so a captured one can offer another content that verifies under
the same name, with readings left out. The first content to verify is therefore not the end: every codeword
is held against it, and if the motes that disagree are as many as those that agree, theirs is sought too.
The batch is what most motes hold.
"""

import random
from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from frostline.coding.basis import inconsistent_rows, solve
from frostline.drone.search import find_content
from frostline.errors import Malformed
from frostline.formats.answer import BatchState, CodewordShape, FlightId
from frostline.formats.batch import unpack_batch
from frostline.formats.survey import Survey


class Claim(NamedTuple):
    """Who gave a codeword, and what it said of the batch."""

    mote: int
    flight: FlightId
    current: bool
    state: BatchState
    lacks_nothing: bool = False  # its horizon is the survey's start


@dataclass(slots=True)
class Pile:
    """The codewords of one shape, and who gave each."""

    shape: CodewordShape
    rows: list[bytes] = field(default_factory=list)
    claims: list[Claim] = field(default_factory=list)

    def is_of_full_rank(self) -> bool:
        """By the rows of current motes alone."""
        rows = (row for row, claim in zip(self.rows, self.claims, strict=True) if claim.current)
        return solve(b"".join(rows), self.shape.generation_size, self.shape.length) is not None

    def by_mote(self) -> dict[int, list[bytes]]:
        given = defaultdict(list)
        for claim, row in zip(self.claims, self.rows, strict=True):
            given[claim.mote].append(row)
        return given


class Version(NamedTuple):
    """A content that verified."""

    readings: list[bytes | None]  # None for a forgery
    holders: set[int]  # gave a codeword of it
    dissenters: set[int]  # gave a codeword of its shape that is not of it


class Rebuilt(NamedTuple):
    versions: list[Version]  # one, unless the batch is lost or someone forged another
    decoded: bool
    polluters: set[int]


def rebuild(survey: Survey, piles: list[Pile], suspects: Container[int], rng: random.Random) -> Rebuilt:
    """`piles` share a name. The rows of `suspects` are tried last."""
    if len(piles) == 1 and (agreed := _unanimous(survey, piles[0])):
        return Rebuilt([agreed], True, set())
    given = [(pile, pile.by_mote()) for pile in piles]
    given.sort(key=lambda pair: -len(pair[1]))
    versions: list[Version] = []
    best, best_shape = Version([], set(), set()), None
    for pile, rows in given:
        for version in _versions(survey, pile, rows, suspects, rng):
            versions.append(version)
            if len(version.holders) > len(best.holders):
                best, best_shape = version, pile.shape
    polluters = best.dissenters.union(*(rows for pile, rows in given if pile.shape != best_shape))
    if len(polluters - best.holders) < len(best.holders):
        return Rebuilt(versions, True, polluters)
    # With no majority nobody can be blamed, and what failed to decode may be the true batch.
    return Rebuilt(versions, not polluters.difference(*(version.holders for version in versions)), set())


def _unanimous(survey: Survey, pile: Pile) -> Version | None:
    """What the search would find when nobody lies, with no work in Python for each row."""
    name, generation_size, length = pile.shape
    rows = b"".join(pile.rows)
    content = solve(rows, generation_size, length)
    if content is None or inconsistent_rows(rows, generation_size, content):
        return None
    try:
        return Version(unpack_batch(survey, name, content), {claim.mote for claim in pile.claims}, set())
    except Malformed:
        return None


def _versions(
    survey: Survey, pile: Pile, given: dict[int, list[bytes]], suspects: Container[int], rng: random.Random
) -> Iterator[Version]:
    name, generation_size, _ = pile.shape

    def verifies(content: bytes) -> bool:
        try:
            unpack_batch(survey, name, content)
        except Malformed:
            return False
        return True

    unexplained = sorted(given, key=suspects.__contains__)
    most_holders = 1
    while len(unexplained) >= most_holders:
        content = find_content(generation_size, [given[mote] for mote in unexplained], verifies, rng)
        if content is None:
            return
        version = Version(unpack_batch(survey, name, content), set(), set())
        wrong = set(inconsistent_rows(b"".join(pile.rows), generation_size, content))
        for place, claim in enumerate(pile.claims):
            (version.dissenters if place in wrong else version.holders).add(claim.mote)
        yield version
        most_holders = max(most_holders, len(version.holders))
        unexplained = [mote for mote in unexplained if mote not in version.holders]
