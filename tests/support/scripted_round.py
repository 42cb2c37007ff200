"""Mote 0 in a round whose other motes are played by the test, frame by frame. Its parent is mote 1."""

from collections.abc import Callable

from frostline.formats.frames import (
    Ack,
    Assignment,
    Hello,
    Join,
    Phase,
    RankReport,
    SubtreeReport,
    TreeBeacon,
)
from frostline.mote.round.tree import child_key
from tests.support.mote_host import MoteHost, blank
from tests.support.roots import plan_with

PARENT, CHILD = 1, 2
ASSIGNMENT = blank(Assignment, can_seal=1, indexed=64, motes_per_row=plan_with(1), slot_steps=5)


def wait_for(host: MoteHost, is_met: Callable[[], object]) -> None:
    """The parent answers all the while."""
    for _ in range(2_000):
        if is_met():
            return
        host.hear(PARENT, RankReport(0, 0, ()))
        host.wait(1)
    raise AssertionError("it never came to that")


def joined(host: MoteHost | None = None) -> MoteHost:
    """It has heard of one more neighbour, `CHILD`, so it will send a beacon of its own."""
    host = host or MoteHost()
    host.hear(CHILD, Hello(0, 0, ()))
    host.hear(PARENT, TreeBeacon(0, 7, 0, 8))
    wait_for(host, lambda: host.said(Join))
    host.hear(PARENT, Ack(Phase.JOIN, 0, (host.said(Join)[-1].join_nonce,)))
    return host


def ask_to_join(host: MoteHost, child: int, join_nonce: int) -> None:
    host.hear(child, blank(Join, join_nonce=join_nonce, prr_in=90, prr_out=1))


def assign(host: MoteHost, **fields: int) -> None:
    """Its own index is 10."""
    key = child_key(0, host.said(SubtreeReport)[-1].join_nonce)
    host.hear(PARENT, ASSIGNMENT._replace(children=(key, 10, 0), **fields))
