"""A mote that is replayed from its file answers for every stream that a real one has."""

from random import Random

from benchmarks.pages import Page
from frostline.drone.state import SurveyState
from frostline.formats.page_log import COPIES, PAGES, READINGS, copy_record, pack_item, share_record
from frostline.formats.survey import HOUR_S
from frostline.mote.visit import VisitServer
from frostline.sim.replayed_motes import AnswerView
from tests.support.drone import synthetic
from tests.support.drone.copies import SURVEY
from tests.support.drone.flights import fly, served_by


def test_each_stream_of_an_empty_answer_is_empty() -> None:
    assert [list(AnswerView(0, b"", b"").entries(one, 0)) for one in (PAGES, READINGS, COPIES)] == [[]] * 3


def test_a_flight_over_a_finished_run_decodes_what_only_copies_hold(tmp_path) -> None:
    page = Page(SURVEY, 2, Random(1))
    copies = (copy_record(mote, share_record(page.name, page.share(mote), 0)) for mote in range(3))
    view = AnswerView(0, b"".join(pack_item(one, 0) for one in copies) + synthetic.END, synthetic.END)
    servers = {4: VisitServer(SURVEY.key_of(4), view, Random(4))}
    basin = served_by(servers, SURVEY, SurveyState.at_deployment(SURVEY.deployed), 2 * HOUR_S)
    assert len(fly(basin, tmp_path, [4]).readings) == 2
