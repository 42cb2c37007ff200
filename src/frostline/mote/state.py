"""The small values that a mote keeps on flash: its clock, transmit budget, keys, radio timing and roster.

They are kept in *registers* (store/registers.py). *Monotonic time* is the mote's own count of seconds, which
leaves out jumps of its clock.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from frostline.formats.config import MoteConfig
from frostline.formats.frames import RosterPart, RoundName
from frostline.formats.limits import HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.records import (
    LOST_ROSTER,
    RECORDS,
    SETTING_STEPPED,
    HintRecord,
    KeyRecord,
    OwnerRecord,
    to_signed,
    to_unsigned,
)
from frostline.mote.events import DamageFound, FlashFailed, Telemetry
from frostline.mote.ports import Flash
from frostline.mote.retry import succeeds
from frostline.mote.store import registers
from frostline.mote.store.held_news import HeldNews
from frostline.mote.store.holdings import Holdings
from frostline.mote.store.pages import Pages
from frostline.mote.store.readings import lead_s, reading_in
from frostline.mote.store.room import Room
from frostline.mote.store.store import NoRoom, Store
from frostline.mote.time.clock import LAST_S, Clock

SHORT_OUTAGE_S = 12 * 60  # a boot so soon after the last save counts the time between
_AHEAD_S_MAX = 24 * HOUR_S  # a reading that seems further ahead is old, since its minute wraps
_LOST_S_MAX = 22 * 24 * HOUR_S  # likewise, where the state is lost: half of the wrap
_UNSAVED_SHARE = 8  # of a boot's time so far, which a power cut may take from every age
_IDS_BYTES = 7  # as many as a request can give
_TIME_BYTES = 4
_STATE_FIELDS = 8  # before the budget's
_FIRST_KEYS = KeyRecord(0, 0, b"")  # the key of the mote's settings
_NO_STATE = (0,) * _STATE_FIELDS

_Record = TypeVar("_Record", HintRecord, KeyRecord, OwnerRecord)


class OwnReading:
    """One of the mote's pending readings: when it was accepted, in monotonic time, and its
    position on flash.
    """

    def __init__(self, created: int, address: int, is_urgent: bool = False) -> None:
        self.is_urgent = is_urgent
        self.created = created
        self.address = address
        self.is_fetched = False


class State:
    """The mote's small values, and its access to the store.

    `save_state` makes the count of `frames`, the `roster_version` and the clock durable.
    """

    def __init__(self, config: MoteConfig, flash: Flash, room: Room, hardware_s: float, telemetry: Telemetry):
        self.store = store = Store(flash, room, lambda operation: telemetry.report(FlashFailed(operation)))
        self.pages = Pages(store)
        self.holdings = Holdings(store, config.mote)
        self.held_news = HeldNews(store.registers)
        self._registers = saved = store.registers
        fields = self._saved_state()
        is_untouched = not (fields or store.has_data or saved.is_damaged)
        self.is_first_boot = is_untouched and bool(saved.get(registers.DEPLOYED)) and not config.is_added
        self.has_stale_state = saved.may_be_stale(registers.STATE)  # a newer one may have been lost
        monotonic_s, then_s, setting, version, is_disowned, visited_s, stepped, doubted = (
            fields[:_STATE_FIELDS] or _NO_STATE
        )
        setting += SETTING_STEPPED * (stepped == 1)  # format 9 had a time in that field
        self.frames = fields[_STATE_FIELDS:]  # the transmit budget's
        self._is_disowned = bool(is_disowned)
        self.is_on_another_board = False  # than its id's, as its host has been told
        self.down_s = hardware_s - to_signed(then_s)
        self.clock = self._resume_clock(monotonic_s, self.down_s, hardware_s, setting)
        self.uncounted_s = int(monotonic_s + self.down_s) - self.now_s  # if the hardware's clock is right
        store.ages.advance(self.now_s)
        self.saved_setting = setting if fields else None
        self.clock.visited_s = visited_s
        self.visit_name = saved.get(registers.VISIT_NAME)
        # An earlier release did not note it, so its last visit may have found the clock wrong.
        righted = saved.get(registers.RIGHTED)
        self.clock.righted_s = int.from_bytes(righted) if righted else visited_s
        is_in_doubt = self.has_stale_state or not (fields or (is_untouched and saved.get(registers.DEPLOYED)))
        self.clock.is_in_doubt |= is_in_doubt
        # Which receipts may be older than the clock shows (store/receipt_dates.py). Release 0.6.0 saved 0.
        doubted *= not is_in_doubt
        self.receipt_doubts: Callable[[], int] = lambda: doubted
        self.roster_version = LOST_ROSTER if is_in_doubt else version
        self.booted_s = self.remembers_since_s = self.clock.monotonic_s
        self.overloaded_s = -1  # when a round of this boot last left more fresh readings than can be in time
        self.saved_correction_s = self.clock.correction_s
        self.last_visit = 0, 0  # of this boot: its earliest true time, and `now_s` by then at the least
        self._saved_s = monotonic_s
        self.is_failing = False  # when it was last put to the test
        self._failures_tested = 0
        self.hint = self._saved(registers.HINT, HintRecord)
        self.keys = self._newest_keys()
        self.owner = self._saved(registers.OWNER, OwnerRecord)  # only a real device has one
        self.ids = int.from_bytes(saved.get(registers.IDS))
        self._copied = self._lasting() if fields else (self.clock.setting,) + self._lasting()[1:]
        self.roster_parts: dict[tuple[int, int], int] = {}
        for one in store.roster.entries():
            self._enter_part(one.position, _part_in(one.record))
        self._telemetry = telemetry
        self.tell_of_damage(is_at_boot=True)
        if self.is_first_boot:
            self._begin()

    def _saved_state(self) -> tuple[int, ...]:
        with suppress(Malformed):
            fields = unpack_integers(self._registers.get(registers.STATE))
            if len(fields) >= _STATE_FIELDS and fields[0] <= 2 * LAST_S:
                return fields
        return ()

    def _saved(self, kind: int, expected: type[_Record]) -> _Record | None:
        with suppress(Malformed):
            if isinstance(record := RECORDS.unpack(self._registers.get(kind)), expected):
                return record
        return None

    def _newest_keys(self) -> KeyRecord:
        """The newest mesh keys that can be found anywhere on the flash, even among registers that are out of
        date.
        """
        newest = _FIRST_KEYS
        for packed in self._registers.of_every_history(registers.KEYS):
            with suppress(Malformed):
                found = RECORDS.unpack(packed)
                if isinstance(found, KeyRecord) and found[:2] > newest[:2]:
                    newest = found
        return newest

    def save_keys(self, keys: KeyRecord) -> None:
        """Save the mesh keys, and whether a newer one may be hidden on the flash.

        Every older copy of the keys is erased, so no misread can bring one back.
        """
        saved, packed = self._registers, RECORDS.pack(keys)
        if self.store.are_keys_in_doubt:
            saved.update(registers.KEYS_IN_DOUBT, b"\x01")
        is_change = keys != self.keys or saved.get(registers.KEYS) not in (b"", packed)
        saved.update(registers.KEYS, packed)
        if is_change:
            saved.renew()
            self.keys = keys
        saved.drop_rivals()
        saved.update(registers.KEYS_IN_DOUBT, b"\x01" * self.store.are_keys_in_doubt)

    def _resume_clock(self, saved_s: int, elapsed_s: float, hardware_s: float, setting: int) -> Clock:
        """The mote's clock after a boot.

        Only a short outage counts as time that has passed, since a long one may be a jump of the clock.
        """
        resumed_s = saved_s + (max(elapsed_s - 1, 0) if saved_s and elapsed_s < SHORT_OUTAGE_S else 0)
        resumed_s = max(resumed_s, self.store.newest_stamp_s, SHORT_OUTAGE_S)
        if (
            newest := self.store.readings.newest
        ):  # which format 8, or a lost state, may have left in the future
            ahead_s = lead_s(newest, int(resumed_s))
            if ahead_s <= (_AHEAD_S_MAX if saved_s and not self.has_stale_state else _LOST_S_MAX):
                resumed_s += ahead_s
        clock = Clock(hardware_s, float(resumed_s), setting)
        if saved_s and elapsed_s <= -1:
            clock.set_back_s = -elapsed_s
        return clock

    def _begin(self) -> None:
        """Write the first state to a new flash, and a record that the mote has just been deployed.

        A real device writes no such record, since its first flash image is a file that might be put back
        later. The testbed uses each image only once.
        """
        with suppress(OSError, NoRoom):
            self.save_state()  # first, or a rollback to now would pass for the deployment
            self.save_keys(self.keys)  # so that a boot which finds none knows that it has missed them
            if not self.owner:
                self.pages.note_visit(0, self.now_s)

    @property
    def now_s(self) -> int:
        return int(self.clock.monotonic_s)

    def save_state(self) -> None:
        clock = self.clock
        stepped, setting = divmod(clock.setting, SETTING_STEPPED)
        fields = self.now_s, to_unsigned(int(clock.hardware_s)), setting, self.roster_version
        doubted = self.receipt_doubts() * clock.is_in_doubt
        packed = pack_integers(fields + (self._is_disowned, clock.visited_s, stepped, doubted) + self.frames)
        if self.visit_name != self._registers.get(registers.VISIT_NAME):  # first, so that it is never older
            self._registers.put(registers.VISIT_NAME, self.visit_name)
        righted = clock.righted_s.to_bytes(_TIME_BYTES)
        if self.visit_name and righted != self._registers.get(registers.RIGHTED):  # likewise
            self._registers.put(registers.RIGHTED, righted)
        self._registers.put(registers.STATE, packed)
        self.saved_correction_s, self.saved_setting = clock.correction_s, clock.setting
        self._saved_s = self.now_s

    def save_minute(self) -> None:
        """Save the clock's current minute before a reading is dated by it, so that no reboot goes back to an
        earlier one.
        """
        if self.now_s // 60 > self._saved_s // 60 and not self.is_failing:
            succeeds(self.save_state, tries=1)  # or else `works` does, or says that it cannot

    def tidy(self) -> None:
        """Save the state if that is due, and tidy the store. May raise `OSError`.

        Call this regularly, so that even short spells between reboots count towards the age of the mote's
        data.
        """
        if _UNSAVED_SHARE * (self.now_s - self._saved_s) > self.clock.monotonic_s - self.booted_s:
            self.save_state()
        self.store.tidy(self.now_s)

    def save_setting(self) -> None:
        """Save the state after the drone has set the clock, with a second copy of the lasting values in
        another block.
        """
        self.save_state()
        self._copy_lasting()

    def _lasting(self) -> tuple[object, ...]:
        return self.saved_setting, self._is_disowned, self.owner

    def _copy_lasting(self) -> None:
        if (lasting := self._lasting()) != self._copied or self._registers.has_lost_a_copy():
            self._registers.copy_again()
            self._copied = lasting

    def tell_of_damage(self, is_at_boot: bool = False) -> None:
        """Log an event for damage to the flash.

        That is done only once in a boot, since every read finds the same damage again. But each loss of the
        mote's newest reading is logged.
        """
        with suppress(OSError):
            if not self.is_failing and self.store.has_just_lost_newest():
                self._tell_of_damage(is_at_boot)
        is_damaged = self._registers.is_damaged or self.store.chip.is_damaged
        if is_damaged and not self._telemetry.count(DamageFound):
            self._tell_of_damage(is_at_boot)

    def _tell_of_damage(self, is_at_boot: bool) -> None:
        self._telemetry.report(DamageFound(is_at_boot))
        self.store.marks.is_damage_untold = True

    def was_overloaded(self, within_s: int) -> bool:
        """Whether, in the last `within_s`, the mesh was offered more readings than it could seal in time."""
        return self.overloaded_s >= max(self.now_s - within_s, 0)

    def room_bytes(self) -> int:
        """The bytes of flash that are free for shares. It is 0 while the mote is too full to take every new
        reading.
        """
        return 0 if self.store.is_full(self.now_s) else self.store.page_room_bytes(self.now_s)

    def works(self) -> bool:
        """Whether the flash can be written and read. It is put to the test only after a failure."""
        if self.is_failing or self.store.chip.failures > self._failures_tested:
            with suppress(OSError):
                self.store.rescue_registers(self.now_s)
            self.is_failing = not succeeds(self.save_state, tries=1)
        self._failures_tested = self.store.chip.failures
        return not self.is_failing

    def write(self, record: HintRecord | KeyRecord | OwnerRecord | RosterPart) -> None:
        """Write the record to flash. It is durable when this returns."""
        if isinstance(record, RosterPart):
            self._enter_part(self.store.add_to_roster(RECORDS.pack(record), self.now_s), record)
            self._drop_old_rosters()
        elif isinstance(record, HintRecord):
            self._registers.put(registers.HINT, RECORDS.pack(record))
            self.hint = record
        elif isinstance(record, KeyRecord):
            self.save_keys(record)
        else:
            self._registers.put(registers.OWNER, RECORDS.pack(record))
            self.owner = record
            self._copy_lasting()

    def take_ids(self, ids: int) -> None:
        if ids > self.ids:
            self._registers.put(registers.IDS, ids.to_bytes(_IDS_BYTES))
            self.ids = ids

    # The roster

    def _enter_part(self, position: int, part: RosterPart | None) -> None:
        if part and part.version:
            self.roster_parts[part.version, part.part] = position
        elif part:  # every roster before it was discarded
            self.roster_parts.clear()

    def _drop_old_rosters(self) -> None:
        stream = self.store.roster
        wanted = {position // stream.segment_bytes for position in self.roster_parts.values()}
        for segment in stream.segments[:-1]:
            if segment.number not in wanted:
                stream.drop(segment)

    def roster_part(self, version: int, number: int) -> RosterPart | None:
        position = self.roster_parts.get((version, number))
        one = None if position is None else self.store.roster.entry_at(position)
        if (part := _part_in(one.record) if one else None) and part[:2] == (version, number):
            return part
        self.roster_parts.pop((version, number), None)
        return None

    # For the round

    @property
    def rounds(self) -> list[RoundName]:
        return [RoundName(int.from_bytes(name[:3]), int.from_bytes(name[3:])) for name in self.pages.recent]

    def readable(self, reading: OwnReading) -> bytes | None:
        try:
            one = self.store.readings.stream.entry_at(reading.address)
        except OSError:
            return None
        return reading_in(one.record) if one else None

    @property
    def is_disowned(self) -> bool:
        return self.is_on_another_board or self._is_disowned

    def disown(self, for_good: bool = True) -> None:
        """Give up this mote's id, because another device uses it too, so that nothing stored so far counts as
        its vote.

        Seals may have counted the other device's votes. With `for_good` that is certain, and the flash counts
        for nothing until it is erased. The random number by which the drone recognises the flash (its `life`)
        is cleared.
        """
        self._is_disowned |= for_good
        self.save_state()
        self.pages.disown()
        self._copy_lasting()
        if self.owner and self.owner.life:
            self.write(self.owner._replace(life=0))


def _part_in(record: bytes) -> RosterPart | None:
    with suppress(Malformed):
        if isinstance(part := RECORDS.unpack(record), RosterPart):
            return part
    return None
