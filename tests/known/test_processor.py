"""A processor as slow as an nRF52840. To show sealing fail on one takes too long (journal/processor.md)."""

from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.sim.processor_meter import meter_processors
from frostline.testbed.sim.simulator import Simulator
from tests.support.known import known_bug, promised
from tests.support.stub_motes import scenario

REPLY_BYTECODES = 3_000  # at 3.5 µs each, in what the board and waking leave of the link layer's `GAP`


@known_bug("B1")
def test_a_mote_is_done_with_a_frame_in_time_for_the_next_step_of_its_exchange(tmp_path):
    season = resolve_scenario(scenario(hours=1)).on_radio("board", None)
    Simulator(season, tmp_path / "run", "guided").run()
    counts = meter_processors(season, "guided", tmp_path / "run", jobs=1)
    replies = sorted(reply for count in counts.values() for reply in count.replies)
    assert len(replies) > 300
    with promised():
        assert replies[len(replies) * 99 // 100] <= REPLY_BYTECODES
