"""Noticing that a stream's newest entries have been damaged while the mote runs."""

from frostline.coding.primitives import crc32
from frostline.mote.store.stream import Stream


class Watch:
    """It parses only what is new since the last scrub, and keeps a checksum of the rest.

    Every write to the stream goes through it. Any call may raise `OSError`.
    """

    def __init__(self, stream: Stream) -> None:
        self._stream = stream
        self._start = self._end = stream.end
        self._checksum = 0  # of the bytes between those
        self._added = 0  # entries after them
        self._has_changed = False
        self._later_drops = stream.later_drops

    def note_entry(self) -> None:
        self._added += 1

    def note_loss(self) -> None:
        """Of an entry that the flash would not take. The next scrub tells of it."""
        self._has_changed = True

    def set_flags(self, positions: list[int]) -> None:
        is_watched = bool(positions) and positions[0] < self._end
        self._has_changed |= is_watched and self._is_changed()
        for position in positions:
            self._stream.set_flag(position)
        if is_watched:
            self._checksum = self._read()

    def scrub(self, since_s: int) -> bool:
        """Return whether anything has gone, other than for room. Then watch the entries since that time."""
        stream = self._stream
        if not stream.segments:
            return False
        left = sum([bool(one.record) and one.is_sure for one in stream.entries(self._end)])
        has_less = self._is_changed() or (left < self._added and self._is_kept(self._end))
        has_lost = self._has_changed or (has_less and self._later_drops == stream.later_drops)
        self._later_drops = stream.later_drops
        self._start, self._end = stream.start_by(since_s), stream.end
        self._added, self._has_changed = 0, False
        self._checksum = self._read()
        return has_lost

    def _is_changed(self) -> bool:
        return self._is_kept(self._start) and self._read() != self._checksum

    def _is_kept(self, position: int) -> bool:
        return self._stream.start_of(self._stream.segments[0]) <= position

    def _read(self) -> int:
        checksum = 0
        for data in self._stream.raw(self._start, self._end):
            checksum = crc32(data, checksum)
        return checksum
