"""One mote's part in one round. Messages run up and down the tree in turn:

    TreeBeacon, Join   down   the tree grows                                   joining.py
    SubtreeReport         up     who attends; readings meet and close as batches  gather.py, tally.py
    Assignment           down   each mote gets a position, each batch a number   root.py, seating.py
    Coded          out    batches spread; each mote stores a mix           holding.py, ../spread/
    Vote         up     backed codewords are on flash, and counted       tally.py
    Decision        down   sources seal; the next root is named             root.py, closing.py

This module is only the order of those stages. reporting.py sees messages up the tree, and telling.py down.
detour.py carries them round a link that has faded.
A mote pledges to one parent, once, under a token that a reboot forgets, so no count can hold it twice.
"""

from collections.abc import Callable, Iterable

from frostline.formats import frames
from frostline.formats.frames import (
    Ack,
    Assignment,
    Decision,
    Outcome,
    Phase,
    RankReport,
    Reject,
    SubtreeReport,
    Vote,
)
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.rtt import stretch_of
from frostline.mote.parts import Parts
from frostline.mote.round.closing import Closing, passed_for
from frostline.mote.round.collect import Gather
from frostline.mote.round.detour import Helper
from frostline.mote.round.holding import STALLED_S, Holding, every_batch
from frostline.mote.round.joining import Joining
from frostline.mote.round.relay_cost import Load
from frostline.mote.round.reporting import Reporting
from frostline.mote.round.root import FULL_SHARE, Root
from frostline.mote.round.seating import Seating, has_stake, seat_in
from frostline.mote.round.tally import Role, count_backed, is_doomed, pledge_of, role_in, take_census
from frostline.mote.round.telling import Telling
from frostline.mote.round.tree import LAZY_S, Tree
from frostline.mote.time.timers import STEP_S, Timers

ROUND_LIMIT_S = HOUR_S  # with no progress
_BRANCH_MOTES = 12  # a subtree this large and its parent watch over each other
_ORPHANED = Decision(Outcome.ORPHANED, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ())
_NO_PLEDGE = Vote(0, 0, 0, 0, 0, ())
_NOTHING_YET = RankReport(0, ())


class Round:
    def __init__(
        self,
        parts: Parts,
        spread: type[Disseminator],
        invite: frames.TreeBeacon,
        last: Decision | None,
        expected: Iterable[int],
        ended: Callable[["Round"], None],
    ) -> None:
        self.name = frames.RoundName(invite.start_tick, invite.nonce)
        self.stripe = invite.nonce % parts.config.stripes
        self.stage = Phase.JOIN  # the last message that this mote has sent or passed on
        self.seating: Seating | None = None
        self.verdict: Decision | None = None
        self.stale = False  # the rest of the mesh has probably finished
        self.missed_something = False
        self.joined_s = self.progress_s = self.ends_s = parts.clock.monotonic_s
        self.joined_gap_s, self.joined_correction_s = parts.clock.gap_s, parts.clock.correction_s
        self.timers = Timers(parts.clock, parts.timers, stretch_of(invite.tempo))
        self._began_s = self.timers.now_s
        self.tree = Tree(parts, self.timers, self._awaited, self._lost)
        self.helper = Helper(parts, self.timers)
        self._load = Load(parts, last, spread.minds_load)
        is_cut_off = last is not None and last.ending == Outcome.SPREAD
        self.joining = Joining(
            parts,
            self.timers,
            self.tree,
            invite,
            self._load,
            expected,
            is_cut_off,
            self._report,
            self._orphan,
        )
        self._parts, self._spread, self._last, self._ended = parts, spread, last, ended
        self._electorate = parts.freshness.roster.electorate(self.stripe)
        self._membership = parts.freshness.membership_in(
            invite.nonce, invite.roster_version
        )  # again at the census
        self._role = Role.BYSTANDER  # until the census
        self._root: Root | None = None
        self._gather = Gather(parts)
        self._census: SubtreeReport | None = None
        self._holding: Holding | None = None
        self._finished = self._agrees_with_root = False
        self._pledge = _NO_PLEDGE
        self._upwards = Reporting(parts, self.timers, self.tree, self._orphan)
        self._downwards = Telling(parts, self.timers, self.tree)
        self.timers.after(ROUND_LIMIT_S, self._give_up_if_stuck)

    @property
    def is_idle(self) -> bool:
        """Whether this mote has nothing left to give to the round or to get from it."""
        return self.stage == Phase.PLEDGE and self._census is not None and not has_stake(self._census)

    @property
    def has_reported(self) -> bool:
        return self._census is not None

    # Keeping in touch

    def _note_progress(self) -> None:
        self.progress_s = self._parts.clock.monotonic_s

    def _give_up_if_stuck(self) -> None:
        """A limit on the whole round would let one mote with a fast clock end it for all below."""
        left_s = ROUND_LIMIT_S - (self._parts.clock.monotonic_s - self.progress_s) / self.timers.timeout_scale
        if left_s > STEP_S and not self.verdict and not self.is_idle:
            self.timers.after(left_s, self._give_up_if_stuck)
        else:
            self._orphan()

    def wants(self, sender: int, number: int) -> bool:
        """Whether a codeword of that batch could tell this mote anything."""
        holding = self._holding
        lacks = holding is not None and not holding.relay.done >> number & 1
        return lacks or sender in self.tree.heard_s or sender in self.helper.ends

    def notice(self, sender: int) -> None:
        """The sender is alive, and in this round."""
        if sender in self.tree.heard_s:
            self.tree.heard_s[sender] = self.timers.now_s
            self.tree.detours.unanswered.pop(sender, None)
        if self.stage == Phase.JOIN and sender in self._parts.neighbours.table:
            if len(self.joining.heard) >= 2 * NEIGHBOURS_MAX:  # in a crowd that table turns over
                self.joining.heard.intersection_update(self._parts.neighbours.table)
            self.joining.heard.add(sender)

    def _awaited(self) -> list[int]:
        if self.stage == Phase.JOIN:
            return self.tree.unreported()
        if self.verdict or not self._census:
            return []
        awaited = [mote for mote in self.tree.unpledged() if self._finished or self._is_branch(mote)]
        if self.tree.parent is not None and self._census.motes >= _BRANCH_MOTES:
            awaited.append(self.tree.parent)
        return awaited

    def _is_branch(self, child: int) -> bool:
        return self.seating is not None and self.seating.sides[child].motes >= _BRANCH_MOTES

    def _lost(self, peer: int) -> None:
        if peer == self.tree.parent:
            self._orphan()
            return
        if self._holding:
            self._holding.relay.release(peer)
        self._downwards.heard_by(peer)
        self._report()
        self._pledge_if_ready()

    def _orphan(self) -> None:
        if not self.verdict:
            self._conclude(_ORPHANED)

    def hear_disown(self, sender: int, disown: Reject) -> None:
        if disown.to == self._parts.config.mote:
            self.joining.refused_by(sender, disown.hears)
            if not disown.hears:
                self.tree.lose(sender)

    def hear_detour(self, sender: int, detour: frames.Detour) -> None:
        mote = self._parts.config.mote
        if detour.one == detour.other:
            return
        if mote not in (detour.one, detour.other):
            self.helper.hear(sender, detour)
            return
        peer = detour.one if mote == detour.other else detour.other
        if sender == detour.helper != peer and peer in self.tree.heard_s:
            self.tree.detours.hear_offer(detour, peer)

    def hear_ack(self, sender: int, ack: Ack) -> None:
        if not ack.tokens:
            if ack.stage >= (Phase.VERDICT if self.verdict else Phase.PLAN):
                self._downwards.heard_by(sender)
            return
        if ack.stage == Phase.JOIN:
            self.joining.time_answer(ack.tokens[-1], ack.attempt)
        if self.joining.token in ack.tokens:
            self.joining.accepted_by(sender)
            if sender == self.tree.parent and ack.stage == self.stage:
                self._upwards.stop()

    def hear_prod(self, sender: int, prod: frames.Probe) -> None:
        if self._parts.config.mote not in prod.motes:
            return
        radio = self._parts.radio
        if sender not in self.tree.heard_s or (self.verdict and sender == self.tree.parent):
            radio.send(Reject(sender))
        elif self.verdict:
            self._downwards.tell([sender])
        elif self.stage == Phase.PLEDGE and sender == self.tree.parent:
            radio.send(self._pledge)
        else:
            radio.send(self._holding.relay.status() if self._holding else _NOTHING_YET)

    def hear_status(self, sender: int, status: RankReport) -> None:
        self.tree.answered(sender)
        if self._holding and self.seating:
            if sender in self.seating.children and status == _NOTHING_YET:
                self._downwards.tell([sender])  # it may never have heard the plan
            self._holding.relay.hear_status(sender, status)

    # The census

    def hear_join(self, sender: int, join: frames.Join) -> None:
        self.joining.hear_join(sender, join)

    def hear_piece(self, sender: int, piece: frames.Fragment) -> None:
        child = self.tree.children.get(sender)
        if child and not child.census:
            self._gather.hold(child, piece, self.tree.children.values())

    def hear_census(self, sender: int, census: SubtreeReport) -> None:
        if sender == self.tree.parent and self.stage == Phase.CENSUS:
            self._upwards.stop()
        child = self.tree.children.get(sender)
        if not child or sender not in self.tree.heard_s or self.verdict:
            return
        if not child.census:
            if not self._upwards.take_census(sender, census, self._gather):
                return
            self._note_progress()
        elif self.seating:
            self._downwards.tell([sender])
            return
        self.tree.answered(sender)
        self.tree.ack(Phase.CENSUS, child.token, 0 if census.motes > 1 else LAZY_S)
        self._report()

    def hear_want_pieces(self, sender: int, want: frames.FragmentRequest) -> None:
        if sender == self.tree.parent and want.token == self.joining.token and self.stage == Phase.CENSUS:
            assert self._census
            self._upwards.send_census(self._census, self._gather, want.pieces)

    def _report(self) -> None:
        """Once no more children can join and all have reported."""
        if self.stage != Phase.JOIN or not self.joining.closed or self._awaited():
            return
        self.stage = Phase.CENSUS
        parts, last = self._parts, self._last
        can_seal = last is None or last.ending == Outcome.SEALED
        own, backlog = parts.source.choose(can_seal, last.backlog_share / FULL_SHARE if last else 0)
        self._gather.close(own, is_root=self.tree.parent is None)
        self._membership = parts.freshness.membership_in(self.name.nonce, self._membership.roster_version)
        self._role = role_in(parts, self.stripe, self._membership)
        census = take_census(parts, self._spread, self.tree, self._gather, self._role, backlog, self._load)
        self._census = census._replace(token=self.joining.token)
        if self.tree.parent is None:
            self._decide_plan(self._census)
        else:
            self._upwards.send_census(self._census, self._gather, parts.shape.readings)

    # The plan, and the spreading

    def _decide_plan(self, census: SubtreeReport) -> None:
        grew_s = self.timers.now_s - self._began_s
        self._root = Root(self._parts, self._spread, census, self._electorate, self._last, grew_s)
        if plan := self._root.plan(self.stripe):
            self._begin(plan)
        else:
            self._conclude(self._root.call_off())

    def hear_plan(self, sender: int, plan: Assignment) -> None:
        if sender != self.tree.parent:
            if not self.verdict:
                self._downwards.heard_by(sender)
        elif self._census and (seat := seat_in(plan, self._census, self._parts.config)):
            is_first = self.stage == Phase.CENSUS
            if is_first:
                self._begin(seat)
            # Passing the plan on says that it came. A leaf with no batch of its own holds nobody up.
            must_ack = not is_first if self._census.motes > 1 else self._census.batches > 0
            if must_ack:
                self._parts.radio.send(Ack(Phase.PLAN, 0, ()))

    def _begin(self, plan: Assignment) -> None:
        parts, tree = self._parts, self.tree
        self.stage = Phase.PLAN
        self._note_progress()
        self._upwards.stop()
        is_seated = self._role != Role.BYSTANDER
        self.seating = seating = Seating(plan, tree, self._gather.batches, is_seated, parts.config.stripes)
        parts.clock.note_root_time(self.name.start_tick * TICK_S, self.joined_s)
        if plan.can_seal:
            self._note_succession(plan)
        crossing_s = self.timers.now_s - self._began_s
        self._holding = Holding(
            parts, self._spread, self.timers, tree, self.name, seating, self._gather, crossing_s, self._finish
        )
        self.ends_s = self._holding.ends_s * self.timers.timeout_scale
        for mote in tree.children.keys() - tree.heard_s.keys():
            self._holding.relay.release(mote)
        if seated := list(seating.children):
            self._downwards.start(seating.plan_for, seated, list(filter(seating.passes_on, seated)))

    def _note_succession(self, plan: Assignment) -> None:
        freshness, store = self._parts.freshness, self._parts.store
        if self._role == Role.BYSTANDER:
            freshness.note_relayed(self.name.nonce)
            return
        if not freshness.is_counted(self._membership):
            self._role = Role.GUEST
        if plan.previous not in (0, store.last_vote):
            self.missed_something = all(name.nonce != plan.previous for name in store.rounds)
        self._agrees_with_root = plan.previous == store.last_vote != 0

    def _may_have_missed_a_round(self, verdict: Decision) -> bool:
        """One that its root missed too. Where rounds stay unproven, only the first of them is a sign."""
        was_unvouched = (
            self._last is not None
            and self._last.ending == Outcome.SEALED
            and not self._last.proves_continuity
        )
        is_unvouched = verdict.ending == Outcome.SEALED and not verdict.proves_continuity
        return self._agrees_with_root and is_unvouched and not was_unvouched

    def hear_coded(self, sender: int, coded: frames.Coded) -> None:
        if self._holding:
            self._holding.relay.hear_coded(sender, coded)
        elif self.stage == Phase.CENSUS and sender == self.tree.parent:
            self.timers.within(STEP_S / 4, self._ask_for_plan)

    def _ask_for_plan(self) -> None:
        if self.stage == Phase.CENSUS:
            self._parts.radio.send(_NOTHING_YET)

    # The count

    def _finish(self) -> None:
        self._finished = True
        for mote in self.tree.unpledged():
            if self.seating and self.seating.sides[mote].motes == 1:
                self.tree.prod(mote, LAZY_S)  # a leaf pledges just once unless it is asked again
        self._pledge_if_ready()

    def hear_pledge(self, sender: int, pledge: Vote) -> None:
        if not self._holding or sender not in self.tree.heard_s:
            return
        self._holding.relay.release(sender)
        if sender == self.tree.parent:
            self._upwards.stop()
        elif self._upwards.take_pledge(sender, pledge):
            self._downwards.heard_by(sender)
            self._pledge_if_ready()

    def _pledge_if_ready(self) -> None:
        if self.stage != Phase.PLAN:
            return
        assert self._holding and self.seating and self._census
        is_ready = self._finished and not self.tree.unpledged()
        plan = self.seating.plan
        if not is_ready and not is_doomed(self._parts, self._spread, plan, self.tree, self._electorate):
            return
        self.stage = Phase.PLEDGE
        self._note_progress()
        pledges = [child.pledge for child in self.tree.children.values() if child.pledge]
        pledges.append(self._own_pledge(plan, self._holding.stored))
        counts = count_backed(plan.batches, pledges)
        witnesses = sum(pledge.witnesses for pledge in pledges)
        guests = sum(pledge.guests for pledge in pledges)
        self._pledge = pledge_of(self.joining.token, counts, witnesses, guests)
        if self._root:
            took_s = self._parts.clock.monotonic_s - self.joined_s
            self._conclude(self._root.verdict(plan, counts, witnesses, guests, took_s), handed_passed=True)
        else:
            self._upwards.send_pledge(self._pledge, is_leaf=self._census.motes == 1)

    def _own_pledge(self, plan: Assignment, stored: int) -> Vote:
        """What this mote alone may be counted for."""
        freshness = self._parts.freshness
        if not plan.can_seal or self._role == Role.BYSTANDER:
            return _NO_PLEDGE
        is_witness = freshness.note_vote(self._membership, plan.previous)
        lacking = every_batch(plan) & ~stored
        if not freshness.make_durable():
            return _NO_PLEDGE
        if self._role == Role.GUEST:
            return _NO_PLEDGE._replace(guests=not lacking)
        return _NO_PLEDGE._replace(backed=1, witnesses=is_witness, short=lacking)

    # The verdict

    def hear_verdict(self, sender: int, verdict: Decision) -> None:
        if verdict.ending > Outcome.SEALED:
            return
        if self.verdict:
            self._downwards.heard_by(sender)
        handed_passed = passed_for(self.joining.token, verdict)
        if sender == self.tree.parent and handed_passed is not None:
            if self.verdict or not self.tree.living_children():
                self._parts.radio.send(Ack(Phase.VERDICT, 0, ()))
            if not self.verdict:
                self._conclude(verdict, handed_passed)
        elif not self.verdict and verdict.ending != Outcome.ORPHANED:
            self.stale = True
            if self.is_idle and self.seating and not self.seating.is_next_root(verdict):
                self._conclude(verdict)
            elif self.tree.parent is not None:
                self.tree.prod(self.tree.parent, STALLED_S)

    def _conclude(self, verdict: Decision, handed_passed: bool = False) -> None:
        if self.seating:
            verdict = self.seating.with_sound_successor(
                verdict, self._parts.neighbours, self._parts.radio.is_weary
            )
        self.verdict = verdict = verdict._replace(children=())
        holding, gather = self._holding, self._gather
        if holding:
            holding.relay.close()
        self.stage, self._holding, self._gather = Phase.VERDICT, None, Gather(self._parts)
        self._upwards.stop()
        self.joining.stop()
        self.tree.stop_prodding()
        closing = Closing(verdict, handed_passed, self.tree, self.seating, gather)
        closing.tell_children(self._downwards)
        if holding and self.seating and self.seating.plan.can_seal and self.seating.is_seated:
            self.missed_something |= closing.missed_any(holding.stored) or self._may_have_missed_a_round(
                verdict
            )
        try:
            closing.record(self._parts, self.name, holding.stored if holding else 0)
        finally:
            self._ended(self)
