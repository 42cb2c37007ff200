"""A visit that takes all that a mote with thin shares has, and the judgement of a flight of those."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from math import inf

from frostline.drone.coverage import date_of
from frostline.drone.runs import Coverage, MoteLog
from frostline.drone.visit_client import Dialogue, VisitClient, VisitContext, VisitFailed
from frostline.errors import Malformed
from frostline.formats import page_log, visit
from frostline.formats.answer import FlightId
from frostline.formats.page_answer import PageAnswer
from frostline.formats.visit import PAGE_BYTES, POSITION_BYTES
from frostline.mote.store.stream import LOSS


def read_stream(client: VisitClient, stream: int, flash_bytes: int) -> Dialogue[bytes]:
    """All its items, the end among them. Raises `Malformed` at nonsense."""
    items: list[bytes] = []
    start, last = 0, b""
    for _ in range(2 * flash_bytes // PAGE_BYTES):  # so that a captured mote cannot keep the drone for ever
        raw = (yield from client.fetch(visit.LogRequest(stream, start))).raw
        given = list(page_log.parse_items(raw[:-POSITION_BYTES]))
        if not given:
            raise Malformed("a stream has no end")
        if last and given[0][0] == last:
            del given[0]
        elif last:  # it was erased or damaged meanwhile
            given[0] = given[0][0], given[0][1] & ~page_log.BEFORE_BITS | LOSS
        items += [page_log.pack_item(*item) for item in given]
        if given and not given[-1][0]:
            return b"".join(items)
        start, last = int.from_bytes(raw[-POSITION_BYTES:]), given[-1][0] if given else last
    raise VisitFailed


def take_pages(flight: FlightId, context: VisitContext, client: VisitClient) -> Dialogue[PageAnswer]:
    """Its horizon is only by the rosters, until `judged`."""
    yield from client.synchronise()
    flash_bytes = context.survey.flash_bytes
    pages = yield from read_stream(client, page_log.PAGES, flash_bytes)
    readings = yield from read_stream(client, page_log.READINGS, flash_bytes)
    yield from client.close()
    horizon_s = inf if client.freshness.marks & visit.IS_TWIN else client.horizon_s
    version, visited_s = min(client.freshness.roster_version, 0xFFFF), date_of(context.now_s())
    return PageAnswer(flight, False, horizon_s, client.mote, version, visited_s, pages, readings)


def judged(context: VisitContext, answers: Iterable[PageAnswer]) -> Iterator[PageAnswer]:
    """A mote that has booted is judged by what the others hold, so this takes them all first."""
    survey = context.survey
    stripes: dict[int, list[PageAnswer]] = defaultdict(list)
    for answer in answers:
        stripes[survey.stripe_of(answer.mote)].append(answer)
    for stripe in stripes.values():
        logs = {answer.mote: MoteLog.of(answer.page_items, answer.visited_s) for answer in stripe}
        on_rosters_s = {answer.mote: answer.horizon_s for answer in stripe}
        now_s = max(answer.visited_s for answer in stripe)
        horizons_s = Coverage(logs, on_rosters_s, survey.stripe_quorum, now_s).horizons_s()
        for answer in stripe:
            horizon_s = horizons_s[answer.mote]
            yield replace(answer, horizon_s=horizon_s, current=horizon_s <= context.window_start_s)
