"""How far back a mote may lack what was sealed, and what puts that right."""

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import TreeBeacon
from frostline.formats.records import CodewordRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.mote.time.clock import LAST_S, NEVER
from frostline.testbed.flash import MemoryFlash
from tests.mote.camp import MOTES, SURVEY, Desk, Failing

WINDOW_S = SURVEY.window_s
ROW = bytes(range(1, 100))
WRITTEN_OFF = Roster.of(1, range(1, MOTES), MOTES)
REJOINED = Roster.of(2, range(MOTES), MOTES)
WITHOUT_ANOTHER = Roster.of(1, range(MOTES - 1), MOTES)


def pledge_in(desk: Desk, nonce: int) -> bool:
    """Round n follows round n - 1. True if the mote is a witness to that."""
    desk.wait(60)
    desk.call("handle_timer")
    membership = desk.mote.freshness.membership_in(nonce, desk.mote.freshness.roster.version)
    assert desk.mote.store.add_codeword(BatchName(0, nonce, 0, 0), desk.mote.clock.timestamp(), ROW)
    is_witness = desk.mote.freshness.note_vote(membership, nonce - 1)
    assert desk.mote.freshness.make_durable()
    return is_witness


def go_through_round(desk: Desk, nonce: int, holds_all: bool = True) -> bool:
    is_witness = pledge_in(desk, nonce)
    desk.mote.freshness.confirm_continuity(nonce, holds_all)
    return is_witness


def lost_s(desk: Desk) -> int:
    desk.wait(2)
    desk.tell_time(desk.clock_s)
    return desk.mote.freshness.lost_s()


def missed_s(desk: Desk) -> int:
    lost_s(desk)
    return desk.mote.freshness.missed_s()


def rot(flash: MemoryFlash) -> None:
    """Beyond repair, in the first codeword."""
    flash.program(flash.snapshot()[0].index(ROW), bytes(8))
    flash.sync()


def test_a_boot_is_behind_until_a_round_shows_that_nothing_was_missed() -> None:
    desk = Desk()
    go_through_round(desk, 1)
    assert desk.visit().current
    desk = desk.reboot()
    assert not desk.visit().current
    pledge_in(desk, 2)
    assert not desk.visit().current
    desk.mote.freshness.confirm_continuity(2, holds_all=True)
    assert desk.visit().current


def test_blank_flash_is_a_wiped_mote_whatever_its_clock_says() -> None:
    assert not Desk(MemoryFlash(), clock_s=0).visit().current


def test_a_rollback_to_the_first_instant_is_no_deployment() -> None:
    assert not Desk(MemoryFlash(Desk().flash.snapshot()), clock_s=0).visit().current


@pytest.mark.parametrize("rounds_kept", [None, 0, 1], ids=["wiped", "to its birth", "rolled back"])
def test_lost_rounds_keep_a_mote_behind_through_reboots_until_they_leave_the_window(rounds_kept) -> None:
    desk, snapshots = Desk(), {None: MemoryFlash().snapshot()}
    for nonce in 1, 2:
        snapshots[nonce - 1] = desk.flash.snapshot()
        go_through_round(desk, nonce)
    desk = Desk(MemoryFlash(snapshots[rounds_kept]), 1.5 * HOUR_S)
    go_through_round(desk, 3)
    desk = desk.reboot()
    go_through_round(desk, 4)
    desk.wait_until(1.9 * HOUR_S + WINDOW_S)
    assert not desk.visit().current
    desk.wait_until(2.1 * HOUR_S + WINDOW_S)
    assert desk.visit().current


def test_a_pledge_that_no_verdict_vouches_for_leaves_the_boot_in_doubt_for_good() -> None:
    desk = Desk(clock_s=HOUR_S).reboot()
    pledge_in(desk, 1)
    for later in desk, Desk(MemoryFlash(desk.flash.snapshot()), desk.clock_s + 1):
        go_through_round(later, 2)
        assert lost_s(later) >= HOUR_S


def test_a_verdict_does_not_undo_a_loss_that_came_after_the_pledge() -> None:
    desk = Desk()
    go_through_round(desk, 1)
    desk = desk.reboot()
    pledge_in(desk, 2)
    rot(desk.flash)
    desk.mote.store.scrub()
    desk.mote.freshness.confirm_continuity(2, holds_all=True)
    assert lost_s(desk) >= 60


@pytest.mark.parametrize("boots", [0, 1])
@pytest.mark.parametrize("was_the_newest", [False, True])
def test_a_round_of_an_old_roster_cannot_vouch_for_a_rollback_from_a_newer(
    was_the_newest: bool, boots: int
) -> None:
    desk = Desk(clock_s=HOUR_S).reboot()
    go_through_round(desk, 1)
    if was_the_newest:
        desk.mote.freshness.admit(0)
    for nonce in range(2, 2 + boots):
        desk.mote.store.save_state()
        desk = desk.reboot()
        desk.mote.freshness.adopt(WITHOUT_ANOTHER)
        go_through_round(desk, nonce)
    if not boots:
        desk.mote.freshness.adopt(WITHOUT_ANOTHER)
        assert desk.mote.freshness.is_on_every_roster == was_the_newest
    assert (lost_s(desk) == 0) == was_the_newest


def test_a_mote_joins_no_round_of_an_older_roster_and_none_twice() -> None:
    desk = Desk()
    desk.mote.freshness.adopt(WITHOUT_ANOTHER)
    joined = []
    for nonce, version in (1, 0), (2, 1), (3, 1), (2, 1):
        desk.hear(1, TreeBeacon(0, nonce, version, 8))
        joined.append(desk.mote.election.round and desk.mote.election.round.name.nonce)
        while desk.mote.election.running:
            desk.wait(10)
    assert joined == [None, 2, 3, 3]


def test_visits_do_not_prolong_a_doubt() -> None:
    desk = Desk(MemoryFlash(), clock_s=HOUR_S - 120)
    for _ in range(10):
        desk.tell_time(desk.clock_s)
    desk.wait_until(1.1 * HOUR_S + WINDOW_S)
    assert desk.visit().current


def test_a_rotten_codeword_is_not_given_and_puts_the_mote_behind() -> None:
    desk = Desk()
    go_through_round(desk, 1)
    rot(desk.flash)
    file = desk.visit()
    assert not file.body.unpack().codewords and not file.current


def test_a_mote_that_cannot_write_down_its_doubt_still_answers() -> None:
    desk = Desk()
    go_through_round(desk, 1)
    go_through_round(desk, 2)
    rot(desk.flash)
    file = Desk(Failing(desk.flash, "program"), desk.clock_s + 1).visit()
    assert len(file.body.unpack().codewords) == 1 and not file.current


@pytest.mark.parametrize("rots_again", [False, True])
def test_only_new_damage_puts_a_mote_behind_at_a_later_boot(rots_again: bool) -> None:
    desk = Desk()
    for nonce in 1, 2:
        go_through_round(desk, nonce)
    rot(desk.flash)
    desk = desk.reboot()
    go_through_round(desk, 3)
    desk.wait(HOUR_S)
    desk.tell_time(desk.clock_s)
    if rots_again:
        rot(desk.flash)
    desk = desk.reboot()
    go_through_round(desk, 4)
    assert (lost_s(desk) > HOUR_S) == rots_again


def test_erasing_a_rotten_block_does_not_erase_the_doubt() -> None:
    desk = Desk()
    go_through_round(desk, 1)
    rot(desk.flash)
    while ROW[8:] in desk.flash.snapshot()[0]:
        desk.mote.store.write(CodewordRecord(NEVER, BatchName(0, 0, 0, 0).pack() + bytes(180)))
    desk = desk.reboot()
    go_through_round(desk, 2)
    assert not desk.visit().current


def test_only_a_mote_that_pledged_in_both_rounds_in_one_life_is_a_witness() -> None:
    desk = Desk()
    assert go_through_round(desk, 1)
    assert not go_through_round(desk, 3)
    desk = desk.reboot()
    assert not go_through_round(desk, 4)
    assert go_through_round(desk, 5)


def test_the_drone_makes_a_witness_only_from_the_next_round_on() -> None:
    desk = Desk().reboot()
    freshness = desk.mote.freshness
    membership = freshness.membership_in(1, 0)
    freshness.admit(0)
    freshness.note_vote(membership, 0)
    assert [pledge_in(desk, nonce) for nonce in (2, 3)] == [False, True]


def test_a_mote_that_has_moved_to_a_newer_roster_is_not_counted_under_the_old() -> None:
    freshness = Desk().mote.freshness
    membership = freshness.membership_in(1, 0)
    assert freshness.is_counted(membership)
    freshness.adopt(WITHOUT_ANOTHER)
    assert not freshness.is_counted(membership) and freshness.is_on_every_roster


def test_a_mote_that_rejoins_has_missed_nothing_once_a_round_shows_it() -> None:
    desk = Desk()
    desk.mote.freshness.adopt(WRITTEN_OFF)
    go_through_round(desk, 1)
    desk.mote.freshness.adopt(REJOINED)
    assert missed_s(desk) == LAST_S
    go_through_round(desk, 2)
    assert missed_s(desk) == 0


@pytest.mark.parametrize("how", ["absent", "no verdict", "a batch short"])
@pytest.mark.parametrize("missed", [1, 2], ids=["an earlier round", "the last round"])
def test_a_mote_that_missed_a_round_while_off_the_roster_says_so(missed: int, how: str) -> None:
    """That round's seal took no account of it."""
    desk = Desk()
    desk.mote.freshness.adopt(WRITTEN_OFF)
    for nonce in 1, 2:
        if nonce != missed:
            go_through_round(desk, nonce)
        elif how == "absent":
            desk.wait(60)
        elif how == "no verdict":
            pledge_in(desk, nonce)
        else:
            go_through_round(desk, nonce, holds_all=False)
    desk.mote.freshness.adopt(REJOINED)
    go_through_round(desk, 3)
    assert 60 * missed <= missed_s(desk) <= 60 * (missed + 1) + 2


def test_a_mote_that_skipped_a_roster_may_have_been_off_it() -> None:
    desk = Desk()
    desk.mote.freshness.adopt(REJOINED)
    assert missed_s(desk) == LAST_S
