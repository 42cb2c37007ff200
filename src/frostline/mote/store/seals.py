"""Recording that a reading is sealed. Usually a *mark* is written into the reading's own entry on flash.

That cannot be done where the flash is damaged or worn, or in a segment of format 8, which has no room for
marks. The seal then goes into a *register*, one of the mote's small saved values. That has a few *spans*,
each a row of sealed readings in one block.
"""

from collections.abc import Callable
from contextlib import suppress

from frostline.formats.limits import BLOCK_BYTES
from frostline.mote.ports import BadBlock
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.registers import SEALS, Registers
from frostline.mote.store.stream import SPAN_BYTES, Entry, Stream, spans_in

_SPANS_MAX = 12  # RAM has them. More seals wait until those have joined up or settled


class Seals:
    """Writes the seals of readings.

    `is_settled` says whether the reading at a position no longer needs a span.
    """

    def __init__(self, stream: Stream, saved: Registers, is_settled: Callable[[int], bool]) -> None:
        self._stream = stream
        self._saved = saved
        self._is_settled = is_settled
        stream.flagged_elsewhere = self._still_there(saved.get(SEALS))

    def _still_there(self, packed: bytes) -> bytes:
        kept = b""
        for first, last, span in spans_in(packed):
            if (one := self._stream.entry_at(last)) and self._stream.span_of(first, one) == span:
                kept += span
        return kept

    def mark(self, position: int) -> bool:
        """Write the seal's mark into the entry at `position`.

        Return whether the entry now reads as sealed.
        """
        with suppress(BadBlock):
            one = self._stream.entry_at(position) if self._stream.set_flag(position) else None
            return one is not None and one.is_flagged
        return False

    def add_span(self, one: Entry, is_oldest: Callable[[Entry], bool]) -> bool:
        """Record the seal of the reading `one` in the register. Return whether there was room.

        The last free span is kept for the oldest pending reading, since its seal lets earlier spans be
        dropped.
        """
        stream = self._stream
        first, last = self._sealed_around(one)
        spans = spans_in(self._still_there(stream.flagged_elsewhere))
        kept = [(end, span) for _, end, span in spans if not first <= end <= last.position]
        if len(kept) >= _SPANS_MAX - 1:
            kept = [(end, span) for end, span in kept if not self._is_settled(end)]
        packed = b"".join([span for _, span in kept]) + stream.span_of(first, last)
        is_last = len(kept) == _SPANS_MAX - 1 and len(packed) > len(stream.flagged_elsewhere)
        if len(packed) > _SPANS_MAX * SPAN_BYTES or (is_last and not is_oldest(one)):
            return False
        self._saved.put(SEALS, packed)
        stream.flagged_elsewhere = packed
        return True

    def _sealed_around(self, one: Entry) -> tuple[int, Entry]:
        """The unbroken row of sealed readings that `one` would join if it sealed, as its first position and
        last entry.
        """
        start = one.position - one.position % BLOCK_BYTES
        first, last, end = one.position, one, -1
        for other in self._stream.entries(start, start + BLOCK_BYTES):
            if other.record and (other.is_flagged or other.position == one.position):
                if other.position != end:
                    if other.position > one.position:
                        break
                    first = other.position
                last, end = other, other.position + len(other.record) + OVERHEAD_BYTES
        return (first, last) if first <= one.position <= last.position else (one.position, one)
