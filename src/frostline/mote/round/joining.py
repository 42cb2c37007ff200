"""Growing the tree: choose a parent among those who invite, then invite others.

A path's cost is paid in time. A mote waits in proportion to its price as a relay before it invites, and a
listener in proportion to how poor the link is before it answers, so the cheapest path arrives first, as in
Dijkstra's algorithm. A mote with few neighbours left to win waits longer, so that few motes relay at all.
It invites only once its parent has answered, so every link of the tree has worked both ways.
"""

from collections.abc import Iterable

from frostline.formats.frames import Join, Phase, Reject, TreeBeacon
from frostline.mote.link.neighbours import percent
from frostline.mote.link.retransmit import Retransmitter
from frostline.mote.parts import Parts
from frostline.mote.round.relay_cost import Load
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import STEP_S, Action, Timers

_HOP_S = 0.4 * STEP_S
_ANSWER_S = _HOP_S / 4  # so that one answer serves all who ask at once
_LONGEST_ANSWER_S = 15
_FULL_HOUSE = 4.0  # with this many neighbours still to win, a mote's price is doubled
_LONGEST_PRICE_S = 30 * STEP_S
_LONGEST_PENALTY_S = 30 * STEP_S  # before answering an invitation,
_LONGEST_DEBT_S = 60 * STEP_S  # and what is left of it, before inviting
_TOKENS = 1 << 34  # so that no reboot draws a token of an earlier life; twice a token fits five bytes
_FIRST_LIFE_TOKENS = 1 << 20  # with no earlier life to fear, three bytes will do
_MOST_TURNS = 5
_MOST_CANDIDATES = 16
_FIRST_REPEAT_S = 12 * STEP_S
_REPEAT_S = 2 * STEP_S
_MOST_REPEATS = 10
_CALLS_TO_STRANGERS = 6  # repeats; with the first, 99% cross a link that delivers half
# Children may join for this long. It adds to a round once, not at every hop, so it can be generous.
_OPEN_S = _FIRST_REPEAT_S + _MOST_REPEATS * _REPEAT_S + _LONGEST_PENALTY_S


class Joining:
    def __init__(
        self,
        parts: Parts,
        timers: Timers,
        tree: Tree,
        invite: TreeBeacon,
        load: Load,
        expected: Iterable[int],
        is_cut_off: bool,
        closed: Action,
        failed: Action,
    ) -> None:
        self.token = 0
        self.closed = False  # to children
        self.heard: set[int] = set()  # neighbours known to be in the round
        self._parts, self._timers, self._tree, self._invite, self._load = parts, timers, tree, invite, load
        self._expected = set(expected)  # neighbours whom this mote must see into the round
        # A part too small to seal cannot know which of its motes has a way to the rest, so all of them call.
        self._calls = _CALLS_TO_STRANGERS * is_cut_off
        self._tell_closed, self._failed = closed, failed
        self._asking: int | None = None
        self._candidates: dict[int, float] = {}  # when each one's path would arrive, in the round's time
        self._tokens: dict[int, int] = {}
        self._asked_s: list[float] = []  # in lived time
        self._nag = Retransmitter(timers)
        self._turns = self._repeats = self._tries = 0
        self._placed = False
        self._placed_s = self._price_s = self._surcharge_s = self._debt_s = 0.0

    @property
    def has_prospects(self) -> bool:
        return self._placed or bool(self._candidates)

    def lead(self) -> None:
        self._placed = True
        self._open()

    def stop(self) -> None:
        self._asking, self._placed, self.closed = None, True, True
        self._nag.stop()
        for action in self._choose, self._weigh_inviting, self._repeat:
            self._timers.cancel(action)

    # As a child

    def hear_invite(self, sender: int) -> None:
        if self._placed or sender in self._candidates or len(self._candidates) >= _MOST_CANDIDATES:
            return
        self._consider(sender)

    def _consider(self, sender: int) -> None:
        wait_s = self._parts.neighbours.penalty(sender) * _HOP_S
        self._candidates[sender] = self._timers.now_s + wait_s
        if self._asking is None:
            self._timers.within(min(wait_s, _LONGEST_PENALTY_S), self._choose)

    def _choose(self) -> None:
        self._turns += 1
        self._asking = None
        self._nag.stop()
        if self._turns > _MOST_TURNS:
            self._failed()
        elif self._candidates:
            self._asking = min(self._candidates, key=self._candidates.__getitem__)
            self.token = self._tokens.setdefault(self._asking, self._fresh_token())
            self._tries = 0
            patience = self._parts.neighbours.patience(self._asking)
            self._nag.start(self._ask, patience.short(), self._try_another)
        else:
            self._timers.after(_OPEN_S, self._choose)  # unless another invites first

    def _fresh_token(self) -> int:
        """Two parents that knew this mote by one token would both count it."""
        token = self._parts.rng.randrange(_FIRST_LIFE_TOKENS if self._parts.store.is_first_boot else _TOKENS)
        while token in self._tokens.values():
            token = (token + 1) % _TOKENS
        return token

    def _ask(self) -> None:
        assert self._asking is not None
        self._tries += 1
        parts, attempt = self._parts, len(self._asked_s)
        self._asked_s.append(parts.clock.monotonic_s)
        link = parts.neighbours[self._asking]
        qualities = percent(link.prr_in), percent(link.prr_out)
        parts.radio.send(
            Join(self._asking, self.token, attempt, parts.tempo.measured, self._load.own, *qualities)
        )

    def time_answer(self, token: int, attempt: int) -> None:
        """Also one that came too late to be of use: those tell the most."""
        if token in self._tokens.values() and attempt < len(self._asked_s):
            waited_s = self._parts.clock.monotonic_s - self._asked_s[attempt]
            if waited_s < _LONGEST_ANSWER_S:  # else a replay
                self._parts.tempo.note_round_trip(waited_s - _ANSWER_S * self._timers.timeout_scale)

    def _try_another(self) -> None:
        assert self._asking is not None
        self._note_tries(self._asking, was_answered=False)
        wait_s = self._parts.neighbours.penalty(self._asking) * _HOP_S
        self._candidates[self._asking] = self._timers.now_s + max(wait_s, _LONGEST_PENALTY_S)
        self._choose()

    def _note_tries(self, mote: int, was_answered: bool) -> None:
        if link := self._parts.neighbours.table.get(mote):
            link.note_tries(self._tries, was_answered)

    def refused_by(self, mote: int, hears: int) -> None:
        if mote != self._asking:
            return
        del self._candidates[mote]
        link = self._parts.neighbours.table.get(mote)
        if not hears or not link:
            self._choose()
            return
        link.take_report(hears / 100)
        self._turns -= 1
        self._asking = None
        self._nag.stop()
        self._consider(mote)
        self._timers.within(max(min(self._candidates.values()) - self._timers.now_s, 0), self._choose)

    def accepted_by(self, mote: int) -> None:
        if mote != self._asking:
            return
        self._asking, self._placed = None, True
        self._nag.stop()
        self._note_tries(mote, was_answered=True)
        self._debt_s = min(max(self._candidates[mote] - self._timers.now_s, 0), _LONGEST_DEBT_S)
        self._tree.attach(mote)
        self._price_s, self._surcharge_s = (
            self._load.price() * _HOP_S,
            self._load.surcharge(self._timers.timeout_scale) * _HOP_S,
        )
        self._placed_s = self._timers.now_s
        self._weigh_inviting()

    # As a parent

    def _weigh_inviting(self) -> None:
        neighbours = self._parts.neighbours
        to_win = sum(
            1 if neighbours.is_usable(mote) else 0.2
            for mote, neighbour in neighbours.table.items()
            if mote not in self.heard and neighbour.frames
        )
        if not to_win and not self._calls and self._expected <= self.heard:
            self._close()
            return
        wait_s = min(
            self._price_s * (1 + _FULL_HOUSE / max(to_win, 0.5)) + self._surcharge_s, _LONGEST_PRICE_S
        )
        left_s = self._placed_s + self._debt_s + wait_s - self._timers.now_s
        if left_s > _HOP_S / 20:
            self._timers.after(left_s, self._weigh_inviting)
        else:
            self._open()

    def _open(self) -> None:
        self._parts.radio.send(self._invite)
        self._timers.after(_FIRST_REPEAT_S, self._repeat)
        self._timers.after(_OPEN_S, self._close)

    def _repeat(self) -> None:
        if self._repeats < (_MOST_REPEATS if self._expected - self.heard else self._calls):
            self._repeats += 1
            self._parts.radio.send(self._invite)
            self._timers.after(_REPEAT_S, self._repeat)

    def _close(self) -> None:
        self.closed = True
        self._tell_closed()

    def hear_join(self, sender: int, join: Join) -> None:
        neighbours = self._parts.neighbours
        if link := neighbours.table.get(sender):
            link.load = join.load
            self._parts.tempo.hear_of(join.tempo)
        if join.to != self._parts.config.mote:
            return
        if link:
            link.take_report(join.hears / 100)
            link.told = min(join.heard / 100, 1.0)
        is_open, is_child = self._placed and not self.closed, sender in self._tree.children
        if link and is_open and not is_child and neighbours.is_mistaken(sender):
            self._parts.radio.send(Reject(sender, percent(link.prr_in)))
        elif (is_open or is_child) and join.token < _TOKENS and self._tree.adopt(sender, join.token):
            self._tree.ack(Phase.JOIN, join.token, _ANSWER_S, join.attempt & 0x7F)
        else:
            self._parts.radio.send(Reject(sender))
