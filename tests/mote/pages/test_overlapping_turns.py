"""At high rates a turn begins before the last has ended, and may not use the frames that are owed to that."""

from dataclasses import replace

import pytest

from frostline.formats.marks import HERE, HOLDS, parse_parts
from frostline.formats.waves import Offer, Outcome, Report
from frostline.mote.pages.page import Page
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    answer_for,
    changed,
    joined,
    offer_for,
    report_for,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import FULL_SIZE
from tests.support.stages import branch_of

BUSY = replace(FULL_SIZE, readings_per_hour=5_000)


def affords_in(host, nonce):
    """What the mote reports in that wave, in which its child has half of the motes."""
    tell(host, PARENT, called := wave(nonce))
    wait_for(host, lambda: branch_of(host.mote).wave.name == called.name)
    tell(host, CHILD, report_for(branch_of(host.mote).wave, 2, range(2, 1_500), HERE))

    def reports():
        return [one for one in told(host, Report) if one.name == called.name and not one.has_more]

    wait_for(host, reports)
    return reports()[-1].affords


def test_a_relay_keeps_the_frames_that_an_earlier_page_will_take_until_that_is_over():
    host = joined(MoteHost(config=BUSY))
    alone, beside_it = affords_in(host, 7), affords_in(host, 8)
    for nonce in 7, 8:
        tell(host, PARENT, Outcome(wave(nonce).name, 0, 0))
    assert 2 * beside_it < 0.8 * alone < affords_in(host, 9)


def voted_in(host, name):
    parts = b"".join(one.parts for one in told(host, Report) if one.name == name)
    return any(marks & HOLDS for marks, _, _ in parse_parts(parts))


@pytest.mark.parametrize(("late_s", "stores_both"), [(100, True), (300, False)])
def test_a_share_waits_a_while_for_that_of_a_page_which_it_has_overtaken(late_s, stores_both):
    host = joined(MoteHost(config=BUSY))
    earlier = offer_for(host)
    later = offer_for(joined(host, nonce=8), before=[wave(7).name])
    tell(host, PARENT, later)
    answer_for(host, late_s)
    tell(host, PARENT, earlier)
    answer_for(host, 60)
    assert (voted_in(host, wave(7).name), voted_in(host, wave(8).name)) == (stores_both, True)


@pytest.mark.parametrize(("heir", "offers"), [(9, 1), (10, 0)])
def test_only_the_next_leader_is_told_ahead_of_the_page(heir, offers):
    host = joined(MoteHost(config=BUSY), due_in_s=60)
    report = report_for(branch_of(host.mote).wave, 2, range(2, 20), HERE)
    tell(host, CHILD, changed(report, candidates=[heir]))
    tell(host, PARENT, changed(offer_for(host, heirs=[9]), batch=0, has_more=1, data=b""))
    answer_for(host, 10)
    assert len({one.number for one in told(host, Offer) if one.has_more}) == offers


@pytest.mark.parametrize(("pieces", "is_passed_on"), [(40, False), (70, True)])
def test_pieces_that_fill_an_offer_go_on_before_the_rest_have_come(pieces, is_passed_on):
    host = joined(MoteHost(config=BUSY))
    tell(host, CHILD, report_for(branch_of(host.mote).wave, 2, range(2, 200), HERE))
    offer, size = offer_for(host), host.mote.shape.symbol_bytes
    changed(offer.terms, batches=5, symbol_bytes=size, last_symbol_bytes=size)
    page = Page(BUSY, host.mote.shape, wave().name, offer.terms)
    data = b"".join(one.to_bytes(2) + bytes(page.piece_bytes - 2) for one in range(2, 2 + pieces))
    tell(host, PARENT, changed(offer, batch=0, has_more=1, data=data))
    answer_for(host, 10)
    assert any(one.data and one.has_more for one in told(host, Offer)) == is_passed_on
