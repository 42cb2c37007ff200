"""A mote's time stands still while it is down. Neither eviction nor the window may rest on it."""

from pathlib import Path

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import Decision, Outcome, RoundName, SubtreeReport, Vote
from frostline.formats.survey import HOUR_S
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.mote.time.clock import NEVER
from frostline.testbed.sim.simulator import Simulator
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import PARENT, assign, joined, wait_for
from tests.support.small_mesh import FULL_SIZE, small_mesh
from tests.support.stub_motes import traffic

K = 28
SIX = {"motes": 6, "k": K, "neighbours": 5, "loss": 0, "quorum": 3, "holders": 3}
ROW = bytes(140)


def six_motes(folder: Path, sources: list[int], **changes: object) -> Simulator:
    """They are offered k readings an hour, each at the next of `sources`."""
    offers = [(n / K, mote, n.to_bytes(2) * 32) for n, mote in enumerate(sources)]
    readings = {"readings": str(folder / traffic(folder, *offers)["readings"])}
    return small_mesh(folder / "run", traffic=readings, **SIX | changes)


def sealed_rounds(simulator: Simulator, mote: int) -> set[RoundName]:
    return {name for name, index in simulator.mesh.cores[mote].store.rounds.items() if index.sealed}


def test_a_mote_that_was_down_for_days_makes_no_other_give_up_newer_rounds_for_its_old_ones(
    tmp_path: Path,
) -> None:
    down = {"at": 25, "kind": "crash", "until": 102, "motes": [5]}
    simulator = six_motes(tmp_path, [n % 5 for n in range(110 * K)], hours=110, window_hours=24, fault=[down])
    simulator.run_until(24.9)
    old = sealed_rounds(simulator, 0)
    simulator.run_until(102)
    assert not old & sealed_rounds(simulator, 0)
    recent = sorted(sealed_rounds(simulator, 0))[-20:]
    simulator.run()
    assert not any(old & sealed_rounds(simulator, mote) for mote in range(5))
    # The one that came back has copied what it missed, and will give up its own old rounds before those.
    rounds = simulator.mesh.cores[5].store.rounds
    assert not any(rounds.keys() & old & simulator.mesh.cores[mote].store.rounds.keys() for mote in range(5))
    own = old & sealed_rounds(simulator, 5)
    assert min(rounds[name].created for name in recent) > max(rounds[name].created for name in own)


def test_fast_clocks_evict_nothing_of_the_window_for_a_backlog_of_motes_that_were_down(
    tmp_path: Path,
) -> None:
    sources = [4] * 20 * K + [5] * 20 * K + [n % 4 for n in range(40 * K)]
    faults = [
        {"at": 0, "kind": "partition", "until": 58, "motes": [4]},
        {"at": 0, "kind": "partition", "until": 58, "motes": [5]},
        {"at": 20, "kind": "crash", "until": 58, "motes": [4]},
        {"at": 40, "kind": "crash", "until": 58, "motes": [5]},
        *({"at": 40 + n / 30, "kind": "skew", "hours": 1 / 60} for n in range(40 * 30)),
    ]
    simulator = six_motes(tmp_path, sources, hours=80, window_hours=46, fault=faults)
    simulator.run_until(45)
    first = sealed_rounds(simulator, 0)
    simulator.run()
    assert first and first <= sealed_rounds(simulator, 0)


def test_a_batchs_name_reaches_back_over_the_hours_for_which_its_source_was_down(host: MoteHost) -> None:
    host.offer()
    host = joined(host.reboot(down_s=5 * HOUR_S))
    wait_for(host, lambda: host.said(SubtreeReport))
    assert host.said(SubtreeReport)[-1].max_age_hours == 6


@pytest.mark.parametrize(("is_rebooted", "previous", "count"), [(False, 0, 1), (True, 0, 0), (False, 9, 0)])
def test_a_round_counts_only_readings_that_are_known_to_have_come_after_the_last(
    host: MoteHost, is_rebooted: bool, previous: int, count: int
) -> None:
    host.offer()
    host = joined(host.reboot() if is_rebooted else host)
    wait_for(host, lambda: host.said(SubtreeReport))
    assign(host, previous=previous)
    wait_for(host, lambda: host.said(Vote))
    assert host.said(Vote)[-1].accepted == count
    host.hear(PARENT, Decision(Outcome.SEALED, accepted=5, children=(2 * host.said(Vote)[-1].join_nonce,)))
    assert host.mote.store.tally == (0 if previous else 5)


@pytest.mark.parametrize("batches", [1, 16], ids=["in the index", "on the flash"])
def test_copies_give_way_to_the_rounds_that_a_mote_votes_for(batches: int) -> None:
    host = MoteHost(config=FULL_SIZE)
    store = host.mote.store
    room_bytes, tick = store.room_bytes(), 0
    while (
        len(store.rounds) < ROUNDS_MAX
        and store.room_for_copies_bytes() > 2 * batches * host.mote.shape.footprint
    ):
        tick += 1
        assert all(
            store.add_copy(BatchName(tick, 0, n, 0), store.clock.timestamp(), ROW) for n in range(batches)
        )
    assert store.room_bytes() == room_bytes
    own = [RoundName(tick, 1) for tick in range(tick - 10)]
    for name in own:
        assert all(
            store.add_codeword(BatchName(*name, n, 0), store.clock.timestamp(), ROW) for n in range(batches)
        )
    store.sync()
    for life in store, host.reboot().mote.store:
        assert all(len(life.rounds[name].addresses) == batches for name in own) and life.lost_until == NEVER


@pytest.mark.parametrize("step_s", [200, 500], ids=["steps that pass for time", "gaps"])
def test_clocks_that_go_to_and_fro_make_a_full_flash_give_up_nothing_of_the_window(
    tmp_path: Path, step_s: int
) -> None:
    steps = [
        {"at": 66 + n / 30, "kind": "skew", "hours": (-1) ** n * step_s / HOUR_S} for n in range(24 * 30)
    ]
    sources = [n % 6 for n in range(90 * K)]
    simulator = six_motes(tmp_path, sources, hours=90, window_hours=46, fault=steps)
    sealed = {}
    for hour in range(1, 91):
        simulator.run_until(hour)
        sealed[hour] = sealed_rounds(simulator, 0)
        if hour > 66:
            of_the_window = set().union(*(sealed[then] for then in range(hour - 46, hour)))
            assert of_the_window - sealed[hour - 47] <= sealed[hour]
    assert sealed[66] - sealed[90], "the flash was not full"


@pytest.mark.parametrize(("down_hours", "named", "left"), [(60, 2, 1), (60, 9, 3), (10, 2, 3), (-60, 2, 3)])
def test_a_round_leaves_the_window_on_a_neighbours_word_only_if_the_motes_own_clock_agrees(
    host: MoteHost, down_hours: int, named: int, left: int
) -> None:
    store = host.mote.store
    for tick in 1, 2, 3:
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        host.jump(5)
    store.save_state()
    store = host.reboot(down_s=down_hours * HOUR_S).mote.store
    store.note_outdated(RoundName(named, 0))
    assert len(store.protected()) == left
    assert store.last_outdated() == (RoundName(named, 0) if left == 1 else None), "it passes on no more"


@pytest.mark.parametrize(
    ("away_hours", "outdated_hour", "left"), [(60, 9, 1), (60, 1.5, 2), (60, 0, 3), (10, 9, 3)]
)
@pytest.mark.parametrize("boots", [0, 2])
def test_so_does_one_that_a_visit_dates_before_the_time_that_a_neighbour_names(
    host: MoteHost, boots: int, away_hours: int, outdated_hour: float, left: int
) -> None:
    """The drone comes at hours 1 and 2, and not after the third round."""
    store = host.mote.store
    for tick in 1, 2, 3:
        assert store.add_codeword(BatchName(tick, 0, 0, 0), store.clock.timestamp(), bytes(50))
        host.wait_until(tick * HOUR_S)
        if tick < 3:
            host.tell_time(tick * HOUR_S)
    host.jump(away_hours * HOUR_S)
    for _ in range(boots):
        host.mote.store.save_state()
        host = host.reboot()
    store = host.mote.store
    store.note_outdated_s(int(outdated_hour * HOUR_S))
    assert len(store.protected()) == left
    assert not store.outdated_s(), "it passes on no other's word"


@pytest.mark.parametrize("wrong", ["the neighbour's flight", "its own clock", "a flight since put right"])
def test_no_one_wrong_clock_frees_a_round_of_the_window_by_the_drones_time(
    host: MoteHost, wrong: str
) -> None:
    store = host.mote.store
    assert store.add_codeword(BatchName(1, 0, 0, 0), store.clock.timestamp(), bytes(50))
    host.wait_until(HOUR_S)
    host.tell_time(HOUR_S)
    host.wait(HOUR_S)
    if wrong == "its own clock":
        host.jump(60 * HOUR_S)
    elif wrong == "a flight since put right":
        host.tell_time(62 * HOUR_S)
    store.note_outdated_s(0 if wrong == "its own clock" else 12 * HOUR_S)
    if wrong == "a flight since put right":
        host.wait(HOUR_S)
        host.tell_time(3 * HOUR_S)
    assert len(store.protected()) == 1
