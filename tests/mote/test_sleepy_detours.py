"""Going round a faded link where each neighbour must be called, and every call is a frame of the budget."""

from pathlib import Path

import pytest

from frostline.formats.frames import (
    CODED,
    HELPERS_MAX,
    REPEATED,
    Coded,
    Detour,
    Fragment,
    Probe,
    RankReport,
    SubtreeReport,
    pack_inner,
)
from frostline.mote.events import Telemetry
from frostline.mote.link_layers.rendezvous.contact import Contact
from frostline.mote.round.detour import DetourHelper, Router
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import Timers
from tests.mote.test_vain_calls import idle_mote
from tests.support.mote_host import MoteHost, blank


def test_an_answer_by_a_detour_outlasts_an_exchange_that_breaks_off() -> None:
    peer = Contact(1)
    peer.add(Detour, b"detour")
    peer.add(RankReport, b"report")
    peer.drop_answers(peer.next_inner())
    assert peer.next_inner() == [b"detour"]


def test_what_a_receipt_leaves_out_goes_twice_more_and_before_the_probe_that_follows_it() -> None:
    peer = Contact(1)
    frames = [bytes((CODED | REPEATED, tag)) for tag in range(4)]
    for frame in frames:
        peer.add(Coded, frame)
    peer.add(Detour, b"probe")
    for train, tags in (frames, b"\0\2"), (frames[1::2], b"\1"):
        assert peer.take_train() == train
        assert not peer.next_inner()
        peer.take_receipt(tags)
    assert peer.take_train() == frames[3:]
    assert peer.next_inner() == [b"probe"]


def test_a_message_is_not_taken_for_a_fragment_that_had_its_number() -> None:
    mote = MoteHost().mote
    helper = DetourHelper(mote.radio, Timers(mote.clock))
    fragment, report = (
        Detour.along(7, 0, 0, (2, 1), pack_inner(one)) for one in (Fragment(1, b"data"), RankReport(0, 0, ()))
    )
    assert [bool(helper.on_detour(1, one)) for one in (fragment, report, report)] == [True, True, False]


def test_a_search_tries_a_neighbour_that_has_failed_once_and_leaves_a_poor_link_for_later(
    tmp_path: Path,
) -> None:
    mote, layer = idle_mote(tmp_path)
    target, unlucky, poor = mote.radio.neighbours.best(3)
    layer.contacts[target].failures = 9
    layer.contacts[unlucky].failures = 1
    for other in mote.radio.neighbours.best(48)[3:]:
        del mote.radio.neighbours.table[other]
    mote.radio.neighbours[poor].take_report(0.55)
    timers = Timers(mote.clock)
    router = Router(mote.radio, timers)
    while not layer.contacts[unlucky].has_frames and not router._search_ends_s:
        router.ask(lambda peers: Probe(tuple(peers)), [target])
    assert layer.contacts[unlucky].holds(Detour)
    assert not layer.contacts[poor].has_frames
    assert 5 < timers.next_s - timers.now_s < 30


@pytest.mark.parametrize(("motes", "batches", "helpers"), [(3, 0, 2), (30, 0, 3), (3, 1, 6), (90, 0, 6)])
def test_a_search_is_only_as_wide_as_its_branch_is_worth(
    tmp_path: Path, motes: int, batches: int, helpers: int
) -> None:
    mote, _ = idle_mote(tmp_path)
    tree = Tree(mote.radio, Timers(mote.clock), Telemetry(), slack=13, is_fading=True)
    tree.attach(1)
    tree.adopt(2, 77)
    assert tree.helpers_max(2) == HELPERS_MAX
    tree.children[2].report = blank(SubtreeReport, motes=motes, batches=batches)
    assert tree.helpers_max(1) == tree.helpers_max(2) == helpers
