"""Extending the tree: a mote that has a place in it sends beacons, and accepts children for a while.

It first waits in proportion to its cost as a relay. A mote with few neighbours left outside the tree waits
longer, so that few motes relay at all. It begins only once its parent has answered, so every link of the tree
has worked both ways.
"""

from collections.abc import Iterable

from frostline.formats.frames import Decision, Join, Outcome, Phase, Reject, TreeBeacon
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.link.neighbours import NEIGHBOURS_MAX, percent
from frostline.mote.round.relay_cost import RelayCost
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import STEP_S, Action

HOP_S = 0.4 * STEP_S  # the wait that stands for a cost of one hop
ANSWER_S = HOP_S / 4  # so that one answer serves all who ask at once
LINK_WAIT_MAX_S = 30 * STEP_S  # before a mote answers a beacon
JOIN_NONCES = 1 << 34  # so that no reboot draws a nonce of an earlier boot; twice a nonce fits five bytes
_DOUBLING_NEIGHBOURS = 4.0  # with so many left outside the tree, a mote's cost is doubled
_RELAY_WAIT_MAX_S = 30 * STEP_S
_FIRST_REPEAT_S = 12 * STEP_S
_REPEAT_S = 2 * STEP_S
_REPEATS_MAX = 10
_REPEATS_WHEN_CUT_OFF = 6  # with the first beacon, 99% cross a link that delivers half
# Children may join for this long. It adds to a round once, not at every hop, so it can be generous.
OPEN_S = _FIRST_REPEAT_S + _REPEATS_MAX * _REPEAT_S + LINK_WAIT_MAX_S

_INVITED_MAX = 9  # neighbours, with those that it knows to be in the round
_FROM_A_CROWD_MIN = 2
_FEW_SHARED = 3  # neighbours in common
_INVITER_COST = 2.0  # times the relay cost, as if a usual number of neighbours were outside the tree
_LAST_JOIN_S = 6 * STEP_S  # for a Join that was lost at first


class TreeBuilder:
    """A mote as a parent. It repeats its beacon until it has heard the `expected` neighbours in the round."""

    def __init__(
        self, tree: Tree, cost: RelayCost, beacon: TreeBeacon, expected: Iterable[int], last: Decision | None
    ) -> None:
        self.is_open = False  # to new children
        self._tree = tree
        self._radio = tree.radio
        self._timers = tree.timers
        self._cost = cost
        self._beacon = beacon
        self._expected = set(expected)
        self._in_round: set[int] = set()  # neighbours
        self._is_in_trouble = last is None or last.outcome != Outcome.SEALED or last.is_fading > 0
        is_cut_off = last is not None and last.outcome == Outcome.STORED_UNSEALED
        # A part too small to seal cannot know which of its motes has a way to the rest, so all repeat.
        self._repeats_min = _REPEATS_WHEN_CUT_OFF if is_cut_off else 0
        self._repeats = 0
        self._began_s = tree.timers.now_s
        self._earliest_s = 0.0  # for its beacon
        self._cost_s = 0.0
        self._invited: set[int] = set()
        self._due_s: dict[int, float] = {}  # by neighbour, for an Inviter
        self._penalty_s = 0.0

    @property
    def age_s(self) -> float:
        """How long ago this mote first heard of the tree, in the round's time."""
        return self._timers.now_s - self._began_s

    def start_as_root(self, on_closed: Action) -> None:
        self.is_open = True
        self._on_closed = on_closed
        self._send_first_beacon()

    def start(self, delay_s: float, on_closed: Action) -> None:
        self.is_open = True
        self._on_closed = on_closed
        self._cost_s = self._cost.relay_cost() * HOP_S
        if self._radio.is_addressed:
            delay_s = max(delay_s, self._cost.called_wait_s() / self._timers.timeout_scale)
        elif self._tree.is_fading:
            delay_s += self._cost.fading_wait_s() / self._timers.timeout_scale
        else:
            self._penalty_s = self._cost.budget_penalty(self._timers.timeout_scale) * HOP_S
        self._earliest_s = self._timers.now_s + delay_s
        self._await_turn()

    def stop(self) -> None:
        self.is_open = False
        self._timers.cancel(self._await_turn)
        self._timers.cancel(self._repeat)

    def note_in_round(self, mote: int) -> None:
        table = self._radio.neighbours.table
        if mote in table:
            if len(self._in_round) >= 2 * NEIGHBOURS_MAX:  # in a crowd that table turns over
                self._in_round.intersection_update(table)
            self._in_round.add(mote)

    def _await_turn(self) -> None:
        neighbours = self._radio.neighbours
        outside = sum(
            1 if neighbours.is_usable(mote) else 0.2
            for mote, link in neighbours.table.items()
            if mote not in self._in_round and link.frames
        )
        if not outside and not self._repeats_min and self._expected <= self._in_round:
            self._close()
            return
        self._wait(self._cost_s * (1 + _DOUBLING_NEIGHBOURS / max(outside, 0.5)) + self._penalty_s)

    def _wait(self, wait_s: float) -> None:
        left_s = self._earliest_s + min(wait_s, _RELAY_WAIT_MAX_S) - self._timers.now_s
        if left_s > HOP_S / 20:
            self._timers.after(left_s, self._await_turn)
        else:
            self._send_first_beacon()

    def _send_first_beacon(self) -> None:
        self._radio.send(self._beacon)
        self._timers.after(_FIRST_REPEAT_S, self._repeat)
        self._timers.after(OPEN_S, self._close)

    def _repeat(self) -> None:
        if self._repeats < (_REPEATS_MAX if self._expected - self._in_round else self._repeats_min):
            self._repeats += 1
            self._radio.send(self._beacon)
            self._timers.after(_REPEAT_S, self._repeat)

    def _close(self) -> None:
        self.is_open = False
        self._on_closed()

    def on_join(self, sender: int, join: Join, may_name_twins: bool) -> None:
        radio = self._radio
        if link := radio.neighbours.table.get(sender):
            link.load = join.load
            radio.rtt.note_measurement(join.timeout_eighths)
        if join.to != radio.mote:
            return
        if link:
            link.take_report(join.prr_in / 100)
            link.told = min(join.prr_out / 100, 1.0)
        is_child = sender in self._tree.children
        if is_twin := is_child and self._tree.children[sender].join_nonce != join.join_nonce:
            self._tree.twin = sender + 1  # or it has rebooted, which `Participant.note_twin` allows for
        may_join = (self.is_open or is_child) and join.join_nonce < JOIN_NONCES
        is_mistaken = not radio.is_addressed and radio.neighbours.is_mistaken(sender)
        if link and self.is_open and not is_child and is_mistaken:
            radio.send(Reject(sender, percent(link.prr_in)), (sender,))
        elif may_join and self._tree.adopt(sender, join.join_nonce):
            self._tree.ack(Phase.JOIN, sender, ANSWER_S if radio.overhears else 0, join.attempt & 0x7F)
        else:
            radio.send(Reject(sender, 0, (join.join_nonce,) if is_twin and may_name_twins else ()), (sender,))


class Inviter(TreeBuilder):
    """A mote as a parent, on a link layer that sends to one neighbour at a time.

    It sends its beacon to each neighbour that may be outside the tree, after the wait for their link. So the
    neighbour can take the first beacon that comes, and join in the same exchange of frames.

    Each call costs energy. The `expected` neighbours are enough to span the mesh, so it insists only with
    them. It tries its other good links briefly, and its poor ones only after a round has failed.
    """

    def _await_turn(self) -> None:
        self._wait(self._cost_s * _INVITER_COST)

    def _send_first_beacon(self) -> None:
        neighbours = self._radio.neighbours
        others = self._others()
        now_s = self._timers.now_s
        self._invited = self._expected.union(others)
        if self._is_in_trouble and not self._radio.budget.is_low:
            self._expected.update(filter(neighbours.is_sound, others))
        for mote in sorted(self._invited):
            # Over a link that is not usable, it is for the neighbour to wait, since it may know better.
            longest_s = LINK_WAIT_MAX_S if neighbours.is_usable(mote) else _LAST_JOIN_S
            wait_s = min(self._radio.link_cost(mote) * HOP_S, longest_s)
            self._due_s[mote] = now_s + wait_s
        self._repeat()

    def _others(self) -> list[int]:
        """In a crowd it invites only a few, and those that few of its other neighbours could invite."""
        neighbours = self._radio.neighbours
        others = neighbours.worth_calling()
        if self._repeats_min:  # it is cut off, so any link may be the way out
            others = [mote for mote in neighbours.table if not neighbours.is_grey(mote)]
        elif not self._is_in_trouble:
            others = [mote for mote in others if neighbours.is_sound(mote) or neighbours[mote].has_fallen]
        others = [mote for mote in others if mote not in self._in_round]
        remote = [mote for mote in others if 0 <= neighbours[mote].shared <= _FEW_SHARED]
        crowd = [mote for mote in others if mote not in remote]
        room = (2 * _INVITED_MAX if self._repeats_min else _INVITED_MAX) - len(self._in_round) - len(remote)
        if 2 * self._radio.budget.bulk_left() < BULK_BUDGET:  # it would make a poor relay anyway
            room = 0
        return remote + self._cost.draw(crowd, max(room, _FROM_A_CROWD_MIN))

    def note_in_round(self, mote: int) -> None:
        super().note_in_round(mote)
        self._radio.layer.cancel(TreeBeacon, mote)

    def _repeat(self) -> None:
        now_s = self._timers.now_s
        self._due_s = {mote: at_s for mote, at_s in self._due_s.items() if mote not in self._in_round}
        if due := [mote for mote, at_s in self._due_s.items() if at_s < now_s + HOP_S / 20]:
            self._radio.send(self._beacon, due)
            for mote in due:
                del self._due_s[mote]
                if mote not in self._expected and (not self._is_in_trouble or self._radio.budget.is_low):
                    self._radio.layer.try_briefly(mote)
        if self._due_s or self._radio.layer.is_sending(TreeBeacon):
            self._timers.after(min([now_s + _REPEAT_S, *self._due_s.values()]) - now_s, self._repeat)
        elif missed := self._missed():
            self._repeats += 1
            self._due_s = dict.fromkeys(missed, now_s)
            self._repeat()
        else:
            neighbours = self._radio.neighbours
            hesitant = not all(map(neighbours.is_sound, sorted(self._invited - self._in_round)))
            hesitant |= not all(map(neighbours.is_good, sorted(self._expected - self._in_round)))
            wait_s = _LAST_JOIN_S + self._radio.layer.late_tries_s / self._timers.timeout_scale
            self._timers.after(wait_s + (LINK_WAIT_MAX_S if hesitant else 0), self._close)

    def _missed(self) -> list[int]:
        """Those that must be reached and have not been, unless bad luck is by now too unlikely a reason."""
        failures = self._radio.layer.failures
        tries = self._radio.neighbours.tries_before_search
        outside = sorted(self._expected - self._in_round)
        silent = [mote for mote in outside if failures(mote)]
        if 3 * self._radio.budget.bulk_left() < BULK_BUDGET:
            return []
        return [mote for mote in silent if max(failures(mote) - 1, self._repeats) < max(tries(mote) // 4, 1)]
