"""Which motes a subtree has, so that no id counts twice in a seal (docs/seal.md).

Each report names the motes of its subtree that take an index. Two devices under one id, which are *twins*,
meet at their nearest common ancestor, whose sets then overlap. It reports both as `uncounted`, and the root
takes that many off every count. So it does for a whole subtree whose names never came.

A leaf is named by being the sender. A short set rides in the report, and a longer one goes as fragments.
"""

from collections.abc import Collection
from zlib import crc32

from frostline.errors import Malformed
from frostline.formats.frames import FRAGMENT_BYTES, ID_FRAGMENTS, Fragment, SubtreeReport
from frostline.formats.id_set import ID_SET_BYTES, NAMED_IDS, pack_ids, unpack_ids
from frostline.mote.round.fragments import ROWS, Cut
from frostline.mote.round.tree import Child

HELD_BYTES_MAX = ID_SET_BYTES + ROWS  # of children's sets and their fragments, with the padding of those
_IN_REPORT_BYTES = 24  # what a detour leaves room for


def _cut(size: int) -> Cut:
    return Cut(size, FRAGMENT_BYTES - 1)  # their numbers take two bytes


def _set_of(mote: int) -> int:
    return 1 << mote if mote < NAMED_IDS else 0


def _held_bytes(child: Child) -> int:
    return sum(map(len, child.id_fragments.values()))


class Census:
    """The ids that meet at one mote.

    A child's set is kept apart while there is room, so that it can be left out if that child is lost and its
    orphans report for themselves. Once it has been merged, they would be taken for twins.
    """

    def __init__(self) -> None:
        self._ids = 0  # the sets that have been merged
        self._uncounted = 0
        self._twin = 0  # as in a report
        self._sets: dict[int, bytes] = {}  # by child
        self._packed = b""  # the whole subtree's, if it goes as fragments
        self._number = 0  # of the last fragment sent

    def hold(self, child: Child, fragment: Fragment, children: Collection[Child]) -> None:
        """Where room is short, the child that has got least far must begin again, so that some child ends."""
        if fragment.number - ID_FRAGMENTS < ROWS and fragment.data:
            child.id_fragments[fragment.number - ID_FRAGMENTS] = fragment.data
        self._make_room(children)

    def _make_room(self, children: Collection[Child]) -> None:
        if sum(map(_held_bytes, children)) + sum(map(len, self._sets.values())) > HELD_BYTES_MAX:
            self._merge_sets()
        while sum(map(_held_bytes, children)) > HELD_BYTES_MAX:
            holders = [child for child in children if child.id_fragments]
            if len(holders) == 1:
                holders[0].id_fragments.popitem()
            else:
                min(holders, key=_held_bytes).id_fragments.clear()

    def collect(self, mote: int, children: dict[int, Child], report: SubtreeReport) -> int:
        """Take a child's ids, or return how many more fragments that needs."""
        child = children[mote]
        if child.is_named:
            return 0
        raw = report.ids if report.motes > 1 or not report.indexed else pack_ids(_set_of(mote))
        if report.id_bytes:
            joined = _cut(min(report.id_bytes, ID_SET_BYTES)).join(child.id_fragments, report.ids_crc)
            if isinstance(joined, int):
                return joined
            raw = joined
        try:
            unpack_ids(raw)
        except Malformed:
            return 0
        self._sets[mote] = raw
        self._make_room(children.values())
        child.is_named = True
        return 0

    def _merge_sets(self) -> None:
        for raw in self._sets.values():
            self._merge(unpack_ids(raw))
        self._sets.clear()

    def _merge(self, ids: int) -> None:
        both = self._ids & ids
        self._ids |= ids
        self._uncounted += 2 * both.bit_count()  # nobody can tell which of the two the drone will meet
        if both.bit_count() == 1:  # more are likelier a branch that has reported twice
            self._twin = both.bit_length()

    def close(self, own: int | None, children: dict[int, Child], total: SubtreeReport) -> SubtreeReport:
        """Add the ids to the sum of the subtree's reports. `own` is this mote's, if it takes an index."""
        for mote, child in children.items():
            child.id_fragments.clear()
            if not child.report:
                self._sets.pop(mote, None)
            elif not child.is_named:
                self._uncounted += child.report.indexed
        self._sets = {mote: raw for mote, raw in self._sets.items() if mote in children}
        self._merge_sets()
        self._merge(0 if own is None else _set_of(own))
        packed = pack_ids(self._ids) if total.motes > 1 else b""
        self._ids = 0
        total = total._replace(
            uncounted=min(total.uncounted + self._uncounted, total.indexed), twin=max(total.twin, self._twin)
        )
        if len(packed) <= _IN_REPORT_BYTES:
            return total._replace(ids=packed)
        self._packed = packed
        return total._replace(id_bytes=len(packed), ids_crc=crc32(packed))

    @property
    def fragments_needed(self) -> int:
        return _cut(len(self._packed)).symbols

    def next_fragment(self) -> Fragment:
        self._number = (self._number + 1) % ROWS
        return Fragment(ID_FRAGMENTS + self._number, _cut(len(self._packed)).row(self._packed, self._number))

    def release(self) -> None:
        """The parent has them, or the round is over."""
        self._ids = 0
        self._sets.clear()
        self._packed = b""
