"""What a mote of a former release had, by the records of its log. Their layouts are fixed here for ever.

Times are the mote's monotonic seconds, which run on across the upgrade.
"""

from collections import defaultdict
from dataclasses import dataclass
from hashlib import blake2s
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.packing import split_integers, unpack_integers
from frostline.formats.reading import READING_BYTES
from frostline.formats.share import BATCHES_MAX
from frostline.upgrade.ring import read_ring

PENDING, SEALED, EXPIRED, REFUSED = range(4)

# A record is its kind, so many integers, and a tail.
_CODEWORD, _OUTCOME, _READING, _FATES, _STATE_OF_2, _ROSTER, _VISITS, _DEPLOYMENT = range(8)
_OWNER, _KEYS, _COPY, _STATE, _IDS = 9, 10, 12, 13, 14
_INTEGERS = 1, 3, 2, 1, 7, 2, 0, 1, 0, 2, 3, 2, 1, 8, 1, 0  # by kind. Hints and set-backs are of no more use
_LOST = -1  # in place of a kind
_FIRST_BOOT_S = 4_081  # and a window: the timestamp of a boot on blank flash, which no round could clear
_KEY_BYTES = 6  # of a reading's digest, by which its fate names it


class FormerState(NamedTuple):
    monotonic_s: int = 0
    hardware_s: int = 0  # as by `to_unsigned`
    setting: int = 0
    lost_until: int = 0
    cleared_boot: int = 0
    last_vote: int = 0
    known_damage: int = 0  # a checksum of it
    roster_version: int = 0  # format 2 has none


@dataclass(slots=True)
class FormerReading:
    at_s: int
    raw: bytes
    fate: int = PENDING


class FormerRound:
    def __init__(self) -> None:
        self.at_s = 0
        self.codewords: dict[BatchName, bytes] = {}
        self.sealed: int | None = None  # a bitmap of batches, if the mote has heard the decision


class FormerMote:
    """Rounds that it had evicted are here too, as far as their blocks had yet to be erased."""

    def __init__(self, image: bytes) -> None:
        self.rounds: dict[tuple[int, ...], FormerRound] = defaultdict(FormerRound)
        self.readings: dict[bytes, FormerReading] = {}
        self.roster_parts: dict[tuple[int, ...], bytes] = {}  # by version and part
        self.state = FormerState()
        self.frames: tuple[int, ...] = ()  # the transmit budget's
        self.owner: tuple[int, int, bytes] | None = None
        self.keys: tuple[int, int, bytes] | None = None
        self.ids = 0
        self.visited_s = 0  # the earliest true time of the drone's last visit
        self._visited_at_s = 0
        self._may_lack_last_state = True
        self._harmed_at_s = -1  # when format 2 last noted new damage
        self._kinds: set[int] = set()
        records, self._is_from_blank = read_ring(image)
        for record in records:
            try:
                self._take(record)
            except Malformed:
                self._may_lack_last_state = True
                self._kinds.add(_LOST)

    @property
    def is_unused(self) -> bool:
        """Whether its flash is still a first image."""
        return self._kinds - {_OWNER} == {_DEPLOYMENT}

    def is_in_doubt(self, window_s: int) -> bool:
        """Whether the flash shows that it may have lost its roster or its clock's setting.

        Later formats noted that in the state. Under format 2 it is a wipe or damage that no visit followed.
        Its states name no roster, so any record that is missing now may have been that.
        """
        began_blank = self._is_from_blank or 0 < self.state.lost_until <= window_s + _FIRST_BOOT_S
        was_wiped = began_blank and _DEPLOYMENT not in self._kinds and not self._visited_at_s
        is_harmed = was_wiped or self._harmed_at_s >= self._visited_at_s or _LOST in self._kinds
        return self._may_lack_last_state or (is_harmed and _STATE not in self._kinds)

    def _take(self, record: bytes) -> None:
        if not record or (kind := record[0]) >= len(_INTEGERS):
            raise Malformed("a record is lost, or of no known kind")
        fields, tail = split_integers(record[1:], _INTEGERS[kind])
        if len(fields) < _INTEGERS[kind]:
            raise Malformed("a record ends early")
        self._kinds.add(kind)
        if kind in (_CODEWORD, _COPY):
            self._take_codeword(fields[0], BatchName.unpack(tail[:NAME_BYTES]), tail[NAME_BYTES:])
        elif kind == _OUTCOME:
            self.rounds[fields[:2]].sealed = fields[2]
        elif kind == _READING and len(tail) == READING_BYTES:
            key = blake2s(tail, digest_size=_KEY_BYTES).digest()
            self.readings.setdefault(key, FormerReading(fields[0], tail))
            self._take_fates(fields[1], key)
        elif kind == _FATES:
            self._take_fates(fields[0], tail)
        elif kind in (_STATE, _STATE_OF_2):
            self._take_state(FormerState(*fields), unpack_integers(tail))
        elif kind == _ROSTER:  # version 0 discarded all before it
            self.roster_parts = self.roster_parts | {fields: tail} if fields[0] else {}
        elif kind == _VISITS and len(visits := unpack_integers(tail)) >= 3:
            uncertain_s, self._visited_at_s, latest_s = visits[-3:]
            self.visited_s = max(latest_s - uncertain_s, 0)
        elif kind == _OWNER:
            self.owner = fields[0], fields[1], tail
        elif kind == _KEYS:
            self.keys = fields[0], fields[1], tail
        elif kind == _IDS:
            self.ids = fields[0]

    def _take_codeword(self, at_s: int, name: BatchName, row: bytes) -> None:
        if name.number >= BATCHES_MAX or not row:
            raise Malformed("a codeword is impossible")
        held = self.rounds[name[:2]]
        held.at_s, held.codewords[name] = max(held.at_s, at_s), row

    def _take_fates(self, fate: int, keys: bytes) -> None:
        for at in range(0, len(keys), _KEY_BYTES):
            if reading := self.readings.get(keys[at : at + _KEY_BYTES]):
                reading.fate = fate or reading.fate

    def _take_state(self, state: FormerState, frames: tuple[int, ...]) -> None:
        if state.known_damage not in (0, self.state.known_damage):
            self._harmed_at_s = state.monotonic_s
        self.state, self.frames, self._may_lack_last_state = state, frames, False
