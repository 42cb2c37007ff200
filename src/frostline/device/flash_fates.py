"""Keeping the fates of readings (sealed, held or fetched) on the flash while the daemon's disk takes no
writes.

They are packed as *runs*, which are ranges of readings with one fate (fate_runs.py). The last few runs are
among the mote's small saved values. The others are written among its shares, and are written again when that
part of the flash is erased. So only the flash's room limits their number.
"""

from contextlib import suppress

from frostline.device.fate_runs import RUN_BYTES, RUNS_MAX
from frostline.formats.page_log import FATES_MARK
from frostline.mote.state import State
from frostline.mote.store.registers import FATES
from frostline.mote.store.store import NoRoom

_KIND = bytes((FATES_MARK,))


def _split(packed: bytes) -> list[bytes]:
    return [packed[at : at + RUN_BYTES] for at in range(0, len(packed), RUN_BYTES)]


class FlashFates:
    """Keeps packed runs of fates on the flash. `found` has the runs that were there at the boot."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._segments: dict[bytes, int] = {}  # of each run that has overflowed, by number
        pages, last = state.store.pages, state.store.registers.get(FATES)
        for one in pages.entries(skips_unread=True) if last else ():
            if one.is_sure and one.record.startswith(_KIND):
                self._segments |= dict.fromkeys(_split(one.record[1:]), one.position // pages.segment_bytes)
        self.found = last + b"".join(self._segments)

    def put(self, packed: bytes) -> None:
        """Make the flash hold these packed runs, which must be all that are still needed.

        Only the new ones are written. May raise `OSError`.
        """
        state, runs = self._state, _split(packed)
        kept = {one.number for one in state.store.pages.segments}
        lacking = [run for run in runs if self._segments.get(run) not in kept]
        with suppress(NoRoom):  # and then the register has the longest runs
            while len(lacking) > RUNS_MAX:
                position = state.pages.add_private(_KIND + b"".join(lacking[:RUNS_MAX]), state.now_s)
                self._segments |= dict.fromkeys(
                    lacking[:RUNS_MAX], position // state.store.pages.segment_bytes
                )
                del lacking[:RUNS_MAX]
        # A boot looks for the others only if the register has one.
        state.store.registers.update(FATES, b"".join(lacking[:RUNS_MAX] or runs[:1]))
