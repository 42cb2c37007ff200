"""A mote whose flash fails costs the mesh no more than a dead one, and takes part again when it works."""

from collections.abc import Collection
from itertools import count
from pathlib import Path

import pytest

from frostline.formats.frames import RoundName
from frostline.formats.reading import tick_of
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent
from frostline.sim.flash import MemoryFlash, deployed
from frostline.sim.simulator import Simulator
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import PARENT, has_voted, joined, report_of, sealing, serve, tell
from tests.support.small_mesh import MOTES, FailingFlash, fail, small_mesh
from tests.support.states import state_of
from tests.support.stored import pages_on, store_page
from tests.support.stub_motes import traffic

OPERATIONS = pytest.mark.parametrize("operation", ["read", "program", "sync"])


def chip_of(mote: Mote) -> FailingFlash:
    return mote.state.store.chip._flash


def breakable(config: object, flash: MemoryFlash, *rest: object) -> Mote:
    return Mote(config, FailingFlash(flash, "nothing"), *rest)


def mesh_with_failure(folder: Path, sick: Collection[int], operation: str, **changes: object) -> Simulator:
    """Every other mote has a reading at 0.1, 1.1 and 2.1. The flash of some fails from 1.11 until 4."""
    offers = [
        (hour + 0.1, mote, bytes([hour, mote]) * 32) for hour in range(3) for mote in range(0, MOTES, 2)
    ]
    readings = {"readings": str(folder / traffic(folder, *offers)["readings"])}
    simulator = small_mesh(folder / "run", factory=breakable, hours=6, traffic=readings, **changes)
    simulator.run_until(1.11)
    chips = [chip_of(simulator.mesh.cores[mote]) for mote in sick]
    sound = [getattr(chip, operation) for chip in chips]
    for chip in chips:
        setattr(chip, operation, fail)
    simulator.run_until(4)
    for chip, call in zip(chips, sound, strict=True):
        setattr(chip, operation, call)
    return simulator


@pytest.mark.long
@OPERATIONS
def test_the_others_seal_as_if_it_were_dead_and_it_seals_once_it_works(
    tmp_path: Path, operation: str
) -> None:
    sick = range(0, 12, 2)
    simulator = mesh_with_failure(tmp_path, sick, operation)
    cores = simulator.mesh.cores
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.offer.mote not in sick)
    assert max(pages_on(cores[1])).start_tick < tick_of(3.5 * HOUR_S)
    assert [mote for mote, core in cores.items() if core.is_flash_failing] == list(sick)
    simulator.run()
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.reading)
    assert not any(core.is_flash_failing for core in cores.values())


def test_no_error_leaves_a_mote_whose_link_layer_asks_for_the_roster() -> None:
    host = MoteHost(FailingFlash(MemoryFlash(deployed()), "nothing"))
    host.visit(0, state_of(Roster.of(1, range(MOTES - 1), MOTES)))
    host.flash.read = fail
    assert host.mote.roster.lists(MOTES - 1)


@OPERATIONS
def test_a_mote_votes_for_nothing_if_its_flash_fails_after_its_report(operation: str) -> None:
    host = joined(MoteHost(FailingFlash(MemoryFlash(deployed()), "nothing")))
    report_of(host)
    setattr(host.flash, operation, fail)
    serve(host)
    assert not has_voted(host)


@pytest.mark.parametrize("hours", [0.2, 50])
def test_a_seal_that_the_flash_would_not_take_is_written_later_and_not_sought_again(hours: float) -> None:
    host = MoteHost(FailingFlash(MemoryFlash(deployed()), "nothing"))
    reading = host.offer()
    joined(host)
    serve(host)
    program, host.flash.program = host.flash.program, fail
    tell(host, PARENT, sealing())
    host.wait(hours * HOUR_S)
    assert not host.notices and host.mote.source.choose(can_seal=True, backlog_share=1) == ([], 0)
    host.flash.program = program
    host.wait(600)
    assert host.notices == [ReadingEvent(reading, "sealed")]


def test_a_setting_of_the_clock_reaches_the_flash_once_that_works() -> None:
    chip = MemoryFlash(deployed())
    host = MoteHost(FailingFlash(chip, "nothing"))
    host.flash.program = fail
    host.visit(5 * HOUR_S)
    host.flash.program = chip.program
    host.wait(300)
    rebooted = MoteHost(chip, host.clock_s).mote.clock
    assert rebooted.visited_s and abs(rebooted.correction_s - 5 * HOUR_S) < 60


def test_a_flash_that_fails_now_and_then_gives_the_drone_all_at_the_first_try() -> None:
    def read(offset: int, size: int) -> bytes:
        return fail() if next(reads) % 20 == 0 else chip.read(offset, size)

    chip, reads = MemoryFlash(deployed()), count(1)
    host = MoteHost(FailingFlash(chip, "nothing"))
    for nonce in range(1, 41):
        host.offer()
        store_page(host.mote, RoundName(0, nonce))
    host.flash.read = read
    answer = host.visit()
    assert len(answer.shares) == len(answer.readings) == 40


def test_a_current_mote_has_given_all_its_readings_though_half_of_its_reads_fail(host: MoteHost, rng) -> None:
    for _ in range(70):
        host.offer()
    host.flash.fail("read", 0.5, rng)
    answers = [host.visit() for _ in range(40)]
    assert {len(answer.readings) for answer in answers if answer.current} == {70}
