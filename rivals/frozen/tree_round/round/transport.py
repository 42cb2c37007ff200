"""Reliable delivery over one link of the tree: a message is retransmitted until it is seen to have arrived.

The sign is an `Ack`, or else the peer's own next message, which this mote overhears.
"""

from functools import partial

from frostline.formats.frames import Message, Phase, SubtreeReport, Vote
from frostline.mote.events import DropReason
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.round.detour import MessageFor
from frostline.mote.round.tree import Tree

_CHILDREN_PER_FRAME = 8


class Convergecast:
    """Sends the report, and later the vote, to the parent. If it never answers, the mote leaves the round."""

    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._retransmitter = Retransmitter(tree.timers)
        self._phase = Phase.REPORT  # of the message that it sent last

    def send_report(self, report: SubtreeReport) -> None:
        self._start(Phase.REPORT, report, self._tree.radio.coalesce_s if report.motes == 1 else 0)

    def send_vote(self, vote: Vote, is_leaf: bool) -> None:
        assert self._tree.parent is not None
        if self._tree.is_orphan:
            return  # a mote that adopts it will ask
        if is_leaf:
            self._tree.router.send(vote, self._tree.parent)  # its parent will probe if this is lost
        else:
            self._start(Phase.VOTE, vote, 0)

    def confirm(self, sender: int, phase: int) -> None:
        if sender == self._tree.parent and phase == self._phase:
            self.stop()

    def stop(self) -> None:
        self._retransmitter.stop()

    def _start(self, phase: Phase, message: Message, slack_s: float) -> None:
        tree = self._tree
        assert tree.parent is not None
        self._phase = phase
        tree.forget_acks(phase)
        policy = tree.retry_policy(tree.parent)
        send = partial(tree.router.ask, lambda peers: message, [tree.parent])
        give_up = partial(tree.drop, tree.parent, DropReason.SILENT)
        self._retransmitter.start(send, policy.slower_by(slack_s), give_up)


class Broadcast:
    """Sends the assignment, and later the decision, to the children. One that never answers is dropped."""

    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._retransmitter = Retransmitter(tree.timers)
        self._unconfirmed: list[int] = []
        self._first: list[int] | None = None  # those to whom the first transmission goes

    def start(self, message_for: MessageFor, children: list[int], must_hear: list[int]) -> None:
        self._message_for = message_for
        self._first = children
        self._unconfirmed = list(must_hear)
        policy = max(map(self._tree.retry_policy, must_hear), key=RetryPolicy.fields, default=RetryPolicy(1))
        self._retransmitter.start(self._transmit, policy, self._give_up)

    def prepare(self, message_for: MessageFor) -> None:
        self._message_for = message_for

    def add(self, child: int) -> None:
        """One more must hear it."""
        self.start(self._message_for, [child], sorted({*self._unconfirmed, child}))

    def awaits(self, child: int) -> bool:
        return child in self._unconfirmed

    def _transmit(self) -> None:
        if self._first is None:
            for group in _groups(self._unconfirmed):
                self._tree.router.ask(self._message_for, group)
        else:
            self.send_to(self._first)
            self._first = None

    def send_to(self, children: list[int]) -> None:
        for group in _groups(children):
            self._tree.router.send_all(self._message_for, group)

    def confirm(self, child: int) -> None:
        if child in self._unconfirmed:
            self._unconfirmed.remove(child)
            if not self._unconfirmed:
                self._retransmitter.stop()

    def _give_up(self) -> None:
        for child in list(self._unconfirmed):
            self._tree.drop(child, DropReason.SILENT)


def _groups(children: list[int]) -> list[list[int]]:
    """Those that fit a frame together. There is always one group."""
    starts = range(0, max(len(children), 1), _CHILDREN_PER_FRAME)
    return [children[at : at + _CHILDREN_PER_FRAME] for at in starts]
