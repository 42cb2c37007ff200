"""The benchmark of one mote's heap and CPU time, on a small mesh."""

from functools import partial

import pytest

from benchmarks.board.measure import most_flash_read_bytes, peak_heap_bytes
from benchmarks.board.record import record
from benchmarks.board.replay import Replay, requests_of_a_visit, without_caches
from benchmarks.board.trace import Sent
from frostline.formats.survey import FLASH_BYTES
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from tests.support.stub_motes import scenario


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_a_relay_replays_alone_on_a_full_flash_and_boots_in_less_heap_than_the_log(radio: str) -> None:
    season = resolve_scenario(scenario(motes=300, k=200, neighbours=10, loss=0.1)).on_radio(radio)
    trace, sent = record(season, DEFAULT_PROTOCOL, 1.3)["busiest relay"]
    new_replay = partial(Replay, trace, requests_of_a_visit(trace, sent))
    with without_caches():
        heap = peak_heap_bytes(new_replay)
    assert 0 < heap["at rest"] <= heap["boot"] < FLASH_BYTES
    assert 0 < most_flash_read_bytes(new_replay)["boot"] < FLASH_BYTES / 4
    for step in (replay := new_replay()).life():
        step.play()
    assert len(replay.mote.state.store.chip.free) <= 2, "the flash was not full"
    with pytest.raises(RuntimeError, match="other frames"):
        requests_of_a_visit(trace, Sent(sent.frames, sent.checksum ^ 1))
