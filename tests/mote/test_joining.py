"""Choosing a parent."""

import random

from frostline.formats.frames import Disown, Invite, Join
from tests.mote.camp import Desk


class Stuck(random.Random):
    def randrange(self, *bounds: int) -> int:
        return 0


def test_two_parents_never_know_a_mote_by_one_token() -> None:
    """Or both would take its census and its pledge, and its whole subtree would be counted twice."""
    desk = Desk(rng=Stuck(1))
    for parent in 1, 2:
        desk.hear(parent, Invite(0, 1, 0, 8))
        desk.wait(65)
        desk.hear(parent, Disown(0))
    tokens = {join.to: join.token for join in desk.said(Join)}
    assert tokens[1] != tokens[2]
