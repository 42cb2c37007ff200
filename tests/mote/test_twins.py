"""Two devices under one id: neither counts in a seal, and they are named."""

from itertools import combinations, pairwise
from pathlib import Path
from typing import Any

import pytest

from frostline.drone.state import SurveyState
from frostline.formats.marks import HERE
from frostline.formats.records import OwnerRecord
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.formats.waves import Offer, Report
from frostline.mote.mote import Mote
from frostline.mote.time.clock import LAST_S
from frostline.sim.flash import MemoryFlash
from frostline.sim.simulator import Simulator
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.mote_host import MoteHost, pull
from tests.support.scripted_round import (
    CHILD,
    PARENT,
    answer_for,
    changed,
    joined,
    offer_for,
    report_for,
    report_of,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import MOTES, small_mesh
from tests.support.stages import (
    branch_of,
)
from tests.support.stored import blocks_of, lose, pages_on, registers_of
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


def name_as_a_twin(host: MoteHost, nonce: int) -> Offer:
    tell(host, PARENT, offer := offer_for(joined(host, nonce=nonce), twins=[0]))
    return offer


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_mote_is_sure_only_when_a_turn_names_it_long_after_its_boot(host, has_rebooted) -> None:
    host.wait(2 * HOUR_S)
    host = host.reboot() if has_rebooted else host
    assert not is_disowned(host.mote)
    for nonce in 107, 108:
        name_as_a_twin(host, nonce)
        assert is_disowned(host.mote) != has_rebooted


def test_recordings_of_the_turns_that_named_an_earlier_boot_do_not_disown_a_mote(host: MoteHost) -> None:
    recorded = {nonce: name_as_a_twin(host, nonce) for nonce in (107, 108)}
    host = host.reboot()
    host.wait(2 * HOUR_S)
    for nonce, offer in recorded.items():
        report_of(joined(host, nonce=nonce))
        tell(host, PARENT, offer)
    assert not is_disowned(host.mote)


def test_a_flood_of_replays_does_not_make_a_mote_its_own_twin(host: MoteHost) -> None:
    for nonce in 100, *range(99, 7, -1), 100:
        tell(host, PARENT, wave(nonce))
        answer_for(host, 5)
    assert len({report.nonce for report in told(host, Report) if report.name == wave(100).name}) == 1


@pytest.mark.parametrize("is_paused", [False, True])
def test_an_owner_that_was_paused_for_long_names_nobody(host: MoteHost, is_paused: bool) -> None:
    """The child may have rebooted so long ago that it would take the name for sure."""
    host.offer()
    wait_for(host, lambda: branch_of(host.mote))
    called = branch_of(host.mote).wave
    tell(host, CHILD, changed(report_for(called, 2, range(1, 64), HERE), has_more=1))
    host.jump(2 * HOUR_S * is_paused)
    tell(host, CHILD, report_for(called, 2, [CHILD], HERE, boot=2))
    answer_for(host, 600)
    assert {one for offer in told(host, Offer) for one in offer.terms.twins} == (
        set() if is_paused else {CHILD}
    )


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


def visit(host: MoteHost, hour: float, rosters: SurveyState) -> bool:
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
    rosters = SurveyState.at_deployment(MOTES)
    assert visit(first, 1, rosters) and visit(first, 2, rosters)
    assert not visit(second, 3, rosters) and not visit(first, 4, rosters)


def test_a_twin_that_no_round_has_met_says_just_what_a_mote_that_was_cut_off_does(tmp_path: Path) -> None:
    """In the second history no other board has its id. So the promises assume that there is no such twin."""
    answers = []
    for name, places in ("twin", [0, 1, 2, 3]), ("alone", [4, 1, 2, 3]):
        (folder := tmp_path / name).mkdir()
        simulator = line_of(folder, places)
        simulator.run_until(4)
        assert all(entry.sealed_at_s for entry in simulator.ledger)  # on four votes
        board = simulator.mesh.cores[TWIN]
        assert not pages_on(board)
        answers.append(pull(board, board.config, 4 * HOUR_S))
    assert answers[0] == answers[1] and not answers[0].readings
