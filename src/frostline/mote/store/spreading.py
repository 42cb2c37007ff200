"""Which pending readings no other mote has, and which go again, while nothing can seal (promise 3).

A round's *company* is the motes that stored it, known by their number and by a sample of their ids. A source
keeps a company for each span of its readings, and an empty one for a span that no round has stored. A span
goes again only when the last round's company has *outgrown* its own, which it then joins.

- A company is outgrown once a quorum of the motes that are there now might not decode its page.
- No reading is sent twice for the same motes, unless there are more spans than a register holds.
- Spans that are merged keep only what both can claim. So no reading passes for better spread than it is.
"""

from collections.abc import Iterator
from contextlib import suppress

from frostline.formats.malformed import Malformed
from frostline.formats.marks import PLACES_MAX
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store import registers
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry

SAMPLE_BITS = 49  # as many as one integer of a frame has
_SPANS_MAX = 12  # so that they fit a register
# By the tries in a row that reached nobody new. After two, the next still comes within three hours.
_RESTS = 0, 2, 4, 16, 64


def sample_of(mote: int, deployed: int) -> int:
    """One mote's part of a sample, which is a bitmap of evenly spaced ids."""
    step = -(-deployed // SAMPLE_BITS)
    return 0 if mote % step else 1 << mote // step % SAMPLE_BITS


def has_grown(before: int, motes: int, quorum: int) -> bool:
    """To twice as many, or to a quorum, or by a quorum."""
    return motes >= (min(2 * before, quorum) if before < quorum else before + quorum)


def _bits(sample: int) -> int:
    return bin(sample).count("1")


class Span:
    """From its `start` in the readings stream to the next one's.

    A quorum decodes its readings if no more than `spared` of that quorum are outside its company.
    """

    def __init__(self, start: int, motes: int = 0, sample: int = 0, spared: int = 0) -> None:
        self.start = start
        self.motes = motes
        self.sample = sample
        self.spared = spared

    def joined(self, other: "Span", start: int) -> "Span":
        """Both companies have stored the readings from there on."""
        spared = min(self.spared, other.spared) if other.motes else self.spared
        if other.motes >= self.motes and not self.sample & ~other.sample:  # so its page alone will do
            spared = other.spared
        return Span(start, max(self.motes, other.motes), self.sample | other.sample, spared)

    def merged(self, later: "Span") -> "Span":
        motes, spared = min(self.motes, later.motes), min(self.spared, later.spared)
        return Span(self.start, motes, self.sample & later.sample, spared)


_NOBODY = Span(0)


class Spreading:
    def __init__(self, store: Store, quorum: int, deployed: int) -> None:
        self._store = store
        self._quorum = quorum
        # The motes for which a sampled id may stand. Unless all are sampled, that leaves room for chance.
        self._stands_for = 2 * -(-deployed // SAMPLE_BITS) - 1
        self.until = 0  # no round that could not seal has stored a reading from here on
        self._spans: list[Span] = []
        self._last = Span(0)  # the company of the last round since the boot
        self._misses = 0  # tries in a row that reached nobody new
        self._rest = 0  # rounds in a row that must want readings again, before the next try
        with suppress(Malformed, IndexError):
            saved = unpack_integers(store.registers.get(registers.SPREAD))
            if saved[0] <= store.readings.stream.end and not store.registers.is_damaged:
                self._spans = [
                    Span(saved[at], saved[at + 1] % PLACES_MAX, saved[at + 2], saved[at + 1] // PLACES_MAX)
                    for at in range(1, len(saved), 3)
                ]
                self.until = saved[0]

    def unstored(self) -> Iterator[Entry]:
        """The readings that no other mote is known to have, oldest first."""
        for place, span in enumerate(self._spans):
            if not span.motes:
                yield from self._pending_of(place)
        yield from self._store.readings.pending(self.until)

    def due(self) -> Iterator[Entry]:
        """The readings that should go again, oldest first."""
        for place, span in enumerate(self._spans):
            if not self._rest and self._is_due(span):
                yield from self._pending_of(place)

    def is_stored(self, position: int) -> bool:
        return bool(self._span_at(position).motes)

    def _span_at(self, position: int) -> Span:
        for span in reversed(self._spans):
            if span.start <= position < self.until:
                return span
        return _NOBODY

    def _pending_of(self, place: int) -> Iterator[Entry]:
        end = self._spans[place + 1].start if place + 1 < len(self._spans) else self.until
        for one in self._store.readings.pending(self._spans[place].start):
            if one.position >= end:
                return
            yield one

    def _is_outgrown(self, span: Span, by: Span) -> bool:
        """Short of a quorum nothing is owed, and only a great change is worth another copy."""
        new = _bits(by.sample & ~span.sample)
        if has_grown(span.motes, by.motes, self._quorum) or 0 < _bits(by.sample) <= 2 * new:
            return True
        return by.motes >= self._quorum and max(by.motes - span.motes, new * self._stands_for) > span.spared

    def _is_due(self, span: Span) -> bool:
        """Growth by leaps ends by itself. Other changes need not, so they take only room that is to spare."""
        if not (span.motes and self._is_outgrown(span, self._last)):
            return False
        return has_grown(span.motes, self._last.motes, self._quorum) or self._store.spare_bytes() > 0

    def note_round(self, stored: set[int], company: Span) -> None:
        """That company has stored the readings at these positions, in a round that could not seal."""
        tried = [
            one
            for one in self._spans
            if self._is_due(one) and any(self._span_at(at) is one for at in sorted(stored))
        ]
        self._last = company
        self._keep(self._spans_with(stored, company))
        if tried:
            self._misses = 0 if all(self._is_outgrown(one, company) for one in tried) else self._misses + 1
        if tried or not any(self._is_due(span) for span in self._spans):
            self._rest = _RESTS[min(self._misses, len(_RESTS) - 1)]
        else:
            self._rest = max(self._rest - 1, 0)

    def _spans_with(self, stored: set[int], company: Span) -> list[Span]:
        """Those that have pending readings, cut where the round stored only some. The last is of nobody."""
        readings = self._store.readings
        spans: list[Span] = []
        run: tuple[Span, bool] | None = None
        last = max([self.until] + sorted(stored))
        for one in readings.pending():
            span, is_stored = self._span_at(one.position), one.position in stored
            if (span, is_stored) != run:
                spans.append(span.joined(company if is_stored else _NOBODY, one.position))
                run = span, is_stored
            if one.position > last:
                break
        spans.append(Span(readings.stream.end))
        return spans

    def _keep(self, spans: list[Span]) -> None:
        """Neighbours are merged if that sends nothing again, and then the cheapest until the rest fit."""
        kept = spans[:1]
        for span in spans[1:]:
            before = kept[-1]
            merged, everyone = before.merged(span), before.joined(span, 0)
            is_alike = not (everyone.motes and self._is_outgrown(merged, everyone))
            if is_alike and self._need_of(merged) == self._need_of(before) == self._need_of(span):
                kept[-1] = merged
            else:
                kept.append(span)
        while len(kept) > _SPANS_MAX + 1:
            costs = [
                (
                    self._need_of(kept[at]) != self._need_of(kept[at + 1]),
                    kept[at + 2].start - kept[at].start,
                    at,
                )
                for at in range(len(kept) - 2)
            ]
            at = min(costs)[2]
            kept[at] = kept[at].merged(kept.pop(at + 1))
        self._spans, self.until = kept[:-1], kept[-1].start

    def _need_of(self, span: Span) -> tuple[bool, bool]:
        return not span.motes, self._is_outgrown(span, self._last)

    def save(self) -> None:
        fields = [self.until]
        for span in self._spans:
            fields += [span.start, span.spared * PLACES_MAX + span.motes % PLACES_MAX, span.sample]
        if (packed := pack_integers(fields)) != self._store.registers.get(registers.SPREAD):
            self._store.registers.put(registers.SPREAD, packed)
