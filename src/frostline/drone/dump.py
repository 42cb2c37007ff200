"""A testbed's flight: a visit to every mote that takes all that it has, then perhaps the roll call.

The visits are those of any flight, but many go on at once and nothing is decoded on the way. Every file of a
flight bears the instant at which it began, so a quorum of them must decode all that was sealed by then.
"""

import random
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from frostline.drone.concurrent import MeshLink, visit_all
from frostline.drone.decode import decode
from frostline.drone.index_cache import IndexCache
from frostline.drone.page_dump import judged, take_pages
from frostline.drone.rosters import Rosters
from frostline.drone.verdicts import window_start_s
from frostline.drone.visit_client import (
    PAGES_MAX,
    Dialogue,
    VisitClient,
    VisitContext,
    VisitFailed,
    visit_mote,
)
from frostline.formats import visit
from frostline.formats.answer import (
    GENERATION_SIZE_MAX,
    NONCE_BYTES,
    Answer,
    AnswerBody,
    AnswerFile,
    FlightId,
    StoredCodeword,
    pack_answer_file,
    pack_body,
    parse_answer_file,
)
from frostline.formats.page_answer import pack_page_answer, parse_page_answer
from frostline.formats.survey import Survey
from frostline.formats.visit import PAGE_BYTES, DumpRequest, IndexEntry
from frostline.mote.protocols import THIN

_TRIES = 1  # a testbed's link loses nothing
_COUNT_MAX = (1 << 16) - 1  # that the head of an answer can count


class MoteDump(NamedTuple):
    """One mote's answer, and the drone's judgement of it."""

    mote: int
    file: bytes
    current: bool
    horizon_s: float
    in_round_s: int

    @classmethod
    def of(cls, file: AnswerFile, packed: bytes) -> "MoteDump":
        return cls(file.body.mote, packed, file.current, file.horizon_s, file.body.in_round_s)


def read_dump(survey: Survey, packed: bytes) -> tuple[MoteDump, int]:
    """From its file, with the version of its mote's roster."""
    if survey.protocol == THIN:
        one = parse_page_answer(survey, packed)
        return MoteDump(one.mote, packed, one.current, one.horizon_s, 0), one.roster_version
    file = parse_answer_file(survey, packed)
    return MoteDump.of(file, packed), file.body.roster_version


class Drone:
    """The testbeds' drone. Without `rosters`, it has called no roll yet."""

    def __init__(
        self, survey: Survey, rng: random.Random, rosters: Rosters | None = None, pace: float = 1
    ) -> None:
        self.rosters = rosters or Rosters.at_deployment(survey.deployed)
        self._survey = survey
        self._rng = rng
        self._pace = pace

    def fly(
        self, motes: Sequence[int], link: MeshLink, roll_call: bool, briefs: Collection[int] | None = None
    ) -> Iterator[MoteDump]:
        """Yield each answer. Exhaust it: the roll call follows the last one."""
        answered = []
        for dump in self.pull(motes, link):
            answered.append(dump.mote)
            yield dump
        if roll_call:
            self.call_roll(answered, link, briefs)

    def pull(self, motes: Sequence[int], link: MeshLink) -> Iterator[MoteDump]:
        """The first half of a flight."""
        return self._pull(self._take_off(link), motes, link)

    def pull_moving(self, motes: Sequence[int], link: MeshLink) -> list[MoteDump]:
        """As `pull`, from a mesh whose clock cannot be held.

        A batch that is spread and sealed meanwhile may be in the last few answers only, and so look lost.
        By then the others have it too, so they are asked once more. One that has lost its flash or
        rebooted in between keeps its first answer.
        """
        flight = self._take_off(link)
        answers = {dump.mote: dump for dump in self._pull(flight, motes, link)}
        has_quorum = self._survey.is_quorum([dump.mote for dump in answers.values() if dump.current])
        if has_quorum and not decode(self._survey, (dump.file for dump in answers.values())).complete:
            for again in self._pull(flight, list(answers), link):
                if again.current:
                    answers[again.mote] = again
        return list(answers.values())

    def call_roll(
        self, answered: Collection[int], link: MeshLink, briefs: Collection[int] | None = None
    ) -> None:
        """The second half. With `briefs`, the drone falls once it has handed the new roster to those."""
        old, news = self.rosters.standing, self.rosters.news
        self.rosters.call_roll(self._survey, answered, link.now_s())
        if self.rosters.news == news:
            return
        context = self._context(link.now_s(), link)
        told = sorted(answered if briefs is None else set(answered).intersection(briefs))
        # The old roster closes as its members move on, and only then can the others be admitted.
        for motes in [mote for mote in told if mote in old], [mote for mote in told if mote not in old]:
            for _ in visit_all(link, motes, lambda mote: visit_mote(context, mote, VisitClient.synchronise)):
                pass

    def _take_off(self, link: MeshLink) -> FlightId:
        return FlightId(link.now_s(), self._rng.randbytes(NONCE_BYTES))

    def _context(self, at_s: float, link: MeshLink) -> VisitContext:
        start_s = window_start_s(self._survey, at_s)
        return VisitContext(self._survey, self.rosters, link.now_s, start_s, _TRIES, pace=self._pace)

    def _pull(self, flight: FlightId, motes: Sequence[int], link: MeshLink) -> Iterator[MoteDump]:
        context = self._context(flight.at_s, link)
        trusted = [mote for mote in motes if not self.rosters.is_shut_out(mote)]
        if self._survey.protocol == THIN:
            take = partial(take_pages, flight, context)
            for one in judged(
                context, visit_all(link, trusted, lambda mote: visit_mote(context, mote, take))
            ):
                yield MoteDump(one.mote, pack_page_answer(self._survey, one), one.current, one.horizon_s, 0)
            return
        work = partial(take_all, flight, IndexCache())
        for file in visit_all(link, trusted, lambda mote: visit_mote(context, mote, work)):
            yield MoteDump.of(file, pack_answer_file(self._survey, file))


def take_all(flight: FlightId, index_cache: IndexCache, client: VisitClient) -> Dialogue[AnswerFile]:
    """A visit that takes all that the mote has to give."""
    index = yield from index_cache.read_index(client)
    codewords = yield from _dump_codewords(client, index)
    readings = yield from client.fetch_readings((yield from client.fetch_short_ids(sealed_too=True)))
    yield from client.close()
    version = client.freshness.roster_version
    untold = (entry for entry in index if entry.sealed & ~entry.held or (entry.outcome and not entry.held))
    outcomes = tuple((*entry[:2], entry.sealed) for entry in untold)
    if max(version, len(codewords), len(readings), len(outcomes)) > _COUNT_MAX:
        raise VisitFailed
    answer = Answer(client.mote, version, codewords, readings, client.in_round_s, client.open_round, outcomes)
    return AnswerFile(flight, client.is_current, AnswerBody(pack_body(answer)), client.horizon_s)


def _dump_codewords(client: VisitClient, index: list[IndexEntry]) -> Dialogue[list[StoredCodeword]]:
    """A codeword that is not in the index came after the flight began, and is left out."""
    entries = {entry[:2]: entry for entry in index}
    codewords: list[StoredCodeword] = []
    first = DumpRequest(0, 0, 0)
    size = min(client.report.generation_size, GENERATION_SIZE_MAX + 1)
    for _ in range(PAGES_MAX):
        page = yield from client.fetch(first)
        for start_tick, nonce, number, row in visit.parse_dump(page):
            if entry := entries.get((start_tick, nonce)):
                codewords.append(StoredCodeword(entry.name_of(number), size, row, entry.state_of(number)))
        if len(page.raw) < PAGE_BYTES:
            return codewords
        first = DumpRequest(start_tick, nonce, number + 1)
    raise VisitFailed
