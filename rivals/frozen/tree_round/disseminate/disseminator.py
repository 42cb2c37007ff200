"""Carrying batches over the tree: who has yet to acknowledge which batch, and making good losses.

The tree is used without regard to its root. A batch starts at the mote that closed it and runs outwards, so
each mote has one *upstream* peer for it, and passes it to all its other peers. A mote is *done* with a batch
when it has all the rank that it needs. It then solves for its own rows (rows.py).
Every codeword sent is a fresh combination too, so a NACK says only how many are missing, never which.

A batch is usually *pushed*: sent unasked as soon as the mote is done with it. Where that may be in vain, as
over a link that may have faded, it is *pulled*: the peer is probed, and its answer says what to send.
"""

from collections.abc import Callable, Container, Hashable, Iterable

from frostline.coding.basis import Basis
from frostline.coding.primitives import Random
from frostline.coding.wide_basis import empty_basis, full_rank
from frostline.formats.frames import Assignment, Coded, Message, RankReport, batches_in, in_groups
from frostline.formats.ordering import dict_in_order
from frostline.formats.survey import FRAME_BYTES, FRAMES_PER_HOUR
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.rows import Branch, Rows
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.time.timers import STEP_S, Timers

_ROWS_MAX = 160  # codewords in RAM, over all open batches
_ROW_BYTES_MAX = 23_360  # which long ones reach first
_LINK_LAYER_BYTES = 4_400  # of those, left to an addressed link layer for the frames that it holds
_CROWDED = 0.7
_BURST_OVER_S = STEP_S / 4
_CROSSING_S = STEP_S / 6  # a request this soon after a burst was sent before the burst was heard
_NACK_AGAIN_S = STEP_S / 2
_NACKS_MAX = 6
_DETOUR_NACKS_MAX = 2  # each goes in several copies at every hop
_LULL_SLOTS = 5
_CALLED_LULL_S = 10  # of real time at least, on good links, since each asking then takes four calls
LONG_BURST = 8  # codewords, which are worth a call, or a probe first where links fade
_FULL_S = 10 * STEP_S  # until a peer that had no room is asked again
_BRIEFLY_FULL_S = 4 * STEP_S  # the same where no link fades, so that it only has a batch or two to pass on
_POOR_DETOUR_S = 40 * STEP_S  # until one that lost most of a burst gets another; the link may be back by then
_RELAY_MOTES_MIN = 12  # a round can afford to lose a batch beyond a smaller branch
_MISSING_MAX = 24
_REQUESTS_MAX = 64  # for one batch, so that no confused neighbour can spend the whole budget


def rows_max(shape: BatchShape, is_addressed: bool = False) -> int:
    return min(_ROWS_MAX, (_ROW_BYTES_MAX - (_LINK_LAYER_BYTES if is_addressed else 0)) // shape.row_bytes)


class Peers:
    """All that a disseminator is told of the tree."""

    def __init__(
        self,
        branches: dict[int, Branch],
        is_leaf: bool,
        probe: Callable[[int, float], None],
        stop_probing: Callable[[int], None],
        send: Callable[[Message, int], None],
        send_codeword: Callable[[Coded, int], None],
        detoured: Container[int],
        stand_in: Callable[[int], int],
    ) -> None:
        self.branches = branches  # by peer
        self.is_leaf = is_leaf
        self.probe = probe  # after that delay, keep asking the peer for its RankReport
        self.stop_probing = stop_probing
        self.send = send
        self.send_codeword = send_codeword
        self.detoured = detoured  # the peers that are out of direct reach just now
        self.stand_in = stand_in  # the neighbour by whose link to reckon losses on the way to a peer


class OpenBatch:
    """A batch in RAM, which this mote is still receiving or some peer has yet to acknowledge."""

    def __init__(self, basis: Basis) -> None:
        self.basis = basis
        self.unacked: list[int] = []  # peers, in the order in which they are served
        self.ahead: set[int] = set()  # peers that overheard enough before this mote was done
        self.sharers: list[int] = []  # peers that wait for one burst to them all
        self.askers: list[int] = []  # the same, of pulled peers that overhear
        self.requests = 0
        self.bursts: dict[Hashable, tuple[float, int]] = {}  # by need: when, and how many


class Disseminator:
    """One mote's part in carrying one round's batches."""

    def __init__(
        self,
        shape: BatchShape,
        rng: Random,
        radio: Transceiver,
        timers: Timers,
        assignment: Assignment,
        peers: Peers,
    ) -> None:
        branches = peers.branches
        self._shape = shape
        self._generation_size = shape.generation_size
        self._code = Rows(shape, assignment, rng.randrange(256))
        for peer, branch in branches.items():
            self._code.note_branch(peer, branch)
        self._radio = radio
        self._timers = timers
        self._assignment = assignment
        self._peers = peers
        self._branches = branches
        self._upstream = [
            next((peer for peer, branch in branches.items() if branch.batches >> number & 1), None)
            for number in range(assignment.batches)
        ]
        self._open: dict[int, OpenBatch] = dict_in_order()
        self._full: dict[int, int] = {}  # by peer: the batches for which it last said that it had no room
        self._vacant: set[int] = set()  # lost children, whose batches are held for their orphans
        # By relay: the batch that it last acknowledged, since it may die before it passes that on.
        self._last_acked: dict[int, tuple[int, Basis]] = dict_in_order()
        self.is_closed = False
        self._lull_s = _LULL_SLOTS * assignment.slot_steps * STEP_S
        self._last_launch_s = timers.now_s + assignment.batches * assignment.slot_steps * STEP_S
        self._rows = 0
        self._rows_max = rows_max(shape, radio.is_addressed)
        self._awaited = 0  # the batch of which a codeword last came from upstream
        self._nacks = 0  # sent since then
        # A mote that only relays has no need of its own, so it takes only what it has to pass on.
        self._released = {peer for peer, branch in branches.items() if not branch.indexed}
        unneeded = sum(branch.batches for branch in branches.values() if branch.indexed == assignment.indexed)
        self.done: int = unneeded & assignment.every_batch
        radio.layer.train_room = self._train_room

    def _train_room(self, frames: int) -> int:
        """Spare rows give way to a train, as they would to its codewords."""
        row_bytes = self._shape.row_bytes
        frame_bytes = max(row_bytes, FRAME_BYTES)
        frames = min(frames, (self._rows_max - self._rows) * row_bytes // frame_bytes)
        self._drop_spares(-(-frames * frame_bytes // row_bytes))
        return frames

    def refused(self) -> int:
        """Back-pressure: the batches that must wait upstream while a silence holds up those that are here.

        The last place in RAM is kept for the first batch that is missing, so flows that meet cannot deadlock.
        But that batch may be lost, so the place is also open to the one peer for which the rest waits.
        """
        two_batches = 2 * self._generation_size
        room = self._rows_max - self._spare_rows(filter(self._is_silent, self._last_acked))
        if self._rows + two_batches <= room:
            return 0
        free = room - sum(batch.basis.rank for batch in self._open.values() if batch.unacked)
        if free >= two_batches:
            return 0
        missing = self._assignment.every_batch & ~self.done
        if free < self._generation_size:
            return missing
        refused = missing & (missing - 1)
        blocking = [peer for peer in self._branches if self._rows_owed(peer) + two_batches > self._rows_max]
        return refused & ~self._branches[blocking[0]].batches if len(blocking) == 1 else refused

    def _rows_owed(self, peer: int) -> int:
        return sum(batch.basis.rank for batch in self._open.values() if peer in batch.unacked)

    def launch(self, number: int, content: bytes) -> bytes:
        """Send a batch that was closed here, and return the mote's own symbols of it."""
        self._open[number] = batch = OpenBatch(
            full_rank(self._shape.generation_size, content, self._shape.degree)
        )
        self._rows += self._generation_size
        return self._finish(number, batch)

    def on_coded(self, sender: int, coded: Coded) -> bytes | None:
        """Return the mote's own symbols, if this makes the mote done with the batch."""
        number = coded.number
        is_done_there = not coded.is_repeated
        if self.done >> number & 1:
            batch = self._open.get(number)
            if batch and sender in batch.unacked and is_done_there:
                self._take_ack(sender, 1 << number)
            return None
        if number >= self._assignment.batches or self._upstream[number] is None:
            return None
        if self.refused() >> number & 1 or (row := self._code.spelt_out(coded.body)) is None:
            return None
        batch = self._open.get(number) or self._open.setdefault(
            number, OpenBatch(empty_basis(self._shape.generation_size, self._shape.degree))
        )
        try:
            is_innovative = batch.basis.absorb(row)
        except ValueError:  # of another length than the batch's other codewords
            return None
        if is_done_there and sender in self._branches:
            batch.ahead.add(sender)
        if is_innovative:
            self._rows += 1
            if self._code.is_enough(self._upstream[number], batch.basis):
                if self._radio.overhears and self._upstream[number] in self._peers.detoured:
                    self._answer_burst(number)  # upstream cannot overhear that the batch goes on
                return self._finish(number, batch)
            self._make_room()
        # A leaf holds nobody up, so it waits to be asked and tells of all its losses in one frame.
        upstream = self._upstream[number]
        is_from_upstream = sender == upstream or (coded.is_repeated and upstream in self._peers.detoured)
        if is_from_upstream and not self._peers.is_leaf and self._radio.overhears:
            self._answer_burst(number)
        return None

    def _answer_burst(self, number: int) -> None:
        self._timers.after(_BURST_OVER_S, self._send_nack)
        self._awaited = number
        self._nacks = 0

    def _send_nack(self) -> None:
        """Repeat it until codewords come. That takes one frame to get through, where a probe takes two."""
        upstream = self._upstream[self._awaited]
        is_detoured = upstream in self._peers.detoured
        nacks_max = _DETOUR_NACKS_MAX if is_detoured else _NACKS_MAX
        if self.done >> self._awaited & 1:
            nacks_max = int(is_detoured)  # and that is an acknowledgement
        if upstream is not None and self._nacks < nacks_max:
            self._nacks += 1
            self._peers.send(self.rank_report(), upstream)
            self._timers.after(_NACK_AGAIN_S, self._send_nack)

    def rank_report(self) -> RankReport:
        missing: list[int] = []
        for number, batch in self._open.items():
            if not self.done >> number & 1 and len(missing) < 2 * _MISSING_MAX:
                missing += number, self._code.rank_deficit(self._upstream[number], batch.basis)
        if self._is_spent():
            self._probe_unacked()
            return RankReport(self._assignment.every_batch, 0, ())
        return RankReport(self.done, self.refused(), tuple(missing))

    def _is_spent(self) -> bool:
        """Where bursts wait, a relay's last frames must go to those, or no batch would reach everybody."""
        if self._radio.overhears or self._peers.is_leaf:
            return False
        owed = sum(self._code.need_of(peer)[1] for batch in self._open.values() for peer in batch.unacked)
        next_batch = min(
            sum(self._code.need_of(peer)[1] for peer in self._branches), 2 * self._generation_size
        )
        return self._radio.budget.bulk_left() * self._radio.neighbours.typical_prr**2 < owed + next_batch / 2

    def on_rank_report(self, sender: int, report: RankReport) -> None:
        self._last_acked.pop(sender, None)
        self._take_ack(sender, report.done)
        if not self._radio.budget.bulk_left():
            self.release(sender)  # better that the round seals the batches which got through
        if sender not in self._branches:
            return
        self._full.pop(sender, None)
        if report.refused:
            self._full[sender] = report.refused
        if any(sender in batch.sharers for batch in self._open.values()):
            self._share_next()
        need, most = self._code.need_of(sender)
        missing = {pair[0]: pair[1] for pair in in_groups(report.missing, 2)}
        is_detoured = sender in self._peers.detoured
        if is_detoured:
            need = sender  # it overhears no burst that is meant for others
        asked = 0
        enough = max(most / 2, LONG_BURST)
        is_lossy = is_detoured and self._radio.overhears  # otherwise each hop makes its own losses good
        room = self._radio.layer.relayed_frames_max if is_detoured else FRAMES_PER_HOUR  # at a helper
        for number, batch in self._open.items():
            if sender in batch.askers:
                asked += most
            if sender in batch.sharers or sender in batch.askers:
                continue
            if sender in batch.unacked and report.refused >> number & 1:
                is_held_up = self._assignment.is_fading > 0 or self._radio.overhears
                self._peers.probe(sender, _FULL_S if is_held_up else _BRIEFLY_FULL_S)
            elif sender in batch.unacked and batch.requests < _REQUESTS_MAX:
                deficit = min(missing.get(number, most), most)
                # A detour may carry requests and yet lose nearly all codewords, so it gets a burst at a time.
                if not room or (is_lossy and (asked >= enough or self._rests_detour(batch, sender, deficit))):
                    return
                asked += deficit
                batch.requests += 1
                if deficit == most and need not in batch.bursts and self._is_fork(batch, sender):
                    batch.askers.append(sender)
                    self._timers.within(_CROSSING_S, self._serve_askers)
                else:
                    room -= self._repair(number, batch, sender, need, deficit, room)
                self._await_ack(sender)

    def _is_fork(self, batch: OpenBatch, asker: int) -> bool:
        """Whether others may be about to ask for a long burst too. One each would soon spend the budget."""
        heavy = [peer for peer in batch.unacked if self._code.need_of(peer)[1] >= LONG_BURST]
        return self._radio.overhears and asker in heavy and len(heavy) > 1

    def _serve_askers(self) -> None:
        for number, batch in self._open.items():
            if peers := [peer for peer in batch.askers if peer in batch.unacked]:
                self._push(number, batch.basis, peers)
            for peer in peers:
                need, count = self._code.need_of(peer)
                batch.bursts[peer if peer in self._peers.detoured else need] = self._timers.now_s, count
            batch.askers = []

    def _rests_detour(self, batch: OpenBatch, peer: int, deficit: int) -> bool:
        """Whether the peer must wait, because under a third of the last long burst reached it."""
        at_s, last = batch.bursts.get(peer, (0.0, 0))
        if last < LONG_BURST or 3 * deficit <= 2 * last:
            return False
        left_s = at_s + _POOR_DETOUR_S - self._timers.now_s
        if left_s < STEP_S:
            del batch.bursts[peer]
            return False
        self._peers.probe(peer, left_s)
        return True

    def _repair(
        self, number: int, batch: OpenBatch, peer: int, need: Hashable, deficit: int, room: int
    ) -> int:
        """Return how many codewords it sent."""
        now_s = self._timers.now_s
        at_s, last = batch.bursts.get(need, (0.0, 0))
        count = deficit
        if not self._radio.overhears and peer not in self._peers.detoured:
            pass  # a request answers the probe that followed the last burst, and serves this peer alone
        elif now_s - at_s < _CROSSING_S and self._radio.overhears:
            count -= last
        elif 0 < last <= deficit:
            count = 1  # a whole burst is seldom lost. It may wait in a queue, which another would lengthen
        if count <= 0:
            return 0
        count = min(self._with_redundancy(count, peer), room)
        for coded in self._code.codewords_for(peer, number, batch.basis, count):
            self._peers.send_codeword(coded, peer)
        batch.bursts[need] = now_s, deficit
        return count

    def _with_redundancy(self, count: int, peer: int) -> int:
        return self._radio.neighbours.with_redundancy(count, self._peers.stand_in(peer))

    def _push(self, number: int, basis: Basis, peers: list[int]) -> None:
        for coded, takers in self._code.shared_burst(number, basis, peers, self._with_redundancy):
            is_detoured = any(peer in self._peers.detoured for peer in takers)
            self._radio.send(coded._replace(is_repeated=True) if is_detoured else coded)

    def release(self, peer: int) -> None:
        """The peer has voted or is lost, so it needs nothing more."""
        self._released.add(peer)
        self._take_ack(peer, -1)
        if self._full.pop(peer, 0) and any(batch.sharers for batch in self._open.values()):
            self._timers.within(0, self._share_next)
        self._last_acked.pop(peer, None)

    # Grafts

    def hold_for(self, child: int) -> None:
        """The child is lost. Until it is released, what it is owed waits here for its orphans."""
        self._vacant.add(child)
        self._owe_again(child)
        for batch in self._open.values():
            batch.ahead.discard(child)

    def graft(self, peer: int, branch: Branch, lost: int) -> None:
        """The new peer leads to some or all of the motes that lay beyond the lost one."""
        self._owe_again(lost)
        self._branches[peer] = branch
        self._code.note_branch(peer, branch)
        if lost in self._released or not branch.indexed:
            self._released.add(peer)
        for number in batches_in(branch.batches & self._assignment.every_batch):
            if self._upstream[number] is not None:
                self._upstream[number] = peer
        for number, batch in self._open.items():
            if lost in batch.unacked and self._upstream[number] != peer and peer not in self._released:
                batch.unacked.append(peer)

    def _owe_again(self, lost: int) -> None:
        if lost in self._last_acked:
            number, basis = self._last_acked.pop(lost)
            batch = self._open.setdefault(
                number, OpenBatch(empty_basis(self._shape.generation_size, self._shape.degree))
            )
            if basis.rank >= batch.basis.rank:
                self._rows += basis.rank - batch.basis.rank
                batch.basis = basis
            if lost not in batch.unacked:
                batch.unacked.append(lost)

    def _is_silent(self, peer: int) -> bool:
        """Whether it has let two pushed batches pass without a word. Its last must then stay in RAM."""
        is_pushed = self._radio.overhears and not self._assignment.is_fading
        return is_pushed and sum(peer in batch.unacked for batch in self._open.values()) > 1

    def _spare_rows(self, peers: Iterable[int]) -> int:
        """Of the batches that these last acknowledged."""
        kept = [self._last_acked[peer] for peer in peers]
        return sum({id(basis): basis.rank for _, basis in kept}.values()) if kept else 0

    def close(self) -> None:
        """The round is over, so nobody needs anything more."""
        self.is_closed = True
        self._timers.cancel(self._send_nack)
        self._timers.cancel(self._share_next)
        self._timers.cancel(self._offer_all)
        self._timers.cancel(self._serve_askers)
        self._open.clear()
        self._last_acked.clear()
        self._rows = 0

    def _probe_unacked(self) -> None:
        for batch in self._open.values():
            for peer in batch.unacked:
                self._peers.probe(peer, self._radio.coalesce_s)

    def _finish(self, number: int, batch: OpenBatch) -> bytes:
        self.done |= 1 << number
        batch.unacked = sorted(
            self._branches.keys() - self._released - batch.ahead - {self._upstream[number]}
        )
        row = self._code.own_symbols(batch.basis)
        self._pass_on(number, batch)
        self._shrink(number, batch)
        self._make_room()
        self._timers.after(self._next_batch_s(), self._probe_unacked)
        return row

    def _next_batch_s(self) -> float:
        """Leaves are asked at the end, or when the next batch has not come for so long and may be held up."""
        is_last = not self._radio.overhears and self._timers.now_s > self._last_launch_s + self._lull_s
        lull_s = 2 * STEP_S if is_last else self._lull_s
        if not self._radio.is_addressed:
            return lull_s
        return max(lull_s, _CALLED_LULL_S * self._radio.neighbours.tries_factor / self._timers.timeout_scale)

    def _pass_on(self, number: int, batch: OpenBatch) -> None:
        if not self._radio.overhears:
            batch.sharers = self._sharers(batch)
            self._share_next()
            self._offer_bursts(batch)
            return
        pushed = [peer for peer in batch.unacked if not self._must_pull(peer)]
        self._push(number, batch.basis, pushed)
        for peer in batch.unacked:
            is_relay = self._branches[peer].motes > 1
            if peer in pushed:
                need, count = self._code.need_of(peer)
                batch.bursts[need] = self._timers.now_s, count
                if is_relay:
                    self._await_ack(peer)
            elif is_relay and not self._can_wait(peer):
                self._peers.probe(peer, 0)

    def _can_wait(self, peer: int) -> bool:
        """Asking over a detour costs more than a short burst, so those wait for the last batch or a lull."""
        is_short = self._code.need_of(peer)[1] < LONG_BURST and self.done != self._assignment.every_batch
        return is_short and peer not in self._full and peer not in self._vacant

    def _sharers(self, batch: OpenBatch) -> list[int]:
        """At a fork of the backbone, a burst for each peer would take more frames than the budget has."""
        if not self._radio.layer.shares_bursts:
            return []
        direct = [peer for peer in sorted(batch.unacked) if peer not in self._peers.detoured]
        needs = {peer: self._code.need_of(peer)[1] for peer in direct}
        heavy = [peer for peer, need in needs.items() if need >= LONG_BURST]
        return heavy if sum(needs[peer] for peer in heavy) >= self._generation_size + LONG_BURST else []

    def _share_next(self) -> None:
        for number, batch in self._open.items():
            if batch.sharers and not self._radio.layer.can_share():
                self._timers.after(_BURST_OVER_S, self._share_next)
                return
            peers = [peer for peer in batch.sharers if peer in batch.unacked]
            if full := [peer for peer in peers if self._full.get(peer, 0) >> number & 1]:
                for peer in full:  # the others wait for it, or the batch would have to go twice
                    self._peers.probe(peer, _FULL_S if self._assignment.is_fading else _BRIEFLY_FULL_S)
                continue
            batch.sharers = []
            if peers:
                self._radio.share(self._code.shared_burst(number, batch.basis, peers, self._with_redundancy))
            for peer in peers:
                self._peers.probe(peer, 0)

    def _offer_bursts(self, batch: OpenBatch) -> None:
        """Waking a peer costs as much as a few codewords, so it waits until they make a burst."""
        if self.done == self._assignment.every_batch:
            self._probe_unacked()
        least = self._generation_size
        if least < LONG_BURST and (left_s := self._last_launch_s - self._timers.now_s) > STEP_S / 2:
            least = LONG_BURST  # only until then, or flows that meet would wait for each other
            self._timers.after(left_s, self._offer_all)
        for peer in batch.unacked:
            waiting = sum(peer in other.unacked for other in self._open.values())
            is_burst = waiting * self._code.need_of(peer)[1] >= least
            if is_burst and peer not in batch.sharers:
                self._peers.probe(peer, 0)

    def _offer_all(self) -> None:
        for batch in self._open.values():
            self._offer_bursts(batch)

    def _must_pull(self, peer: int) -> bool:
        if peer in self._peers.detoured or peer in self._full or peer in self._vacant:
            return True
        is_unsure = self._assignment.is_fading > 0 and self._radio.overhears
        return is_unsure and self._code.need_of(peer)[1] >= LONG_BURST

    def _await_ack(self, peer: int) -> None:
        """Leave time for the peer's own NACKs first."""
        if not self._radio.overhears:
            self._peers.probe(peer, 0)
            return
        prr = self._radio.neighbours.likely_prr_out(self._peers.stand_in(peer))
        self._peers.probe(peer, _BURST_OVER_S + 1.6 * _NACK_AGAIN_S / prr**2)

    def _take_ack(self, peer: int, done: int) -> None:
        is_awaited = False
        for number, batch in list(self._open.items()):
            if peer in batch.unacked:
                if done >> number & 1:
                    batch.unacked.remove(peer)
                    if self._branches[peer].motes >= _RELAY_MOTES_MIN:
                        self._last_acked[peer] = number, batch.basis
                    self._shrink(number, batch)
                else:
                    is_awaited = True
        self._drop_spares()
        if not is_awaited:
            self._peers.stop_probing(peer)

    def _shrink(self, number: int, batch: OpenBatch) -> None:
        self._rows -= batch.basis.rank
        if batch.unacked:
            batch.basis = self._code.narrowed(batch.basis, batch.unacked)
            self._rows += batch.basis.rank
        else:
            del self._open[number]

    def _drop_spares(self, coming_rows: int = 0) -> None:
        most = self._rows_max - coming_rows
        while self._last_acked and self._rows + self._spare_rows(self._last_acked) > most:
            del self._last_acked[min(self._last_acked, key=self._is_silent)]

    def _make_room(self) -> None:
        """Past the cap, drop unfinished batches first, then the oldest. The votes will show it."""
        self._drop_spares()
        if self._rows > round(_CROWDED * self._rows_max):
            self._probe_unacked()
        while self._rows > self._rows_max:
            number = min(self._open, key=lambda number: bool(self._open[number].unacked))
            self._rows -= self._open.pop(number).basis.rank
