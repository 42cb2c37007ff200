"""Getting a message of any length to a neighbour, over the link or round it.

The receiver answers each message with the fragments that it lacks. Until that is none, the sender tries the
link, then a few detours, then pauses and begins again. A helper only passes frames on, and remembers nothing.
A message may arrive twice, late or never, and the round allows for each.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING, Final

from frostline.coding.primitives import Random
from frostline.formats import hops
from frostline.formats.hops import (
    DIGEST_BYTES,
    FRAGMENT_BYTES,
    FRAGMENTS_MAX,
    MISSING_BYTES,
    SHORT_BYTES_MAX,
    TAG_BYTES,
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
_GIVE_UP_S: Final = 450  # without progress: three times what most flickers last
_PAUSE_MIN_S: Final = 6  # after all ways have failed. It grows by half each time
_POLL_S: Final = 2  # long enough for a train and its answer
_PATIENCE_MAX_MS: Final = 30_000  # for an answer, where nothing acknowledges and neighbours are slow
_POLLS_FOR_A_REPLY: Final = 3  # where motes sleep: a reply that is lost is tried again at later samples
_POLLS_FOR_A_HELPER: Final = 4  # more, since it may be sampling only every 7.5 s
_TRIES: Final = 2  # of a link that acknowledges and does not answer. The link layer makes six of each
_BARE_TRIES: Final = 6  # of any way, where it does not
_RELAYED_MAX: Final = 24  # fragments at once, for which a helper has room
_HELPER_FRAMES_MIN: Final = 200  # that a helper keeps for its own work
_ARRIVING_MAX: Final = 6  # long messages
_ARRIVING_FRAGMENTS_MAX: Final = 72  # of those, so that one and a half of the longest fit
_ARRIVED_MAX: Final = 8  # whose digests are kept, in case the last answer was lost


class Courier:
    """`deliver` is given the origin, the kind and the bytes of each message that arrives."""

    def __init__(
        self, radio: "Transceiver", timers: "Timers", rng: Random, deliver: Callable[[int, type, bytes], None]
    ) -> None:
        self.radio = radio
        self.timers = timers
        self.rng = rng
        self.ways = Ways(radio, rng)
        self.last_way: list[int] = []  # back along the last detour that brought a frame
        self.transfers: list[Transfer] = []  # at most a few for each neighbour and wave
        self.patience_ms = 1_000 * _POLL_S
        self._deliver = deliver
        self._arriving: list[tuple[int, bytes, dict[int, bytes]]] = []  # origin, tag, fragments. Newest last
        self._arrived: list[bytes] = []

    def put(self, hop: Hop) -> Parcel:
        """Past the budget a frame is dropped, which to the rest is just loss."""
        parcel = Parcel(hop.pack(self.radio.layer.mesh_key), hop.kind, hop.kind is Fragment, hop.at > 0)
        self.radio.post(parcel, hop.way[hop.at + 1])
        return parcel

    def is_sending(self, to: int, kind: type) -> bool:
        return any(one.to == to and one.kind is kind for one in self.transfers)

    def take_frame(self, sender: int, frame: bytes) -> bool:
        """Return whether it was for this mote."""
        radio = self.radio
        radio.skip(sender, frame)
        if sender in self.ways.silent:
            self.ways.note_heard(sender, int(self.timers.now_s))
        hop = hops.open_hop(radio.layer.mesh_key, sender, radio.mote, frame)
        if hop is None:
            return False
        radio.opened += 1
        hop.at += 1
        if hop.at + 1 < len(hop.way):
            if radio.budget.bulk_left() > _HELPER_FRAMES_MIN:
                radio.layer.expect_calls("helping", AWAKE_S, 0, _HELPS_FOR_S)
                self.put(hop)
        elif hop.kind is Fragment:
            if len(hop.body) > TAG_BYTES and hop.body[TAG_BYTES] < FRAGMENTS_MAX:
                self._fragments(hop.way[0], hop.body)[hop.body[TAG_BYTES]] = hop.body[TAG_BYTES + 1 :]
                while sum([len(one[2]) for one in self._arriving]) > _ARRIVING_FRAGMENTS_MAX:
                    self._arriving.pop(0)
        else:
            back = list(reversed(hop.way))
            if len(back) > 2 or self.last_way[-1:] == back[-1:]:
                self.last_way = back
            if hop.kind is Missing:
                self._take_answer(back, hop.body)
            else:
                self._take_message(hop.kind, back, hop.body[0], hop.body[1:])
        return True

    def _take_answer(self, back: list[int], body: bytes) -> None:
        """One that is no longer wanted shows a message that was repeated too soon."""
        digest = body[:DIGEST_BYTES]
        answered = [one for one in self.transfers if one.to == back[-1] and one.digest == digest]
        patience_ms = self.patience_ms * 31 // 32 if answered else 2 * self.patience_ms
        self.patience_ms = min(max(patience_ms, 1_000 * _POLL_S), _PATIENCE_MAX_MS)
        for transfer in answered:
            transfer.take_answer(int.from_bytes(body[DIGEST_BYTES:], "little"), back)

    def _take_message(self, kind: type, back: list[int], count: int, rest: bytes) -> None:
        key, origin = self.radio.layer.mesh_key, back[-1]
        message, missing = rest, 0
        if 0 < count <= FRAGMENTS_MAX:
            message, missing = self._assemble(origin, count, rest)
        if count != UNANSWERED:
            answer = missing.to_bytes(MISSING_BYTES, "little") if missing else b""
            self.put(
                Hop(Missing, back, 0, (rest[:DIGEST_BYTES] if count else hops.digest_of(key, rest)) + answer)
            )
        if message:
            self._deliver(origin, kind, message)

    def _assemble(self, origin: int, count: int, digest: bytes) -> tuple[bytes, int]:
        """The message, if it has just become whole, and a bit for each fragment that is missing."""
        if digest in self._arrived:
            return b"", 0
        fragments = self._fragments(origin, digest)
        if missing := sum([1 << number for number in range(count) if number not in fragments]):
            return b"", missing
        self._arriving.pop()
        message = b"".join([fragments[number] for number in range(count)])
        if hops.digest_of(self.radio.layer.mesh_key, message) != digest:
            return b"", (1 << count) - 1
        self._arrived = self._arrived[1 - _ARRIVED_MAX :] + [digest]
        return message, 0

    def _fragments(self, origin: int, digest: bytes) -> dict[int, bytes]:
        """Those of that message, which becomes the newest."""
        tag = digest[:TAG_BYTES]
        same = [one for one in self._arriving if one[0] == origin and one[1] == tag]
        others = [one for one in self._arriving if one[0] != origin or one[1] != tag]
        self._arriving = others[1 - _ARRIVING_MAX :] + (same or [(origin, tag, {})])
        return self._arriving[-1][2]


class Transfer:
    """One message on its way. `on_end` is told whether it arrived, unless it is stopped.

    One that `is_brief` takes no detour and makes no pause, and with no `on_end` it is sent only once.
    """

    def __init__(
        self,
        courier: Courier,
        to: int,
        kind: type,
        message: bytes,
        on_end: Callable[[bool], None] | None = None,
        is_brief: bool = False,
    ) -> None:
        self.to = to
        self.digest = hops.digest_of(courier.radio.layer.mesh_key, message)
        self._courier = courier
        self.kind = kind
        self._message = message
        self._on_end = on_end
        self._is_brief = is_brief
        self._count = -(-len(message) // FRAGMENT_BYTES) if len(message) > SHORT_BYTES_MAX else 0
        self._has_link_acks = courier.radio.layer.acknowledges
        self._is_answered = bool(self._count) or not (is_brief and (self._has_link_acks or not on_end))
        self._missing = (1 << self._count) - 1
        self._ways = [[courier.radio.mote, to]]  # the first is being tried
        if len(courier.last_way) > 2 and courier.last_way[-1] == to and not is_brief:
            self._ways.insert(0, courier.last_way)
        self._tries = self._polls = 0
        self._has_sent_fragments = self._is_hasty = False  # in this try
        self._pause_s = _PAUSE_MIN_S
        self._progress_s = int(courier.timers.now_s)
        self._parcel: Parcel | None = None
        courier.transfers.append(self)
        self._try(len(self._ways) == 1)

    def stop(self) -> None:
        if self in self._courier.transfers:
            self._courier.transfers.remove(self)
            self._courier.timers.cancel(self._poll)

    def _end(self, has_arrived: bool) -> None:
        self.stop()
        if self._on_end:
            self._on_end(has_arrived)

    def take_answer(self, missing: int, way: list[int]) -> None:
        """It has come back along that way, which therefore works."""
        missing &= (1 << self._count) - 1
        has_gained = missing != self._missing and not missing & ~self._missing  # or it had to begin again
        self._missing = missing
        if has_gained:
            self._tries, self._progress_s = 0, int(self._courier.timers.now_s)
        if not missing:
            self._end(True)
        elif has_gained or not self._has_sent_fragments:
            self._ways = [way] + [[way[0], self.to]] * (len(way) > 2)
            self._try(True)

    def _try(self, with_fragments: bool) -> None:
        """Fragments go only where they are likely to arrive, and only if all of them can be paid for."""
        courier, way = self._courier, self._ways[0]
        numbers = [number for number in range(self._count) if self._missing >> number & 1]
        if with_fragments and len(numbers) <= courier.radio.budget.bulk_left():
            for number in numbers[: _RELAYED_MAX if len(way) > 2 else FRAGMENTS_MAX]:
                data = self._message[number * FRAGMENT_BYTES : (number + 1) * FRAGMENT_BYTES]
                courier.put(Hop(Fragment, way, 0, self.digest[:TAG_BYTES] + bytes((number,)) + data))
        first = bytes((self._count if self._is_answered else UNANSWERED,))
        self._parcel = courier.put(
            Hop(self.kind, way, 0, first + (self.digest if self._count else self._message))
        )
        self._has_sent_fragments = with_fragments
        # Where links fade all are awake, and another way is quicker than the link layer's last tries.
        self._is_hasty = not self._is_brief and int(courier.timers.now_s) < courier.ways.fading_until_s
        self._polls = _POLLS_FOR_A_REPLY + (1 if self._is_hasty else _POLLS_FOR_A_HELPER) * (len(way) - 2)
        bare_ms = courier.patience_ms * (len(way) + self._tries) // 2  # since repeats slow all down
        courier.timers.after(_POLL_S if self._has_link_acks else bare_ms / 1_000, self._poll)

    def _poll(self) -> None:
        courier = self._courier
        if not self._ways:
            self._ways = [[courier.radio.mote, self.to]]
            self._try(False)
            return
        has_left = self._parcel is not None and self._parcel.is_acknowledged
        is_calling = courier.radio.layer.is_calling(self._ways[0][1])
        self._polls -= has_left or self._is_hasty
        if not self._is_answered and (has_left or not self._has_link_acks):
            self._end(True)
        elif int(courier.timers.now_s) > self._progress_s + _GIVE_UP_S:
            courier.ways.forget(self.to)  # its list may be out of date
            self._end(False)
        elif self._polls > 0 and (has_left or is_calling):
            courier.timers.after(_POLL_S, self._poll)
        else:
            self._tries += 1
            is_working = has_left and (len(self._ways[0]) == 2 or self._has_sent_fragments)
            if self._tries < (_TRIES * is_working if self._has_link_acks else _BARE_TRIES):
                self._try(False)
            elif self._is_brief:
                self._end(False)
            else:
                self._take_next_way()

    def _take_next_way(self) -> None:
        courier = self._courier
        self._tries = 0
        if len(self._ways.pop(0)) == 2:
            self._ways = courier.ways.detours(self.to)
        if self._ways:
            self._try(False)
        else:
            courier.timers.after(self._pause_s // 2 + courier.rng.randrange(self._pause_s), self._poll)
            self._pause_s += self._pause_s // 2
