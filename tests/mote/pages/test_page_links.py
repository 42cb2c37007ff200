"""The round of pages where links fail, and where a neighbour that has the key says odd things."""

from random import Random

import pytest

from frostline.formats import hops, waves
from frostline.formats.csl import MESSAGES_BYTES
from frostline.formats.limits import FRAME_BYTES, HOUR_S
from frostline.formats.malformed import Malformed
from frostline.mote.events import RoundDecided, TwinFound
from frostline.mote.pages.courier import Transfer
from frostline.mote.pages.rounds import PageRounds
from tests.support.hostile import mutate
from tests.support.mote.page_links import Seven
from tests.support.ram_tables import assert_within_caps


def test_the_longest_frames_fit_and_only_their_next_mote_opens_them():
    way, key = [1, 2, 65_535, 4], bytes(32)
    fragment = hops.Hop(hops.Fragment, way, 1, bytes(2 + hops.FRAGMENT_BYTES)).pack(key)
    assert len(fragment) == FRAME_BYTES
    assert (
        len(hops.Hop(waves.Report, way, 0, bytes(1 + hops.SHORT_BYTES_MAX)).pack(key)) == MESSAGES_BYTES - 1
    )
    assert hops.open_hop(key, 2, 65_535, fragment).way == way
    for wrong in (key, 3, 65_535), (key, 2, 1), (key, 2, 5), (b"\1" * 32, 2, 65_535):
        assert hops.open_hop(*wrong, fragment) is None
    assert hops.open_hop(key, 2, 4, fragment)  # which shares it
    assert hops.open_hop(key, 2, 4, hops.Hop(waves.Report, way, 1, bytes(9)).pack(key)) is None
    assert not any(hops.open_hop(key, 2, 65_535, fragment[:size]) for size in range(1, FRAME_BYTES))


@pytest.mark.parametrize(
    "parse", [waves.parse_wave, waves.parse_report, waves.parse_offer, waves.parse_outcome]
)
def test_a_message_that_ends_early_is_malformed(parse):
    for size in range(10):
        with pytest.raises(Malformed):
            parse(bytes(size))


@pytest.mark.parametrize(
    "cut",
    [set(), {(0, 1)}, {(0, 1), (1, 2), (1, 3), (1, 4), (0, 5), (0, 6)}],
    ids=["link", "two hops", "three"],
)
def test_the_longest_message_crosses_a_lossy_way(cut):
    mesh, rng, arrived, ends = Seven(), Random(1), [], []
    mesh.wait(HOUR_S / 3)
    mesh.passes = lambda a, b, _: (min(a, b), max(a, b)) not in cut and rng.random() > 0.15
    couriers = [host.mote.rounds._courier for host in mesh.hosts]
    couriers[1]._deliver = lambda *message: arrived.append(message)
    message = rng.randbytes(hops.FRAGMENTS_MAX * hops.FRAGMENT_BYTES)
    Transfer(couriers[0], 1, waves.Offer, message, ends.append)
    mesh.hosts[0].call("handle_timer")
    mesh.wait(450)
    assert (arrived, ends) == ([(0, waves.Offer, message)], [True])


def test_neighbours_that_take_20_seconds_to_answer_cost_few_frames():
    """As daemons do, on a busy host whose clock runs 600 times as fast."""
    mesh = Seven()
    mesh.delay_s = 10
    readings = set()
    for host in mesh.hosts:
        readings.add(host.offer())
        mesh.wait(HOUR_S / 2)
    assert mesh.sealed() == readings
    assert max(host.mote.radio.budget.spent() for host in mesh.hosts) < 200


def test_a_message_for_the_dead_is_given_up():
    mesh, ends = Seven(), []
    mesh.wait(HOUR_S / 3)
    mesh.passes = lambda a, b, _: 1 not in (a, b)
    Transfer(mesh.hosts[0].mote.rounds._courier, 1, waves.Outcome, b"frost", ends.append)
    mesh.hosts[0].call("handle_timer")
    mesh.wait(700)
    transfers = [one for host in mesh.hosts for one in host.mote.rounds._courier.transfers]
    assert len(ends) == 1 and not transfers


def test_a_page_whose_offers_are_all_lost_seals_by_another_wave_and_is_stored_once():
    mesh = Seven()
    mesh.hosts[0].offer()
    mesh.wait(HOUR_S / 3)
    reading = mesh.hosts[0].offer()

    def passes(sender, _receiver, frame):
        is_offer = hops.is_hop(frame) and hops.KINDS[frame[0] - hops.FIRST_KIND] is waves.Offer
        return not is_offer or mesh.hosts[sender].mote.rounds._branches[-1].wave.repeat

    mesh.passes = passes
    mesh.wait(HOUR_S / 2)
    assert reading in mesh.sealed() and sum(mesh.count(RoundDecided)) == 2
    assert {len(host.mote.state.pages.recent) for host in mesh.hosts} == {2}


def test_twins_count_for_nothing_and_give_up_their_id():
    mesh = Seven([*range(7), 6])
    mesh.wait(3 * HOUR_S)
    assert [host.mote.state.is_disowned for host in mesh.hosts] == [False] * 6 + [True] * 2
    assert mesh.count(TwinFound)[:6] == [0] * 6

    mesh = Seven([0, 1, 2, 3, 6, 6])  # five different votes would seal
    mesh.hosts[0].offer()
    mesh.wait(3 * HOUR_S)
    assert not mesh.sealed()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_no_garbled_message_under_the_key_stops_a_mote_or_overfills_it(monkeypatch, seed):
    rng, take = Random(seed), PageRounds._take_message

    def take_garbled(self, sender, kind, raw):
        take(self, sender, kind, mutate(rng, raw) if rng.random() < 0.05 else raw)

    monkeypatch.setattr(PageRounds, "_take_message", take_garbled)
    mesh = Seven()
    for _ in range(40):
        rng.choice(mesh.hosts).offer(rng.randbytes(64))
        mesh.wait(HOUR_S / 8)
        for host in mesh.hosts:
            assert_within_caps(host.mote)
    assert mesh.sealed()
