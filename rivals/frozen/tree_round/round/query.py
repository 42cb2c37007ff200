"""Asking the neighbours whether a round is due, so that one mote which missed a decision starts none."""

from collections.abc import Callable
from math import inf
from random import Random

from frostline.formats.frames import RoundQuery, RoundReply
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.retransmit import Retransmitter, RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.time.timers import STEP_S, Timers

_ASKING_STEPS = 3
_FRESH_S = 60  # a reply later than this may be a replay
_ASKING_S = 12 * STEP_S
# Where each neighbour must be woken and asked by itself
_ASKED_EACH_TIME = 2  # more neighbours
_SLEEPY = RetryPolicy(3, 25.0)
_SLEEPY_ASKING_S = 90.0
_QUERIES_MAX = 8  # that await a reply


class RoundQueries:
    """Sends this mote's queries, and replies to those of its neighbours."""

    def __init__(self, radio: Transceiver, timers: Timers, rng: Random) -> None:
        self._radio = radio
        self._timers = timers
        self._rng = rng
        self._retransmitter = Retransmitter(timers)
        self.asking_s = _SLEEPY_ASKING_S if radio.is_addressed else _ASKING_S  # by then any reply has come
        self._nonce = 0
        self._asked: list[int] = []
        self._asked_s = -inf
        self._unanswered: dict[int, RoundQuery] = {}  # by sender

    def ask(self) -> None:
        self._nonce = self._rng.getrandbits(28)
        self._asked_s = self._timers.now_s
        self._asked = []
        tries = self._radio.neighbours.tries_to_reach_any()
        policy = _SLEEPY if self._radio.is_addressed else RetryPolicy(tries, STEP_S * _ASKING_STEPS / tries)
        self._retransmitter.start(self._send_query, policy, self._retransmitter.stop)

    def _send_query(self) -> None:
        """The best links may all lead to the dead, so a usable one that has not failed goes before them."""
        neighbours, failures = self._radio.neighbours, self._radio.layer.failures
        others = [mote for mote in neighbours.best(len(neighbours.table)) if mote not in self._asked]
        others.sort(key=lambda mote: failures(mote) > 0 or not neighbours.is_usable(mote))
        self._asked = (self._asked + others[:_ASKED_EACH_TIME])[:NEIGHBOURS_MAX]
        self._radio.send(RoundQuery(self._nonce), tuple(self._asked))

    @property
    def is_unheard(self) -> bool:
        """Whether the link layer knows that no neighbour has had the last query."""
        return self._radio.is_addressed and all(map(self._radio.layer.failures, self._asked))

    def take_reply(self, reply: RoundReply) -> bool:
        """Return whether it answers this mote's last query."""
        is_fresh = reply.nonce == self._nonce and self._timers.now_s - self._asked_s <= max(
            _FRESH_S, self.asking_s
        )
        if is_fresh:
            self._retransmitter.stop()
            for mote in self._radio.neighbours.table:
                self._radio.layer.cancel(RoundQuery, mote)
        return is_fresh

    def answer(self, sender: int, query: RoundQuery, due_in_s: Callable[[], int]) -> None:
        """Reply after a random delay, unless `due_in_s` then gives 0."""
        if len(self._unanswered) < _QUERIES_MAX:
            self._unanswered[sender] = query
            self._due_in_s = due_in_s
            delay_s = 0 if self._radio.is_addressed else self._rng.uniform(0, STEP_S / 2)
            self._timers.within(delay_s, self._send_replies)

    def _send_replies(self) -> None:
        if due_in_s := self._due_in_s():
            for sender, query in self._unanswered.items():
                self._radio.send(RoundReply(query.nonce, due_in_s), (sender,))
        self._unanswered.clear()
