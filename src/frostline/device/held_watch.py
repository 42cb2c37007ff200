"""Which of a daemon's readings are still held, and which erased ones the drone has yet to account for.

A reading is *held* while a quorum of other motes keep shares of it, although it has not sealed. That ends
when those shares leave the window. So the file of fates says only that a reading was once held, and the
mote's receipts say whether it still is (mote/store/receipt_dates.py).
"""

from contextlib import suppress

from frostline.device.fates import Fates
from frostline.formats import erased
from frostline.formats.numbers import NUMBERS, serial_of
from frostline.formats.reading import salt_of, stamp_s_of
from frostline.mote.mote import Mote
from frostline.mote.store.ranges import Ranges
from frostline.mote.store.readings import serial_in


class HeldWatch:
    """Answers for the readings that `fates` calls held, and gives the mote a list of the erased ones."""

    def __init__(self, mote: Mote, fates: Fates) -> None:
        self._mote = mote
        self._fates = fates
        self._held = mote.source.held
        self._serials = Ranges()  # in the receipts that have not lapsed
        self._read_at = (
            -1,
            -1,
        )  # the receipts' version and the first segment of their log, when that was found
        self._spans: list[tuple[bytes, int, int]] = []
        self._listed_at: list[int] = []  # the fates' version and the readings' segments, when that was made
        self._held.erased_of_host = self._erased

    def is_held(self, reading: str) -> bool:
        """Whether a reading that was once held still is."""
        state = self._mote.state
        with suppress(OSError):
            if self._lasting().has(serial_of(salt_of(reading))):
                return not self._held.is_in_doubt()
            if not state.store.chip.is_damaged:
                return False
        # Its receipt may be hidden, but its shares are younger than it is.
        age_s = state.clock.wall_s - stamp_s_of(reading)
        return not state.clock.is_in_doubt and -60 <= age_s <= self._mote.config.window_s

    def _lasting(self) -> Ranges:
        self._held.lapse()
        segments = self._mote.state.store.pages.segments
        if (now := (self._held.version, segments[0].number if segments else -1)) != self._read_at:
            self._serials, self._read_at = self._held.serials(), now
        return self._serials

    def _erased(self) -> list[tuple[bytes, int, int]]:
        segments = self._mote.state.store.readings.stream.segments
        if (now := [self._fates.version, *(one.number for one in segments)]) != self._listed_at:
            self._spans, self._listed_at = self._find_erased(), now
        return self._spans

    def _find_erased(self) -> list[tuple[bytes, int, int]]:
        """The readings that were held, and are neither on the flash nor known to be sealed or fetched.

        They come as spans of numbers, each with its times (formats/erased.py). May raise `OSError`.
        """
        runs, kept, spans = self._fates.held_runs(), Ranges(), []
        for one in self._mote.state.store.readings.pending() if runs else ():
            kept.put(number := serial_in(one.record) % NUMBERS, number + 1)
        for run in sorted(runs):
            rest, times = Ranges(), erased.pack_times(run.earliest_s, run.latest_s)
            rest.put(run.first, run.last + 1)
            rest.put_all(kept.pairs(), False)
            for start, end in rest.pairs():
                starts = range(start, end, erased.SPAN_READINGS_MAX)
                spans += [(times, at, min(at + erased.SPAN_READINGS_MAX, end)) for at in starts]
        return spans
