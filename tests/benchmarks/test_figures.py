"""The benchmarks behind the quoted energy, and behind the seal times on many hosts."""

from pathlib import Path

import pytest

from benchmarks.energy import Case, floor_mj, measure
from benchmarks.outages import excuse_lots, round_changes
from frostline.audit.history import History
from frostline.audit.record import read_record
from frostline.formats.hops import FIRST_KIND, KINDS
from frostline.formats.waves import Outcome, Report
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.events import RadioRow
from frostline.record.figures import figures_of
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.testbed.cluster.events import Booted, Incarnation, Metered
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow


def test_the_first_hours_of_a_long_run_give_the_figures_of_a_short_one(tmp_path: Path) -> None:
    case = Case("direct", "rough", 1)
    short = measure(tmp_path / "short", 60, 2, case)
    figures = figures_of(tmp_path / "short/direct-rough-1")
    assert (short.mean_mj, short.busiest_mj) == pytest.approx((figures.mean_mj, figures.busiest_mj))
    assert measure(tmp_path / "long", 60, 3, case).mean_mj != short.mean_mj
    assert measure(tmp_path / "long", 60, 2, case)[:-1] == short[:-1]


def test_the_purposes_add_up_to_the_energy_of_the_busiest(tmp_path: Path) -> None:
    row = measure(tmp_path, 60, 2, Case("csl", "rough", 1, "board"))
    assert sum(row.busiest_mj_by_purpose.values()) == pytest.approx(row.busiest_mj, rel=0.001)
    assert row.floor_mj < row.busiest_mj


def test_the_floor_is_standby_and_air_time() -> None:
    idle = RadioRow(0, 0, 0, 0, 0, 0, 0.0, 0, 0)
    assert floor_mj(idle) == pytest.approx(13.8, abs=0.05)
    busy = idle._replace(tx_frames=100, tx_bytes=8_300, rx_frames=200, rx_bytes=16_600)
    assert floor_mj(busy) - floor_mj(idle) == pytest.approx(0.32 * 52.2 + 0.64 * 56.4)


def test_a_host_is_in_a_round_from_its_own_join_until_it_hears_a_decision() -> None:
    join, decision = ([((bytes([FIRST_KIND + KINDS.index(kind)]), 20), 1)] for kind in (Report, Outcome))
    booted = Booted(0.0, None)
    overheard, joined = Metered(900.0, 0, {}, [], join, {}), Metered(1_800.0, 0, {}, join, [], {})
    events = [booted, overheard, joined, Metered(2_700.0, 0, {}, [], decision, {})]
    assert round_changes(Incarnation(0, booted, events)) == [(0, False), (0.5, True), (0.75, False)]


def test_every_accepted_reading_is_held_to_a_deadline_or_excused(tmp_path: Path) -> None:
    table = scenario(hours=4, motes=60, k=16, neighbours=10, loss=0.1)
    table["fault"] = [{"at": 2, "kind": "destroy", "fraction": 0.5}]
    Simulator(resolve_scenario(table), tmp_path, DEFAULT_PROTOCOL).run()
    record = read_record(tmp_path)
    lots = excuse_lots(History(record))
    assert sum(map(len, lots.values())) == sum(row.outcome == "accepted" for row in record.ledger)
    assert lots["held to a deadline"] == [row for row in record.ledger if row.at < 0.5]
    assert lots["excused: too many were silent"]
