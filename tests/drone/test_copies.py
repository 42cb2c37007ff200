"""What copies of shares add to a decode."""

from random import Random

import pytest

from benchmarks.pages import Page, answer_file
from frostline.drone.decode import decode
from frostline.formats import page_log
from frostline.formats.answer import Answer, FlightId, pack_answer
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.drone.copies import SURVEY
from tests.support.seasons_on_a_desk import started
from tests.support.stored import address_of


def test_a_mote_that_has_only_the_first_batch_of_a_page_hides_none_that_copies_have() -> None:
    page = Page(SURVEY, 2, Random(1))
    copies = (
        page_log.copy_record(mote, page_log.share_record(page.name, page.share(mote), 0)) for mote in range(3)
    )
    items = b"".join(page_log.pack_item(copy, 0) for copy in copies)
    refilled = pack_answer(
        SURVEY, Answer(FlightId(2 * HOUR_S, bytes(16)), True, 0.0, 4, 0, 2 * HOUR_S, items, b"")
    )
    damaged = answer_file(SURVEY, 5, [(page.name, page.share(5, page.parts(5)[:1]))], 2)
    found = [len(decode(SURVEY, files).readings) for files in ([damaged], [refilled], [damaged, refilled])]
    assert found == [1, 2, 2]


def lose_the_end_of_the_last_share(host):
    pages = host.mote.state.store.pages
    records = [one for one in pages.entries() if one.record]
    *_, last = (one for one in records if one.record[0] & page_log.KIND_BITS == page_log.SHARE)
    assert not last.record[0] & page_log.OPENS_SHARE
    host.flash.program(address_of(pages, last.position) + 20, bytes(20))


@pytest.mark.slow
def test_nor_from_a_later_flight(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    readings = {desk.awake()[0].offer() for _ in range(6)}
    desk.wait(HOUR_S)
    desk.kill(5)
    desk.wipe(5)
    desk.start(5)
    desk.wait(HOUR_S)
    desk.kill(0, 1)
    desk.apart = {2, 3, 4}
    for mote in desk.apart:
        lose_the_end_of_the_last_share(desk.hosts[mote])
    desk.fly("--trust-clock", route=[2, 3, 4])
    assert 0 < len(desk.export()[0] & readings) < len(readings)
    desk.fly("--trust-clock", route=[5])
    assert desk.export()[0] >= readings
