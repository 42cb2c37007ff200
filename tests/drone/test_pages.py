"""The decoder of pages: what it asks for, what it gives back, and whom it names."""

from dataclasses import replace
from functools import cache
from random import Random

import pytest

from benchmarks.pages import Page, answer_file
from frostline.coding import reference
from frostline.coding.gf256 import PRODUCTS
from frostline.coding.share_system import coefficients_of, eliminate
from frostline.coding.shares import Coding, weights_of
from frostline.drone.decode import decode
from frostline.drone.pages import PageDecoder
from frostline.formats.answer import pack_answer, parse_answer
from frostline.formats.share import pack_share, pack_shares
from frostline.formats.survey import Survey

SURVEYS = {
    "full": (Survey("full", 3_000, 800, "guided", bytes(32)), 120, 0),
    "many silent": (Survey("full", 3_000, 800, "guided", bytes(32)), 60, 613),
    "wide field": (Survey("wide", 3_000, 800, "guided", bytes(32), chosen_quorum=300), 60, 0),
    "valley": (Survey("valley", 300, 80, "guided", bytes(32)), 40, 0),
    "camp": (Survey("camp", 64, 16, "guided", bytes(32)), 5, 0),
    "bench": (Survey("bench", 6, 2, "guided", bytes(32)), 2, 0),
}


@cache
def page_of(kind):
    survey, readings, absent = SURVEYS[kind]
    return Page(survey, readings, Random(kind), absent=absent)


def decoded(page, shares, suspects=()):
    decoder = PageDecoder(page.survey, page.name, suspects)
    for mote, raw in shares:
        decoder.add(mote, raw)
    decoder.solve(at_any_cost=True)
    return decoder.batches()


def honest(page, motes):
    return [(mote, page.share(mote)) for mote in motes]


def assert_whole(page, batches, polluters=()):
    assert [batches[number].readings for number in sorted(batches)] == page.batches
    assert all(batch.is_decoded and not batch.is_polluted for batch in batches.values())
    assert set().union(*(batch.polluters for batch in batches.values())) == set(polluters)


def rank_of(page, motes):
    coding = page.plan.coding
    vectors = [
        coefficients_of(coding, page.plan.row_of(mote), weights)
        for mote in motes
        for weights in weights_of(page.survey.mesh_key, page.name, mote, coding)
    ]
    return len(eliminate(b"".join(vectors), coding.unknowns, coding.unknowns)[1])


def orders_of(page):
    rng, group = Random(1), page.plan.group
    rows = rng.sample(range(0, page.motes, group), -(-page.motes // group))
    return {
        "at random": rng.sample(range(page.motes), page.motes),
        "a subtree": [*range(page.motes // 3, page.motes)],
        "whole rows": [mote for first in rows for mote in range(first, min(first + group, page.motes))],
    }


@pytest.mark.slow
def test_the_wide_elimination_gives_the_same_bytes_as_its_twin():
    native, rng = pytest.importorskip("frostline.coding.native"), Random(1)
    for _ in range(300):
        size, density = rng.choice([0, 1, 5, 33, 70, 300]), rng.choice([0.02, 0.3, 1])
        length, count = size + rng.randrange(not size, 40), rng.randrange(min(2 * size, 90) + 2)
        rows = bytes(rng.randrange(256) * (rng.random() < density) for _ in range(count * length))
        ours, theirs = native.eliminate(rows, size, length), reference.eliminate(rows, size, length)
        assert (ours[0], list(ours[1].items())) == (theirs[0], list(theirs[1].items()))
    for size, length in (-1, 2), (3, 2), (0, 0), (1, 3):
        with pytest.raises(ValueError, match="whole rows"):
            native.eliminate(b"four", size, length)


@pytest.mark.parametrize("kind", SURVEYS)
def test_a_quorum_decodes_however_it_is_picked(kind):
    page = page_of(kind)
    present = page.survey.quorum - (page.survey.deployed - page.motes)
    for order in orders_of(page).values():
        assert_whole(page, decoded(page, honest(page, order[:present])))


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["full", "many silent", "wide field", "valley", "camp"])
def test_a_flight_fetches_little_but_what_adds_rank_and_stops_at_the_first_mote_that_it_can(kind):
    page = page_of(kind)
    coding, every = page.plan.coding, (1 << len(page.batches)) - 1
    for order in orders_of(page).values():
        decoder, fetched = PageDecoder(page.survey, page.name), 0
        for met, mote in enumerate(order, 1):  # noqa: B007
            if decoder.wanted(mote, every, page.plan.row_of(mote)):
                assert decoder.add(mote, page.share(mote)) == every
                fetched += 1
                if decoder.solve():
                    break
        assert_whole(page, decoder.batches())
        assert rank_of(page, order[: met - 1]) < coding.unknowns == rank_of(page, order[:met])
        assert fetched <= (1.02 if coding.rows_each == 1 else 1.25) * coding.unknowns / coding.sums + 1
        assert decoder.wanted(order[-1], every | 1 << 40) == 1 << 40


def test_too_few_motes_give_nothing_and_say_what_is_missing():
    page = page_of("full")
    decoder = PageDecoder(page.survey, page.name)
    for mote, raw in honest(page, range(36 * 24)):
        decoder.add(mote, raw)
    assert not decoder.solve(at_any_cost=True)
    assert {one[1:2] + one[3:5] == ([], False, False) for one in decoder.batches().values()} == {True}
    assert decoder.missing_rank(0) == 18


def test_motes_may_lack_batches_and_give_a_share_in_pieces_or_twice():
    page, rng, shares = page_of("valley"), Random(2), []
    for mote in rng.sample(range(300), 70):
        parts = [part if rng.random() < 0.7 else b"" for part in page.parts(mote)]
        shares += [(mote, raw) for raw in pack_shares(page.plan.coding, page.plan.row_of(mote), 1, parts, 70)]
    assert_whole(page, decoded(page, shares + shares[:9]))


def spoilt(page, mote, how, rng):
    parts, other = page.parts(mote), (mote + page.motes // 2) % page.motes
    if how == "a bit":
        return page.share(mote, [bytes((parts[0][0] ^ 1,)) + parts[0][1:], *parts[1:]])
    if how == "noise":
        return page.share(mote, [rng.randbytes(len(part)) for part in parts])
    if how == "another's":
        return page.share(other)
    if how == "stale":
        return Page(
            page.survey, len(page.readings), Random(7), absent=page.survey.deployed - page.motes
        ).share(mote)
    return pack_share(Coding(3, 1, 2, 1), 0, 1, [b"odd"] * len(parts))


@pytest.mark.slow
@pytest.mark.parametrize("how", ["a bit", "noise", "another's", "stale", "another coding"])
@pytest.mark.parametrize("kind", ["full", "many silent", "wide field", "valley", "camp", "bench"])
def test_a_polluter_is_left_out_and_named(kind, how):
    page, rng = page_of(kind), Random(3)
    liar, *others = rng.sample(range(page.motes), page.survey.quorum + 1)
    if (raw := spoilt(page, liar, how, rng)) == page.share(liar):
        raw = spoilt(page, liar, "noise", rng)  # on a bench all shares are multiples of one symbol
    assert_whole(page, decoded(page, [(liar, raw), *honest(page, others)]), [liar])


def test_a_lone_polluter_is_passed_though_the_others_have_no_rank_to_spare():
    page, rng = page_of("valley"), Random(4)
    *others, liar = rng.sample(range(300), page.plan.coding.unknowns // page.plan.coding.sums + 1)
    assert rank_of(page, others) == page.plan.coding.unknowns
    assert_whole(
        page, decoded(page, [(liar, spoilt(page, liar, "noise", rng)), *honest(page, others)]), [liar]
    )


def test_many_unrelated_polluters_are_all_named():
    page, rng = page_of("full"), Random(5)
    motes = rng.sample(range(3_000), 920)
    shares = [(mote, spoilt(page, mote, "noise", rng)) for mote in motes[:10]] + honest(page, motes[10:])
    assert_whole(page, decoded(page, shares), motes[:10])


def test_where_all_motes_answer_a_fifth_may_lie_alike():
    page, rng = page_of("full"), Random(9)
    liars = set(rng.sample(range(3_000), 600))
    shares = [
        (mote, raw[:-1] + bytes([raw[-1] ^ (mote in liars)])) for mote, raw in honest(page, range(3_000))
    ]
    assert_whole(page, decoded(page, shares), liars)


def test_a_current_quorum_decodes_among_more_damaged_motes_than_any_search_gets_past():
    page, rng = page_of("full"), Random(10)
    motes, files = rng.sample(range(3_000), 920 + 800), []
    for place, mote in enumerate(motes):
        is_current = place >= 800
        share = page.share(mote) if is_current else spoilt(page, mote, "noise", rng)
        answer = parse_answer(page.survey, answer_file(page.survey, mote, [(page.name, share)], 3))
        files.append(pack_answer(page.survey, replace(answer, current=is_current)))
    found = decode(page.survey, files)
    assert (len(found.readings), found.complete) == (len(page.readings), True)
    assert [one.mote for one in found.suspects] == sorted(motes[:800])


@pytest.mark.slow
def test_a_subtree_that_one_false_frame_polluted_is_left_out():
    page, rng = page_of("full"), Random(6)
    coding, error, shares = page.plan.coding, rng.randbytes(108), []
    motes = rng.sample(range(3_000), 920)
    for mote in motes:
        parts = page.parts(mote)
        if 1_000 <= mote < 1_900:
            wrong = error.translate(PRODUCTS[1 + page.plan.row_of(mote)])
            sums = b"".join(
                reference.combine(one, wrong)
                for one in weights_of(page.survey.mesh_key, page.name, mote, coding)
            )
            parts[1] = reference.combine(b"\1\1", parts[1] + sums)
        shares.append((mote, page.share(mote, parts)))
    assert_whole(page, decoded(page, shares), [mote for mote in motes if 1_000 <= mote < 1_900])


def test_suspects_are_used_last_but_are_used():
    page = page_of("valley")
    motes = Random(7).sample(range(300), 92)
    assert_whole(page, decoded(page, honest(page, motes), suspects=set(motes[20:])))
    noisy = [(mote, spoilt(page, mote, "noise", Random(mote))) for mote in motes[:40]]
    assert_whole(page, decoded(page, noisy + honest(page, motes[40:]), suspects=set(motes[:40])), motes[:40])


def test_pollution_that_cannot_be_found_is_said_and_gives_no_value():
    page = page_of("valley")
    shares = [(mote, spoilt(page, mote, "noise", Random(mote))) for mote in range(0, 300, 4)]
    assert {one[1:2] + one[3:6] == ([], False, True, set()) for one in decoded(page, shares).values()} == {
        True
    }


def test_a_batch_that_a_captured_mote_made_up_is_outvoted():
    """It leaves the true reading out, and verifies, since every mote has the digest's key."""
    page = page_of("bench")
    forged = page.share(0, page.parts(0, [page.encoder_of(0, page.batches[1])]))
    decoder = PageDecoder(page.survey, page.name)
    decoder.add(0, forged)
    assert decoder.solve()
    assert decoder.wanted(1, 1, 0) == 1
    for mote, raw in honest(page, [1, 2, 3]):
        decoder.add(mote, raw)
        decoder.solve()
    batch = decoder.batches()[0]
    assert (batch.holders, batch.polluters, decoder.settled) == ({1, 2, 3}, {0}, 3)
    assert page.readings[0] in batch.readings


def test_bytes_that_are_no_share_are_noted_and_spoil_nothing():
    page = page_of("camp")
    decoder = PageDecoder(page.survey, page.name)
    assert decoder.add(9, b"\xff") == 0
    assert decoder.garbled == {9}


def test_a_polluter_that_one_page_exposes_no_longer_spoils_an_earlier_one():
    """A third are too many to find in the first page. In the second, their coding gives them away."""
    survey, rng = SURVEYS["valley"][0], Random(8)
    pages = [Page(survey, 12, rng, hour) for hour in (1, 2)]
    motes = [mote for mote in range(300) if mote % 9 < 3]  # so no row has shares to spare
    liars, files = motes[::3], []
    for mote in motes:
        shares = [spoilt(one, mote, "noise", rng) if mote in liars else one.share(mote) for one in pages]
        if mote in liars:
            shares[1] = pack_share(Coding(3, 1, 2, 1), 0, 1, [b"odd"])
        files.append(
            answer_file(survey, mote, [(one.name, raw) for one, raw in zip(pages, shares, strict=True)], 3)
        )
    alone = [
        (mote, spoilt(pages[0], mote, "noise", rng) if mote in liars else pages[0].share(mote))
        for mote in motes
    ]
    assert not decoded(pages[0], alone)[0].is_decoded
    found = decode(survey, files)
    assert (len(found.readings), found.complete) == (24, True)
    assert [tuple(one) for one in found.suspects] == [(mote, 2, 0) for mote in liars]
