"""What a protocol may ask of medium access control (MAC). It works by whole exchanges.

Nothing here waits. A frame goes when its neighbour next listens, and an answer comes in a later call into the
mote.
"""

from collections.abc import Callable, Sequence
from typing import Protocol


class Parcel:
    """A frame to be sent. The MAC compares `kind`s, and knows nothing else of them."""

    def __init__(
        self,
        frame: bytes,
        kind: type,
        is_bulk: bool = False,
        is_relayed: bool = False,
        replaces: bool = False,
    ) -> None:
        self.frame = frame
        self.kind = kind
        self.is_bulk = is_bulk  # one of many, of which any may be lost: it is sent once, and not acknowledged
        self.is_relayed = is_relayed  # the mote keeps it nowhere else
        self.replaces = replaces  # any other of its kind that still waits
        self.is_acknowledged = False  # by the neighbour's radio
        self.cars: Sequence[bytes] = ()  # bare frames that follow it once as a train, and arrive with it
        self.wants_reply = True  # at once, so the sender listens for one
        self.period_s = 0.0  # of the neighbour's samples, if the sender knows better than the MAC
        self.tries = 0  # if so few will do on a good link. Failing then says nothing of the neighbour
        self.misses = 0  # tries before the one that was acknowledged
        self.ack_note = 0  # three bytes that the neighbour has had its radio acknowledge with
        self.on_end: Callable[[], None] | None = None  # told once it is acknowledged or given up

    def end(self, is_acknowledged: bool) -> None:
        self.is_acknowledged = is_acknowledged
        if self.on_end:
            self.on_end()

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Parcel)
            and self.frame == other.frame
            and self.kind is other.kind
            and self.cars == other.cars
            and self.on_end == other.on_end
        )


class Mac(Protocol):
    """A frame may be lost, delayed or repeated. A message never overtakes bulk for the same neighbour."""

    def send(self, parcel: Parcel, to: int) -> None: ...

    def share(self, burst: list[tuple[bytes, Sequence[int]]]) -> None:
        """Send these bulk frames once, each for the neighbours named with it, if it `can_share`."""

    def can_share(self) -> bool: ...

    def try_briefly(self, neighbour: int) -> None:
        """What now waits for that neighbour is worth only a try or two."""

    def cancel(self, kinds: frozenset[type], neighbour: int | None = None) -> None: ...

    def is_sending(self, kind: type) -> bool: ...

    def expect_calls(self, reason: str, period_s: float, in_s: float, for_s: float) -> None:
        """Listen about so often, from then and for so long. It replaces what was said for the same reason."""

    def failures(self, neighbour: int) -> int:
        """How many times in a row it has given that neighbour up."""

    def latency_s(self, neighbour: int) -> float:
        """How long a frame may wait for that neighbour to listen."""

    def measure(self, neighbour: int) -> None:
        """Ask that neighbour how well it hears this mote."""

    def note_connected(self, lacks_motes: bool) -> None:
        """The mote has just reached most of the mesh. A lost neighbour is searched for only if any lack."""
