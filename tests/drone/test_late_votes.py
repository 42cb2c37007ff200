"""The drone's verdicts and standings when pages seal weeks after they were stored (journal/late-seal.md)."""

from collections import Counter

import pytest

from frostline.drone.decode import decode
from frostline.drone.verdicts import hours_in_window
from frostline.formats.limits import HOUR_S
from tests.support.drone.late_field import MAY_LACK, MOTES, QUORUM, SURVIVORS, LateField

HOLDERS = range(5)  # of the page that seals late, which is just enough among the survivors
OTHERS = range(5, MOTES)
WITH_LOSERS = [0, 1, 5, 6]  # a quorum with just two of the holders


@pytest.fixture
def field(tmp_path):
    field = LateField(tmp_path)
    field.store(range(MOTES))
    return field


def behind_a_frontier(field, **options):
    """A page that cannot seal, and a flight over other motes that confirms its hour. Then a roll call."""
    page = field.store(HOLDERS, **options)
    for _ in range(6):
        field.store(range(MOTES))
    field.fly(OTHERS)
    assert set(field.verdicts()) == {"complete"} and not page.readings & field.home.keys()
    field.call_roll()
    return page


def current(field, motes=SURVIVORS):
    return {mote for mote, (_, is_current) in field.answers(motes).items() if is_current}


def standing(flight):
    return {mote for mote, visit in flight.visits.items() if visit.state == "current"}


def as_of_s(field, page):
    return field.judged[page.at_s // HOUR_S].complete_as_of_s


def test_a_page_that_seals_behind_the_frontier_comes_home_from_its_shares_as_sealed(field):
    page = behind_a_frontier(field)
    field.vote_late(SURVIVORS, [page])
    field.fly([5, 6, 0, 1], to_the_end=False)
    assert {field.home[one] for one in page.readings} == {"sealed"}
    assert set(field.verdicts()) == {"complete"} and as_of_s(field, page) == field.now_s


@pytest.mark.parametrize("rounds_after", [0, 1, 3])
def test_a_share_lost_weeks_before_its_late_vote_in_the_stream_voids_that_vote(field, rounds_after):
    """The model's first two trails. The fourth mote is read only from the frontier on, but for its vote."""
    page = behind_a_frontier(field)
    field.vote_late(SURVIVORS, [page])
    for _ in range(rounds_after):
        field.store(SURVIVORS)
    for mote in 0, 1:
        field.lose(mote, page)
    flight = field.fly([5, 6, 0, 1])
    assert page.sealed_s and as_of_s(field, page) < page.sealed_s and not field.falsely_complete()
    assert not standing(flight) & {0, 1} and current(field) == set(SURVIVORS) - {0, 1}


def test_an_index_is_read_back_to_its_late_vote_though_the_mote_was_met_before(field):
    page = field.store(HOLDERS)
    for _ in range(6):
        field.store(range(MOTES))
    field.fly(range(MOTES))
    field.call_roll()
    field.vote_late(SURVIVORS, [page])
    field.lose(0, page)
    assert standing(field.fly([6, 5, 4, 3, 2, 1, 0])) == set(SURVIVORS) - {0}


def test_a_rollback_that_takes_only_the_late_vote_record_leaves_no_vote(field):
    page, images = behind_a_frontier(field), {}
    field.vote_late(SURVIVORS, [page], between=lambda: images.update({m: field.image(m) for m in (0, 1)}))
    for mote in 0, 1:
        field.boot(mote, images[mote])
        field.lose(mote, page)
    field.store(SURVIVORS)
    assert current(field) == set(SURVIVORS) - {0, 1}
    field.fly(WITH_LOSERS)
    assert page.sealed_s and not field.falsely_complete()


def test_reboots_torn_writes_and_old_damage_during_the_wait_void_nothing(field):
    backlog = [field.store(SURVIVORS) for _ in range(2)]
    field.boot(0)
    field.tear(1)
    backlog += [field.store(SURVIVORS) for _ in range(2)]
    field.lose(2, backlog[1])
    field.call_roll()
    field.vote_late(SURVIVORS, backlog)
    field.store(SURVIVORS)
    assert all(page.sealed_s for page in backlog) and current(field) == set(SURVIVORS)
    assert standing(field.fly(SURVIVORS)) == set(SURVIVORS) and set(field.verdicts()) == {"complete"}


@pytest.mark.parametrize("has_a_killed_flight", [False, True])
def test_erasing_a_backlog_that_the_drone_has_fetched_costs_no_verdict(field, has_a_killed_flight):
    backlog = [field.store(SURVIVORS)]
    field.begin_segment()
    backlog += [field.store(SURVIVORS) for _ in range(3)]
    field.fly(SURVIVORS)
    field.call_roll()
    field.vote_late(SURVIVORS, backlog)
    field.store(SURVIVORS)
    if has_a_killed_flight:
        field.fly(SURVIVORS, lands=False)
    field.erase_oldest(SURVIVORS)
    field.fly(SURVIVORS)
    assert {one.complete_as_of_s for one in field.judged} == {field.now_s}


def test_erasing_a_backlog_that_nobody_fetched_costs_only_the_hours_before_the_next_visit(field):
    """The visit after the hole is older than the last cover's end, so times alone would join the two."""
    page = field.store(HOLDERS)
    field.begin_segment()
    field.now_s += HOUR_S
    field.visit(range(MOTES))
    visited_hour = field.now_s // HOUR_S
    for _ in range(2):
        for _ in range(4):
            field.store(range(MOTES))
        field.fly(OTHERS)
    field.call_roll()
    field.vote_late(SURVIVORS, [page])
    field.erase_oldest(HOLDERS)
    for _ in range(2):  # the second flight builds on the first one's frontier
        field.store(SURVIVORS)
        field.fly(SURVIVORS)
        assert page.sealed_s and not field.falsely_complete()
        assert {one.complete_as_of_s for one in field.judged[visited_hour + 1 :]} == {field.now_s}


def test_two_flags_outrank_any_number_of_motes_that_missed_the_outcome(field):
    page = field.store(SURVIVORS)
    field.fly(SURVIVORS)
    assert {field.home[one] for one in page.readings} == {"pending"}
    field.call_roll()
    field.vote_late(SURVIVORS, [page], hear=[5, 6])
    field.fly(SURVIVORS)
    assert {field.home[one] for one in page.readings} == {"sealed"}
    decoded = decode(field.survey, [file for file, _ in field.answers(SURVIVORS).values()])
    assert {one.state for one in decoded.readings} == {"sealed"} and decoded.complete


def test_a_missing_page_that_sealed_late_stands_for_its_own_hour_and_spoils_no_recent_one(field):
    """An old name for a new seal is otherwise put down to a slow clock. Motes 0 and 1 have the same row."""
    page = behind_a_frontier(field, row_of=lambda mote: max(mote, 1))
    field.vote_late(SURVIVORS, [page])
    field.fly(WITH_LOSERS)
    dates_s = [one.complete_as_of_s for one in field.judged]
    assert not field.falsely_complete() and as_of_s(field, page) < page.sealed_s
    assert set(dates_s[page.at_s // HOUR_S + 2 :]) == {field.now_s}
    field.fly(SURVIVORS)
    assert as_of_s(field, page) == field.now_s and not field.rosters.deadline.sealed_late


class History:
    """The steps of a late seal in their order, with faults and flights of any kind between them."""

    def __init__(self, field):
        self.field, self.rng, self.met = field, field.rng, Counter()
        self.keep_images()

    def play(self):
        rng = self.rng
        steps = [self.seal, *[self.store, self.next_segment] * rng.randint(1, 2)]
        steps += [*[self.seal] * 3, self.fly_over_others] * rng.randint(1, 2)
        steps += [self.field.call_roll, *[self.vote_late, self.lose, self.fly] * 2, self.seal, self.fly]
        for step in steps:
            step()
            while rng.random() < 0.3:
                rng.choice([self.seal, self.seal, self.restart, self.restart, self.lose, self.fly])()
        self.met["late seals"] = sum(page.is_open and bool(page.sealed_s) for page in self.field.pages)
        return self.met

    def most(self):
        roster = sorted(self.field.roster)
        return self.rng.sample(roster, len(roster) - self.rng.choice([0, 0, 1, MAY_LACK]))

    def keep_images(self):
        self.images = [self.field.image(mote) for mote in range(MOTES)]

    def seal(self):
        self.field.store(self.most())

    def store(self):
        self.field.store(self.rng.choice([HOLDERS, HOLDERS, HOLDERS, range(6)]))

    def next_segment(self):
        """A visit may follow, which fetches nothing."""
        self.field.begin_segment()
        self.field.now_s += HOUR_S
        self.field.visit(self.rng.choice([[], range(MOTES)]))

    def vote_late(self):
        waiting = [page for page in self.field.pages if page.is_open and not page.sealed_s]
        hear = self.rng.choice([None, self.most()[:3]])
        motes = self.rng.choice([SURVIVORS, SURVIVORS, SURVIVORS, self.most()])
        self.field.vote_late(motes, waiting[self.rng.choice([0, 0, 0, 1]) :], hear, self.keep_images)
        if self.rng.random() < 0.3:
            for mote in 0, 1:
                self.field.boot(mote, self.images[mote])
        self.seal()

    def lose(self):
        """Holders lose a share to damage, or erase their oldest segment."""
        field, rng = self.field, self.rng
        has_voted = any(page.is_open and page.sealed_s for page in field.pages)
        motes = rng.choice([[0, 1], [0, 1], HOLDERS] if has_voted else [[0], [5], [5], [6]])
        if rng.random() < 0.4:
            field.erase_oldest(motes)
        elif opened := [page for page in field.pages if page.is_open and (page.sealed_s or not has_voted)]:
            page = rng.choice(opened)
            for mote in motes:
                field.lose(mote, page)

    def restart(self):
        field, mote = self.field, self.rng.choice(SURVIVORS)
        self.rng.choice([field.boot, field.tear, field.wipe, lambda _: field.boot(mote, self.images[mote])])(
            mote
        )

    def fly_over_others(self):
        self.fly(self.rng.choice([OTHERS, OTHERS, range(MOTES)]))

    def fly(self, route=()):
        field, rng = self.field, self.rng
        route = route or rng.choice([[6, 5, 4, 3, 2, 1, 0], WITH_LOSERS[::-1], self.most()[:QUORUM]])
        lands = rng.random() < 0.85
        flight = field.fly(route, rng.random() < 0.7, lands)
        assert not field.falsely_complete()
        if lands and len(standing(flight)) >= QUORUM:
            self.met["verdicts owed"] += 1
            assert set(field.verdicts()[hours_in_window(field.survey, field.now_s).start :]) == {"complete"}
        answers = field.answers(flight.visits)
        assert not any(is_current and field.lacks_a_vote(mote) for mote, (_, is_current) in answers.items())
        self.met["lost votes"] += any(map(field.lacks_a_vote, answers))


@pytest.mark.slow
@pytest.mark.parametrize("seeds", [range(first, first + 12) for first in range(0, 48, 12)], ids=str)
def test_no_history_makes_a_verdict_or_a_standing_false_or_loses_a_verdict_that_is_owed(tmp_path, seeds):
    met = Counter()
    for seed in seeds:
        print("seed", seed)
        met += History(LateField(tmp_path, seed, window_hours=8 if seed % 4 == 0 else 48)).play()
    assert min(met[one] for one in ("late seals", "verdicts owed", "lost votes")) >= len(seeds) // 2, met
