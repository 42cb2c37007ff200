"""The rules of a late seal, one by one (journal/late-seal.md). test_late_seals.py plays whole meshes."""

from itertools import combinations
from math import ceil
from random import Random
from types import SimpleNamespace

import pytest

from frostline.errors import Malformed
from frostline.formats.census import Census, group_number
from frostline.formats.hops import HEAD_BYTES_MAX
from frostline.formats.late import (
    LISTED_MAX,
    highest_counts,
    pack_counts,
    pack_list,
    parse_counts,
    parse_list,
    sum_of_counts,
)
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HERE, HOLDS, SURE
from frostline.formats.roster import Roster
from frostline.formats.waves import Offer, Outcome, Report, Wave, parse_outcome, parse_wave
from frostline.mote.pages.claims import Claims
from frostline.mote.pages.listing import LAST_PRIORITY, Listing, is_held
from frostline.mote.pages.marks import Marks
from frostline.mote.pages.tally import Tally
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    answer_for,
    changed,
    has_voted,
    joined,
    offer_for,
    report_for,
    sealing,
    serve,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import MOTES, fail
from tests.support.stages import branch_of, is_owner

FIRST_PASS = bytes([5])


def name_of(tick):
    return tick.to_bytes(3) + bytes(4)


def bound_for(blind_max):
    return 2 * (blind_max + 1)


def padded(counts):
    return counts + [0] * (LISTED_MAX - len(counts))


# The bytes


@pytest.mark.parametrize("seed", range(20))
def test_lists_and_counts_come_back_as_they_were_packed(seed):
    rng = Random(seed)
    length = rng.choice([1, 2, 40, LISTED_MAX])
    names = sorted((rng.randbytes(7) for _ in range(length)), reverse=True)
    first, second = ([rng.choice([0, 0, 0, 1, 1, 900]) for _ in range(length)] for _ in range(2))
    assert parse_list(pack_list(names)) == names
    assert parse_counts(pack_counts(first)) == padded(first)
    packed, pairs = (pack_counts(first), pack_counts(second)), list(zip(first, second, strict=True))
    assert parse_counts(sum_of_counts(*packed)) == padded([*map(sum, pairs)])
    assert parse_counts(highest_counts(*packed)) == padded([*map(max, pairs)])


def test_any_bytes_are_a_list_or_counts_or_are_malformed():
    rng, parsed = Random(1), 0
    for _ in range(3_000):
        for parse in parse_list, parse_counts:
            try:
                parsed += len(parse(rng.randbytes(rng.randrange(12)))) <= LISTED_MAX
            except Malformed:
                continue
    assert 1_000 < parsed < 5_000


def test_a_wave_leaves_out_a_long_outcome_of_a_list():
    short, long = (
        changed(sealing(), has_late=1, late=pack_counts(bits)) for bits in ([1] * 200, [1, 0] * 100)
    )
    assert parse_outcome(long.pack()).late == long.late
    assert [one.late for one in parse_wave(wave(outcomes=[short, long]).pack()).outcomes] == [
        short.late,
        b"",
    ]


# The leader


@pytest.mark.parametrize("quorum", [2, 3, 5, 12, 92])
def test_a_page_is_held_only_if_any_quorum_and_any_three_fifths_of_the_other_voters_decode_it(quorum):
    config = SimpleNamespace(quorum=quorum, holders=4)
    for voters in range(3 * quorum):
        others = voters - 1
        assert not is_held(config, 0, voters)
        for blind in range(2 * quorum):
            is_owed = others >= max(quorum, 4) and blind < quorum and blind < ceil(3 * others / 5)
            assert is_held(config, bound_for(blind), voters) == is_owed


@pytest.mark.parametrize("seed", range(40))
def test_a_listed_page_seals_just_if_every_quorum_has_more_of_its_holders_than_can_be_blind(seed):
    rng, members, quorum = Random(seed), range(8), 5
    voters = rng.sample(members, rng.randint(6, 8))
    pages = [(rng.randrange(4), {one for one in voters if rng.random() < 0.85}) for _ in range(12)]
    marks = Marks(8)
    for voter in voters:
        marks.add(voter, HERE | HOLDS | SURE)
    tally = Tally(marks, Roster.of(1, members, 8).members, 8, quorum, 2)
    stored = [(name_of(20 - at), bound_for(blind), False) for at, (blind, _) in enumerate(pages)]
    lacking = pack_counts([len(voters) - len(holders) for _, holders in pages])
    sealed, failed = Listing(FIRST_PASS + name_of(20), stored).count(tally, lacking, 2)
    owed = [
        len(holders) > 4 and all(len(holders & {*some}) > blind for some in combinations(members, quorum))
        for blind, holders in pages
    ]
    assert (parse_counts(sealed), failed) == (padded(owed), owed.count(False))


def test_a_claimed_page_whose_bound_the_leader_lacks_never_seals():
    marks = Marks(8)
    for voter in range(8):
        marks.add(voter, HERE | HOLDS | SURE)
    listing = Listing(FIRST_PASS + name_of(9), [(name_of(8), bound_for(1), False)])
    assert listing.count(Tally(marks, b"\xff", 8, 5, 2), b"", 2) == (pack_counts([0, 1]), 0)


def test_a_list_has_the_open_pages_from_the_claim_back_and_sealed_ones_only_for_a_source_that_missed_them():
    stored = [(name_of(tick), 2, tick % 2 == 1) for tick in Random(1).sample(range(1_000), 1_000)]

    def ticks(claim):
        return [int.from_bytes(name[:3]) for name in parse_list(Listing(claim, stored).packed)]

    assert ticks(FIRST_PASS + name_of(900)) == [*range(900, 388, -2)]
    assert ticks(FIRST_PASS + name_of(6)) == [6, 4, 2, 0]
    assert ticks(FIRST_PASS + name_of(3)) == [3, 2, 1, 0]
    assert ticks(bytes([LAST_PRIORITY]) + name_of(4)) == [4, 3, 2, 1, 0]


# A source's claims


class Claimant:
    """A source with these held pages, each of which fits a roster of 64."""

    def __init__(self, ticks):
        self.open, self.clock_s, self._round = {name_of(tick) for tick in ticks}, 0, 0
        self.claims = Claims(self, 0)
        self.config = SimpleNamespace(stripes=1)
        self.roster = SimpleNamespace(version=0, stripe_sizes=[64])
        self.source = SimpleNamespace(open_receipts=lambda: [(name, 64) for name in self.open])

    def now_s(self):
        return self.clock_s

    def claim(self):
        self._round += 1
        return self.claims.renew(wave(self._round))

    def serve(self, claim, failing=()):
        stripes = self.config.stripes
        stored = [(name, 2, False) for name in self.open if (name[-1] - claim[-1]) % stripes == 0]
        names = parse_list(Listing(claim, stored).packed)
        self.open -= {name for name in names if name not in failing}
        self.claims.note_decided(names)


def test_a_source_claims_a_list_at_a_time_and_gives_a_page_up_for_hours_after_three_tries():
    source, failing, lists = Claimant(range(600)), {name_of(590)}, 0
    while claim := source.claim():
        source.serve(claim, failing)
        lists += 1
    assert (source.open, lists) == (failing, 5)
    source.clock_s += 5 * HOUR_S
    assert not source.claim()
    source.clock_s += HOUR_S
    assert source.claim().endswith(name_of(590))


def test_a_source_has_the_pages_of_each_stripe_listed_in_that_stripes_turn():
    source = Claimant([])
    source.config.stripes, source.open = 3, {wave(nonce, tick=nonce).name for nonce in range(30)}
    for _ in range(5):
        if claim := source.claim():
            source.serve(claim)
    assert not source.open


def test_a_source_claims_no_page_that_too_many_members_lack_even_if_those_are_absent():
    source = Claimant(range(3))
    source.roster.stripe_sizes = [65]
    assert not source.claim()
    source.roster.version = 1  # so it cannot tell how many members the round has
    assert source.claim()


def test_a_source_that_no_leader_serves_stops_waiting():
    source = Claimant(range(3))
    assert [bool(source.claim()) for _ in range(8)] == [True] * 6 + [False] * 2


def test_a_source_that_missed_an_outcome_comes_after_one_that_did_not():
    missed, served = Claimant(range(600)), Claimant(range(600))
    missed.claim()
    served.serve(served.claim())
    assert missed.claim() < served.claim()


# A mote in the tree


def with_open_page(host, nonce):
    """It has stored the page of that round, which could not seal."""
    host = joined(host, nonce=nonce, tick=nonce)
    offer = offer_for(host, bound=bound_for(3))
    offer.terms.forecast = changed(offer.terms.forecast.copy(), can_seal=0)
    tell(host, PARENT, offer)
    assert has_voted(host)
    return host, wave(nonce, nonce).name


def serve_with_list(host, names):
    offer = offer_for(host, has_list=1)
    listed = changed(Offer(offer.nonce, 1, offer.echo, offer.terms), is_list=1, data=pack_list(names))
    tell(host, PARENT, listed)
    tell(host, PARENT, changed(offer, number=2))


def last_counts(host):
    return parse_counts([one for one in told(host, Report) if one.parts][-1].lacking)


def test_a_late_vote_excepts_the_pages_that_the_mote_lacks():
    host, stored = with_open_page(None, 7)
    joined(host, nonce=9, tick=9)
    serve_with_list(host, [name_of(8), stored, name_of(1)])
    assert has_voted(host) and last_counts(host) == padded([1, 0, 1])


def test_a_late_vote_that_cannot_be_recorded_excepts_every_page():
    host, stored = with_open_page(None, 7)
    joined(host, nonce=9, tick=9).mote.state.pages.vote_late = fail
    serve_with_list(host, [stored])
    assert has_voted(host) and last_counts(host) == [1] * LISTED_MAX


def test_a_vote_that_is_cast_again_in_a_new_wave_has_its_exceptions_again():
    host, stored = with_open_page(None, 7)
    serve_with_list(joined(host, nonce=9, tick=9), [name_of(8), stored])
    assert has_voted(host)
    joined(host, nonce=9, tick=9, repeat=1, is_closed=1)
    assert has_voted(host) and last_counts(host) == padded([1, 0])


def test_a_mote_takes_no_page_without_its_list():
    host = joined()
    serve(host, has_list=1)
    assert not has_voted(host)


def test_a_mote_takes_no_terms_from_an_offer_that_omits_their_census():
    host = joined()
    tell(host, PARENT, changed(offer_for(host), number=2, omits_census=1))
    assert not has_voted(host)


def test_a_relay_sends_the_census_once_so_that_later_offers_fit_the_call_before_their_train():
    host, census = joined(), Census(MOTES, [(group_number(b"abc", size, 0, 1), 60) for size in range(60, 65)])
    wait_for(host, lambda: told(host, Wave))
    called = told(host, Wave)[0]
    tell(host, CHILD, report_for(called, 2, [CHILD], HERE))
    serve(host, census=census, before=[name_of(1), name_of(2)])
    answer_for(host, 30)
    tell(host, CHILD, changed(report_for(called, 3, [5], HERE), sums=[]))
    answer_for(host, 30)
    first, second = {one.number: one for one in told(host, Offer)}.values()
    assert (first.terms.census.counts, second.terms.census.counts) == (census.counts, [])
    assert len(changed(second, data=b"").pack()) <= HEAD_BYTES_MAX < len(changed(first, data=b"").pack())


def test_a_relay_keeps_the_highest_counts_of_each_boot_of_a_child_and_sends_their_sum_with_every_vote():
    host = joined()
    wait_for(host, lambda: told(host, Wave))
    called = told(host, Wave)[0]
    tell(host, CHILD, report_for(called, 2, [CHILD, 5, 6], HERE))
    serve_with_list(host, [name_of(2), name_of(1)])
    for number, boot, voter, counts in (4, 1, 5, [2, 1]), (3, 1, CHILD, [1, 0]), (2, 2, 6, [0, 3]):
        report = report_for(called, number, [voter], HOLDS, boot)
        tell(host, CHILD, changed(report, lacking=pack_counts(counts)))
        answer_for(host, 60)
    assert last_counts(host) == padded([1 + 2 + 0, 1 + 1 + 3])


def test_only_the_pages_that_the_outcome_names_are_sealed():
    host, first = with_open_page(None, 6)
    _, second = with_open_page(host, 7)
    serve_with_list(joined(host, nonce=9, tick=9), [second, first])
    assert has_voted(host)
    tell(host, PARENT, changed(Outcome(wave(9, 9).name, 1, 64), has_late=1, late=pack_counts([0, 1])))
    assert {name: is_sealed for name, _, is_sealed in host.mote.state.pages.open_pages()} == {
        first: True,
        second: False,
    }


def test_a_leader_that_floods_again_keeps_the_exceptions_of_the_votes_that_it_keeps():
    host, stored = with_open_page(None, 7)
    wait_for(host, lambda: is_owner(host.mote))
    name, others = branch_of(host.mote).wave.name, range(1, MOTES)

    def waves(repeat):
        return [one for one in told(host, Wave) if (one.name, one.repeat) == (name, repeat)]

    wait_for(host, lambda: waves(0))
    tell(host, CHILD, report_for(waves(0)[0], 2, others, HERE))  # more than it expected, so it calls again
    wait_for(host, lambda: waves(1))
    tell(host, CHILD, changed(report_for(waves(1)[0], 2, others, HERE), claim=FIRST_PASS + stored))
    wait_for(host, lambda: branch_of(host.mote).page)
    votes = report_for(waves(1)[0], 3, others[:40], HOLDS | SURE)
    tell(host, CHILD, changed(votes, lacking=pack_counts([40])))
    wait_for(host, lambda: waves(2))
    tell(host, CHILD, report_for(waves(2)[0], 2, others[40:], HOLDS | SURE, 2))
    wait_for(host, lambda: branch_of(host.mote).is_over())
    outcome = host.mote.rounds._stakes.outcome_of(name)
    assert (outcome.is_sealed, outcome.has_late, outcome.late) == (1, 1, b"")
