"""Indices of motes and numbers of batches, given out in preorder so that a subtree has a range of each."""

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.frames import (
    BATCHES_MAX,
    Assignment,
    Decision,
    Graft,
    RoundName,
    SubtreeReport,
    in_groups,
)
from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.disseminator import Peers
from frostline.mote.disseminate.rows import Branch
from frostline.mote.round.collect import Collector
from frostline.mote.round.participant import Participant, Role
from frostline.mote.round.tree import Tree, child_key


class IndexRanges:
    """The ranges beyond each of a mote's links. `assignment` holds its own index and first batch."""

    def __init__(
        self, assignment: Assignment, tree: Tree, collector: Collector, participant: Participant
    ) -> None:
        own_batches = collector.batches
        self.assignment = assignment
        self.own_batches = _numbers(assignment, 0, own_batches)
        self.branches: dict[int, Branch] = {}  # by peer
        self.children: dict[int, tuple[int, int, int]] = {}  # by child, as an assignment lists them
        self._tree = tree
        self._carried = collector.carried()
        self._has_index = participant.role is not Role.RELAY_ONLY
        self._has_flash = participant.has_flash
        self._takes_turn = False  # as the next root, in place of the mote that was named
        indexed = int(self._has_index)
        batches = own_batches
        for mote, child in tree.children.items():
            if report := child.report:
                below = _bitmap(_numbers(assignment, batches, report.batches))
                self.branches[mote] = Branch(
                    assignment.own_index + indexed, report.indexed, report.motes, below
                )
                self.children[mote] = child_key(mote, child.join_nonce), indexed, min(batches, BATCHES_MAX)
                indexed += report.indexed
                batches += report.batches
        if tree.parent is not None:
            rest = assignment.indexed - indexed
            self.branches[tree.parent] = Branch(
                first_index=(assignment.own_index + indexed) % assignment.indexed,
                indexed=rest,
                motes=rest * participant.config.stripes,  # a guess, since an assignment counts one stripe
                batches=~_bitmap(_numbers(assignment, 0, batches)),
            )

    def peers(self) -> Peers:
        router = self._tree.router
        is_leaf = len(self.branches) == 1 and self._tree.parent is not None
        return Peers(
            self.branches,
            is_leaf,
            self._tree.probe,
            self._tree.answered,
            router.send,
            router.send_codeword,
            router.routes,
            router.stand_in,
        )

    def assignment_for(self, children: list[int]) -> Assignment:
        entries = tuple(value for mote in children for value in self.children.get(mote, ()))
        return self.assignment._replace(forwards_all=self._carried.issuperset(children), children=entries)

    def branch_of(self, graft: Graft) -> Branch:
        batches = _numbers(self.assignment._replace(first_batch=graft.first_batch), 0, graft.batches)
        return Branch(graft.first_index, graft.motes - graft.relay_only, graft.motes, _bitmap(batches))

    def passes_on(self, child: int) -> bool:
        """Whether others wait on this child, so that it must be seen to have the assignment."""
        return self.branches[child].motes > 1 or self.branches[child].batches != 0

    def own_passed(self, decision: Decision) -> int:
        """The batches that passed, as a bitmap that begins with this mote's first."""
        return decision.passed >> self.assignment.first_batch if decision.follows_votes else 0

    def concerns(self, child: int, decision: Decision) -> bool:
        """Whether this child must have the decision from its parent. Any other can overhear it."""
        report = self._tree.children[child].report
        return (
            report is None or has_data(report) or decision.next_root == self.branches[child].first_index + 1
        )

    def is_next_root(self, decision: Decision) -> bool:
        return self._takes_turn or (self._has_index and decision.next_root == self.assignment.own_index + 1)

    def with_sound_next_root(self, decision: Decision) -> Decision:
        """A round must not hang on a poor link, so a mote takes the turn of anyone beyond one.

        Nor must it hang on a root that is low on budget, which leaves its turn to its smallest subtree.
        """
        if not self._has_flash:
            return decision
        neighbours = self._tree.radio.neighbours
        is_low_on_budget = self._tree.radio.budget.is_low
        is_sound = neighbours.is_usable if is_low_on_budget else neighbours.is_good
        for child in self.children:
            branch = self.branches[child]
            if 0 < decision.next_root - branch.first_index <= branch.indexed and not is_sound(child):
                self._takes_turn = True
                decision = decision._replace(next_root=0)
        sound = (self.branches[child] for child in self.children if is_sound(child) and self.passes_on(child))
        candidates = [branch for branch in sound if branch.indexed]
        if is_low_on_budget and candidates and self.is_next_root(decision):
            self._takes_turn = False
            smallest = min(candidates, key=lambda branch: branch.motes)
            return decision._replace(next_root=smallest.first_index + 1)
        return decision


def own_assignment(assignment: Assignment, report: SubtreeReport, config: MoteConfig) -> Assignment | None:
    """The parent's assignment as it applies to the mote that sent this report, if it lists that mote."""
    is_plausible = (
        assignment.batches <= BATCHES_MAX
        and assignment.max_age_hours <= AGE_HOURS_MAX
        and RoundName(0, assignment.previous).is_valid()
    )
    for key, offset, batch_offset in in_groups(assignment.children, 3):
        index = assignment.own_index + offset
        fits = max(index + report.indexed, 1) <= assignment.indexed <= 2 * config.deployed
        if key == child_key(config.mote, report.join_nonce) and fits and is_plausible:
            first_batch = min(assignment.first_batch + batch_offset, BATCHES_MAX)
            return assignment._replace(own_index=index, first_batch=first_batch, children=())
    return None


def has_data(report: SubtreeReport) -> bool:
    """Whether that subtree needs the decision. A non-voting mote does, to know that it has missed nothing."""
    has_readings = report.readings + report.batches > 0
    return report.motes > 1 or has_readings or report.indexed > report.members


def _numbers(assignment: Assignment, offset: int, count: int) -> range:
    first = assignment.first_batch + offset
    return range(min(first, assignment.batches), min(first + count, assignment.batches))


def _bitmap(numbers: range) -> int:
    return (1 << numbers.stop) - (1 << numbers.start)
