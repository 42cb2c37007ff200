"""What keeps a trunk going: batches without the child's own readings, long ways round, and adoption."""

from random import Random

import pytest

from frostline.formats import hops, waves
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import BODY_BYTES, sign_reading
from frostline.formats.survey import Survey
from frostline.mote.events import RoundStarted
from frostline.mote.link.estimator import LinkEstimator
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.pages.courier import Transfer
from frostline.mote.pages.lifted import abridged, key_of, restored
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.hostile import mutate
from tests.support.known import known_bug, promised
from tests.support.mote.page_links import Seven
from tests.support.mote_host import MoteHost
from tests.support.slow_air import waits_on_slow_air

KEY = bytes(32)
PAYLOADS = {
    "random": lambda rng: rng.randbytes(64),
    "shared columns": lambda rng: b"".join(b"t=" + rng.randbytes(6) for _ in range(8)),
    "unequal": lambda rng: rng.randbytes(rng.randrange(20, 60)).ljust(64, b"\0"),
}


def two_batches(payload):
    """And the cargo of a child that has lifted two thirds of their readings, and others."""
    rng = Random(1)
    readings = [sign_reading(KEY, mote, mote, 60, payload(rng)) for mote in range(90)]
    batches = [pack_batch(KEY, BatchName(1, 2, at, 1), readings[at : at + 40], 32) for at in (0, 40)]
    lifted = [one for at, one in enumerate(readings) if at % 3]
    data = abridged(KEY, batches, [key_of(one[:BODY_BYTES]) for one in lifted])
    return batches, data, [b"\0\0" + one for one in lifted]


@pytest.mark.parametrize("kind", PAYLOADS)
def test_a_child_restores_batches_from_half_of_their_bytes_and_what_it_lifted(kind):
    batches, data, cargo = two_batches(PAYLOADS[kind])
    assert 2 * len(data) < sum(map(len, batches))
    assert restored(KEY, data, [*map(len, batches), 999], cargo) == b"".join(batches)
    assert len(cargo) == 7


def test_nothing_but_the_true_batches_is_ever_restored():
    batches, data, cargo = two_batches(PAYLOADS["random"])
    sizes, rng = [*map(len, batches)], Random(2)
    assert restored(KEY, data, sizes, cargo[1:]) == b""
    for _ in range(300):
        assert restored(KEY, mutate(rng, data), sizes, list(cargo)) in (b"", b"".join(batches))


def mesh_of(motes, are_linked):
    """After its first turn."""
    survey = Survey("trunk", motes, 100, DEFAULT_PROTOCOL, KEY, chosen_quorum=12, holders=4)
    mesh = Seven([])
    mesh.hosts = [MoteHost(config=survey.config_of(mote), rng=Random(mote)) for mote in range(motes)]
    mesh.passes = lambda a, b, _: are_linked(a, b)
    mesh.hosts[0].offer()
    mesh.wait(HOUR_S / 2)
    return mesh


def test_a_message_goes_seven_hops_round_a_link_that_has_no_helper():
    cut, arrived = set(), []
    mesh = mesh_of(8, lambda a, b: (a - b) % 8 in (1, 7) and {a, b} != cut)
    cut |= {0, 1}
    couriers = [host.mote.rounds._courier for host in mesh.hosts]
    deliver, message = couriers[1]._deliver, Random(1).randbytes(30 * hops.FRAGMENT_BYTES)
    couriers[1]._deliver = lambda *one: arrived.append(one) if one[1] is waves.Offer else deliver(*one)
    Transfer(couriers[0], 1, waves.Offer, message, lambda _: None).note_waiting(500)
    mesh.hosts[0].call("handle_timer")
    mesh.wait(120)
    assert arrived == [(0, waves.Offer, message)]


@pytest.mark.slow
@pytest.mark.parametrize("is_closed", [False, True], ids=["gathering", "serving"])
def test_the_children_of_a_dead_relay_go_to_its_parent_within_the_wave(is_closed):
    """On a ladder, which no one death parts."""
    dead = set()
    mesh = mesh_of(60, lambda a, b: (a // 2 == b // 2 or abs(a - b) == 2) and not {a, b} & dead)
    readings, turns = (
        {host.config.mote: host.offer() for host in mesh.hosts[::2]},
        sum(mesh.count(RoundStarted)),
    )
    passes = mesh.passes

    def until_a_relay_dies(sender, receiver, frame):
        branch = mesh.hosts[sender].mote.rounds._branches[-1]
        is_relay = branch.wave.turn == 2 and branch.wave.depth > 1 and branch.motes() > 14
        if is_relay and not dead and (branch.terms if is_closed else not branch._transfer):
            dead.add(sender)
        return passes(sender, receiver, frame)

    mesh.passes = until_a_relay_dies
    mesh.wait(PERIOD_MAX_S)
    assert dead and {one for mote, one in readings.items() if mote not in dead} <= mesh.sealed()
    assert sum(mesh.count(RoundStarted)) == turns + 1
    assert not any(one.wave.repeat for host in mesh.hosts for one in host.mote.rounds._branches)


@pytest.mark.slow
@pytest.mark.parametrize("has_room", [True, False])
def test_a_line_of_relays_seals_on_abridged_batches_or_asks_for_whole_ones(monkeypatch, has_room):
    take, kinds = Branch._take_batches, set()

    def take_batches(self, page, offer):
        kinds.add(offer.is_abridged)
        self.release_lifted(0 if has_room else 50_000)
        take(self, page, offer)

    mesh, rng = mesh_of(30, lambda a, b: abs(a - b) == 1), Random(1)
    monkeypatch.setattr(Branch, "_take_batches", take_batches)
    readings = {host.offer(rng.randbytes(64)) for host in mesh.hosts}
    mesh.wait(PERIOD_MAX_S)
    branches = [host.mote.rounds._branches[-1] for host in mesh.hosts]
    assert readings <= mesh.sealed() and 1 in kinds and not any(one.wave.repeat for one in branches)
    assert any(one._has_refused for one in branches) is not has_room


@pytest.mark.slow
def test_a_batch_is_abridged_if_there_is_ram_for_what_is_left_of_it(monkeypatch):
    take, kinds = Branch._take_batches, set()

    def take_batches(self, page, offer):
        kinds.add((self.wave.depth > 1, offer.is_abridged))
        take(self, page, offer)
        self._courier.free_bytes = lambda _: len(page.batches[0])

    mesh, rng = mesh_of(30, lambda a, b: abs(a - b) == 1), Random(1)
    monkeypatch.setattr(Branch, "_take_batches", take_batches)
    readings = {host.offer(rng.randbytes(64)) for host in mesh.hosts}
    mesh.wait(PERIOD_MAX_S)
    assert readings <= mesh.sealed() and (True, 1) in kinds


def test_a_link_that_was_lucky_in_discovery_is_found_out_by_the_calls_of_one_page():
    lucky, good = LinkEstimator(0), LinkEstimator(0)
    for link, misses in (lucky, [5] * 8), (good, [0, 1] * 4):
        link.recall(0.7, 12, 0.9)
        for missed in misses:
            link.note_calls(True, missed)
    assert lucky.prr_min < 0.45 and good.prr_min > 0.7


def waits_of_a_busy_source(delay_s, seed):
    rng, survey = Random(seed), Survey("slow", 15, 90, DEFAULT_PROTOCOL, KEY, chosen_quorum=10, holders=12)
    sources = rng.choices(range(15), [rank**-1.2 for rank in range(1, 16)], k=85 * 6)
    return waits_on_slow_air(
        survey,
        sources,
        85,
        lambda *_: rng.expovariate(1 / delay_s) if rng.random() > 0.25 else None,
        100 * seed,
    )


@pytest.mark.long
@pytest.mark.parametrize(
    ("delay_s", "seed"),
    [(1, 0), (2.5, 0), (5, 0), (5, 1), (5, 2), (5, 8), pytest.param(15, 1, marks=known_bug("S11"))],
)
def test_a_busy_source_is_in_time_where_frames_take_a_second_and_a_quarter_are_lost(delay_s, seed):
    """Answers that came after their calls were stopped once held every mote's patience at 30 s."""
    waits = waits_of_a_busy_source(delay_s, seed)
    with promised():
        assert sum(wait > 1.5 * HOUR_S for wait in waits) <= len(waits) / 100
