"""Getting a message of any length to a neighbour, over the link or round it.

The receiver answers a message with the fragments that it lacks, unless the link's acknowledgement says as
much. Until that is none, the sender tries the link, then a few detours, then pauses and begins again. A
helper only passes frames on, and remembers nothing.
A message may arrive twice, late or never, and the round allows for each.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING, Final

from frostline.coding.primitives import Random, crc32
from frostline.formats import hops
from frostline.formats.hops import (
    CAR_BYTES,
    DIGEST_BYTES,
    FIRST_CAR,
    FRAGMENT_BYTES,
    FRAGMENTS_MAX,
    HEAD_BYTES_MAX,
    MISSING_BYTES,
    SHORT_BYTES_MAX,
    UNANSWERED,
    Fragment,
    Hop,
    Missing,
)
from frostline.mote.link.mac import Parcel
from frostline.mote.pages.ways import Ways

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver
    from frostline.mote.time.timers import Timers

AWAKE_S: Final = 0.5  # between samples, while calls are expected at any moment
_HELPS_FOR_S: Final = 30  # after a frame, by when its answer has come back
_GIVE_UP_S: Final = 240  # without progress, which most flickers do not last
_PAUSE_MIN_S: Final = 6  # after all ways have failed. It grows by half each time
_PAUSE_MAX_S: Final = 30
_PATIENCE_MS: Final = 300  # for an answer, where nothing acknowledges. Late answers raise it
_PATIENCE_MAX_MS: Final = 30_000  # where neighbours are slow too
_REPLY_S: Final = 6  # where motes sleep: a reply that is lost is tried again at later samples
_HELPER_S: Final = 8  # more, since it may be sampling only every 7.5 s
_AWAKE_HELPER_S: Final = 2
# The round may compute for seconds. So it is told of a frame only once the radio has its next order,
_ORDER_S: Final = 0.012
_ANSWER_S: Final = 0.045  # or has sent the answer and has the order after that
_TRIES: Final = 2  # of a link that acknowledges and does not answer. The link layer makes six of each
# Of a link that does not, for each that an answer has lately taken. A detour gets a third.
_BARE_TRIES: Final = 6
_USUAL_TRIES_MAX: Final = 500  # in hundredths, since a link that loses half both ways takes four
_RELAYED_MAX: Final = 24  # fragments at once, for which a helper has room
_HELPER_FRAMES_MIN: Final = 200  # that a helper keeps for its own work
_ARRIVING_MAX: Final = 6  # long messages
_ARRIVING_FRAGMENTS_MAX: Final = 72  # of those, so that one and a half of the longest fit
_ARRIVED_MAX: Final = 8  # whose digests are kept, in case the last answer was lost

_DETOURS_MAX: Final = 8  # that are kept,
_DETOUR_KEPT_S: Final = 60  # for about as long as a link stays faded
_FADING_S: Final = 35 * 60  # after a detour, so through the next turn
# Where links fade all are awake, and another way is quicker than the link layer's last tries.
_HASTY_TRIES: Final = 3
_HASTY_PASSES: Final = 2  # over the link and its detours


def _cars_of(tail: bytes, size: int, missing: int) -> list[bytes]:
    tag = crc32(tail) & 0xFF
    return [
        bytes((FIRST_CAR + number, tag)) + tail[at : at + size]
        for number, at in enumerate(range(0, len(tail), size))
        if missing >> number & 1
    ]


class Courier:
    """`deliver` is given the origin, the kind and the bytes of each message that arrives."""

    def __init__(
        self, radio: "Transceiver", timers: "Timers", rng: Random, deliver: Callable[[int, type, bytes], None]
    ) -> None:
        self.radio = radio
        self.timers = timers
        self.rng = rng
        self.ways = Ways(radio, rng)
        self.sharers: list[int] = []  # of the last shared train, until their transfers have begun
        self._detours: dict[int, tuple[int, list[int]]] = {}  # by target: until when it is tried first
        self.transfers: list[Transfer] = []  # at most a few for each neighbour and wave
        self.patience_ms = _PATIENCE_MS
        self.usual_tries = 300  # in hundredths
        self._deliver = deliver
        self._arriving: list[tuple[int, bytes, dict[int, bytes]]] = []  # origin, tag, cars. Newest last
        self._arrived: list[bytes] = []
        self._undelivered: list[tuple[int, type, bytes]] = []

    def parcel_of(self, hop: Hop) -> Parcel:
        parcel = Parcel(hop.pack(self.radio.layer.mesh_key), hop.kind, hop.kind is Fragment, hop.at > 0)
        parcel.wants_reply = False
        return parcel

    def share(self, bulk: bytes, motes: list[int]) -> None:
        """Send it once for all of them, if the link layer can. A `Transfer` of it to each must follow."""
        layer, count = self.radio.layer, -(-len(bulk) // CAR_BYTES)
        if len(motes) > 1 and layer.can_share() and 0 < count <= self.radio.budget.bulk_left():
            layer.share([(car, motes) for car in _cars_of(bulk, CAR_BYTES, (1 << count) - 1)])
            self.sharers = list(motes)

    def note_fading(self) -> None:
        self.ways.fading_until_s = int(self.timers.now_s) + _FADING_S

    def is_fading(self) -> bool:
        return self.timers.now_s < self.ways.fading_until_s

    def detour_to(self, mote: int) -> list[list[int]]:
        """Back along the one that has just brought a frame from it, if any has."""
        until_s, way = self._detours.get(mote, (0, []))
        return [way] if way and self.timers.now_s < until_s else []

    def is_sending(self, to: int, kind: type) -> bool:
        return any(one.to == to and one.kind is kind for one in self.transfers)

    def take_frame(self, sender: int, frame: bytes) -> bool:
        """Return whether that may have made anything due at once."""
        radio = self.radio
        radio.skip(sender, frame)
        if sender in self.ways.silent:
            self.ways.note_heard(sender, int(self.timers.now_s))
        hop = hops.open_hop(radio.layer.mesh_key, sender, radio.mote, frame)
        if hop is None:
            return False
        radio.opened += 1
        hop.at += 1
        way, body = hop.way, hop.body
        if len(way) > 2:
            self.note_fading()
        if hop.at + 1 < len(way):
            if radio.budget.bulk_left() > _HELPER_FRAMES_MIN:
                radio.layer.expect_calls("helping", AWAKE_S, 0, _HELPS_FOR_S)
                parcel = self.parcel_of(hop)
                parcel.tries = _HASTY_TRIES
                if hop.kind is not Missing and 0 < body[0] <= FRAGMENTS_MAX:
                    parcel.cars = radio.layer.train
                radio.post(parcel, way[hop.at + 1])
        elif hop.kind is Fragment:
            self._take_cars(way[0], body[1:2], [body])
        else:
            way.reverse()
            if len(way) == 2:
                self._detours.pop(way[1], None)
            elif way[-1] in radio.neighbours.table:
                if len(self._detours) >= _DETOURS_MAX:
                    self._detours.clear()
                self._detours[way[-1]] = int(self.timers.now_s) + _DETOUR_KEPT_S, way
            if hop.kind is Missing:
                self._take_answer(way, body)
            else:
                self._take_message(hop.kind, way, body[0], body[1:])
        return not radio.layer.acknowledges

    def _take_answer(self, back: list[int], body: bytes) -> None:
        """One that is no longer wanted shows a message that was repeated too soon."""
        digest = body[:DIGEST_BYTES]
        answered = [one for one in self.transfers if one.to == back[-1] and one.digest == digest]
        patience_ms = self.patience_ms * 31 // 32 if answered else 2 * self.patience_ms
        self.patience_ms = min(max(patience_ms, _PATIENCE_MS), _PATIENCE_MAX_MS)
        for transfer in answered:
            transfer.take_answer(int.from_bytes(body[DIGEST_BYTES:], "little"), back)

    def _take_message(self, kind: type, back: list[int], count: int, rest: bytes) -> None:
        layer, origin = self.radio.layer, back[-1]
        message, missing = rest, 0
        if 0 < count <= FRAGMENTS_MAX:
            message, missing = self._assemble(origin, count, rest)
        if count != UNANSWERED:
            answer = rest[:DIGEST_BYTES] if count else hops.digest_of(layer.mesh_key, rest)
            if missing:
                answer += missing.to_bytes(MISSING_BYTES, "little")
            parcel = self.parcel_of(Hop(Missing, back, 0, answer))
            parcel.wants_reply = missing > 0 and len(back) == 2
            self.radio.post(parcel, back[1])
        if not message:
            return
        if layer.acknowledges and len(self._undelivered) < _ARRIVING_MAX:
            self._undelivered.append((origin, kind, message))
            self.timers.within(_ORDER_S if count == UNANSWERED else _ANSWER_S, self._deliver_all)
        else:
            self._deliver(origin, kind, message)

    def _deliver_all(self) -> None:
        while self._undelivered:
            self._deliver(*self._undelivered.pop(0))

    def _assemble(self, origin: int, count: int, rest: bytes) -> tuple[bytes, int]:
        """The message, if it has just become whole, and a bit for each fragment that is missing."""
        digest, tag, head = (
            rest[:DIGEST_BYTES],
            rest[DIGEST_BYTES : DIGEST_BYTES + 1],
            rest[DIGEST_BYTES + 1 :],
        )
        if digest in self._arrived:
            return b"", 0
        cars = self._take_cars(origin, tag, self.radio.layer.train)
        numbers = range(FIRST_CAR, FIRST_CAR + count)
        parts = list(filter(None, map(cars.get, numbers)))
        if len(parts) < count:
            return b"", sum([1 << (number - FIRST_CAR) for number in numbers if not cars.get(number)])
        self._arriving.pop()
        message = head + b"".join(parts)
        if hops.digest_of(self.radio.layer.mesh_key, message) != digest:
            return b"", (1 << count) - 1
        self._arrived = self._arrived[1 - _ARRIVED_MAX :] + [digest]
        return message, 0

    def _take_cars(self, origin: int, tag: bytes, train: list[bytes]) -> dict[int, bytes]:
        """Return all of that message's, which becomes the newest."""
        cars: dict[int, bytes] = {}
        held = 0
        for one in list(self._arriving):
            if one[0] == origin and one[1] == tag:
                cars = one[2]
                self._arriving.remove(one)
            else:
                held += len(one[2])
        for car in train:
            if car[1:2] == tag and tag:
                cars[car[0]] = car[2:]
        if len(cars) > FRAGMENTS_MAX:  # so some are forged
            cars.clear()
        while len(self._arriving) >= _ARRIVING_MAX or held + len(cars) > _ARRIVING_FRAGMENTS_MAX:
            held -= len(self._arriving.pop(0)[2])
        self._arriving.append((origin, tag, cars))
        return cars


class Transfer:
    """One message on its way. `on_end` is told whether it arrived, unless it is stopped.

    One that `is_brief` takes no detour and makes no pause, and with no `on_end` it is sent only once.
    What arrives is `message` and then `bulk`. `period_s` and `tries` are a `Parcel`'s.
    """

    def __init__(
        self,
        courier: Courier,
        to: int,
        kind: type,
        message: bytes,
        on_end: Callable[[bool], None] | None = None,
        is_brief: bool = False,
        bulk: bytes = b"",
        period_s: float = 0.0,
        tries: int = 0,
    ) -> None:
        layer = courier.radio.layer
        self.to = to
        self.kind = kind
        self.ack_note = 0  # of the neighbour that last acknowledged it
        self._courier = courier
        self._on_end = on_end
        self._is_brief = is_brief
        self._effort = period_s, tries
        self._has_link_acks = layer.acknowledges
        self._count = 0
        head = len(message)
        message += bulk
        if is_shared := to in courier.sharers:
            courier.sharers.remove(to)
            is_shared = bool(bulk) and head <= HEAD_BYTES_MAX
        is_long = is_shared or len(message) > SHORT_BYTES_MAX
        self._may_be_answered = is_long or not (is_brief and (layer.acknowledges or not on_end))
        self.digest = hops.digest_of(layer.mesh_key, message) if self._may_be_answered else b""
        if is_long:
            self._size = size = CAR_BYTES if layer.acknowledges else FRAGMENT_BYTES
            if not is_shared:
                head = len(message) % size if len(message) % size <= HEAD_BYTES_MAX else 0  # it saves a frame
            self._tail = tail = message[head:]
            self._count = -(-len(tail) // size)
            message = self.digest + bytes((crc32(tail) & 0xFF,)) + message[:head]
        self._opening = message
        self._missing = (1 << self._count) - 1
        self._ways = [[courier.radio.mote, to]]  # the first is being tried
        if not (is_brief or is_shared):
            self._ways = courier.detour_to(to) + self._ways
        self._proven: list[list[int]] = []  # the detour by which it was last answered
        self._tries = self._passes = 0
        self._unanswered = 1  # tries since the last answer, by any way
        self._has_sent_fragments = self._is_answered = False  # in this try
        self._has_arrived = False
        self._pause_s = _PAUSE_MIN_S
        self._progress_s = int(courier.timers.now_s)
        self._parcel: Parcel | None = None
        self._first_hop = to  # of that
        courier.transfers.append(self)
        self._try(len(self._ways) == 1 and not is_shared)

    def stop(self) -> None:
        if self in self._courier.transfers:
            self._courier.transfers.remove(self)
            self._end_try()

    def _end_try(self) -> None:
        self._courier.timers.cancel(self._look)
        if self._parcel and not self._parcel.is_acknowledged:
            self._courier.radio.layer.withdraw(self._parcel, self._first_hop)
        self._parcel = None

    def _end(self, has_arrived: bool) -> None:
        self.stop()
        if self._on_end:
            self._on_end(has_arrived)

    def take_answer(self, missing: int, way: list[int]) -> None:
        """It has come back along that way, which therefore works."""
        courier = self._courier
        courier.usual_tries = min((3 * courier.usual_tries + 100 * self._unanswered) // 4, _USUAL_TRIES_MAX)
        self._unanswered = 1
        missing &= 0 if self._has_arrived else (1 << self._count) - 1
        has_gained = missing != self._missing and not missing & ~self._missing  # or it had to begin again
        self._missing = missing
        if has_gained or not self._has_link_acks:
            self._tries = 0
        if has_gained:
            self._progress_s = int(courier.timers.now_s)
        has_left = self._parcel is not None and self._parcel.is_acknowledged and not self._is_overdue()
        if not missing:
            self._has_arrived = True
            self._end_try()
            self._courier.timers.after(_ORDER_S * self._has_link_acks, self._look)
        elif has_gained or has_left or not self._has_sent_fragments:
            self._ways = [way] + [[way[0], self.to]] * (len(way) > 2)
            self._proven = [way] * (len(way) > 2)
            self._try(True)

    def _is_overdue(self) -> bool:
        return int(self._courier.timers.now_s) > self._progress_s + _GIVE_UP_S

    def _try(self, with_fragments: bool) -> None:
        """Fragments go only where they are likely to arrive, and only if all of them can be paid for."""
        courier, way = self._courier, self._ways[0]
        self._end_try()
        is_link = len(way) == 2
        cars: list[bytes] = []
        if with_fragments and self._count:
            cars = _cars_of(self._tail, self._size, self._missing)
            if len(cars) > courier.radio.budget.bulk_left():
                cars = []
            elif not is_link:
                cars = cars[:_RELAYED_MAX]
        self._has_sent_fragments = with_fragments
        self._is_answered = self._may_be_answered and not (
            self._has_link_acks and is_link and not self._count
        )
        first = bytes((self._count if self._is_answered else UNANSWERED,))
        self._parcel = parcel = courier.parcel_of(Hop(self.kind, way, 0, first + self._opening))
        self._first_hop = way[1]
        if self._has_link_acks:
            parcel.cars, parcel.wants_reply, parcel.on_end = (
                cars,
                is_link and self._is_answered,
                self._on_called,
            )
            parcel.period_s, parcel.tries = self._effort
            if not self._is_brief and self._passes < _HASTY_PASSES and courier.is_fading():
                parcel.tries = _HASTY_TRIES
        else:
            for car in cars:
                courier.radio.post(courier.parcel_of(Hop(Fragment, way, 0, car)), way[1])
            wait_ms = courier.patience_ms * (len(way) + self._tries) // 2  # since repeats slow all down
            courier.timers.after(wait_ms / 1_000, self._look)
        courier.radio.post(parcel, way[1])

    def _on_called(self) -> None:
        """The link layer is done with the parcel."""
        parcel, wait_s = self._parcel, _ORDER_S
        if self._is_answered and parcel and parcel.is_acknowledged:
            wait_s = _REPLY_S + (_AWAKE_HELPER_S if parcel.tries else _HELPER_S) * (len(self._ways[0]) - 2.0)
        self._courier.timers.after(wait_s, self._look)

    def _look(self) -> None:
        courier = self._courier
        if self._has_arrived:
            self._end(True)
            return
        if not self._ways:
            self._ways = [[courier.radio.mote, self.to]]
            self._try(False)
            return
        has_left = self._parcel is not None and self._parcel.is_acknowledged
        self.ack_note = self._parcel.ack_note if self._parcel else 0
        if not self._is_answered and (has_left or not self._has_link_acks):
            self._end(True)
        elif self._is_overdue():
            courier.ways.forget(self.to)  # its list may be out of date
            self._end(False)
        else:
            self._tries += 1
            self._unanswered += 1
            bare = _BARE_TRIES * courier.usual_tries // (100 if len(self._ways[0]) == 2 else 300)
            is_working = has_left and (len(self._ways[0]) == 2 or self._has_sent_fragments)
            if self._tries < (_TRIES * is_working if self._has_link_acks else bare):
                self._try(False)
            elif self._is_brief:
                self._end(False)
            else:
                self._end_try()
                self._take_next_way()

    def _take_next_way(self) -> None:
        courier = self._courier
        self._tries = 0
        if len(self._ways.pop(0)) == 2:
            self._ways = self._proven + courier.ways.detours(self.to)
        if self._ways:
            self._try(False)
        else:
            courier.timers.after(self._pause_s // 2 + courier.rng.randrange(self._pause_s), self._look)
            self._pause_s = min(3 * self._pause_s // 2, _PAUSE_MAX_S)
            self._passes += 1
