"""A sender sends only what its receiver has room for, and a receiver makes that room first (S80)."""

from random import Random

import pytest

from frostline.formats.cargo import CARGO_BYTES, reading_in, weight_of
from frostline.formats.hops import (
    CAR_BYTES,
    DIGEST_BYTES,
    FIRST_CAR,
    FRAGMENT_BYTES,
    NO_ROOM,
    Fragment,
    digest_of,
)
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HERE
from frostline.formats.waves import Offer
from frostline.mote.pages.cars import cars_of
from frostline.mote.pages.context import HELD_BYTES_MAX
from frostline.mote.pages.courier import ASLEEP_S, AWAKE_S, Transfer
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    CHILD,
    FORECAST,
    PARENT,
    changed,
    hop_in,
    joined,
    offer_for,
    report_for,
    report_of,
    serve,
    tell,
)
from tests.support.small_mesh import small_mesh
from tests.support.stages import branch_of

FRAGMENTS = 32


class Link:
    """Mote 0 sends a long message to mote 1, of whose RAM only `free_bytes` are free."""

    def __init__(self, folder, free_bytes, is_fading=0):
        radio = {"neighbours": 5, "loss": 0.0, "model": "cc2420"}
        self.run = run = small_mesh(folder, motes=6, k=6, quorum=4, holders=3, radio=radio)
        run.run_until(0.2)
        self.sender, self.receiver = sender, receiver = run.mesh.cores[0].rounds, run.mesh.cores[1].rounds
        sender._courier.ways.take_forecast(changed(FORECAST.copy(), is_fading=is_fading))
        receiver._mote.radio.layer.expect_calls("helping", AWAKE_S, 0, HOUR_S)
        self.filler, self.arrived = HELD_BYTES_MAX - free_bytes - receiver.held_bytes(), []
        receiver._ram._held_bytes = lambda: receiver.held_bytes() + self.filler
        receiver._courier._deliver = lambda *one: self.arrived.append(one[2])
        self.message = message = Random(1).randbytes(FRAGMENTS * CAR_BYTES)
        sender._mote.timers.after(0, lambda: Transfer(sender._courier, 1, Offer, message).note_waiting(500))
        self._before = sender._mote.radio.budget.spent()

    def spent(self):
        return self.sender._mote.radio.budget.spent() - self._before


@pytest.mark.slow
@pytest.mark.parametrize(("is_fading", "free_bytes"), [(1, 0), (1, 3_000), (0, 0), (0, 3_000)])
def test_a_sender_waits_for_a_receiver_whose_ram_is_full(tmp_path, is_fading, free_bytes):
    """Only its first train is in vain."""
    link = Link(tmp_path, free_bytes, is_fading)
    link.run.run_until(0.3)
    assert link.message not in link.arrived and FRAGMENTS < link.spent() < 3 * FRAGMENTS
    link.filler = 0
    link.run.run_until(0.36)
    assert link.message in link.arrived


@pytest.mark.slow
def test_a_receiver_that_drops_what_it_took_and_never_says_so_does_not_drain_its_sender(tmp_path):
    """So does a mote of 0.6.0: it takes what fits, drops that, and asks for the rest."""
    link = Link(tmp_path, 3_000)
    courier = link.receiver._courier
    courier.radio.layer.train_room = lambda _, frames: min(frames, 25)
    courier.admit = lambda _: True
    link.receiver._make_room = lambda: courier.arrivals.messages.clear()
    link.run.run_until(0.3)
    assert link.message not in link.arrived and FRAGMENTS < link.spent() < 450


@pytest.mark.slow
def test_in_calm_weather_a_lost_answer_is_soon_asked_for_again(tmp_path):
    link = Link(tmp_path, 30_000)
    courier, answers_s = link.sender._courier, []
    take_answer = courier._take_answer

    def lose_the_first(*answer):
        answers_s.append(courier.timers.now_s)
        if len(answers_s) > 1:
            take_answer(*answer)

    courier._take_answer = lose_the_first
    link.run.run_until(0.25)
    assert link.arrived == [link.message] and answers_s[1] - answers_s[0] < 4


def test_a_reading_that_came_back_in_a_whole_batch_is_not_kept_twice():
    host = MoteHost()
    host.offer()
    host.offer()
    joined(host)
    first, second = report_of(host).cargo
    offer = offer_for(host, [reading_in(first)])
    offer.terms.batches, offer.has_more = 2, 1
    tell(host, PARENT, offer)
    assert branch_of(host.mote)._lifted == [second]


def test_a_sibling_waits_out_two_lost_calls_to_a_child_that_shares_its_trains():
    """Otherwise each would need trains of its own for the rest of the page."""
    host = joined()
    branch = branch_of(host.mote)
    tell(host, CHILD, report_for(branch.wave, 2, [CHILD], HERE))
    offer = offer_for(host)
    (child,) = branch.children()
    child.takes_batches = True
    tell(host, PARENT, offer)
    assert child.waiting_frames() and child.keeps_up(branch._mote.now_s() + 2 * ASLEEP_S)


def with_an_earlier_page(page_bytes, is_moving):
    """A mote that holds a page of one round, and has joined the next."""
    host = joined()
    serve(host)
    earlier = branch_of(host.mote)
    joined(host, nonce=8)
    earlier.page.held_bytes, earlier._wants_piece, earlier.is_busy = page_bytes, True, is_moving
    return host.mote.rounds, earlier, branch_of(host.mote)


@pytest.mark.parametrize("seed", range(40))
def test_a_train_is_taken_whole_or_not_at_all_and_the_least_valuable_makes_way(seed):
    rng = Random(seed)
    is_moving, frames, page_bytes = seed % 2, rng.randrange(11, 40), rng.randrange(34_000, 38_000)
    rounds, earlier, later = with_an_earlier_page(page_bytes, is_moving)
    without_readings = rounds.held_bytes() - weight_of(later.cargo)
    later.cargo = cargo = sorted(rng.randbytes(CARGO_BYTES) for _ in range((38_600 - page_bytes) // 100))
    needed = 116 * frames + 1_200
    fits, could_fit = (held + needed <= HELD_BYTES_MAX for held in (rounds.held_bytes(), without_readings))

    taken = rounds._mote.radio.layer.train_room(PARENT, frames)

    assert taken == (frames if could_fit or not is_moving else 0)
    assert not taken or rounds.held_bytes() + needed <= HELD_BYTES_MAX
    assert (earlier in rounds._branches) == (fits or is_moving)
    assert (later.cargo == cargo) == (fits or not is_moving or not taken)


def test_room_is_kept_for_the_rest_of_a_message_until_its_sender_falls_silent():
    host = joined()
    rounds, layer = host.mote.rounds, host.mote.radio.layer
    rounds._ram._held_bytes = lambda: rounds.held_bytes() + HELD_BYTES_MAX - 6_000
    layer.train = [bytes([FIRST_CAR + at]) + b"t" + bytes(CAR_BYTES) for at in range(15)]
    assert rounds._courier._assemble(2, 35, b"digt" + b"t", True) == (b"", 2**35 - 2**15)
    rounds._make_room()
    assert (layer.train_room(3, 20), layer.train_room(2, 20)) == (0, 20)
    layer.train = []
    assert rounds._courier._assemble(3, 20, b"digt" + b"u", True) == (b"", NO_ROOM | 2**20 - 1)
    host.wait(60)
    assert layer.train_room(3, 20) == 20


@pytest.mark.parametrize("seed", range(20))
def test_a_batch_of_the_page_is_not_copied_for_each_child_however_long_its_offer_is(seed):
    """An offer with a census is too long for a call. A leader once left its round for four such copies."""
    rng, host = Random(seed), joined()
    courier, batch = host.mote.rounds._courier, rng.randbytes(rng.randrange(3_000, 4_000))
    head, held = rng.randbytes(rng.randrange(60, 400)), courier.held_bytes()
    host.sent.clear()
    Transfer(courier, CHILD, Offer, head, bulk=batch, is_of_the_page=True)
    assert courier.held_bytes() - held < 600
    host.wait(0.1)
    sent = [hop for frame in host.sent if (hop := hop_in(host.mote.keys.key, 0, frame))]
    opening = next(hop.body for hop in sent if hop.kind is Offer)
    cars = {hop.body[0]: hop.body[2:] for hop in sent if hop.kind is Fragment}
    parts = [cars[FIRST_CAR + at] for at in range(opening[0])]
    assert opening[2 + DIGEST_BYTES :] + b"".join(parts) == head + batch


@pytest.mark.parametrize("is_keyed", [False, True], ids=["in a bare train", "from a mote with the key"])
@pytest.mark.parametrize("seed", range(30))
def test_a_false_parity_never_passes_for_a_lost_fragment(seed, is_keyed):
    """A train's frames have no MAC, and are too long for a parity to stand in for them (S100)."""
    rng, host = Random(seed), joined()
    courier, layer = host.mote.rounds._courier, host.mote.radio.layer
    message = rng.randbytes(rng.randrange(2, 40) * CAR_BYTES)
    cars = list(cars_of(message, 0, CAR_BYTES, 7, -1))
    opening, lost = digest_of(layer.mesh_key, message) + b"\7", rng.randrange(1, len(cars))
    stray = b"\0\7" + rng.randbytes(2 + FRAGMENT_BYTES)
    layer.train = cars[:lost] + [stray] * (not is_keyed) + cars[lost + 1 :]
    courier.arrivals.add(CHILD, b"\7", [stray] * is_keyed)
    assert courier._assemble(CHILD, len(cars), opening, True) == (b"", 1 << lost)
    layer.train = [cars[lost]]
    assert courier._assemble(CHILD, len(cars), opening, True)[0] == message * (not is_keyed)
    layer.train = cars
    assert not is_keyed or courier._assemble(CHILD, len(cars), opening, True) == (message, 0)
