"""A mote that has shares to serve, and a trace of what it sends."""

from collections.abc import Callable

from frostline.formats.frames import RoundName
from tests.support.mote_host import MoteHost
from tests.support.stored import store_page

Ask = Callable[[bytes], list[bytes]]


def stocked(rounds: int, batches: int = 1) -> MoteHost:
    """The rounds' names are as long as names can be."""
    host = MoteHost()
    for nonce in range((1 << 32) - rounds, 1 << 32):
        store_page(host.mote, RoundName(1 << 23, nonce), batches)
    host.wait(5)
    return host


def traced(ask: Ask, trace: list[bytes]) -> Ask:
    return lambda frame: trace.append(frame) or ask(frame)
