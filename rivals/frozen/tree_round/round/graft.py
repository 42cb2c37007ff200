"""Mending the tree when a relay falls silent: its parent adopts its *orphans*.

The parent floods a `Vacancy` nearby. Each orphan answers with a `Graft`, and takes the parent's next `Probe`
or `Decision` as its acceptance. From then on the two are peers, usually over a detour.

Before the parent has reported, an orphan becomes a child like any other, and sends its report again. After
the assignment, its subtree keeps its indices, its batch numbers and its codewords. Nobody is counted twice,
because a mote adds only votes for ranges of indices that do not overlap. docs/seal.md has the argument.

In between there is no graft. The lost relay may have given out batch numbers, and none may be given twice.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from frostline.formats.frames import HELPERS_MAX, Graft, SubtreeReport, Vacancy, Vote
from frostline.mote.disseminate.disseminator import Disseminator
from frostline.mote.disseminate.rows import Branch
from frostline.mote.events import DropReason, Grafted, Telemetry
from frostline.mote.link.retransmit import Retransmitter
from frostline.mote.round.aggregate import without_sums
from frostline.mote.round.detour import Call
from frostline.mote.round.ranges import IndexRanges
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import JOIN_NONCES
from frostline.mote.time.timers import STEP_S, Action

_RINGS = 2, 3, 4, 4, 6, 6, 3, 6, 4, 6  # how many helpers each call in turn may take
_USUAL_CALLS = 5  # the rest are made only if the round cannot afford to lose those who have not answered
_CALL_GAP_S = 2 * STEP_S  # longer by so much each time, so that all outlast the watch for a second lost relay


def graft_nonce(mote: int) -> int:
    """The join nonce of a child that brings its indices. No other can have it, and so take its decision."""
    return JOIN_NONCES + mote


class Assigned(NamedTuple):
    """What a mote has once the assignment has come."""

    report: SubtreeReport
    ranges: IndexRanges
    disseminator: Disseminator


class Adopter:
    """A mote as the parent of a lost relay. It calls `on_settled` whenever it has ceased to call for one."""

    def __init__(self, tree: Tree, telemetry: Telemetry, on_settled: Action) -> None:
        self.assigned: Assigned | None = None
        self._tree = tree
        self._telemetry = telemetry
        self._on_settled = on_settled
        self._missing: dict[int, int] = {}  # by lost child: its motes that have no parent yet, if known
        self._reports: dict[int, SubtreeReport | None] = {}  # of those that were lost since the last graft
        self._is_stopped = False

    @property
    def is_calling(self) -> bool:
        return bool(self._missing)

    def stop(self) -> None:
        """The round is over, and its decision is not worth a call."""
        self._is_stopped = True
        self._missing.clear()
        self._reports.clear()

    def call_orphans_of(self, lost: int) -> bool:
        """Return False if none is worth it. A child that is not silent tells its own when it leaves."""
        child = self._tree.children[lost]
        if child.report:
            has_orphans = child.report.motes > 1 and self._tree.helpers_max(lost) == HELPERS_MAX
        else:
            has_orphans = not self.assigned and self._tree.may_have_branch(lost)
        if self._is_stopped or child.drop_reason is not DropReason.SILENT or not has_orphans:
            return False
        self._missing[lost] = child.report.motes - 1 if child.report else 0
        self._reports[lost] = child.report
        vacancy = Vacancy()
        if self.assigned:
            branch = self.assigned.ranges.branches[lost]
            vacancy = Vacancy(branch.first_index, branch.indexed, branch.motes)
            self.assigned.disseminator.hold_for(lost)
        else:
            child.report = None  # its orphans will report for themselves
        self._call(lost, vacancy, 0)
        return True

    def _call(self, lost: int, vacancy: Vacancy, calls: int) -> None:
        if lost not in self._missing:
            return
        tree = self._tree
        is_needed = self.assigned is not None and self._missing[lost] > tree.slack
        if calls >= (len(_RINGS) if is_needed else _USUAL_CALLS):
            self._settle(lost)
            return
        ring = _RINGS[calls]
        tree.router.call(vacancy, lost, ring)
        wait_s = (calls + 1) * _CALL_GAP_S + tree.router.search_s(ring) / tree.timers.timeout_scale
        tree.timers.after(wait_s, partial(self._call, lost, vacancy, calls + 1))

    def take_back(self, lost: int) -> None:
        """Only its link was lost. Unless somebody has been adopted since, nothing has come of that."""
        if lost in self._reports:
            del self._missing[lost]
            self._tree.children[lost].report = self._reports.pop(lost)
            self._tree.take_back(lost)
            self._tree.timers.after(0, self._on_settled)

    def _settle(self, lost: int) -> None:
        del self._missing[lost]
        self._reports.pop(lost, None)
        if self.assigned:
            self.assigned.disseminator.release(lost)
        self._on_settled()

    def adopt(self, orphan: int, graft: Graft) -> bool:
        """Return whether it is now a child under that nonce."""
        tree = self._tree
        known = tree.children.get(orphan)
        if known and tree.is_living_child(orphan):
            return known.join_nonce == graft.join_nonce
        is_peer = orphan in tree.heard_s or orphan in self._missing or (known and known.has_spoken)
        if graft.lost not in self._missing or is_peer:
            return False
        tree.children.pop(orphan, None)  # it may once have asked to join, and taken another parent
        if self.assigned:
            is_adopted = self._adopt_with_indices(orphan, graft, self.assigned)
        else:
            is_adopted = graft.join_nonce < JOIN_NONCES and tree.adopt(orphan, graft.join_nonce)
        if is_adopted:
            self._reports.clear()
            tree.router.distant.add(orphan)
            self._telemetry.report(Grafted(orphan, graft.lost, graft.motes))
        return is_adopted

    def _adopt_with_indices(self, orphan: int, graft: Graft, assigned: Assigned) -> bool:
        """They must lie within the lost child's, and overlap those of no living child."""
        tree = self._tree
        branches = assigned.ranges.branches
        branch = assigned.ranges.branch_of(graft)
        overlapped = [mote for mote in tree.children if mote in branches and _overlap(branches[mote], branch)]
        is_free = _is_within(branch, branches[graft.lost]) and not any(map(tree.is_living_child, overlapped))
        is_valid = graft.join_nonce == graft_nonce(orphan) and graft.members <= branch.indexed
        if not is_free or not is_valid or not tree.adopt(orphan, graft.join_nonce):
            return False
        child, lost = tree.children[orphan], tree.children[graft.lost]
        child.report = without_sums(graft)
        child.is_grafted = True
        if graft.is_carried and branch.indexed:  # only an index shows that it descends from this very child
            child.carrier = lost.carrier if lost.is_grafted else graft.lost
        if not branch.indexed or any(tree.children[mote].vote for mote in overlapped):
            child.vote = Vote(graft.join_nonce)  # it may be in that vote, so it only awaits the decision
        assigned.disseminator.graft(orphan, branch, graft.lost)
        self._missing[graft.lost] -= graft.motes
        if self._missing[graft.lost] <= 0:
            self._settle(graft.lost)
        return True


class Adoptee:
    """A mote as an orphan. `nonce_for` gives the join nonce under which it would join that mote."""

    def __init__(self, tree: Tree, nonce_for: Callable[[int], int]) -> None:
        self._tree = tree
        self._nonce_for = nonce_for
        self._retransmitter = Retransmitter(tree.timers)
        self._assigned: Assigned | None = None
        self._asked: tuple[int, int] | None = None  # whom it has asked to adopt it, and under which nonce
        self._is_carried = False  # all that it forwarded is among what its present parent forwarded

    def take_assignment(self, assigned: Assigned) -> None:
        self._assigned = assigned
        self._asked = None  # that request named no indices
        self.stop()
        self._is_carried = assigned.ranges.assignment.forwards_all > 0

    def stop(self) -> None:
        """Cease to repeat the request."""
        self._retransmitter.stop()

    def on_call(self, call: Call) -> None:
        tree = self._tree
        caller, helpers, lost, vacancy = call
        known = tree.children.get(caller)
        if tree.parent in (None, caller) or (known and (known.has_spoken or caller in tree.heard_s)):
            return
        if self._assigned:
            graft = self._request_with_indices(vacancy, lost, self._assigned)
        else:
            graft = self._request_to_join(vacancy, lost, caller)
        if graft:
            if self._asked:
                tree.router.distant.discard(self._asked[0])
            self._asked = caller, graft.join_nonce
            tree.router.take_route(caller, helpers)
            policy = tree.link_policy(caller).short()
            self._retransmitter.start(partial(tree.router.send, graft, caller), policy, self.stop)

    def _request_to_join(self, vacancy: Vacancy, lost: int, caller: int) -> Graft | None:
        """The caller may only think that it is the grandparent, so the parent must be silent here too."""
        tree = self._tree
        if vacancy.motes or tree.parent != lost:
            return None
        tree.probe(lost, 0)
        return Graft(lost, self._nonce_for(caller)) if tree.is_parent_silent else None

    def _request_with_indices(self, vacancy: Vacancy, lost: int, assigned: Assigned) -> Graft | None:
        tree, report, assignment = self._tree, assigned.report, assigned.ranges.assignment
        assert tree.parent is not None
        own = Branch(assignment.own_index, report.indexed, report.motes, 0)
        if not _is_within(own, Branch(*vacancy, batches=0)):
            return None
        if tree.parent != lost and not tree.is_parent_silent:
            if report.motes > tree.slack:
                tree.probe(tree.parent, 0)  # what killed one relay may have killed the next
            return None
        return Graft(
            lost=lost,
            join_nonce=graft_nonce(tree.radio.mote),
            is_carried=self._is_carried and tree.parent == lost,
            first_index=assignment.own_index,
            first_batch=assignment.first_batch,
            motes=report.motes,
            relay_only=report.relay_only,
            members=report.members,
            batches=report.batches,
            readings=report.readings,
        )

    def take_acceptance(self, sender: int) -> bool:
        """The sender treats this mote as a peer. Return whether that makes it the new parent."""
        tree = self._tree
        lost = tree.parent
        if not self._asked or sender != self._asked[0] or lost is None:
            return False
        tree.change_parent(*self._asked)
        self._asked = None
        self.stop()
        self._is_carried = False
        if self._assigned:
            _, ranges, disseminator = self._assigned
            disseminator.graft(sender, ranges.branches[lost], lost)
            disseminator.release(lost)
            del ranges.branches[lost]
            tree.probe(sender, 0)
        return True


def _is_within(inner: Branch, outer: Branch) -> bool:
    last = outer.first_index + outer.indexed - inner.indexed
    is_smaller = 0 < inner.motes < outer.motes and not inner.batches & ~outer.batches
    return is_smaller and outer.first_index <= inner.first_index <= last


def _overlap(one: Branch, other: Branch) -> bool:
    end = min(one.first_index + one.indexed, other.first_index + other.indexed)
    return max(one.first_index, other.first_index) < end
