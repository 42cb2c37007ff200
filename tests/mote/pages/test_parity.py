"""Parities, which stand in for the fragments that a lossy link loses."""

from collections import Counter
from random import Random

import pytest

from frostline.formats import hops, waves
from frostline.formats.hops import FRAGMENT_BYTES, FRAGMENTS_MAX
from frostline.formats.limits import FRAME_BYTES, HOUR_S
from frostline.mote.pages.arrivals import Arrivals
from frostline.mote.pages.cars import cars_of
from frostline.mote.pages.courier import Transfer
from frostline.mote.pages.parity import ROWS, parities
from frostline.sim.eavesdropping import kind_of
from tests.support.hostile import mutate
from tests.support.mote.page_links import Seven

TAG = 7


def frames_of(rng, size):
    data = rng.randbytes(size - (zeros := rng.choice([0, 0, min(size, 3)]))) + bytes(zeros)
    cars = list(cars_of(data, 0, FRAGMENT_BYTES, TAG, -1))
    return data, cars, list(parities(data, TAG, rng.randrange(ROWS), 2 * len(cars)))


@pytest.mark.parametrize("seed", range(30))
def test_any_frames_as_many_as_the_fragments_give_the_message_and_until_then_the_rest_are_asked_for(seed):
    rng = Random(seed)
    count = rng.choice([1, 2, FRAGMENTS_MAX - 1, rng.randrange(1, FRAGMENTS_MAX)])
    data, cars, spares = frames_of(rng, count * FRAGMENT_BYTES - rng.choice([0, 1, 50, FRAGMENT_BYTES - 1]))
    arrivals = Arrivals(lambda: 0)
    for heard, frame in enumerate(rng.sample(cars + spares, count), 1):
        arrival = arrivals.add(1, bytes([TAG]), [frame] * rng.randint(1, 2))
        assert arrival.missing(count).bit_count() == count - heard
        assert arrivals.held_bytes() == heard * FRAME_BYTES
    assert b"".join(arrival.cars[number] for number in sorted(arrival.cars)) == data


@pytest.mark.parametrize("seed", range(10))
def test_garbled_frames_raise_nothing_and_take_bounded_room(seed):
    rng, arrivals = Random(seed), Arrivals(lambda: 0)
    _, cars, spares = frames_of(rng, rng.randrange(1, 4_000))
    for _ in range(200):
        frame = mutate(rng, rng.choice(cars + spares))
        arrival = arrivals.add(1, bytes([TAG]), [frame[:1] + bytes([TAG]) + frame[2:]])
        if rng.random() < 0.2 and not arrival.missing(rng.randint(1, FRAGMENTS_MAX)):
            arrivals.messages.remove(arrival)
        assert arrivals.held_bytes() <= 2 * FRAGMENTS_MAX * FRAME_BYTES


def frames_for_ten_messages(delivery, is_earlier_release=False):
    """By kind, those that mote 0 sends to get ten long messages to mote 1."""
    mesh, rng, arrived, sent = Seven(), Random(1), [], Counter()
    mesh.passes = lambda *_: rng.random() < delivery
    mesh.wait(0.6 * HOUR_S)

    def passes(sender, receiver, frame):
        is_counted = (sender, receiver) == (0, 1) and hops.is_hop(frame)
        is_parity = is_counted and kind_of(frame) is hops.Fragment and not frame[4]
        sent["parity" if is_parity else kind_of(frame)] += is_counted
        assert len(frame) <= FRAME_BYTES
        return rng.random() < delivery and not (is_parity and is_earlier_release)

    mesh.passes = passes
    sender, receiver = (host.mote.rounds._courier for host in mesh.hosts[:2])
    receiver._deliver = lambda _origin, _kind, message: arrived.append(message)
    messages = [rng.randbytes(20 * FRAGMENT_BYTES - 5) for _ in range(10)]
    for message in messages:
        Transfer(sender, 1, waves.Offer, message)
        mesh.hosts[0].call("handle_timer")
        mesh.wait(30)
    assert [one for one in arrived if one in messages] == messages
    return sent


def test_a_link_that_loses_half_needs_few_repairs_and_a_sound_one_no_parities():
    assert frames_for_ten_messages(0.5)[waves.Offer] < 90  # and about 200 with repairs alone
    assert not frames_for_ten_messages(0.95)["parity"]


def test_a_receiver_that_makes_no_use_of_parities_still_gets_each_message():
    assert frames_for_ten_messages(0.5, is_earlier_release=True)["parity"]
