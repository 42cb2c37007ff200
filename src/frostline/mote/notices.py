"""Telling the sensor late that a reading has sealed or is safe: after a boot, or after the drone's visit.

A reading is *held* once a quorum of other motes have stored it unsealed, and *fetched* once the drone has
archived it. Those and sealing are its possible *fates*. A flash can have more such readings than RAM could
list, so a few notices are sent at each call. Those of a *segment* of flash that is about to be erased are
sent at once.
"""

from collections.abc import Iterator
from itertools import islice

from frostline.formats.reading import reading_id
from frostline.mote.ports import ReadingEvent
from frostline.mote.store.readings import Readings, reading_in
from frostline.mote.store.stream import Entry, Segment

_TOLD_AT_ONCE = 256


def id_in(record: bytes) -> str:
    return reading_id(reading_in(record))


class LateNotices:
    """Appends to `notices` the fates that the sensor may not have heard. Any call may raise `OSError`."""

    def __init__(self, readings: Readings, notices: list[ReadingEvent]) -> None:
        self.has_untold = True
        self._readings = readings
        self._stream = readings.stream
        self._notices = notices
        self._boot_end = readings.stream.end
        self._seals_from = 0  # the power may have gone between a seal and its notice
        self._fetched_from = 0  # or -1, once all have been told

    @property
    def has_told_seals(self) -> bool:
        return self._seals_from >= self._boot_end

    def note_fetched(self, start: int) -> None:
        """Note that readings from position `start` on may have been fetched, so that the sensor is told."""
        self._fetched_from = min(self._fetched_from, start) if self._fetched_from >= 0 else start
        self.has_untold = True

    def tell_more(self) -> bool:
        """Queue the next few notices for the sensor. Return whether any are left."""
        if not self.has_told_seals:
            untold = list(islice(self._untold_seals(), _TOLD_AT_ONCE + 1))
            self._seals_from = untold.pop().position if len(untold) > _TOLD_AT_ONCE else self._boot_end
            self._notices.extend([ReadingEvent(id_in(one.record), "sealed") for one in untold])
        for segment in list(self._stream.segments) if self._fetched_from >= 0 else []:
            while self._fetched_from < self._stream.end_of(segment):
                if len(self._notices) >= _TOLD_AT_ONCE:
                    return True
                self._fetched_from = self._tell_fetched(segment, self._fetched_from)
        self._fetched_from, self.has_untold = -1, not self.has_told_seals
        return self.has_untold

    def tell_of(self, segment: Segment) -> None:
        """Queue a notice for every reading in `segment` whose fate the sensor may not have heard.

        That includes old readings, if the segment could not be read when their turn came.
        """
        readings, first = self._readings, self._stream.start_of(segment)
        is_passed_over = readings.unsettled_from(segment) == first < readings.settled
        seals = self._seals_in(segment, 0 if is_passed_over else self._seals_from)
        self._notices.extend([ReadingEvent(id_in(one.record), "sealed") for one in seals])
        start = 0 if is_passed_over else self._fetched_from
        while 0 <= start < self._stream.end_of(segment):
            start = self._tell_fetched(segment, start)

    def _untold_seals(self) -> Iterator[Entry]:
        for segment in self._stream.segments:
            yield from self._seals_in(segment, self._seals_from)

    def _seals_in(self, segment: Segment, start: int) -> Iterator[Entry]:
        start, end = max(start, self._readings.unsettled_from(segment)), self._stream.end_of(segment)
        if start < min(end, self._boot_end):
            for one in self._stream.entries(start, end):
                if one.is_flagged and one.position < self._boot_end:
                    yield one

    def _tell_fetched(self, segment: Segment, start: int) -> int:
        """Tell the sensor of some of this segment's fetched and held readings, from `start` on.

        Returns the position from which the rest are yet to be told.
        """
        readings, rest = self._readings, self._stream.end_of(segment)
        found: list[Entry] = []
        if readings.tally_of(segment).fetched or readings.tally_of(segment).held:
            for one in readings.counting(segment):
                if len(found) >= _TOLD_AT_ONCE:
                    rest = min(rest, one.position)
                elif one.position >= start and not one.is_flagged:
                    found.append(one)
        tally = readings.tally_of(segment)
        held = [one for one in found if readings.held.has(one.position)]
        self._notices.extend([ReadingEvent(id_in(one.record), "held") for one in held])
        fetched = [one for one in found if readings.is_fetched(one, tally)]
        self._notices.extend([ReadingEvent(id_in(one.record), "fetched") for one in fetched])
        return rest
