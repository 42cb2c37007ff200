"""Searches and calls of `rendezvous` that may go unanswered: they cost little where they must fail."""

from pathlib import Path
from random import Random

import pytest

from frostline.csv_files import rows_of
from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.frames import Join, Probe, RankReport
from frostline.mote.link.orders import NOTHING, Send, Sleep, ticks
from frostline.mote.mote import Mote
from frostline.rivals.rendezvous.contact import Contact
from frostline.rivals.rendezvous.header import SHARE_STEPS
from frostline.rivals.rendezvous.layer import Rendezvous
from frostline.rivals.rendezvous.schedule import AWAITING, STANDBY_PERIOD
from frostline.rivals.rendezvous.search import Searches
from tests.support.small_mesh import MOTES, small_mesh

SLEEPING = {"neighbours": 8, "loss": 0.1, "model": "cc2420", "link_layer": "rendezvous"}
HOUR = ticks(3_600)


def idle_mote(out: Path, k: int = 40) -> tuple[Mote, Rendezvous]:
    """It is between two rounds, and knows its neighbours."""
    simulator = small_mesh(out, radio=SLEEPING, k=k)
    simulator.run_until(0.5)
    mote = simulator.mesh.cores[5]
    assert isinstance(mote.radio.layer, Rendezvous)
    return mote, mote.radio.layer


def searched(motes: int, silent_for: int) -> tuple[int, int]:
    """By a mote that seals and has the allowance of so many, in 100 hours: ticks in all, and unaimed."""
    searches = Searches(Random(1))
    searches.resume(0, 0)
    searches.lost_links, searches.share = 1, motes * SHARE_STEPS
    first, total = searches.covered, 0
    while (now := searches.next_at) < 100 * HOUR:
        searches.note_round(now, has_sealed=True)
        length = searches.length(now, False, 1, silent_for, False)
        searches.done(now, length)
        total += length
    return total, searches.covered - first


@pytest.mark.parametrize("motes", [1, 2, 4, 10, 20])
def test_aimed_searches_leave_a_part_of_any_allowance_to_the_other_phases(motes: int) -> None:
    total, unaimed = searched(motes, HOUR)
    assert 0.3 * total < unaimed < total


def test_the_search_for_a_mote_that_stays_silent_falls_to_a_third() -> None:
    fresh, _ = searched(10, HOUR)
    assert searched(10, 24 * HOUR)[0] == pytest.approx(fresh / 2, rel=0.1)
    assert searched(10, 500 * HOUR) == pytest.approx((fresh / 3, fresh / 3), rel=0.1)


def test_a_mote_samples_twice_as_often_only_while_it_is_alone(tmp_path: Path) -> None:
    cut = {"at": 1.5, "until": 6, "kind": "partition", "motes": [5]}
    simulator = small_mesh(tmp_path, hours=10, radio=SLEEPING, fault=[cut])
    layer = simulator.mesh.cores[5].radio.layer
    for hour, samples in (1.4, 1), (5.5, 2), (9.5, 1):
        simulator.run_until(hour)
        assert samples * layer._samplings[0].period == pytest.approx(STANDBY_PERIOD, rel=0.01)
    simulator.run()
    wakes = [int(row["wakes"]) for row in rows_of(tmp_path / "radio.csv") if row["mote"] == "5"]
    assert wakes[9] < 2 * HOUR / STANDBY_PERIOD <= wakes[5]


def test_a_missing_mote_is_searched_for_though_others_have_been_added(tmp_path: Path) -> None:
    added = [{"at": 0.5, "motes": [20, 30, 40]}]
    cut = {"at": 3, "until": 8, "kind": "partition", "motes": [5]}
    simulator = small_mesh(tmp_path, hours=8, radio=SLEEPING, add=added, flight=[{"at": 1.5}], fault=[cut])
    simulator.run_until(7.5)
    assert simulator.mesh.cores[6].roster.stripe_sizes == (MOTES + 3,)
    assert any(core.radio.layer._searches.share for mote, core in simulator.mesh.cores.items() if mote != 5)


def test_a_caller_lets_some_standby_samples_pass_or_it_might_meet_another_at_every_one(
    tmp_path: Path,
) -> None:
    _, layer = idle_mote(tmp_path)
    peer = next(iter(layer.contacts.values()))
    gaps = set()
    for _ in range(12):
        peer.level, peer.failures, peer.attempts = AWAITING, 0, 3  # as when it has missed a round's beacon
        layer.send(bytes(8), Probe, (peer.mote,))
        layer.poll()
        calls: dict[int, int] = {}  # when each attempt began
        while peer.has_frames:
            if isinstance(layer.order, Send) and layer.order.channel == DRONE_CHANNEL:
                calls.setdefault(peer.attempts, layer.now)
            layer.now = layer.order.until if isinstance(layer.order, Sleep) else layer.now + ticks(0.02)
            layer.resume(NOTHING)
        gaps.add(round((calls[4] - calls[3]) / STANDBY_PERIOD))
    assert gaps == {1, 2}


def test_a_join_outlasts_an_exchange_that_breaks_off_though_an_answer_does_not() -> None:
    peer = Contact(1)
    peer.add(Join, b"join")
    peer.add(RankReport, b"report")
    peer.drop_answers(peer.next_inner())
    assert peer.next_inner() == [b"join"]
