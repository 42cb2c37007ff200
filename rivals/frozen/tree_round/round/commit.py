"""Both phases of the commit: a mote prepares by storing codewords, votes, and passes the decision on.

A parent takes one vote from a child, and only under the nonce with which that child joined. A child is told
whether *all* the readings that it forwarded passed, so no reading needs a name on the air.
"""

from functools import partial
from math import inf, log, sqrt

from frostline.formats.frames import (
    HELPERS_MAX,
    Coded,
    Decision,
    Message,
    Phase,
    RankReport,
    Reject,
    SubtreeReport,
    Vote,
)
from frostline.mote.disseminate.disseminator import Disseminator
from frostline.mote.events import DropReason
from frostline.mote.round.aggregate import VoteCount, add_votes, is_within
from frostline.mote.round.collect import Collector
from frostline.mote.round.participant import Participant
from frostline.mote.round.phase import NOTHING_YET, RoundPhase
from frostline.mote.round.ranges import IndexRanges
from frostline.mote.round.relay_cost import FEW_IN_FADING
from frostline.mote.round.reporting import WATCHED_MOTES_MIN
from frostline.mote.round.root import SealRule
from frostline.mote.round.transport import Broadcast
from frostline.mote.round.tree import Tree
from frostline.mote.time.timers import STEP_S, Action

STALLED_S = 60 * STEP_S
_NO_ROOM_S = 5 * STEP_S  # until a batch that did not fit in RAM is tried again
_CROSSING_S = 2 * STEP_S  # for each mote across the basin, since a batch is repaired at every hop

_STALL_CROSSINGS = 3  # a batch may wait for a graft more than once on its way across a large basin

_STRAGGLER_S = 60  # of real time: a leaf's vote finds a detour by then, and each e-fold of motes adds as much

_SLEEPY_CROSSING = 2  # times as long, where each hop must wait for its peer to wake
_SLEEPY_CROSSING_MAX = 6
# Of real time. A timeout scale knows nothing of calls, of which each may take many samples on a poor link.
_SLOW_CALLS_S = 4 * 60


class Disseminating(RoundPhase):
    """The phase in which a mote stores a codeword of each batch, and takes its children's votes.

    It goes on after the mote's own vote, since its peers may still need codewords from it.
    """

    def __init__(
        self,
        participant: Participant,
        tree: Tree,
        broadcast: Broadcast,
        ranges: IndexRanges,
        disseminator: Disseminator,
        report: SubtreeReport,
    ) -> None:
        self.assignment = ranges.assignment
        self.report = report
        self.disseminator = disseminator
        self.vote: Vote | None = None  # once it is cast
        self._participant = participant
        self._tree = tree
        self._timers = tree.timers
        self._broadcast = broadcast
        self._ranges = ranges
        self._deadline_s = 0.0
        self._grafts_s = 0.0  # for which they may hold every batch up
        self._finished_s = inf  # when every batch had come, or those still missing seemed unlikely to

    def start(self, collector: Collector, crossing_s: float, on_finished: Action) -> float:
        """Return when the batches should all have come, in monotonic time."""
        self._on_finished = on_finished
        ranges = self._ranges
        slot_steps = self.assignment.slot_steps
        for number in ranges.own_batches:
            self._timers.after((number + 1) * slot_steps * STEP_S, partial(self._launch, collector, number))
        least_s = _CROSSING_S * sqrt(self._participant.config.deployed)
        calls_s = self._tree.router.search_s(HELPERS_MAX) / self._timers.timeout_scale
        self._grafts_s = _STALL_CROSSINGS * least_s + calls_s
        crossing_s = max(crossing_s, least_s)
        if self._tree.radio.is_addressed:  # a tree that had to wake its motes grew far slower than batches go
            crossing_s = min(max(crossing_s, _SLEEPY_CROSSING * least_s), _SLEEPY_CROSSING_MAX * least_s)
        elif self._tree.is_fading:  # the tree waited out fades too, which are allowed for below
            crossing_s = max(min(crossing_s, self._tree.fade_s / 2), least_s)
        stalled_s = max(max(STALLED_S, crossing_s) + self._tree.fade_s, self._grafts_s) + self._slow_calls_s
        wait_s = self.assignment.batches * slot_steps * STEP_S + stalled_s
        self._deadline_s = self._timers.now_s + wait_s
        self._timers.after(0 if self._has_every_batch else wait_s, self._finish)
        for child in sorted(self._tree.children.keys() - self._tree.heard_s.keys()):
            self.disseminator.release(child)
        if children := list(ranges.children):
            self._broadcast.start(ranges.assignment_for, children, list(filter(ranges.passes_on, children)))
        return self._timers.monotonic_at(self._deadline_s)

    def stop(self) -> None:
        self.disseminator.close()

    # Codewords

    @property
    def _slow_calls_s(self) -> float:
        return _SLOW_CALLS_S / self._timers.timeout_scale if self._tree.radio.is_addressed else 0.0

    @property
    def _has_every_batch(self) -> bool:
        return self.disseminator.done == self.assignment.every_batch

    @property
    def _is_finished(self) -> bool:
        return self._finished_s < inf

    def lacks(self, number: int) -> bool:
        return not self.disseminator.done >> number & 1

    def _launch(self, collector: Collector, number: int) -> None:
        if self.disseminator.is_closed:
            return
        if self.disseminator.refused() >> number & 1:
            self._timers.after(_NO_ROOM_S, partial(self._launch, collector, number))
            return
        readings = collector.readings_of(number - self.assignment.first_batch)
        self._store(number, self.disseminator.launch(number, self._participant.pack(number, readings)))

    def on_coded(self, sender: int, coded: Coded) -> None:
        if row := self.disseminator.on_coded(sender, coded):
            self._store(coded.number, row)

    def _store(self, number: int, row: bytes) -> None:
        self._participant.store_codeword(number, row)
        stalled_s = max(STALLED_S + self._tree.fade_s, self._grafts_s) + self._slow_calls_s
        if self._has_every_batch:
            self._timers.after(0, self._finish)
        elif self._timers.now_s + stalled_s > self._deadline_s:
            self._timers.after(stalled_s, self._finish)

    def _finish(self) -> None:
        self._finished_s = min(self._finished_s, self._timers.now_s)
        for child in self._tree.yet_to_vote():
            if self._ranges.branches[child].motes == 1:
                # A leaf votes just once unless it is asked again.
                self._tree.probe(child, self._tree.radio.coalesce_s)
        self._mind_stragglers()

    def _mind_stragglers(self) -> None:
        """Look again each time that a child ceases to be worth the wait."""
        if (left_s := min(self._waits_s(), default=inf)) < inf:
            self._timers.after(left_s + STEP_S, self._mind_stragglers)
        self._on_finished()

    def _waits_s(self) -> list[float]:
        """How much longer to wait for each vote that is still worth it."""
        spent_s = self._timers.now_s - self._finished_s
        waits_s = (self._patience_s(child) - spent_s for child in self._tree.yet_to_vote())
        return [wait_s for wait_s in waits_s if wait_s > 0]

    def _patience_s(self, child: int) -> float:
        """Where links fade, some mote always lacks a batch for minutes, and the round can do without it.

        A larger branch gets longer, so that it has time to give up a straggler of its own first.
        """
        motes = self._ranges.branches[child].motes
        is_spared = self.assignment.is_fading > 0
        if not is_spared or motes > FEW_IN_FADING * self._participant.config.quorum:
            return inf
        return _STRAGGLER_S * (1 + log(motes)) / min(self._timers.timeout_scale, 1.0)

    # Peers

    def awaited(self) -> list[int]:
        branches = self._ranges.branches
        awaited = [
            child
            for child in self._tree.yet_to_vote()
            if self._is_finished or branches[child].motes >= WATCHED_MOTES_MIN
        ]
        if self._tree.parent is not None and self.report.motes >= WATCHED_MOTES_MIN:
            awaited.append(self._tree.parent)
        return awaited

    def answer_to_probe(self, sender: int) -> Message:
        if self.vote and sender == self._tree.parent:
            return self.vote._replace(join_nonce=self._tree.join_nonce)  # which a graft has changed
        return self.disseminator.rank_report()

    def on_report(self, sender: int, report: SubtreeReport) -> bool:
        self._broadcast.send_to([sender])  # it has not heard the assignment
        return False

    def on_rank_report(self, sender: int, report: RankReport) -> None:
        if sender in self._ranges.children and report == NOTHING_YET:
            self._broadcast.send_to([sender])  # it may never have heard the assignment
        self.disseminator.on_rank_report(sender, report)

    def on_child_lost(self, child: int) -> None:
        self.disseminator.release(child)

    # Votes

    def on_vote(self, sender: int, vote: Vote) -> bool:
        self.disseminator.release(sender)
        if sender == self._tree.parent:
            return False
        child = self._tree.children[sender]
        if vote.join_nonce != child.join_nonce or not child.report or not is_within(vote, child.report):
            self._tree.drop(sender, DropReason.INVALID_MESSAGE)
            return False
        child.vote = child.vote or vote
        if child.report.motes > 1:
            self._tree.ack(Phase.VOTE, sender, 0)
        self._broadcast.confirm(sender)
        return True

    def is_ready_to_vote(self, rule: SealRule) -> bool:
        """It votes early if its subtree alone has lost so many that nothing can seal, to end the round."""
        if self._is_finished and not self._waits_s():
            return True
        lost = 0
        for mote, child in self._tree.children.items():
            members = child.report.members if child.report else 0
            hoped = child.vote.backed if child.vote else members if mote in self._tree.heard_s else 0
            lost += (0 if child.is_grafted else members) - hoped
        return rule.cannot_seal(self.assignment, lost)

    def cast_vote(self) -> VoteCount:
        """Add this mote's own vote to its children's."""
        votes = [child.vote for child in self._tree.children.values() if child.vote]
        count = add_votes(self.assignment.batches, [*votes, self._participant.vote()])
        self.vote = count.as_vote(self._tree.join_nonce)
        return count


class Ended(RoundPhase):
    """The last phase, in which a mote tells its children how the round ended."""

    def __init__(self, tree: Tree, decision: Decision, passed_children: set[int]) -> None:
        self.decision = decision._replace(children=())
        self._tree = tree
        self._passed_children = passed_children

    def tell_children(self, broadcast: Broadcast, ranges: IndexRanges | None) -> None:
        """Those that have nothing at stake are left to overhear it."""
        children = [mote for mote, _ in self._tree.living_children()]
        broadcast.prepare(self._decision_for)
        if not children:
            return
        if ranges and self.decision.follows_votes and self._tree.radio.overhears:
            children = [child for child in children if ranges.concerns(child, self.decision)]
        broadcast.start(self._decision_for, children, children)

    def answer_to_probe(self, sender: int) -> Message:
        return Reject(sender) if sender == self._tree.parent else self._decision_for([sender])

    def _decision_for(self, children: list[int]) -> Decision:
        entries = (
            2 * self._tree.children[child].join_nonce + int(self._has_passed(child)) for child in children
        )
        return self.decision._replace(children=tuple(entries))

    def _has_passed(self, mote: int) -> bool:
        child = self._tree.children[mote]
        return (child.carrier if child.is_grafted else mote) in self._passed_children


def passed_for(join_nonce: int, decision: Decision) -> bool | None:
    """Whether all that this child forwarded passed. None if the decision is not addressed to it."""
    return next((bool(entry & 1) for entry in decision.children if entry >> 1 == join_nonce), None)
