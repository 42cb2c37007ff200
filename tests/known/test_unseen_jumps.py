"""Wrong clocks that leave too little sign in what comes home."""

from tests.support.known import known_bug, promised
from tests.support.statements import Field


@known_bug("K3")
def test_readings_that_died_with_such_a_mote_are_named_at_their_true_time(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    field.log(1, 2)
    field.jump(3, 2)
    field.log(3, 2)
    field.apart = {2}
    field.log(1, 2)
    field.kill(2)
    field.log(4)
    field.fly("--trust-clock")
    field.hold(unseen={2})
    with promised():
        field.hold()


@known_bug("A40")
def test_a_slow_clock_that_shows_an_earlier_flights_time_is_found_out(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    field.log(1)
    field.fly("--trust-clock")
    field.log(3)
    for _ in range(2):
        field.fly("--trust-clock", lead_hours=-2.995)
        field.log(1)
    named = field.facts("--trust-clock")["clock"]["misdated_flights"]
    assert 2 in named
    with promised():
        assert 1 in named
