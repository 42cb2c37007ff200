"""A verdict that is three hours clear must last until a reading of its hour is known to be missing."""

import pytest

from frostline.drone.archive import open_archive
from frostline.formats import page_log
from frostline.formats.batch import BatchName
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import TICK_S
from tests.support.drone.page_flight import CAMP, as_of, fly_at, ids, play
from tests.support.drone.teams import Teams
from tests.support.mote_host import MoteHost
from tests.support.statements import Field, killed_after_reports

pytestmark = pytest.mark.slow


def test_a_backlog_takes_no_verdict_back_once_every_source_has_given_its_hour(tmp_path):
    run = play(tmp_path, 1.5, CAMP, k=40, fault=[{"at": 1.4, "until": 6, "kind": "partition", "motes": [63]}])
    run.runner.offer(63, bytes(64))
    fly_at(run, 5.4, tmp_path, range(40, 63))  # the next stops at its quorum
    fly_at(run, 5.5, tmp_path, range(63))
    assert 1 in as_of(tmp_path)
    flown = fly_at(run, 8, tmp_path, range(60, 64))
    of_the_hour = [one for one in run.ledger if one.offer.at_s // HOUR_S == 1]
    assert all(one.sealed_at_s and one.reading in ids(flown) for one in of_the_hour)
    assert 1 in as_of(tmp_path)


@pytest.mark.parametrize("met", [16, 13])
def test_an_owners_slow_clock_takes_back_no_old_verdict(tmp_path, monkeypatch, met):
    teams, wrong = Teams(tmp_path, monkeypatch, 16, 11), range(9, 16)
    teams.log(9, range(4))
    teams.fly("a", over=range(met))
    lasting = teams.lasting("a")
    teams.desk.kill(*wrong)
    teams.desk.start(*wrong, lead_hours=-8)
    for _ in range(6):
        teams.log(0.8, range(4))
    teams.fly("a", over=[7, 8])
    assert lasting >= {2, 3, 4} and teams.lasting("a") >= lasting
    assert teams.told("a")["judged"][12].verdict == "undecodable"
    teams.fly("a")
    late = (one for one in teams.told("a")["readings"] if one.at_s > 10 * HOUR_S and one.batch)
    assert any(int(one.batch.split("-")[0]) * TICK_S < 5 * HOUR_S for one in late)


def test_a_page_that_only_its_owner_stored_leaves_no_hour_undecodable(tmp_path, monkeypatch):
    def holders():
        entries = (
            (mote, one) for mote, host in desk.hosts.items() for one in host.mote.state.store.pages.entries()
        )
        return {
            mote
            for mote, one in entries
            if one.record and one.record[0] & page_log.KIND_BITS == page_log.SHARE
        }

    def call_until_one_has_a_share(host, *given):
        call(host, *given)
        if holders():
            raise InterruptedError

    teams = Teams(tmp_path, monkeypatch, 10, 7)
    desk, call = teams.desk, MoteHost.call
    teams.log(0)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(MoteHost, "call", call_until_one_has_a_share)
        desk.wait(3 * HOUR_S)
    desk.kill(*range(10))
    desk.start(*range(10))
    for _ in range(4):
        teams.log(1, [0])
        teams.fly("a")
    said = teams.told("a")
    assert len(said["readings"]) == 14 and said["judged"][1].verdict == "unconfirmed"
    assert "undecodable" not in {one.verdict for one in said["judged"]}


@pytest.mark.long
def test_a_backlog_that_has_all_come_home_takes_no_verdict_back(tmp_path):
    run = play(tmp_path, 1.5, CAMP, k=40, fault=[{"at": 1.4, "until": 6, "kind": "partition", "motes": [63]}])
    run.runner.offer(63, bytes(64))
    fly_at(run, 5.5, tmp_path, range(63))
    assert 1 in as_of(tmp_path)
    flown = fly_at(run, 8, tmp_path, range(60, 64))
    of_the_hour = [one for one in run.ledger if one.offer.at_s // HOUR_S == 1]
    assert all(one.sealed_at_s and one.reading in ids(flown) for one in of_the_hour)
    assert 1 in as_of(tmp_path)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_lost_page_of_a_fast_owner_marks_its_own_hours_and_no_later_ones(tmp_path, monkeypatch, is_killed):
    field = Field(tmp_path, monkeypatch, ("--motes", 16, "-k", 16, "--quorum", 11, "--holders", 3))
    field.log(2, 0)
    field.fly("--trust-clock")
    field.restart(*range(9, 16), jump_hours=8)
    field.log(5, *range(4))
    with killed_after_reports([7, 8] if is_killed else [0]):
        field.fly("--trust-clock", route=[7, 8])
    field.restart(*field.all, wipes=True)
    field.fly("--trust-clock", "--roll-call")
    field.log(10, 0)
    field.fly()
    with open_archive(field.path) as archive:
        names = [BatchName.unpack(name) for (name,) in archive.tables.run("SELECT name FROM missing")]
    assert any(name.hours().start > 9 for name in names)
    assert set(range(9, 18)) <= field.hold().keys()
