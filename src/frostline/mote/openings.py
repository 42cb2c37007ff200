"""Tells the drone's openings and probes from recordings of them, as far as their nonces can.

Each sortie draws a name, and counts its nonces. What holds between two visits of the real drone, in one boot:

- A nonce is new at most once, however many sorties were recorded.
- A sortie's nonces are new whatever its clock and those of others showed, unless more sorties than the mote
  remembers were dated after it.
"""

from frostline.formats.visit import NONCE_PART_BYTES, parts_of_nonce

SORTIES_MAX = 16
# The ranks of a nonce. A recording of a sortie that never came in reach is new, but seldom the latest.
OLD, NEW, LATEST = 0, 1, 2


class Nonces:
    """Those that the mote has heard."""

    def __init__(self, visited_s: int = 0) -> None:
        """A boot knows only when the last visit was."""
        self._last: dict[bytes, bytes] = {}  # by sortie
        self._forgotten = b""  # the latest of any other sortie
        self._latest = visited_s.to_bytes(NONCE_PART_BYTES, "big") if visited_s else b""

    def hear(self, nonce: bytes) -> tuple[int, bool]:
        """Its rank, and whether it is the first of its sortie in that second of the drone's clock."""
        second, count, sortie = parts_of_nonce(nonce)
        nonce = second + count + sortie
        last_second, last_count, _ = parts_of_nonce(self._last.get(sortie, b""))
        if count <= last_count if sortie in self._last else nonce <= self._forgotten:
            return OLD, False
        if sortie not in self._last and len(self._last) == SORTIES_MAX:
            earliest = min(self._last.values())
            del self._last[parts_of_nonce(earliest)[2]]
            self._forgotten = max(self._forgotten, earliest)
        self._last[sortie] = nonce
        self._latest = max(self._latest, nonce)
        return LATEST if nonce == self._latest else NEW, second != last_second

    def prove(self, nonce: bytes) -> None:
        """It is of the real drone, which is here now. So what was dated later may have had a fast clock."""
        self._latest = b"".join(parts_of_nonce(nonce))
        self._forgotten = min(self._forgotten, self._latest)
