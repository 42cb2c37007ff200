"""Writes all that a mote stored under an earlier release into today's store, with that store's own code.

Pages and readings go in the order of their times, and each block is stamped with the time of its first. So
they leave the window, and give up their room, just as if this release had stored them.
"""

from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from frostline.formats.frames import RosterPart
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.records import LOST_ROSTER, RECORDS, KeyRecord, OwnerRecord, to_signed
from frostline.formats.survey import MoteConfig
from frostline.mote.events import Telemetry
from frostline.mote.ports import Flash
from frostline.mote.sizes import room_of
from frostline.mote.state import State
from frostline.mote.store.chip import ROOM_END, ROOM_START
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.readings import record_of
from frostline.mote.store.store import NoRoom, Store, deploy
from frostline.mote.store.stream import Stream
from frostline.mote.time.clock import LAST_S, Clock
from frostline.upgrade.codewords import records_of
from frostline.upgrade.former_mote import EXPIRED, PENDING, SEALED, FormerMote
from frostline.upgrade.ring import BLOCKS
from frostline.upgrade.shape import readings_in

_DISOWNED = 2 * LAST_S  # as its `lost_until`
_TIME_LEADS_S = 3  # at most, of a record's on the monotonic time
# The order is that of promise 3. The ring was less dense, so what its window held always fits.
_OLD_PAGE, _SEALED_READING, _UNSEALED, _PAGE, _PENDING_READING = range(5)
_WORTHS = {SEALED: _SEALED_READING, EXPIRED: _UNSEALED, PENDING: _PENDING_READING}


class _Entry(NamedTuple):
    at_s: int
    record: bytes
    is_sealed: bool
    worth: int  # if not all fit, those of the least go, oldest first
    sealed_batches: int = 0  # of its round, on the first record of that


def write_store(
    former: FormerMote, config: MoteConfig, blank: Flash, bad_blocks: Collection[int] = ()
) -> None:
    """Write the `former` mote's data to the flash `blank` in today's format, avoiding the `bad_blocks`.

    The same mote always gives the same bytes. Raises `NoRoom` if those blocks would cost a reading, or a page
    of the window.
    """
    if former.is_unused:
        owner = RECORDS.pack(OwnerRecord(*former.owner)) if former.owner else b""
        deploy(blank, config.flash_bytes, owner, min({*range(BLOCKS)}.difference(bad_blocks)))
        return
    state = State(config, blank, room_of(config), 0, Telemetry())
    state.store.chip.free = [place for place in state.store.chip.free if place not in bad_blocks]
    _write_state(former, state, former.is_in_doubt(config.window_s))
    store, now_s = state.store, state.now_s
    pages = list(_pages_of(former, now_s - store.room.kept_s, now_s))
    expired, others = (_readings_of(former, fates, now_s) for fates in ((EXPIRED,), (PENDING, SEALED)))
    least = _least_that_fits(store, pages, expired + others)
    dropped = (one for one in pages + expired + others if (one.worth, one.at_s) < least)
    if bad_blocks and any(one.worth > _OLD_PAGE for one in dropped):
        raise NoRoom
    _append(store.pages, pages, least, lambda batches: store.ages.note_fresh(readings_in(batches, config)))
    # The sensor has been told of those, so they are settled and never seal. The drone still gets them.
    _append(store.readings.stream, expired, least)
    store.readings.settled = store.readings.stream.end
    _append(store.readings.stream, others, least)
    store.save_marks()
    for place in [*store.chip.free, *bad_blocks]:  # of the boot's probes
        blank.erase(store.chip.address_of(place, 0) // BLOCK_BYTES)


def _write_state(former: FormerMote, state: State, is_in_doubt: bool) -> None:
    saved = former.state
    times_s = [*(one.at_s for one in former.rounds.values()), *(one.at_s for one in former.readings.values())]
    now_s = min(max(saved.monotonic_s, max(times_s, default=0) - _TIME_LEADS_S), _DISOWNED)
    state.clock = Clock(to_signed(saved.hardware_s) + now_s - saved.monotonic_s, now_s, saved.setting)
    state.clock.visited_s = former.visited_s
    state.clock.is_in_doubt |= is_in_doubt
    state.roster_version = LOST_ROSTER if is_in_doubt else saved.roster_version
    state.frames = former.frames
    state.take_ids(former.ids)
    if saved.lost_until == _DISOWNED:
        state.disown()
    if former.owner:
        state.write(OwnerRecord(*former.owner))
    state.write(KeyRecord(*former.keys) if former.keys else state.keys)
    # An empty part ends a roster. The log may still have older ones, which would only take room.
    newest = max((version for (version, _), members in former.roster_parts.items() if not members), default=0)
    for (version, part), members in sorted(former.roster_parts.items()):
        if version == newest:
            state.write(RosterPart(version, part, members))
    state.roster_version = max(state.roster_version, newest)  # so a boot notices if a part is lost
    state.save_state()
    state.store.registers.copy_again()


def _pages_of(former: FormerMote, window_start_s: int, now_s: int) -> Iterator[_Entry]:
    for _, held in sorted(former.rounds.items(), key=lambda pair: (pair[1].at_s, pair[0])):
        worth = _OLD_PAGE if held.at_s < window_start_s else _UNSEALED if held.sealed == 0 else _PAGE
        batches = (held.sealed or 0).bit_count()
        for number, (record, is_sealed) in enumerate(records_of(held.codewords, held.sealed)):
            yield _Entry(min(held.at_s, now_s), record, is_sealed, worth, 0 if number else batches)


def _readings_of(former: FormerMote, fates: tuple[int, ...], now_s: int) -> list[_Entry]:
    return [
        _Entry(at_s := min(one.at_s, now_s), record_of(one.raw, at_s), one.fate == SEALED, _WORTHS[one.fate])
        for one in sorted(former.readings.values(), key=lambda one: one.at_s)
        if one.fate in fates
    ]


def _least_that_fits(store: Store, *streams: list[_Entry]) -> tuple[int, int]:
    """How much of the old flash fits the new store: the lowest (priority, time) of the entries that can be
    kept.

    All entries from there up fit, with one segment of flash left free, and one more for a roster.
    """
    segment_blocks = store.pages.segment_bytes // BLOCK_BYTES
    room = len(store.chip.free) - 1 - (not store.roster.segments)

    def fits(least: tuple[int, int]) -> bool:
        return sum(-(-_blocks_for(_kept(entries, least)) // segment_blocks) for entries in streams) <= room

    steps = sorted({(one.worth, one.at_s) for entries in streams for one in entries} | {(0, 0)})
    return steps[bisect_left(steps, True, hi=len(steps) - 1, key=fits)]


def _kept(entries: list[_Entry], least: tuple[int, int]) -> list[_Entry]:
    return [one for one in entries if (one.worth, one.at_s) >= least]


def _blocks_for(entries: Iterable[_Entry]) -> int:
    blocks, head = 0, ROOM_END
    for one in entries:
        size = len(one.record) + OVERHEAD_BYTES
        blocks, head = (blocks, head + size) if head + size <= ROOM_END else (blocks + 1, ROOM_START + size)
    return blocks


def _append(
    stream: Stream, entries: list[_Entry], least: tuple[int, int], count: Callable[[int], object] = bool
) -> None:
    for at_s, record, is_sealed, _, batches in _kept(entries, least):
        position = stream.append(record, max([at_s, *(one.stamp_s for one in stream.segments[-1:])]))
        if is_sealed:
            stream.set_flag(position)
        if batches:
            count(batches)
