"""Choosing a parent among the neighbours whose beacons a mote hears.

A path's cost is paid in time. A mote waits in proportion to its cost as a relay before it sends a beacon
(tree_builder.py), and a listener in proportion to the link's cost before it answers. So the cheapest path
arrives first, as in Dijkstra's algorithm, and nobody keeps a routing table.
"""

from collections import deque
from random import Random

from frostline.formats.frames import Join
from frostline.mote.events import LeaveReason
from frostline.mote.link.neighbours import percent
from frostline.mote.link.retransmit import Retransmitter
from frostline.mote.round.phase import RoundPhase
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import ANSWER_S, HOP_S, JOIN_NONCES, LINK_WAIT_MAX_S, OPEN_S
from frostline.mote.time.clock import Clock
from frostline.mote.time.timers import STEP_S

_ROUND_TRIP_MAX_S = 15  # a later answer is a replay
_UNSERVED_MAX_S = 60 * STEP_S
_CALLED_UNSERVED_MAX_S = 120 * STEP_S  # where each hop of a way round must wait for a neighbour to wake
_FIRST_BOOT_JOIN_NONCES = 1 << 20  # with no earlier boot to fear, three bytes will do
_CHOICES_MAX = 5
_CANDIDATES_MAX = 16
_TIMED_MAX = 32  # of the latest attempts; the answer to an earlier one is too late to be timed anyway


class SeekingParent(RoundPhase):
    """The phase in which a mote asks one candidate after another to accept it. `load` is its own."""

    def __init__(self, tree: Tree, clock: Clock, rng: Random, load: int, is_first_boot: bool) -> None:
        self._tree = tree
        self._radio = tree.radio
        self._timers = tree.timers
        self._clock = clock
        self._rng = rng
        self._load = load
        self._nonce_range = _FIRST_BOOT_JOIN_NONCES if is_first_boot else JOIN_NONCES
        self._candidates: dict[int, float] = {}  # when each one's path would arrive, in the round's time
        self._nonces: dict[int, int] = {}  # by candidate
        self._asking: int | None = None
        self._attempts = 0
        self._asked_s: deque[float] = deque(maxlen=_TIMED_MAX)  # the latest of them, in monotonic time
        self._retransmitter = Retransmitter(tree.timers)
        self._choices = 0
        self._tries = 0

    @property
    def has_candidates(self) -> bool:
        return bool(self._candidates)

    def unserved_s(self, parent: int) -> float:
        """What is left of the wait for that link. The mote serves it before it sends its own beacon."""
        longest_s = _CALLED_UNSERVED_MAX_S if self._radio.is_addressed else _UNSERVED_MAX_S
        return min(max(self._candidates[parent] - self._timers.now_s, 0), longest_s)

    def stop(self) -> None:
        self._stop_asking()
        self._timers.cancel(self._choose)

    def _stop_asking(self) -> None:
        self._asking = None
        self._retransmitter.stop()

    def on_beacon(self, sender: int) -> None:
        if sender not in self._candidates and len(self._candidates) < _CANDIDATES_MAX:
            self._consider(sender)

    def _consider(self, candidate: int) -> None:
        wait_s = self._radio.link_cost(candidate) * HOP_S
        delay_s = min(wait_s, LINK_WAIT_MAX_S)
        if self._radio.is_addressed and self._radio.neighbours.is_usable(candidate):  # it has served that
            wait_s -= delay_s
            delay_s = 0.0
        self._candidates[candidate] = self._timers.now_s + wait_s
        if self._asking is None:
            self._timers.within(delay_s, self._choose)

    def _choose(self) -> None:
        self._choices += 1
        self._stop_asking()
        if self._choices > _CHOICES_MAX:
            self._tree.leave(LeaveReason.NO_PARENT)
        elif self._candidates:
            self._asking = best = min(self._candidates, key=self._candidates.__getitem__)
            self._tree.join_nonce = self.nonce_for(best)
            self._tries = 0
            policy = self._tree.link_policy(best)
            if len(self._candidates) > 1 or not self._radio.is_addressed:  # so there is somewhere to turn
                policy = policy.short()
            self._retransmitter.start(self._ask, policy, self._try_another)
        else:
            self._timers.after(OPEN_S, self._choose)  # unless another beacon comes first

    def nonce_for(self, parent: int) -> int:
        return self._nonces.setdefault(parent, self._fresh_nonce())

    def has_drawn(self, join_nonces: tuple[int, ...]) -> bool:
        return any(nonce in join_nonces for nonce in self._nonces.values())

    def _fresh_nonce(self) -> int:
        """Two parents that knew this mote by one nonce would both count it."""
        nonce = self._rng.randrange(self._nonce_range)
        while nonce in self._nonces.values():
            nonce = (nonce + 1) % JOIN_NONCES
        return nonce

    def _ask(self) -> None:
        assert self._asking is not None
        link = self._radio.neighbours[self._asking]
        join = Join(
            to=self._asking,
            join_nonce=self._tree.join_nonce,
            attempt=self._attempts,
            timeout_eighths=self._radio.rtt.measured_eighths,
            load=self._load,
            prr_in=percent(link.prr_in),
            prr_out=percent(link.prr_out),
        )
        self._tries += 1
        self._attempts += 1
        self._asked_s.append(self._clock.monotonic_s)
        self._radio.send(join, (self._asking,))

    def time_answer(self, join_nonce: int, attempt: int) -> None:
        """Measure a round trip, even by an answer that came too late to be of use. Those tell the most."""
        if not self._radio.overhears:  # the wait for a neighbour to wake is allowed for apart
            return
        if join_nonce in self._nonces.values() and 0 < self._attempts - attempt <= len(self._asked_s):
            waited_s = self._clock.monotonic_s - self._asked_s[attempt - self._attempts]
            if waited_s < _ROUND_TRIP_MAX_S:
                self._radio.rtt.note_round_trip(waited_s - ANSWER_S * self._timers.timeout_scale)

    def _try_another(self) -> None:
        assert self._asking is not None
        self._note_tries(self._asking, was_answered=False)
        wait_s = self._radio.link_cost(self._asking) * HOP_S
        self._candidates[self._asking] = self._timers.now_s + max(wait_s, LINK_WAIT_MAX_S)
        self._choose()

    def _note_tries(self, mote: int, was_answered: bool) -> None:
        if link := self._radio.neighbours.table.get(mote):
            link.note_tries(self._tries, was_answered)

    def on_reject(self, sender: int, prr_percent: int) -> None:
        """If the candidate only corrects this mote's estimate of their link, it is weighed again."""
        if sender != self._asking:
            return
        del self._candidates[sender]
        link = self._radio.neighbours.table.get(sender)
        if not prr_percent or not link:
            self._choose()
            return
        link.take_report(prr_percent / 100)
        self._choices -= 1
        self._stop_asking()
        self._consider(sender)
        self._timers.within(max(min(self._candidates.values()) - self._timers.now_s, 0), self._choose)

    def take_acceptance(self, sender: int) -> bool:
        """Return whether the sender is the candidate being asked, which then is the parent."""
        if sender != self._asking:
            return False
        self._stop_asking()
        self._note_tries(sender, was_answered=True)
        return True
