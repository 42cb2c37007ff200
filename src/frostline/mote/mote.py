"""A mote: it boots from its flash, and hands each frame, deadline, reading and request to the right part.

source.py      its own readings, until they are sealed
round/         the commit that seals them, once an hour or so
disseminate/   how a batch reaches every mote as codewords
link/          frames, neighbours and the transmit budget
link_layers/   when the radio is on
storage/       the log on flash
repair/        what it may have lost or missed, and fetching that from neighbours
hints.py       what spares it a search for the mesh after a reboot
keys.py        changes of the mesh key
visit.py       answering the drone
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from random import Random
from typing import Any

from frostline.errors import Malformed
from frostline.formats import call, frames
from frostline.formats.frames import BATCH_BITS, CODED, REPEATED, Decision, TreeBeacon
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.events import ClockGap, Telemetry
from frostline.mote.hints import Hints
from frostline.mote.keys import MeshKeys
from frostline.mote.link.budget import TxBudget
from frostline.mote.link.discovery import Discovery
from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.orders import Order, Result
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.link_layers.table import LINK_LAYERS
from frostline.mote.ports import Flash
from frostline.mote.protocols import PROTOCOLS, RING
from frostline.mote.repair.anti_entropy import AntiEntropy
from frostline.mote.repair.freshness import Freshness
from frostline.mote.roster_gossip import RosterGossip
from frostline.mote.round.election import RootElection
from frostline.mote.round.factory import RoundFactory, RoundParts
from frostline.mote.round.round import Round
from frostline.mote.source import Source
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.store import SHORT_OUTAGE_S, Store
from frostline.mote.store.ports import Backlog, Standing, State
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.mote.time.timers import STEP_S, Timers
from frostline.mote.visit import MoteView, View, VisitServer

_MAINTENANCE_S = 20 * 60
_MAINTENANCES_PER_SCRUB = 5
_REPAIR_AFTER_S = 6 * 60  # so that links are measured first
_REPAIR_AFTER_ROUND_S = 25 * 60  # one repair then serves a run of failed rounds
_UNSTEADY_S = 10 * 60  # after a set-back, a call that comes late is taken for a jump forward
_LOAD_KEPT = 0.985  # from hour to hour, so that load is a matter of the last three days


class Node:
    """All of a mote that is the same on either store. With one, it implements `ports.SleepingMote`.

    While its flash is failing it is no member of a round and no root, and sends no readings. It relays only
    as long as its frames can be counted there.

    Once it has booted, no `OSError` leaves any of its calls. A subclass boots it in four steps: this
    constructor, `_connect`, `_join` and `_boot`.
    """

    def __init__(self, config: MoteConfig, shape: BatchShape, state: State, telemetry: Telemetry) -> None:
        self.config = config
        self.shape = shape
        self.telemetry = telemetry
        self.events = telemetry.events
        self.clock = state.clock
        self.wake_at_s = 0.0
        self._state = state
        self._timers = Timers(state.clock)
        self._budget = TxBudget(state, shape.backbone_frames(config.stripe_readings_per_hour), telemetry)
        self._budget.recall()
        self._maintenances = 0
        self._unsteady_until_s = 0.0  # in monotonic time

    def _connect(self, standing: Standing, strategy: type[Disseminator], rng: Random) -> RoundParts:
        config, state, timers, telemetry = self.config, self._state, self._timers, self.telemetry
        roster, neighbours = standing.roster, NeighbourTable(config.mote)
        is_new = state.is_first_boot
        context = LinkContext(config, rng, self._budget, neighbours, is_new, roster.lists, roster.size)
        self._layer = layer = LINK_LAYERS[config.link_layer](context)
        self.outbox = layer.outbox
        self.keys = MeshKeys(config, state, standing, layer, telemetry, self._on_key_change)
        self.radio = radio = Transceiver(context, layer, strategy.numbers_overheard)
        self._discovery = Discovery(radio, timers, rng, roster)
        self._roster_gossip = RosterGossip(radio, timers, self._discovery, standing, self.keys)
        return RoundParts(config, self.shape, strategy, rng, timers, radio, state, roster, telemetry)

    def _join(
        self,
        parts: RoundParts,
        source: Backlog,
        new_round: Callable[[TreeBeacon, Decision | None, Iterable[int]], Round],
    ) -> None:
        self.election = election = RootElection(
            self.config,
            parts.rng,
            self._timers,
            self.radio,
            self._state,
            parts.roster,
            source,
            self.telemetry,
            parts.retry_times,
            new_round,
            partial(self._start_repair, _REPAIR_AFTER_ROUND_S),
        )
        self._hints = Hints(self._state, self.radio, election)
        # Any other kind of message belongs to a round.
        self._handlers: dict[type, Callable[[int, Any], None]] = {
            frames.Hello: self._on_hello,
            frames.TreeBeacon: self._on_beacon,
            frames.RoundQuery: election.on_query,
            frames.RoundReply: election.on_reply,
            frames.RosterRequest: self._roster_gossip.on_request,
            frames.RosterPart: self._roster_gossip.on_part,
        }

    def _boot(self, view: View, server: VisitServer, rng: Random, clock_s: float) -> None:
        self._view = view
        self._visit_server = server
        self._layer.read_clock(clock_s)
        self._allow_for_set_back(may_be_repeated=True)
        has_resumed = self._hints.resume()
        self._layer.start(self._deliver)
        self._discovery.start()
        if not has_resumed:
            self.election.await_first_round()
        self._maintenances = rng.randrange(_MAINTENANCES_PER_SCRUB)
        if not self._state.is_first_boot:
            # Were all to repair at once after a blackout, they would hold up the round that is overdue.
            self._catch_up(rng.uniform(0.5, 1) * _REPAIR_AFTER_ROUND_S if has_resumed else _REPAIR_AFTER_S)
        self._timers.after(0, self._heartbeat)
        self._timers.after(rng.uniform(0.5, 1) * _MAINTENANCE_S, self._maintain)
        self._finish_call()

    # The host's calls

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        if not self._read_clock(clock_s):
            self._finish_call()
        self._follow_key(sender, frame)
        if self._take_frame(sender, frame):
            self._finish_call()

    def handle_radio(self, result: Result, clock_s: float) -> None:
        self._read_clock(clock_s, is_jump=result.is_late and self._layer.expects_jumps())
        if result.sender >= 0:
            self._follow_key(result.sender, result.frame)
        elif isinstance(result, Outcome) and result.heard:
            self._follow_key(result.heard[0].sender, result.heard[0].frame)
        self._layer.resume(result)
        self._finish_call()

    def take_order(self) -> Order | None:
        order = self._layer.order
        self._layer.order = None
        return order

    def _follow_key(self, sender: int, frame: bytes) -> None:
        """Only the drone can have told the first mote to use the next key."""
        next_key = self._layer.next_key
        if next_key and self._layer.is_under(next_key, sender, frame):
            self.keys.use_next()

    def _deliver(self, sender: int, frame: bytes) -> None:
        """A reply that is due at once can go while the sender still listens."""
        if self._take_frame(sender, frame):
            self._timers.fire()

    def _take_frame(self, sender: int, frame: bytes) -> bool:
        """Return whether it held a message."""
        current = self.election.round
        first = frame[0] if frame else 0
        is_repeated = first & REPEATED != 0
        if first & CODED and not (
            current and current.wants_codeword(sender, first & BATCH_BITS, is_repeated)
        ):
            self.radio.skip(sender, frame)  # most frames are codewords for others
        elif (message := self.radio.receive(sender, frame)) is not None:
            self._dispatch(sender, message)
            return True
        return False

    def handle_timer(self, clock_s: float) -> None:
        self._read_clock(clock_s)
        self.radio.rtt.note_lateness(self._timers.now_s - self._timers.next_s)
        self._timers.fire()
        self._finish_call()

    def handle_request(self, request: bytes, clock_s: float) -> Iterator[bytes]:
        self._read_clock(clock_s)
        try:
            if not call.is_call(request):
                yield from self._visit_server.serve(request)
            elif call.is_excused(request, self.config.mote):
                return
            elif self.radio.budget.take_answer():
                yield call.ANSWER
        except (Malformed, OSError):
            pass  # the drone takes a reply that has no last frame for none
        finally:
            self._finish_call()

    @property
    def is_flash_failing(self) -> bool:
        return self._state.is_failing

    def attach_to_health(self, attachment: bytes) -> None:
        """The host's own figures for the drone, such as the battery's. They are passed on, and never read."""
        self._view.attachment = attachment

    def attach_board(self, answer: Callable[[bytes], bytes]) -> None:
        """The host knows its radio, and so makes the reply to a `BoardRequest`."""
        self._visit_server.answer_for_board = answer

    def _read_clock(self, clock_s: float, is_jump: bool = False) -> bool:
        """Begin a call. Return False if the clock had a gap."""
        self._begin_call()
        self._layer.read_clock(clock_s)
        gap_s = self.clock.gap_s
        before_s = self.clock.monotonic_s
        if self.clock.advance(clock_s):
            if is_jump or (before_s < self._unsteady_until_s and clock_s > self.wake_at_s + STEP_S):
                self.clock.slipped_s += self.clock.monotonic_s - before_s  # or each would end a round's waits
            return True
        self.telemetry.report(ClockGap(round(self.clock.gap_s - gap_s)))
        self._allow_for_set_back(may_be_repeated=before_s < self._unsteady_until_s)
        self.election.on_clock_gap()
        self._catch_up(_REPAIR_AFTER_S)
        return False

    def _allow_for_set_back(self, may_be_repeated: bool) -> None:
        """Monotonic time counts a small step forward and no step back, so it may now be ahead.

        No step longer than a short outage passes for time, so one long set-back is just a jump.
        """
        seconds = self.clock.set_back_s
        if not seconds:
            return
        self.clock.set_back_s = 0.0
        self._unsteady_until_s = self.clock.monotonic_s + _UNSTEADY_S
        if may_be_repeated or seconds <= SHORT_OUTAGE_S:
            self.radio.budget.note_set_back(min(seconds, SHORT_OUTAGE_S))

    def _finish_call(self) -> None:
        """See to what the call left undone, and tell the host when to wake the mote."""
        self._layer.poll()
        if not self.radio.budget.reserve():
            self._layer.hold_back()
        self._end_call()
        self.wake_at_s = self._timers.monotonic_at(self._timers.next_s) + self.clock.gap_s

    # Messages

    def _dispatch(self, sender: int, message: frames.Message) -> None:
        try:
            if handler := self._handlers.get(type(message)):
                handler(sender, message)
            elif current := self.election.round:
                current.receive(sender, message)
        except OSError:
            pass  # a failing flash loses this frame, and no more; the store has reported it

    def _on_hello(self, sender: int, hello: frames.Hello) -> None:
        self._discovery.on_hello(sender, hello)
        self._roster_gossip.note_version(sender, hello.roster_version)
        if hello.flags & frames.HELLO_NEW:
            self.election.expect(sender)

    def _on_beacon(self, sender: int, beacon: frames.TreeBeacon) -> None:
        self._roster_gossip.note_version(sender, beacon.roster_version)
        self.election.on_beacon(sender, beacon)

    # Upkeep

    def _catch_up(self, repair_after_s: float) -> None:
        self.election.queries.ask()
        self._start_repair(repair_after_s)

    def _on_key_change(self, is_late: bool) -> None:
        self.election.on_key_change()
        if is_late:
            self._layer.rejoin()
            self._discovery.start()
            self._catch_up(_REPAIR_AFTER_S)
        else:
            self._discovery.say_hello(2)  # which changes its neighbours over

    def _heartbeat(self) -> None:
        self._timers.after(HEARTBEAT_S, self._heartbeat)
        if self.radio.neighbours.have_improved():  # until the neighbours know, they shun every link to it
            self._discovery.say_hello(2)
        if self._state.works():
            self.radio.budget.resume()
            self._tend_store()

    def _maintain(self) -> None:
        self._timers.after(_MAINTENANCE_S, self._maintain)
        self._maintenances += 1
        is_hourly = self._maintenances % (HOUR_S // _MAINTENANCE_S) == 0
        if is_hourly:
            neighbours = self.radio.neighbours
            neighbours.age()
            neighbours.refresh()
            self._layer.air_bytes *= _LOAD_KEPT
            self._discovery.tell_news()
        self._maintain_store(is_hourly)

    # What each store does in its own way

    def _begin_call(self) -> None:
        """The host has taken any notices that are no longer there."""

    def _end_call(self) -> None:
        """The call may have found damage, or needed room."""

    def _tend_store(self) -> None:
        """At each heartbeat, while the flash works."""

    def _maintain_store(self, is_hourly: bool) -> None:
        """Three times an hour."""

    def _start_repair(self, after_s: float) -> None:
        """The mote may lack something that its neighbours have."""


class Mote(Node):
    """One that stores a whole codeword of each batch. While its flash is failing, it asks for no copies."""

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str = RING
    ) -> None:
        strategy = PROTOCOLS[protocol]
        shape, telemetry = strategy.shape(config), Telemetry()
        self.store = store = Store(flash, clock_s, shape.retention(config), telemetry)
        store.is_first_boot &= not config.is_added  # whatever its flash says, it has missed what came before
        super().__init__(config, shape, store, telemetry)
        self.freshness = freshness = Freshness(config, store, telemetry)
        parts = self._connect(freshness, strategy, rng)
        radio = self.radio
        self.source = source = Source(config, store, rng, telemetry)
        self.notices = source.notices
        announce = partial(self._discovery.say_hello, 2, frames.HELLO_REPAIRED)
        self.repair = repair = AntiEntropy(
            config, shape, rng, self._timers, radio, radio.neighbours, store, telemetry, announce
        )
        self.rounds = RoundFactory(parts, store, freshness, source)
        self._join(parts, source, self.rounds.new_round)
        self._handlers |= {
            frames.SummaryRequest: repair.on_summary_request,
            frames.Summary: repair.on_summary,
            frames.CopyRequest: repair.on_copy_request,
            frames.Copy: repair.on_copy,
        }
        self._failures_made_good = 0
        take_part, election = self._roster_gossip.take_part, self.election
        view = MoteView(
            shape, store, freshness, self.keys, radio, source.stamps, take_part, election, telemetry
        )
        self._boot(view, VisitServer(config.own_key, view, rng), rng, clock_s)

    @property
    def state(self) -> Store:
        return self.store

    def submit_reading(
        self, payload: bytes, clock_s: float, ago_s: float = 0.0, will_retry: bool = False
    ) -> str:
        """It was offered `ago_s` before that."""
        self._read_clock(clock_s)
        try:
            return self.source.accept(payload, ago_s, will_retry)
        finally:
            self._finish_call()

    def doubt_clock(self) -> None:
        """The host may have set it wrong. Readings are marked until the drone has set it."""
        self.clock.is_in_doubt = True
        self.source.stamps.end_run()
        succeeds(self.store.save_setting)  # or else `_make_good` does

    def _begin_call(self) -> None:
        if not self.notices:
            self.store.has_untold = False

    def _end_call(self) -> None:
        if self.store.found_damage:
            self._timers.within(0, self._on_damage)

    def _on_hello(self, sender: int, hello: frames.Hello) -> None:
        super()._on_hello(sender, hello)
        if hello.flags & frames.HELLO_REPAIRED:
            self.repair.on_neighbour_gained(sender)

    def _start_repair(self, after_s: float) -> None:
        self.repair.start(after_s)

    def _on_damage(self) -> None:
        self.store.found_damage = False
        self.repair.start(_REPAIR_AFTER_S)
        self.store.save_setting()

    def _tend_store(self) -> None:
        self.source.withdraw()
        self.source.save_refusals()
        self._hints.save()
        if self.store.pending:
            self.election.mind_deadlines()
            self.source.seal()  # any that the flash would not take
        if self.store.failures > self._failures_made_good:
            self._make_good()

    def _make_good(self) -> None:
        """Write what a failure of the flash may have left in RAM alone."""
        self._failures_made_good = self.store.failures
        self.keys.save()
        self.store.save_visits()
        self.store.save_setting()

    def _maintain_store(self, is_hourly: bool) -> None:
        self.store.evict_overflow()
        if is_hourly and self.store.needs_word_of_outdated():
            self.repair.start(_REPAIR_AFTER_S)  # a neighbour's summary has that word
        if self._maintenances % _MAINTENANCES_PER_SCRUB == 0:
            self.store.scrub()
