"""Positions and batch numbers, handed down the tree so that every subtree has a run of each."""

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.frames import BATCHES_MAX, Assignment, Decision, RoundName, SubtreeReport, in_groups
from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.base import Side
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.round.tree import Tree, ticket_of


class Seating:
    """`plan` holds this mote's own position and first batch. Its children follow it."""

    def __init__(self, plan: Assignment, tree: Tree, own_batches: int, is_seated: bool, stripes: int) -> None:
        self.sides: dict[int, Side] = {}
        self.children: dict[int, tuple[int, int, int]] = {}  # by child, as a Assignment lists them
        self.plan, self._tree = plan, tree
        self.own_batches = self._numbers(0, own_batches)
        self.is_seated, self._takes_turn = is_seated, False
        seats, batches = int(is_seated), own_batches
        for mote, child in tree.children.items():
            if census := child.census:
                below = self._numbers(batches, census.batches)
                self.sides[mote] = Side(plan.position + seats, census.seats, census.motes, _bitmap(below))
                self.children[mote] = ticket_of(mote, child.token), seats, min(batches, BATCHES_MAX)
                seats += census.seats
                batches += census.batches
        if tree.parent is not None:
            above = ~_bitmap(self._numbers(0, batches))
            rest = plan.seats - seats  # the plan does not tell the bystanders above, so they are a guess
            self.sides[tree.parent] = Side((plan.position + seats) % plan.seats, rest, rest * stripes, above)

    def _numbers(self, offset: int, count: int) -> range:
        first = self.plan.first_batch + offset
        return range(min(first, self.plan.batches), min(first + count, self.plan.batches))

    def plan_for(self, children: list[int]) -> Assignment:
        return self.plan._replace(
            children=tuple(value for mote in children for value in self.children.get(mote, ()))
        )

    def is_next_root(self, verdict: Decision) -> bool:
        return self._takes_turn or (self.is_seated and verdict.next_position == self.plan.position + 1)

    def with_sound_successor(self, verdict: Decision, neighbours: NeighbourTable, is_weary: bool) -> Decision:
        """A round must not hang on a poor link, so a mote takes the turn of anyone beyond one.

        Nor on a root that is short of frames: that one leaves its turn to its least burdened child.
        """
        is_sound = neighbours.is_usable if is_weary else neighbours.is_good
        for child in self.children:
            side = self.sides[child]
            if 0 < verdict.next_position - side.position <= side.seats and not is_sound(child):
                self._takes_turn, verdict = True, verdict._replace(next_position=0)
        sound = (self.sides[child] for child in self.children if is_sound(child) and self.passes_on(child))
        heirs = [side for side in sound if side.seats]
        if is_weary and heirs and self.is_next_root(verdict):
            self._takes_turn = False
            return verdict._replace(next_position=min(heirs, key=lambda side: side.motes).position + 1)
        return verdict

    def passes_on(self, child: int) -> bool:
        """Whether others wait on this child, so that it must be seen to have the plan."""
        return self.sides[child].motes > 1 or self.sides[child].batches != 0

    def concerns(self, child: int, verdict: Decision) -> bool:
        """Whether this child must have the verdict from its parent. Any other can overhear it."""
        census = self._tree.children[child].census
        return census is None or has_stake(census) or verdict.next_position == self.sides[child].position + 1


def seat_in(plan: Assignment, census: SubtreeReport, config: MoteConfig) -> Assignment | None:
    """The parent's plan as it applies to the mote that sent this census, if it lists that mote."""
    for ticket, offset, batch_offset in in_groups(plan.children, 3):
        position = plan.position + offset
        fits = max(position + census.seats, 1) <= plan.seats <= 2 * config.deployed
        is_sane = plan.batches <= BATCHES_MAX and plan.reach_hours <= AGE_HOURS_MAX
        is_sane &= RoundName(0, plan.previous).is_valid()
        if ticket == ticket_of(config.mote, census.token) and fits and is_sane:
            first_batch = min(plan.first_batch + batch_offset, BATCHES_MAX)
            return plan._replace(position=position, first_batch=first_batch, children=())
    return None


def has_stake(census: SubtreeReport) -> bool:
    """A guest, which has a seat but is no member, needs every verdict to know that it has missed nothing."""
    has_readings = census.readings + census.batches > 0
    return census.motes > 1 or has_readings or census.unproven > 0 or census.seats > census.members


def _bitmap(numbers: range) -> int:
    return (1 << numbers.stop) - (1 << numbers.start)
