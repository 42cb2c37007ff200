"""An abridged index of a mote's own readings is the whole one, in fewer bytes."""

from random import Random

import pytest

from frostline.drone.state import SurveyState
from frostline.drone.streams import KnownReadings, read_listings
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats.numbers import number_in
from frostline.formats.page_log import HEADS, READINGS
from frostline.formats.reading import salt_of
from frostline.formats.visit import LogRequest
from frostline.mote.state import OwnReading
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY


def index_of(host, known=None):
    """Its listings and their end, and the frames that they took."""
    frames = []

    def ask(frame):
        frames.extend(replies := host.ask(frame))
        return replies

    def work(client):
        return read_listings(client, LogRequest(READINGS, 0, HEADS), SURVEY.flash_bytes, known)

    context = VisitContext(SURVEY, SurveyState.at_deployment(SURVEY.deployed), lambda: host.clock_s, 0, 1)
    return run_dialogue(visit_mote(context, 0, work), ask), len(frames)


@pytest.mark.parametrize(
    ("pending", "wrong"), [(0, 0), (0.05, 0), (0, 1)], ids=["sealed", "some pending", "wrong"]
)
def test_it_lists_the_same_entries_whatever_the_drone_knows(pending, wrong):
    host, rng = MoteHost(), Random(1)
    first = number_in(salt_of(host.offer(b"\1".ljust(64, b"\0"))))
    for _ in range(599):
        host.offer(b"\1".ljust(64, b"\0"))
    entries = [one for one in host.mote.state.store.readings.pending() if rng.random() >= pending]
    host.mote.source.seal([OwnReading(0, one.position) for one in entries])
    whole, frames = index_of(host)
    earlier, later = (listing.heads for listing in whole[0])
    heads = [head for head, _ in earlier + later[1:]][10:590]
    heads[300] = bytes(6) if wrong else heads[300]
    abridged, fewer = index_of(host, KnownReadings(first + 10, heads))
    assert abridged == whole and (fewer > frames * 0.8 if wrong else fewer < frames / 4)
