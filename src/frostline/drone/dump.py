"""The simplified flight that the testbed makes: it takes everything from every mote, and may then call the
roll.

The visits are those of any flight, but many go on at once, and nothing is decoded on the way. Each mote's
*answer* is saved as a file. Every file of a flight has the time at which the flight began, so any quorum of
them must decode all that was sealed by then.

A *batch* is a group of a page's readings that are coded together.
"""

import random
import zlib
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from frostline.drone.concurrent import MeshLink, visit_all
from frostline.drone.coverage import date_of
from frostline.drone.decode import decode
from frostline.drone.page_cover import coverages
from frostline.drone.runs import MoteLog
from frostline.drone.state import SurveyState
from frostline.drone.streams import joined, pack_items, read_listings, read_stream
from frostline.drone.verdicts import window_start_s
from frostline.drone.visit_client import (
    Dialogue,
    VisitClient,
    VisitContext,
    visit_mote,
)
from frostline.formats.answer import NONCE_BYTES, Answer, FlightId, pack_answer, parse_answer
from frostline.formats.page_log import COPIES, FLAGGED, PAGES, READINGS, is_copy
from frostline.formats.survey import Survey
from frostline.formats.visit import HAS_COPIES, ArchivedNotice, LogRequest

_TRIES = 1  # a testbed's link loses nothing


class MoteDump(NamedTuple):
    """One mote's answer, and the drone's judgement of it."""

    mote: int
    file: bytes
    current: bool
    horizon_s: float


def read_dump(survey: Survey, packed: bytes) -> tuple[MoteDump, int]:
    """Parse an answer file. Return its dump, and the version of its mote's roster."""
    one = parse_answer(survey, packed)
    return MoteDump(one.mote, packed, one.current, one.horizon_s), one.roster_version


class Drone:
    """The drone that the testbeds fly. If no `rosters` are given, it starts as at deployment."""

    def __init__(
        self, survey: Survey, rng: random.Random, rosters: SurveyState | None = None, pace: float = 1
    ) -> None:
        self.rosters = rosters or SurveyState.at_deployment(survey.deployed)
        self._survey = survey
        self._rng = rng
        self._pace = pace
        self._notices: dict[int, ArchivedNotice] = {}  # by mote that has given a pending reading

    def fly(
        self, motes: Sequence[int], link: MeshLink, roll_call: bool, briefs: Collection[int] | None = None
    ) -> Iterator[MoteDump]:
        """Visit the motes, and yield each answer.

        The caller must take them all, since the roll call follows.
        """
        answered = []
        for dump in self.pull(motes, link):
            answered.append(dump.mote)
            yield dump
        self.tell_archived(link)
        if roll_call:
            self.call_roll(answered, link, briefs)

    def pull(self, motes: Sequence[int], link: MeshLink) -> Iterator[MoteDump]:
        """Visit the motes and yield their answers, which is the first half of a flight."""
        return self._pull(self._take_off(link), motes, link)

    def pull_moving(self, motes: Sequence[int], link: MeshLink) -> list[MoteDump]:
        """Visit the motes as `pull` does, but in a mesh that keeps running during the flight.

        A batch that seals meanwhile may be in the last few answers only, and so look lost. In that case all
        motes are asked once more. A mote that has lost its flash or rebooted in between keeps its first
        answer.
        """
        flight = self._take_off(link)
        answers = {dump.mote: dump for dump in self._pull(flight, motes, link)}
        has_quorum = self._survey.is_quorum([dump.mote for dump in answers.values() if dump.current])
        if has_quorum and not decode(self._survey, (dump.file for dump in answers.values())).complete:
            for again in self._pull(flight, list(answers), link):
                if again.current:
                    answers[again.mote] = again
                self._notices.pop(again.mote, None)  # it may be of the answer that is not kept
        return list(answers.values())

    def tell_archived(self, link: MeshLink) -> None:
        """Tell the motes that their pending readings are archived.

        Call this only once the answers are stored, since a full mote may then erase those readings.
        """
        context, notices, self._notices = self._context(link.now_s(), link), self._notices, {}

        def tell(client: VisitClient) -> Dialogue[object]:
            return client.fetch(notices[client.mote])

        for _ in visit_all(link, sorted(notices), lambda mote: visit_mote(context, mote, tell)):
            pass

    def call_roll(
        self, answered: Collection[int], link: MeshLink, briefs: Collection[int] | None = None
    ) -> None:
        """Call the roll, and hand out the new roster.

        With `briefs`, only those motes are handed it, as if the drone then crashed.
        """
        news = self.rosters.news
        self.rosters.call_roll(self._survey, answered, link.now_s())
        if self.rosters.news == news:
            return
        context = self._context(link.now_s(), link)
        told = sorted(answered if briefs is None else set(answered).intersection(briefs))
        for _ in visit_all(link, told, lambda mote: visit_mote(context, mote, VisitClient.synchronise)):
            pass

    def _take_off(self, link: MeshLink) -> FlightId:
        return FlightId(link.now_s(), self._rng.randbytes(NONCE_BYTES))

    def _context(self, at_s: float, link: MeshLink) -> VisitContext:
        start_s = window_start_s(self._survey, at_s)
        return VisitContext(self._survey, self.rosters, link.now_s, start_s, _TRIES, pace=self._pace)

    def _pull(self, flight: FlightId, motes: Sequence[int], link: MeshLink) -> Iterator[MoteDump]:
        context = self._context(flight.at_s, link)
        trusted = [mote for mote in motes if not self.rosters.is_shut_out(mote)]
        take = partial(take_all, flight, context, notices=self._notices)
        for one in judged(context, visit_all(link, trusted, lambda mote: visit_mote(context, mote, take))):
            yield MoteDump(one.mote, pack_answer(self._survey, one), one.current, one.horizon_s)


def take_all(
    flight: FlightId,
    context: VisitContext,
    client: VisitClient,
    notices: dict[int, ArchivedNotice] | None = None,
) -> Dialogue[Answer]:
    """Run a visit that takes all that the mote has, and return its answer. Pass that to `judged` afterwards.

    If the mote gives pending readings, `notices` gets the message that tells it that they are archived. That
    may be sent only once the answer is stored.
    """
    yield from client.synchronise()
    flash_bytes = context.survey.flash_bytes
    pages = yield from read_stream(client, LogRequest(PAGES, 0), flash_bytes)
    if client.freshness.marks & HAS_COPIES:  # a file has them before the pages, where they break no run
        copies = yield from read_stream(client, LogRequest(COPIES, 0), flash_bytes)
        pages = [(record, 0) for record, _ in copies if is_copy(record)] + pages
    listings, end = yield from read_listings(client, LogRequest(READINGS, 0), flash_bytes)
    readings = joined(listings)
    if notices is not None and any(cut and not marks & FLAGGED for cut, marks in readings):
        notices[client.mote] = ArchivedNotice(end, 0, zlib.crc32(b"".join(cut for cut, _ in readings)))
    told = client.mote, min(client.freshness.roster_version, 0xFFFF), date_of(context.now_s())
    horizon_s = client.horizon_s
    return Answer(flight, False, horizon_s, *told, pack_items(pages), pack_items(readings), horizon_s)


def judged(context: VisitContext, answers: Iterable[Answer]) -> Iterator[Answer]:
    """Yield the answers, each marked with whether its mote is `current`, and since when it has lost nothing.

    A mote that has booted is judged by what the others hold, so all answers are taken first.
    """
    by_mote = {answer.mote: answer for answer in answers}
    logs = {
        mote: MoteLog.of(
            answer.page_items, answer.visited_s, is_retired=mote in context.rosters.members.retired
        )
        for mote, answer in by_mote.items()
    }
    on_rosters_s = {mote: answer.on_rosters_s for mote, answer in by_mote.items()}
    now_s = max((answer.visited_s for answer in by_mote.values()), default=0)
    for stripe in coverages(context.survey, logs, on_rosters_s, now_s):
        for mote, held_s in stripe.horizons_s().items():
            horizon_s = max(held_s, context.rosters.vouches_from_s(mote))
            yield replace(by_mote[mote], horizon_s=horizon_s, current=horizon_s <= context.window_start_s)
