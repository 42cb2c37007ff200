"""A mote's links in one round's tree, and noticing when one of them has gone.

Waits in a round last as long as the far side of the basin takes, so silence alone means nothing. A mote
probes a peer that it has awaited for a while, and gives it up only when many probes go unanswered.

Where links are *fading*, which is to say that they die and come back, it goes on probing for minutes.

A mote whose parent falls silent is an *orphan*, and waits to be adopted (graft.py).
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from frostline.formats.frames import HELPERS_MAX, Ack, Phase, Probe, SubtreeReport, Vote
from frostline.mote.events import DropReason, LeaveReason, LinkDropped, Telemetry
from frostline.mote.link.retransmit import RetryPolicy
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.round.detour import DetourHelper, Router
from frostline.mote.time.timers import STEP_S, Timers

CHILDREN_MAX = 48
CALLED_CHILDREN_MAX = 16  # where each must be called by itself, and the link layer needs the RAM
_QUIET_S = 48 * STEP_S
_CALLED_QUIET_S = 4 * _QUIET_S  # where calls slow every phase, and each probe takes several frames
_ORPHAN_S = 80 * STEP_S  # for the grandparent to notice the silence too, and to call
_ORPHAN_CALLS = 2  # of the widest, for which it waits besides where helpers sleep
_NAMES_PER_FRAME = 20
_FADE_S = 6 * 60  # promise 7 counts a link as absent once it has been dead for five minutes
_CALLED_FADE_S = 150  # where each call takes frames; by then searches have mostly found what detour there is
_SEARCHES_S = 45  # more at least for a good link that may have faded, where helpers sleep and are slow
_VITAL_SLACKS = 16  # a round cannot seal without so large a branch, so it waits for it on any radio
_WIDE_SLACKS = 4  # a smaller branch is searched for only nearby
_WATCHES_A_FADE = 3  # of a relay that is known to be in the tree


def child_key(mote: int, join_nonce: int) -> int:
    """What an assignment calls a child.

    A mote that draws a sibling's nonce may take the sibling's answer for its own, unknown to the parent. It
    must not take the sibling's index too, or it would seal readings that nobody collected.
    """
    return join_nonce + mote


@dataclass(slots=True)
class Child:
    """What a parent has had from one child."""

    join_nonce: int
    report: SubtreeReport | None = None
    has_answered: bool = False  # a probe, and so shown that it has taken this parent
    report_tries: int = 0  # heard while fragments were missing
    vote: Vote | None = None
    drop_reason: DropReason | None = None
    is_grafted: bool = False
    carrier: int | None = None  # if grafted: the first child whose forwarded readings include all of its own
    fragments: dict[int, bytes] = field(default_factory=dict)
    id_fragments: dict[int, bytes] = field(default_factory=dict)
    id_tries: int = 0  # reports heard while those were missing
    is_named: bool = False  # the ids of its subtree have come

    @property
    def has_spoken(self) -> bool:
        """If so, readings may be held in its name, so no graft may let another boot of it take its place."""
        return self.report is not None or self.report_tries > 0


class Tree:
    """A mote's parent and children, which are its *peers*, with the radio and the timers of their round."""

    def __init__(
        self, radio: Transceiver, timers: Timers, telemetry: Telemetry, slack: int, is_fading: bool
    ) -> None:
        """`slack` is how many motes the round can afford to lose."""
        self.radio = radio
        self.timers = timers
        self.parent: int | None = None
        self.join_nonce = 0  # by which the parent knows this mote
        self.children: dict[int, Child] = {}
        self.heard_s: dict[int, float] = {}  # by peer; one that is dropped is struck out
        self.is_fading = is_fading
        self.has_assignment = False
        self.twin = 0  # one more than the id of a child that has asked to join under two nonces
        self.has_changed_parent = False  # so that it may be in two reports
        self.router = Router(radio, timers)
        self.helper = DetourHelper(radio, timers)
        self._telemetry = telemetry
        self.slack = slack
        self._probes: dict[int, tuple[int, float]] = {}  # by peer: tries so far, and when the next is due
        self._doubts_parent = False
        self._seems_over = False  # the round, unless the parent answers
        self._acks: dict[Phase, list[int]] = {}
        self._join_attempt = 0

    def start(
        self,
        awaited: Callable[[], list[int]],
        on_child_lost: Callable[[int], None],
        leave: Callable[[LeaveReason], None],
    ) -> None:
        """`leave` is called when this mote has no way to the root."""
        self._awaited = awaited
        self.router.helpers_max = self.helpers_max
        self.router.is_fading = lambda: self.is_fading
        self._on_child_lost = on_child_lost
        self.leave = leave
        self.timers.after(_QUIET_S, self._watch)

    def is_living_child(self, mote: int) -> bool:
        return mote in self.children and mote in self.heard_s

    def living_children(self) -> list[tuple[int, Child]]:
        return [(mote, child) for mote, child in self.children.items() if mote in self.heard_s]

    def unreported(self) -> list[int]:
        return [mote for mote, child in self.living_children() if not child.report]

    def yet_to_vote(self) -> list[int]:
        return [mote for mote, child in self.living_children() if child.report and not child.vote]

    def attach(self, parent: int) -> None:
        self.parent = parent
        self.heard_s[parent] = self.timers.now_s

    def change_parent(self, parent: int, join_nonce: int) -> None:
        if self.parent is not None:
            self.heard_s.pop(self.parent, None)
            self.answered(self.parent)
        self.timers.cancel(self._leave_as_orphan)
        self.children.pop(parent, None)  # it may once have asked to join, and taken another parent
        self.join_nonce = join_nonce
        self.has_changed_parent = True
        self.attach(parent)

    @property
    def is_orphan(self) -> bool:
        return self.parent is not None and self.parent not in self.heard_s

    @property
    def is_parent_silent(self) -> bool:
        """Whether it has been given up, or has left more probes unanswered than bad luck explains."""
        if self.parent is None or self.parent not in self._probes:
            return self.is_orphan
        return self._probes[self.parent][0] > self.radio.neighbours.tries_before_search(self.parent)

    def neighbouring_peers(self) -> set[int]:
        return self.heard_s.keys() - self.router.distant

    def adopt(self, mote: int, join_nonce: int) -> bool:
        """Return False if that would confuse two children, or two boots of one."""
        if mote in self.children:
            return self.children[mote].join_nonce == join_nonce
        key = child_key(mote, join_nonce)
        is_taken = any(
            child.join_nonce == join_nonce or child_key(other, child.join_nonce) == key
            for other, child in self.children.items()
        )
        most = CALLED_CHILDREN_MAX if self.radio.is_addressed else CHILDREN_MAX
        if is_taken or mote == self.parent or len(self.children) >= most:
            return False
        self.children[mote] = Child(join_nonce)
        self.radio.layer.note_child(mote)
        self.heard_s[mote] = self.timers.now_s
        return True

    def drop(self, peer: int, reason: DropReason) -> None:
        if self.heard_s.pop(peer, None) is None:
            return
        self._telemetry.report(LinkDropped(peer, peer == self.parent, reason))
        may_wait = reason is DropReason.SILENT and not self._seems_over
        self.answered(peer)
        if peer != self.parent:
            self.children[peer].drop_reason = reason
            self.children[peer].id_fragments.clear()
            self._on_child_lost(peer)
        elif may_wait:
            calls_s = _ORPHAN_CALLS * self.router.search_s(HELPERS_MAX) / self.timers.timeout_scale
            self.timers.after(_ORPHAN_S + self.fade_s + calls_s, self._leave_as_orphan)
        else:
            self._leave_as_orphan()

    def take_back(self, peer: int) -> None:
        """It was given up as silent, and has spoken before anything came of that."""
        self.heard_s[peer] = self.timers.now_s
        self.is_fading = True
        if peer == self.parent:
            self.timers.cancel(self._leave_as_orphan)
        else:
            self.children[peer].drop_reason = None
        self.probe(peer, 0)

    def _leave_as_orphan(self) -> None:
        self.leave(LeaveReason.PARENT_LOST)

    # Acknowledgements, several to a frame

    def ack(self, phase: Phase, child: int, delay_s: float, attempt: int = 0) -> None:
        children = self._acks.setdefault(phase, [])
        if child not in children:
            children.append(child)
            if phase == Phase.JOIN:
                self._join_attempt = attempt
        self.timers.within(delay_s, self._send_acks)

    def forget_acks(self, phase: Phase) -> None:
        """The children will overhear a message that says as much, unless some are out of reach."""
        if not self.router.routes and self.radio.overhears:
            self._acks.pop(phase, None)

    def _send_acks(self) -> None:
        for phase, children in self._acks.items():
            for at in range(0, len(children), _NAMES_PER_FRAME):
                self.router.send_all(partial(self._ack_for, phase), children[at : at + _NAMES_PER_FRAME])
        self._acks.clear()

    def _ack_for(self, phase: Phase, children: list[int]) -> Ack:
        attempt = self._join_attempt if phase == Phase.JOIN else 0
        return Ack(phase, attempt, tuple(self.children[mote].join_nonce for mote in children))

    # Liveness

    def note_alive(self, mote: int, helpers: tuple[int, ...]) -> None:
        """A message has come from that mote, over these helpers or directly."""
        if mote in self.heard_s:
            self.heard_s[mote] = self.timers.now_s
        elif not helpers:
            return
        if self.router.note_heard(mote, helpers):
            self.is_fading = True
            self.radio.neighbours.note_fade()

    @property
    def fade_s(self) -> float:
        """How much longer than usual a silence may last, in the round's time."""
        fade_s = _CALLED_FADE_S if self.radio.is_addressed else _FADE_S
        return fade_s / self.timers.timeout_scale if self.is_fading else 0.0

    def link_policy(self, mote: int) -> RetryPolicy:
        """How long to keep trying a link that is not thought to fade."""
        scale = self.timers.timeout_scale
        neighbour = self.router.stand_in(mote)
        policy = self.radio.paced(self.radio.neighbours.retry_policy(neighbour), neighbour, scale)
        return policy.no_faster_than(self.router.round_trip_s(mote) / scale)

    def retry_policy(self, peer: int) -> RetryPolicy:
        policy = self.link_policy(peer)
        is_worth_it = self._is_worth_a_fade(peer)
        if self.is_fading and is_worth_it:
            report = self.children[peer].report if peer in self.children else None
            is_vital = report is not None and report.motes > _VITAL_SLACKS * self.slack
            return policy.outlasting(_FADE_S / self.timers.timeout_scale if is_vital else self.fade_s)
        # Until the assignment, links may be fading unknown to this mote. After it, a graft must not be late.
        may_have_faded = self.is_fading or (is_worth_it and not self.has_assignment)
        if may_have_faded and not self.radio.overhears and self.radio.neighbours.is_good(peer):
            return policy.outlasting(_SEARCHES_S / self.timers.timeout_scale)
        return policy

    def _is_worth_a_fade(self, peer: int) -> bool:
        """A fade is waited out, unless it only cuts off a few motes that hold up nobody and nothing."""
        if peer not in self.children:
            return True
        if report := self.children[peer].report:
            has_stake = report.readings > 0 and self.radio.overhears  # only the decision can seal those
            return report.batches > 0 or report.motes > self.slack or has_stake
        return self.may_have_branch(peer)

    def helpers_max(self, peer: int) -> int:
        """Where links fade and helpers must be called, wide searches for a few motes would spend the mesh."""
        below = [child.report for mote, child in self.children.items() if peer in (mote, self.parent)]
        if not self.is_fading or self.radio.overhears or (peer != self.parent and not any(below)):
            return HELPERS_MAX
        motes = sum(report.motes for report in below if report)
        if motes > _WIDE_SLACKS * self.slack or any(report.batches for report in below if report):
            return HELPERS_MAX
        return 3 if 2 * motes > self.slack else 2

    def may_have_branch(self, child: int) -> bool:
        """Before its report. Beyond a poor link, most are leaves or never heard that they were accepted."""
        neighbour = self.router.stand_in(child)
        return self.children[child].has_answered or self.radio.neighbours.is_usable(neighbour)

    def probe(self, peer: int, delay_s: float) -> None:
        """Keep asking for this peer's `RankReport` until it has `answered` or is dropped."""
        if peer in self.heard_s and peer not in self._probes:
            self._probes[peer] = 0, self.timers.now_s + delay_s
            self.timers.within(delay_s, self._send_probes)

    def doubt_parent(self) -> None:
        """There is a sign that the round may be long over, so find out quickly."""
        self._seems_over = self.parent is not None
        if self.is_orphan:
            self.timers.after(0, self._leave_as_orphan)
        elif self.parent is not None and self.parent not in self._probes:
            self.probe(self.parent, 0)
            self._doubts_parent = not self.is_fading

    def answered(self, peer: int) -> None:
        self._probes.pop(peer, None)
        if peer == self.parent:
            self._doubts_parent = self._seems_over = False

    def stop_probing(self) -> None:
        self._probes.clear()
        self.timers.cancel(self._watch)

    def _probe_policy(self, peer: int) -> RetryPolicy:
        if self._doubts_parent and peer == self.parent:
            return self.link_policy(peer).short()
        return self.retry_policy(peer)

    def _send_probes(self) -> None:
        now_s = self.timers.now_s
        due = [peer for peer, (_, due_s) in self._probes.items() if due_s < now_s + STEP_S / 8]
        gone = [peer for peer in due if self._probes[peer][0] >= self._probe_policy(peer).tries]
        if asked := tuple(peer for peer in due if peer not in gone)[:_NAMES_PER_FRAME]:
            self.router.ask(_probe_for, asked)
        for peer in asked:
            tries = self._probes[peer][0]
            self._probes[peer] = tries + 1, now_s + self._probe_policy(peer).wait_s(tries)
        for peer in gone:
            self.drop(peer, DropReason.SILENT)
        if self._probes:
            self.timers.after(min(due_s for _, due_s in self._probes.values()) - now_s, self._send_probes)

    def _watch(self) -> None:
        quiet_s = _CALLED_QUIET_S if self.radio.is_addressed else _QUIET_S
        long_ago_s = self.timers.now_s - quiet_s * self.radio.neighbours.tries_factor
        for peer in self._awaited():
            # Where a fade stalls the round, frequent probes over detours would use up the backbone's frames.
            # But only a probe finds a child that never joined, or fetches a leaf's lost vote.
            child = self.children.get(peer)
            is_slow_relay = child is not None and child.has_answered and not self.radio.overhears
            is_relay = child is None or (child.report.motes > 1 if child.report else is_slow_relay)
            since_s = long_ago_s - self.fade_s / _WATCHES_A_FADE if is_relay else long_ago_s
            if self.heard_s.get(peer, since_s) < since_s:
                self.probe(peer, 0)
        self.timers.after(_QUIET_S / 3, self._watch)


def _probe_for(peers: list[int]) -> Probe:
    return Probe(tuple(peers))
