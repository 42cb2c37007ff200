"""The name that each visit leaves with its mote, by which a drone can tell that another team has flown.

A name identifies the archive's last save before the visit, and the mote reports it at its next visit. An
archive remembers every save that it has made (archive/saves.py). So if a mote reports a name that the archive
lacks, another copy has flown, whatever any clock showed (docs/archive.md, "Two teams"). The mote treats a
name as opaque bytes.
"""

from contextlib import suppress
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.packing import pack_integers, unpack_integers

SORTIE_BYTES = 8  # of a sortie's random id


class VisitName(NamedTuple):
    sortie: str  # its random id, in hexadecimal
    saves: int  # how often that sortie had saved the state
    recovered_epoch: int  # of that state, which tells the visits before a recovery from those after it

    def pack(self) -> bytes:
        return bytes.fromhex(self.sortie) + pack_integers(self[1:])

    @classmethod
    def unpack(cls, raw: bytes) -> "VisitName | None":
        """Parse a visit's name, or return None for a visit by release 0.5.0 or earlier, which had no name."""
        with suppress(Malformed):
            if len(numbers := unpack_integers(raw[SORTIE_BYTES:])) == len(cls._fields) - 1:
                return cls(raw[:SORTIE_BYTES].hex(), *numbers)
        return None
