"""A mote's time stands still while it is down. Neither eviction nor the window may rest on it."""

from pathlib import Path

import pytest

from frostline.formats import page_log
from frostline.formats.frames import RoundName
from frostline.formats.survey import HOUR_S
from frostline.formats.waves import EARNING
from frostline.mote.pages.stakes import age_minutes
from frostline.mote.store.store import NoRoom
from frostline.sim.simulator import Simulator
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    joined,
    report_of,
)
from tests.support.small_mesh import FULL_SIZE, small_mesh
from tests.support.stored import SUM, pages_on, sealed_pages, store_page
from tests.support.stub_motes import traffic

K = 28
SIX = {"motes": 6, "k": K, "neighbours": 5, "loss": 0, "quorum": 3, "holders": 3}


def six_motes(folder: Path, sources: list[int], **changes: object) -> Simulator:
    """They are offered k readings an hour, each at the next of `sources`."""
    offers = [(n / K, mote, n.to_bytes(2) * 32) for n, mote in enumerate(sources)]
    readings = {"readings": str(folder / traffic(folder, *offers)["readings"])}
    return small_mesh(folder / "run", traffic=readings, **SIX | changes)


def held_rounds(simulator: Simulator, mote: int) -> set[RoundName]:
    return pages_on(simulator.mesh.cores[mote])


@pytest.mark.long
def test_a_mote_that_was_down_for_days_makes_no_other_give_up_newer_rounds_for_its_old_ones(
    tmp_path: Path,
) -> None:
    down = {"at": 25, "kind": "crash", "until": 102, "motes": [5]}
    simulator = six_motes(tmp_path, [n % 5 for n in range(110 * K)], hours=110, window_hours=24, fault=[down])
    simulator.run_until(24.9)
    old = held_rounds(simulator, 0)
    simulator.run_until(102)
    assert not old & held_rounds(simulator, 0)
    recent = sorted(held_rounds(simulator, 0))[-20:]
    simulator.run()
    assert not any(old & held_rounds(simulator, mote) for mote in range(5))
    assert set(recent) <= held_rounds(simulator, 5), "it has copied what it missed"


@pytest.mark.long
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
    first = sealed_pages(simulator.mesh.cores[0])
    simulator.run()
    assert first and first <= sealed_pages(simulator.mesh.cores[0])


def test_a_batchs_name_reaches_back_over_the_hours_for_which_its_source_was_down(host: MoteHost) -> None:
    host.offer()
    host = joined(host.reboot(down_s=5 * HOUR_S))
    assert 5 * 60 < age_minutes(*report_of(host).cargo) <= 6 * 60


@pytest.mark.parametrize(("is_rebooted", "count"), [(False, 1), (True, 0)])
def test_a_round_counts_only_readings_that_are_known_to_be_new(
    host: MoteHost, is_rebooted: bool, count: int
) -> None:
    host.offer()
    host = joined(host.reboot() if is_rebooted else host)
    assert report_of(host).sums[EARNING] == count


def test_copies_leave_room_for_a_window_of_the_rounds_that_a_mote_votes_for() -> None:
    mote = MoteHost(config=FULL_SIZE).mote
    with pytest.raises(NoRoom):
        for tick in range(9_000):
            share = page_log.share_record(RoundName(tick, 0).pack(), SUM, 0)
            mote.state.holdings.add_copy(page_log.copy_record(1, share), mote.state.now_s)
    own = {RoundName(hour, 1) for hour in range(50)}
    for name in sorted(own):
        store_page(mote, name, -(-mote.state.store.room.hour_bytes // len(SUM)))
    assert sealed_pages(mote) == own


@pytest.mark.longest
@pytest.mark.parametrize("step_s", [200, 500], ids=["steps that pass for time", "gaps"])
def test_clocks_that_go_to_and_fro_make_a_full_flash_give_up_nothing_of_the_window(
    tmp_path: Path, step_s: int
) -> None:
    steps = [
        {"at": 66 + n / 30, "kind": "skew", "hours": (-1) ** n * step_s / HOUR_S} for n in range(24 * 30)
    ]
    sources = [n % 6 for n in range(100 * K)]
    simulator = six_motes(tmp_path, sources, hours=100, window_hours=46, fault=steps)
    sealed = {}
    for hour in range(1, 101):
        simulator.run_until(hour)
        sealed[hour] = sealed_pages(simulator.mesh.cores[0])
        if hour > 66:
            of_the_window = set().union(*(sealed[then] for then in range(hour - 46, hour)))
            assert of_the_window - sealed[hour - 47] <= sealed[hour]
    assert sealed[76] - sealed[100], "the flash was not full"
