"""A visit that takes all that a mote with thin shares has, and the judgement of a flight of those."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from frostline.drone.coverage import date_of
from frostline.drone.page_cover import coverages
from frostline.drone.page_index import pack_items, read_stream
from frostline.drone.runs import MoteLog
from frostline.drone.visit_client import Dialogue, VisitClient, VisitContext
from frostline.formats.answer import FlightId
from frostline.formats.page_answer import PageAnswer
from frostline.formats.page_log import PAGES, READINGS
from frostline.formats.visit import LogRequest


def take_pages(flight: FlightId, context: VisitContext, client: VisitClient) -> Dialogue[PageAnswer]:
    """It is yet to be `judged`."""
    yield from client.synchronise()
    flash_bytes = context.survey.flash_bytes
    pages = yield from read_stream(client, LogRequest(PAGES, 0), flash_bytes)
    readings = yield from read_stream(client, LogRequest(READINGS, 0), flash_bytes)
    yield from client.close()
    told = client.mote, min(client.freshness.roster_version, 0xFFFF), date_of(context.now_s())
    horizon_s = client.horizon_s
    return PageAnswer(flight, False, horizon_s, *told, pack_items(pages), pack_items(readings), horizon_s)


def judged(context: VisitContext, answers: Iterable[PageAnswer]) -> Iterator[PageAnswer]:
    """A mote that has booted is judged by what the others hold, so this takes them all first."""
    by_mote = {answer.mote: answer for answer in answers}
    logs = {mote: MoteLog.of(answer.page_items, answer.visited_s) for mote, answer in by_mote.items()}
    on_rosters_s = {mote: answer.on_rosters_s for mote, answer in by_mote.items()}
    now_s = max((answer.visited_s for answer in by_mote.values()), default=0)
    for stripe in coverages(context.survey, logs, on_rosters_s, now_s):
        for mote, horizon_s in stripe.horizons_s().items():
            yield replace(by_mote[mote], horizon_s=horizon_s, current=horizon_s <= context.window_start_s)
