"""A mote's flash through several windows of real pages."""

from random import Random

from frostline.formats.limits import HOUR_S
from frostline.formats.page_log import share_record
from frostline.formats.share import pack_shares
from frostline.formats.survey import Survey
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.mote.store.store import NoRoom
from frostline.mote.thin_bound import PART_BYTES_MAX, choose_with_slack
from tests.support.store.desk import Desk


def real_pages_missed(window_hours, load, flies_every, motes=3_000, k=800):
    """By a mote of the full survey, whose shares have the sizes that rounds give them in fair weather."""
    config = Survey("full", motes, k, DEFAULT_PROTOCOL, bytes(32), window_hours).config_of(0)
    shape, desk, rng = shape_of(config), Desk(), Random(1)
    coding = choose_with_slack(config.deployed, 0, shape, config.quorum, PART_BYTES_MAX).coding
    desk.room, missed, flown_s, owed = room_of(config), 0, 1, 0
    store = desk.boot()
    for now_s in range(0, 4 * window_hours * HOUR_S, PERIOD_MAX_S):
        if now_s > flown_s:
            store.hear_of_visit(flown_s, now_s, now_s)
            flown_s += flies_every * HOUR_S
        readings, owed = divmod(owed + rng.uniform(0.9, 1.1) * load * k * PERIOD_MAX_S / HOUR_S, 1)
        counts = [min(int(readings) - at, shape.readings) for at in range(0, int(readings), shape.readings)]
        widths = [
            coding.width_of(-(-shape.symbol_bytes * (one + 1) // (shape.readings + 1))) for one in counts
        ]
        try:
            for share in pack_shares(
                coding, 1, 0, [bytes(coding.sums * one) for one in widths], SHARE_BYTES_MAX
            ):
                store.add_to_pages(share_record(bytes(7), share, 0), now_s)
        except NoRoom:
            missed += 1
        store.note_fresh(int(readings), now_s)
    return missed
