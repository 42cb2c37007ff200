"""A mote that is handed a sizing, and a mesh in which only some have it."""

import random
from pathlib import Path

import pytest

from frostline.audit.torture.aimed.draw import draw
from frostline.audit.torture.changes import with_changes
from frostline.errors import UserError
from frostline.formats.limits import HOUR_S
from frostline.formats.visit import Sizing
from frostline.mote.resizing import sizing_in
from frostline.sim.scenario.resolve import resolve_scenario
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import breaches, play_mesh, small_mesh

LARGER = Sizing(96, 60, 64, b"signed")


def test_it_takes_no_sizing_that_lowers_a_setting_or_makes_no_sense() -> None:
    host = MoteHost()
    assert sizing_in(host.mote._take_sizing(LARGER)) == LARGER
    for other in Sizing(95, 900, 64), Sizing(900, 59, 64), Sizing(96, 60, 65), Sizing(1 << 40, 60, 64):
        assert sizing_in(host.mote._take_sizing(other)) == LARGER
    config = host.reboot().mote.config
    assert (config.window_s, config.readings_per_hour) == (96 * HOUR_S, 60)
    assert host.reboot().mote.shape == MoteHost().mote.shape


@pytest.mark.parametrize("lost", range(8))
def test_a_sizing_outlasts_the_loss_of_any_block(lost: int) -> None:
    host = MoteHost()
    host.wait(HOUR_S)
    host.mote._take_sizing(LARGER)
    host.flash.lose_blocks(1, lost / 7, random.Random(lost))
    assert host.reboot().mote.config.window_s == 96 * HOUR_S


@pytest.mark.slow
def test_motes_with_different_periods_keep_every_promise_together(tmp_path: Path) -> None:
    flights = [{"at": 0.6, "fraction": 0.5, "change": {"readings_per_hour": 600}}, {"at": 3.9}]
    simulator = small_mesh(tmp_path, hours=4, flash_bytes=4 << 20, flight=flights)
    simulator.run_until(3)
    assert len({core.rounds._mote.period_s for core in simulator.mesh.cores.values()}) == 2
    simulator.run()
    assert {core.config.readings_per_hour for core in simulator.mesh.cores.values()} == {600}
    assert not breaches(tmp_path)


def test_a_scenario_is_refused_a_change_that_does_not_fit(tmp_path: Path) -> None:
    with pytest.raises(UserError, match=r"flight: `change`: .* holds only"):
        play_mesh(tmp_path, flight=[{"at": 1, "change": {"window_hours": 5_000}}])


@pytest.mark.slow
def test_the_torture_adds_changes_and_leaves_a_seeds_faults_alone(tmp_path: Path) -> None:
    plain, changed = draw(2, tmp_path).table, with_changes(draw, 2, tmp_path).table
    assert changed | {"flight": [one for one in changed["flight"] if "change" not in one]} == plain
    assert any(one.change for one in resolve_scenario(changed, tmp_path / "scenario.toml").flights)
