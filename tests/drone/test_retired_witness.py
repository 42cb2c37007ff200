"""A retired mote may be in a thief's hands, so its word dates no page."""

import pytest

from tests.support.drone.flights import fly, real
from tests.support.drone.page_flight import ids, play, sealed

STOLEN = 14


@pytest.mark.slow
@pytest.mark.parametrize("lies", [False, True])
def test_a_visit_that_a_retired_mote_makes_up_hides_no_rollback(tmp_path, lies):
    rollback = {"at": 3, "kind": "rollback", "to": 0.1, "until": 3.1}
    run = play(tmp_path, 6, fault=[rollback])
    if lies:
        state = run.mesh.cores[STOLEN].state
        state.pages.note_visit(0, state.now_s)
    run.drone.rosters.members.retired.add(STOLEN)
    flown = fly(real(run), tmp_path, reversed(range(15)))
    assert sealed(run) - ids(flown) and flown.outcome.verdicts[1] == "unconfirmed"
