"""The seam between messages and frames. Every frame that a mote sends or receives passes through here.

The rest of the mote calls `send`, and is given what `receive` returns. It assumes only that a message may be
lost, delayed or repeated. This implementation is always listening, and sends at once.
"""

from frostline.formats.frames import (
    KINDS,
    Coded,
    Fragment,
    Hello,
    Join,
    Message,
    RoundQuery,
    TreeBeacon,
    open_frame,
    pack_frame,
)
from frostline.formats.survey import MoteConfig
from frostline.mote.link.budget import TxBudget
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.rtt import RttEstimator
from frostline.mote.time.timers import STEP_S

COALESCE_S = 3 * STEP_S  # a message to a leaf waits this long, to share a frame with those to others
_OVERHEAD_BYTES = 17  # of the MAC and PHY layers
_NO_SEQUENCE = -1
_BEACONS: frozenset[type] = frozenset((Hello, RoundQuery, TreeBeacon))
_SHORT_KINDS: frozenset[type] = frozenset(KINDS) - {Fragment}


class Transceiver:
    """Authenticates, meters and queues frames, and measures links by those that arrive.

    Sequence numbers count the beacons, which are meant for all. Where motes `overhear`, they count the other
    short frames too, which makes for better estimates.
    """

    def __init__(self, config: MoteConfig, budget: TxBudget, overhear: bool) -> None:
        self.mote = config.mote  # its own address
        self.budget = budget
        self.neighbours = NeighbourTable(config.mote)
        self.rtt = RttEstimator()
        self.outbox: list[bytes] = []
        self.round_name = b""  # which the MAC of a round's frames binds
        self.air_bytes = 0.0  # sent and heard: the mote's own estimate of its energy
        self._mesh_key = config.mesh_key
        self._sequence = 0
        self._numbered = _SHORT_KINDS if overhear else _BEACONS

    def send(self, message: Message) -> None:
        """Past the budget a frame is dropped, which to the rest of the protocol is just loss."""
        kind = type(message)
        is_bulk = kind is Coded or kind is Fragment
        if not self.budget.allows(is_bulk) or (kind is Join and not self.budget.take_join()):
            return
        if kind in self._numbered:
            self._sequence += 1
        frame = pack_frame(self._mesh_key, self.round_name, self.mote, self._sequence, message)
        self.budget.charge()
        self.air_bytes += len(frame) + _OVERHEAD_BYTES
        self.outbox.append(frame)

    def receive(self, sender: int, frame: bytes) -> Message | None:
        """The frame's message, if it is authentic."""
        self.air_bytes += len(frame) + _OVERHEAD_BYTES
        opened = open_frame(self._mesh_key, self.round_name, sender, frame)
        if opened is None:
            return None
        message, sequence = opened
        self.neighbours.note_frame(sender, sequence if type(message) in self._numbered else _NO_SEQUENCE)
        return message

    def skip(self, sender: int, frame: bytes) -> None:
        """Count a codeword that is not worth opening."""
        self.air_bytes += len(frame) + _OVERHEAD_BYTES
        self.neighbours.note_frame(sender, _NO_SEQUENCE)
