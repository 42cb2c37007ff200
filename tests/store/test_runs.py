"""The drone's horizon, from real streams: never false, and no later than promise 4 allows."""

import random
from math import inf

import pytest

from frostline.drone.page_cover import assigned_after_s
from frostline.drone.runs import Coverage, MoteLog
from frostline.formats import page_log
from frostline.mote.store.pages import Pages
from frostline.sim.flash import BLANK
from tests.support.store.desk import Desk

MOTES, QUORUM, VOTES = 7, 4, 5  # so that every quorum has two votes of every seal


class Field:
    """Motes that vote in rounds. Time moves on by a second at each step."""

    def __init__(self):
        self.now_s = 0
        self.desks = [Desk() for _ in range(MOTES)]
        self.pages = [Pages(desk.store) for desk in self.desks]
        self.assigned_s = {}  # by page
        self.votes = {}
        self.round_of = [None] * MOTES  # in which each may yet vote
        for pages in self.pages:
            pages.note_visit(0, 0)

    def tick(self):
        self.now_s += 1
        return self.now_s

    def assign(self, motes):
        page = len(self.votes).to_bytes(7)
        self.assigned_s[page], self.votes[page] = self.tick(), set()
        for mote in motes:
            self.round_of[mote] = page
        return page

    def vote(self, motes):
        for mote in motes:
            if page := self.round_of[mote]:
                self.pages[mote].add_share(page, [bytes(240)] * 2, True, self.tick())
                self.votes[page].add(mote)
                self.round_of[mote] = None

    def seal(self, motes=range(MOTES)):
        self.assign(motes)
        self.vote(motes)

    def boot(self, motes, snapshots=None):
        for mote in motes:
            if snapshots:
                self.desks[mote].flash.restore(snapshots[mote])
            self.pages[mote], self.round_of[mote] = Pages(self.desks[mote].boot()), None

    def snapshots(self):
        return [desk.flash.snapshot() for desk in self.desks]

    def fly(self, motes=range(MOTES), frontiers=(), on_rosters_s=None):
        self.logs = {}
        for mote in motes:
            self.pages[mote].note_visit(self.tick(), self.now_s)
            entries = self.pages[mote].entries(0)
            items = b"".join(page_log.pack_item(one.record, one.marks) for one in entries)
            self.logs[mote] = MoteLog.of(items, self.now_s)
        on_rosters_s = dict.fromkeys(motes, 0) | (on_rosters_s or {})
        return Coverage(self.logs, on_rosters_s, QUORUM, self.now_s, frontiers)

    def held_by(self, motes):
        """The pages that those of the last flight can decode."""
        held = [{page for run in self.logs[mote].runs for page in run.pages} for mote in motes]
        return {page for page in self.votes if sum(page in one for one in held) >= 2}

    def sealed_after(self, horizon_s):
        return {
            page
            for page in self.votes
            if len(self.votes[page]) >= VOTES and self.assigned_s[page] > horizon_s
        }


def test_a_bare_quorum_is_sure_of_all_though_some_of_it_missed_rounds():
    field = Field()
    for absent in range(MOTES):
        field.seal(set(range(MOTES)) - {absent})
    assert field.fly(range(QUORUM)).horizon_s == 0
    assert field.fly(range(QUORUM - 1)).horizon_s > field.now_s - QUORUM


@pytest.mark.parametrize("story", [[2, 1, 0], [0, 7, 8, 9, 2], [7, 8, 9, *range(20, 60)], [1, 3, 2]])
def test_retired_motes_witness_no_order_of_pages(story):
    field = Field()
    for _ in range(2):
        field.seal()
    field.boot(range(2))
    field.seal()
    field.seal(range(2, MOTES))
    true = field.fly(range(5))
    thief = Pages(Desk().store)
    for page in story:
        thief.add_share(page.to_bytes(7), [bytes(240)], True, 0)
    items = b"".join(page_log.pack_item(one.record, one.marks) for one in thief.entries(0))
    logs = field.logs | dict.fromkeys((5, 6), MoteLog.of(items, field.now_s, is_retired=True))
    told = Coverage(logs, dict.fromkeys(range(5), 0) | {5: inf, 6: inf}, QUORUM, field.now_s)
    assert (told.chain, told.horizon_s, told.frontier()) == (true.chain, true.horizon_s, true.frontier())
    assert told.horizons_s() == true.horizons_s() | {5: inf, 6: inf}


def test_restarts_in_turn_cost_no_verdict_and_only_a_mote_that_missed_a_round_is_behind():
    field = Field()
    field.seal()
    for motes in (0, 1, 2), (3, 4, 5):
        field.boot(motes)
        field.seal()
    field.seal(range(6))
    field.boot([6])
    field.seal()
    coverage = field.fly()
    assert coverage.horizon_s == 0
    assert [horizon_s == 0 for horizon_s in coverage.horizons_s().values()] == [True] * 6 + [False]


def test_a_restart_of_all_is_dated_by_the_next_flight_for_any_later_quorum():
    field = Field()
    field.seal()
    field.boot(range(MOTES))
    field.seal()
    took_off_s = field.now_s
    first = field.fly(range(QUORUM))
    assert took_off_s < first.horizon_s <= field.now_s
    field.seal()
    assert field.fly(range(MOTES - QUORUM, MOTES), [first.frontier()]).horizon_s <= first.horizon_s + QUORUM


def test_a_frontier_carries_the_past_to_motes_that_have_since_erased_it():
    field = Field()
    field.seal()
    field.seal()
    frontier = field.fly().frontier()
    for desk in field.desks:
        desk.flash.restore(BLANK)
    field.boot(range(MOTES))
    for pages in field.pages:  # as if only the last page were left
        pages.add_share(frontier.page, [b"share"], True, 0)
    field.seal()
    assert (field.fly(frontiers=[frontier]).horizon_s, field.fly().horizon_s > 0) == (0, True)


def test_a_frontier_does_not_pass_a_round_in_which_its_witnesses_may_yet_vote():
    field = Field()
    field.seal()
    slow = field.assign(range(VOTES))
    field.seal([5, 6])
    frontier = field.fly([0, 1, 5, 6]).frontier()
    assert field.assigned_s[frontier.page] < field.assigned_s[slow]


def test_a_mote_counts_only_since_it_has_been_on_every_roster():
    field = Field()
    field.seal()
    field.seal()
    assert field.fly(range(QUORUM), on_rosters_s={0: 5}).horizon_s == 5
    assert field.fly(on_rosters_s={0: inf}).horizons_s()[0] == inf


def test_or_where_the_others_show_that_it_has_all_that_sealed():
    field = Field()
    field.seal()
    field.seal(range(6))
    field.seal()
    horizons_s = field.fly(on_rosters_s={5: field.now_s, 6: field.now_s}).horizons_s()
    assert horizons_s[5] == 0 and horizons_s[6] > max(field.assigned_s.values())


def test_a_mote_that_was_named_as_a_twin_vouches_for_nothing_before():
    field = Field()
    field.seal()
    field.pages[0].disown()
    field.seal()
    assert field.fly(range(QUORUM)).horizon_s > 0


def test_the_chain_holds_where_its_few_witnesses_missed_neighbouring_rounds():
    field = Field()
    for absent in (), (), (0,), (1,), (), ():
        field.seal(set(range(MOTES)).difference(absent))
    chain = field.fly(range(3)).chain
    assert (chain[0], chain[-1]) == (min(field.votes), max(field.votes))


def test_one_mote_with_its_pages_out_of_order_spoils_nothing():
    field = Field()
    for _ in range(4):
        field.seal(range(1, MOTES))
    for page in reversed(field.votes):
        field.pages[0].add_share(page, [b"share"], True, 0)
    field.boot([1])
    field.seal()
    assert field.fly().horizon_s == 0


@pytest.mark.long
@pytest.mark.parametrize("seeds", [range(first, first + 50) for first in range(0, 200, 50)], ids=str)
def test_no_history_makes_a_horizon_false(seeds):
    """Rounds overlap, and any motes boot, are rolled back, are wiped or lose blocks."""
    sure = dated = 0
    for seed in seeds:
        rng, field = random.Random(seed), Field()
        images, frontiers, archive, visited_s = [field.snapshots()], [], set(), {}
        for _ in range(60):
            some = rng.sample(range(MOTES), rng.choice([1, 2, 3, 5, 6, 7, 7]))
            few = some[: rng.choice([1, 1, 2, 7])]
            draw = rng.random()
            if draw < 0.3:
                field.assign(some)
                field.vote(some[rng.choice([0, 0, 2, 7]) :])
            elif draw < 0.6:
                field.vote(some)
                images.append(field.snapshots())
            elif draw < 0.66:
                field.boot(few, rng.choice([None, rng.choice(images), images[-1], [BLANK] * MOTES]))
            elif draw < 0.69:
                field.desks[some[0]].flash.revert_blocks(1, rng.choice(images)[some[0]], rng)
            elif draw < 0.72:
                field.desks[some[0]].flash.flip_bits(rng.choice([1, 5, 50]), rng)
            else:
                took_off_s, coverage = field.now_s, field.fly(some, frontiers)
                for page in coverage.chain:
                    after_s = assigned_after_s(page, field.logs, visited_s)
                    assert after_s <= field.assigned_s[page], seed
                    dated += bool(after_s)
                visited_s |= {mote: took_off_s + 1 + place for place, mote in enumerate(some)}
                archive |= field.held_by(some)
                assert field.sealed_after(coverage.horizon_s) <= archive, seed
                sure += bool(field.sealed_after(coverage.horizon_s))
                frontiers += filter(None, [coverage.frontier()])
                horizons_s = coverage.horizons_s()
                quorum = rng.sample(some, min(QUORUM, len(some)))
                if len(quorum) == QUORUM:
                    owed = field.sealed_after(max(horizons_s[mote] for mote in quorum))
                    assert owed <= field.held_by(quorum), seed
    assert sure > 4 * len(seeds) and dated > len(seeds)
