"""What the mote hands to medium access control (MAC), and what it is told of its fate."""

from collections.abc import Callable, Sequence


class Parcel:
    """A frame to be sent. The MAC compares `kind`s, and knows nothing else of them."""

    def __init__(self, frame: bytes, kind: type, is_bulk: bool = False, is_relayed: bool = False) -> None:
        self.frame = frame
        self.kind = kind
        self.is_bulk = is_bulk  # one of many, of which any may be lost: it is sent once, and not acknowledged
        self.is_relayed = is_relayed  # the mote keeps it nowhere else
        self.is_acknowledged = False  # by the neighbour's radio
        self.cars: Sequence[bytes] = ()  # bare frames that follow it once as a train, and arrive with it
        self.wants_reply = True  # at once, so the sender listens for one
        self.is_asked_for = False  # again, if it is lost. As a reply it then needs no acknowledgement
        self.period_s = 0.0  # of the neighbour's samples, if the sender knows better than the MAC
        self.tries = 0  # if so few will do on a good link. Failing then says nothing of the neighbour
        self.misses = 0  # tries before the one that was acknowledged
        self.ack_note = 0  # three bytes that the neighbour has had its radio acknowledge with
        self.on_end: Callable[[], None] | None = None  # told once it is acknowledged or given up

    def end(self, is_acknowledged: bool) -> None:
        self.is_acknowledged = is_acknowledged
        if self.on_end:
            self.on_end()
