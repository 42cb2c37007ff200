"""A mote whose flash has been full for long still keeps what matters most."""

from collections import Counter
from pathlib import Path
from random import Random

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.survey import HOUR_S
from frostline.mote.events import DamageFound
from frostline.mote.store.store import NoRoom
from frostline.sim.flash import BLOCKS
from tests.support.bench import SIX
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily, started
from tests.support.stored import (
    MANY_BATCHES,
    SUM,
    pages_on,
    pending_on,
    seal_all,
    sealed_pages,
    store_page,
    write_blocks,
)
from tests.support.unsealed_rounds import UnsealedRounds


def fill(host: MoteHost) -> None:
    with pytest.raises(NoRoom):
        for tick in range(1, 100):
            store_page(host.mote, RoundName(tick, 0), MANY_BATCHES)


@pytest.mark.slow
@pytest.mark.parametrize("is_visited", [False, True])
@pytest.mark.parametrize("hours", [50.1, 96])
def test_a_full_flash_gives_up_rounds_that_are_past_before_unsealed_ones(host, hours, is_visited) -> None:
    fill(host)
    old = pages_on(host.mote)
    for seconds in 60, hours * HOUR_S:
        host.wait(seconds)
        if is_visited:
            host.tell_time(host.clock_s)
    if not is_visited:
        host.mote.state.store.note_fresh(
            int(hours * host.config.readings_per_hour) + 1, host.mote.state.now_s
        )
    unsealed = RoundName(1_000, 0), RoundName(1_001, 0)
    for name in unsealed:
        store_page(host.mote, name, MANY_BATCHES, can_seal=False)
    assert len(old - pages_on(host.mote)) <= 3, "no more go than must"
    for _ in range(BLOCKS):  # with readings that have sealed, which give way
        host.offer_a_segment()
        seal_all(host)
    sums = Counter()
    for one in host.reboot().pull().shares:
        sums[one.name] += one.share.count(SUM)
    assert [sums[name.pack()] for name in unsealed] == [MANY_BATCHES] * 2


@pytest.mark.longest
@pytest.mark.parametrize("boots", [1, 2])
def test_a_full_flash_keeps_a_fate_until_the_host_has_taken_it(host: MoteHost, boots: int) -> None:
    """The power goes before the call that sealed it returns, and again before the next boot's does."""
    reading = host.offer()
    fill(host)
    host.mote.source.seal(pending_on(host.mote))
    for _ in range(boots):
        write_blocks(host, BLOCKS)
        host = host.reboot()
    assert (reading, "sealed") in host.notices


def test_a_reading_that_only_its_cut_off_source_stored_is_spread_while_nothing_seals(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    desk = started(tmp_path, monkeypatch, "--motes", 12, *SIX[2:], "--quorum", 4, motes=range(6))
    desk.until(2)
    desk.apart = {0}
    reading = desk.awake()[0].offer()
    desk.until(5)
    desk.apart = set()
    desk.until(12)
    assert len(pages_on(desk.hosts[1].mote)) == 1, "it goes once more, and no oftener"
    desk.kill(0)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]


@pytest.mark.slow
def test_so_is_one_that_a_sealing_round_had_no_room_for(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, "--motes", 8, *SIX[2:], "--quorum", 3, motes=range(8))
    desk.until(2)
    source = desk.hosts[0]
    readings = {source.offer() for _ in range(200)}
    while source.mote.source.pending_count == len(readings):
        desk.wait(10)
    desk.kill(4, 5, 6, 7)
    desk.wait(10 * HOUR_S)
    assert source.mote.source.pending_count
    desk.kill(0)
    desk.fly("--trust-clock")
    assert readings <= set(desk.export()[0])


@pytest.fixture
def spread_among():
    def hold(host: MoteHost, motes: int, spared: int = 0) -> int:
        """The first so many motes store a round that cannot seal. Return how many readings went in it."""
        return len(mesh.hold(host, range(motes), spared))

    mesh = UnsealedRounds()
    return hold


@pytest.mark.parametrize("more", [0, 1])
def test_one_that_a_quorum_stored_goes_again_once_more_have_joined_than_its_code_spares(
    host: MoteHost, spread_among, more: int
) -> None:
    host.offer()
    holding, spared = host.config.quorum + 1, host.config.quorum // 2
    sizes = holding, *[holding + spared + more] * 3
    assert [spread_among(host, motes, spared) for motes in sizes] == [1, 0, more, 0]


def test_one_that_too_few_stored_to_hold_it_goes_again_once_there_are_enough(host: MoteHost, spread_among):
    host.offer()
    quorum = host.config.quorum  # with the source, so one short of holding a page
    sizes = quorum, quorum, *[quorum + 1] * 3
    assert [spread_among(host, motes, quorum // 2) for motes in sizes] == [1, 0, 0, 1, 0]


@pytest.mark.parametrize("quorums", [0.25, 1])
def test_a_link_that_comes_and_goes_spreads_no_reading_again_and_again(
    host: MoteHost, spread_among, quorums: float
):
    half = int(quorums * host.config.quorum)
    for _ in range(5):
        host.wait(HOUR_S)
        host.offer()
        assert [spread_among(host, motes) for motes in (half, 2 * half, 2 * half, 2 * half)] == [1, 0, 1, 0]


@pytest.mark.parametrize("quorums", [0.25, 1])
def test_nor_if_it_is_up_for_one_round_at_a_time(host: MoteHost, spread_among, quorums: float) -> None:
    half, sent = int(quorums * host.config.quorum), 0
    for _ in range(10):
        host.wait(20)  # too short for a round of its own
        host.offer()
        sent += spread_among(host, half) + spread_among(host, 2 * half)
    assert 10 < sent <= 20


@pytest.mark.longest
def test_a_full_flash_keeps_a_dead_motes_readings_through_two_days_without_a_seal(tmp_path, monkeypatch):
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 8, "--readings-per-hour", 28, motes=range(8))
    rng = Random(1)
    sealed = offer_steadily(desk, 25, range(1, 70), 12, rng)
    desk.wait(3 * HOUR_S)
    desk.kill(4, 5, 6, 7)
    pending = offer_steadily(desk, 25, range(73, 83), 0, rng)
    desk.wait(2 * HOUR_S)
    desk.kill(0)
    pending += offer_steadily(desk, 25, range(85, 114), 0, rng)
    desk.fly("--trust-clock")
    assert {*sealed[-4 * 25 :], *pending} <= set(desk.export()[0])


def test_a_reading_that_is_fetched_and_erased_in_a_round_is_no_damage(host: MoteHost) -> None:
    host.offer_a_segment()
    mote = host.mote
    offered = pending_on(mote)[0]
    assert mote.state.readable(offered)
    host.fetch()
    assert host.erased_for_room()
    host.wait(HOUR_S)
    assert not mote.state.readable(offered) and not mote.telemetry.count(DamageFound)


@pytest.mark.slow
def test_rounds_that_cannot_seal_cost_no_page_of_the_window_whatever_the_clocks_say(tmp_path, monkeypatch):
    """A window's readings come at once, and the same are offered to round after round."""
    desk = started(tmp_path, monkeypatch, *SIX)
    desk.seal(0)
    desk.kill(3, 4, 5)
    sealed, rng = sealed_pages(desk.hosts[0].mote), Random(1)
    for number in range(49 * desk.hosts[0].config.readings_per_hour):
        desk.awake()[number % 3].offer(rng.randbytes(64))
    desk.wait(60 * HOUR_S)  # or a few hours, by fast clocks
    assert sealed and sealed_pages(desk.hosts[0].mote) == sealed
