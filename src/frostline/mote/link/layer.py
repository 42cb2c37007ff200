"""The interface of a link layer, which gets frames to neighbours and decides when the radio is on.

The rest of the mote hands it frames, says whom each is for, and tells it when to expect calls. It assumes
only that a frame may be lost, delayed or repeated. The implementations are in mote/link_layers/ and rivals/.
"""

from collections.abc import Callable, Sequence
from typing import ClassVar, Final

from frostline.formats.frames import open_frame
from frostline.mote.link.context import LinkContext as LinkContext
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import Order, Result

EVERYONE: Final[tuple[int, ...]] = ()  # as the neighbours whom a frame is for


class LinkLayer:
    """This base class is the link layer of a device that is always listening and has its own medium access.

    It puts each frame in `outbox` at once, and the host broadcasts it. The ideal radio is such a device.
    """

    # Whether a frame reaches only those whom it is for. If so, nothing is overheard, and the link layer
    # finds the neighbours and measures the links itself.
    is_addressed: ClassVar[bool] = False
    needs_hellos: ClassVar[bool] = False  # though it is addressed: it leaves measuring links to them
    hint_fields: ClassVar[int] = 0  # the length of its `time_hint`
    acknowledges: ClassVar[bool] = False  # a `Parcel`, which it tries until then, and carries with its cars
    shares_bursts: ClassVar[bool] = False  # see `share`
    keeps_meetings: ClassVar[bool] = False  # see `meet`
    overhears: ClassVar[bool] = True  # a frame that is for others usually arrives too

    def __init__(self, context: LinkContext) -> None:
        self.outbox: list[bytes] = []
        self.order: Order | None = None  # for a radio that sleeps; the host takes it
        self.air_bytes = 0.0  # the mote's own estimate of its energy, as so many bytes sent or heard
        # It finds RAM for up to so many frames of a train, and says how many. A round's pages share that.
        self.train_room: Callable[[int], int] = lambda frames: frames
        self.ack_note = 0  # three bytes for whoever calls, where it `acknowledges`
        self.train: list[bytes] = []  # that came with the frame which is being delivered
        self._budget = context.budget
        self.mesh_key = context.config.mesh_key  # mote/keys.py sets this and the next
        self.next_key = b""

    @staticmethod
    def messages_in(frame: bytes) -> list[bytes]:
        """The messages that a frame on the air carries, as far as anyone can tell without a key."""
        return [frame]

    def start(self, deliver: Callable[[int, bytes], None]) -> None:
        """Start the layer after a boot.

        `deliver` takes a sender and its frame, and may send frames in reply.
        """

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        """Send a frame that is within the budget. `kind` is the type of its message."""
        self._budget.charge()
        self.outbox.append(frame)

    def post(self, parcel: Parcel, to: int) -> None:
        """Send a frame as `send` does, in a parcel from which the mote can learn the frame's fate."""
        self.send(parcel.frame, parcel.kind, (to,))

    def withdraw(self, parcel: Parcel, to: int) -> None:
        """Drop a parcel that need no longer go. Nobody is told of its end."""

    def expect_calls(self, reason: str, period_s: float, in_s: float, for_s: float) -> None:
        """Listen about so often, from then and for so long."""

    def meet(self, awaited: dict[int, float], partners: dict[int, float], for_s: float) -> None:
        """For so long, listen for each of the `awaited` neighbours, with so many seconds between samples.

        Each of the `partners` is taken to listen so for this mote. This replaces the last such request.
        """

    def note_connected(self, lacks_motes: bool) -> None:
        """The mote has just reached most of the mesh."""

    def note_too_few(self) -> None:
        """Note that the mote has just reached too few others for a seal."""

    def can_share(self) -> bool:
        """Whether it would take a train for several neighbours just now."""
        return False

    def share(self, cars: Sequence[bytes], motes: list[int]) -> None:
        """Send them once for all those neighbours. They arrive with the next parcel for each."""

    def note_bytes(self, count: int) -> None:
        """The mote has sent or heard so many bytes."""
        self.air_bytes += count

    def read_clock(self, clock_s: float) -> None:
        """A call into the mote begins."""

    def resume(self, result: Result) -> None:
        """The radio has carried out the last order."""

    def poll(self) -> None:
        """A call into the mote is ending, and may have given the link layer something new to do."""

    def hold_back(self) -> None:
        """What this call has left for the radio must not go, and the budget counts as spent."""
        self.outbox.clear()

    def allow_for_line(self, s_per_byte: float) -> None:
        """Allow for a serial line to the radio, which orders and their outcomes take time to cross."""

    def expects_jumps(self) -> bool:
        """Whether it has been reading the clock so often that a late result is mostly a jump."""
        return False

    def latency_s(self, neighbour: int) -> float:
        """How long a frame may wait for that neighbour to wake."""
        return 0.0

    def cancel(self, kind: type, neighbour: int) -> None:
        """Frames of that kind need no longer reach that neighbour."""

    def try_briefly(self, neighbour: int) -> None:
        """What was last sent to that neighbour is worth only a try or two."""

    def failures(self, neighbour: int) -> int:
        """How many times in a row it has given up on that neighbour, if it `is_addressed`."""
        return 0

    def is_under(self, key: bytes, sender: int, frame: bytes) -> bool:
        """Whether a frame that has just come off the air shows that its sender uses that key."""
        return open_frame(key, sender, frame) is not None

    def rejoin(self) -> None:
        """The mote has been out of touch with the mesh for long, and can now be understood again."""

    # Across a reboot

    def time_hint(self) -> tuple[int, ...] | None:
        """What it would need of its time after a reboot. With None, the mote keeps no hint at all."""
        return None

    def renew_hint(self, peers: Sequence[int]) -> None:
        """Put these peers in the next hint, which is to be written anyway."""

    def resume_time(self, hint: tuple[int, ...]) -> bool:
        """Return whether the hint is recent enough to be tried."""
        return False
