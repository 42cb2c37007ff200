"""Votes as sets: on their way to the owner, and in the test of a seal."""

from itertools import combinations, product
from random import Random

import pytest

from frostline.errors import Malformed
from frostline.formats.marks import DOUBLED, HERE, HOLDS, PART_BYTES_MAX, SURE, pack_part
from frostline.formats.roster import Roster
from frostline.mote.pages.marks import Marks
from frostline.mote.pages.tally import Tally

VOTE = HOLDS | SURE


def frames_of(marks, room=108):
    return list(iter(lambda: marks.take_frame(room), b""))


def hand_over(sender, receiver):
    for frame in frames_of(sender):
        receiver.merge(frame)


def listed(chunks):
    return {256 * at + bit for at, places in enumerate(chunks) for bit in range(256) if places >> bit & 1}


def saying(marks, places, size=3000):
    said = Marks(size)
    for place in places:
        said.add(place, marks)
    return said


def tally_of(marks, members=range(3000), in_service=3000, quorum=920, holders=40):
    return Tally(marks, Roster.of(1, members, marks.places).members, in_service, quorum, holders)


def test_a_seal_takes_exactly_enough_votes_for_every_quorum_to_outnumber_the_blind():
    owner = saying(HERE | VOTE, range(3000 - 920 + 765))
    tally = tally_of(owner)
    assert (tally.absent(), tally.is_sealed(765, 0)) == (155, False)
    owner.add(2999, HERE)
    assert (tally.absent(), tally.is_sealed(765, 0)) == (154, False)
    owner.add(2999, HOLDS)
    assert tally.is_sealed(765, 0)
    assert not tally.is_sealed(766, 0)


@pytest.mark.parametrize(("quorum", "blind"), [(2, 0), (3, 0), (3, 1), (4, 0), (4, 2)])
def test_the_test_is_the_promise_for_every_way_in_which_five_members_can_vote(quorum, blind):
    choices = HERE, HOLDS, VOTE, VOTE | DOUBLED
    for said in product(choices, repeat=5):
        owner = Marks(5)
        for place, marks in enumerate(said):
            owner.add(place, marks)
        holds, sure = (
            {place for place, marks in enumerate(said) if marks & mark and not marks & DOUBLED}
            for mark in (HOLDS, SURE)
        )
        quorums = list(map(set, combinations(range(5), quorum)))
        is_safe = len(sure) > 2 and all(len(one & holds) > blind for one in quorums)
        assert tally_of(owner, range(5), 5, quorum, 2).is_sealed(blind, 0) == is_safe, said


def test_motes_off_the_roster_are_holders_but_no_members():
    owner = saying(VOTE, range(30), 200)
    tally = tally_of(owner, range(30), 200, 20)
    for place in range(30, 70):
        owner.add(place, VOTE)
    assert not tally.is_sealed(19, 0)
    owner.add(70, VOTE)  # a quarter of 200, half of 40, and the source
    assert tally.is_sealed(19, 0)
    assert not tally.is_sealed(19, 1)
    assert not tally.is_sealed(20, 0)


def test_members_beyond_a_pages_places_are_absent():
    tally = tally_of(saying(HERE | VOTE, range(200), 200), range(600), 600, 400)
    assert (tally.absent(), tally.is_sealed(0, 0)) == (400, False)


def test_the_same_shares_seal_after_a_roll_call():
    survivors = range(1200, 3000)
    assert not tally_of(saying(VOTE, survivors)).is_sealed(765, 0)
    assert tally_of(saying(VOTE, survivors), survivors).is_sealed(765, 0)


def test_a_branch_that_changes_its_parent_counts_once_and_is_not_doubled():
    branch, old, new, owner = saying(HERE | VOTE, range(100, 700)), Marks(3000), Marks(3000), Marks(3000)
    hand_over(branch, old)
    branch.say_again()
    hand_over(branch, new)
    hand_over(old, owner)
    hand_over(new, owner)
    assert listed(new.having[HOLDS]) == listed(owner.having[HOLDS]) == set(range(100, 700))
    assert tally_of(owner).absent() == 2400


@pytest.mark.parametrize("meet_at_a_relay", [True, False])
def test_a_twin_without_the_share_takes_the_others_vote_away(meet_at_a_relay):
    relay, owner = Marks(3), saying(HERE | VOTE, [0, 1], 3)
    hand_over(saying(HERE | VOTE, [2], 3), relay)
    if not meet_at_a_relay:
        hand_over(relay, owner)
    hand_over(saying(HERE, [2], 3), relay)
    hand_over(relay, owner)
    tally = tally_of(owner, range(3), 3, 1, 1)
    assert (tally.absent(), tally.is_sealed(0, 0), owner.listed(DOUBLED)) == (1, False, [2])


def test_a_mote_that_rebooted_in_a_wave_counts_again_only_by_a_vote_in_the_next():
    owner = saying(HERE | VOTE, range(5), 5)
    tally = tally_of(owner, range(5), 5, 3, 2)
    owner.add(4, HERE | HOLDS | SURE)
    assert not tally.is_sealed(2, 0)
    tally.begin_wave()
    owner.add(4, HERE)
    assert not tally.is_sealed(2, 0)
    owner.add(4, HOLDS | SURE)
    assert tally.is_sealed(2, 0)


@pytest.mark.parametrize("seed", range(30))
def test_over_any_routes_only_twins_are_doubled_and_every_vote_arrives(seed):
    rng = Random(seed)
    places = rng.sample(range(30_000), 60)
    twins, voters = set(places[:6]), set(rng.sample(places, 40))
    relays, owner = [Marks(30_000) for _ in range(8)], Marks(30_000)
    steps = [(place, HERE) for place in [*places, *twins]] + [(place, VOTE) for place in voters]
    rng.shuffle(steps)
    is_lossy = seed % 2
    for place, marks in steps:
        rng.choice(relays).add(place, marks)
        sender, receiver = rng.choice(relays), rng.choice([*relays, owner])
        if rng.random() < 0.2:
            sender.say_again()
        for frame in frames_of(sender, PART_BYTES_MAX):
            if not is_lossy or rng.random() < 0.7:
                receiver.merge(frame)
    for relay in relays:
        relay.say_again()
        hand_over(relay, owner)
        assert not relay.has_news()
    assert listed(owner.known) == set(places)
    assert listed(owner.having[HOLDS]) == voters
    doubled = listed(owner.having[DOUBLED])
    assert doubled <= twins if is_lossy else doubled == twins


def test_old_news_is_not_passed_on():
    relay = saying(VOTE, [5])
    (frame,) = frames_of(relay)
    relay.merge(frame)
    assert not relay.has_news()


def test_all_of_3000_motes_fit_one_frame_and_a_scattered_half_four():
    assert list(map(len, frames_of(saying(VOTE, range(3000))))) == [60]
    assert len(frames_of(saying(VOTE, range(0, 3000, 2)))) == 4


@pytest.mark.parametrize("bad", [pack_part(HERE, 11, 1 << 184), pack_part(HERE, 12, 1), b"\1"])
def test_a_bad_frame_changes_nothing(bad):
    marks = Marks(3000)
    with pytest.raises(Malformed):
        marks.merge(pack_part(VOTE, 0, 1) + bad)
    assert not listed(marks.known)
