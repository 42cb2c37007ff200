"""In a storm the office waits for two decided rounds before it names a silent region."""

from frostline.formats import uplink
from frostline.formats.survey import Survey
from frostline.office.core import Office
from frostline.office.presence import State
from tests.support.known import known_bug, promised
from tests.support.uploads import news, upload

SURVEY = Survey("ridge", 60, 20, "pages", b"k" * 32)
FALLEN = range(48, 60)
FELL_AT_MINUTE = 55
# The minute at which each round began, and that at which it was decided. The last two are a storm's.
ROUNDS = (0, 3), (27, 30), (54, 57), (74, 94), (94, 120)


@known_bug("S61")
def test_a_region_is_named_within_an_hour_although_the_rounds_are_slow():
    office, named_at = Office(SURVEY), {}
    for minute in range(130):
        outcomes = [office.tick(60 * minute)]
        for began, decided in ROUNDS:
            if minute in (began + 2, decided):
                has_fallen, state = (
                    began > FELL_AT_MINUTE,
                    (uplink.UNDECIDED, uplink.SEALED)[minute == decided],
                )
                heard = range(FALLEN.start if has_fallen else SURVEY.motes)
                item = news(60 * began, heard, 60 * (minute - began), state, is_stormy=int(has_fallen))
                outcomes.append(office.take(0, upload(0, item), 60 * minute))
        changes = [change for outcome in outcomes for change in outcome.changes]
        named_at |= {mote: minute for _, mote, state in changes if state == State.silent.name}
    assert sorted(named_at) == list(FALLEN)
    with promised():
        assert max(named_at.values()) <= FELL_AT_MINUTE + 60


@known_bug("O8")
def test_living_motes_that_a_storm_keeps_out_of_two_rounds_are_not_called_silent():
    office, silent = Office(SURVEY), set()
    for minute in range(200):
        outcomes = [office.tick(60 * minute)]
        if minute % 27 == 0:
            is_stormy = minute in (81, 108)
            heard = range(FALLEN.start if is_stormy else SURVEY.motes)
            item = news(60 * minute, heard, 0, uplink.SEALED, is_stormy=int(is_stormy))
            outcomes.append(office.take(0, upload(0, item), 60 * minute))
        silent |= {mote for one in outcomes for _, mote, state in one.changes if state == State.silent.name}
    assert set(office.memory.states) == {State.heard}
    with promised():
        assert not silent
