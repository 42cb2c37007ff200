"""One mote's part in one round. Messages run down and up a tree in turn:

    TreeBeacon      down  the tree grows                               parent_selection.py, tree_builder.py
    SubtreeReport   up    who is here; readings are closed as batches  reporting.py, collect.py
    Assignment      down  each mote gets an index, each batch a number root.py, ranges.py
    Coded           out   each mote stores a codeword of each batch    commit.py, ../disseminate/
    Vote            up    motes with codewords on flash are counted    commit.py, aggregate.py
    Decision        down  sources seal their readings                  root.py, commit.py

graft.py mends the tree if a relay is lost.

This module makes the transitions that states.py lists, and hands each message to the current phase.
participant.py has all that a round writes to the mote's flash.
"""

from collections.abc import Callable
from math import inf
from typing import Any

from frostline.formats import frames
from frostline.formats.frames import Ack, Assignment, Decision, Outcome, Phase, Reject, SubtreeReport
from frostline.formats.reading import TICK_S
from frostline.formats.records import to_signed, to_unsigned
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.disseminator import Disseminator, Peers
from frostline.mote.events import DropReason, LeaveReason, RoundJoined, RoundLeft, Telemetry
from frostline.mote.round.commit import STALLED_S, Disseminating, Ended, passed_for
from frostline.mote.round.detour import Call
from frostline.mote.round.graft import Adoptee, Adopter, Assigned, graft_nonce
from frostline.mote.round.parent_selection import SeekingParent
from frostline.mote.round.participant import Evidence, Participant
from frostline.mote.round.phase import RoundPhase
from frostline.mote.round.ranges import IndexRanges, has_data, own_assignment
from frostline.mote.round.reporting import Collecting, Reported
from frostline.mote.round.root import Root, SealRule
from frostline.mote.round.states import TRANSITIONS, RoundState, RoundTrigger
from frostline.mote.round.transport import Broadcast, Convergecast
from frostline.mote.round.tree import Tree
from frostline.mote.round.tree_builder import TreeBuilder
from frostline.mote.state_machine import StateMachine
from frostline.mote.time.timers import STEP_S

ROUND_LIMIT_S = HOUR_S  # with no progress
_LINGERED_FADES = 2  # in which a decision has mostly gone round the dead links near a mote
_FORGOTTEN_S = 6 * 60  # of silence from the parent, which is longer than any phase usually lasts
_OF_STRANGERS = frames.TreeBeacon, frames.Join, Reject  # as a peer that has rebooted may send


class Round:
    """The state machine of a round. It does nothing until `start` is called."""

    def __init__(
        self,
        participant: Participant,
        tree: Tree,
        builder: TreeBuilder,
        seeking: SeekingParent,
        collecting: Collecting,
        seal_rule: SealRule,
        new_root: Callable[[SubtreeReport, float], Root],
        new_disseminator: Callable[[Assignment, Peers], Disseminator],
        telemetry: Telemetry,
    ) -> None:
        self.name = participant.name
        self.participant = participant
        self.tree = tree
        self.timers = tree.timers
        self.report: SubtreeReport | None = None  # once it is sent
        self.ranges: IndexRanges | None = None  # once the assignment has come
        self.is_stale = False  # the rest of the mesh has probably finished
        self.ends_s = participant.joined_s  # when it will probably be over, in monotonic time
        self._machine = StateMachine(TRANSITIONS)
        self._phase: RoundPhase = seeking
        self._seeking = seeking  # which also times the answers that come after its phase
        self._collecting = collecting
        self._builder = builder
        self._convergecast = Convergecast(tree)
        self._broadcast = Broadcast(tree)
        self._adopter = Adopter(tree, telemetry, self._go_on)
        self._adoptee = Adoptee(tree, seeking.nonce_for)
        self._root: Root | None = None
        self._is_live = False  # it has answered a join of this boot, which no replay can
        self._seal_rule = seal_rule
        self._new_root = new_root
        self._new_disseminator = new_disseminator
        self._telemetry = telemetry
        self._progress_s = participant.joined_s

    def start(self, on_end: Callable[["Round", Decision], None]) -> None:
        self._on_end = on_end
        self.tree.helper.on_call = self._on_call
        self.tree.start(self._awaited, self._on_child_lost, self._leave)
        self.timers.after(ROUND_LIMIT_S, self._leave_if_stuck)
        if self.tree.radio.is_addressed:
            self._ask_if_forgotten()

    @property
    def state(self) -> RoundState:
        return self._machine.state

    @property
    def has_ended(self) -> bool:
        return isinstance(self._phase, Ended)

    @property
    def is_idle(self) -> bool:
        """Whether this mote has nothing left to give to the round or to get from it."""
        return self.state is RoundState.VOTED and self.report is not None and not has_data(self.report)

    @property
    def has_prospects(self) -> bool:
        """Whether this mote has a place in the tree, or somebody to ask for one."""
        return self.state is not RoundState.SEEKING_PARENT or self._seeking.has_candidates

    @property
    def limit_scale(self) -> float:
        """The scale of limits on how long it lasts. Fades and sleep are slow at any round trip."""
        is_slow = self.tree.is_fading or self.tree.radio.is_addressed
        return max(self.timers.timeout_scale, 1.0) if is_slow else self.timers.timeout_scale

    # The transitions, in their order

    def _enter(self, trigger: RoundTrigger, phase: RoundPhase) -> None:
        self._machine.fire(trigger)
        self._phase = phase

    def lead(self) -> None:
        """Be the root."""
        self._enter(RoundTrigger.STARTED_AS_ROOT, self._collecting)
        self._builder.start_as_root(self._report_if_ready)

    def _join(self, parent: int) -> None:
        self._enter(RoundTrigger.ACCEPTED_BY_PARENT, self._collecting)
        self._telemetry.report(RoundJoined(self.name.nonce, parent))
        self.tree.attach(parent)
        self._builder.start(self._seeking.unserved_s(parent), self._report_if_ready)

    def _report_if_ready(self) -> None:
        """Report once no more children can join and all have reported."""
        if self.state is not RoundState.COLLECTING or self._builder.is_open or self.tree.unreported():
            return
        if self._adopter.is_calling:
            return
        self.report = report = self._collecting.aggregate()
        self.tree.radio.layer.note_subtree(report.motes, self.tree.parent)
        self.tree.helper.is_large_relay = 4 * report.motes > self.participant.config.quorum
        self.tree.is_fading |= report.is_fading
        reported = Reported(self.tree, self._convergecast, self._collecting, report)
        self._enter(RoundTrigger.CHILDREN_REPORTED, reported)
        if self.tree.parent is not None:
            reported.send()
            return
        if report.twin == self.tree.radio.mote + 1:
            self.participant.note_twin(Evidence.SURE)
        named = report if self.participant.is_recent else report._replace(twin=0)
        self._root = root = self._new_root(named, self._builder.age_s)
        if assignment := root.assignment():
            self._disseminate(assignment, report)
        else:
            self._decide(root.abort())

    def _disseminate(self, assignment: Assignment, report: SubtreeReport) -> None:
        collector = self._collecting.collector
        self._phase.stop()
        self.participant.take_assignment(assignment)
        self.tree.is_fading |= assignment.is_fading > 0
        self.tree.has_assignment = True
        self.ranges = ranges = IndexRanges(assignment, self.tree, collector, self.participant)
        disseminator = self._new_disseminator(assignment, ranges.peers())
        phase = Disseminating(self.participant, self.tree, self._broadcast, ranges, disseminator, report)
        self._adopter.assigned = assigned = Assigned(report, ranges, disseminator)
        self._adoptee.take_assignment(assigned)
        self._enter(RoundTrigger.ASSIGNMENT, phase)
        self._note_progress()
        self.ends_s = phase.start(collector, self._builder.age_s, self._vote_if_ready)

    def _vote_if_ready(self) -> None:
        phase = self._phase
        if self.state is not RoundState.DISSEMINATING:
            return
        assert isinstance(phase, Disseminating)
        if self._adopter.is_calling or not phase.is_ready_to_vote(self._seal_rule):
            return
        self._enter(RoundTrigger.VOTE_READY, phase)
        self._note_progress()
        count = phase.cast_vote()
        if self._root:
            took_s = self.participant.elapsed_s
            self._decide(self._root.decision(phase.assignment, count, took_s), forwarded_passed=True)
        elif phase.vote:
            self._convergecast.send_vote(phase.vote, is_leaf=phase.report.motes == 1)

    def _decide(self, decision: Decision, forwarded_passed: bool = False) -> None:
        """`forwarded_passed` says whether all the readings that went to the parent passed."""
        if decision.outcome == Outcome.PARENT_LOST:
            self._telemetry.report(RoundLeft(self.name.nonce, self.state.name, LeaveReason.ANCESTOR_LEFT))
            self._end(RoundTrigger.GAVE_UP, decision, forwarded_passed)
        else:
            self._end(RoundTrigger.DECISION, decision, forwarded_passed)

    def _leave(self, reason: LeaveReason) -> None:
        if not self.has_ended:
            self._telemetry.report(RoundLeft(self.name.nonce, self.state.name, reason))
            is_fading = self.report is not None and self.report.is_fading  # no root will tell this branch
            decision = Decision(Outcome.PARENT_LOST, is_fading=is_fading)
            self._end(RoundTrigger.GAVE_UP, decision, forwarded_passed=False)

    def _end(self, trigger: RoundTrigger, decision: Decision, forwarded_passed: bool) -> None:
        if self.ranges:
            decision = self.ranges.with_sound_next_root(decision)
        decision = self._leave_link(decision)
        self._phase.stop()
        self._convergecast.stop()
        self._builder.stop()
        self._adoptee.stop()
        self.tree.stop_probing()
        # A child that has gone back to sleep looks lost too, and a call would have to wake its neighbours.
        if not decision.sealed or not self.ranges or not self.tree.radio.overhears:
            self._adopter.stop()
        passed_here = self.ranges.own_passed(decision) if self.ranges else 0
        passed = self._collecting.collector.passed(passed_here, forwarded_passed)
        self._collecting.release()
        ended = Ended(self.tree, decision, passed.children)
        self._enter(trigger, ended)
        ended.tell_children(self._broadcast, self.ranges)
        self.participant.take_decision(decision, passed.own)
        self._on_end(self, ended.decision)

    def _leave_link(self, decision: Decision) -> Decision:
        """Tell the link layer. A root fits the next round to the times that suit that layer."""
        layer = self.tree.radio.layer
        children = [mote for mote, _ in self.tree.living_children() if mote not in self.tree.router.distant]
        if decision.outcome == Outcome.PARENT_LOST:
            layer.leave_round(None, children, has_sealed=False)
            return decision
        source = self.tree.radio.mote if self.tree.parent is None else self.tree.parent
        if source in self.tree.router.routes:
            layer.note_distant_step(source, to_signed(decision.time_step))
        elif self.tree.parent is not None:
            layer.note_parents_step(source, to_signed(decision.time_step))
        layer.note_absent(decision.absent)
        layer.leave_round(source, children, decision.outcome == Outcome.SEALED)
        layer.linger(self.tree.fade_s * self.timers.timeout_scale * _LINGERED_FADES)
        decision = decision._replace(time_step=to_unsigned(layer.last_step()))
        if self.tree.parent is not None:
            return decision
        wait_s = layer.period_s((decision.due_ticks - decision.took_ticks) * TICK_S)
        return decision._replace(due_ticks=decision.took_ticks + round(wait_s / TICK_S))

    def abandon(self) -> None:
        """The mote goes over to another round, and says no more in this one."""
        self.timers.clear()
        if not self.has_ended:
            self._telemetry.report(RoundLeft(self.name.nonce, self.state.name, LeaveReason.OTHER_ROUND))
            self._enter(RoundTrigger.GAVE_UP, RoundPhase())

    # Silence

    def _awaited(self) -> list[int]:
        return self._phase.awaited()

    def _on_child_lost(self, child: int) -> None:
        lacks_indices = not self.has_ended and self._broadcast.awaits(child)
        self._broadcast.confirm(child)
        if lacks_indices or not self._can_graft or not self._adopter.call_orphans_of(child):
            self._phase.on_child_lost(child)
        self._go_on()

    @property
    def _can_graft(self) -> bool:
        return self.state is not RoundState.REPORTED

    def _go_on(self) -> None:
        self._report_if_ready()
        self._vote_if_ready()

    def _ask_if_forgotten(self) -> None:
        """With no overhearing, a mote that missed the decision would stay awake, and miss the next round."""
        if self.has_ended:
            return
        quiet_s = _FORGOTTEN_S / self.timers.timeout_scale + self.tree.fade_s
        parent = self.tree.parent
        if parent is not None and self.tree.heard_s.get(parent, inf) < self.timers.now_s - quiet_s:
            self.tree.probe(parent, 0)
        self.timers.after(quiet_s / 2, self._ask_if_forgotten)

    def _note_progress(self) -> None:
        self._progress_s = self.participant.clock.monotonic_s

    def _leave_if_stuck(self) -> None:
        """A limit on the whole round would let one mote with a fast clock end it for all below."""
        since_s = self.participant.joined_s if self.is_idle else self._progress_s
        left_s = since_s + ROUND_LIMIT_S * self.limit_scale - self.participant.clock.monotonic_s
        if left_s > STEP_S * self.timers.timeout_scale and not self.has_ended:
            self.timers.after(left_s / self.timers.timeout_scale, self._leave_if_stuck)
        else:
            self._leave(LeaveReason.TIMED_OUT)

    # Messages

    def wants_codeword(self, sender: int, number: int, is_repeated: bool) -> bool:
        """Whether a codeword of that batch could tell this mote anything."""
        is_on_trail = self.tree.helper.awaits(sender, number, is_repeated)
        return is_on_trail or self._phase.lacks(number) or sender in self.tree.heard_s

    def receive(self, sender: int, message: frames.Message, helpers: tuple[int, ...] = ()) -> None:
        is_back = sender not in self.tree.heard_s and self._take_back(sender, message)
        self.tree.note_alive(sender, helpers)
        if is_back and isinstance(self._phase, Reported):
            self._phase.send()
        self.tree.radio.layer.note_in_round(sender)
        if self.report is None:
            self._builder.note_in_round(sender)
        HANDLERS[type(message)](self, sender, message)
        self.tree.radio.neighbours.are_fading = self.tree.is_fading

    def _take_back(self, peer: int, message: frames.Message) -> bool:
        """Searches are slow where helpers sleep, and may end too late. Return whether it is the parent."""
        if self.has_ended or self.tree.radio.overhears or type(message) in _OF_STRANGERS:
            return False
        if peer != self.tree.parent:
            self._adopter.take_back(peer)
            return False
        self.tree.take_back(peer)
        return True

    def _on_beacon(self, sender: int, beacon: frames.TreeBeacon) -> None:
        self.tree.is_fading |= beacon.is_fading > 0
        self._phase.on_beacon(sender)

    def _on_join(self, sender: int, join: frames.Join) -> None:
        self._builder.on_join(sender, join, self.participant.is_recent)

    def _on_ack(self, sender: int, ack: Ack) -> None:
        if not ack.join_nonces:
            if ack.phase >= (Phase.DECISION if self.has_ended else Phase.ASSIGNMENT):
                self._broadcast.confirm(sender)
            return
        if ack.phase == Phase.JOIN:
            self._seeking.time_answer(ack.join_nonces[-1], ack.attempt)
            self._is_live |= self._seeking.has_drawn(ack.join_nonces)
        if self.tree.join_nonce in ack.join_nonces:
            if self._seeking.take_acceptance(sender):
                self._join(sender)
            self._convergecast.confirm(sender, ack.phase)

    def _on_reject(self, sender: int, reject: Reject) -> None:
        if reject.to == self.tree.radio.mote:
            if self.state is RoundState.SEEKING_PARENT and self._seeking.has_drawn(reject.join_nonces):
                self.participant.note_twin(Evidence.LIVE)
            self._seeking.on_reject(sender, reject.prr_in)
            if not reject.prr_in:
                self.tree.drop(sender, DropReason.REJECTED)

    def _on_detour(self, sender: int, detour: frames.Detour) -> None:
        tree = self.tree
        if arrival := tree.helper.on_detour(sender, detour):
            self.receive(arrival.origin, arrival.message, arrival.helpers)
        elif detour.ring and detour.target in tree.children and self._is_watching:
            tree.probe(detour.target, 0)  # its own children may have lost it

    @property
    def _is_watching(self) -> bool:
        """Whether to find out early that a child is lost. Where links fade, a search says little."""
        return self._can_graft and not self.has_ended and not self.tree.is_fading

    def _on_call(self, call: Call) -> None:
        if self.has_ended:
            return
        if call.lost != self.tree.radio.mote:
            self._adoptee.on_call(call)
        elif call.caller == self.tree.parent:
            self.receive(call.caller, frames.Probe((call.lost,)), call.helpers)

    def _on_vacancy(self, sender: int, vacancy: frames.Vacancy) -> None:
        """Outside a search it names nobody."""

    def _on_graft(self, sender: int, graft: frames.Graft) -> None:
        if not self._adopter.adopt(sender, graft):
            return
        if self.has_ended:
            self._broadcast.add(sender)
        else:
            self.tree.router.send(frames.Probe((sender,)), sender)
            self.tree.probe(sender, self.tree.link_policy(sender).first_wait_s)

    def _take_adoption(self, sender: int) -> None:
        if self.has_ended or not self._adoptee.take_acceptance(sender):
            return
        self._convergecast.stop()
        if self.report and isinstance(self._phase, Reported):
            self.report = self.report._replace(join_nonce=self.tree.join_nonce)
            self._phase.send_to_new_parent(self.report)

    def _on_probe(self, sender: int, probe: frames.Probe) -> None:
        if self.tree.radio.mote in probe.motes:
            self._take_adoption(sender)
            answer = self._phase.answer_to_probe(sender) if sender in self.tree.heard_s else Reject(sender)
            self.tree.router.send(answer, sender)

    def _on_fragment(self, sender: int, fragment: frames.Fragment) -> None:
        self._phase.on_fragment(sender, fragment)

    def _on_fragment_request(self, sender: int, request: frames.FragmentRequest) -> None:
        self._phase.on_fragment_request(sender, request)

    def _on_report(self, sender: int, report: SubtreeReport) -> None:
        self._convergecast.confirm(sender, Phase.REPORT)  # a parent reports only when it has ours
        self.tree.is_fading |= report.is_fading
        if self.tree.is_living_child(sender) and self._phase.on_report(sender, report):
            self._note_progress()
            self._report_if_ready()

    def _on_assignment(self, sender: int, assignment: Assignment) -> None:
        if self.tree.has_changed_parent:  # so any mote of this subtree may be in two reports
            assignment = assignment._replace(twin=0)
        if assignment.twin == self.tree.radio.mote + 1:
            self.participant.note_twin(self._evidence_in(assignment, sender))
        report = self.report
        if sender != self.tree.parent:
            if not self.has_ended:
                self._broadcast.confirm(sender)
        elif report and (own := own_assignment(assignment, report, self.participant.config)):
            is_first = self.state is RoundState.REPORTED
            if is_first:
                self._disseminate(own, report)
            # Passing the assignment on shows that it came. A leaf with no batch of its own holds nobody up.
            is_overheard = is_first and self.tree.router.is_overheard_by(sender)
            must_ack = not is_overheard if report.motes > 1 else report.batches > 0
            if must_ack:
                self.tree.router.send(Ack(Phase.ASSIGNMENT), sender)

    def _evidence_in(self, assignment: Assignment, sender: int) -> Evidence:
        """A parent's refusal of one twin may have put both out of the round, so that they only overhear."""
        if not self.report:
            return Evidence.LIVE if self._is_live else Evidence.HEARSAY
        if sender == self.tree.parent and own_assignment(assignment, self.report, self.participant.config):
            return Evidence.SURE if self.participant.was_up_for(assignment.previous) else Evidence.LIVE
        return Evidence.HEARSAY

    def _on_coded(self, sender: int, coded: frames.Coded) -> None:
        self.tree.helper.on_coded(sender, coded)
        self._phase.on_coded(sender, coded)

    def _on_rank_report(self, sender: int, report: frames.RankReport) -> None:
        self.tree.answered(sender)
        self._phase.on_rank_report(sender, report)

    def _on_vote(self, sender: int, vote: frames.Vote) -> None:
        self._convergecast.confirm(sender, Phase.VOTE)
        if sender in self.tree.heard_s and self._phase.on_vote(sender, vote):
            self._vote_if_ready()

    def _on_decision(self, sender: int, decision: Decision) -> None:
        if decision.outcome > Outcome.SEALED:
            return
        if self.has_ended:
            self._broadcast.confirm(sender)
        if passed_for(graft_nonce(self.tree.radio.mote), decision) is not None:
            self._take_adoption(sender)
        forwarded_passed = passed_for(self.tree.join_nonce, decision)
        if sender == self.tree.parent and forwarded_passed is not None:
            if (
                self.has_ended
                or not self.tree.living_children()
                or not self.tree.router.is_overheard_by(sender)
            ):
                self.tree.router.send(Ack(Phase.DECISION), sender)
            if not self.has_ended:
                self._decide(decision, forwarded_passed)
        elif not self.has_ended and decision.outcome != Outcome.PARENT_LOST:
            self._overhear_decision(decision)

    def _overhear_decision(self, decision: Decision) -> None:
        """One that is addressed to others seals nothing here, but shows that the round is over."""
        self.is_stale = True
        if self.is_idle and self.ranges and not self.ranges.is_next_root(decision):
            self._decide(decision)
        elif self.tree.parent is not None:
            self.tree.probe(self.tree.parent, STALLED_S)


HANDLERS: dict[type, Callable[[Round, int, Any], None]] = {
    frames.TreeBeacon: Round._on_beacon,
    frames.Join: Round._on_join,
    frames.Ack: Round._on_ack,
    frames.Reject: Round._on_reject,
    frames.Detour: Round._on_detour,
    frames.Vacancy: Round._on_vacancy,
    frames.Graft: Round._on_graft,
    frames.Probe: Round._on_probe,
    frames.Fragment: Round._on_fragment,
    frames.FragmentRequest: Round._on_fragment_request,
    frames.SubtreeReport: Round._on_report,
    frames.Assignment: Round._on_assignment,
    frames.Coded: Round._on_coded,
    frames.RankReport: Round._on_rank_report,
    frames.Vote: Round._on_vote,
    frames.Decision: Round._on_decision,
}
