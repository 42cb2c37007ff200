"""What a wipe or a death leaves unknown is said on the page, and what has since become known is not."""

import pytest

from tests.support.desk import Desk
from tests.support.sites.camp import Camp, at
from tests.support.watch.watching import PROBE, Watched

pytestmark = pytest.mark.slow


def offer(desk: Desk, mote: int, count: int) -> list[str]:
    return [desk.awake()[mote].offer(PROBE.pack([row] * 3, at(row))) for row in range(count)]


def test_motes_that_were_wiped_with_their_readings_are_at_risk(desk):
    for mote in 1, 2:
        offer(desk, mote, 12)
    desk.kill(1, 2)
    desk.wipe(1, 2)
    desk.start(1, 2)
    desk.until(4)
    for _ in range(2):
        desk.fly()
        page = Watched(desk.folder / "drone")
        assert "found motes 1" in (said := page.words("header")) and "2 with another flash" in said
        assert "another_flash" in page.metric("at_risk", "risk")
    assert "Another flash" in page.words("mote", mote=1) and "Silent" not in page.words("mote", mote=0)


def test_a_dead_motes_readings_that_have_sealed_are_not_pending(desk):
    readings = offer(desk, 1, 5)
    desk.fly()
    assert sum(Watched(desk.folder / "drone").metric("pending_readings", "cause").values()) == 5
    desk.until(6)
    assert (readings[-1], "sealed") in desk.hosts[1].notices
    desk.kill(1)
    desk.fly("--retire", 1, "--roll-call")
    assert sum(Watched(desk.folder / "drone").metric("pending_readings", "cause").values()) == 0


def test_a_motes_page_counts_every_time_that_is_in_doubt(desk):
    desk.kill(1)
    desk.wipe(1)
    desk.start(1)
    offer(desk, 1, 12)
    desk.until(6)
    desk.fly(route=[0, 2, 3, 4, 5])
    said = Watched(desk.folder / "drone").words("mote", mote=1)
    assert "may have been wrong, so the time of 12 readings is in doubt" in said


@pytest.mark.parametrize("has_recovered", [False, True])
def test_error_codes_are_a_risk_without_a_site_file(tmp_path, monkeypatch, has_recovered):
    camp = Camp(tmp_path, monkeypatch, PROBE.depths_m)
    for camp.hour, value in enumerate([1, -127, 1 if has_recovered else -127], 1):
        camp.take(0, PROBE.pack([value] * 3, at(camp.hour)))
    camp.fly(4)
    assert ("error_codes" in Watched(camp.folder).metric("at_risk", "risk")) != has_recovered
