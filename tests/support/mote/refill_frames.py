"""A mote that is refilling, and the copies that a neighbour gives it."""

from frostline.formats.frames import (
    Copy,
    CopyRequest,
    Hello,
    RoundName,
)
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash

PEERS = 1, 2, 3
ENTRY = RoundName(1, 0)


def repairing() -> MoteHost:
    """A wiped mote that has just sent its first request."""
    host = MoteHost(FailingFlash(MemoryFlash(), "erase"))
    while not host.said(CopyRequest):
        for peer in PEERS:
            host.hear(peer, Hello(0, 0, ()))
        host.wait(2)
    return host


def give(host: MoteHost, copies: list[Copy]) -> None:
    for copy in copies:
        host.hear(host.said(CopyRequest)[-1].to, copy)
