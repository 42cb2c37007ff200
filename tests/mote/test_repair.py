"""A repair's states, on one mote whose peer is played by hand."""

from pathlib import Path

from frostline.formats.batch import BatchName
from frostline.formats.frames import Hello, PeerState, Summary, SummaryEntry, SummaryRequest
from frostline.mote.events import RepairEnded
from frostline.mote.repair.states import TRANSITIONS
from frostline.mote.state_machine import mermaid
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash, fail

PEER = 1


def test_the_diagram_is_that_of_the_table() -> None:
    assert mermaid(TRANSITIONS) in (Path(__file__).parents[2] / "docs/repair.md").read_text()


def test_a_flash_error_is_counted_and_does_not_stop_a_sweep() -> None:
    host = MoteHost(FailingFlash(MemoryFlash(), "erase"))  # blank, as after a wipe
    assert host.mote.store.add_codeword(BatchName(1, 0, 0, 0), host.mote.clock.timestamp(), bytes(50))
    while not host.said(SummaryRequest):
        host.hear(PEER, Hello(0, 0, ()))
        host.wait(2)
    host.flash.program = fail
    host.hear(PEER, Summary(0, 0, 0, PeerState.COMPLETE, SummaryEntry(1, 0, 0, 0, sealed=1, held=1)))
    assert host.mote.telemetry.counters["FlashFailed"]
    host.hear(PEER, Summary(0, 0, 1, PeerState.COMPLETE, ()))
    assert RepairEnded("COMPLETE", copies=0) in host.mote.events
