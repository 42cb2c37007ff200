"""Motes whose reports are slow get into a page, and nothing but slow answers makes a mote slow."""

import pytest

from frostline.formats import hops
from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Report
from frostline.mote.events import RoundDecided
from frostline.record.mote_events import read_mote_events
from tests.support.mote.page_links import Seven
from tests.support.scripted_round import joined
from tests.support.small_mesh import play_mesh
from tests.support.stages import branch_of

pytestmark = pytest.mark.slow


def test_motes_that_come_back_and_report_after_each_closing_are_waited_for():
    def passes(sender, _receiver, frame):
        branch = branch_of(mesh.hosts[sender].mote)
        if not (branch and frame[0] == hops.FIRST_KIND + hops.KINDS.index(Report)):
            return True
        slow_s = 35 if branch.terms else 20 * (sender == 6)  # so its report comes before the others' votes
        return branch._mote.now_s() >= branch.joined_s + slow_s

    mesh = Seven()
    mesh.hosts[6].mote.rounds._timetable.candidacy = lambda _: []
    mesh.wait(HOUR_S)
    mesh.passes = lambda *link: 6 not in link
    mesh.wait(2 * HOUR_S)
    mesh.passes = passes
    reading = mesh.hosts[6].offer()
    for _ in range(9):
        mesh.hosts[0].offer()
        mesh.wait(10 * 60)
    assert reading in mesh.sealed()


def test_echoes_of_answers_leave_no_mote_slow_to_repeat_itself(tmp_path):
    echo = {"at": 0.1, "kind": "echo", "until": 3, "chance": 0.3, "delay": 0.5}
    cores = play_mesh(tmp_path, hours=3.6, fault=[echo]).mesh.cores.values()
    assert max(core.rounds._courier.patience_ms for core in cores) < 2_000


def test_the_first_turn_that_can_seal_after_a_partition_takes_the_readings_that_were_stored(tmp_path):
    cut = {"at": 1.5, "kind": "partition", "until": 3, "motes": list(range(6))}
    run = play_mesh(tmp_path, motes=12, k=12, quorum=6, holders=4, neighbours=11, hours=5, fault=[cut])
    decided = [(hour, one) for hour, _, one in read_mote_events(tmp_path) if isinstance(one, RoundDecided)]
    first = min(hour for hour, one in decided if hour > 3 and one.outcome == "SEALED")
    stored = [one for one in run.ledger if 1.5 < one.offer.at_s / HOUR_S < 2.5]
    assert stored and max(one.sealed_at_s for one in stored) < first * HOUR_S + 120


def test_strangers_that_were_called_in_vain_are_not_all_kept():
    host = joined()
    flood = branch_of(host.mote).flood
    for stranger in range(100, 200):
        flood.call(stranger)
        flood._calls[stranger]._end(False)
    assert len(flood._failed) <= host.mote.radio.neighbours.capacity
