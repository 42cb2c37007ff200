"""The interface of a link layer, which gets frames to neighbours and decides when the radio is on.

The rest of the mote hands it frames, says whom each is for, and tells it when to expect calls. It assumes
only that a frame may be lost, delayed or repeated. The implementations are in mote/link_layers/ and rivals/.

A radio that sleeps listens only in brief *samples* of the channel. An *order* tells the radio what to send or
listen for, and when. A *parcel* is a frame with its options for delivery, and a *car* is a fragment of a long
message. The *host* is the program that runs the mote, and gives it a radio, a flash and a clock.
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
        # It finds RAM for a neighbour's train of so many frames, and says how many to take.
        self.train_room: Callable[[int, int], int] = lambda _, frames: frames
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

        `deliver` is to be called with each frame that arrives and its sender, and may send frames in reply.
        """

    def send(self, frame: bytes, kind: type, to: Sequence[int]) -> None:
        """Send a frame that is within the budget. `kind` is the type of its message."""
        self._budget.charge()
        self.outbox.append(frame)

    def post(self, parcel: Parcel, to: int) -> None:
        """Send a frame as `send` does, in a parcel from which the mote can learn the frame's fate."""
        self.send(parcel.frame, parcel.kind, (to,))

    def withdraw(self, parcel: Parcel, to: int) -> None:
        """Take back a queued `parcel` for the neighbour `to`, since it need no longer go. Its callback is not
        called.
        """

    def expect_calls(self, reason: str, period_s: float, in_s: float, for_s: float) -> None:
        """Ask the radio to sample the channel about every `period_s`, starting in `in_s` and for `for_s`."""

    def meet(self, awaited: dict[int, float], partners: dict[int, float], for_s: float) -> None:
        """Ask the radio to listen for certain neighbours only, for `for_s`. This replaces the last such
        request.

        `awaited` gives the seconds between this mote's samples for each neighbour. `partners` gives the same
        for the neighbours that listen for this mote.
        """

    def note_connected(self, lacks_motes: bool) -> None:
        """Note that the mote has just reached most of the mesh in a round."""

    def note_too_few(self) -> None:
        """Note that the mote has just reached too few others for a seal."""

    def can_share(self) -> bool:
        """Whether the layer can now send one burst of frames to several neighbours at once."""
        return False

    def share(self, cars: Sequence[bytes], motes: list[int]) -> None:
        """Send the fragments `cars` once for all of `motes`. Each mote gets them with its next parcel."""

    def note_bytes(self, count: int) -> None:
        """Count bytes that the mote has sent or heard, as an estimate of the energy that it has used."""
        self.air_bytes += count

    def read_clock(self, clock_s: float) -> None:
        """Give the layer the hardware clock's time, at the start of each call from the host into the mote."""

    def resume(self, result: Result) -> None:
        """Handle the `result` of the radio's last order."""

    def poll(self) -> None:
        """Let the layer start any new work, at the end of each call from the host into the mote."""

    def hold_back(self) -> None:
        """Drop the frames that this call has queued for the radio, because the budget counts as spent."""
        self.outbox.clear()

    def allow_for_line(self, s_per_byte: float) -> None:
        """Tell the layer that the radio is at the end of a serial line, on which each byte takes
        `s_per_byte`.
        """

    def expects_jumps(self) -> bool:
        """Whether the layer reads the clock so often that a sudden gap in it more likely means a jump than a
        pause.
        """
        return False

    def latency_s(self, neighbour: int) -> float:
        """How long a frame may wait for that neighbour to wake."""
        return 0.0

    def cancel(self, kind: type, neighbour: int) -> None:
        """Drop any waiting frames of this `kind` for `neighbour`, which need no longer arrive."""

    def try_briefly(self, neighbour: int) -> None:
        """Give the frame last queued for `neighbour` only a try or two."""

    def failures(self, neighbour: int) -> int:
        """How many messages in a row the layer has failed to deliver to `neighbour`.

        It is always 0 for a layer that only broadcasts.
        """
        return 0

    def is_under(self, key: bytes, sender: int, frame: bytes) -> bool:
        """Whether a frame that has just come off the air shows that its sender uses that key."""
        return open_frame(key, sender, frame) is not None

    def rejoin(self) -> None:
        """Look for neighbours afresh, since the mote was long shut out of the mesh and can now be
        understood.
        """

    # Across a reboot

    def time_hint(self) -> tuple[int, ...] | None:
        """The timing that the layer wants saved, to find its neighbours quickly after a reboot, or None."""
        return None

    def renew_hint(self, peers: Sequence[int]) -> None:
        """Include the timing of these `peers` when the layer's timing is next saved for a reboot
        (`time_hint`).
        """

    def resume_time(self, hint: tuple[int, ...]) -> bool:
        """Restore the timing that was saved before a reboot. Return whether it is recent enough
        to be tried.
        """
        return False
