"""A mote's copy of the roster. It takes a bit for every mote of the survey, so it stays on flash.

RAM holds only what follows from it. The parts of a newer roster go to flash as they come, and that roster
stands once an empty part has been written after the last. Rosters grow as motes are added, so the last part
is known by being shorter than the others.

The drone takes a roster to be closed once most of its members have told it of a later one. So a mote that
finds that it may have lost its roster is *in doubt*, and is no part of the majority that a seal needs. Every
state on flash says so until the drone calls its roster the newest, since a neighbour's may be a closed one.
"""

from collections.abc import Iterable

from frostline.coding.primitives import blake2s
from frostline.formats.config import MoteConfig
from frostline.formats.frames import RosterPart
from frostline.formats.limits import ids_max
from frostline.formats.packing import pack_integers
from frostline.formats.records import LOST_ROSTER
from frostline.formats.roster import Roster
from frostline.formats.stripes import stripe_sizes
from frostline.formats.visit import DIGEST_BYTES
from frostline.mote.events import RosterAdopted, Telemetry
from frostline.mote.retry import succeeds
from frostline.mote.state import State

ROSTER_PART_BYTES = 96
_VERSIONS = 1 << 16
_IN_SERVICE_BYTES = 3  # after the members


def parts_of(roster: Roster) -> list[RosterPart]:
    """The roster, cut into parts that each fit a frame and a record."""
    would_end_full = (len(roster.members) + _IN_SERVICE_BYTES) % ROSTER_PART_BYTES == 0
    members = roster.members + b"\0" * would_end_full + roster.in_service.to_bytes(_IN_SERVICE_BYTES)
    starts = range(0, len(members), ROSTER_PART_BYTES)
    return [
        RosterPart(roster.version, part, members[at : at + ROSTER_PART_BYTES])
        for part, at in enumerate(starts)
    ]


def parts_max(deployed: int) -> int:
    """The most parts that a roster of this survey can have."""
    return (-(-ids_max(deployed) // 8) + _IN_SERVICE_BYTES) // ROSTER_PART_BYTES + 1


def digest_of(parts: Iterable[RosterPart]) -> bytes:
    digest = blake2s(digest_size=DIGEST_BYTES)
    for part in parts:
        digest.update(pack_integers((part.version, part.part)) + part.members)
    return digest.digest()


class Electorate:
    """What a seal in one stripe is counted against."""

    def __init__(self, members: int, in_service: int) -> None:
        self.members = members
        self.in_service = (
            in_service  # deployed or added, and not retired; with stripes, as `spread_against` has it
        )


class RosterStore:
    """The standing roster, and a newer one that may be arriving."""

    def __init__(self, config: MoteConfig, store: State, telemetry: Telemetry) -> None:
        self._telemetry = telemetry
        self._config = config
        self._store = store
        self.is_as_visit_found_it = False  # a visit sets this as it opens
        self.least_ids = 0  # that the survey has, by any roster that the mote has held since its boot
        versions = sorted({version for version, _ in store.roster_parts if version < _VERSIONS}, reverse=True)
        stored = next(filter(None, map(self._read_committed, versions)), None)
        stored = stored or Roster.everyone(config.deployed)
        if stored.version < store.roster_version:
            store.roster_version = LOST_ROSTER
        self._install(stored)

    @property
    def is_in_doubt(self) -> bool:
        return self._store.roster_version == LOST_ROSTER

    @property
    def mark(self) -> bytes:
        """What a round knows it by, since a backup of the drone's record can give a version two meanings.

        The deployment's roster has only one, and needs none.
        """
        return self.digest if self.version else b""

    def is_standing(self, version: int, mark: bytes) -> bool:
        return version == self.version and mark == self.mark

    def rules_out(self, version: int, mark: bytes) -> bool:
        """Whether that roster is older than the standing one, or is another of the same version."""
        return version <= self.version and not self.is_standing(version, mark)

    def end_doubt(self, version: int) -> None:
        """The drone says that this version is the newest."""
        if self.is_in_doubt and version == self.version:
            self._store.roster_version = self.version
            succeeds(self._store.save_state)

    @property
    def is_read_only(self) -> bool:
        """Whether the flash is failing, so that it is no use to ask for a newer roster."""
        return self._store.is_failing

    def parts(self) -> list[RosterPart]:
        """The parts of the standing roster that can be read."""
        if not self.version:
            return parts_of(Roster.everyone(self._config.deployed))
        return [
            part for number in range(self._end) if (part := self._store.roster_part(self.version, number))
        ]

    def members_of(self, stripe: int) -> bytes:
        """A bit for each id. It raises `OSError` unless all of the roster can be read."""
        parts = self.parts()
        if digest_of(parts) != self.digest:
            raise OSError("the roster cannot be read")
        members = bytearray(b"".join([part.members for part in parts])[:-_IN_SERVICE_BYTES])
        for mote in range(8 * len(members) if self._config.stripes > 1 else 0):
            if self._config.stripe_of(mote) != stripe:
                members[mote >> 3] &= ~(1 << (mote & 7))
        return bytes(members)

    def lists(self, mote: int) -> bool:
        """Whether that mote is a member, or may be, since its part of the roster cannot be read."""
        if mote >= self._ids:
            return False
        number, byte = divmod(mote >> 3, ROSTER_PART_BYTES)
        try:
            part = self._store.roster_part(self.version, number) if self.version else None
        except OSError:
            return True
        return part is None or byte >= len(part.members) or part.members[byte] >> (mote & 7) & 1 == 1

    def take(self, part: RosterPart) -> Roster | None:
        """Keep a part of a newer roster, in place of any other that was arriving. Return it once whole."""
        version, number, members = part
        fits = number < parts_max(self._config.deployed) and 0 < len(members) <= ROSTER_PART_BYTES
        if not self.version < version < _VERSIONS or not fits:
            return None
        self._keep_only(self.version, version)
        if self._store.roster_part(version, number) != part:
            self._store.write(part)
        if len(members) < ROSTER_PART_BYTES:
            self._forget_after(version, number)
        return self._read(version) if self._has_last_part(version) else None

    def commit(self, roster: Roster) -> None:
        """Make a newer roster the standing one, durably."""
        self._keep_only(self.version, roster.version)
        parts = parts_of(roster)
        for part in parts:
            if self._store.roster_part(part.version, part.part) != part:
                self._store.write(part)
        self._store.write(RosterPart(roster.version, len(parts), b""))
        self._install(roster)
        self._telemetry.report(RosterAdopted(roster.version, roster.size, self.is_member))

    def discard(self) -> None:
        """Go back to the roster of the deployment, durably, since the drone does not know this one."""
        self._store.write(RosterPart(0, 0, b""))
        self._store.roster_version = LOST_ROSTER
        self._install(Roster.everyone(self._config.deployed))

    def forget_arriving(self) -> None:
        self._keep_only(self.version)

    def _has_last_part(self, version: int) -> bool:
        """It reads one part, so that a long roster is not read again as each part comes."""
        count = 0
        while (version, count) in self._store.roster_parts:
            count += 1
        last = self._store.roster_part(version, count - 1)
        return last is not None and len(last.members) < ROSTER_PART_BYTES

    def _read(self, version: int) -> Roster | None:
        raw = b""
        while len(raw) % ROSTER_PART_BYTES == 0:
            part = self._store.roster_part(version, len(raw) // ROSTER_PART_BYTES)
            if not part or not part.members:
                return None
            raw += part.members
        roster = Roster(version, raw[:-_IN_SERVICE_BYTES], int.from_bytes(raw[-_IN_SERVICE_BYTES:]))
        # No roll call writes everyone off.
        return roster if 8 * len(roster.members) >= self._config.deployed and roster.size else None

    def _read_committed(self, version: int) -> Roster | None:
        roster = self._read(version)
        end = self._store.roster_part(version, len(parts_of(roster))) if roster else None
        return roster if end and not end.members else None

    def _install(self, roster: Roster) -> None:
        config = self._config
        self.is_as_visit_found_it = False
        self.version = roster.version
        self.digest = digest_of(parts_of(roster))
        self._store.roster_version = max(self._store.roster_version, roster.version)
        self.is_member = config.mote in roster
        self.stripe_sizes = stripe_sizes(config.mesh_key, config.stripes, roster.members)
        self._in_service = config.spread_against(roster.in_service)
        ids = len(bin(int.from_bytes(roster.members, "little")).lstrip("0b"))
        self.least_ids = max(self.least_ids, ids, roster.in_service)
        self._ids = 8 * len(roster.members)
        self._end = len(parts_of(roster))  # the number of the empty part
        self._keep_only(roster.version)
        self._forget_after(roster.version, self._end)

    def size(self) -> int:
        return sum(self.stripe_sizes)

    def electorate(self, stripe: int) -> Electorate:
        return Electorate(self.stripe_sizes[stripe], self._in_service)

    def _keep_only(self, *versions: int) -> None:
        parts = self._store.roster_parts
        for key in [key for key in parts if key[0] not in versions]:
            del parts[key]

    def _forget_after(self, version: int, number: int) -> None:
        parts = self._store.roster_parts
        for key in [key for key in parts if key[0] == version and key[1] > number]:
            del parts[key]
