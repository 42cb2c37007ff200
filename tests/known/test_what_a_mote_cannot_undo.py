"""Something that the contract has no exception for."""

from tests.support.bench import SIX
from tests.support.known import known_bug, promised
from tests.support.statements import Field


@known_bug("M4")
def test_a_twin_is_current_a_window_after_the_other_has_gone(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, [*SIX, "--window-hours", 4])
    field.hosts[0].mote.state.disown()
    for _ in range(3):
        field.fly("--trust-clock")
        field.log(3, 1)
    motes = field.facts()["motes"]
    assert motes["current"] >= 5
    with promised():
        assert not motes["behind"]
