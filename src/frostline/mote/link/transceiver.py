"""The seam between messages and frames. Every frame that a mote sends or receives passes through here.

The rest of the mote calls `send`, and is given what `receive` returns. It assumes only that a message may be
lost, delayed or repeated. Below is a link layer (layer.py), which decides when each frame goes.
"""

from collections.abc import Sequence

from frostline.formats.cc2420 import OVERHEAD_BYTES
from frostline.formats.frames import KINDS, Hello, Message, open_frame, pack_frame
from frostline.mote.link.layer import EVERYONE, LinkContext, LinkLayer
from frostline.mote.link.mac import Parcel
from frostline.mote.link.retransmit import RetryPolicy

_CALLS_MAX = 4  # for one message, on average, over the poorest link that promise 7 counts on
_NO_SEQUENCE = -1


class Transceiver:
    """Authenticates, meters and queues frames, and measures links by those that arrive.

    Sequence numbers count the beacons, which are meant for all. Where motes overhear, they count the other
    short frames too, which makes for better estimates.
    """

    def __init__(self, context: LinkContext, layer: LinkLayer) -> None:
        self.mote = context.config.mote  # its own address
        self.budget = context.budget
        self.neighbours = context.neighbours
        self.layer = layer
        self.is_addressed = layer.is_addressed
        self.says_hellos = layer.needs_hellos or not layer.is_addressed
        self.opened = 0  # authentic frames, by which a host can tell that its key is the neighbours'
        self.answer_ms = 0  # which a host sets, if it knows that answers take at least so long
        self._sequence = 0
        self._numbered: frozenset[type] = frozenset(KINDS)
        if layer.is_addressed:
            self._numbered = frozenset((Hello,) if layer.needs_hellos else ())

    def send(self, message: Message, to: Sequence[int] = EVERYONE) -> None:
        """Past the budget a frame is dropped, which to the rest of the protocol is just loss."""
        kind = type(message)
        if not self.budget.allows(is_bulk=False):
            return
        if kind in self._numbered:
            self._sequence += 1
        frame = pack_frame(self.layer.mesh_key, self.mote, self._sequence, message)
        self.layer.note_bytes(len(frame) + OVERHEAD_BYTES)
        self.layer.send(frame, kind, to)

    def post(self, parcel: Parcel, to: int) -> None:
        """As `send`, of a frame that is packed already."""
        if self.budget.allows(parcel.is_bulk):
            self.layer.note_bytes(len(parcel.frame) + OVERHEAD_BYTES)
            self.layer.post(parcel, to)
        else:
            parcel.end(False)

    def paced(self, policy: RetryPolicy, neighbour: int) -> RetryPolicy:
        """The policy, slowed so that each try has had time to reach the neighbour before the next."""
        calls = min(1 / self.neighbours[neighbour].prr_round_trip, _CALLS_MAX) if self.is_addressed else 1.0
        return policy.no_faster_than(calls * self.layer.latency_s(neighbour))

    def receive(self, sender: int, frame: bytes) -> Message | None:
        """The frame's message, if it is authentic."""
        self.layer.note_bytes(len(frame) + OVERHEAD_BYTES)
        opened = open_frame(self.layer.mesh_key, sender, frame)
        if opened is None:
            return None
        self.opened += 1
        message, sequence = opened
        self.neighbours.note_frame(sender, sequence if type(message) in self._numbered else _NO_SEQUENCE)
        return message

    def skip(self, sender: int, frame: bytes) -> None:
        """Count a frame that the round opens itself."""
        self.layer.note_bytes(len(frame) + OVERHEAD_BYTES)
        self.neighbours.note_frame(sender, _NO_SEQUENCE)
