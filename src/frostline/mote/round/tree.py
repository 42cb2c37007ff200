"""A mote's links in one round's tree, and noticing when one of them has gone.

Waits in a round last as long as the far side of the basin takes, so silence alone means nothing. A mote
prods a peer that it has awaited for a while, and gives it up only when many prods go unanswered.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from frostline.formats.frames import Ack, Phase, Probe, SubtreeReport, Vote
from frostline.mote.link.retransmit import RetryPolicy
from frostline.mote.parts import Parts
from frostline.mote.round.detour import Detours
from frostline.mote.time.timers import STEP_S, Timers

CHILDREN_MAX = 48
LAZY_S = 3 * STEP_S  # answers to leaves wait this long to share a frame
_QUIET_S = 48 * STEP_S
_NAMES_PER_FRAME = 20


def ticket_of(mote: int, token: int) -> int:
    """What a plan calls a child.

    A mote that draws a sibling's token may take the sibling's answer for its own, unknown to the parent. It
    must not take the seat too, or it would seal readings that nobody collected.
    """
    return token + mote


@dataclass(slots=True)
class Child:
    token: int
    census: SubtreeReport | None = None
    censuses: int = 0  # heard while pieces were missing
    pledge: Vote | None = None
    pieces: dict[int, bytes] = field(default_factory=dict)


class Tree:
    def __init__(
        self, parts: Parts, timers: Timers, awaited: Callable[[], Iterable[int]], lost: Callable[[int], None]
    ) -> None:
        self.parent: int | None = None
        self.children: dict[int, Child] = {}
        self.heard_s: dict[int, float] = {}  # by peer; a lost one is struck out
        self.detours = Detours(parts, timers)
        self._parts, self._timers, self._awaited, self._lost = parts, timers, awaited, lost
        self._prods: dict[int, tuple[int, float]] = {}  # by peer: tries so far, and when the next is due
        self._acks: dict[Phase, list[int]] = {}
        self._hasty = False
        self._attempt = 0
        timers.after(_QUIET_S, self._watch)

    def living_children(self) -> list[tuple[int, Child]]:
        return [(mote, child) for mote, child in self.children.items() if mote in self.heard_s]

    def unreported(self) -> list[int]:
        return [mote for mote, child in self.living_children() if not child.census]

    def unpledged(self) -> list[int]:
        return [mote for mote, child in self.living_children() if child.census and not child.pledge]

    def attach(self, parent: int) -> None:
        self.parent = parent
        self.heard_s[parent] = self._timers.now_s

    def adopt(self, mote: int, token: int) -> bool:
        """False if that would confuse two children, or two lives of one."""
        if mote in self.children:
            return self.children[mote].token == token
        taken = any(
            child.token == token or ticket_of(other, child.token) == ticket_of(mote, token)
            for other, child in self.children.items()
        )
        if taken or mote == self.parent or len(self.children) >= CHILDREN_MAX:
            return False
        self.children[mote] = Child(token)
        self.heard_s[mote] = self._timers.now_s
        return True

    def ack(self, stage: Phase, token: int, delay_s: float, attempt: int = 0) -> None:
        tokens = self._acks.setdefault(stage, [])
        if token not in tokens:
            tokens.append(token)
            self._attempt = attempt if stage == Phase.JOIN else self._attempt
        self._timers.within(delay_s, self._send_acks)

    def forget_acks(self, stage: Phase) -> None:
        self._acks.pop(stage, None)

    def _send_acks(self) -> None:
        for stage, tokens in self._acks.items():
            attempt = self._attempt if stage == Phase.JOIN else 0
            for at in range(0, len(tokens), _NAMES_PER_FRAME):
                self._parts.radio.send(Ack(stage, attempt, tuple(tokens[at : at + _NAMES_PER_FRAME])))
        self._acks.clear()

    def prod(self, peer: int, delay_s: float = 0.0) -> None:
        """Keep asking for this peer's RankReport until it is `answered` or lost."""
        if peer in self.heard_s and peer not in self._prods:
            self._prods[peer] = 0, self._timers.now_s + delay_s
            self._timers.within(delay_s, self._send_prods)

    def doubt_parent(self) -> None:
        """There is a sign that the round may be long over: find out quickly."""
        if self.parent in self.heard_s and self.parent not in self._prods:
            self.prod(self.parent)
            self._hasty = True

    def answered(self, peer: int) -> None:
        self._prods.pop(peer, None)
        self._hasty &= peer != self.parent

    def _patience(self, peer: int) -> RetryPolicy:
        patience = self._parts.neighbours.patience(peer)
        return patience.short() if self._hasty and peer == self.parent else patience

    def stop_prodding(self) -> None:
        self._prods.clear()
        self._timers.cancel(self._watch)

    def lose(self, peer: int) -> None:
        if self.heard_s.pop(peer, None) is not None:
            self.answered(peer)
            self._lost(peer)

    def _send_prods(self) -> None:
        now_s = self._timers.now_s
        due = [peer for peer, (_, due_s) in self._prods.items() if due_s < now_s + STEP_S / 8]
        gone = [peer for peer in due if self._prods[peer][0] >= self._patience(peer).tries]
        if asked := tuple(peer for peer in due if peer not in gone)[:_NAMES_PER_FRAME]:
            self._parts.radio.send(Probe(asked))
        for peer in asked:
            self.detours.note_question(peer)
            tries = self._prods[peer][0]
            self._prods[peer] = tries + 1, now_s + self._patience(peer).wait_s(tries)
        for peer in gone:
            self.lose(peer)
        if self._prods:
            self._timers.after(min(due_s for _, due_s in self._prods.values()) - now_s, self._send_prods)

    def _watch(self) -> None:
        long_ago_s = self._timers.now_s - _QUIET_S * self._parts.neighbours.tries_factor
        for peer in self._awaited():
            if self.heard_s.get(peer, long_ago_s) < long_ago_s:
                self.prod(peer)
        self._timers.after(_QUIET_S / 3, self._watch)
