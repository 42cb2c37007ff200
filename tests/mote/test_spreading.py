"""While nothing can seal, a pending reading reaches the motes that it can, and goes only a few times."""

from collections import Counter
from itertools import cycle, islice
from random import Random

import pytest

from frostline.formats.survey import HOUR_S
from frostline.mote.round.commit import Disseminating
from frostline.mote.round.participant import Participant
from frostline.mote.storage.store import Store
from tests.mote.test_store import store_round
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily, started


@pytest.fixture
def desk(tmp_path, monkeypatch) -> Desk:
    """Half of its motes are dead."""
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 16, "--quorum", 5, motes=range(8))
    desk.until(2)
    return desk


def part(desk: Desk, hours: float, *motes: int) -> None:
    desk.apart = set(motes)
    desk.wait(hours * HOUR_S)


def share_one_round(desk: Desk) -> None:
    """Until mote 0 has heard the decision of a round that all were in."""
    desk.apart = set()
    for _ in range(3_000):
        desk.wait(10)
        first, *others = [host.mote.election.round for host in desk.hosts.values()]
        if first and first.has_ended and all(other and other.name == first.name for other in others):
            return
    raise AssertionError("they never shared a round")


def comes_home_without(desk: Desk, reading: str, *dead: int) -> bool:
    desk.kill(*dead)
    desk.fly("--trust-clock")
    return reading in desk.export()[0]


@pytest.mark.parametrize(
    ("side", "hours"),
    [((0,), 20), ((0,), 0), ((0, 1), 20), pytest.param((0, 1), 0, marks=known_bug("M21"))],
    ids=["alone", "alone, and it blinks again", "two", "two, and it blinks again"],
)
def test_a_reading_crosses_a_link_that_first_came_back_for_only_one_round(desk: Desk, side, hours) -> None:
    part(desk, 2, *side)
    reading = desk.awake()[0].offer()
    part(desk, 2, *side)
    share_one_round(desk)
    part(desk, 2, *side)
    share_one_round(desk)
    part(desk, hours)
    with promised():
        assert comes_home_without(desk, reading, *side)


def test_an_earlier_partition_costs_a_later_reading_no_turn(desk: Desk) -> None:
    part(desk, 2, 0)
    desk.awake()[0].offer()
    part(desk, 2, 0)
    part(desk, 4)
    part(desk, 2, 0)
    reading = desk.awake()[0].offer()
    part(desk, 2, 0)
    part(desk, 5, 0, 1)
    share_one_round(desk)
    part(desk, 1.5)
    assert comes_home_without(desk, reading, 0, 1)


def test_a_round_whose_codewords_reached_nobody_has_spread_nothing(desk: Desk, monkeypatch) -> None:
    start = Disseminating.start

    def start_and_be_cut_off(self: Disseminating, *arguments) -> float:
        if self.assignment.batches and self._tree.parent is None and not desk.apart:
            desk.apart = {self._participant.config.mote}
        return start(self, *arguments)

    while not (roots := [m for m, host in desk.hosts.items() if host.mote.election.hint().is_next_root]):
        desk.wait(60)
    reading = desk.awake()[roots[0]].offer()
    with monkeypatch.context() as patch:
        patch.setattr(Disseminating, "start", start_and_be_cut_off)
        while not desk.apart:
            desk.wait(10)
    assert desk.apart == {roots[0]}
    desk.wait(HOUR_S / 3)
    part(desk, 8)
    assert comes_home_without(desk, reading, roots[0])


@pytest.mark.parametrize("at_the_vote", [True, False])
def test_its_codewords_are_durable_by_the_vote_and_its_outcome_by_the_end(desk: Desk, at_the_vote: bool):
    """A daemon keeps all that is not synced in its RAM."""
    take_decision, seen = Participant.take_decision, set()
    desk.awake()[0].offer()

    def look(self: Participant, *arguments) -> None:
        was_synced = not self._store._log._uncommitted
        take_decision(self, *arguments)
        if self._stored:
            seen.add(self.config.mote)
            assert was_synced if at_the_vote else not self._store._log._uncommitted

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Participant, "take_decision", look)
        desk.wait(2 * HOUR_S)
    assert len(seen) == len(desk.hosts)


def test_sources_that_keep_restarting_do_not_crowd_out_a_dead_motes_readings(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, "--readings-per-hour", 20, motes=range(7))
    rng = Random(1)
    readings = [desk.awake()[6].offer(rng.randbytes(64)) for _ in range(30)]
    desk.until(4)
    desk.kill(6)
    for hour in range(4, 44):
        readings += offer_steadily(desk, 18, range(hour, hour + 1), 0, rng)
        desk.kill(hour % 6)
        desk.start(hour % 6)
    desk.wait(2 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert set(readings) <= set(desk.export()[0])


@pytest.mark.parametrize(("rounds", "has_sealed", "sent"), [(5, False, 2), (20, False, 1), (20, True, 2)])
def test_a_boot_holds_old_readings_back_only_in_a_stall_with_little_room(
    host: MoteHost, rounds: int, has_sealed: bool, sent: int
) -> None:
    host.offer()
    for tick in range(1, rounds + 1):
        host.jump(2)
        store_round(host.mote.store, tick, int(has_sealed and tick == rounds))
    host.offer()
    assert len(host.reboot().mote.source.choose(False, 0)[0]) == sent


def test_rounds_in_which_a_source_was_alone_do_not_pass_for_having_spread_its_readings(
    tmp_path, monkeypatch
) -> None:
    monkeypatch.setattr(Store, "has_room_to_spread_again", lambda _: False)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    for mote in range(1, 7):
        desk.kill(mote)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer(bytes(64)))
        desk.wait(HOUR_S)
    for mote in range(1, 7):
        desk.start(mote)
    desk.kill(0)
    desk.start(0)
    desk.wait(8 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert set(readings) <= set(desk.export()[0])


@pytest.mark.parametrize(
    "hours_apart", [2, pytest.param(0, marks=known_bug("M21"))], ids=["while cut off", "as they rejoin"]
)
def test_what_two_motes_took_while_cut_off_is_spread_though_its_source_restarts_with_little_room(
    tmp_path, monkeypatch, hours_apart: int
) -> None:
    monkeypatch.setattr(Store, "has_room_to_spread_again", lambda _: False)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    desk.until(2)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer())
        part(desk, 1, 0, 1)
    desk.kill(0)
    desk.start(0)
    part(desk, hours_apart, 0, 1)
    part(desk, 8)
    desk.kill(0, 1)
    desk.fly("--trust-clock")
    with promised():
        assert set(readings) <= set(desk.export()[0])


@pytest.mark.parametrize("first", [1, pytest.param(2, marks=known_bug("M19"))])
def test_a_small_first_round_after_a_boot_does_not_send_all_again_where_there_is_no_room(
    host: MoteHost, first: int
) -> None:
    host.offer()
    [old] = host.mote.store.pending
    for tick in range(1, 21):
        host.jump(2)
        store_round(host.mote.store, tick, 0)
    booted = host.reboot()
    booted.mote.source.note_spread([], first, [])
    sent = rounds_of(booted, [6] * 4, [[1]])
    with promised():
        assert old not in sent


@known_bug("M21")
def test_a_source_that_restarts_after_its_only_partner_has_died_spreads_what_the_two_held(
    tmp_path, monkeypatch
) -> None:
    monkeypatch.setattr(Store, "has_room_to_spread_again", lambda _: False)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    desk.until(2)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer())
        part(desk, 1, 0, 1)
    desk.kill(0, 1)
    desk.start(0)
    part(desk, 3, 0)
    part(desk, 8)
    with promised():
        assert comes_home_without(desk, readings[0], 0)


def rounds_of(host: MoteHost, sizes: list[int], heard: list[list[int]]) -> Counter[bytes]:
    """How often each reading is sent, of one that is taken before each round."""
    source, sent = host.mote.source, Counter[bytes]()
    for motes, neighbours in zip(sizes, cycle(heard)):
        host.mote.clock.monotonic_s += HOUR_S / 2  # a wait would let it lead a round of its own
        host.offer()
        readings, _ = source.choose(False, 0)
        source.note_spread(readings, motes, neighbours)
        sent.update(reading.key for reading in readings)
    return sent


@pytest.mark.parametrize("up", [[1], [2], [1, 3], [1, 4], [1, 3, 6], [1, 3, 6, 12, 24]])
def test_no_rhythm_of_a_link_sends_a_reading_often(host: MoteHost, up: list[int]) -> None:
    half = host.config.quorum
    rhythm = [motes for rounds in up for motes in (half, *[2 * half] * rounds)]
    sent = rounds_of(host, list(islice(cycle(rhythm), 90)), [[1]])
    assert max(sent.values()) <= 6 and sent.total() <= 3 * len(sent)  # with 4 more turns in 90 rounds


def test_nor_do_neighbours_that_come_and_go(host: MoteHost) -> None:
    assert max(rounds_of(host, [3] * 90, [[1, 2], [3, 4], [5, 6]]).values()) == 2


@pytest.mark.parametrize(("sizes", "heard"), [([1, 2, 1, 2, 2, 2, 2], [[1]]), ([3] * 4, [[1], [2]])])
def test_a_turn_that_was_missed_and_new_neighbours_wait_for_room(sizes: list[int], heard) -> None:
    roomy, full = MoteHost(), MoteHost()
    tick = 0
    while full.mote.store.has_room_to_spread_again():
        store_round(full.mote.store, tick := tick + 1, 0)
    assert full.mote.store._has_slack()
    assert max(rounds_of(roomy, sizes, heard).values()) == 1 + max(rounds_of(full, sizes, heard).values())
