"""How far back a mote may lack what was sealed, and what puts that right."""

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import TreeBeacon
from frostline.formats.records import CodewordRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S, WINDOW_S
from frostline.mote.storage.roster import digest_of, parts_of
from frostline.mote.time.clock import LAST_S, NEVER
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import MOTES, FailingFlash

ROW = bytes(range(1, 100))
WRITTEN_OFF = Roster.of(1, range(1, MOTES), MOTES)
REJOINED = Roster.of(2, range(MOTES), MOTES)
WITHOUT_ANOTHER = Roster.of(1, range(MOTES - 1), MOTES)
RIVAL = Roster.of(1, range(MOTES - 2), MOTES)  # as a backup of the drone's record might make it


def mark_of(roster: Roster) -> bytes:
    return digest_of(parts_of(roster))


def vote_in(host: MoteHost, nonce: int) -> bool:
    """Round n follows round n - 1. True if the mote is a witness to that."""
    host.wait(60)
    host.call("handle_timer")
    roster = host.mote.freshness.roster
    membership = host.mote.freshness.membership_in(nonce, roster.version, roster.mark)
    assert host.mote.store.add_codeword(BatchName(0, nonce, 0, 0), host.mote.clock.timestamp(), ROW)
    is_witness = host.mote.freshness.note_vote(membership, nonce - 1)
    assert host.mote.freshness.make_durable()
    return is_witness


def go_through_round(host: MoteHost, nonce: int, holds_all: bool = True) -> bool:
    is_witness = vote_in(host, nonce)
    host.mote.freshness.confirm_continuity(nonce, holds_all)
    return is_witness


def lost_s(host: MoteHost) -> int:
    host.wait(2)
    host.tell_time(host.clock_s)
    return host.mote.freshness.lost_s()


def missed_s(host: MoteHost) -> int:
    lost_s(host)
    return host.mote.freshness.missed_s()


def rot(flash: MemoryFlash) -> None:
    """Beyond repair, in the first codeword."""
    flash.program(flash.snapshot()[0].index(ROW), bytes(8))
    flash.sync()


def test_a_boot_is_behind_until_a_round_shows_that_nothing_was_missed(host: MoteHost) -> None:
    go_through_round(host, 1)
    assert host.visit().current
    host = host.reboot()
    assert not host.visit().current
    vote_in(host, 2)
    assert not host.visit().current
    host.mote.freshness.confirm_continuity(2, holds_all=True)
    assert host.visit().current


def test_blank_flash_is_a_wiped_mote_whatever_its_clock_says() -> None:
    assert not MoteHost(MemoryFlash(), clock_s=0).visit().current


def test_a_rollback_to_the_first_instant_is_no_deployment() -> None:
    assert not MoteHost(MemoryFlash(MoteHost().flash.snapshot()), clock_s=0).visit().current


@pytest.mark.parametrize("is_visited", [False, True])
@pytest.mark.parametrize("rounds_kept", [None, 0, 1], ids=["wiped", "to its birth", "rolled back"])
def test_lost_rounds_keep_a_mote_behind_through_reboots_until_they_leave_the_window(
    rounds_kept: int | None, is_visited: bool
) -> None:
    """The window runs from the first visit after the loss."""
    host, snapshots = MoteHost(), {None: MemoryFlash().snapshot()}
    for nonce in 1, 2:
        snapshots[nonce - 1] = host.flash.snapshot()
        go_through_round(host, nonce)
    host = MoteHost(MemoryFlash(snapshots[rounds_kept]), 1.5 * HOUR_S)
    go_through_round(host, 3)
    host = host.reboot()
    go_through_round(host, 4)
    if is_visited:
        assert not host.visit().current
    host.wait_until(1.9 * HOUR_S + WINDOW_S)
    assert not host.visit().current
    host.wait_until(2.1 * HOUR_S + WINDOW_S)
    assert host.visit().current == is_visited
    host.wait_until(2.1 * HOUR_S + 2 * WINDOW_S)
    assert host.visit().current


def test_a_vote_with_no_proof_of_continuity_leaves_the_boot_suspect_for_good() -> None:
    host = MoteHost(clock_s=HOUR_S).reboot()
    vote_in(host, 1)
    for later in host, MoteHost(MemoryFlash(host.flash.snapshot()), host.clock_s + 1):
        go_through_round(later, 2)
        assert lost_s(later) >= HOUR_S


def test_a_decision_does_not_undo_a_loss_that_came_after_the_vote(host: MoteHost) -> None:
    go_through_round(host, 1)
    host = host.reboot()
    vote_in(host, 2)
    rot(host.flash)
    host.mote.store.scrub()
    host.mote.freshness.confirm_continuity(2, holds_all=True)
    assert lost_s(host) >= 60


@pytest.mark.parametrize("boots", [0, 1])
@pytest.mark.parametrize("was_the_newest", [False, True])
def test_a_round_of_an_old_roster_cannot_clear_a_rollback_from_a_newer(
    was_the_newest: bool, boots: int
) -> None:
    host = MoteHost(clock_s=HOUR_S).reboot()
    go_through_round(host, 1)
    if was_the_newest:
        host.mote.freshness.admit(0)
    for nonce in range(2, 2 + boots):
        host.mote.store.save_state()
        host = host.reboot()
        host.mote.freshness.adopt(WITHOUT_ANOTHER)
        go_through_round(host, nonce)
    if not boots:
        host.mote.freshness.adopt(WITHOUT_ANOTHER)
        assert host.mote.freshness.is_on_every_roster == was_the_newest
    assert (lost_s(host) == 0) == was_the_newest


def test_a_mote_joins_no_round_of_an_older_roster_and_none_twice(host: MoteHost) -> None:
    host.mote.freshness.adopt(WITHOUT_ANOTHER)
    joined = []
    for nonce, version in (1, 0), (2, 1), (3, 1), (2, 1):
        host.hear(1, TreeBeacon(0, nonce, version, 8, roster_mark=mark_of(WITHOUT_ANOTHER) * version))
        joined.append(host.mote.election.round and host.mote.election.round.name.nonce)
        while host.mote.election.running:
            host.wait(10)
    assert joined == [None, 2, 3, 3]


def test_a_mote_joins_no_round_of_another_roster_of_the_same_version(host: MoteHost) -> None:
    host.mote.freshness.adopt(WITHOUT_ANOTHER)
    host.hear(1, TreeBeacon(0, 1, 1, 8, roster_mark=mark_of(RIVAL)))
    assert not host.mote.election.round


@pytest.mark.parametrize("adopted", [WITHOUT_ANOTHER, RIVAL])
def test_a_roster_that_comes_during_a_round_counts_only_if_it_is_the_rounds(host: MoteHost, adopted) -> None:
    go_through_round(host, 1)
    host = host.reboot()
    freshness = host.mote.freshness
    freshness.adopt(adopted)
    membership = freshness.membership_in(2, 1, mark_of(WITHOUT_ANOTHER))
    freshness.note_vote(membership, 1)
    freshness.confirm_continuity(2, True)
    assert freshness.is_counted(membership) == (lost_s(host) == 0) == (adopted is WITHOUT_ANOTHER)


def test_visits_do_not_prolong_a_doubt() -> None:
    host = MoteHost(MemoryFlash(), clock_s=HOUR_S - 120)
    for _ in range(10):
        host.tell_time(host.clock_s)
    host.wait_until(1.1 * HOUR_S + WINDOW_S)
    assert host.visit().current


def test_a_rotten_codeword_is_not_given_and_puts_the_mote_behind(host: MoteHost) -> None:
    go_through_round(host, 1)
    rot(host.flash)
    file = host.visit()
    assert not file.body.unpack().codewords and not file.current


def test_a_mote_that_cannot_write_down_its_doubt_still_answers(host: MoteHost) -> None:
    go_through_round(host, 1)
    go_through_round(host, 2)
    rot(host.flash)
    file = MoteHost(FailingFlash(host.flash, "program"), host.clock_s + 1).visit()
    assert len(file.body.unpack().codewords) == 1 and not file.current


@pytest.mark.parametrize("rots_again", [False, True])
def test_only_new_damage_puts_a_mote_behind_at_a_later_boot(host: MoteHost, rots_again: bool) -> None:
    for nonce in 1, 2:
        go_through_round(host, nonce)
    rot(host.flash)
    host = host.reboot()
    go_through_round(host, 3)
    host.wait(HOUR_S)
    visited_s = host.clock_s
    host.tell_time(visited_s)
    if rots_again:
        rot(host.flash)
    host = host.reboot()
    go_through_round(host, 4)
    assert (lost_s(host) > visited_s) == rots_again


def test_erasing_a_rotten_block_does_not_erase_the_doubt(host: MoteHost) -> None:
    go_through_round(host, 1)
    rot(host.flash)
    while ROW[8:] in host.flash.snapshot()[0]:
        host.mote.store.write(CodewordRecord(NEVER, BatchName(0, 0, 0, 0).pack() + bytes(180)))
    host = host.reboot()
    go_through_round(host, 2)
    assert not host.visit().current


def test_only_a_mote_that_voted_in_both_rounds_in_one_life_is_a_witness(host: MoteHost) -> None:
    assert go_through_round(host, 1)
    assert not go_through_round(host, 3)
    host = host.reboot()
    assert not go_through_round(host, 4)
    assert go_through_round(host, 5)


def test_the_drone_makes_a_witness_only_from_the_next_round_on() -> None:
    host = MoteHost().reboot()
    freshness = host.mote.freshness
    membership = freshness.membership_in(1, 0)
    freshness.admit(0)
    freshness.note_vote(membership, 0)
    assert [vote_in(host, nonce) for nonce in (2, 3)] == [False, True]


def test_a_mote_that_has_moved_to_a_newer_roster_is_not_counted_under_the_old() -> None:
    freshness = MoteHost().mote.freshness
    membership = freshness.membership_in(1, 0)
    assert freshness.is_counted(membership)
    freshness.adopt(WITHOUT_ANOTHER)
    assert not freshness.is_counted(membership) and freshness.is_on_every_roster


def test_a_mote_that_rejoins_has_missed_nothing_once_a_round_shows_it(host: MoteHost) -> None:
    host.mote.freshness.adopt(WRITTEN_OFF)
    go_through_round(host, 1)
    host.mote.freshness.adopt(REJOINED)
    assert missed_s(host) == LAST_S
    go_through_round(host, 2)
    assert missed_s(host) == 0


@pytest.mark.parametrize("is_visited", [False, True], ids=["visited at the end", "after each round"])
@pytest.mark.parametrize("how", ["absent", "no decision", "a batch short"])
@pytest.mark.parametrize("missed", [1, 2], ids=["an earlier round", "the last round"])
def test_a_mote_that_missed_a_round_while_off_the_roster_says_so(missed: int, how: str, is_visited: bool):
    """That round's seal took no account of it."""
    host = MoteHost()
    host.mote.freshness.adopt(WRITTEN_OFF)
    for nonce in 1, 2:
        if nonce != missed:
            go_through_round(host, nonce)
        elif how == "absent":
            host.wait(60)
        elif how == "no decision":
            vote_in(host, nonce)
        else:
            go_through_round(host, nonce, holds_all=False)
        if is_visited:
            host.tell_time(host.clock_s)
    host.mote.freshness.adopt(REJOINED)
    go_through_round(host, 3)
    assert 60 * missed <= missed_s(host) <= (60 * (missed + 1) + 2 if is_visited else host.clock_s)


def test_a_mote_that_skipped_a_roster_may_have_been_off_it(host: MoteHost) -> None:
    host.mote.freshness.adopt(REJOINED)
    assert missed_s(host) == LAST_S
