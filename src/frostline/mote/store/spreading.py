"""Which pending readings no other mote has, and which must be stored again, while nothing seals (promise 3).

A quorum decodes a page unless too many of its motes lack their shares. The page's code says how many may: it
*spares* so many. A page's *margin* among some motes is what it spares, less those of them that lack it. When
its margin among the motes that are present falls below zero, its readings go in another page.

A source cannot keep the ids of a page's holders. It keeps the page's margin among each of a few groups, and
each round's census says how many strangers to each group are present (formats/census.py). The margin among
the present motes is at least the one less the other, so no change of holders goes unnoticed.

- Readings are kept track of in *spans*, since the table has a fixed size. Two spans that are merged have the
  lower of their margins. That may cost a copy, but no reading passes for better spread than it is.
- Shares of different pages do not add up, so each margin is that of one page.
- Readings that cannot be read, or are misread, during a round gain nothing by it.

A *stripe* is one of the groups into which a very large survey's motes are divided. A *segment* is the part of
the flash that is erased at one time.
"""

from collections.abc import Iterator
from contextlib import suppress

from frostline.formats.census import GROUPS_MAX, Census
from frostline.formats.malformed import Malformed
from frostline.formats.marks import PLACES_MAX
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.records import to_signed, to_unsigned
from frostline.mote.store import registers
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry

_SPANS_MAX = 12
_SAVED_MAX = 14  # margins, which fit a register
_MARGIN_VALUES = 2 * PLACES_MAX
MARGINS_MAX = _SPANS_MAX * GROUPS_MAX  # of all spans together, unless one span needs more
STRIPED_GROUPS_MAX = 2  # of each stripe for one span, where there are several stripes
# So many rounds in a row must want readings before they go again, by the tries in a row that were in vain.
_WAITS = 0, 2, 4, 16, 64
_STEADY_ROUNDS = 4  # with much the same motes. That ends any wait, within three hours of their coming
_HOLES_MAX = 4  # which leaves spans for the readings between them


def has_grown(before: int, motes: int, quorum: int) -> bool:
    """Whether the number of motes has grown from `before` to twice as many, to a quorum, or by a quorum."""
    return motes >= (min(2 * before, quorum) if before < quorum else before + quorum)


def voters_to_hold(quorum: int, holders: int) -> int:
    """The fewest motes that must store a page for it to count as held. One may be a reading's own source."""
    return max(quorum, holders) + 1


class Span:
    """The pending readings from `start` in the readings stream to the start of the next span.

    `holders` is the most motes that have stored one page of them, or 0 if no other mote has them.
    `margins` has pairs of a group and the margin among it, the most useful first. The span rests on each
    stripe that has a group there. A stripe's own number stands for an empty group, which nobody belongs to.
    """

    def __init__(self, start: int, holders: int = 0, spared: int = 0) -> None:
        self.start = start
        self.holders = holders
        self.spared = spared  # by the code of its newest page
        self.margins: list[tuple[int, int]] = []
        self.short = 0  # a bit for each stripe whose last census has shown that the span must go again

    def part_from(self, start: int) -> "Span":
        part = Span(start, self.holders, self.spared)
        part.margins, part.short = self.margins, self.short
        return part

    def stripes(self, stripes: int) -> list[int]:
        return sorted({group % stripes for group, _ in self.margins})

    def of_stripe(self, stripe: int, stripes: int) -> list[tuple[int, int]]:
        return [one for one in self.margins if one[0] % stripes == stripe]

    def merged(self, later: "Span", stripes: int) -> "Span":
        if not (self.holders and later.holders):
            return Span(self.start)
        merged = Span(self.start, min(self.holders, later.holders), min(self.spared, later.spared))
        merged.short = self.short | later.short
        for stripe in sorted(set(self.stripes(stripes) + later.stripes(stripes))):
            own, other = self.of_stripe(stripe, stripes), later.of_stripe(stripe, stripes)
            both = [
                (group, min(margin, its)) for group, margin in own for same, its in other if same == group
            ]
            merged.margins += (both or [(stripe, 0)]) if own and other else own + other
        return merged


_NOBODY = Span(0)


class Spreading:
    def __init__(self, store: Store, quorum: int, holders: int, stripes: int) -> None:
        self._store = store
        self._quorum = quorum
        self._voters_to_hold = voters_to_hold(quorum, holders)
        self._stripes = stripes
        self._groups_max = GROUPS_MAX if stripes == 1 else STRIPED_GROUPS_MAX  # for one span and stripe
        self.until = 0  # no round that could not seal has stored a reading from here on
        self._spans: list[Span] = []
        self._present = 0  # motes, in the last round since the boot
        self._misses = 0  # tries in a row that were in vain
        self._waited = 0  # rounds in a row that have wanted readings again since the last try
        self._steady = 0  # of those, the last that have had much the same motes
        self._nearest = 0, 0  # the group that was most like the last round's motes, and the strangers to it
        self._has_refusers = False  # the last try missed motes that were present, which may have no room
        with suppress(Malformed, IndexError):
            saved = unpack_integers(store.registers.get(registers.SPREAD))
            if saved[0] <= store.readings.stream.end and not store.registers.is_damaged:
                self._spans, self.until = _saved_spans(saved), saved[0]
            else:
                store.registers.discard(registers.SPREAD)

    def unstored(self) -> Iterator[Entry]:
        """The readings that no other mote is known to have, oldest first."""
        for place, span in enumerate(self._spans):
            if not span.holders:
                yield from self._pending_of(place)
        yield from self._store.readings.pending(self.until)

    def due(self) -> Iterator[Entry]:
        """The readings that should be stored again in a new page, oldest first."""
        has_waited = self._waited >= _WAITS[min(self._misses, len(_WAITS) - 1)]
        has_waited |= self._steady >= _STEADY_ROUNDS and not self._has_refusers
        for place, span in enumerate(self._spans):
            if has_waited and self._is_due(span):
                yield from self._pending_of(place)

    def is_stored(self, position: int) -> bool:
        return bool(self._span_at(position).holders)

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

    def _has_grown(self, before: int, motes: int) -> bool:
        """Whether so many `motes` are far more than `before`, or are enough to hold a page at last."""
        return has_grown(before, motes, self._quorum) or before < self._voters_to_hold <= motes

    def _is_outgrown(self, span: Span) -> bool:
        return bool(span.holders) and (bool(span.short) or self._has_grown(span.holders, self._present))

    def _is_due(self, span: Span) -> bool:
        """Whether the span's readings should be stored again.

        After a large growth in the motes present (`_has_grown`) they always are, since that can happen only a
        few times. After other changes they are only if the flash has room to spare.
        """
        return self._is_outgrown(span) and (
            self._has_grown(span.holders, self._present) or self._store.spare_bytes() > 0
        )

    def expect(self, motes: int) -> None:
        """Note that a round has announced that so many `motes` are present, if that is many more
        than before.
        """
        if self._has_grown(self._present, motes):
            self._present = motes

    def note_census(self, census: Census, stripe: int) -> None:
        """Update the spans' margins from the `census`, in which a round of this stripe has
        counted its motes.
        """
        self._present = census.present
        for span in self._spans:
            if span.of_stripe(stripe, self._stripes):
                self._recount(span, census, stripe, -census.present)
        group, strangers = self._nearest
        has_changed = (
            group % self._stripes == stripe and census.strangers_to(group) > strangers + census.present // 4
        )
        self._nearest = (
            [(one, census.strangers_to(one)) for one, _ in census.counts] + [(stripe, census.present)]
        )[0]
        is_wanted = any(self._is_due(span) for span in self._spans)
        self._waited = self._waited + 1 if is_wanted else 0
        self._steady = min(1 if has_changed else self._steady + 1, self._waited)

    def _recount(self, span: Span, census: Census, stripe: int, least: int) -> None:
        """Update the span's margins from a round's `census`. Its margin among the motes present is at least
        `least`.
        """
        stripes, own = self._stripes, span.of_stripe(stripe, self._stripes)
        margin = max([least] + [its - census.strangers_to(group) for group, its in own])
        margins = dict(own)
        for group, _ in census.counts:
            its = margin - census.absent_from(group, stripes)
            margins[group] = max(margins.get(group, its), its)
        ranked = sorted([(its - census.strangers_to(group), group, its) for group, its in margins.items()])
        ranked.reverse()
        kept = [(group, its) for _, group, its in ranked[: self._groups_max]]
        span.margins = (kept or [(stripe, 0)]) + [one for one in span.margins if one not in own]
        # Fewer than a quorum are owed nothing. They get a copy if half of them lack the page.
        is_short = (margin < 0 and census.present >= self._quorum) or 2 * (
            span.spared - margin
        ) >= census.present
        span.short = span.short & ~(1 << stripe) | int(is_short) << stripe

    def note_stored(
        self, stored: set[int], census: Census, stripe: int, holders: int, lacking: int, spared: int
    ) -> None:
        """Record that a page which did not seal has the readings at the positions `stored`.

        `holders` motes have stored the page, and `lacking` of the motes that were present have not. The
        `census` is that of its round, and counts nobody if the round took none.
        """
        if 0 < census.present < self._voters_to_hold:  # the page was not coded to be held, whoever came later
            holders = min(holders, self._voters_to_hold - 1)
        tried = [self._span_at(at) for at in sorted(stored) if self.is_stored(at)]
        was_wanted = all(self._is_outgrown(span) for span in tried)
        page = Span(0, holders, spared * (holders >= self._quorum))
        spans = self._spans_with(stored, page, census, stripe, lacking)
        if tried and census.present:
            is_served = lacking <= page.spared and not self._has_grown(holders, census.present)
            self._misses = 0 if was_wanted and is_served else self._misses + 1
            self._waited, self._steady, self._has_refusers = 0, 0, not is_served
        self._has_refusers &= lacking > 0
        self._keep(spans)

    def _spans_with(
        self, stored: set[int], page: Span, census: Census, stripe: int, lacking: int
    ) -> list[Span]:
        """The table of spans as it will be once `page` holds the readings at the positions `stored`.

        Only spans with pending readings stay, and each is cut where the page has only some of them. The last
        span is of the readings that no other mote has.
        """
        spans: list[Span] = []
        run: tuple[Span, bool] | None = None
        last = max([self.until] + sorted(stored))
        for position in self._positions():
            span, is_stored = self._span_at(position), position in stored
            if (span, is_stored) != run:
                spans.append(part := span.part_from(position))
                run = span, is_stored
                if is_stored:
                    part.holders, part.spared = max(part.holders, page.holders), page.spared
                    if part.stripes(self._stripes) != [stripe]:  # the new page stands in for all the others
                        part.margins, part.short = [(stripe, 0)], 0
                    if census.present:
                        self._recount(part, census, stripe, page.spared - lacking)
            if position > last:
                break
        spans.append(Span(self._store.readings.stream.end))
        return spans

    def _positions(self) -> Iterator[int]:
        """Yield the positions of the pending readings in order, and of unreadable places that may hide some.

        An unreadable place gives one position for each span that it overlaps.
        """
        edges = [span.start for span in self._spans] + [self.until]
        unread: list[int] = []
        for start, end in self._holes() if self._store.readings.pending_count else ():
            unread += [start] + [at for at in edges if start < at < end]
        for one in self._store.readings.pending():
            while unread and unread[0] <= one.position:
                yield unread.pop(0)
            yield one.position
        yield from unread

    def _holes(self) -> list[tuple[int, int]]:
        """The starts and ends of the parts of the log that give no reading now, but may later, if they were
        misread.

        Only the likeliest few are kept: those whose reads fail, and then the long ones that are no erased
        segment.
        """
        chip, readings = self._store.chip, self._store.readings
        holes: list[tuple[bool, bool, int, int]] = []
        start = readings.settled
        for one in readings.stream.entries(start, skips_unread=True):
            if one.before and (size := one.position - start) > 0:
                fails = chip.failures > 0 and not self._is_readable(start, one.position)
                holes = sorted(holes + [(fails, size < readings.stream.segment_bytes, size, start)])
                holes = holes[-_HOLES_MAX:]
            start = one.position + len(one.record) + OVERHEAD_BYTES
        return sorted([(start, start + size) for _, _, size, start in holes])

    def _is_readable(self, start: int, end: int) -> bool:
        try:
            any(one.position >= end for one in self._store.readings.stream.entries(start, is_strict=True))
        except OSError:
            return False
        return not self._store.chip.unread

    def _keep(self, spans: list[Span]) -> None:
        """Make `spans` the table. Neighbours that are alike are merged, and then those that lose least, until
        the rest fit.
        """
        kept = spans[:1]
        for span in spans[1:]:
            if self._unlikeness(kept[-1], span):
                kept.append(span)
            else:
                kept[-1] = kept[-1].merged(span, self._stripes)
        while len(kept) > _SPANS_MAX + 1 or (len(kept) > 2 and self._margins_max(kept) > MARGINS_MAX):
            costs = [
                (self._unlikeness(kept[at], kept[at + 1]), kept[at + 2].start - kept[at].start, at)
                for at in range(len(kept) - 2)
            ]
            at = min(costs)[2]
            kept[at] = kept[at].merged(kept.pop(at + 1), self._stripes)
        self._spans, self.until = kept[:-1], kept[-1].start

    def _margins_max(self, spans: list[Span]) -> int:
        """An upper bound on the number of margins that censuses can give `spans`, which sizes the table."""
        return self._groups_max * sum([len(span.stripes(self._stripes)) for span in spans])

    def _unlikeness(self, span: Span, later: Span) -> int:
        """How much is lost by merging two spans.

        It is 2 if readings would needlessly be sent again now, 1 if they would be sent sooner than need be,
        and else 0.
        """
        merged = span.merged(later, self._stripes)
        if len({(not one.holders, self._is_outgrown(one)) for one in (span, later, merged)}) > 1:
            return 2
        if merged.holders and self._has_grown(merged.holders, max(span.holders, later.holders)):
            return 1
        left = dict(merged.margins)
        for one in span, later:
            for group, margin in one.margins:
                if group not in left or left[group] < min(margin, (margin + 1) // 2):
                    return 1
        return int(span.stripes(self._stripes) != later.stripes(self._stripes))

    def save(self) -> None:
        """Write the most useful margin of each span and stripe to flash. A boot finds the others again."""
        fields = [self.until]
        for span in self._spans:
            best = [span.of_stripe(stripe, self._stripes)[0] for stripe in span.stripes(self._stripes)]
            fits = 0 < len(best) * len(self._spans) <= _SAVED_MAX
            for group, margin in best if fits else [(0, 0)]:
                sizes = (
                    span.spared * _MARGIN_VALUES + to_unsigned(margin)
                ) * PLACES_MAX + span.holders % PLACES_MAX
                fields += [span.start, sizes, group]
        if (packed := pack_integers(fields)) != self._store.registers.get(registers.SPREAD):
            self._store.registers.put(registers.SPREAD, packed)


def _saved_spans(saved: tuple[int, ...]) -> list[Span]:
    """Rebuild the spans from the fields that `Spreading.save` wrote.

    Before format 10 a sample of ids stood in place of the group. No census counts such a group.
    """
    spans: list[Span] = []
    for at in range(1, len(saved), 3):
        start, sizes, group = saved[at], saved[at + 1], saved[at + 2]
        if not spans or spans[-1].start != start:
            spans.append(Span(start, sizes % PLACES_MAX, sizes // PLACES_MAX // _MARGIN_VALUES))
        if spans[-1].holders:
            spans[-1].margins.append((group, to_signed(sizes // PLACES_MAX % _MARGIN_VALUES)))
    return spans
