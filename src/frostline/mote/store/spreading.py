"""Which pending readings go again while nothing can seal (promise 3).

A round's *company* is the motes that stored it, known by their number and by a sample of their ids. A source
keeps a company for each span of its readings. A span goes again only when the last round's company has
*outgrown* its own, which it then joins. So no reading is sent twice for the same motes.
"""

from collections.abc import Container, Iterator
from contextlib import suppress

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store import registers
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry

SAMPLE_BITS = 49  # as many as one integer of a frame has
_SPANS_MAX = 12  # so that they fit a register


def sample_of(mote: int, deployed: int) -> int:
    """One mote's part of a sample, which is a bitmap of evenly spaced ids."""
    step = -(-deployed // SAMPLE_BITS)
    return 0 if mote % step else 1 << mote // step % SAMPLE_BITS


def has_grown(before: int, motes: int, quorum: int) -> bool:
    """To twice as many, or to a quorum, or by a quorum."""
    return motes >= (min(2 * before, quorum) if before < quorum else before + quorum)


def _are_half_new(before: int, sample: int) -> bool:
    return 0 < bin(sample).count("1") <= 2 * bin(sample & ~before).count("1")


class Spreading:
    """Positions are those of the readings stream. A span is its first position and its company."""

    def __init__(self, store: Store, quorum: int) -> None:
        self._store = store
        self._quorum = quorum
        self.until = 0  # every pending reading before this has been stored by other motes
        self._spans: list[tuple[int, int, int]] = []
        self._last = 0, 0  # the company of the last round since the boot
        self._rest = 0  # rounds in a row that must want readings again, after a try that reached nobody new
        self._last_rest = 0
        with suppress(Malformed, IndexError):
            saved = unpack_integers(store.registers.get(registers.SPREAD))
            if saved[0] <= store.readings.stream.end and not store.registers.is_damaged:
                self._spans = [(saved[at], saved[at + 1], saved[at + 2]) for at in range(1, len(saved), 3)]
                self.until = saved[0]

    def due(self) -> Iterator[Entry]:
        """The readings that should go again, oldest first."""
        for place, span in enumerate(self._spans):
            if not self._rest and self._is_outgrown(span, *self._last):
                yield from self._pending_of(place)

    def _pending_of(self, place: int) -> Iterator[Entry]:
        end = self._spans[place + 1][0] if place + 1 < len(self._spans) else self.until
        for one in self._store.readings.pending(self._spans[place][0]):
            if one.position >= end:
                return
            yield one

    def _is_outgrown(self, span: tuple[int, int, int], motes: int, sample: int) -> bool:
        """Growth ends by itself. A change of motes need not, so it may take only room that is to spare."""
        return has_grown(span[1], motes, self._quorum) or (
            _are_half_new(span[2], sample) and self._store.spare_bytes() > 0
        )

    def note_round(self, stored: Container[int], motes: int, sample: int) -> None:
        """That company has stored the readings at these positions, in a round that could not seal."""
        spans, gains = [], []
        for place, span in enumerate(self._spans):
            count, rest = _stored_first(self._pending_of(place), stored)
            if count:
                spans.append((span[0], max(span[1], motes), span[2] | sample))
                if self._is_outgrown(span, *self._last):
                    gains.append(self._is_outgrown(span, motes, sample))
            if rest >= 0:
                spans.append((rest, span[1], span[2]))
        readings = self._store.readings
        count, rest = _stored_first(readings.pending(self.until), stored)
        if count:
            spans.append((self.until, motes, sample))
            self.until = readings.stream.end if rest < 0 else rest
        self._last = motes, sample
        self._keep(spans)
        is_due = any(self._is_outgrown(span, motes, sample) for span in self._spans)
        self._rest = max(self._rest - 1, 0) if is_due else self._last_rest
        if gains:
            self._rest = self._last_rest = 0 if all(gains) else 2 * self._last_rest + 2

    def _keep(self, spans: list[tuple[int, int, int]]) -> None:
        """One that is like the one before becomes part of it. So does one too many, and weakens it."""
        kept = self._spans = spans[:1]
        for span in spans[1:]:
            before = kept[-1]
            if (
                self._is_outgrown(before, span[1], span[2])
                or self._is_outgrown(span, before[1], before[2])
                or self._is_outgrown(before, *self._last) != self._is_outgrown(span, *self._last)
            ):
                if len(kept) < _SPANS_MAX:
                    kept.append(span)
                else:
                    kept[-1] = before[0], min(before[1], span[1]), before[2] & span[2]

    def save(self) -> None:
        packed = pack_integers([self.until] + [field for span in self._spans for field in span])
        if packed != self._store.registers.get(registers.SPREAD):
            self._store.registers.put(registers.SPREAD, packed)


def _stored_first(pending: Iterator[Entry], stored: Container[int]) -> tuple[int, int]:
    """How many were stored before the first that was not, and that one's position or -1."""
    count = 0
    for one in pending:
        if one.position not in stored:
            return count, one.position
        count += 1
    return count, -1
