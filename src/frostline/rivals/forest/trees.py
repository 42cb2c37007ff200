"""The trees that a mote keeps from its last floods, and what a sheet on each would cost it.

Nothing here bears on safety. A tree that is stale or broken costs frames, or the votes of those behind it.

A *sheet* is a few batches of a page, which the forest spreads over one tree. A tree is named by the round
(*turn*) that grew it.
"""

from math import sqrt
from typing import TYPE_CHECKING, Final

from frostline.formats.hops import CAR_BYTES
from frostline.formats.marks import CHUNK_BYTES, CHUNK_PLACES, count, ids_in, parse_parts
from frostline.rivals.forest.messages import SHEET_BATCHES, TREES_MAX

if TYPE_CHECKING:
    from frostline.mote.pages.context import Context
    from frostline.mote.pages.ways import Ways

ALL_TREES: Final = (1 << TREES_MAX) - 1
SHARED_PERCENT: Final = 40  # of a sheet. Links that each want more take all of it, in one train
_UNHEARD_PERCENT: Final = 12  # of a shared train, that a link misses besides what it usually loses
_MANY_MOTES: Final = 24  # fewer are sent their pieces over the newest tree if their link fails
_STRIKES: Final = 2  # since once may be chance, and a tree is dear
_PACKED_BYTES: Final = 6  # of a tree or a subtree, but for its set
_MESSAGE_FRAMES: Final = 2  # a call, which may be repeated, and the acknowledgement of its answer
_PIECE_HEAD_PERCENT: Final = 113  # of its sums, with its id and receipts
_USUAL_FRAMES: Final = 9  # that a sheet costs the mean mote
_TOLL_FRAMES: Final = 40  # times the root of a mote's excess, so that the flood's toll is its square


class Subtree:
    """The motes behind one child."""

    def __init__(self) -> None:
        self.size = 0
        self._chunks: dict[int, int] = {}

    def add(self, parts: bytes) -> None:
        for _, chunk, places in parse_parts(parts):
            known = self._chunks.get(chunk, 0)
            self._chunks[chunk] = known | places
            self.size += count(places & ~known)

    def has(self, mote: int) -> bool:
        return bool(self._chunks.get(mote // CHUNK_PLACES, 0) >> mote % CHUNK_PLACES & 1)

    def motes(self) -> list[int]:
        return [one for chunk, places in sorted(self._chunks.items()) for one in ids_in(chunk, places)]

    def held_bytes(self) -> int:
        return _PACKED_BYTES + min(2 * self.size, (CHUNK_BYTES + 1) * len(self._chunks))


class Tree:
    """This mote's parent and children in one round's tree. At the root, `parent` is -1."""

    def __init__(self, parent: int) -> None:
        self.parent = parent
        self.children: dict[int, Subtree] = {}
        self.misses = 0  # sheets on it that have sealed without reaching the mote
        self.failures = 0  # of links that many depend on

    def add(self, child: int, parts: bytes) -> None:
        self.children.setdefault(child, Subtree()).add(parts)

    def size(self) -> int:
        return 1 + sum([one.size for one in self.children.values()])

    def depends_on(self, neighbour: int) -> bool:
        """Whether many motes are behind the link to that neighbour."""
        if neighbour == self.parent:
            return self.size() > _MANY_MOTES
        return neighbour in self.children and self.children[neighbour].size > _MANY_MOTES

    def child_towards(self, mote: int) -> int:
        for child, subtree in self.children.items():
            if subtree.has(mote):
                return child
        return -1

    def held_bytes(self) -> int:
        return _PACKED_BYTES + sum([one.held_bytes() for one in self.children.values()])


class Trees:
    """The trees that this mote keeps, by round.

    A set of trees has a bit for each age, counted back from the `turn` that a method is given.
    """

    def __init__(self, mote: "Context", ways: "Ways") -> None:
        self._mote = mote
        self._ways = ways
        self._can_share = mote.radio.layer.shares_bursts or mote.radio.layer.overhears
        self._trees: dict[int, Tree] = {}
        self._unfit: list[int] = []  # turns whose trees a leader has given up
        self._older_bytes = 0  # of all but the newest tree, which alone is likely to grow
        self._newest = Tree(-1)

    def plant(self, turn: int, parent: int) -> Tree:
        """Start a new tree for round `turn`, replacing any other of that round, and forget the oldest."""
        self._trees = {at: one for at, one in self._trees.items() if turn - TREES_MAX < at < turn}
        self._unfit = [at for at in self._unfit if turn - TREES_MAX < at < turn]
        self._older_bytes = sum([one.held_bytes() for one in self._trees.values()])
        self._newest = self._trees[turn] = Tree(parent)
        return self._newest

    def of_turn(self, turn: int) -> Tree | None:
        return self._trees.get(turn)

    def __len__(self) -> int:
        return len(self._trees)

    def held_bytes(self) -> int:
        return self._older_bytes + self._newest.held_bytes()

    def give_up(self, turn: int, unfit: int) -> None:
        """Drop the trees in the set `unfit`, so that they no longer count towards this mote's load or its
        misses.
        """
        for age in range(1, TREES_MAX):
            if unfit >> age & 1 and turn - age not in self._unfit:
                self._unfit.append(turn - age)
                self._trees.pop(turn - age, None)

    def note_forgotten(self, neighbour: int, turn: int) -> None:
        """Mark as broken the trees before `turn` that depend on `neighbour`, which has lost them."""
        for at, tree in self._trees.items():
            tree.failures += _STRIKES * (at < turn and tree.depends_on(neighbour))

    def unfit(self, turn: int) -> int:
        """The set of trees that this mote knows to be broken or given up, or that never existed."""
        turns = self._unfit + [at for at, one in self._trees.items() if one.failures >= _STRIKES]
        return (sum([1 << turn - at for at in turns if at < turn]) | -(1 << min(turn, TREES_MAX))) & ALL_TREES

    def lacking(self, turn: int) -> int:
        """The set of trees that may be usable, but that do not reach this mote."""
        had = [1 << turn - at for at, one in self._trees.items() if at <= turn and one.misses < _STRIKES]
        return ALL_TREES & ~(sum(had) | self.unfit(turn))

    def costs(self, turn: int, whole: int) -> dict[int, int]:
        """The frames that relaying one sheet would cost this mote, by the age of the tree that it goes over.

        `whole` is how many motes' shares are together as long as the sheet.
        """
        shape = self._mote.shape
        cars = SHEET_BATCHES * (shape.generation_size * shape.symbol_bytes // CAR_BYTES + 1)
        costs = {}
        for at, tree in self._trees.items():
            hundredths = 100
            parts = {
                to: min(_PIECE_HEAD_PERCENT * one.size // whole, 100) for to, one in tree.children.items()
            }
            is_fork = self._can_share and len([one for one in parts.values() if one > SHARED_PERCENT]) > 1
            hundredths += 100 * cars * is_fork
            for child, percent in parts.items():
                delivery, messages = max(self._ways.percent(child), 30), 1 + SHEET_BATCHES * percent // 101
                if is_fork and percent > SHARED_PERCENT:
                    percent, messages = 100 - delivery + _UNHEARD_PERCENT, 2 * SHEET_BATCHES
                hundredths += 100 * (cars * percent + 100 * _MESSAGE_FRAMES * messages) // delivery
            costs[turn - at] = hundredths // 100
        return costs

    def toll_frames(self, turn: int, whole: int) -> int:
        """The extra load, in frames, by which this mote delays its flood because it relays in the
        kept trees.
        """
        excess = sum(self.costs(turn, whole).values()) - _USUAL_FRAMES * len(self._trees)
        return int(_TOLL_FRAMES * sqrt(max(excess, 0)))
