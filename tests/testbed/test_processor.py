"""The processor's meter, and the board on which bytecodes take time."""

import dis
from statistics import fmean

import pytest

from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.formats import stripes
from frostline.formats.stripes import stripe_in_service
from frostline.mote.mote import Mote
from frostline.record.events import RadioRow
from frostline.record.figures import figures_of
from frostline.record.processor import processors_of
from frostline.sim.bytecodes import Bytecodes, bytecodes_of
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.script import new_run_folder
from frostline.sim.simulator import Simulator
from frostline.sim.slow_motes import provisioned
from frostline.testbed.processor_meter import (
    ProcessorMeter,
    meter_processors,
    pilot_of,
    require_countable,
    sample_of,
)
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow


def on_board(motes=8, hours=2, **board):
    radio = {"neighbours": 4, "loss": 0.1, "model": "board", "board": board}
    return resolve_scenario(scenario(motes, motes // 2, hours=hours, radio=radio))


def row(mote, energy_mj=100.0, rx_frames=0):
    return RadioRow(0, mote, 0, 0, rx_frames, 0, energy_mj, 0, 0)


def test_it_counts_the_mote_s_bytecodes_and_no_others():
    names = [instruction.opname for instruction in dis.get_instructions(stripe_in_service)]
    assert names[:5] == ["RESUME", "LOAD_FAST", "LOAD_CONST", "COMPARE_OP", "POP_JUMP_FORWARD_IF_FALSE"]
    assert bytecodes_of(stripe_in_service, 100, 1) == 4 + names[5:].index("JUMP_FORWARD") + 2
    assert bytecodes_of(fmean, range(100)) == 0


def test_a_cache_spares_no_bytecodes():
    stripes.stripe_quorum(900, 2)
    assert bytecodes_of(stripes.stripe_quorum, 900, 2) > 10_000
    assert hasattr(stripes._fewest_in, "cache_clear")


def test_the_sample_has_the_busiest_by_radio_and_by_processor():
    radio = [row(mote, 100 + mote / 100) for mote in range(1, 1_000)] + [row(0, 90, rx_frames=1_000)]
    busy, others = sample_of(radio)
    assert busy == [0, *range(999, 958, -1)]
    assert len({*others} - {*busy}) == 24 and min(others) < 50 and max(others) > 930


@pytest.mark.long
def test_the_meter_gives_what_counting_the_whole_run_does_and_the_estimate_is_near(tmp_path):
    season, run = on_board(), tmp_path / "run"
    counted = Bytecodes()
    Simulator(season, run, "guided").run()
    estimated = figures_of(run)

    class Counted(Mote):
        def __init__(self, *arguments):
            with counted:
                super().__init__(*arguments)

    def counting(name):
        def call(self, *arguments):
            with counted:
                return getattr(Mote, name)(self, *arguments)

        return call

    for name in "handle_radio", "handle_timer", "submit_reading", "take_order":
        setattr(Counted, name, counting(name))
    Simulator(season, tmp_path / "counted", "guided", provisioned(Counted)).run()
    meter_processors(season, "guided", run, jobs=1)
    total = sum(int(cells["bytecodes"]) for cells in rows_of(run / "processor.csv"))
    assert total == counted.total
    exact = figures_of(run)
    assert (exact.mean_mj, exact.busiest_mj) == (estimated.mean_mj, estimated.busiest_mj)
    assert exact.mean_total_mj - exact.mean_mj == pytest.approx(35 * total / 1e6 / 16)
    assert (estimated.counted_motes, exact.counted_motes) == (0, 8)
    assert "estimated" in estimated.lines()[-1] and "counted on 8 motes" in exact.lines()[-1]
    # If the mote has changed so much, fit record/processor.py anew.
    assert estimated.mean_total_mj - exact.mean_mj == pytest.approx(35 * total / 1e6 / 16, rel=0.25)


def test_the_motes_that_were_not_counted_go_by_those_that_are_like_them(tmp_path):
    radio = [row(0), row(1), row(2)]
    header = "hour,mote,bytecodes,visit_bytecodes,is_busy"
    (tmp_path / "processor.csv").write_text(f"{header}\n0,0,9000000,5,1\n0,1,2000000,5,0\n")
    assert processors_of(tmp_path, radio) == (pytest.approx([315, 70, 70]), 2)


def test_a_run_of_another_scenario_is_not_metered(tmp_path):
    Simulator(on_board(hours=1), tmp_path / "run", "guided").run()
    with pytest.raises(RuntimeError, match="not what this scenario gives"):
        meter_processors(on_board(hours=1, reply_ms=20), "guided", tmp_path / "run")
    assert not (tmp_path / "run" / "processor.csv").exists()


def test_what_cannot_be_counted_is_refused_before_the_run(tmp_path):
    with pytest.raises(UserError, match="--radio board"):
        require_countable(resolve_scenario(scenario()), None)
    with pytest.raises(UserError, match="whole hour"):
        require_countable(on_board(), 0.5)
    season = on_board(bytecode_us=3.5)
    with pytest.raises(UserError, match="frostline sim"):
        new_run_folder(tmp_path / "run", season, season.survey("guided", bytes(32)), "processes")


def test_an_order_reaches_the_radio_only_when_the_bytecodes_before_it_are_done(tmp_path):
    simulator = Simulator(on_board(bytecode_us=3.5), tmp_path / "run", "guided")
    mesh = simulator.mesh
    simulator.run_until(0.01)
    tell, delays = mesh._tell, []

    def timed(mote, result):
        flash, now_s = mesh.flashes[mote], mesh.now_s()
        operations, before = flash.operations, mesh._slow_motes._bytecodes.total
        was_free = mesh.air.processors[mote].free_s == now_s + 0.002
        tell(mote, result)
        if was_free and flash.operations == operations:
            delays.append(
                (mesh._slow_motes._bytecodes.total - before, mesh.air.processors[mote].free_s - now_s)
            )

    mesh.air.start(timed)
    simulator.run_until(0.03)
    assert len(delays) > 100 and min(delays)[0] > 300
    assert [delay_s for _, delay_s in delays] == pytest.approx(
        [0.002 + 3.5e-6 * count for count, _ in delays]
    )
    simulator.finish()


def test_a_long_run_is_metered_as_it_is_played_and_stays_the_same(tmp_path, monkeypatch):
    monkeypatch.setattr("frostline.testbed.processor_meter._HOURS_MAX", 2)
    season, plain, run = on_board(5, hours=4), tmp_path / "plain", tmp_path / "run"
    Simulator(season, plain, "guided").run()
    whole = meter_processors(season, "guided", plain, jobs=1)
    with ProcessorMeter(pilot := pilot_of(season, "guided")) as meter:
        meter.simulator(season, run, "guided").run()
        assert meter.count(run, jobs=1) == whole
    assert {one.hour for one in pilot} == {0}
    assert (run / "radio.csv").read_bytes() == (plain / "radio.csv").read_bytes()
    assert {cells["hour"] for cells in rows_of(run / "processor.csv")} == {"0", "2"}


def test_hours_that_were_not_counted_go_by_the_mote_s_own_and_busy_motes_by_the_busy(tmp_path):
    heard = 1_000, 0, 1_000, 0
    radio = [row(mote, rx_frames=heard[mote])._replace(hour=hour) for hour in (1, 2) for mote in range(4)]
    header = "hour,mote,bytecodes,visit_bytecodes,is_busy"
    (tmp_path / "processor.csv").write_text(f"{header}\n0,1,8000000,0,0\n1,0,9000000,0,1\n1,1,2000000,0,0\n")
    assert processors_of(tmp_path, [row(1), *radio]) == (pytest.approx([280] + 4 * [315, 70]), 2)
