"""The roster: the motes that the last roll call found alive. A version stands for one set of members."""

from collections.abc import Iterable
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Roster:
    """One membership view."""

    version: int
    members: bytes  # mote m is bit m % 8 of byte m // 8, the lowest bit first
    retired: int = 0  # how many of the motes deployed. Promise 1's quarter is of the others

    @classmethod
    def of(cls, version: int, motes: Iterable[int], deployed: int, retired: int = 0) -> "Roster":
        members = bytearray(-(-deployed // 8))
        for mote in motes:
            members[mote >> 3] |= 1 << (mote & 7)
        return cls(version, bytes(members), retired)

    @classmethod
    def everyone(cls, deployed: int) -> "Roster":
        """The roster before any roll call."""
        return cls(0, ((1 << deployed) - 1).to_bytes(-(-deployed // 8), "little"))

    @property
    def size(self) -> int:
        return int.from_bytes(self.members).bit_count()

    def __contains__(self, mote: int) -> bool:
        return 0 <= mote >> 3 < len(self.members) and bool(self.members[mote >> 3] >> (mote & 7) & 1)
