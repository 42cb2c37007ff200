"""What every way of spreading shares: who owes whom which batch, and making good what was lost.

The tree is used without regard to its root. A batch starts at the mote that closed it and runs outwards, so
each mote has one *feeder* for it and owes it to all its other tree neighbours. A mote is *done* with a batch
when it has all the rank that it needs; it then stores one fresh random mix of everything that it heard.
Every codeword sent is a fresh mix too, so a listener says only how many it lacks, never which.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import ClassVar, NamedTuple

from frostline.coding.basis import Basis
from frostline.formats.frames import Assignment, Coded, RankReport, in_groups
from frostline.formats.survey import MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.parts import Parts
from frostline.mote.round.tree import LAZY_S, Tree
from frostline.mote.time.timers import STEP_S, Timers

_MOST_ROWS = 160  # codewords in RAM, over all open batches
_MOST_ROW_BYTES = 23_360  # which long ones reach first
_CROWDED = 0.7
_BURST_OVER_S = STEP_S / 4
_CROSSING_S = STEP_S / 6  # a request this soon after a burst was sent before the burst was heard
_COMPLAIN_AGAIN_S = STEP_S / 2
_MOST_COMPLAINTS = 6
_LULL_SLOTS = 5
_MOST_DRAWS = 32  # a share's span has a dense row, so that over nine draws in ten are dense
_MOST_MISSING = 24
_MOST_REQUESTS = 64  # for one batch, so that no confused neighbour can spend the whole budget


def most_rows(shape: BatchShape) -> int:
    return min(_MOST_ROWS, _MOST_ROW_BYTES // shape.row_bytes)


class Side(NamedTuple):
    """The motes beyond one tree link: a run of positions that may wrap, and the batches that start there."""

    position: int
    seats: int  # motes of the round's stripe
    motes: int
    batches: int


@dataclass(slots=True)
class OpenBatch:
    basis: Basis
    owed: set[int] = field(default_factory=set)
    ahead: set[int] = field(default_factory=set)  # peers that overheard enough before this mote was done
    requests: int = 0
    bursts: dict[Hashable, tuple[float, int]] = field(default_factory=dict)  # by need: when, and how many


class Disseminator(ABC):
    sending_means_done: ClassVar[bool]
    minds_load: ClassVar[bool] = True

    @staticmethod
    @abstractmethod
    def shape(config: MoteConfig) -> BatchShape: ...

    @staticmethod
    @abstractmethod
    def share_for(motes: int, shape: BatchShape, most_blind: int) -> int:
        """The cheapest `Assignment.share` that keeps blind sets this small, or else the strongest."""

    @staticmethod
    @abstractmethod
    def most_blind(motes: int, shape: BatchShape, share: int) -> int:
        """A bound on the largest set of backed motes that cannot decode a batch."""

    @staticmethod
    @abstractmethod
    def rows_for(motes: int, config: MoteConfig) -> int:
        """About how many codewords of a batch a relay sends to so many motes below it, before loss."""

    @abstractmethod
    def _row(self, body: bytes) -> bytes | None:
        """The codeword in a frame, with its coefficients spelt out."""

    @abstractmethod
    def _lacks(self, number: int, basis: Basis) -> int:
        """How many more codewords of that batch this mote needs."""

    @abstractmethod
    def _need_of(self, peer: int) -> tuple[Hashable, int]:
        """What a peer needs, equal for peers that one burst can serve, and how many codewords that is."""

    @abstractmethod
    def _send(self, number: int, basis: Basis, peer: int, count: int) -> None: ...

    @abstractmethod
    def _pass_on(self, number: int, batch: OpenBatch) -> None:
        """This mote has just become done with a batch."""

    @abstractmethod
    def _learnt(self, number: int, basis: Basis) -> None:
        """This mote has just gained rank."""

    @abstractmethod
    def _narrow(self, batch: OpenBatch) -> None:
        """Some debts are paid: let go of the rank that only they needed."""

    def __init__(
        self,
        parts: Parts,
        timers: Timers,
        tree: Tree,
        plan: Assignment,
        sides: dict[int, Side],
        keep: Callable[[int, bytes], None],
    ) -> None:
        self._parts, self._timers, self._tree, self._keep = parts, timers, tree, keep
        self._plan, self._sides = plan, sides
        self._width, self._degree = parts.shape.generation_size, parts.shape.degree
        self._most_rows = most_rows(parts.shape)
        self._crowded_rows = round(_CROWDED * self._most_rows)
        self._feeders = [
            next((peer for peer, side in sides.items() if side.batches >> number & 1), None)
            for number in range(plan.batches)
        ]
        self._open: dict[int, OpenBatch] = {}
        self._rows = 0
        self._awaited = self._complaints = 0  # the batch that its feeder last sent, and how often since
        self._is_leaf = len(sides) == 1 and tree.parent is not None
        # A bystander has no need of its own, so it takes only what it has to pass on.
        self._paid_up = {peer for peer, side in sides.items() if not side.seats}
        unneeded = sum(side.batches for side in sides.values() if side.seats == plan.seats)
        self.done: int = unneeded & (1 << plan.batches) - 1
        self._prepare()

    def _prepare(self) -> None:  # noqa: B027
        """Work out what depends on the plan alone."""

    def _is_enough(self, number: int, basis: Basis) -> bool:
        return not self._lacks(number, basis)

    def launch(self, number: int, content: bytes) -> None:
        self._open[number] = batch = OpenBatch(self._parts.shape.full_rank(content))
        self._rows += self._width
        self._finish(number, batch)

    def hear_coded(self, sender: int, coded: Coded) -> None:
        number = coded.number
        if self.done >> number & 1:
            batch = self._open.get(number)
            if batch and sender in batch.owed and self.sending_means_done:
                self._confirm(sender, 1 << number)
            return
        if number >= self._plan.batches or self._feeders[number] is None:
            return
        if (row := self._row(coded.body)) is None:
            return
        batch = self._open.get(number) or self._open.setdefault(number, OpenBatch(self._parts.shape.basis()))
        try:
            learnt = batch.basis.absorb(row)
        except ValueError:  # of another length than the batch's other codewords
            return
        if self.sending_means_done and sender in self._sides:
            batch.ahead.add(sender)
        if learnt:
            self._rows += 1
            if self._is_enough(number, batch.basis):
                self._finish(number, batch)
                return
            self._learnt(number, batch.basis)
            self._make_room()
        # A leaf holds nobody up, so it waits to be asked and tells of all its losses in one frame.
        if sender == self._feeders[number] and not self._is_leaf:
            self._timers.after(_BURST_OVER_S, self._complain)
            self._awaited, self._complaints = number, 0

    def _complain(self) -> None:
        """Until codewords come: that takes one frame to get through, where answering a prod takes two."""
        if not self.done >> self._awaited & 1 and self._complaints < _MOST_COMPLAINTS:
            self._complaints += 1
            self._parts.radio.send(self.status())
            self._timers.after(_COMPLAIN_AGAIN_S, self._complain)

    def status(self) -> RankReport:
        missing: list[int] = []
        for number, batch in self._open.items():
            if not self.done >> number & 1 and len(missing) < 2 * _MOST_MISSING:
                missing += number, self._lacks(number, batch.basis)
        return RankReport(self.done, tuple(missing))

    def hear_status(self, sender: int, status: RankReport) -> None:
        self._confirm(sender, status.done)
        if not self._parts.radio.bulk_left():
            self.release(sender)  # better that the round seals the batches which got through
        if sender not in self._sides:
            return
        need, most = self._need_of(sender)
        missing = {pair[0]: pair[1] for pair in in_groups(status.missing, 2)}
        for number, batch in self._open.items():
            if sender in batch.owed and batch.requests < _MOST_REQUESTS:
                batch.requests += 1
                self._repair(number, batch, sender, need, min(missing.get(number, most), most))
                self._await_confirmation(sender)

    def _repair(self, number: int, batch: OpenBatch, peer: int, need: Hashable, lacks: int) -> None:
        now_s = self._timers.now_s
        at_s, last = batch.bursts.get(need, (0.0, 0))
        count = lacks
        if now_s - at_s < _CROSSING_S:
            count -= last
        elif 0 < last <= lacks:
            count = 1  # a whole burst is seldom lost. It may wait in a queue, which another would lengthen
        if count > 0:
            self._send(number, batch.basis, peer, self._parts.neighbours.with_spares(count, peer))
            batch.bursts[need] = now_s, lacks

    def release(self, peer: int) -> None:
        """A peer has pledged or is lost: nothing more is owed to it."""
        self._paid_up.add(peer)
        self._confirm(peer, -1)

    def close(self) -> None:
        """The round is over: nothing more is owed to anyone."""
        self._open.clear()
        self._rows = 0

    def _call_in_debts(self) -> None:
        for batch in self._open.values():
            for peer in batch.owed:
                self._tree.prod(peer, LAZY_S)

    def _finish(self, number: int, batch: OpenBatch) -> None:
        self.done |= 1 << number
        batch.owed = self._sides.keys() - self._paid_up - batch.ahead - {self._feeders[number]}
        row = self._to_store(batch.basis)
        self._pass_on(number, batch)
        for peer in batch.owed:
            need, count = self._need_of(peer)
            batch.bursts[need] = self._timers.now_s, count * self.sending_means_done
            if self._sides[peer].motes > 1:
                self._await_confirmation(peer)
        self._shrink(number, batch)
        self._make_room()
        # Leaves are asked at the end. If the next batch is held up, that would be after they have pledged.
        self._timers.after(_LULL_SLOTS * self._plan.slot_steps * STEP_S, self._call_in_debts)
        self._keep(number, row)

    def _await_confirmation(self, peer: int) -> None:
        """Its own complaints come first."""
        self._tree.prod(
            peer, _BURST_OVER_S + 1.6 * _COMPLAIN_AGAIN_S / self._parts.neighbours.delivery(peer) ** 2
        )

    def _to_store(self, basis: Basis) -> bytes:
        for _ in range(_MOST_DRAWS):
            if self._parts.shape.is_fit_to_store(row := self._fresh_mix(basis)):
                break
        return row

    def _fresh_mix(self, basis: Basis) -> bytes:
        while not any(weights := self._parts.rng.randbytes(basis.rank * self._degree)):
            pass
        return basis.recode(weights)

    def _confirm(self, peer: int, done: int) -> None:
        owes = False
        for number, batch in list(self._open.items()):
            if peer in batch.owed:
                if done >> number & 1:
                    batch.owed.remove(peer)
                    self._shrink(number, batch)
                else:
                    owes = True
        if not owes:
            self._tree.answered(peer)

    def _shrink(self, number: int, batch: OpenBatch) -> None:
        self._rows -= batch.basis.rank
        if batch.owed:
            self._narrow(batch)
            self._rows += batch.basis.rank
        else:
            del self._open[number]

    def _make_room(self) -> None:
        """Past the cap, drop what was only overheard first, then the oldest debt. The count will show it."""
        if self._rows > self._crowded_rows:
            self._call_in_debts()
        while self._rows > self._most_rows:
            number = min(self._open, key=lambda number: bool(self._open[number].owed))
            self._rows -= self._open.pop(number).basis.rank
