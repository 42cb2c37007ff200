"""The count of an uplink's bytes in the last hour, which a limit is held against.

Time here is only the time for which the gateway has run. No clock that jumps, and no reboot, can therefore
make an hour pass early. The price is that what a gateway sent before an outage still counts after it.
"""

from struct import Struct

_MINUTES = 61  # so that the oldest byte has left any span of 60 minutes before it is forgotten
_PACKED = Struct(f"<d{_MINUTES}Q")  # of a fixed size, so that saving it takes no new space on the disk


class Allowance:
    """`packed` is what `pack` gave before the last stop, or empty."""

    def __init__(self, packed: bytes = b"") -> None:
        run_s, *spent = _PACKED.unpack(packed or bytes(_PACKED.size))
        self.run_s: float = run_s
        self._spent: list[int] = spent  # by minute, the newest first

    def pack(self) -> bytes:
        return _PACKED.pack(self.run_s, *self._spent)

    def let_pass(self, seconds: float) -> None:
        minutes = int((self.run_s + seconds) // 60 - self.run_s // 60)
        self.run_s += seconds
        self._spent = ([0] * min(minutes, _MINUTES) + self._spent)[:_MINUTES]

    def spend(self, size: int) -> None:
        self._spent[0] += size

    def spent(self, minutes: int = _MINUTES) -> int:
        return sum(self._spent[:minutes])
