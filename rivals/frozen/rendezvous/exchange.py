"""An *exchange*: two motes take turns on one channel until neither has more to say.

The caller sends a tone across the instant of the callee's sample, and then a header. If that instant is
uncertain it *strobes*, as in X-MAC: it sends tones and headers by turns, and listens for an answer between.
Each turn is a header, which acknowledges the turn before, and perhaps a train of long frames. Only the caller
repeats a header unasked, so the two never talk over each other for long. A train is never repeated, since the
protocol above asks for what it lacks. But on a detour the losses of its hops would multiply, so there the
next header has a *receipt*, and what that leaves out is sent again.
"""

from collections.abc import Generator
from typing import Final

from frostline.formats.cc2420 import BYTE_S, DRONE_CHANNEL, OVERHEAD_BYTES, TICKS_PER_S, TURN_S
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.link.estimator import LinkEstimator
from frostline.mote.link.layer import DutyCycled, LinkContext, Steps
from frostline.mote.link.orders import FOREVER, SAMPLE_TICKS, Listen, Order, Result, Send, air_ticks, ticks
from frostline.rivals.rendezvous.contact import (
    INNER_BYTES,
    RELAYED_FRAMES_MAX,
    TRAIN_FRAMES,
    Contact,
    is_on_detour,
)
from frostline.rivals.rendezvous.header import (
    DELAY_MAX,
    HEADER_BYTES,
    PROBE_FRAME,
    PRR_STEPS,
    LinkHeader,
    Note,
    Receipt,
    is_header,
    open_header,
    open_note,
    pack_note,
)
from frostline.rivals.rendezvous.jumps import Jumps
from frostline.rivals.rendezvous.mesh_time import CYCLE, LOST_BITS, MeshTime, signed
from frostline.rivals.rendezvous.schedule import DENSE, STANDBY, STANDBY_PERIOD, UNSTEADY
from frostline.rivals.rendezvous.shared_train import Appointment

Heard = Generator[Order, Result, LinkHeader | None]

DRONE_DUE: Final = STANDBY_PERIOD + ticks(0.1)  # after a sample of the drone's channel, another is due
_DRONE_OVERDUE: Final = DRONE_DUE + ticks(0.1)  # and by now no more turns may begin

_TONE_MIN: Final = ticks(7e-3)  # between two headers of a strobe; a sample that falls in a pause is missed
_TONE_MAX: Final = ticks(40e-3)
_TONES: Final = 3  # in one strobe, within those bounds
_HEADER_MAX: Final = air_ticks(HEADER_BYTES + INNER_BYTES + 3)
_EMPTY_REPLY: Final = air_ticks(HEADER_BYTES) + 2  # the wait before a header is first repeated
_TRAIN_QUIET: Final = 2 * air_ticks(FRAME_BYTES) + 2  # a train whose header was lost has probably ended
_TRAIN_MAX: Final = TRAIN_FRAMES * air_ticks(FRAME_BYTES)
_PATIENCE: Final = _TRAIN_QUIET + _HEADER_MAX  # of a callee that awaits the next turn
_REPEAT_BELOW: Final = 0.75, 0.5  # a call is repeated once for each that a round trip's chance is below
_TURN_REPEATS: Final = 5
_STRANGE_FRAMES_MAX: Final = 2  # of other motes, before the channel is given up as busy
_PROBES: Final = 8
_APPOINTMENTS_MAX: Final = 4
_KNOWN_FRAMES: Final = 24  # a link with less evidence is probed
_SURELY_GOOD: Final = 0.7  # below this PRR, it takes more to tell a sound link from a poor one
_SOME_FRAMES: Final = 8  # an estimate from fewer is not worth telling
# A clock's reading is half a tick early on average, but the sender's is so too if it has just heard a frame.
_ROUNDING: Final = 0.25
# Of a frame in a train. Headers flatter a poor link, since those of an exchange that fails go uncounted.
_HEADER_WEIGHT: Final = 0.25


class Exchanger(DutyCycled):
    """The turns of an exchange, and what each header tells of the neighbour's time and link."""

    is_addressed = True
    overhears = False

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.time = MeshTime()
        self.jumps = Jumps(context.rng)
        self.level = STANDBY
        self.appointments: list[Appointment] = []  # to hear or to send a shared train, in order of time
        self.drone_sampled_at = -FOREVER
        self.heard_at = FOREVER  # the last header from anyone, or else the boot
        self.was_busy = False  # something else was on the channel during the last wait for a header
        self._mote = context.config.mote
        self._neighbours = context.neighbours

    def wants_time_of(self, peer: Contact, header: LinkHeader) -> bool:
        return False

    def take_time_of(self, peer: Contact, header: LinkHeader) -> None:
        raise NotImplementedError

    def take_note(self, peer: Contact, note: Note) -> None:
        raise NotImplementedError

    def may_go_on(self, channel: int) -> bool:
        if channel == DRONE_CHANNEL:
            self.drone_sampled_at = self.now
        return abs(self.now - self.drone_sampled_at) < _DRONE_OVERDUE and self._budget.frames_left() > 0

    def seems_gone(self, peer: Contact) -> bool:
        """Whether bad luck is by now an unlikely reason for its silence."""
        return peer.failures > 0 and peer.failures > self._neighbours.tries_before_search(peer.mote) // 2

    # The caller

    def call(self, peer: Contact, purpose: str) -> Generator[Order, Result, bool]:
        """Strobe as planned, and hold an exchange if the peer answers. Return whether it did."""
        channel = peer.channel
        mine = self._header(peer, 0, [], True)
        tone = min(max((peer.call_until - self.now) // _TONES, _TONE_MIN), _TONE_MAX)
        theirs: LinkHeader | None = None
        self.was_busy = False
        while 0 < (left := peer.call_until - self.now) <= STANDBY_PERIOD and self.may_go_on(channel):
            yield self._turn(peer, channel, mine, [], purpose, left if left < 3 * tone // 2 else tone)
            is_last = self.now >= peer.call_until
            theirs = yield from self._hear(peer, channel, _EMPTY_REPLY if is_last else SAMPLE_TICKS, purpose)
            if theirs or self.was_busy:
                break
        if not theirs and not self.was_busy and not self.seems_gone(peer):
            # Over a good link, silence more likely means that the peer was busy than that a frame was lost.
            round_trip = self._neighbours[peer.mote].prr_round_trip
            repeats = sum([round_trip < bound for bound in _REPEAT_BELOW])
            theirs = yield from self._repeat(peer, channel, mine, repeats, purpose)
        if not theirs or theirs.turn != 1:
            return False
        yield from self._lead(peer, channel, mine, theirs)
        return True

    def _lead(self, peer: Contact, channel: int, mine: LinkHeader, theirs: LinkHeader) -> Steps:
        while True:
            _confirm(peer, mine)
            yield from self._take(peer, channel, theirs)
            if not self.may_go_on(channel):
                return
            train = self._train(peer, theirs.wants_probes)
            mine = self._header(peer, _after(theirs.turn), train, False)
            mine.more |= theirs.more
            if mine.is_empty and theirs.is_empty:
                return
            yield self._turn(peer, channel, mine, train, "trains" if train else "turns")
            if mine.is_empty:
                return
            reply = yield from self._hear(peer, channel, _EMPTY_REPLY, "turns")
            if not reply:
                reply = yield from self._repeat(peer, channel, mine, _TURN_REPEATS, "turns")
            if not reply or reply.turn != _after(mine.turn):
                return
            theirs = reply

    def _repeat(self, peer: Contact, channel: int, mine: LinkHeader, times: int, purpose: str) -> Heard:
        for _ in range(times):
            if not self.may_go_on(channel):
                break
            _make_repeat(mine)
            yield self._turn(peer, channel, mine, [], purpose)
            theirs = yield from self._hear(peer, channel, _HEADER_MAX, purpose)
            if theirs:
                return theirs
        return None

    # The callee

    def answer(self, peer: Contact, channel: int, call: LinkHeader) -> Steps:
        """The first answer has no train, since a caller that misses it goes on strobing."""
        theirs = call
        owes_probes = call.wants_probes
        while True:
            yield from self._take(peer, channel, theirs)
            if (theirs.turn and theirs.is_empty) or not self.may_go_on(channel):
                return
            train: list[bytes] = []
            if theirs.turn:
                train = self._train(peer, owes_probes)
                owes_probes = False
            mine = self._header(peer, _after(theirs.turn), train, theirs is call)
            mine.more |= owes_probes or (not theirs.turn and self.wants_time_of(peer, theirs))
            reply = yield from self._reply(peer, channel, mine, train, theirs)
            if not reply or reply.turn != _after(mine.turn):
                peer.drop_answers(mine.inner)
                return
            _confirm(peer, mine)
            theirs = reply

    def _reply(
        self, peer: Contact, channel: int, mine: LinkHeader, train: list[bytes], theirs: LinkHeader
    ) -> Heard:
        is_poor = self._neighbours[peer.mote].prr_in < _SURELY_GOOD
        quiet = SAMPLE_TICKS if mine.is_empty and not theirs.more else _PATIENCE * (3 if is_poor else 1)
        for _ in range(_TURN_REPEATS + 1):
            yield self._turn(peer, channel, mine, train, "trains" if train else "turns")
            reply = yield from self._hear(peer, channel, quiet, "turns", _TONE_MAX)
            if not reply or reply.turn != theirs.turn or not self.may_go_on(channel):
                return reply
            _make_repeat(mine)
            train = []
        return None

    # Sending a turn

    def _train(self, peer: Contact, owes_probes: bool) -> list[bytes]:
        can_probe = not peer.is_held and not self._budget.is_low
        train = peer.take_train() or ([PROBE_FRAME] * _PROBES if owes_probes and can_probe else [])
        return train[: self._budget.bulk_left()]

    def _header(self, peer: Contact, turn: int, train: list[bytes], is_first: bool) -> LinkHeader:
        header = LinkHeader()
        header.turn = turn
        receipt = [pack_note(Receipt(bytes(peer.tags)))] if turn and peer.tags else []
        peer.tags = []
        inner = peer.next_inner(sum([len(note) + 1 for note in receipt]))
        header.inner = receipt + inner
        header.more = not peer.is_held and (bool(peer.long) or len(inner) < len(peer.short))
        if part := peer.invitation:
            header.train_frames, header.train_ticks, header.train_delay = part.frames, part.ticks, 1
        elif train:
            header.train_frames = len(train)
            header.train_ticks = ticks(sum([len(frame) + OVERHEAD_BYTES for frame in train]) * BYTE_S)
        if link := self._neighbours.table.get(peer.mote):
            is_measured = link.sent > _SOME_FRAMES
            header.prr_in = max(round(link.prr_in * PRR_STEPS), 1) if is_measured else 0
            header.prr_out = round(link.reported * PRR_STEPS)
            may_ask = not self._budget.is_low or self.level == STANDBY  # a round has no time to spare
            header.wants_probes = is_first and _needs_probes(link) and may_ask
        return header

    def _turn(
        self, peer: Contact, channel: int, header: LinkHeader, train: list[bytes], purpose: str, tone: int = 0
    ) -> Send:
        ends = self.stamp(header, tone)
        if header.train_delay and peer.invitation:
            header.train_delay = min(max(int(peer.invitation.at - ends), 1), DELAY_MAX)
        return Send(channel, tone, [header.pack(self.mesh_key, self._mote, peer.mote), *train], purpose)

    def stamp(self, header: LinkHeader, delay: float) -> float:
        """The header will begin so many ticks after the radio has turned round. Return when it will end."""
        air_s = TURN_S + (header.size + OVERHEAD_BYTES) * BYTE_S
        ends = self.time.phase_at(self.now) + delay + air_s * TICKS_PER_S
        header.stamp = round(ends) % CYCLE
        header.error_bits = self.time.error_bits(self.now)
        header.knows_rate = self.time.knows_rate
        header.level = UNSTEADY if self.jumps.is_unsteady else self.level
        return self.now + delay + air_s * TICKS_PER_S

    # Hearing a turn

    def _hear(self, peer: Contact, channel: int, quiet: int, purpose: str, tone: int = 0) -> Heard:
        """Await the peer's header, which may follow a `tone` or a train whose own header was lost."""
        strange = 0
        began = self.now
        while strange < _STRANGE_FRAMES_MAX and 0 <= self.now - began < _TRAIN_MAX:
            result = yield Listen(channel, quiet, quiet + tone + air_ticks(FRAME_BYTES), purpose)
            self.was_busy = result.sensed >= 0
            if result.sender < 0:
                break
            if result.sender != peer.mote:
                strange += 1
            elif not is_header(result.frame):
                self._take_frame(peer, result.frame)
                quiet = max(quiet, _TRAIN_QUIET)
            else:
                return open_header(self.mesh_key, peer.mote, self._mote, result.frame)
        return None

    def _take(self, peer: Contact, channel: int, header: LinkHeader) -> Steps:
        """The header has just ended."""
        self.note_header(peer, header)
        if header.turn and self.wants_time_of(peer, header):  # a call could be a replay, but no reply can
            self.take_time_of(peer, header)
        train = Appointment(self.now + header.train_delay, header.train_ticks, header.train_frames, peer.mote)
        if header.train_delay:
            others = [other for other in self.appointments if other.sender != peer.mote]
            self.appointments = sorted([*others, train])[:_APPOINTMENTS_MAX]
        elif train.frames:
            yield from self.hear_train(peer, channel, train)
        if header.turn and (link := self._neighbours.table.get(peer.mote)):
            link.note_burst(_HEADER_WEIGHT, _HEADER_WEIGHT * (header.repeats + 1))
            if header.turn > 1:  # a first answer that is lost leaves no trace
                self._neighbours.watch_for_recovery(link, 1, header.repeats + 1)
        notes = [open_note(frame) for frame in header.inner]
        peer.take_receipt(notes[0].tags if notes and isinstance(notes[0], Receipt) else b"")
        for frame, note in zip(header.inner, notes, strict=True):
            if note is None:
                self.deliver(peer.mote, frame)
            elif not isinstance(note, Receipt):
                self.take_note(peer, note)

    def hear_train(self, peer: Contact, channel: int, train: Appointment) -> Steps:
        heard = 0
        is_on_time = self.now <= train.at
        ends = train.at + min(train.ticks, _TRAIN_MAX) + 1
        while heard < train.frames and 4 < ends - self.now <= 2 * _TRAIN_MAX:
            result = yield Listen(channel, FOREVER, ends - self.now, "trains")
            if result.sender < 0:
                break
            if result.sender == peer.mote and not is_header(result.frame):
                heard += 1
                self._take_frame(peer, result.frame)
        if (
            is_on_time
            and (heard or train.frames <= _PROBES)
            and (link := self._neighbours.table.get(peer.mote))
        ):
            self._neighbours.watch_for_recovery(link, heard, train.frames)
            link.note_burst(heard, train.frames)

    def _take_frame(self, peer: Contact, frame: bytes) -> None:
        if is_on_detour(frame) and len(peer.tags) < RELAYED_FRAMES_MAX:
            peer.tags.append(frame[-1])
        if frame != PROBE_FRAME:
            self.deliver(peer.mote, frame)

    def note_header(self, peer: Contact, header: LinkHeader) -> None:
        peer.heard_at = self.heard_at = self.now
        peer.offset = signed(header.stamp - self.time.phase_at(self.now) - _ROUNDING)
        peer.error = float(1 << header.error_bits >> 1)
        peer.knows_rate = header.knows_rate
        peer.is_lost = header.error_bits == LOST_BITS
        if header.knows_rate or self.time.knows_rate:
            peer.drift = None
        else:
            peer.measure_drift()
        peer.level = DENSE if header.level == UNSTEADY else header.level
        peer.is_dense = peer.level == DENSE
        if header.level == UNSTEADY:
            self.jumps.note_unsteady_neighbour(self.now)
        peer.attempts = peer.failures = 0
        peer.is_planned = False
        if link := self._neighbours.meet(peer.mote):
            if header.prr_in:
                link.take_report(header.prr_in / PRR_STEPS)
            if header.prr_out and link.sent <= _SOME_FRAMES:  # it remembers what this mote has forgotten
                link.note_burst(_KNOWN_FRAMES * header.prr_out / PRR_STEPS, _KNOWN_FRAMES)


def _after(turn: int) -> int:
    return turn % 3 + 1


def _make_repeat(header: LinkHeader) -> None:
    header.repeats = min(header.repeats + 1, 3)
    if not header.train_delay:
        header.more |= header.train_frames > 0
        header.train_frames = header.train_ticks = 0


def _confirm(peer: Contact, header: LinkHeader) -> None:
    peer.confirm(header.inner)
    if header.train_delay:
        peer.invitation = None


def _needs_probes(link: LinkEstimator) -> bool:
    return link.sent < (_KNOWN_FRAMES if link.prr_in > _SURELY_GOOD else 3 * _KNOWN_FRAMES) or link.has_fallen
