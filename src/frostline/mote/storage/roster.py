"""A mote's copy of the roster. It takes a bit for every mote deployed, so it stays on flash.

RAM holds only what follows from it. The parts of a newer roster go to flash as they come, and that roster
stands once an empty part has been written after the last.
"""

from typing import NamedTuple

from frostline.formats.frames import RosterPart
from frostline.formats.roster import Roster
from frostline.formats.stripes import stripe_sizes
from frostline.formats.survey import MoteConfig
from frostline.mote.storage.retention import ROSTER_PART_BYTES
from frostline.mote.storage.store import Store

_VERSIONS = 1 << 16
_RETIRED_BYTES = 3  # after the members


def parts_of(roster: Roster) -> list[RosterPart]:
    """The roster, cut into parts that each fit a frame and a record."""
    members = roster.members + roster.retired.to_bytes(_RETIRED_BYTES)
    starts = range(0, len(members), ROSTER_PART_BYTES)
    return [
        RosterPart(roster.version, part, members[at : at + ROSTER_PART_BYTES])
        for part, at in enumerate(starts)
    ]


class Electorate(NamedTuple):
    """What a seal in one stripe is counted against."""

    members: int
    in_service: int  # deployed, and not retired


class RosterStore:
    """The standing roster, and a newer one that may be arriving."""

    def __init__(self, config: MoteConfig, store: Store) -> None:
        self._config = config
        self._store = store
        self._bytes = -(-config.deployed // 8) + _RETIRED_BYTES
        self._end = -(-self._bytes // ROSTER_PART_BYTES)  # the number of the empty part
        committed = [
            version for version, part in store.roster_parts if part == self._end and version < _VERSIONS
        ]
        stored = next(filter(None, map(self._read, sorted(committed, reverse=True))), None)
        self._install(stored or Roster.everyone(config.deployed))

    def parts(self) -> list[RosterPart]:
        """The parts of the standing roster that can be read."""
        if not self.version:
            return parts_of(Roster.everyone(self._config.deployed))
        return [
            part for number in range(self._end) if (part := self._store.roster_part(self.version, number))
        ]

    def lists(self, mote: int) -> bool:
        """Whether that mote is a member, or may be, since its part of the roster cannot be read."""
        number, byte = divmod(mote >> 3, ROSTER_PART_BYTES)
        part = self._store.roster_part(self.version, number) if self.version else None
        return part is None or byte >= len(part.members) or part.members[byte] >> (mote & 7) & 1 == 1

    def take(self, part: RosterPart) -> Roster | None:
        """Keep a part of a newer roster, in place of any other that was arriving. Return it once whole."""
        version, number, members = part
        size = min(self._bytes - number * ROSTER_PART_BYTES, ROSTER_PART_BYTES)
        if not self.version < version < _VERSIONS or not 0 < len(members) == size:
            return None
        self._keep_only(self.version, version)
        if self._store.roster_part(version, number) != part:
            self._store.write(part)
        return self._read(version)

    def commit(self, roster: Roster) -> None:
        """Make a newer roster the standing one, durably."""
        self._keep_only(self.version, roster.version)
        for part in parts_of(roster):
            if self._store.roster_part(part.version, part.part) != part:
                self._store.write(part)
        self._store.write(RosterPart(roster.version, self._end, b""), sync=True)
        self._install(roster)

    def _read(self, version: int) -> Roster | None:
        if any((version, number) not in self._store.roster_parts for number in range(self._end)):
            return None
        parts = (self._store.roster_part(version, number) for number in range(self._end))
        raw = b"".join(part.members for part in parts if part)
        roster = Roster(version, raw[:-_RETIRED_BYTES], int.from_bytes(raw[-_RETIRED_BYTES:]))
        # No roll call writes everyone off.
        return roster if len(raw) == self._bytes and roster.size else None

    def _install(self, roster: Roster) -> None:
        config = self._config
        self.version = roster.version
        self.is_member = config.mote in roster
        self.stripe_sizes = stripe_sizes(config.mesh_key, config.stripes, roster.members)
        self._in_service = -(-max(config.deployed - roster.retired, 0) // config.stripes)
        self._keep_only(roster.version)

    def electorate(self, stripe: int) -> Electorate:
        return Electorate(self.stripe_sizes[stripe], self._in_service)

    def _keep_only(self, *versions: int) -> None:
        parts = self._store.roster_parts
        for version, number in list(parts):
            if version not in versions or number > self._end:
                del parts[version, number]
