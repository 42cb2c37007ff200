"""Counting the bytes that a gateway's uplink sends, minute by minute, to keep it under a limit of bytes an
hour.

Time here is only the time for which the gateway has run. No clock that jumps, and no reboot, can therefore
make an hour pass early. The price is that what a gateway sent before an outage still counts after it.
"""

from itertools import accumulate
from operator import sub
from struct import Struct

_HOUR = 61  # minutes, so that a byte has left every span of 60 before it ceases to count
_PACKED = Struct(f"<d{_HOUR}Q{2 * _HOUR}Q")  # of a fixed size, so that saving it takes no new space


class Allowance:
    """The bytes that an uplink has sent in each recent minute.

    `packed` is what `pack` returned before the gateway last stopped, or is empty.
    """

    def __init__(self, packed: bytes = b"") -> None:
        run_s, *counts = _PACKED.unpack(packed or bytes(_PACKED.size))
        self.run_s: float = run_s
        self._spent: list[int] = counts[:_HOUR]  # by minute, the newest first
        self._fresh: list[int] = counts[_HOUR:]  # the part of that which fresh items took, over two hours

    def pack(self) -> bytes:
        return _PACKED.pack(self.run_s, *self._spent, *self._fresh)

    def let_pass(self, seconds: float) -> None:
        minutes = int((self.run_s + seconds) // 60 - self.run_s // 60)
        self.run_s += seconds
        for counts in self._spent, self._fresh:
            counts[:] = ([0] * min(minutes, len(counts)) + counts)[: len(counts)]

    def spend(self, size: int, fresh: int = 0) -> None:
        self._spent[0] += size
        self._fresh[0] += fresh

    def spent(self) -> int:
        """The bytes that were sent in the last hour."""
        return sum(self._spent)

    def fresh_to_come(self) -> int:
        """The bytes of the limit to leave unused by a backlog, so that no new reading of the next hour has to
        wait.

        Any span of the next hour is taken to bring as many as the busiest such span of the last two hours.
        """
        sums, freed = [0, *accumulate(self._fresh)], [0, *accumulate(reversed(self._spent))]
        busiest: list[int] = [max(map(sub, sums[span + 1 :], sums)) for span in range(_HOUR)]
        return max(most - freed[span] for span, most in enumerate(busiest))
