"""Two devices under one id: neither counts in a seal, and they are named."""

import random
from itertools import combinations, pairwise
from pathlib import Path
from typing import Any

import pytest

from frostline.drone.rosters import Rosters
from frostline.formats.frames import (
    Ack,
    Assignment,
    FragmentRequest,
    Join,
    Phase,
    Reject,
    RoundName,
    SubtreeReport,
    TreeBeacon,
)
from frostline.formats.id_set import ID_SET_BYTES, NAMED_IDS, pack_ids, unpack_ids
from frostline.formats.records import OwnerRecord
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.round.aggregate import NO_REPORT
from frostline.mote.round.census import Census
from frostline.mote.round.tree import Child
from frostline.mote.time.clock import LAST_S
from frostline.testbed.flash import MemoryFlash
from frostline.testbed.sim.simulator import Simulator
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost, blank, pull
from tests.support.scripted_round import CHILD, PARENT, ask_to_join, assign, joined, wait_for
from tests.support.small_mesh import MOTES, small_mesh
from tests.support.stored import blocks_of, lose, pages_on, registers_of, store_page
from tests.support.stub_motes import traffic

TWIN = 5  # the place of a board that runs as mote 0, in a survey of six whose mote 5 was never switched on


def line_of(folder: Path, places: list[int], pairs_of: Any = pairwise) -> Simulator:
    """By default each place hears only the next and the one before. Mote 1 has a reading every hour."""
    configs: dict[int, MoteConfig] = {}

    class Board(Mote):
        def __init__(self, config: MoteConfig, *rest: Any) -> None:
            configs[config.mote] = config
            super().__init__(configs[0] if config.mote == TWIN else config, *rest)

        def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
            super().receive_frame(0 if sender == TWIN else sender, frame, clock_s)

    links = "".join(f"{one},{other},1\n{other},{one},1\n" for one, other in pairs_of(places))
    (folder / "links.csv").write_text(f"src,dst,delivery\n{links}")
    traffic(folder, *((hour + 0.1, 1, bytes([hour]) * 64) for hour in range(3)))
    files = {
        "radio": {"links": str(folder / "links.csv")},
        "traffic": {"readings": str(folder / "readings.csv")},
    }
    return small_mesh(folder / "run", factory=Board, motes=6, k=6, quorum=3, holders=3, hours=5, **files)


def is_disowned(mote: Mote) -> bool:
    return mote.state.is_disowned


@pytest.mark.parametrize(
    ("places", "seals"), [([0, 1, 2, 3], True), ([0, 1, 2, TWIN], False), ([0, 1, 2, 3, 4, TWIN], True)]
)
def test_a_seal_takes_four_ids_besides_that_of_the_twins(
    tmp_path: Path, places: list[int], seals: bool
) -> None:
    simulator = line_of(tmp_path, places)
    simulator.run()
    assert {entry.sealed_at_s is not None for entry in simulator.ledger} == {seals}
    told = {place for place, core in simulator.mesh.cores.items() if "TwinFound" in core.telemetry.counters}
    assert told == ({0, TWIN} if TWIN in places else set())
    assert told == {place for place, core in simulator.mesh.cores.items() if is_disowned(core)}


@pytest.mark.parametrize(("places", "seals"), [([0, 1, 2, 3], False), ([0, 1, 2, 3, 4], True)])
def test_no_seal_counts_a_twin_that_has_been_told(tmp_path: Path, places: list[int], seals: bool) -> None:
    """The other, which is out of reach, has not been told."""
    simulator = line_of(tmp_path, places)
    simulator.run_until(0.05)
    simulator.mesh.cores[0].state.disown()
    simulator.run()
    assert {entry.sealed_at_s is not None for entry in simulator.ledger} == {seals}


def test_damage_does_not_make_a_twin_forget_that_it_is_one(host: MoteHost) -> None:
    for _ in range(60):
        host.offer()
    host.mote.state.disown()
    lose(host.flash, blocks_of(registers_of(host))[:1])
    assert is_disowned(host.reboot().mote)


@pytest.mark.parametrize("place", [0, 1], ids=["oldest", "newest"])
def test_no_one_block_holds_that_a_young_mote_is_a_twin(host: MoteHost, place: int) -> None:
    host.mote.state.disown()
    for _ in range(2):
        lose(host.flash, [blocks_of(registers_of(host))[-place]])
        host = host.reboot()
        host.wait(1)
        assert host.mote.state.is_disowned


def test_a_twin_starts_no_round(host: MoteHost) -> None:
    """Its flash knows neither the round before nor how much room the others have."""
    host.mote.state.disown()
    host.offer()
    host.wait(3 * HOUR_S)
    assert "RoundStarted" not in host.mote.telemetry.counters


def seek_a_parent(host: MoteHost, nonce: int) -> None:
    host.wait(2 * HOUR_S)
    host.hear(PARENT, TreeBeacon(0, nonce, 0, 8))
    host.sent.clear()
    wait_for(host, lambda: host.said(Join))


def test_a_parent_tells_the_twin_that_it_refuses() -> None:
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    for nonce in 77, 78:
        ask_to_join(host, CHILD, nonce)
    assert host.said(Reject) == [Reject(CHILD, 0, (78,))]


@pytest.mark.parametrize("is_live", [False, True])
def test_a_twin_that_is_refused_is_behind_at_once_and_sure_the_second_time(
    host: MoteHost, is_live: bool
) -> None:
    for nonce in 7, 8:
        assert not is_disowned(host.mote)
        seek_a_parent(host, nonce)
        host.hear(PARENT, Reject(0, 0, (host.said(Join)[-1].join_nonce + (not is_live),)))
        assert host.visit().current != is_live
    assert is_disowned(host.mote) == is_live


def test_a_roll_call_lets_sealing_go_on_without_twins_that_only_relay(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--motes", 8, "--quorum", 2))
    desk.provision()
    desk.start(*range(8))
    desk.seal(0)
    for mote in 6, 7:
        desk.awake()[mote].mote.state.disown()
    assert desk.facts("--trust-clock", "--roll-call")["twins"] == [6, 7]
    desk.seal(0)
    assert "CHECK MOTES: motes 6, 7 share an id" in desk.fly("--trust-clock").stdout
    desk.kill(6, 7)
    desk.wipe(6, 7)
    desk.start(6, 7)
    desk.fly("--trust-clock", "--roll-call")
    assert all(host.mote.roster.is_member for host in desk.hosts.values())


def test_twins_that_ask_one_parent_are_told(tmp_path: Path) -> None:
    simulator = line_of(tmp_path, [0, 1, 2, 3, 4, TWIN], lambda places: combinations(places, 2))
    simulator.run()
    told = {place for place, core in simulator.mesh.cores.items() if "TwinFound" in core.telemetry.counters}
    assert told == {0, TWIN}
    assert told == {place for place, core in simulator.mesh.cores.items() if is_disowned(core)}


def test_a_twin_that_has_been_told_vouches_for_nothing_for_good_and_ends_its_life(tmp_path: Path) -> None:
    simulator = line_of(tmp_path, [0, 1, 2, 3, 4, TWIN])
    simulator.run_until(0.2)
    state = simulator.mesh.cores[0].state
    state.write(OwnerRecord(0, 77, b""))
    simulator.run()
    assert state.owner.life == 0
    alone = MoteHost(
        MemoryFlash(simulator.mesh.flashes[0].snapshot()), 5 * HOUR_S, simulator.survey.config_of(0)
    )
    for hour in 6, 100:
        alone.tell_time(hour * HOUR_S)
    assert alone.visit(200 * HOUR_S).horizon_s >= LAST_S


def test_a_twin_that_no_parent_took_is_told_by_the_assignment_that_it_overhears(host: MoteHost) -> None:
    host.wait(2 * HOUR_S)
    host.hear(CHILD, TreeBeacon(0, 7, 0, 8))
    for _ in range(2):
        host.hear(CHILD, blank(Assignment, twin=1))
    assert host.mote.telemetry.counters["TwinFound"] == 1


@pytest.mark.parametrize("is_live", [False, True])
def test_what_a_mote_overhears_disowns_it_only_in_a_second_round_that_has_answered_it(
    host: MoteHost, is_live: bool
) -> None:
    for nonce in 7, 8:
        assert not is_disowned(host.mote)
        seek_a_parent(host, nonce)
        host.hear(PARENT, Reject(0))
        host.hear(PARENT, Ack(Phase.JOIN, 0, (host.said(Join)[-1].join_nonce + (not is_live),)))
        for _ in range(2):
            host.hear(PARENT, blank(Assignment, twin=1))
    assert is_disowned(host.mote) == is_live


def relay_that_has_reported(host: MoteHost) -> None:
    joined(host)
    wait_for(host, lambda: host.said(TreeBeacon))
    ask_to_join(host, CHILD, 77)
    host.hear(CHILD, blank(SubtreeReport, join_nonce=77, motes=1, members=1))
    wait_for(host, lambda: host.said(SubtreeReport))


@pytest.mark.parametrize("is_grafted", [False, True])
def test_a_relay_that_has_changed_its_parent_passes_on_no_name(host: MoteHost, is_grafted: bool) -> None:
    relay_that_has_reported(host)
    tree = host.mote.rounds.election.round.tree
    if is_grafted:
        tree.change_parent(PARENT, tree.join_nonce)
    assign(host, twin=CHILD + 1)
    wait_for(host, lambda: host.said(Assignment))
    assert host.said(Assignment)[-1].twin == (0 if is_grafted else CHILD + 1)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_mote_that_has_reported_believes_only_its_own_assignment(
    host: MoteHost, has_rebooted: bool
) -> None:
    """And not even that, if the round may be from before its boot, though every clock calls it young."""
    store_page(host.mote, RoundName(0, 6))
    host.mote.rounds._votes.last = 6
    host = host.reboot() if has_rebooted else host
    host.wait(2 * HOUR_S)
    host.mote.clock.correction_s = -2 * HOUR_S
    host.sent.clear()
    relay_that_has_reported(host)
    host.hear(CHILD + 1, blank(Assignment, twin=1))
    assert not is_disowned(host.mote)
    assign(host, twin=1, previous=6)
    assert is_disowned(host.mote) != has_rebooted
    assert host.mote.rounds.election.round.participant.vote().backed == has_rebooted


def test_a_mote_that_a_flood_of_replays_has_made_forget_its_round_is_not_disowned(host: MoteHost) -> None:
    host.wait(2 * HOUR_S)
    host.mote.rounds._votes.last = 6  # so the round has just begun
    for nonce in range(100, 7, -1):
        host.hear(PARENT, TreeBeacon(0, nonce, 0, 8))
    host.sent.clear()
    relay_that_has_reported(host)
    assign(host, twin=1, previous=6)
    assert host.mote.rounds.election.round.ranges and not is_disowned(host.mote)


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_root_that_was_paused_for_long_names_nobody(host: MoteHost, is_paused: bool) -> None:
    """The child may have rebooted so long ago that it would take the name for sure."""
    host.offer()
    wait_for(host, lambda: host.mote.rounds.election.last_decision)  # a first round of so few is aborted
    host.sent.clear()
    wait_for(host, lambda: host.said(TreeBeacon))
    ask_to_join(host, CHILD, 77)
    host.hear(CHILD, blank(SubtreeReport, join_nonce=77, motes=1, members=1))
    host.jump(2 * HOUR_S * is_paused)
    ask_to_join(host, CHILD, 78)
    wait_for(host, lambda: host.said(Assignment))
    assert host.said(Assignment)[-1].twin == (0 if is_paused else CHILD + 1)


def visit(host: MoteHost, hour: float, rosters: Rosters) -> bool:
    host.wait_until(hour * HOUR_S)
    return host.visit(rosters=rosters).current


def twins_with_one_life() -> tuple[MoteHost, MoteHost]:
    """Neither flash shows a loss."""
    first, second = MoteHost(), MoteHost()
    for host in first, second:
        host.mote.state.write(OwnerRecord(0, 77, b""))
    return first, second


@pytest.mark.usefixtures("met_at_once")
def test_a_device_that_missed_the_drones_last_visit_to_its_id_is_not_current() -> None:
    first, second = twins_with_one_life()
    rosters = Rosters.at_deployment(MOTES)
    assert visit(first, 1, rosters) and visit(first, 2, rosters)
    assert not visit(second, 3, rosters) and not visit(first, 4, rosters)


@known_bug("M4")
def test_a_twin_that_no_round_and_no_flight_has_met_with_the_other_is_not_current(tmp_path: Path) -> None:
    simulator = line_of(tmp_path, [0, 1, 2, 3])
    simulator.run_until(4)
    assert all(entry.sealed_at_s for entry in simulator.ledger)  # on four votes, of which one is mote 0's
    twin = simulator.mesh.cores[TWIN]
    assert not pages_on(twin)
    with promised():
        assert not pull(twin, twin.config, 4 * HOUR_S).current


@pytest.mark.parametrize("count", [0, 1, 30, 3_000, 30_000, NAMED_IDS])
def test_a_set_of_ids_is_packed_within_its_cap(count: int) -> None:
    ids = sum(1 << mote for mote in random.Random(count).sample(range(NAMED_IDS), count))
    assert unpack_ids(pack_ids(ids)) == ids and len(pack_ids(ids)) <= min(ID_SET_BYTES, 1 + 3 * count)


def report_of(motes: list[int]) -> tuple[Census, SubtreeReport]:
    """That of the first, whose one child has all the others."""
    census = Census()
    below = NO_REPORT._replace(motes=len(motes) - 1, ids=pack_ids(sum(1 << mote for mote in motes[1:])))
    children = {motes[1]: Child(0, below)}
    census.collect(motes[1], children, below)
    return census, census.close(motes[0], children, NO_REPORT._replace(motes=len(motes)))


@pytest.mark.parametrize(("shared", "uncounted", "twin"), [([], 0, 0), ([7], 2, 8), ([7, 10], 4, 0)])
def test_twins_are_found_in_branches_whose_ids_fill_the_room(
    shared: list[int], uncounted: int, twin: int
) -> None:
    branches = [list(range(first, 30_000, 3)) for first in (1, 2, 3)]
    branches[2] += shared
    parent, children = Census(), {motes[0]: Child(0) for motes in branches}
    sending = {motes[0]: report_of(motes) for motes in branches}
    for _ in range(500):  # all send at once, and every other fragment is lost
        for mote, (census, report) in sending.items():
            if parent.collect(mote, children, report):
                census.next_fragment()
                parent.hold(children[mote], census.next_fragment(), children.values())
            else:
                children[mote].report = report
    assert all(child.report for child in children.values())
    total = parent.close(0, children, NO_REPORT._replace(motes=30_000))
    assert (total.uncounted, total.twin) == (uncounted, twin)


def test_a_branch_whose_ids_never_come_is_not_counted() -> None:
    host = joined()
    wait_for(host, lambda: host.said(TreeBeacon))
    ask_to_join(host, CHILD, 77)
    report = blank(SubtreeReport, join_nonce=77, motes=40, members=40, id_bytes=50)
    for _ in range(200):
        host.hear(CHILD, report)
    assert host.said(FragmentRequest)[0] == FragmentRequest(77, 0, 1)
    wait_for(host, lambda: host.said(SubtreeReport))
    assert host.said(SubtreeReport)[-1].uncounted == 40
