"""A mote: it boots from its flash, and hands each frame, deadline, reading and request to the right part."""

from collections.abc import Callable, Iterator
from functools import partial
from random import Random
from typing import Any

from frostline.errors import Malformed
from frostline.formats import frames
from frostline.formats.frames import CODED, REPEATED, Phase, open_frame, toggle_repeated
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.events import Telemetry
from frostline.mote.link.budget import AIR_BYTES, Transceiver
from frostline.mote.link.discovery import Discovery
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.rtt import RttEstimator
from frostline.mote.parts import Parts
from frostline.mote.ports import Flash
from frostline.mote.protocols import DEFAULT_PROTOCOL, PROTOCOLS
from frostline.mote.repair.anti_entropy import AntiEntropy
from frostline.mote.repair.freshness import Freshness
from frostline.mote.round.election import RootElection
from frostline.mote.round.round import Round
from frostline.mote.source import Source
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import HEARTBEAT_S, LAST_S
from frostline.mote.time.timers import Timers
from frostline.mote.visit import MoteView, VisitServer

_CHORES_S = 20 * 60
_CHORES_PER_SCRUB = 5
_REFILL_AFTER_S = 6 * 60  # so that links are measured first
_REFILL_AFTER_ROUND_S = 25 * 60  # one refill then serves a run of failed rounds
_LOAD_KEPT = 0.985  # from hour to hour, so that load is a matter of the last three days

_ROUND_EARS: dict[type, Callable[[Round, int, Any], None]] = {
    frames.Join: Round.hear_join,
    frames.Ack: Round.hear_ack,
    frames.Reject: Round.hear_disown,
    frames.Fragment: Round.hear_piece,
    frames.SubtreeReport: Round.hear_census,
    frames.FragmentRequest: Round.hear_want_pieces,
    frames.Assignment: Round.hear_plan,
    frames.Coded: Round.hear_coded,
    frames.Probe: Round.hear_prod,
    frames.RankReport: Round.hear_status,
    frames.Vote: Round.hear_pledge,
    frames.Decision: Round.hear_verdict,
    frames.Detour: Round.hear_detour,
}


class Mote:
    """Implements `ports.MoteProtocol`. A failing flash costs it its part in a seal, never more."""

    def __init__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str = DEFAULT_PROTOCOL
    ) -> None:
        self.telemetry = Telemetry()
        self.events = self.telemetry.events
        spread = PROTOCOLS[protocol]
        shape = spread.shape(config)
        store = Store(flash, clock_s, shape.retention(config), self.telemetry)
        clock = store.clock
        radio = Transceiver(config, clock, store, shape.trunk_frames(config.stripe_readings_per_hour))
        source = Source(config, store, rng, self.telemetry)
        freshness = Freshness(config, store, self.telemetry)
        self.parts = parts = Parts(
            config,
            shape,
            rng,
            clock,
            Timers(clock),
            RttEstimator(),
            radio,
            NeighbourTable(config.mote),
            store,
            freshness,
            source,
        )
        self.config = config
        self.shape = shape
        self.clock = clock
        self.store = store
        self.radio = radio
        self.source = source
        self.freshness = freshness
        self.neighbours = parts.neighbours
        self.outbox = radio.outbox
        self.notices = source.notices
        self.election = RootElection(parts, spread, self._ask_if_round_is_due, self._round_ended)
        self._discovery = discovery = Discovery(parts, self.election)
        announce = partial(discovery.say_hello, 2, frames.HELLO_REFILLED)
        self._refill = refill = AntiEntropy(
            config, shape, rng, parts.timers, radio, parts.neighbours, store, self.telemetry, announce
        )
        self._ears: dict[type, Callable[[int, Any], None]] = {
            frames.Hello: self._hear_hello,
            frames.RoundQuery: discovery.hear_ask,
            frames.RoundReply: discovery.hear_welcome,
            frames.RosterRequest: discovery.hear_want_roster,
            frames.RosterPart: discovery.hear_roster_part,
            frames.SummaryRequest: refill.hear_summary_request,
            frames.Summary: refill.hear_summary,
            frames.CopyRequest: refill.hear_copy_request,
            frames.Copy: refill.hear_copy,
            frames.TreeBeacon: self._hear_invite,
        }
        take_part = partial(discovery.hear_roster_part, config.mote)
        self._stock = MoteView(shape, store, freshness, parts.neighbours, take_part, self._in_round_s)
        self._serving = VisitServer(config.own_key, self._stock, rng)
        discovery.introduce()
        self.election.await_first_round()
        self._chores_done = rng.randrange(_CHORES_PER_SCRUB)
        self._boot()

    def _boot(self) -> None:
        parts = self.parts
        if not parts.store.is_first_boot:
            self._catch_up()
        parts.timers.after(0, self._heartbeat)
        parts.timers.after(parts.rng.uniform(0.5, 1) * _CHORES_S, self._chores)
        self._settle()

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        parts = self.parts
        if not parts.clock.advance(clock_s):
            self._slept()
            self._settle()
        radio, current = parts.radio, self.election.round
        radio.air_bytes += len(frame) + AIR_BYTES
        first = frame[0] if frame else 0
        if first & REPEATED:
            self._hear_repeated(sender, toggle_repeated(frame))
        elif first & CODED and not (current and current.wants(sender, first ^ CODED)):
            parts.neighbours.heard(sender, -1)  # most frames: another's codeword, not worth opening
        elif opened := open_frame(parts.config.mesh_key, radio.round_name, sender, frame):
            message, sequence = opened
            parts.neighbours.heard(sender, -1 if type(message) is frames.Fragment else sequence)
            if current and sender in current.helper.ends and type(message) in _ROUND_EARS:
                current.helper.overhear(sender, message, frame)
            self._take(sender, message)

    def _hear_repeated(self, helper: int, frame: bytes) -> None:
        """It says nothing of the link to the mote that first sent it."""
        parts, current = self.parts, self.election.round
        origin = current.tree.detours.origins.get(helper) if current else None
        if origin is not None:
            opened = open_frame(parts.config.mesh_key, parts.radio.round_name, origin, frame)
            if opened and type(opened[0]) in _ROUND_EARS:
                self._take(origin, opened[0])

    def _take(self, sender: int, message: frames.Message) -> None:
        try:
            if ear := _ROUND_EARS.get(type(message)):
                if current := self.election.round:
                    current.notice(sender)
                    ear(current, sender, message)
            else:
                self._ears[type(message)](sender, message)
        except OSError:
            pass  # a failing flash loses this frame, and no more
        self._settle()

    def handle_timer(self, clock_s: float) -> None:
        self._look_at_clock(clock_s)
        parts = self.parts
        parts.tempo.note_lateness(parts.clock.monotonic_s - parts.timers.next_s)
        parts.timers.fire()
        self._settle()

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        self._look_at_clock(clock_s)
        try:
            return self.parts.source.accept(payload)
        finally:
            self._settle()

    def handle_request(self, request: bytes, clock_s: float) -> Iterator[bytes]:
        self._look_at_clock(clock_s)
        try:
            yield from self._serving.serve(request)
        except (Malformed, OSError):
            pass  # the drone takes a burst that has no last frame for none
        finally:
            self._settle()

    def _in_round_s(self) -> int:
        current = self.election.round
        if not current or current.stage >= Phase.PLEDGE:
            return 0
        clock = self.parts.clock
        slept_s = clock.gap_s - current.joined_gap_s
        if slept_s:  # its clock may have lost time meanwhile, as far as the drone has since put it forward
            slept_s += max(clock.correction_s - current.joined_correction_s, 0)
        return int(min(clock.monotonic_s - current.joined_s + max(slept_s, 0), LAST_S)) + 1

    def _settle(self) -> None:
        """After every input: see to what it left undone, and tell the host when to wake the mote."""
        parts = self.parts
        if parts.radio.sent > parts.radio.reserved:
            parts.radio.reserve()
        if parts.store.found_damage:
            parts.timers.within(0, self._note_damage)
        self.wake_at_s = parts.timers.next_s + parts.clock.gap_s

    def _note_damage(self) -> None:
        self.parts.store.found_damage = False
        self._refill.start(_REFILL_AFTER_S)
        self.parts.store.save_state()

    def _look_at_clock(self, clock_s: float) -> None:
        if not self.parts.clock.advance(clock_s):
            self._slept()

    def _slept(self) -> None:
        self.election.slept()
        self._catch_up()

    def _catch_up(self) -> None:
        self._discovery.ask()
        self._refill.start(_REFILL_AFTER_S)

    def _heartbeat(self) -> None:
        self.parts.timers.after(HEARTBEAT_S, self._heartbeat)
        if self.parts.store.pending:
            self.election.mind_deadlines()
            self.parts.source.expire()

    def _chores(self) -> None:
        parts = self.parts
        parts.timers.after(_CHORES_S, self._chores)
        self._chores_done += 1
        parts.store.forget_finalised()
        if self._chores_done % (HOUR_S // _CHORES_S) == 0:
            parts.neighbours.age()
            parts.neighbours.take_stock()
            parts.radio.air_bytes *= _LOAD_KEPT
            if parts.neighbours.has_news():
                self._discovery.say_hello()
        if self._chores_done % _CHORES_PER_SCRUB == 0:
            parts.store.scrub()

    def _hear_hello(self, sender: int, hello: frames.Hello) -> None:
        self._discovery.hear_hello(sender, hello)
        if hello.flags & frames.HELLO_REFILLED:
            self._refill.hear_neighbour_gained()

    def _hear_invite(self, sender: int, invite: frames.TreeBeacon) -> None:
        self._discovery.hear_of_roster(sender, invite.roster_version)
        self.election.hear_invite(sender, invite)

    def _ask_if_round_is_due(self) -> None:
        self._discovery.ask()

    def _round_ended(self, ended: Round) -> None:
        if ended.missed_something:
            self._refill.start(_REFILL_AFTER_ROUND_S)
