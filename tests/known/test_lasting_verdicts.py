"""A verdict that is three hours clear must last until a reading of its hour is known to be missing."""

from frostline.formats.limits import HOUR_S
from tests.drone.test_page_flight import CAMP, as_of, fly_at, ids, play
from tests.support.known import known_bug, promised


@known_bug("A32")
def test_a_backlog_that_has_all_come_home_takes_no_verdict_back(tmp_path):
    run = play(tmp_path, 1.5, CAMP, k=40, fault=[{"at": 1.4, "until": 6, "kind": "partition", "motes": [63]}])
    run.runner.offer(63, bytes(64))
    fly_at(run, 5.5, tmp_path, range(63))
    assert 1 in as_of(tmp_path)
    flown = fly_at(run, 8, tmp_path, range(60, 64))
    of_the_hour = [one for one in run.ledger if one.offer.at_s // HOUR_S == 1]
    assert all(one.sealed_at_s and one.reading in ids(flown) for one in of_the_hour)
    with promised():
        assert 1 in as_of(tmp_path)
