"""What copies of shares add to a decode."""

from random import Random

from benchmarks.pages import Page, answer_file
from frostline.drone.decode import decode
from frostline.formats import page_log
from frostline.formats.answer import Answer, FlightId, pack_answer
from frostline.formats.survey import HOUR_S, Survey

SURVEY = Survey("bench", 6, 2, "guided", bytes(32))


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
