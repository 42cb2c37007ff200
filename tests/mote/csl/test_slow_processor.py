"""A processor as slow as an nRF52840 (journal/cheap-exchanges.md)."""

import pytest

from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.testbed.processor_meter import meter_processors
from tests.support.small_mesh import breaches, play_mesh
from tests.support.stub_motes import scenario

REPLY_BYTECODES = 3_000  # at 3.5 µs each, in what the board and waking leave of the link layer's `GAP`


@pytest.mark.slow
def test_a_mote_is_done_with_a_frame_in_time_for_the_next_step_of_its_exchange(tmp_path):
    season = resolve_scenario(scenario(hours=1)).on_radio("board", None)
    Simulator(season, tmp_path / "run", "guided").run()
    counts = meter_processors(season, "guided", tmp_path / "run", jobs=1)
    replies = sorted(reply for count in counts.values() for reply in count.replies)
    assert len(replies) > 300
    assert replies[len(replies) * 99 // 100] <= REPLY_BYTECODES


@pytest.mark.long
def test_readings_seal_in_time_when_each_bytecode_takes_its_time(tmp_path):
    radio = {"model": "board", "neighbours": 8, "loss": 0.1, "board": {"bytecode_us": 3.5}}
    simulator = play_mesh(tmp_path, motes=16, k=40, quorum=8, holders=5, hours=2, radio=radio)
    due = [entry for entry in simulator.ledger if entry.offer.at_s < 3_600]
    assert due and all(entry.sealed_at_s for entry in due) and not breaches(tmp_path)
