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
from frostline.drone.pollution import find_content
from frostline.errors import Malformed
from frostline.formats.answer import BatchState, CodewordShape, FlightId
from frostline.formats.batch import unpack_batch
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
    candidates: list[Candidate]  # one, unless the batch is lost or someone forged another
    decoded: bool
    polluters: set[int]


def rebuild(
    survey: Survey, codeword_sets: list[CodewordSet], suspects: Container[int], rng: random.Random
) -> Rebuilt:
    """`codeword_sets` share a name. The rows of `suspects` are tried last."""
    if len(codeword_sets) == 1 and (agreed := _unanimous(survey, codeword_sets[0])):
        return Rebuilt([agreed], True, set())
    given = [(codeword_set, codeword_set.by_mote()) for codeword_set in codeword_sets]
    given.sort(key=lambda pair: -len(pair[1]))
    candidates: list[Candidate] = []
    best, best_shape = Candidate([], set(), set()), None
    for codeword_set, rows in given:
        for candidate in _candidates(survey, codeword_set, rows, suspects, rng):
            candidates.append(candidate)
            if len(candidate.holders) > len(best.holders):
                best, best_shape = candidate, codeword_set.shape
    polluters = best.dissenters.union(
        *(rows for codeword_set, rows in given if codeword_set.shape != best_shape)
    )
    if len(polluters - best.holders) < len(best.holders):
        return Rebuilt(candidates, True, polluters)
    # With no majority nobody can be blamed, and what failed to decode may be the true batch.
    return Rebuilt(
        candidates, not polluters.difference(*(candidate.holders for candidate in candidates)), set()
    )


def _unanimous(survey: Survey, codeword_set: CodewordSet) -> Candidate | None:
    """What the search would find when nobody lies, with no work in Python for each row."""
    name, generation_size, length = codeword_set.shape
    rows = b"".join(codeword_set.rows)
    content = solve(rows, generation_size, length)
    if content is None or inconsistent_rows(rows, generation_size, content):
        return None
    try:
        return Candidate(
            unpack_batch(survey, name, content), {report.mote for report in codeword_set.reports}, set()
        )
    except Malformed:
        return None


def _candidates(
    survey: Survey,
    codeword_set: CodewordSet,
    given: dict[int, list[bytes]],
    suspects: Container[int],
    rng: random.Random,
) -> Iterator[Candidate]:
    name, generation_size, _ = codeword_set.shape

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
        candidate = Candidate(unpack_batch(survey, name, content), set(), set())
        wrong = set(inconsistent_rows(b"".join(codeword_set.rows), generation_size, content))
        for place, report in enumerate(codeword_set.reports):
            (candidate.dissenters if place in wrong else candidate.holders).add(report.mote)
        yield candidate
        most_holders = max(most_holders, len(candidate.holders))
        unexplained = [mote for mote in unexplained if mote not in candidate.holders]
