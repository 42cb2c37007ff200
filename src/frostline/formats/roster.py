"""The roster: the motes that the last roll call found alive. A version stands for one set of members."""

from collections.abc import Iterable
from dataclasses import dataclass

from frostline.formats.named import named


@named("version members in_service")
@dataclass(frozen=True, slots=True)
class Roster:
    """One membership view."""

    version: int
    members: bytes  # mote m is bit m % 8 of byte m // 8, the lowest bit first
    in_service: int  # motes deployed or added, and not retired. Promise 1's quarter is of these

    @classmethod
    def of(cls, version: int, motes: Iterable[int], deployed: int, retired: int = 0) -> "Roster":
        """The bitmap has a bit for each mote deployed, and goes on as far as the last member."""
        listed = list(motes)
        members = bytearray(-(-max(deployed, max(listed, default=0) + 1) // 8))
        for mote in listed:
            members[mote >> 3] |= 1 << (mote & 7)
        return cls(version, bytes(members), deployed - retired)

    @classmethod
    def everyone(cls, deployed: int) -> "Roster":
        """The roster before any roll call."""
        return cls(0, ((1 << deployed) - 1).to_bytes(-(-deployed // 8), "little"), deployed)

    @property
    def size(self) -> int:
        return bin(int.from_bytes(self.members)).count("1")

    def __contains__(self, mote: int) -> bool:
        return 0 <= mote >> 3 < len(self.members) and bool(self.members[mote >> 3] >> (mote & 7) & 1)
