"""Motes whose clocks gain in steps too small to be taken for a sleep, so that each turn seems overdue."""

from math import inf

import pytest

from frostline.formats.limits import HOUR_S
from frostline.mote.events import RoundStarted
from tests.support.small_mesh import breaches, small_mesh

pytestmark = pytest.mark.longest

FAST = [9, 27, 40]


def creeping(until):
    """Eleven times the true pace, from hour 1."""
    steps = range(round((until - 1) / 0.005))
    return [
        {"at": round(1 + step * 0.005, 3), "kind": "skew", "motes": FAST, "hours": 0.05} for step in steps
    ]


def test_fast_clocks_start_few_turns_and_delay_no_other_motes_seals(tmp_path):
    simulator = small_mesh(tmp_path, hours=4, fault=creeping(4))
    simulator.run()
    owed = [one for one in simulator.ledger if one.offer.mote not in FAST and one.offer.at_s < 2.5 * HOUR_S]
    assert sum(simulator.mesh.cores[mote].telemetry.count(RoundStarted) for mote in FAST) <= 2 * len(FAST)
    assert max((one.sealed_at_s or inf) - one.offer.at_s for one in owed) <= 1.5 * HOUR_S
    assert not breaches(tmp_path)


def test_a_mote_may_lead_again_once_its_clock_keeps_time(tmp_path):
    simulator = small_mesh(tmp_path, hours=3.5, fault=creeping(2))

    def candidates():
        timetables = [simulator.mesh.cores[mote].rounds._timetable for mote in FAST]
        return sum(bool(one.candidacy(one.forecast)) for one in timetables)

    simulator.run_until(2)
    assert candidates() == 0
    simulator.run_until(3.4)
    assert candidates() == len(FAST)


def test_nor_do_they_if_they_jump_before_most_reports_have_come(tmp_path):
    """In a long file they close each page with a few motes, and so no majority says that it was sudden."""
    ids = range(64)
    (tmp_path / "motes.csv").write_text("id,x,y\n" + "".join(f"{n},{50 * n},0\n" for n in ids))
    links = [f"{a},{b},0.8\n" for a in ids for b in ids if abs(a - b) == 1]
    (tmp_path / "links.csv").write_text("src,dst,delivery\n" + "".join(links))
    files = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv")},
    }
    simulator = small_mesh(tmp_path / "run", hours=4, fault=creeping(4), **files)
    simulator.run()
    owed = [one for one in simulator.ledger if one.offer.mote not in FAST and one.offer.at_s < 2.5 * HOUR_S]
    assert max((one.sealed_at_s or inf) - one.offer.at_s for one in owed) <= 1.5 * HOUR_S
    assert sum(simulator.mesh.cores[mote].telemetry.count(RoundStarted) for mote in FAST) <= 3 * len(FAST)
