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
