"""What a verdict means at one mote: which of its readings passed, and what it tells each child.

A child is told whether *all* the readings that it handed over passed, so no reading needs a name on the air.
"""

from frostline.formats.frames import Decision, Outcome, RoundName
from frostline.formats.records import ReadingState
from frostline.mote.parts import Parts
from frostline.mote.round.collect import Gather
from frostline.mote.round.seating import Seating
from frostline.mote.round.telling import Telling
from frostline.mote.round.tree import Tree


def passed_for(token: int, verdict: Decision) -> bool | None:
    """Whether what that child handed over passed. None if the verdict is not addressed to it."""
    return next((bool(mark & 1) for mark in verdict.children if mark >> 1 == token), None)


class Closing:
    def __init__(
        self, verdict: Decision, handed_passed: bool, tree: Tree, seating: Seating | None, gather: Gather
    ) -> None:
        self._verdict, self._tree, self._sent = verdict, tree, gather.own
        # Only a round that ran to its count says anything of batches.
        self._seating = seating = seating if verdict.ending >= Outcome.SPREAD else None
        self._sealed = verdict.passed if verdict.ending == Outcome.SEALED else 0
        passed_here = verdict.passed >> seating.plan.first_batch if seating else 0
        self._passed, self._passed_children = gather.passed(passed_here, handed_passed)

    def tell_children(self, telling: Telling) -> None:
        seating = self._seating
        if living := [mote for mote, _ in self._tree.living_children()]:
            concerned = [mote for mote in living if not seating or seating.concerns(mote, self._verdict)]
            telling.start(self._verdict_for, concerned, concerned)

    def _verdict_for(self, children: list[int]) -> Decision:
        marks = (2 * self._tree.children[mote].token + (mote in self._passed_children) for mote in children)
        return self._verdict._replace(children=tuple(marks))

    def missed_any(self, stored: int) -> bool:
        """An orphan has missed the verdict at least, which a neighbour can tell."""
        return not self._seating or self._sealed & ~stored != 0

    def record(self, parts: Parts, name: RoundName, stored: int) -> None:
        """Put the outcome on flash, and seal this mote's readings. May raise OSError."""
        if not self._seating:
            return
        for reading in self._sent if self._verdict.ending == Outcome.SEALED else self._passed:
            reading.was_sent = True
        parts.store.set_outcome(name, self._sealed)
        parts.source.finalise(self._passed if self._sealed else [], ReadingState.SEALED)
        if self._verdict.proves_continuity:
            parts.freshness.confirm_continuity(name.nonce, holds_all=not self.missed_any(stored))
