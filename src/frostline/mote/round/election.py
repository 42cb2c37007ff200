"""Which round a mote is in, and who opens the next.

Each verdict names the next root and its time. If that fails, all motes fall due and a contest of random
delays lets very few of them speak; of rounds that meet while still growing, the earlier name wins. Motes
share no clock, so every wait is relative, and a replayed invitation is known by its name. Rounds may overlap
or be missed, and each seals on its own count or not at all. One rule here bears on safety (freshness.py): a
mote never joins a round of an older roster than its own.
"""

from collections.abc import Callable
from math import inf, log

from frostline.formats.frames import STARVED_AT_A_NECK, Decision, Outcome, Phase, RoundName, TreeBeacon
from frostline.formats.reading import TICK_S, tick_of
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.parts import Parts
from frostline.mote.round.ration import RoundRation
from frostline.mote.round.round import ROUND_LIMIT_S, Round
from frostline.mote.time.timers import STEP_S, Action

_FIRST_ROUND_S = 25 * 60  # after a boot, once links are measured
_JOINABLE_S = 25 * 60  # after a round was first heard of; a later invitation to it is a replay
_BUSY_S = 45 * 60  # at the usual tempo; a round older than this is given up for any other
_GRACE_S = 8 * 60  # for the named root's invitation to arrive
_CONTEST_S = 8 * 60
_RETRY_S = 2 * 60
_ORPHAN_S = 35 * 60  # beyond the likely end of a round: a root that has lost a branch comes back by then
_SETTLING_S = 5 * 60  # beyond that end, before even an overdue reading calls another
_ASKING_S = 12 * STEP_S
_OVERDUE_S = 60 * 60  # no reading waits this long for a round unless one has passed it by
_WORTH_A_ROUND = 0.02  # of an hour's readings
_NONCE_BITS = 32
_MOST_EXPECTED = 16
_MOST_REMEMBERED = 40  # rounds, besides those on flash


class RootElection:
    def __init__(
        self, parts: Parts, spread: type[Disseminator], ask: Action, ended: Callable[[Round], None]
    ) -> None:
        self.round: Round | None = None  # kept after its end, to answer stragglers
        self._parts, self._spread, self._ask, self._tell_ended = parts, spread, ask, ended
        self._last: Decision | None = None
        self._expected: set[int] | None = None  # the last tree joined everyone, so its links can again
        self._newcomers: set[int] = set()
        self._declined: tuple[int, TreeBeacon] | None = None
        self._heard_s: dict[RoundName, float] = {}  # when each was first heard of; -inf once it is left
        self._due_s: float | None = None  # in lived time, if anyone has said
        self._insist = False
        self._quiet_until_s = 0.0  # overdue readings call no round before this
        self._ration = RoundRation(parts.clock, parts.config.stripes)

    def await_first_round(self) -> None:
        self._contest_after(_FIRST_ROUND_S)

    @property
    def running(self) -> Round | None:
        return self.round if self.round and self.round.stage < Phase.VERDICT else None

    @property
    def _is_busy(self) -> bool:
        """Whether this mote is in a round that it has no reason to think is over."""
        running = self.running
        if not running or running.stale or running.is_idle or not running.joining.has_prospects:
            return False
        return self._parts.clock.monotonic_s - running.joined_s < _BUSY_S * running.timers.timeout_scale

    def due_in_s(self) -> int:
        """For a neighbour that is about to call a round: how long to wait, or 0 if unknown."""
        if self._is_busy:
            return _RETRY_S
        due_in_s = self._due_s - self._parts.clock.monotonic_s if self._due_s else 0.0
        return int(max(due_in_s, self._ration.wait_s()))

    def hear_due(self, due_in_s: int) -> None:
        if not due_in_s or self._is_busy:
            return
        if not self._insist:
            self._contest_after(min(due_in_s, ROUND_LIMIT_S) + _GRACE_S)
        elif due_in_s <= _RETRY_S:
            self._parts.timers.cancel(self._call)
            self._parts.timers.after(due_in_s, self._ask_first)

    def expect(self, mote: int) -> None:
        if len(self._newcomers) < _MOST_EXPECTED:
            self._newcomers.add(mote)

    def slept(self) -> None:
        """The clock had a gap, so whatever this mote was waiting for may be long past."""
        self._due_s = None
        self._parts.timers.cancel(self._take_turn)
        if running := self.running:
            running.tree.doubt_parent()
        else:
            self.await_first_round()

    def hear_invite(self, sender: int, invite: TreeBeacon) -> None:
        name = RoundName(invite.start_tick, invite.nonce)
        if not self.round or name != self.round.name:
            if not self._is_joinable(name, invite):
                return
            if self._is_stray(sender):
                self.expect(sender)
                return
            if self.round and not self._prefers(name, sender):
                self._declined = sender, invite
                self.expect(sender)
                self.round.tree.doubt_parent()
                return
            self._enter(invite)
        assert self.round
        self.round.notice(sender)
        self.round.joining.hear_invite(sender)

    def _is_joinable(self, name: RoundName, invite: TreeBeacon) -> bool:
        parts = self._parts
        is_outdated = invite.roster_version < parts.freshness.roster.version
        if not name.is_valid() or is_outdated or name in parts.store.rounds:
            return False
        if name not in self._heard_s:
            self._remember(name, parts.clock.monotonic_s)
        return parts.clock.monotonic_s - self._heard_s[name] < _JOINABLE_S

    def _remember(self, name: RoundName, heard_s: float) -> None:
        self._heard_s.pop(name, None)
        self._heard_s[name] = heard_s
        if len(self._heard_s) > _MOST_REMEMBERED:
            del self._heard_s[next(iter(self._heard_s))]

    def _is_stray(self, sender: int) -> bool:
        """An island's round, heard over a grey link, must not draw a mote from rounds that seal on time."""
        is_sealing = self._last is not None and self._last.ending == Outcome.SEALED
        is_early = self._due_s is not None and self._parts.clock.monotonic_s < self._due_s - _RETRY_S
        return is_sealing and (is_early or self._is_busy) and self._parts.neighbours.is_grey(sender)

    def _prefers(self, name: RoundName, sender: int) -> bool:
        running = self.running
        if not running or not self._is_busy or sender == running.tree.parent:
            return True
        return running.stage <= Phase.CENSUS and name < running.name

    def _enter(self, invite: TreeBeacon) -> Round:
        parts = self._parts
        if self.round:
            self.round.timers.clear()
            self._remember_tree(self.round)
            self._remember(self.round.name, -inf)
        for action in self._ask_first, self._call, self._take_turn:
            parts.timers.cancel(action)
        self._insist, self._declined = False, None
        parts.neighbours.take_stock()
        expected = parts.neighbours.usable() if self._expected is None else self._expected | self._newcomers
        self._newcomers = set()
        self.round = Round(parts, self._spread, invite, self._last, expected, self._ended)
        parts.radio.round_name = self.round.name.pack()
        return self.round

    def _reconsider(self) -> None:
        if self._declined:
            self.hear_invite(*self._declined)

    def _remember_tree(self, ended: Round) -> None:
        if ended.seating:
            self._expected = set(ended.tree.heard_s)

    def _ended(self, ended: Round) -> None:
        parts, verdict = self._parts, ended.verdict
        assert verdict
        monotonic_s = parts.clock.monotonic_s
        self._due_s = None
        if ended.has_reported:
            self._ration.draw()
        if verdict.ending == Outcome.ORPHANED:
            left_s = max(ended.ends_s - monotonic_s, 0)
            self._quiet_until_s = max(
                self._quiet_until_s, monotonic_s + left_s + _SETTLING_S * ended.timers.timeout_scale
            )
            parts.source.note_orphaned()
            self._contest_after(left_s + _ORPHAN_S / parts.config.stripes)
            parts.timers.after(0, self._reconsider)
        elif verdict.ending == Outcome.CALLED_OFF:
            wait_s = min(max(verdict.due_ticks * TICK_S, self._ration.wait_s()), ROUND_LIMIT_S)
            self._contest_after(wait_s + _GRACE_S)
            if ended.tree.parent is None:
                parts.timers.after(wait_s, self._take_turn)
        else:
            left_ticks = verdict.due_ticks - verdict.took_ticks
            due_in_s = min(max(left_ticks * TICK_S, 60, self._ration.wait_s()), ROUND_LIMIT_S)
            self._due_s = monotonic_s + due_in_s
            self._quiet_until_s = self._due_s if verdict.starved >= STARVED_AT_A_NECK else 0.0
            self._contest_after(due_in_s + _GRACE_S)
            if ended.seating and ended.seating.is_next_root(verdict):
                parts.timers.after(due_in_s, self._take_turn)
        if verdict.ending != Outcome.ORPHANED:
            self._last = verdict
        if verdict.ending == Outcome.SPREAD:
            parts.source.note_stall()
        self._tell_ended(ended)

    def mind_deadlines(self) -> None:
        """A round can seal and yet leave a branch out, whose readings would be late if they just waited.

        So their sources call a round themselves. A few readings are not worth one, and a branch's are: each
        has one chance, such that about a fiftieth of an hour's readings bring a call. With stripes a round is
        never far off, and a reading this old is waiting for frames, which a call would only use up. So
        it is at a neck.
        """
        parts = self._parts
        if self._is_busy or parts.config.stripes > 1 or parts.clock.monotonic_s < self._quiet_until_s:
            return
        overdue = parts.source.newly_overdue(_OVERDUE_S)
        can_seal = self._last is None or self._last.ending != Outcome.SPREAD
        chance = overdue / (_WORTH_A_ROUND * parts.config.readings_per_hour)
        if can_seal and overdue and parts.rng.random() < chance:
            self._insist = True
            self._ask_first()

    def _contest_after(self, delay_s: float) -> None:
        """However many motes contend, the first is soon and the crowd late."""
        parts = self._parts
        early = -log(1 - parts.rng.random()) / log(parts.config.deployed + 1)
        parts.timers.cancel(self._call)
        parts.timers.after(delay_s + _CONTEST_S * max(1 - early, 0), self._ask_first)

    def _ask_first(self) -> None:
        """One mote that missed a verdict should not stir the whole mesh."""
        if wait_s := self._ration.wait_s():
            self._contest_after(wait_s)
            return
        self._ask()
        self._parts.timers.after(_ASKING_S, self._call)

    def _take_turn(self) -> None:
        """As the named root, whom no neighbour's word can put off."""
        self._call()

    def _call(self) -> None:
        parts = self._parts
        stripes = parts.config.stripes
        stripe = (self.round.stripe + 1) % stripes if self.round else parts.config.stripe  # they take turns
        draw = parts.rng.getrandbits(_NONCE_BITS) % ((1 << _NONCE_BITS) // stripes)
        nonce = draw * stripes + stripe  # so that the round's name tells its stripe
        start_tick = tick_of(parts.clock.wall_s)
        invite = TreeBeacon(start_tick, nonce, parts.freshness.roster.version, parts.tempo.eighths)
        self._enter(invite).joining.lead()
