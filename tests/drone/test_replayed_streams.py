"""A mote that is replayed from its file answers for every stream that a real one has."""

from frostline.formats.page_log import COPIES, PAGES, READINGS
from frostline.sim.replayed_motes import AnswerView


def test_each_stream_of_an_empty_answer_is_empty() -> None:
    assert [list(AnswerView(0, b"", b"").entries(one, 0)) for one in (PAGES, READINGS, COPIES)] == [[]] * 3
