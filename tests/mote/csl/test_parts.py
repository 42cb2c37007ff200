"""The parts of `csl` that need no radio, each alone."""

from collections.abc import Callable

import pytest

from frostline.formats.cc2420 import ON_S_PER_HOUR, TICKS_PER_S
from frostline.formats.csl import MESSAGES_BYTES, Beacon, pack_beacon
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.mote.link.mac import Parcel
from frostline.mote.link.neighbours import NEIGHBOURS_MAX, NeighbourTable
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import ANYONE, Heard
from frostline.mote.link_layers.csl import snapshot
from frostline.mote.link_layers.csl.agenda import Agenda, Step
from frostline.mote.link_layers.csl.beacons import take_beacon
from frostline.mote.link_layers.csl.jumps import Jumps
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.on_time import OnTime
from frostline.mote.link_layers.csl.outbox import (
    MESSAGES_MAX,
    RELAYED_FRAMES_MAX,
    TRAIN_FRAMES_MAX,
    Outbox,
    Queue,
)
from frostline.mote.link_layers.csl.peers import PEERS_MAX, Peers
from frostline.mote.link_layers.csl.sampler import Sampler
from frostline.mote.link_layers.csl.search import Search
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE, DENSE, STANDBY, period_of, signed
from tests.support.csl_field import Note, bulk, new_node, note

SECOND = TICKS_PER_S
MINUTE = 60 * SECOND
HOUR = 60 * MINUTE

# The agenda


class Watched(Step):
    was_missed = False

    def miss(self) -> None:
        self.was_missed = True


def agenda_of(*steps: Step) -> Agenda:
    agenda = Agenda()
    for step in steps:
        agenda.add(step)
    return agenda


def test_steps_come_in_order_of_time_and_those_that_cannot_begin_are_missed() -> None:
    late, soon, early = (Watched(start * SECOND, start * SECOND + 9) for start in (3, 2, 1))
    agenda = agenda_of(soon, late, early)
    assert agenda.first(0) is early
    assert agenda.first(2 * SECOND - 1) is late  # a radio takes more than a tick to wake
    assert (early.was_missed, soon.was_missed, late.was_missed) == (True, True, False)


def test_a_call_keeps_clear_of_firm_steps_alone() -> None:
    agenda = agenda_of(Step(SECOND, 2 * SECOND), Step(5 * SECOND, 6 * SECOND, is_firm=False))
    free = agenda.clash(0, SECOND - 1)  # the processor needs time between the two
    assert free is not None and free > 2 * SECOND
    assert agenda.clash(free, 9 * SECOND) is None
    assert agenda.clash(0, SECOND // 2) is None


# The outbox


def queue_of(*parcels: Parcel) -> Queue:
    outbox = Outbox()
    for parcel in parcels:
        outbox.add(1, parcel)
    return outbox.queue_for(1)


def call_once(queue: Queue) -> list[bytes]:
    """What the call and its train bring, if it is acknowledged."""
    parcels = queue.next_parcels()
    queue.note_sent(parcels)
    queue.note_acknowledged()
    return [frame for parcel in parcels for frame in (*parcel.cars, parcel.frame) if frame]


def test_messages_keep_their_order_and_share_a_call_while_they_fit() -> None:
    texts = [bytes((number,)) * (MESSAGES_BYTES // 2 - 1) for number in range(3)]
    queue = queue_of(*map(note, [texts[0], *texts]))
    assert [call_once(queue), call_once(queue)] == [texts[:2], texts[2:]]


@pytest.mark.parametrize("size", [MESSAGES_BYTES - 1, MESSAGES_BYTES, FRAME_BYTES])
def test_a_message_of_any_length_has_a_way_to_go(size: int) -> None:
    assert call_once(queue_of(note(bytes(size)))) == [bytes(size)]


def test_a_retransmission_carries_just_what_may_have_arrived() -> None:
    queue = queue_of(first := note(b"first"))
    queue.note_sent(queue.next_parcels())
    queue.parcels.append(note(b"second"))
    assert queue.next_parcels() == [first]


def test_a_message_never_overtakes_bulk_frames() -> None:
    queue = queue_of(*bulk(3), note(b"had them?"))
    assert [call_once(queue), call_once(queue)] == [[parcel.frame for parcel in bulk(3)], [b"had them?"]]


def test_no_message_shares_the_fate_of_anothers_train() -> None:
    long = note(b"long")
    long.cars = [b"car"]
    queue = queue_of(note(b"before"), long, note(b"after"))
    assert [call_once(queue) for _ in range(3)] == [[b"before"], [b"car", b"long"], [b"after"]]


def test_what_is_withdrawn_goes_whether_or_not_it_has_been_tried() -> None:
    queue = queue_of(tried := note(b"tried"))
    queue.note_sent(queue.next_parcels())
    queue.parcels += (waiting := note(b"waiting")), note(b"wanted")
    for parcel in tried, waiting:
        queue.withdraw(parcel)
    assert not queue.sent and call_once(queue) == [b"wanted"] and not queue.parcels


@pytest.mark.parametrize(
    ("flags", "cap"),
    [
        ({}, MESSAGES_MAX),
        ({"is_bulk": True}, TRAIN_FRAMES_MAX),
        ({"is_bulk": True, "is_relayed": True}, RELAYED_FRAMES_MAX),
    ],
    ids=["messages", "bulk", "relayed"],
)
def test_the_caps_hold_for_all_neighbours_together(flags: dict[str, bool], cap: int) -> None:
    outbox = Outbox()
    for number in range(1_000):
        outbox.add(number % PEERS_MAX, Parcel(number.to_bytes(2), Note, **flags))
    assert sum(len(one.cars) or 1 for queue in outbox.queues.values() for one in queue.parcels) == cap


# The sampler, and jumps


def test_it_samples_as_often_as_any_expectation_asks_and_says_when_that_changes() -> None:
    clock = LinkClock(1)
    sampler, began = Sampler(clock), clock.now
    sampler.expect("long", 4, began + SECOND, began + 9 * SECOND)
    sampler.expect("short", 2, began + 3 * SECOND, began + 5 * SECOND)
    levels = []
    for _ in range(5):
        sampler.update(may_answer=True)
        levels.append(((clock.now - began) / SECOND, sampler.level))
        clock.read(min((sampler.changes_at - began) / SECOND, 99))
    assert levels == [(0, STANDBY), (1, 4), (3, 2), (5, 4), (9, STANDBY)]


def test_a_mote_that_may_not_answer_samples_only_for_the_drone() -> None:
    sampler = Sampler(LinkClock(1))
    sampler.expect("calls", DENSE, 0, 1e12)
    sampler.update(may_answer=False)
    assert sampler.level == STANDBY


def test_samples_fall_on_multiples_of_the_period_by_the_link_clock() -> None:
    clock = LinkClock(1)
    clock.note_temperature(-30)
    clock.read(777.7)
    sampler = Sampler(clock)
    sampler.update(may_answer=True)
    sampling, period = sampler.sampling, period_of(STANDBY)
    for number in range(10):
        assert (clock.at(sampling.tick_of(number)) + 1) % period < 2


@pytest.mark.parametrize(("apart_s", "is_unsteady"), [(60, True), (5 * HOUR_S, False)])
@pytest.mark.parametrize("jump_s", [-1e6, 1e6])
def test_only_jumps_that_come_close_together_make_a_clock_unsteady_and_only_for_a_while(
    apart_s: float, is_unsteady: bool, jump_s: float
) -> None:
    clock = LinkClock(1)
    sampler = Sampler(clock)
    jumps, clock_s = Jumps(clock, sampler), 0.0
    for _ in range(2):
        assert not jumps.is_unsteady
        clock.read(clock_s := clock_s + apart_s)
        clock.read(clock_s := clock_s + jump_s)
        jumps.note_jump()
    sampler.update(may_answer=True)
    assert jumps.is_unsteady == (sampler.level < STANDBY) == is_unsteady
    clock.read(clock_s + 3 * HOUR_S)
    sampler.update(may_answer=True)
    assert not jumps.is_unsteady and sampler.level == STANDBY


# Peers


def peers_of(*motes: int, is_member: Callable[[int], bool] = lambda mote: True) -> Peers:
    """Each was heard at time 0 with no offset, and has a good link."""
    peers = Peers(NeighbourTable(0), is_member)
    for mote in motes:
        peers.meet(mote, 0, 0)
        peers.links[mote].recall(0.9, 50, 0.9)
    return peers


def test_one_stamp_that_does_not_fit_may_be_a_replay_and_two_that_agree_are_a_jump() -> None:
    peers = peers_of(1)
    for time, offset, believed in (SECOND, 50_000, 0), (2 * SECOND, 90_000, 0), (3 * SECOND, 90_000, 90_000):
        peer = peers.meet(1, time, time + offset)
        assert peer.clock.offset_at(time) == believed


def test_a_neighbour_that_is_lost_is_believed_at_once() -> None:
    peers = peers_of(1)
    peer = peers.table[1]
    peer.failures, peer.lost_at = 3, 0
    peers.meet(1, HOUR, HOUR + 900_000)
    assert (peer.clock.offset_at(HOUR), peer.failures) == (900_000, 0)


def test_a_crowd_of_strangers_neither_overfills_the_table_nor_pushes_out_a_good_link() -> None:
    peers = peers_of(1)
    for mote in range(2, 500):
        peers.meet(mote, 0, 0)
    assert 1 in peers.table and len(peers.table) <= NEIGHBOURS_MAX


# The search


def lose(peers: Peers, *motes: int) -> None:
    for mote in motes:
        peers.table[mote].failures = 9


def searched(search: Search, hours: int, is_connected: bool, since: int = HOUR) -> tuple[int, float]:
    """The sweeps in so long, and the seconds of partial ones."""
    sweeps, partial = 0, 0
    for now in range(since, since + hours * HOUR, MINUTE):
        if is_connected:
            search.note_connected(now, lacks_motes=True)
        if search.wants_sweep(now):
            search.note_sweep(now)
            sweeps += 1
        else:
            partial += search.take_partial(now)
    return sweeps, partial / SECOND


@pytest.mark.parametrize("is_doubted", [False, True])
def test_a_mote_whose_neighbours_all_answer_never_searches(is_doubted: bool) -> None:
    search = Search(peers_of(1, 2))
    if is_doubted:
        search.doubt_clock(HOUR)
    assert searched(search, 24, is_connected=True) == (0, 0)


def test_a_lost_neighbour_is_worth_partial_sweeps_unless_it_was_written_off() -> None:
    for is_member in True, False:
        peers = peers_of(1, 2, is_member=lambda mote, is_member=is_member: is_member)
        lose(peers, 2)
        sweeps, partial_s = searched(Search(peers), 24, is_connected=True)
        assert not sweeps and bool(partial_s) == is_member and partial_s < 24 * 2


def test_the_search_for_a_neighbour_that_stays_silent_falls_to_a_third_and_never_ends() -> None:
    peers = peers_of(1, 2)
    lose(peers, 2)
    peers.table[2].lost_at = 0
    fresh_s, late_s = (searched(Search(peers), 1, True, hour * HOUR)[1] for hour in (2, 500))
    assert fresh_s and late_s == pytest.approx(fresh_s / 3, rel=0.1)


def test_a_mote_that_misses_a_neighbour_since_its_clock_jumped_sweeps() -> None:
    peers = peers_of(1, 2)
    search = Search(peers)
    search.doubt_clock(HOUR)
    lose(peers, 2)
    assert searched(search, 24, is_connected=True)[0] == 1


def test_a_mote_that_loses_all_its_neighbours_sweeps_once_in_case_a_jump_went_unnoticed() -> None:
    peers = peers_of(1, 2)
    lose(peers, 1, 2)
    sweeps, partial_s = searched(Search(peers), 24, is_connected=False)
    assert sweeps == 1 and partial_s


def test_a_mote_that_boots_alone_sweeps_at_once_then_ever_more_seldom_but_never_gives_up() -> None:
    search = Search(peers_of())
    search.boot_alone(HOUR)
    assert search.wants_sweep(HOUR)
    first_day, _ = searched(search, 24, is_connected=False)
    next_days, _ = searched(search, 48, is_connected=False, since=25 * HOUR)
    assert 0 < next_days < first_day / 2


# The snapshot


def station_at(clock_s: float) -> Station:
    return new_node(clock_s).layer.station


@pytest.fixture
def old() -> Station:
    """It knows three neighbours, whose clocks run 20, 40 and 60 ppm fast. The second is faint."""
    station = station_at(0)
    station.clock.note_temperature(-10)
    for clock_s in range(0, 3 * HOUR_S + 1, 1_800):
        station.clock.read(clock_s)
        now = station.clock.now
        for mote in 1, 2, 3:
            station.meet(mote, now, round(now + mote * (700_000 + 20e-6 * ticks(clock_s))) % CYCLE, False)
    for mote, heard in (1, 30), (2, 0), (3, 20):
        station.links[mote].note_beacons(heard, 30)
    return station


def test_a_snapshot_foresees_the_samples_of_the_mote_and_of_its_best_neighbours(old: Station) -> None:
    fields, new = snapshot.take(old), station_at(4 * HOUR_S)
    assert len(fields) == snapshot.FIELDS and snapshot.resume(new, fields)
    old.clock.read(4 * HOUR_S)
    assert abs(signed(new.clock.now - old.clock.now)) < 2
    assert new.peers.table.keys() == {1, 3}
    for mote, peer in new.peers.table.items():
        foreseen = old.peers.table[mote].clock.offset_at(old.clock.now)
        assert abs(signed(peer.clock.offset_at(new.clock.now) - foreseen)) < ticks(0.001)


@pytest.mark.parametrize("hour", [2, 100], ids=["from the future", "days old"])
def test_a_snapshot_that_the_clock_belies_is_not_tried(old: Station, hour: int) -> None:
    new = station_at(hour * HOUR_S)
    assert not snapshot.resume(new, snapshot.take(old)) and not new.peers.table


@pytest.mark.parametrize("absurd", [-(1 << 48), -1, 0, 1 << 20, 1 << 48])
def test_no_field_of_a_snapshot_can_give_a_mote_an_impossible_clock_or_neighbour(
    old: Station, absurd: int
) -> None:
    fields = snapshot.take(old)
    for place in range(7):
        new = station_at(4 * HOUR_S)
        snapshot.resume(new, (*fields[:place], absurd, *fields[place + 1 :]))
        assert abs(new.clock.rate) < 1e-3 and new.peers.table.keys() <= {1, 3}
        assert all(abs(peer.clock.rate_ppm) < 1e3 for peer in new.peers.table.values())


# The radio's time


@pytest.mark.parametrize(("frames", "on_s"), [(0, 0.01), (1, 0.005), (1, 0.5), (56, 0.25)])
def test_the_budget_runs_out_before_the_radios_time_does(frames: int, on_s: float) -> None:
    budget = new_node().budget
    on_time, orders = OnTime(budget), 0
    while budget.frames_left() and orders * on_s < ON_S_PER_HOUR:
        on_time.charge(frames, on_s)
        orders += 1
    assert not budget.frames_left() and budget.spent() >= orders * frames


def test_short_frames_cannot_save_up_much_time_for_later() -> None:
    budget = new_node().budget
    on_time = OnTime(budget)
    on_time.charge(1_000, 1.0)
    assert budget.spent() == 1_000
    on_time.charge(0, 10.0)
    assert budget.spent() > 1_100


def test_a_sweep_is_paid_for_beforehand_and_only_once() -> None:
    budget = new_node().budget
    on_time = OnTime(budget)
    assert on_time.prepay(ticks(7.5))
    paid = budget.spent()
    on_time.charge(0, 7.5)
    assert budget.spent() == paid > 100
    assert sum(on_time.prepay(ticks(7.5)) for _ in range(20)) < 6 and budget.bulk_left()


def test_a_debt_leaves_the_frames_that_are_kept_for_the_drone() -> None:
    budget = new_node().budget
    OnTime(budget).charge(0, 1_000.0)
    assert budget.take_unproven(is_new=True)


def test_a_peer_whose_link_has_been_pushed_out_can_still_report() -> None:
    station = new_node().layer.station
    for mote in range(1, 1 + station.links.capacity):
        station.meet(mote, 0, 0, False)
    station.links.meet(99)
    for mote in list(station.peers.table):
        assert station.meet(mote, 1, 1, False)
        station.take_report(mote, 90)
    assert len(station.links.table) <= station.links.capacity


@pytest.mark.parametrize(
    ("is_search", "is_forged", "places"), [(True, False, 1), (False, False, 0), (True, True, 0)]
)
def test_only_searches_take_a_good_links_place_and_unmeasured_ones_share_it(
    is_search: bool, is_forged: bool, places: int
) -> None:
    station = new_node().layer.station
    known = list(range(1, 1 + station.links.capacity))
    for mote in known:
        station.meet(mote, mote, 0, False)
        station.links[mote].note_beacons(30, 30)
    key = b"another key" if is_forged else station.key
    for stranger in range(30, 60):
        frame = pack_beacon(key, stranger, Beacon(is_search, False, 0, 0, 0, False, ()))
        assert bool(take_beacon(station, Heard(stranger, ANYONE, frame, SECOND))) == bool(places)
    assert [mote for mote in station.peers.table if mote in known] == known[places:]
