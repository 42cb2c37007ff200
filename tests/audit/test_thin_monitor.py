"""The monitor on motes with thin shares, and the faults that know their store."""

import json

import pytest

from frostline.audit.monitor.checker import Monitor
from frostline.audit.torture.settings import draw_settings
from frostline.coding import shares
from frostline.mote.refill.asking import Refill
from frostline.mote.store.stream import Stream
from frostline.sim.flash import MemoryFlash
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.audit.planted_bugs import BUGS, plant
from tests.support.audit.thin_runs import CAMP, VALLEY, few_seeds
from tests.support.commands import frostline
from tests.support.small_mesh import fail, small_mesh
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow


def monitored(out, season, meanwhile=lambda _: None):
    simulator = Simulator(resolve_scenario(scenario(**season), protocol="guided"), out, "guided")
    monitor = Monitor.attached_to(simulator)
    simulator.run_until(season["hours"] - 0.1)
    meanwhile(simulator)
    simulator.run()
    return monitor.finding()


def test_a_sound_run_passes_and_check_judges_its_archive(tmp_path):
    def all_hold_every_page(simulator):
        held = [set(core.state.pages.recent) for core in simulator.mesh.cores.values()]
        assert len(held[0]) >= 4 and held == held[:1] * 64

    finding = monitored(tmp_path, CAMP | {"flight": [{"at": 2}]}, all_hold_every_page)
    assert not finding.breaches
    assert 59 <= finding.figures["fewest_holders"] <= 63  # a page seals before its last votes are in
    assert finding.figures["seals"] > 10
    # What 22 slices allow for certain; and the bound, with the four votes that a seal may lack.
    assert 7 <= 19 - finding.figures["margin"] <= 9 + 4
    checked = frostline("check", tmp_path, "--jobs", "1", "--json")
    assert checked.exit_code == 0
    (archive,) = (one for one in json.loads(checked.stdout)["promises"] if one["promise"] == "A")
    assert archive["figures"]["complete_hours"] == 3  # 0 to 2


@pytest.mark.long
@pytest.mark.parametrize("refills", [True, False])
def test_check_catches_a_wiped_mote_that_copies_no_shares(tmp_path, monkeypatch, refills):
    if not refills:
        monkeypatch.setattr(Refill, "_begin", lambda _: None)
    wipe = {"at": 1.5, "kind": "wipe", "motes": [7], "until": 1.6}
    monitored(tmp_path, CAMP | {"hours": 5, "fault": [wipe], "flight": [{"at": 4.9}]})
    checked = frostline("check", tmp_path, "--jobs", "1")
    assert (checked.exit_code, "not refilled" in checked.output) == ((0, False) if refills else (1, True))


def test_votes_for_shares_that_were_never_written(tmp_path, monkeypatch):
    monkeypatch.setattr(*BUGS["pledge_without_storing"])
    assert "sealed on fewer than 40 other motes" in monitored(tmp_path, CAMP).breaches[1]


def test_seeds_that_repeat_are_caught_with_no_flight(tmp_path, monkeypatch):
    plant(monkeypatch, shares, "weights_of", few_seeds)
    breach, false = monitored(tmp_path, VALLEY | {"hours": 1.2}).breaches
    assert breach.startswith("promise 2: a quorum could not decode")
    assert false.startswith("promise 4: a quorum of current motes lacks")


def test_shares_erased_with_room_to_spare(tmp_path):
    def erase(simulator):
        store = simulator.mesh.cores[5].state.store
        store.pages.drop(store.pages.segments[0])

    [breach] = monitored(tmp_path, CAMP, erase).breaches
    assert "was given up by mote 5, which had room" in breach


@pytest.mark.long
def test_a_write_that_failed_and_landed_even_so_may_be_struck_out(tmp_path, monkeypatch):
    def append(stream, *arguments, append=Stream.append):
        """Mote 5's first share is programmed, and its sync fails."""
        if stream is not run.mesh.cores[5].state.store.pages or failed:
            return append(stream, *arguments)
        with monkeypatch.context() as patch:
            patch.setattr(MemoryFlash, "sync", lambda flash: failed.append(flash.write_out()) or fail())
            return append(stream, *arguments)

    run, failed = small_mesh(tmp_path, **CAMP), []
    monitor = Monitor.attached_to(run)
    run.run_until(0.01)
    monkeypatch.setattr(Stream, "append", append)
    run.run()
    assert monitor.finding().figures["codewords_erased"] and not monitor.finding().breaches


def test_windows_of_a_month_are_drawn():
    assert max(draw_settings(seed, 300, 80, protocol="guided")["window_hours"] for seed in range(40)) == 720
