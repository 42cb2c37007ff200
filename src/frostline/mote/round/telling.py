"""Passing the plan or the verdict to the children, until those who must have it are seen to."""

from collections.abc import Callable

from frostline.formats.frames import Message
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.parts import Parts
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import Timers

_CHILDREN_PER_FRAME = 8


class Telling:
    def __init__(self, parts: Parts, timers: Timers, tree: Tree) -> None:
        self._parts, self._tree = parts, tree
        self._nag = Retransmitter(timers)
        self._untold: list[int] = []
        self._next: list[int] | None = None

    def start(
        self, message_for: Callable[[list[int]], Message], children: list[int], must_hear: list[int]
    ) -> None:
        self._message_for, self._next, self._untold = message_for, children, list(must_hear)
        patience = max(map(self._parts.neighbours.patience, must_hear), default=RetryPolicy(1))
        self._nag.start(self._say, patience, self._give_up)

    def _say(self) -> None:
        children, self._next = self._next, None
        self.tell(self._untold if children is None else children)
        for child in self._untold:
            self._tree.detours.note_question(child)

    def tell(self, children: list[int]) -> None:
        for at in range(0, max(len(children), 1), _CHILDREN_PER_FRAME):
            self._parts.radio.send(self._message_for(children[at : at + _CHILDREN_PER_FRAME]))

    def heard_by(self, child: int) -> None:
        if child in self._untold:
            self._untold.remove(child)
            if not self._untold:
                self._nag.stop()

    def _give_up(self) -> None:
        for child in list(self._untold):
            self._tree.lose(child)
