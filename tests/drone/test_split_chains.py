"""Each side of a split mesh has pages of its own, and a flight's chain can follow only one."""

from frostline.drone.page_cover import coverages
from frostline.drone.runs import Frontier, MoteLog, Run
from tests.support.drone.archive import SURVEY

OLD, NEAR, FAR = ([f"{name}{number}".encode() for number in range(6)] for name in ("old", "near", "far"))


def log_of(pages: list[bytes], since_s: float) -> MoteLog:
    return MoteLog([Run(since_s, pages)], [pages])


def test_a_quorum_joins_its_frontier_beside_more_motes_that_came_late_to_the_roster():
    near, far = range(SURVEY.quorum), range(SURVEY.quorum, 3 * SURVEY.quorum)
    logs = dict.fromkeys(near, log_of(NEAR, 600)) | dict.fromkeys(far, log_of(OLD + FAR, 0))
    on_rosters_s = dict.fromkeys(near, 0) | dict.fromkeys(far, 600)
    (coverage,) = coverages(SURVEY, logs, on_rosters_s, 900, [Frontier(NEAR[0], 0), Frontier(FAR[2], 600)])
    assert coverage.horizon_s == 0
