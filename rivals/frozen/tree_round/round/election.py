"""Which round a mote is in, and who is the root of the next.

Each decision names the next root and its time. If that fails, there is an election by random back-off, in
which very few motes speak before they hear a beacon. Of rounds that meet while their trees still grow, the
earlier name wins. Motes share no clock, so every wait is relative, and a replay is known by its name.

On a radio that sleeps, retries and elections keep to agreed times (retry_times.py).

Rounds may overlap or be missed, since each seals on its own votes or not at all. Only two rules here bear on
safety (docs/design.md). A mote never joins a round of an older roster than its own, or of another of the
same version, and never returns to a round that it holds codewords of, or has left since its boot.
"""

from collections.abc import Callable, Iterable
from functools import partial
from math import ceil, inf, log
from random import Random

from frostline.formats.frames import (
    OVERLOADED,
    STARVED_AT_A_NECK,
    Decision,
    Outcome,
    RoundName,
    RoundQuery,
    RoundReply,
    TreeBeacon,
)
from frostline.formats.hint import RoundHint
from frostline.formats.reading import TICK_S, tick_of
from frostline.formats.survey import MoteConfig
from frostline.mote.events import DeferReason, RoundDeferred, RoundStarted, StartReason, Telemetry
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.roster import RosterStore
from frostline.mote.round.query import RoundQueries
from frostline.mote.round.rate_limit import RoundRateLimit
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.round.round import ROUND_LIMIT_S, Round
from frostline.mote.round.states import RoundState
from frostline.mote.source import Source
from frostline.mote.state import State
from frostline.mote.time.timers import Action, Timers

_FIRST_ROUND_S = 25 * 60  # after a boot, once links are measured
_OPENING_ROOT = 0  # of a survey's first round, where the link layer makes an appointment for it
_JOINABLE_S = 25 * 60  # after a round was first heard of; a later beacon of it is a replay
_BUSY_S = 45 * 60  # at the usual timeout scale; a round older than this is given up for any other
_GRACE_S = 8 * 60  # for the named root's beacon to arrive
_BACKOFF_S = 8 * 60
_RETRY_S = 2 * 60
_PARENT_LOST_S = 35 * 60  # beyond the likely end of a round: a root that has lost a branch comes back by then
_UNHEARD_S = 20 * 60
_MERGE_S = 20, 120  # drawn at random, so that of several who have met that group, one starts first
_SETTLING_S = 5 * 60  # beyond that end, before even an overdue reading starts another
_REPLY_AGE_S = 30  # at most, from rounding and from waiting to be sent
_LISTENING = 0.5  # of the way from one retry time to the next, by when an election's beacon has mostly come
_RETRY_NOTICE = 0.9  # of that way, when the link layer is told of the next
_NEAR = 1.5  # intervals of those; a round that must wake the mesh would hardly end before one so near
_FADES_A_ROUND = 2  # that the rest of the tree may have to wait out meanwhile
_OVERDUE_S = 60 * 60  # no reading waits this long for a round unless one has passed it by
_WORTH_A_ROUND = 0.02  # of an hour's readings
_FEW = 0.01  # of the motes, whose readings promise 7 allows to be late
_NONCE_BITS = 32
_NEWCOMERS_MAX = 16
_CALLED_NEWCOMERS_MAX = 5  # where each must be called by itself
_REMEMBERED_MAX = 40  # rounds, besides those on flash
_LEFT_S = _JOINABLE_S + 1  # a round that is left counts as first heard of so long before


class RootElection:
    """Enters and starts rounds. It calls `on_missed` after one from which the mote may lack codewords."""

    def __init__(
        self,
        config: MoteConfig,
        rng: Random,
        timers: Timers,
        radio: Transceiver,
        store: State,
        roster: RosterStore,
        source: Source,
        telemetry: Telemetry,
        retry_times: RetryTimes,
        new_round: Callable[[TreeBeacon, Decision | None, Iterable[int]], Round],
        on_missed: Action,
    ) -> None:
        self.round: Round | None = None  # kept after its end, to answer stragglers
        self.queries = RoundQueries(radio, timers, rng)
        self._config = config
        self._rng = rng
        self._timers = timers
        self._radio = radio
        self._store = store
        self._clock = store.clock
        self._roster = roster
        self._source = source
        self._telemetry = telemetry
        self._retry_times = retry_times
        self._new_round = new_round
        self._on_missed = on_missed
        self._rate_limit = RoundRateLimit(store.clock, config.stripes)
        self._last: Decision | None = None
        self._is_fading = False  # as the last assignment said, or any decision since
        self._is_among_few = False  # by the last round that it saw to the end
        self._gave_up_last = False  # it left the round before this one with no decision
        self._expected: set[int] | None = None  # the last tree joined everyone, so its links can again
        self._newcomers: set[int] = set()
        self._declined: tuple[int, TreeBeacon] | None = None
        self._heard_s: dict[RoundName, float] = {}  # when each was first heard of, or left (`_LEFT_S`)
        self._due_s: float | None = None  # in monotonic time, if anyone has said
        self._is_recalled = False  # what it knows of the next round is only from its hint
        self._is_forced = False  # by overdue readings, so that only a round under way puts this one off
        self._quiet_until_s = 0.0  # overdue readings start no round before this
        self._election_s = -inf  # the last retry time at which it listens
        radio.layer.on_other_group = self._on_other_group

    @property
    def running(self) -> Round | None:
        return self.round if self.round and not self.round.has_ended else None

    @property
    def _is_busy(self) -> bool:
        """Whether this mote is in a round that it has no reason to think is over."""
        running = self.running
        if not running or running.is_stale or not running.has_prospects:
            return False
        # Where links fade, idle motes are the helpers of the detours that the votes and the decision take.
        if running.is_idle and not (running.tree.is_fading and self._radio.overhears):
            return False
        # Were rounds slower than the limit, each would be given up for the next, and none would ever end.
        scale = max(running.limit_scale, 1.0) if self._gave_up_last else running.limit_scale
        return running.participant.elapsed_s < _BUSY_S * scale

    def await_first_round(self) -> None:
        opening_s = self._radio.layer.opening_round_s()
        self._back_off(opening_s + _GRACE_S if opening_s else _FIRST_ROUND_S)
        if opening_s and self._config.mote == _OPENING_ROOT:
            self._timers.after(opening_s, self._take_turn)

    # Across a reboot (mote/round/hints.py)

    @property
    def last_decision(self) -> Decision | None:
        return self._last

    @property
    def peers(self) -> set[int]:
        """In the last tree that got as far as an assignment."""
        if self.round and self.round.ranges:
            return self.round.tree.neighbouring_peers()
        return self._expected or set()

    def hint(self) -> RoundHint:
        gap_s = self._clock.gap_s
        due_s = self._retry_times.appointed_s
        return RoundHint(
            due_s=ceil(due_s + gap_s) if due_s else 0,
            quiet_until_s=round(self._quiet_until_s + gap_s),
            bucket_full_s=round(self._rate_limit.full_s + gap_s),
            is_next_root=int(self._timers.is_set(self._take_turn)),
            air_bytes=int(self._radio.layer.air_bytes),
        )

    def recall(self, hint: RoundHint, last: Decision, peers: set[int]) -> None:
        """The mote has booted, and awaits the round that its hint names. A neighbour may know better."""
        self._last = last
        self._is_fading = last.is_fading > 0
        self._expected = peers
        # Or a storm of reboots would lift every brake on starting rounds.
        self._rate_limit.recall(hint.bucket_full_s - self._clock.gap_s)
        self._quiet_until_s = min(
            hint.quiet_until_s - self._clock.gap_s, self._clock.monotonic_s + ROUND_LIMIT_S
        )
        if not hint.due_s:
            self.await_first_round()
            return
        due_in_s = min(hint.due_s - self._clock.hardware_s, ROUND_LIMIT_S)
        is_late = due_in_s < 0
        if is_late:  # if all were down, all reckon alike; if not, a reply will come first
            self._gave_up_last = True
            self._retry_times.note_appointment(due_in_s)
            due_in_s = self._retry_times.round_up(self.queries.asking_s) + _REPLY_AGE_S
        due_in_s = self._await_round(due_in_s, last, bool(hint.is_next_root))
        self._due_s = None if is_late else self._clock.monotonic_s + due_in_s
        self._is_recalled = True

    def on_clock_gap(self) -> None:
        """Whatever this mote was waiting for may be long past."""
        self._due_s = self._retry_times.appointed_s = None
        self._election_s = -inf
        self._timers.cancel(self._take_turn)
        if running := self.running:
            running.tree.doubt_parent()
        else:
            self.await_first_round()

    def expect(self, mote: int) -> None:
        """Make sure that this neighbour hears of the next round."""
        if len(self._newcomers) < (_CALLED_NEWCOMERS_MAX if self._radio.is_addressed else _NEWCOMERS_MAX):
            self._newcomers.add(mote)

    def _on_other_group(self, neighbour: int) -> None:
        """Two groups drift apart again within minutes, so one that cannot seal starts a round for both."""
        self.expect(neighbour)
        if not self._radio.neighbours.is_grey(neighbour):
            self._timers.within(self._rng.uniform(*_MERGE_S), self._merge)

    def _merge(self) -> None:
        if self.running or not self._last or self._last.outcome != Outcome.STORED_UNSEALED:
            return
        if self._due_s is None and self._clock.monotonic_s < self._election_s:
            return  # it has lost a round since, and whoever else did will listen at the next retry time
        if wait_s := self._rate_limit.wait_s():
            self._timers.after(wait_s + _MERGE_S[0], self._merge)
        else:
            self._take_turn()

    # Entering a round

    def on_beacon(self, sender: int, beacon: TreeBeacon) -> None:
        name = RoundName(beacon.start_tick, beacon.nonce)
        current = self.round
        if current and name == current.name:
            current.receive(sender, beacon)
        elif not self._is_joinable(name, beacon):
            return
        elif self._is_stray(sender, beacon):
            self.expect(sender)
        elif current and not self._prefers(name, sender) and beacon.follows != current.name.tag:
            self._declined = sender, beacon
            self.expect(sender)
            current.tree.doubt_parent()
        else:
            self._enter(beacon).receive(sender, beacon)

    def _is_joinable(self, name: RoundName, beacon: TreeBeacon) -> bool:
        is_ruled_out = self._roster.rules_out(beacon.roster_version, beacon.roster_mark)
        if not name.is_valid() or is_ruled_out or name in self._store.rounds:
            return False
        if name not in self._heard_s:
            self._remember(name, self._clock.monotonic_s)
        return self._clock.monotonic_s - self._heard_s[name] < _JOINABLE_S

    def _remember(self, name: RoundName, heard_s: float) -> None:
        self._heard_s.pop(name, None)
        self._heard_s[name] = heard_s
        if len(self._heard_s) > _REMEMBERED_MAX:
            forgotten_s = self._heard_s.pop(next(iter(self._heard_s))) + _LEFT_S
            self._store.remembers_since_s = max(self._store.remembers_since_s, forgotten_s)

    def _is_stray(self, sender: int, beacon: TreeBeacon) -> bool:
        """An island's round must not draw a mote from rounds that seal on time. It is invited to the next."""
        is_sealing = self._last is not None and self._last.outcome == Outcome.SEALED
        is_early = self._due_s is not None and self._clock.monotonic_s < self._due_s - _RETRY_S
        if is_sealing and is_early and beacon.is_optional:
            return True
        return is_sealing and (is_early or self._is_busy) and self._radio.neighbours.is_grey(sender)

    def _prefers(self, name: RoundName, sender: int) -> bool:
        running = self.running
        if not running or not self._is_busy or sender == running.tree.parent:
            return True
        if running.ranges is None:
            return name < running.name
        # Where rounds are slow, two groups that each retry soon would always find the other busy.
        assignment = running.ranges.assignment
        members = self._roster.electorate(running.participant.stripe).members
        is_vain = not assignment.can_seal and 2 * assignment.indexed < members
        is_slow = self._radio.is_addressed or running.tree.is_fading
        return is_vain and is_slow and self._radio.neighbours.is_sound(sender)

    def on_key_change(self) -> None:
        """What it has heard of a round under the old key may be forged, so that must not lead to a seal."""
        if self.running:
            self._radio.layer.leave_round(None, (), has_sealed=False)
            self._source.note_orphaned()
            self._due_s = None
            self._back_off(_RETRY_S)
        self._abandon()
        self.round = None
        self._declined = None
        self._radio.round_name = b""

    def _abandon(self) -> None:
        if before := self.round:
            before.abandon()
            self._gave_up_last = before.state is RoundState.LEFT
            self._remember(before.name, self._clock.monotonic_s - _LEFT_S)
            if before.ranges:
                self._expected = before.tree.neighbouring_peers()
                self._is_fading = before.ranges.assignment.is_fading > 0

    def _enter(self, beacon: TreeBeacon) -> Round:
        last = self.round
        if last and last.state is RoundState.DECIDED and (last.tree.is_fading or not self._radio.overhears):
            # A branch that a fade or a reboot has cut off would go on waiting, and miss this round too.
            beacon = beacon._replace(follows=last.name.tag)
        self._abandon()
        if self._is_fading:  # which a root that has been cut off does not know
            beacon = beacon._replace(is_fading=1)
        if beacon.is_fading and self._last and not self._last.is_fading and self._radio.overhears:
            # It has missed the abort that named a least age, and a calm period's readings would not all fit.
            self._source.age_min_s = self._last.due_ticks * TICK_S / 2
        for action in self._ask_first, self._start_unnamed, self._take_turn, self._merge, self._await_retry:
            self._timers.cancel(action)
        self._is_forced = self._is_recalled = False
        self._election_s = -inf
        self._declined = None
        self._radio.layer.enter_round()
        neighbours = self._radio.neighbours
        neighbours.refresh()
        at_first = [] if self._radio.is_addressed else neighbours.usable()
        expected = at_first if self._expected is None else sorted(self._expected | self._newcomers)
        self._newcomers = set()
        self.round = entered = self._new_round(beacon, self._last, expected)
        self._radio.round_name = entered.name.pack()
        entered.start(self._on_end)
        return entered

    def _reconsider(self) -> None:
        if self._declined:
            self.on_beacon(*self._declined)

    # After a round

    def _on_end(self, ended: Round, decision: Decision) -> None:
        self._due_s = None
        self._is_fading |= decision.is_fading > 0
        if ended.report:
            self._rate_limit.draw()
        # A relay has frames for about one period's batches, so a retry takes only what the failed round had.
        has_batches = ended.ranges is not None and ended.ranges.assignment.batches > 0
        has_failed = not decision.follows_votes or (has_batches and not decision.passed)
        self._source.age_min_s = self._retry_times.every_s if has_failed else 0.0
        if decision.outcome == Outcome.PARENT_LOST:
            self._after_leaving(ended)
        elif decision.outcome == Outcome.ABORTED:
            self._after_abort(ended, decision)
        else:
            self._after_votes(ended, decision)
        if ended.participant.missed_something:
            self._on_missed()

    def _was_alone(self, ended: Round) -> bool:
        """Then it should ask before it calls every neighbour again. Children that it lost may be back."""
        return self._radio.is_addressed and not ended.tree.heard_s and not ended.tree.children

    def _after_leaving(self, ended: Round) -> None:
        now_s = self._clock.monotonic_s
        left_s = max(ended.ends_s - now_s, 0)
        settling_s = _SETTLING_S + _FADES_A_ROUND * ended.tree.fade_s
        settled_s = now_s + left_s + settling_s * ended.timers.timeout_scale
        self._quiet_until_s = max(self._quiet_until_s, settled_s)
        self._source.note_orphaned()
        lost_s = _PARENT_LOST_S / self._config.stripes
        if self._retry_times.every_s:
            self._await_root(ended, max(lost_s - ended.participant.elapsed_s, _GRACE_S))
        else:
            self._due_s = now_s + left_s + lost_s  # or a root that has rebooted would always be first again
            self._back_off(left_s + lost_s)
        self._timers.after(0, self._reconsider)
        members = self._roster.electorate(ended.participant.stripe).members
        if ended.report and 2 * ended.report.members > members:
            # It is the root that was lost, and that may not come back. Few motes have such a subtree.
            wait_s = self._rng.uniform(_RETRY_S / 2, 2 * _RETRY_S)
            wait_s = self._retry_times.round_up(self._rate_limit.wait_s() + wait_s)
            self._timers.after(wait_s, self._take_turn)

    def _await_root(self, ended: Round, delay_s: float) -> None:
        """It may not know of one loss, so overdue readings wait only for its first chance to retry."""
        self._await_retries(0, delay_s)
        is_first_loss = not self._gave_up_last and self._last is not None and self._last.sealed > 0
        first_s = self._clock.monotonic_s + self._retry_times.round_up(0)
        self._keep_quiet_for(first_s if is_first_loss else self._election_s)
        if ended.tree.is_orphan:  # so that some neighbour insists on calling this branch next time
            self.queries.ask()

    def _keep_quiet_for(self, retry_s: float) -> None:
        """Overdue readings wait for as long as the mote listens for a round that begins then."""
        until_s = retry_s + _LISTENING * self._retry_times.every_s
        self._quiet_until_s = max(self._quiet_until_s, until_s)

    def _after_abort(self, ended: Round, decision: Decision) -> None:
        self._last = decision
        self._seek_other_ways()
        wait_s = min(max(decision.due_ticks * TICK_S, self._rate_limit.wait_s()), ROUND_LIMIT_S)
        wait_s = self._radio.layer.expect_round(wait_s)
        self._retry_times.note_appointment(wait_s)
        self._await_retries(wait_s, wait_s + _GRACE_S)
        if ended.tree.parent is None and not self._was_alone(ended):
            self._timers.after(wait_s, self._take_turn)

    def _after_votes(self, ended: Round, decision: Decision) -> None:
        self._last = decision
        indexed = ended.ranges.assignment.indexed * self._config.stripes if ended.ranges else 0
        self._is_among_few = indexed <= _FEW * self._config.deployed
        left_ticks = decision.due_ticks - decision.took_ticks
        due_in_s = min(max(left_ticks * TICK_S, 60, self._rate_limit.wait_s()), ROUND_LIMIT_S)
        self._quiet_until_s = 0.0
        is_next_root = bool(ended.ranges and ended.ranges.is_next_root(decision))
        due_in_s = self._await_round(due_in_s, decision, is_next_root and not self._was_alone(ended))
        self._due_s = self._clock.monotonic_s + due_in_s
        # Where links fade, an early round would cut the decision off on its slow way to the sources.
        must_wait = decision.starved >= STARVED_AT_A_NECK or decision.is_fading
        if must_wait or self._radio.layer.is_slow_to_wake:
            self._quiet_until_s = max(self._quiet_until_s, self._due_s)
        if decision.absent or (decision.starved and not decision.is_fading):
            self._seek_other_ways()
        if decision.outcome == Outcome.STORED_UNSEALED:
            self._source.note_stall()
        elif decision.starved == OVERLOADED:
            self._source.note_overload(ended.participant.joined_s)

    def _seek_other_ways(self) -> None:
        """A neck or a split may only seem one, if a link was unlucky in the few frames that measured it."""
        for mote in self._radio.neighbours.doubtful_bridges():
            self._radio.layer.measure(mote)

    def _await_round(self, due_in_s: float, last: Decision, is_root: bool) -> float:
        """Return the wait on which all agree."""
        due_in_s = self._radio.layer.expect_round(due_in_s, last.took_ticks * TICK_S)
        # A beacon that must wake each hop takes nearly as long to cross the basin as a round does.
        crossing_s = last.took_ticks * TICK_S if not self._radio.overhears else 0
        self._retry_times.note_appointment(due_in_s)
        self._await_retries(due_in_s, due_in_s + _GRACE_S + min(crossing_s, ROUND_LIMIT_S))
        if is_root:
            self._timers.after(due_in_s, self._take_turn)
        return due_in_s

    def _await_retries(self, due_in_s: float, delay_s: float) -> None:
        """Listen at each retry time after the appointment, and hold an election after about `delay_s`.

        `due_in_s` is 0 if the mote knows of no appointment that is yet to come.
        """
        if every_s := self._retry_times.every_s:
            self._election_s = self._clock.monotonic_s + self._retry_times.round_up(delay_s)
            self._timers.after(due_in_s and due_in_s + _RETRY_NOTICE * every_s, self._await_retry)
            if 0 < due_in_s < _NEAR * every_s:
                self._keep_quiet_for(self._election_s)
        self._back_off(delay_s)

    def _await_retry(self) -> None:
        every_s = self._retry_times.every_s
        in_s = self._retry_times.round_up(0)
        if every_s and self._clock.monotonic_s + in_s < self._election_s + every_s / 2:
            self._radio.layer.expect_round(in_s + _REPLY_AGE_S, _LISTENING * every_s)
            self._timers.after(in_s + _RETRY_NOTICE * every_s, self._await_retry)

    # Starting a round

    def mind_deadlines(self) -> None:
        """A round can seal and yet leave a branch out, whose readings would be late if they just waited.

        So their sources start a round themselves. A few readings are not worth one, and a branch's are: each
        has one chance, such that about a fiftieth of an hour's readings bring a round. With stripes a round
        is never far off, and a reading this old is waiting for frames, which another round would only use up.
        The same holds at a neck.
        """
        if self._is_busy or self._config.stripes > 1 or self._clock.monotonic_s < self._quiet_until_s:
            return
        overdue = self._source.newly_overdue(_OVERDUE_S)
        can_seal = self._last is None or self._last.outcome != Outcome.STORED_UNSEALED
        chance = overdue / (_WORTH_A_ROUND * self._config.readings_per_hour)
        if can_seal and overdue and self._rng.random() < chance:
            # A mote that has only just booted cannot know that a round passed it by.
            self._is_forced = self.round is not None
            self._ask_first()

    def _back_off(self, delay_s: float) -> None:
        """However many motes contend, the first is soon and the crowd late."""
        early = -log(1 - self._rng.random()) / log(self._config.deployed + 1)
        self._timers.cancel(self._start_unnamed)
        if self._retry_times.every_s:
            delay_s = self._retry_times.round_up(max(delay_s, self._election_s - self._clock.monotonic_s))
        self._timers.after(delay_s + _BACKOFF_S * max(1 - early, 0), self._ask_first)

    def _ask_first(self) -> None:
        if self._store.is_failing or self._store.is_disowned:
            self._back_off(_GRACE_S)
            return
        if wait_s := self._rate_limit.wait_s():
            self._telemetry.report(RoundDeferred(DeferReason.RATE_LIMIT, int(wait_s)))
            self._back_off(wait_s)
            return
        self.queries.ask()
        self._timers.after(self.queries.asking_s, self._start_unnamed)

    def due_in_s(self) -> int:
        """For a neighbour that is about to start a round: how long to wait, or 0 if unknown."""
        if self._is_busy:
            return _RETRY_S
        due_in_s = self._due_s - self._clock.monotonic_s if self._due_s else 0.0
        return int(max(due_in_s, self._rate_limit.wait_s()))

    def on_query(self, sender: int, query: RoundQuery) -> None:
        self.expect(sender)
        self.queries.answer(sender, query, partial(self._due_in_s_for, sender))

    def _due_in_s_for(self, asker: int) -> int:
        """A lost parent is put off until this mote's election, or a root that reboots would lead again."""
        is_lost = self.round and self.round.state is RoundState.LEFT and self.round.tree.parent == asker
        return self.due_in_s() or (_RETRY_S if is_lost and self._clock.monotonic_s < self._election_s else 0)

    def on_reply(self, sender: int, reply: RoundReply) -> None:
        if not self.queries.take_reply(reply) or not reply.due_in_s or self._is_busy:
            return
        if self._is_recalled and abs(reply.due_in_s - self.due_in_s()) > _REPLY_AGE_S:
            self._due_s = None
            self._timers.cancel(self._take_turn)
        self._is_recalled = False
        if _RETRY_S < reply.due_in_s <= ROUND_LIMIT_S:
            self._election_s = -inf
            self._retry_times.note_appointment(self._radio.layer.expect_round(reply.due_in_s + _REPLY_AGE_S))
            if self._radio.is_addressed:  # a neighbour that missed the same round may ask only this mote
                self._due_s = self._clock.monotonic_s + reply.due_in_s
        if self._is_forced and reply.due_in_s > max(_RETRY_S, _NEAR * self._retry_times.every_s):
            return
        if self._timers.is_set(self._start_unnamed):
            self._telemetry.report(RoundDeferred(DeferReason.ROUND_IS_COMING, reply.due_in_s))
        if self._is_forced:
            self._timers.cancel(self._start_unnamed)
            self._timers.after(reply.due_in_s, self._ask_first)
        else:
            self._back_off(min(reply.due_in_s, ROUND_LIMIT_S) + _GRACE_S)

    def _take_turn(self) -> None:
        """No neighbour's word can put off the root that a decision named."""
        self._start_round(StartReason.ITS_TURN)

    def _start_unnamed(self) -> None:
        if self.queries.is_unheard:  # at worst, a beacon would get through and hang the mesh on a poor link
            self._radio.layer.note_unheard()
            self._back_off(_UNHEARD_S)
            return
        self._start_round(StartReason.READINGS_OVERDUE if self._is_forced else StartReason.ELECTED)

    def _is_optional(self, reason: StartReason) -> bool:
        if self._last and self._last.outcome == Outcome.STORED_UNSEALED:
            return self._is_among_few
        return reason is StartReason.ELECTED

    def _start_round(self, reason: StartReason) -> None:
        """No tree leads round its own root, whose flash says how much fits and which round came before."""
        is_spent = self._is_fading and self._radio.budget.is_nearly_spent
        if is_spent or self._store.is_disowned or not self._store.works():
            self._back_off(_GRACE_S)
            return
        stripes = self._config.stripes
        stripe = (self.round.participant.stripe + 1) % stripes if self.round else self._config.stripe
        draw = self._rng.getrandbits(_NONCE_BITS) % ((1 << _NONCE_BITS) // stripes)
        beacon = TreeBeacon(
            start_tick=tick_of(self._clock.wall_s),
            nonce=draw * stripes + stripe,  # so that the name tells the stripe whose turn it is
            roster_version=self._roster.version,
            timeout_eighths=self._radio.rtt.timeout_eighths,
            roster_mark=self._roster.mark,
        )
        if self._radio.is_addressed:  # where a round that nobody expects costs every mote twice the usual
            beacon = beacon._replace(is_optional=int(self._is_optional(reason)))
        started = self._enter(beacon)
        self._telemetry.report(RoundStarted(beacon.nonce, reason))
        started.lead()
