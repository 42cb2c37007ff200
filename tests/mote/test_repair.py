"""A repair's states, on one mote whose peers are played by hand."""

import pytest

from frostline.formats.batch import BatchName
from frostline.formats.frames import CopyRequest, Hello, RoundName, Summary, SummaryEntry, SummaryRequest
from frostline.mote.events import RepairEnded
from frostline.testbed.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY, FailingFlash, fail

PEERS = 1, 2, 3
ENTRY = SummaryEntry(1, 0, 0, 0, sealed=1, held=1)


def repairing() -> MoteHost:
    """A wiped mote that has just sent its first request."""
    host = MoteHost(FailingFlash(MemoryFlash(), "erase"))
    while not host.said(SummaryRequest):
        for peer in PEERS:
            host.hear(peer, Hello(0, 0, ()))
        host.wait(2)
    return host


def answer(host: MoteHost, entries: tuple[int, ...] = (), older: int = 0) -> None:
    request = host.said(SummaryRequest)[-1]
    host.hear(request.to, Summary(0, 0, 0, request.before_tick, older, entries))


def hold(host: MoteHost, tick: int) -> None:
    assert host.mote.store.add_codeword(BatchName(tick, 0, 0, 0), host.mote.clock.timestamp(), bytes(50))


def test_a_flash_error_is_counted_and_does_not_stop_a_repair() -> None:
    host = repairing()
    hold(host, 1)
    host.flash.program = fail
    for _ in PEERS:
        answer(host, ENTRY)
    assert host.mote.telemetry.counters["FlashFailed"]
    assert RepairEnded(copies=0, will_retry=False) in host.mote.events


def test_two_peers_that_lack_the_same_do_not_hide_a_batch() -> None:
    host = repairing()
    answer(host)
    answer(host)
    answer(host, ENTRY)
    assert host.said(CopyRequest)


@pytest.mark.parametrize(("peer_also_holds", "pages"), [((1,), 1), ((1, 2), 2)])
def test_older_rounds_are_listed_only_if_they_differ(peer_also_holds: tuple[int, ...], pages: int) -> None:
    host = repairing()
    peer = MoteHost(config=SURVEY.config_of(1))
    for mote, ticks in (host, (1, *range(3, 20))), (peer, (*peer_also_holds, *range(3, 20))):
        for tick in ticks:
            hold(mote, tick)
            mote.mote.store.set_outcome(RoundName(tick, 0), 1)
    while not host.said(CopyRequest) and not host.mote.telemetry.counters.get("RepairEnded"):
        request = host.said(SummaryRequest)[-1]
        peer.hear(0, request._replace(to=1))
        host.hear(request.to, peer.said(Summary)[-1])
    assert len({request.before_tick for request in host.said(SummaryRequest)}) == pages
    assert bool(host.said(CopyRequest)) == (pages == 2)
