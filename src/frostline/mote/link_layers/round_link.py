"""The link layer `csl` as the round sees it: what each turn of a round means for the MAC.

The MAC knows nothing of rounds. This tells it when calls are to be expected, and keeps the *cycle* of two
minutes with which rounds begin, so that motes agree on the next one however late its decision reaches each.
"""

from collections.abc import Collection, Sequence
from math import inf, sqrt
from typing import ClassVar, Final

from frostline.formats.cc2420 import BYTE_S, TICKS_PER_S
from frostline.formats.csl import is_authentic, read_call
from frostline.formats.frames import Copy
from frostline.formats.hops import is_car, is_hop
from frostline.mote.link.layer import Deliver, LinkContext, LinkLayer, any_room
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import Result
from frostline.mote.link.timed_orders import Outcome
from frostline.mote.link_layers.csl import snapshot
from frostline.mote.link_layers.csl.layer import Csl
from frostline.mote.link_layers.csl.outbox import RELAYED_FRAMES_MAX
from frostline.mote.link_layers.csl.timing import CYCLE, STANDBY_PERIOD

# Seconds between samples
_AWAITING_S: Final = 0.5  # while a round is due, and while the tree grows
_BY_SUBTREE_S: Final = (60, 0.25), (8, 0.5), (2, 1.0), (0, 2.0)  # by the motes that wait on this one
_LINGERING_S: Final = 1.0
_POOR_ROUND_TRIP: Final = 0.5  # a chance, below which a call mostly takes more than one sample

_CYCLE_S: Final = CYCLE / TICKS_PER_S
_STEP_TICKS: Final = TICKS_PER_S / 4  # the unit in which a decision tells when the cycle begins
_HINT_S: Final = 65 * 60  # longer than any period between rounds
_LINGER_S: Final = 10.0  # after a round, for the decision to reach the children
_LATENCY_MIN_S: Final = 1.5  # a relay that samples often is busy for about so long with a batch
_WITH_ALL_S: Final = 30.0  # a first boot so early in the survey is everybody's
_OPENING_S: Final = 2 * _CYCLE_S  # by then the links are measured
_LATE_DECISION_S: Final = 20.0  # a root rounds its wait so that the cycle begins this much before its end
_WAVE_MAX_S: Final = 900.0  # of sampling for a round that is due, however long the last one took
_WAIT_MIN_S: Final = 70.0  # for the next round, since motes take no shorter wait than a minute from a root
_RETRY_CROSSINGS: Final = 3  # of the basin by standby samples, by when a failing round has mostly ended
_RETRY_CYCLES_MIN: Final = 2  # so that motes sleep between retry times
_RETRY_CYCLES_MAX: Final = 10  # so that a reading can wait for a period and a retry, and be in time
_ROOT_DELAY_S: Final = 2.0  # so that its neighbours are sampling already


class RoundLink(LinkLayer):
    """Adapts `Csl` to the round."""

    mac_type: ClassVar[type[Csl]] = Csl
    is_addressed = True
    overhears = False
    acknowledges = True
    shares_bursts = True
    late_tries_s = 2 * STANDBY_PERIOD / TICKS_PER_S  # the last waits for one of the next two standby samples
    hint_fields = 1 + snapshot.FIELDS
    relayed_frames_max = RELAYED_FRAMES_MAX

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        context.budget.allow_for_calls()
        self.mac = self.mac_type(context, self._room)
        self._station = self.mac.station
        self._config = context.config
        self._is_first_boot = context.is_first_boot
        self._is_with_all = False
        self._cycle_at = self._station.clock.lead  # a time of the link clock at which a cycle began
        self._period_s = _AWAITING_S
        self._is_in_round = False
        self._absent = 0
        self._has_resumed = False
        self._hint: tuple[int, ...] = ()
        self._hint_until = -inf
        self._hint_celsius: int | None = None
        self._tree_peers: Collection[int] = ()

    @staticmethod
    def messages_in(frame: bytes) -> list[bytes]:
        call = read_call(frame)
        return call.messages if call else [frame]

    def start(self, deliver: Deliver) -> None:
        self._deliver = deliver
        self._station.peers.on_regained = self.on_other_group
        self._is_with_all = self._is_first_boot and self._station.clock.hardware < _WITH_ALL_S * TICKS_PER_S
        if self._has_resumed:
            self.mac.note_connected(lacks_motes=True)
            self.mac.note_absence()
        else:
            self.mac.discovery.boot(self._is_with_all)

    # Across a reboot

    def time_hint(self) -> tuple[int, ...]:
        """It changes with the clock's rate, so that a reboot leaves the samples where they were.

        Otherwise it changes seldom, since each change is written to flash.
        """
        station = self._station
        if station.clock.now >= self._hint_until or station.clock.celsius != self._hint_celsius:
            self._hint_celsius = station.clock.celsius
            best = [link.mote for link in station.links.hints(self._tree_peers)]
            self._hint = (self.last_step(),) + snapshot.take(station, best)
            self._hint_until = station.clock.now + _HINT_S * TICKS_PER_S
        return self._hint

    def renew_hint(self, peers: Collection[int]) -> None:
        self._hint_until, self._tree_peers = -inf, peers

    def resume_time(self, hint: tuple[int, ...], peers: Collection[int]) -> bool:
        self._has_resumed = snapshot.resume(self._station, hint[1:])
        if self._has_resumed:
            self._cycle_at = hint[0] * _STEP_TICKS
            self._hint, self._tree_peers = hint, peers
            self._hint_until = self._station.clock.now + _HINT_S * TICKS_PER_S / 4
        else:
            snapshot.keep_as_lost(self._station, hint[1:])
        return self._has_resumed

    # Frames

    def _room(self, frames: int) -> int:
        return self.train_room(frames)

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        parcel = Parcel(frame, kind, kind is Copy, True)
        for mote in to or self._station.links.worth_calling():
            self.mac.send(parcel, mote)

    def post(self, parcel: Parcel, to: int) -> None:
        if parcel.is_bulk and parcel.is_relayed:
            self.mac.cancel(frozenset((Copy,)))  # which share its little room, and are asked for again
        self.mac.send(parcel, to)

    def withdraw(self, parcel: Parcel, to: int) -> None:
        self.mac.withdraw(parcel, to)

    def expect_calls(self, reason: str, period_s: float, in_s: int, for_s: int) -> None:
        self.mac.expect_calls(reason, period_s, in_s, for_s)

    def note_connected(self, lacks_motes: bool) -> None:
        self.mac.note_connected(lacks_motes)

    def can_share(self) -> bool:
        return self.mac.can_share()

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        self.mac.share(burst)

    def latency_s(self, neighbour: int) -> float:
        return max(1.5 * self.mac.latency_s(neighbour), _LATENCY_MIN_S)

    def is_sending(self, kind: type) -> bool:
        return self.mac.is_sending(kind)

    def cancel(self, kind: type, neighbour: int) -> None:
        self.mac.cancel(frozenset((kind,)), neighbour)

    def try_briefly(self, neighbour: int) -> None:
        self.mac.try_briefly(neighbour)

    def failures(self, neighbour: int) -> int:
        return self.mac.failures(neighbour)

    def measure(self, neighbour: int) -> None:
        self.mac.measure(neighbour)

    def is_under(self, key: bytes, sender: int, frame: bytes) -> bool:
        return is_authentic(key, sender, self._config.mote, frame)

    def rejoin(self) -> None:
        self.mac.doubt_clock()

    # The radio

    def note_bytes(self, count: int) -> None:
        """It goes by the time for which the radio is on instead."""

    def read_clock(self, clock_s: float) -> None:
        self._station.clock.read(clock_s)

    def hold_back(self) -> None:
        self.mac.take_back_order()
        self.poll()

    def allow_for_line(self, s_per_byte: float) -> None:
        self._station.line_s_per_byte = s_per_byte

    def expects_jumps(self) -> bool:
        return self._station.jumps.is_unsteady

    def resume(self, result: Result) -> None:
        station = self._station
        station.key = self.mesh_key
        if not isinstance(result, Outcome):
            self.mac.take_interruption()
            return
        self.air_bytes += result.on_s / BYTE_S
        self.mac.take_outcome(result)
        while station.inbox:
            sender, train, messages = station.inbox.pop(0)
            if train is None:  # any other message would ask about frames that may be yet to come
                messages = list(filter(is_hop, messages))
            elif train and is_car(train[0]):
                self.train = train
            else:
                messages = train + messages
            for frame in messages:
                self._deliver(sender, frame)
            self.train = []

    def poll(self) -> None:
        station = self._station
        station.key, station.next_key = self.mesh_key, self.next_key
        if station.ack_note != self.ack_note:
            self.mac.acknowledge_with(self.ack_note)
        self.order = self.mac.next_order() or self.order

    # How the round is going

    def _sample(self, period_s: float, for_s: float = inf) -> None:
        self._period_s = period_s
        self.mac.expect_calls("sampling", period_s, 0, for_s)

    def enter_round(self) -> None:
        self._is_in_round = True
        self.train_room = any_room
        self.mac.expect_calls("awaiting", _AWAITING_S, 0, 0)
        self._sample(_AWAITING_S)

    def note_subtree(self, motes: int, parent: int | None) -> None:
        """Over a poor link a call takes several samples, and the whole round waits for the slowest leaf."""
        period_s = next(period_s for least, period_s in _BY_SUBTREE_S if motes >= least or parent is None)
        if parent is not None and self._station.links[parent].prr_round_trip < _POOR_ROUND_TRIP:
            period_s = min(period_s, _AWAITING_S)
        self._sample(period_s)

    def note_helping(self) -> None:
        if self._is_in_round:
            self._sample(_BY_SUBTREE_S[0][1])

    def note_parents_step(self, parent: int, step: int) -> None:
        if peer := self._station.peers.table.get(parent):
            self._cycle_at = step * _STEP_TICKS - peer.clock.offset_at(self._station.clock.now)

    def last_step(self) -> int:
        return round(self._cycle_at % CYCLE / _STEP_TICKS)

    def note_absent(self, motes: int) -> None:
        self._absent = motes

    def leave_round(self, source: int | None, children: Sequence[int], has_sealed: bool) -> None:
        self._is_in_round = False
        self.train_room = any_room
        if has_sealed:
            self.mac.note_connected(self._absent > 0)
        self.linger(0)
        self._hint_until = -inf
        self._tree_peers = children if source is None else [source] + list(children)

    def linger(self, seconds: float) -> None:
        self._sample(max(self._period_s, _LINGERING_S), max(seconds, _LINGER_S))

    def opening_round_s(self) -> float:
        return (
            self.expect_round(_OPENING_S + 1) if self._is_with_all and not self._station.peers.table else 0.0
        )

    def retry_every_s(self) -> float:
        """Whole cycles, since rounds begin with one. With stripes, rounds follow each other more closely."""
        crossing = sqrt(self._config.deployed) * STANDBY_PERIOD
        cycles = min(round(_RETRY_CROSSINGS * crossing / CYCLE), _RETRY_CYCLES_MAX) // self._config.stripes
        return max(cycles, _RETRY_CYCLES_MIN) * _CYCLE_S

    def period_s(self, longest_s: float) -> float:
        wait_s = longest_s - (self._phase_s(longest_s) - _LATE_DECISION_S) % _CYCLE_S
        return wait_s if wait_s >= _WAIT_MIN_S else wait_s + _CYCLE_S

    def expect_round(self, in_s: float, took_s: float = 0.0) -> float:
        in_s = max(in_s - self._phase_s(in_s), 0.0)
        wave_s = 60 + 4 * sqrt(self._config.deployed)  # for a beacon to cross the basin
        self.mac.expect_calls("awaiting", _AWAITING_S, in_s, max(wave_s, min(took_s, _WAVE_MAX_S)))
        return in_s + _ROOT_DELAY_S

    def _phase_s(self, in_s: float) -> float:
        return ((self._station.clock.now - self._cycle_at) / TICKS_PER_S + in_s) % _CYCLE_S
