"""How much of the flash a window of shares takes, and what that leaves for larger shares and for readings.

The usual load brings `hour_bytes` of shares an hour. What the pages of the window take beyond that is their
*excess*. While it is under `spare_bytes`, the flash cannot fill within a window.

Each new (*fresh*) reading is said to *earn* the bytes that its shares take in fair weather. An hour has at
most k readings, so earned bytes show that time has passed. A *batch* is a group of a page's readings that are
coded together. A share has a *head*, which describes it, and its *sums*.

A *segment* is the part of the flash that is erased at one time.
"""

from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.store.chip import ROOM_END, ROOM_START, SEGMENTS
from frostline.mote.store.entry import ENTRY_BYTES_MAX
from frostline.mote.store.readings import READING_FOOTPRINT
from frostline.mote.store.registers import SEGMENTS_KEPT

DATA_SEGMENTS = SEGMENTS - SEGMENTS_KEPT - 2  # one is the roster's, and one stays free for whatever must move
READING_SEGMENTS_MIN = 4  # that pages of the window never take
RECORD_HEAD_BYTES = 21  # of a share's entry: its framing, kind and name, and the usual head of a share
PAGE_BYTES_MIN = 48  # that any page with a fresh reading may take, or a light load would run up an excess
_MARGIN_HOURS = 2  # beyond the window: the hour in which it begins, and a flight's length
_RESERVE_SEGMENTS = 4
_COPIED_HOURS = 48  # of a longer window, which a mote refills
_BLOCK_ROOM_BYTES = ROOM_END - ROOM_START - ENTRY_BYTES_MAX // 2  # no entry spans two blocks


class Room:
    """A survey's budget of flash: the bytes for a window of shares, for pending readings, and to spare.

    `batch_bytes` is what a mote stores in fair weather of a full batch, which has `batch_readings` readings.
    If the survey's records are short, a batch of as many takes only `filled_bytes`. `ten_hours_pages` is how
    many pages ten hours usually have, and one more is allowed for.
    """

    def __init__(
        self,
        flash_bytes: int,
        window_s: int,
        readings_per_hour: int,
        batch_readings: int,
        batch_bytes: int,
        ten_hours_pages: int = 10,
        filled_bytes: int = 0,
    ) -> None:
        self.flash_bytes = flash_bytes
        self.kept_s = window_s + _MARGIN_HOURS * HOUR_S
        self.copied_s = min(window_s, _COPIED_HOURS * HOUR_S) + _MARGIN_HOURS * HOUR_S
        self.batch_bytes = batch_bytes
        self.filled_bytes = filled_bytes = filled_bytes or batch_bytes
        self.segment_bytes = flash_bytes // BLOCK_BYTES // SEGMENTS * _BLOCK_ROOM_BYTES  # of entries
        self.readings_per_hour = readings_per_hour
        sums_bytes = -(-readings_per_hour * filled_bytes // batch_readings)
        heads = 1 + 10 * sums_bytes // (ten_hours_pages * ENTRY_BYTES_MAX)

        def hour_bytes(padding: int) -> int:
            page_bytes = heads * RECORD_HEAD_BYTES + padding // 2  # its last batch is rounded up
            return max(
                sums_bytes + page_bytes * (ten_hours_pages + 1) // 10,
                (ten_hours_pages + 10) * PAGE_BYTES_MIN // 10,
            )

        # That batch has a reading. To allow for an empty one is slack, which the longest windows give up.
        self.least_hour_bytes = hour_bytes(filled_bytes - filled_bytes // batch_readings)
        # Ages are counted in the second, which a longer window leaves as it is.
        self.hour_bytes = self.hour_count = hour_bytes(filled_bytes)
        self._timely_hour_bytes = sums_bytes + (heads + 1) * RECORD_HEAD_BYTES * ten_hours_pages // 10
        if self._hours_at(self.hour_bytes) < window_s // HOUR_S:
            self.hour_bytes = self.least_hour_bytes
        hours = self.kept_s // HOUR_S
        self.window_bytes = hours * self.hour_bytes
        left = self._shared_bytes - self.window_bytes
        self.pending_max = max(left, READING_SEGMENTS_MIN * self.segment_bytes) // READING_FOOTPRINT
        # Thick shares mean that readings seal, so the two are never at their worst for one whole window.
        pending_bytes = min(hours * READING_FOOTPRINT * 2 // 3, left // 2)
        self.spare_bytes = max(left - max(pending_bytes, READING_SEGMENTS_MIN * self.segment_bytes), 0)

    @property
    def _shared_bytes(self) -> int:
        """The bytes of flash that pages and readings can use together, less the partly written segment that
        each has.
        """
        return (DATA_SEGMENTS - 1) * self.segment_bytes

    def reserve_bytes(self) -> int:
        """How much of the spare room a load over k must leave.

        It is needed because room is taken, and pages are shown to be old, a whole segment at a time.
        """
        return _RESERVE_SEGMENTS * self.segment_bytes

    def readings_in(self, size: int) -> int:
        """How many readings' shares fit `size` bytes in fair weather."""
        return size * self.readings_per_hour // self.hour_bytes

    def earned_bytes(self, fresh_readings: int) -> int:
        return fresh_readings * self.hour_bytes // self.readings_per_hour

    def excused_bytes(self, fresh_readings: int) -> int:
        """The bytes that a small page takes beyond what its `fresh_readings` earn, since every page has a
        least size.

        That overhead counts neither as excess nor as proof that time has passed.
        """
        return max(PAGE_BYTES_MIN - self.earned_bytes(fresh_readings), 0) if fresh_readings else 0

    def longest_window_hours(self) -> int:
        return self._hours_at(self.least_hour_bytes)

    @property
    def longest_kept_s(self) -> int:
        """For how long pages would be kept, if the survey had the longest window that its flash allows."""
        return (self.longest_window_hours() + _MARGIN_HOURS) * HOUR_S

    def timely_window_hours(self) -> int:
        """The longest window, in hours, in which pages always find room if flights come once in each window.

        At half the usual load it takes two windows to prove that a page is old (ages.py). So the flash must
        hold the sums of one full window, and the heads of two.
        """
        page_bytes = (DATA_SEGMENTS - READING_SEGMENTS_MIN) * self.segment_bytes
        return min(page_bytes // self._timely_hour_bytes - _MARGIN_HOURS, self.longest_window_hours())

    def _hours_at(self, hour_bytes: int) -> int:
        """The longest window, in hours, that fits the flash at `hour_bytes` an hour.

        It leaves a twentieth of a window to spare, or no backlog could ever seal.
        """
        page_bytes = self._shared_bytes - READING_SEGMENTS_MIN * self.segment_bytes
        return (page_bytes // hour_bytes - _MARGIN_HOURS) * 20 // 21
