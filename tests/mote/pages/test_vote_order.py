"""A mote's votes come in the order in which their pages were closed."""

from copy import copy
from itertools import permutations

from frostline.mote.pages.order import VoteOrder

PAGES = b"a", b"b", b"c"
VISIT = "visit", None


def test_a_boots_first_vote_takes_a_report_that_came_before_the_close():
    assert not VoteOrder().take_turn(b"b", [b"a"], None, 0)
    assert VoteOrder().take_turn(b"b", [], (0, 0), 0)


def test_a_page_is_stored_once():
    order = VoteOrder()
    assert [order.take_turn(b"b", [b"a"], (0, 0), 0) for _ in range(2)] == [True, False]


def test_a_late_mote_votes_only_if_the_page_names_its_last():
    for named, may_vote in ([b"a"], True), ([b"c"], False), ([], False):
        order = VoteOrder()
        assert order.take_turn(b"a", [], (0, 0), 0)
        assert order.take_turn(b"b", named, None, 0) == may_vote


def votes_in_every_history(order, done=(), early=(), voted=()):
    """Of joining three waves, the closing of their pages, the votes that follow both, and one visit."""
    closed = [page for step, page in done if step == "close"]
    assert list(voted) == sorted(voted, key=closed.index), done
    since = done[done.index(VISIT) :] if VISIT in done else ()
    stored_since = [page for page in voted if ("vote", page) in since]
    assert all(("close", page) in since for page in stored_since[1:]), done
    yield voted
    for step, page in [VISIT, *((step, page) for page in PAGES for step in ("join", "close", "vote"))]:
        after, visits = (*done, (step, page)), int(VISIT in done)
        if (step, page) in done:
            continue
        if step != "vote":
            is_early = step == "join" and page not in closed
            yield from votes_in_every_history(
                order, after, early + ((page, (order.votes, visits)),) * is_early, voted
            )
        elif ("join", page) in done and page in closed:
            then = copy(order)
            votes = then.take_turn(page, closed[: closed.index(page)], dict(early).get(page), visits)
            yield from votes_in_every_history(then, after, early, voted + (page,) * votes)


def test_votes_ascend_and_the_second_after_a_visit_is_of_a_later_page():
    """Each history begins with a join. The model has the others."""
    assert set(votes_in_every_history(VoteOrder(), (("join", b"a"),), ((b"a", (0, 0)),))) >= {
        *permutations(PAGES)
    }
