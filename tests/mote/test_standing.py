"""How far back a mote may lack what was sealed, and what puts that right."""

import pytest

from frostline.drone.state import SurveyState
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.formats.waves import Report
from frostline.mote.roster import digest_of, parts_of
from frostline.sim.flash import MemoryFlash
from tests.support.mote.standing import WITHOUT_ANOTHER
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import answer_for, has_voted, joined, marks_of, report_of, serve, told
from tests.support.small_mesh import MOTES, SURVEY, FailingFlash
from tests.support.stored import horizon_among_sound_s, rot, vote_in

RIVAL = Roster.of(1, range(MOTES - 2), MOTES)  # as a backup of the drone's record might make it


def mark_of(roster: Roster) -> bytes:
    return digest_of(parts_of(roster))


def test_blank_flash_is_a_wiped_mote_whatever_its_clock_says() -> None:
    assert not MoteHost(MemoryFlash(), clock_s=0).visit(1).current


def test_a_rollback_to_the_first_instant_is_no_deployment() -> None:
    assert not MoteHost(MemoryFlash(MoteHost().flash.snapshot()), clock_s=0).visit(1).current


@pytest.mark.slow
@pytest.mark.parametrize("is_visited", [False, True])
@pytest.mark.parametrize("rounds_kept", [None, 0, 1], ids=["wiped", "to its birth", "rolled back"])
def test_lost_rounds_keep_a_mote_behind_through_reboots_until_they_leave_the_window(
    rounds_kept: int | None, is_visited: bool
) -> None:
    """The window runs from the first visit after the loss."""
    host, snapshots = MoteHost(), {None: MemoryFlash().snapshot()}
    for nonce in 1, 2:
        snapshots[nonce - 1] = host.flash.snapshot()
        vote_in(host, nonce)
    host = MoteHost(MemoryFlash(snapshots[rounds_kept]), 1.5 * HOUR_S)
    vote_in(host, 3)
    host = host.reboot()
    vote_in(host, 4)
    if is_visited:
        assert not host.visit().current
    host.wait_until(1.9 * HOUR_S + WINDOW_S)
    assert not host.visit().current
    host.wait_until(2.1 * HOUR_S + WINDOW_S)
    assert host.visit().current == is_visited
    host.wait_until(2.1 * HOUR_S + 2 * WINDOW_S)
    assert host.visit().current


@pytest.mark.parametrize("named", [None, RIVAL, WITHOUT_ANOTHER], ids=["older", "another", "its own"])
def test_a_mote_counts_only_in_a_round_of_its_own_roster(host: MoteHost, named) -> None:
    host.mote.roster.commit(WITHOUT_ANOTHER)
    serve(joined(host, roster_version=1, roster_mark=mark_of(named)) if named else joined(host))
    assert bool(marks_of(host)) == has_voted(host) == (named is WITHOUT_ANOTHER)


def test_a_mote_joins_no_round_twice(host: MoteHost) -> None:
    nonces, joins = set(), []
    for nonce in 2, 3, 2, 3:
        answer_for(joined(host, nonce=nonce), 300)
        nonces |= {report.nonce for report in told(host, Report)}
        joins.append(len(nonces))
    assert joins == [1, 2, 2, 2]


def test_visits_do_not_prolong_a_doubt() -> None:
    host = MoteHost(MemoryFlash(), clock_s=HOUR_S - 120)
    for _ in range(10):
        host.tell_time(host.clock_s)
    host.wait_until(1.1 * HOUR_S + WINDOW_S)
    assert host.visit().current


def test_a_rotten_codeword_is_not_given_and_puts_the_mote_behind(host: MoteHost) -> None:
    vote_in(host, 1)
    rot(host.flash)
    file = host.visit()
    assert not file.shares and not file.current


def test_a_mote_that_cannot_write_down_its_doubt_still_answers(host: MoteHost) -> None:
    vote_in(host, 1)
    vote_in(host, 2)
    rot(host.flash)
    file = MoteHost(FailingFlash(host.flash, "program"), host.clock_s + 1).visit()
    assert len(file.shares) == 1 and not file.current


@pytest.mark.parametrize("has_missed_one", [False, True])
def test_a_boot_is_behind_unless_others_show_that_it_lacks_nothing(host: MoteHost, has_missed_one) -> None:
    vote_in(host, 1)
    assert host.visit().current
    host = host.reboot()
    assert not host.visit().current
    vote_in(host, last := 2 + has_missed_one)
    assert not host.visit().current
    assert (horizon_among_sound_s(host, last) > 60) == has_missed_one


@pytest.mark.parametrize("adopted", [WITHOUT_ANOTHER, RIVAL])
def test_a_roster_that_comes_during_a_round_counts_only_if_it_is_the_rounds(host: MoteHost, adopted) -> None:
    report_of(joined(host, roster_version=1, roster_mark=mark_of(WITHOUT_ANOTHER)))
    host.mote.roster.commit(adopted)
    serve(host)
    assert has_voted(host) == (adopted is WITHOUT_ANOTHER)


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_mote_that_has_moved_to_a_newer_roster_is_not_counted_under_the_old(has_moved: bool) -> None:
    report_of(host := joined())
    if has_moved:
        host.mote.roster.commit(WITHOUT_ANOTHER)
    serve(host)
    assert has_voted(host) != has_moved


@pytest.mark.parametrize("rots_again", [False, True])
def test_only_new_damage_puts_a_mote_behind_at_a_later_boot(host: MoteHost, rots_again: bool) -> None:
    for nonce in 1, 2:
        vote_in(host, nonce)
    rot(host.flash)
    host = host.reboot()
    host.wait(HOUR_S)
    host.tell_time(visited_s := host.clock_s)
    vote_in(host, 3)
    for _ in range(2 * rots_again):
        rot(host.flash)
    host = host.reboot()
    vote_in(host, 4)
    horizon_s = horizon_among_sound_s(host, 4)
    assert horizon_s >= 60 and (horizon_s > visited_s + 2) == rots_again


@pytest.mark.parametrize("is_visited", [False, True], ids=["visited at the end", "after each round"])
@pytest.mark.parametrize("missed", [1, 2], ids=["an earlier round", "the last round"])
def test_a_mote_does_not_count_for_a_round_that_it_missed_while_off_the_roster(host, missed, is_visited):
    """That round's seal took no account of it."""
    rosters = SurveyState.at_deployment(MOTES)
    rosters.call_roll(SURVEY, range(1, MOTES), 0)
    for nonce in 1, 2:
        host.wait(60) if nonce == missed else vote_in(host, nonce)
        if is_visited:
            host.visit(rosters=rosters)
    rosters.call_roll(SURVEY, range(MOTES), host.clock_s)
    host.visit(rosters=rosters)
    vote_in(host, 3)
    assert host.mote.roster.is_member and host.visit(rosters=rosters).horizon_s >= 60 * missed
