from typing import get_args

from frostline.formats import visit
from tests.fuzz.visits import run


def test_hostile_requests_and_replies_do_no_harm():
    reached = run(seed=1, cases=10_000)
    assert reached.keys() >= {kind.__name__ for kind in get_args(visit.Request)}
    assert reached.keys() >= {f"false {kind.__name__}" for kind in get_args(visit.Reply)}
    assert reached["sure despite a liar"]
