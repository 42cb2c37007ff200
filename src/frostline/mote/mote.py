"""A mote: it boots from its flash, and hands each frame, deadline, reading and request to the right part.

source.py      its own readings, until they are sealed
rounds.py      the interface of a round, which seals them and gives every mote its share
pages/         the default round
link/          frames, neighbours and the transmit budget
link_layers/   when the radio is on
store/         the streams on flash
state.py       its clock, keys and other small values there
refill/        copies of its neighbours' shares, of pages that it lacks
roster.py      which motes a seal counts
keys.py        changes of the mesh key
resizing.py    changes of the rate and the window
twins.py       another device under its id
visit.py       answering the drone
gateway.py     a mote that also takes every page, for the office

The *host* is the program that runs the mote, and gives it a radio, a flash and a clock.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any

from frostline.coding.primitives import Random
from frostline.formats import call, frames
from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.visit import REQUESTS, Sizing
from frostline.mote.events import ClockGap, Resized, Telemetry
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
from frostline.mote.refill.asking import Refill
from frostline.mote.resizing import raised, sizing_in
from frostline.mote.retry import succeeds
from frostline.mote.roster import RosterStore
from frostline.mote.roster_gossip import RosterGossip
from frostline.mote.round_table import round_of
from frostline.mote.rounds import Round, RoundParts
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.source import Source
from frostline.mote.state import SHORT_OUTAGE_S, State
from frostline.mote.store.registers import SIZING
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.mote.time.timers import STEP_S, Timers
from frostline.mote.twins import Twins
from frostline.mote.view import MoteView
from frostline.mote.visit import VisitServer

_MAINTENANCE_S = 20 * 60
_MAINTENANCE_PHASES = 5
_REFILL_AFTER_S = 6 * 60  # so that links are measured first
_REFILL_AFTER_ROUND_S = 25 * 60  # one refill then serves a run of failed rounds
_UNSTEADY_S = 10 * 60  # after a set-back, a call that comes late is taken for a jump forward
_LOAD_KEPT = 0.985  # from hour to hour, so that load is a matter of the last three days


class Mote:
    """The whole mote, as its host sees it. It implements `ports.SleepingMote`.

    While its flash is failing it stores no shares, leads no round and sends no readings. It relays only as
    long as it can count its frames on that flash. Once it has booted, none of its calls raises `OSError`.
    """

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str = ""
    ) -> None:
        self._protocol = protocol
        self.shape = shape = shape_of(config)
        self.telemetry = telemetry = Telemetry()
        self.events = telemetry.events
        self.state = state = State(config, flash, room_of(config, protocol), clock_s, telemetry)
        provisioned = config  # which is all that a seal's arithmetic uses
        if sizing := sizing_in(state.store.registers.get(SIZING)):
            config = raised(config, shape, sizing)
            state.store.resize(room_of(config, protocol))
        # A real device's first image can be put back, so even that may have lost a longer window.
        state.store.ages.knows_window = state.is_first_boot and not state.owner
        self.config = config
        self.clock = state.clock
        self.wake_at_s = 0.0
        self._timers = timers = Timers(state.clock)
        self._unsteady_until_s = 0.0  # in monotonic time
        self._failures_made_good = 0 if state.is_first_boot else -1  # a boot may find a copy lost

        budget = TxBudget(state, shape.backbone_frames(config.stripe_readings_per_hour), telemetry)
        budget.recall()
        self.roster = roster = RosterStore(provisioned, state, telemetry)
        neighbours = NeighbourTable(config.mote)
        context = LinkContext(config, rng, budget, neighbours, state.is_first_boot, roster.lists, roster.size)
        self._layer = layer = LINK_LAYERS[config.link_layer](context)
        self.outbox = layer.outbox
        self.keys = keys = MeshKeys(config, state, roster, layer, telemetry, self._on_key_change)
        self.radio = radio = Transceiver(context, layer)
        self._discovery = Discovery(radio, timers, rng, roster)
        self._roster_gossip = gossip = RosterGossip(radio, timers, self._discovery, roster, keys)

        self.source = source = Source(config, state, rng, telemetry)
        self.notices = source.notices
        announce = partial(self._discovery.say_hello, 2, frames.HELLO_REPAIRED)
        self._refill = refill = Refill(config, state, timers, radio, telemetry, announce)
        on_missed = partial(refill.start, _REFILL_AFTER_ROUND_S, can_wait=True)
        self._twins = Twins(state, radio, timers, rng, telemetry)
        parts = RoundParts(
            config,
            shape,
            rng,
            timers,
            radio,
            state,
            roster,
            source,
            telemetry,
            gossip.note_version,
            on_missed,
            self._discovery.say_hello,
            self._twins.give_up_id,
        )
        self.rounds = self._round_of(protocol, parts)
        self._handlers: dict[type, Callable[[int, Any], None]] = {
            frames.Hello: self._on_hello,
            frames.RosterRequest: gossip.on_request,
            frames.RosterPart: gossip.on_part,
            frames.CopyRequest: refill.server.on_request,
            frames.Copy: refill.on_answer,
            frames.NoCopy: refill.on_answer,
            frames.WhoElse: lambda _sender, _message: None,
        }
        self._view = MoteView(state, roster, source, keys, radio, gossip.take_part, telemetry)
        self._visit_server = VisitServer(config.own_key, self._view, rng, state.clock.visited_s)
        self._visit_server.take_sizing = self._take_sizing
        self._boot(rng, clock_s)

    def _round_of(self, protocol: str, parts: RoundParts) -> Round:
        return round_of(protocol)(parts)

    def _boot(self, rng: Random, clock_s: float) -> None:
        self._layer.read_clock(clock_s)
        self._allow_for_set_back(may_be_repeated=True)
        has_resumed = self.rounds.resume()
        self._layer.start(self._deliver)
        self._discovery.start()
        self.rounds.start(has_resumed)
        self._maintenances = rng.randrange(_MAINTENANCE_PHASES)
        if not self.state.is_first_boot:
            # Were all to refill at once after a blackout, they would hold up the round that is overdue.
            self._refill.start(
                rng.uniform(0.5, 1) * _REFILL_AFTER_ROUND_S if has_resumed else _REFILL_AFTER_S
            )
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
        layer = self._layer
        self._read_clock(clock_s, result.is_late and layer.expects_jumps())
        if layer.next_key:
            heard = result.heard[0] if isinstance(result, Outcome) and result.heard else result
            if heard.sender >= 0:
                self._follow_key(heard.sender, heard.frame)
        layer.resume(result)
        self._finish_call()

    def take_order(self) -> Order | None:
        order = self._layer.order
        self._layer.order = None
        return order

    def _follow_key(self, sender: int, frame: bytes) -> None:
        """Switch to the next mesh key if a neighbour's frame is under it.

        Only the drone can have told the first mote to use that key.
        """
        next_key = self._layer.next_key
        if next_key and self._layer.is_under(next_key, sender, frame):
            self.keys.use_next()

    def _deliver(self, sender: int, frame: bytes) -> None:
        """Handle a received frame, and run any timer that it makes due, so that a reply can go while the
        sender still listens.
        """
        if self._take_frame(sender, frame):
            self._timers.fire()

    def _take_frame(self, sender: int, frame: bytes) -> bool:
        """Hand a received frame to the part that it is for. Return whether it held a whole message."""
        if self.state.is_on_another_board:
            return False
        if sender == self.config.mote:
            self._twins.take_frame(frame)
            return True
        if (has_held := self.rounds.take_frame(sender, frame)) is not None:
            return has_held
        if (message := self.radio.receive(sender, frame)) is None:
            return False
        self._dispatch(sender, message)
        return True

    def handle_timer(self, clock_s: float) -> None:
        self._read_clock(clock_s)
        self._timers.fire()
        self._finish_call()

    def submit_reading(
        self,
        payload: bytes,
        clock_s: float,
        ago_s: float = 0.0,
        will_retry: bool = False,
        is_urgent: bool = False,
    ) -> str:
        """Accept a reading that was offered `ago_s` before `clock_s`, and return its id."""
        self._read_clock(clock_s)
        self.state.save_minute()
        try:
            reading = self.source.accept(payload, ago_s, will_retry, is_urgent)
            self.rounds.note_reading(is_urgent)
            return reading
        finally:
            self._finish_call()

    def submit_urgent_reading(self, payload: bytes, clock_s: float) -> str:
        return self.submit_reading(payload, clock_s, is_urgent=True)

    def doubt_clock(self, has_stepped: bool = False) -> None:
        """Mark readings as in doubt until the drone sets the clock, which the host may have set wrong.

        If the clock `has_stepped`, it may have been wrong before instead, so the drone is told of the step.
        """
        self.clock.is_in_doubt = True
        self.clock.has_stepped |= has_stepped
        if not has_stepped:  # the receipts' dates show a step by themselves, and it may be undone
            self.source.held.note_doubt()
        self.source.stamps.end_run()
        succeeds(self.state.save_setting, tries=1)  # or else a heartbeat does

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
        return self.state.is_failing

    def attach_to_health(self, attachment: bytes) -> None:
        """Give the mote the host's own figures, such as the battery's, to pass on to the drone unread."""
        self._view.attachment = attachment

    def attach_uptime(self, uptime_s: Callable[[], int]) -> None:
        """Give the mote the host's count of survey seconds since the boot, which it only reports to the
        drone.
        """
        self._view.uptime_s = uptime_s

    def attach_board(self, answer: Callable[[bytes], bytes]) -> None:
        """Give the mote the host's function that tells the drone which physical board this is (a
        `BoardRequest`).
        """
        self._visit_server.answer_for_board = answer

    def _read_clock(self, clock_s: float, is_jump: bool = False) -> bool:
        """Advance the mote's time at the start of a call from the host. Return False if the clock
        has jumped.
        """
        if self.source.late.has_untold:
            self.source.begin_call()
        self._layer.read_clock(clock_s)
        gap_s, had_stepped = self.clock.gap_s, self.clock.has_stepped
        before_s = self.clock.monotonic_s
        if self.clock.advance(clock_s):
            if is_jump or (before_s < self._unsteady_until_s and clock_s > self.wake_at_s + STEP_S):
                self.clock.slipped_s += self.clock.monotonic_s - before_s  # or each would end a round's waits
            return True
        self.telemetry.report(ClockGap(round(self.clock.gap_s - gap_s)))
        # A restart would otherwise take this gap for its outage, and doubt the held readings.
        if self.clock.has_stepped and (not had_stepped or self.source.held_count):
            succeeds(self.state.save_state, tries=1)  # or else a heartbeat does
        self._allow_for_set_back(may_be_repeated=before_s < self._unsteady_until_s)
        self.rounds.on_clock_gap()
        self._refill.start(_REFILL_AFTER_S)
        return False

    def _allow_for_set_back(self, may_be_repeated: bool) -> None:
        """If the clock was set back, make sent frames count against the budget for that much longer.

        Otherwise a clock that jumped to and fro would renew the budget, since small steps forward count as
        time and steps back do not. One long step back needs no such care.
        """
        seconds = self.clock.set_back_s
        if not seconds:
            return
        self.clock.set_back_s = 0.0
        self._unsteady_until_s = self.clock.monotonic_s + _UNSTEADY_S
        if may_be_repeated or seconds <= SHORT_OUTAGE_S:
            self.radio.budget.note_set_back(min(seconds, SHORT_OUTAGE_S))

    def _finish_call(self) -> None:
        """End a call from the host: let the link layer start new work, record the frames sent, and set
        `wake_at_s`.
        """
        self._layer.poll()
        if not self.radio.budget.reserve():
            self._layer.hold_back()
        self.wake_at_s = self._timers.next_s + self.clock.slipped_s + self.clock.gap_s

    # Messages

    def _dispatch(self, sender: int, message: frames.Message) -> None:
        with suppress(OSError):  # a failing flash loses this frame, and no more; the store has reported it
            self._handlers[type(message)](sender, message)

    def _on_hello(self, sender: int, hello: frames.Hello) -> None:
        self._discovery.on_hello(sender, hello)
        self._roster_gossip.note_version(sender, hello.roster_version)
        self.rounds.note_hello(sender)
        if hello.flags & frames.HELLO_REPAIRED:
            self._refill.on_neighbour_gained(sender)

    # Upkeep

    def _on_key_change(self, is_late: bool) -> None:
        self.rounds.on_key_change()
        if is_late:
            self._layer.rejoin()
            self._discovery.start()
            self._refill.start(_REFILL_AFTER_S)
        else:
            self._discovery.say_hello(2)  # which changes its neighbours over

    def _take_sizing(self, sizing: Sizing) -> bytes:
        """Apply new settings from the drone, unless any is lower than now. Return those that the
        flash has.
        """
        store, packed = self.state.store, REQUESTS.pack(sizing)
        saved = store.registers.get(SIZING)
        if packed != saved and sizing_in(packed) and sizing.covers(sizing_in(saved) or Sizing(1, 1, 1, b"")):
            self.config = config = raised(self.config, self.shape, sizing)
            room = room_of(config, self._protocol)
            store.ages.advance(self.state.now_s)
            store.ages.keep_old(room.kept_s)
            store.resize(room)
            self.radio.budget.backbone_frames = self.shape.backbone_frames(config.stripe_readings_per_hour)
            self.source.resize(config)
            self.rounds.resize(config)
            with suppress(OSError):  # the next visit tries again
                store.save_marks()
                store.registers.put(SIZING, packed)
                self.telemetry.report(Resized(*sizing[:3]))
                store.registers.copy_again()
        return store.registers.get(SIZING)

    def _heartbeat(self) -> None:
        self._timers.after(HEARTBEAT_S, self._heartbeat)
        if self.radio.says_hellos and self.radio.neighbours.have_improved():
            self._discovery.say_hello(2)  # until the neighbours know, they shun every link to it
        self.state.tell_of_damage()
        if self.state.works():
            self.radio.budget.resume()
            self.rounds.tend()
            with suppress(OSError):
                self.source.tidy()
                self._make_good()
                self.state.tidy()

    def _make_good(self) -> None:
        """After a failure of the flash, save again the keys and settings that may be only in RAM."""
        if (failures := self.state.store.chip.failures) > self._failures_made_good:
            self.keys.review()
            self.state.save_setting()
            self._failures_made_good = failures

    def _maintain(self) -> None:
        self._timers.after(_MAINTENANCE_S, self._maintain)
        self._maintenances += 1
        if self._maintenances % (HOUR_S // _MAINTENANCE_S) == 0:
            neighbours = self.radio.neighbours
            neighbours.age()
            neighbours.refresh()
            self._layer.air_bytes *= _LOAD_KEPT
            self._discovery.tell_news()
            self._refill.scrub()
            with suppress(OSError):
                self.source.look_again()
