"""Which pending readings no other mote has, and which go again, while nothing can seal (promise 3).

A round's *company* is the motes that stored its page, known by their number and by a sample of their ids. A
source keeps the companies of each span of its readings, and none for a span that no round has stored. A span
goes again only when the last round's company has *outgrown* it.

- A span is outgrown once a quorum of the motes that are there now might decode none of its pages. Shares of
  different pages do not add up, so one company must do for that quorum by itself.
- Whatever does not fit is forgotten: the oldest company, all but one at a boot, and what only one of two
  merged spans can claim. That may cost a copy, but no reading passes for better spread than it is.
- Readings that cannot be read, or are misread, during a round gain nothing by it.
- Otherwise no reading is sent twice for the same motes.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from frostline.coding.primitives import crc32
from frostline.formats.malformed import Malformed
from frostline.formats.marks import PLACES_MAX
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store import registers
from frostline.mote.store.entry import OVERHEAD_BYTES
from frostline.mote.store.store import Store
from frostline.mote.store.stream import Entry

SAMPLE_BITS = 49  # as many as one integer of a frame has
_SAMPLED_MIN = 14  # ids of a quorum, or nearly. One of up to twice as many is sampled whole
_SPANS_MAX = 12  # so that they fit a register
COMPANIES_MAX = 4  # of a span. More groups that take turns are sent it at each turn, while room is to spare
# By the tries in a row that reached nobody new. After two, the next still comes within three hours.
_RESTS = 0, 2, 4, 16, 64
_STAYED_ROUNDS = 4  # in which the same newcomers were there. That ends any rest, again within three hours
_HOLES_MAX = 4  # which leaves spans for the readings between them


def _step(deployed: int, quorum: int) -> int:
    """Between sampled ids. Each has a bit of its own, unless a quorum would then have too few."""
    if quorum <= 2 * _SAMPLED_MIN:
        return 1
    return min(-(-deployed // SAMPLE_BITS), -(-quorum // _SAMPLED_MIN))


def sample_of(motes: Iterable[int], deployed: int, quorum: int) -> int:
    """Each of some evenly spaced ids flips one bit, so a change shows however many share that bit."""
    sample, step = 0, _step(deployed, quorum)
    for place in [mote // step for mote in motes if not mote % step]:
        sample ^= 1 << (place if place < SAMPLE_BITS else crc32(place.to_bytes(2, "big")) % SAMPLE_BITS)
    return sample


def has_grown(before: int, motes: int, quorum: int) -> bool:
    """To twice as many, or to a quorum, or by a quorum."""
    return motes >= (min(2 * before, quorum) if before < quorum else before + quorum)


def _bits(sample: int) -> int:
    return bin(sample).count("1")


class Company:
    """A quorum decodes their page if no more than `spared` of that quorum are strangers to them."""

    def __init__(self, motes: int = 0, sample: int = 0, spared: int = 0) -> None:
        self.motes = motes
        self.sample = sample
        self.spared = spared

    def shared_with(self, other: "Company") -> "Company":
        motes, spared = min(self.motes, other.motes), min(self.spared, other.spared)
        return Company(motes, self.sample & other.sample, spared)

    def nearest_of(self, others: "list[Company]") -> "Company":
        return others[min([(_bits(self.sample ^ one.sample), at) for at, one in enumerate(others)])[1]]


class Span:
    """From its `start` in the readings stream to the next one's. Its `companies` are newest first.

    It has `reached` as many as its largest company had, and the ids of all. That shows only whether a change
    is great, and never that anybody can decode it.
    """

    def __init__(self, start: int, reached: Company, companies: list[Company]) -> None:
        self.start = start
        self.reached = reached
        self.companies = companies

    def joined(self, company: Company) -> "Span":
        reached = Company(max(self.reached.motes, company.motes), self.reached.sample | company.sample)
        older = [one for one in self.companies if one.motes > company.motes or one.sample & ~company.sample]
        return Span(self.start, reached, [company] + older[: COMPANIES_MAX - 1])

    def merged(self, later: "Span") -> "Span":
        own = self.companies
        both = [one.shared_with(one.nearest_of(own)) for one in later.companies if own]
        return Span(self.start, self.reached.shared_with(later.reached), both)


def _saved_span(start: int, sizes: int, sample: int) -> Span:
    company = Company(sizes % PLACES_MAX, sample, sizes // PLACES_MAX)
    return Span(start, company, [company] if company.motes else [])


_NOBODY = Span(0, Company(), [])


class Spreading:
    def __init__(self, store: Store, quorum: int, deployed: int) -> None:
        self._store = store
        self._quorum = quorum
        # The motes for which a sampled id may stand. Unless all are sampled, that leaves room for chance.
        step = _step(deployed, quorum)
        self._stands_for = 2 * step - 1 if deployed <= SAMPLE_BITS * step else 3 * step
        self.until = 0  # no round that could not seal has stored a reading from here on
        self._spans: list[Span] = []
        self._last = Company()  # of the last round since the boot
        self._misses = 0  # tries in a row that reached nobody new
        self._rest = 0  # rounds in a row that must want readings again, before the next try
        self._stayers = Company()  # those that were in each of the last rounds,
        self._stayed = 0  # so many of which have wanted readings again for their sake
        self._may_be_unable = False  # those that the last try missed: they may be there, and store nothing
        with suppress(Malformed, IndexError):
            saved = unpack_integers(store.registers.get(registers.SPREAD))
            if saved[0] <= store.readings.stream.end and not store.registers.is_damaged:
                self._spans = [
                    _saved_span(saved[at], saved[at + 1], saved[at + 2]) for at in range(1, len(saved), 3)
                ]
                self.until = saved[0]
            else:
                store.registers.discard(registers.SPREAD)

    def unstored(self) -> Iterator[Entry]:
        """The readings that no other mote is known to have, oldest first."""
        for place, span in enumerate(self._spans):
            if not span.companies:
                yield from self._pending_of(place)
        yield from self._store.readings.pending(self.until)

    def due(self) -> Iterator[Entry]:
        """The readings that should go again, oldest first."""
        for place, span in enumerate(self._spans):
            if not self._rest and self._is_due(span):
                yield from self._pending_of(place)

    def is_stored(self, position: int) -> bool:
        return bool(self._span_at(position).companies)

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

    def _is_outgrown(self, span: Span, by: Company) -> bool:
        """Short of a quorum nothing is owed, and only a great change is worth another copy."""
        new = _bits(by.sample & ~span.reached.sample)
        if has_grown(span.reached.motes, by.motes, self._quorum) or 0 < _bits(by.sample) <= 2 * new:
            return True
        return by.motes >= self._quorum and all(
            max(by.motes - one.motes, _bits(by.sample & ~one.sample) * self._stands_for) > one.spared
            for one in span.companies
        )

    def _is_due(self, span: Span) -> bool:
        """Growth by leaps ends by itself. Other changes need not, so they take only room that is to spare."""
        if not (span.companies and self._is_outgrown(span, self._last)):
            return False
        return has_grown(span.reached.motes, self._last.motes, self._quorum) or self._store.spare_bytes() > 0

    def expect(self, motes: int) -> None:
        """A wave says that so many are there."""
        if has_grown(self._last.motes, motes, self._quorum):
            self._last = Company(motes, self._last.sample)

    def note_round(self, stored: set[int], company: Company, has_page: bool) -> None:
        """That company has stored the readings at these positions, in a round that could not seal.

        Unless the round `has_page`, its company is only those that were present.
        """
        tried = [
            one
            for one in self._spans
            if self._is_due(one) and any(self._span_at(at) is one for at in sorted(stored))
        ]
        self._last = company
        self._keep(self._spans_with(stored, company))
        is_wanted = any(self._is_due(span) for span in self._spans)
        if tried:
            self._misses = 0 if all(self._is_outgrown(one, company) for one in tried) else self._misses + 1
            self._may_be_unable = self._misses > 0
        elif has_page == is_wanted:  # so they have stored another's page, or have really gone
            self._may_be_unable = False
        if tried or not is_wanted:
            self._rest, self._stayed = _RESTS[min(self._misses, len(_RESTS) - 1)], 0
        else:
            self._note_stayers(company)
            has_stayed = self._stayed >= _STAYED_ROUNDS and not self._may_be_unable
            self._rest = 0 if has_stayed else max(self._rest - 1, 0)

    def _note_stayers(self, company: Company) -> None:
        stayers = company.shared_with(self._stayers)
        if self._stayed and any(one.companies and self._is_outgrown(one, stayers) for one in self._spans):
            self._stayers, self._stayed = stayers, self._stayed + 1
        else:
            self._stayers, self._stayed = company, 1

    def _spans_with(self, stored: set[int], company: Company) -> list[Span]:
        """Those that have pending readings, cut where the round stored only some. The last is of nobody."""
        spans: list[Span] = []
        run: tuple[Span, bool] | None = None
        last = max([self.until] + sorted(stored))
        for position in self._positions():
            span, is_stored = self._span_at(position), position in stored
            if (span, is_stored) != run:
                part = Span(position, span.reached, span.companies)
                spans.append(part.joined(company) if is_stored else part)
                run = span, is_stored
            if position > last:
                break
        spans.append(Span(self._store.readings.stream.end, Company(), []))
        return spans

    def _positions(self) -> Iterator[int]:
        """Those of the pending readings in order, and one for each span's part of a hole."""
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
        """The starts and ends of stretches that give no entry now, but may later.

        Any may have been misread. The likeliest fail to be read, or else are long and no erased segment's.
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
        """Neighbours are merged if that sends nothing again, and then the cheapest until the rest fit."""
        kept = spans[:1]
        for span in spans[1:]:
            before = kept[-1]
            merged = before.merged(span)
            is_alike = not any(self._is_outgrown(merged, one) for one in before.companies + span.companies)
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
        return not span.companies, self._is_outgrown(span, self._last)

    def save(self) -> None:
        """With the newest company of each span that was a quorum, or else its largest."""
        fields = [self.until]
        for span in self._spans:
            enough = min(max([0] + [one.motes for one in span.companies]), self._quorum)
            best = ([one for one in span.companies if one.motes >= enough] + [Company()])[0]
            fields += [span.start, best.spared * PLACES_MAX + best.motes % PLACES_MAX, best.sample]
        if (packed := pack_integers(fields)) != self._store.registers.get(registers.SPREAD):
            self._store.registers.put(registers.SPREAD, packed)
