"""Up the tree: the census and then the pledge, each as a child sends it and as its parent takes it.

A parent takes one of each from a child, and only under the token with which that child joined.
"""

from functools import partial

from frostline.formats.frames import FragmentRequest, Phase, SubtreeReport, Vote
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.parts import Parts
from frostline.mote.round.collect import Gather
from frostline.mote.round.tally import is_sane, is_within
from frostline.mote.round.tree import LAZY_S, Tree
from frostline.mote.time.timers import Action, Timers


class Reporting:
    """Calls `unanswered` if the parent never shows that it heard."""

    def __init__(self, parts: Parts, timers: Timers, tree: Tree, unanswered: Action) -> None:
        self._parts, self._tree, self._unanswered = parts, tree, unanswered
        self._nag = Retransmitter(timers)

    # As a child

    def send_census(self, census: SubtreeReport, gather: Gather, pieces: int) -> None:
        """After so many pieces of the readings that it hands over."""
        assert self._tree.parent is not None
        for piece in gather.pieces(self._tree.parent, pieces):
            self._parts.radio.send(piece)
        self._repeat(Phase.CENSUS, census, LAZY_S if census.motes == 1 else 0)

    def send_pledge(self, pledge: Vote, is_leaf: bool) -> None:
        if is_leaf:
            self._parts.radio.send(pledge)  # its parent will prod if this is lost
        else:
            self._repeat(Phase.PLEDGE, pledge, 0)

    def stop(self) -> None:
        self._nag.stop()

    def _repeat(self, stage: Phase, message: SubtreeReport | Vote, slack_s: float) -> None:
        assert self._tree.parent is not None
        self._tree.forget_acks(stage)  # the children will overhear this, which says as much
        tries, wait_s = self._parts.neighbours.patience(self._tree.parent)
        say = partial(self._say, message, self._tree.parent)
        self._nag.start(say, RetryPolicy(tries, wait_s + slack_s), self._unanswered)

    def _say(self, message: SubtreeReport | Vote, parent: int) -> None:
        self._parts.radio.send(message)
        self._tree.detours.note_question(parent)

    # As a parent

    def take_census(self, mote: int, census: SubtreeReport, gather: Gather) -> bool:
        """A child's first. False if it is unsound, or if more of its readings have been asked for."""
        child = self._tree.children[mote]
        if census.token != child.token or not is_sane(census, self._parts):
            self._tree.lose(mote)  # it has another parent after all
            return False
        child.censuses += 1
        # Its readings are left out if they take too long to come.
        in_time = child.censuses < self._parts.neighbours.patience(mote).tries
        if in_time and (missing := gather.collect(mote, child, census)):
            self._parts.radio.send(FragmentRequest(child.token, missing))
            return False
        child.census = census
        return True

    def take_pledge(self, mote: int, pledge: Vote) -> bool:
        """False if it is unsound."""
        child = self._tree.children[mote]
        if pledge.token != child.token or not child.census or not is_within(pledge, child.census):
            self._tree.lose(mote)
            return False
        child.pledge = child.pledge or pledge
        if child.census.motes > 1:
            self._tree.ack(Phase.PLEDGE, child.token, 0)
        return True
