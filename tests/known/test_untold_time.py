"""A restart of all must cost only the hours up to the next flight, whether or not that tells the time."""

from tests.support.known import known_bug, promised
from tests.support.statements import Field


@known_bug("A14")
def test_a_flight_that_sets_few_clocks_still_ends_a_restarts_gap(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 6, "-k", 6, "--quorum", 4, "--holders", 3))
    field.fly("--trust-clock")
    field.log(1, 0)
    field.log(1)
    field.restart(*field.all)
    assert field.facts(route=field.all)["clock"]["not_set"] == [0, 1, 2]
    field.log(3, 0)
    field.fly()
    hours = field.hold()
    with promised():
        assert 3 in hours
