"""The proof that pending readings are in the drone's archive (promise 3).

The drone's notice has a digest of the readings that it has archived. The mote reads them again, and
believes the notice only if it gets the same digest. From that same read it keeps a digest of each segment.
A reading is *fetched* only while its segment still reads with that digest. So the proof names the readings
by their contents, and no rollback, misread or stale register can stretch it over another.

A *segment* is the part of the flash that is erased at one time. A *digest* is a checksum.
"""

from frostline.coding.primitives import crc32
from frostline.mote.store.registers import FETCHED, Registers
from frostline.mote.store.stream import POSITION_BYTES, Entry

_DIGEST_BYTES = 4
DIGESTS_MAX = 60  # as many segments as readings can have, and they just fit a register


def with_entry(digest: int, one: Entry) -> int:
    """Extend the running digest of a segment's entries by the entry `one`."""
    return crc32(one.position.to_bytes(POSITION_BYTES, "big") + one.record, digest)


class Fetched:
    """The saved proofs of fetched readings: for each segment, a digest of its entries before position
    `until`.
    """

    def __init__(self, saved: Registers) -> None:
        self._saved = saved
        self.until = int.from_bytes(saved.get(FETCHED)[:POSITION_BYTES], "big")

    def index_of(self, digest: int) -> int:
        """The position of the proof with this digest among `digests()`, or -1 if there is none."""
        digests = self.digests()
        return digests.index(digest) if digest in digests else -1

    def digests(self) -> list[int]:
        packed = self._saved.get(FETCHED)
        starts = range(POSITION_BYTES, len(packed), _DIGEST_BYTES)
        return [int.from_bytes(packed[at : at + _DIGEST_BYTES], "big") for at in starts]

    def replace(self, until: int, digests: list[int]) -> None:
        packed = b"".join([one.to_bytes(_DIGEST_BYTES, "big") for one in digests])
        self._saved.update(FETCHED, until.to_bytes(POSITION_BYTES, "big") + packed)
        self.until = until
