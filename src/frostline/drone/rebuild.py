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
from functools import partial
from typing import NamedTuple

from frostline.coding.basis import inconsistent_rows, solve
from frostline.drone.pollution import find_content
from frostline.errors import Malformed
from frostline.formats.answer import BatchState, CodewordShape, FlightId
from frostline.formats.batch import BatchName, unpack_batch
from frostline.formats.survey import Survey


class MoteReport(NamedTuple):
    """Who gave a codeword, and what it said of the batch."""

    mote: int
    flight: FlightId
    current: bool
    state: BatchState
    lacks_nothing: bool = False  # its horizon is the survey's start


@dataclass(slots=True)
class CodewordSet:
    """The codewords of one shape, and who gave each."""

    shape: CodewordShape
    rows: list[bytes] = field(default_factory=list)
    reports: list[MoteReport] = field(default_factory=list)

    def is_of_full_rank(self) -> bool:
        """By the rows of current motes alone."""
        rows = (row for row, report in zip(self.rows, self.reports, strict=True) if report.current)
        return solve(b"".join(rows), self.shape.generation_size, self.shape.length) is not None

    def by_mote(self) -> dict[int, list[bytes]]:
        given = defaultdict(list)
        for report, row in zip(self.reports, self.rows, strict=True):
            given[report.mote].append(row)
        return given


class Candidate(NamedTuple):
    """A content that verified."""

    readings: list[bytes | None]  # None for a forgery
    holders: set[int]  # gave a codeword of it
    dissenters: set[int]  # gave a codeword of its shape that is not of it


class Rebuilt(NamedTuple):
    """What came of rebuilding one batch."""

    candidates: list[Candidate]  # one, unless the batch is lost or someone forged another
    decoded: bool
    polluters: set[int]


def rebuild(survey: Survey, sets: list[CodewordSet], suspects: Container[int], rng: random.Random) -> Rebuilt:
    """`sets` share a batch's name. The rows of `suspects` are tried last."""
    if len(sets) == 1 and (agreed := _unanimous(survey, sets[0])):
        return Rebuilt([agreed], True, set())
    sets = sorted(sets, key=lambda one: -len(one.by_mote()))
    found = [(candidate, one) for one in sets for candidate in _candidates(survey, one, suspects, rng)]
    candidates = [candidate for candidate, _ in found]
    nothing = Candidate([], set(), set()), None
    best, best_set = max([nothing, *found], key=lambda pair: len(pair[0].holders))
    polluters = best.dissenters.union(*(one.by_mote() for one in sets if one is not best_set))
    if len(polluters - best.holders) < len(best.holders):
        return Rebuilt(candidates, True, polluters)
    # With no majority nobody can be blamed, and what failed to decode may be the true batch.
    unexplained = polluters.difference(*(candidate.holders for candidate in candidates))
    return Rebuilt(candidates, not unexplained, set())


def verified_readings(survey: Survey, name: BatchName, content: bytes | None) -> list[bytes | None] | None:
    """The readings of a content whose digest verifies, with None for each forgery. Otherwise None."""
    try:
        return None if content is None else unpack_batch(survey, name, content)
    except Malformed:
        return None


def _unanimous(survey: Survey, codewords: CodewordSet) -> Candidate | None:
    """What the search would find when no row is polluted, with no work in Python for each row."""
    name, generation_size, length = codewords.shape
    rows = b"".join(codewords.rows)
    content = solve(rows, generation_size, length)
    if content is None or inconsistent_rows(rows, generation_size, content):
        return None
    readings = verified_readings(survey, name, content)
    holders = {report.mote for report in codewords.reports}
    return None if readings is None else Candidate(readings, holders, set())


def _candidates(
    survey: Survey, codewords: CodewordSet, suspects: Container[int], rng: random.Random
) -> Iterator[Candidate]:
    name, generation_size, _ = codewords.shape
    given = codewords.by_mote()
    verify = partial(verified_readings, survey, name)
    unexplained = sorted(given, key=suspects.__contains__)
    most_holders = 1
    while len(unexplained) >= most_holders:
        content = find_content(generation_size, [given[mote] for mote in unexplained], verify, rng)
        if content is None:
            return
        candidate = Candidate(unpack_batch(survey, name, content), set(), set())
        wrong = set(inconsistent_rows(b"".join(codewords.rows), generation_size, content))
        for place, report in enumerate(codewords.reports):
            (candidate.dissenters if place in wrong else candidate.holders).add(report.mote)
        yield candidate
        most_holders = max(most_holders, len(candidate.holders))
        unexplained = [mote for mote in unexplained if mote not in candidate.holders]
