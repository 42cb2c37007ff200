"""Decoding during one flight: which shares are worth asking for, and what goes into the archive.

A page consists of *batches* of readings, which are decoded separately. Its shares stay in the archive until
all its batches are decoded, so a later flight can go on from them. So do the copies that motes keep of their
neighbours' shares (copies.py). Whatever writes to the archive must be called inside `Archive.saving`.

A mote's *index* lists the *heads* of its shares, which describe them without their sums. It comes in
*listings*, one for each reply. A page is *polluted* if some mote gave a false share of it.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from frostline.drone.archive import Archive
from frostline.drone.archive.series import period_of
from frostline.drone.copies import Copies, batches_in
from frostline.drone.decode import Recovered
from frostline.drone.pages import PageDecoder
from frostline.drone.streams import Item
from frostline.errors import Malformed
from frostline.formats import page_log
from frostline.formats.batch import BatchName
from frostline.formats.page_log import CANNOT_SEAL, FLAGGED, KIND_BITS, NAMED_BYTES, OUTCOME, SHARE, UNSURE
from frostline.formats.reading import describe_reading
from frostline.formats.share import parse_share
from frostline.formats.survey import Survey
from frostline.upgrade.codewords import shares_of_fetched

_ALL_BATCHES = bytes((255, 0))  # after a page's name, under which the archive has its shares
_COPIES = bytes((255, 1))  # likewise, the copies of those that other motes gave, each under its owner
_TRIED_AGAIN_AT = 1.125  # times the sums of the last try, since each try at copies solves their page anew


class Head(NamedTuple):
    """What an index says of one share."""

    page: bytes
    held: int
    row: int
    max_age_hours: int
    unknowns: int


class ShortBatch(NamedTuple):
    """A batch that a flight has not decoded, and that may have sealed."""

    name: BatchName
    rank: int  # that it lacks
    sealed_by_s: float  # when two motes had said so, or infinity
    is_polluted: bool


@dataclass(slots=True)
class _Tally:
    """For one claim about batches, such as that they sealed: bitmaps of those that one mote, or two, have
    said it of.

    Two are needed to believe it, since a single mote may be in an attacker's hands.
    """

    once: int = 0
    twice: int = 0

    def add(self, batches: int) -> None:
        self.twice |= self.once & batches
        self.once |= batches


@dataclass(slots=True)
class _Page:
    """What the flight knows of one page. Most of the integers are bitmaps of its batches."""

    name: bytes
    held: int = 0  # by any mote
    rebuilt: int = 0
    marked_sealed: int = 0  # in the archive
    decoded: int = 0  # the rebuilt, and those that too few motes agree on for that
    said_sealed: _Tally = field(default_factory=_Tally)
    said_unsealed: _Tally = field(default_factory=_Tally)
    witnesses: set[tuple[int, bool]] = field(default_factory=set)  # motes, and whether of a late seal
    is_open: bool = False  # its own round could not seal, so only a later one can have
    sealed_by_s: float = inf
    awaited: int = 0  # the archive knows that they sealed, and that it lacks them
    ages: dict[int, int] = field(default_factory=dict)  # by batch: the `max_age_hours` of its name
    unknowns: int = 0
    decoder: PageDecoder | None = None  # while a batch is not rebuilt
    given: set[tuple[int, bytes]] = field(default_factory=set)  # motes, and the heads of their shares
    forms: set[bytes] = field(default_factory=set)  # those heads, without their rows
    kept: dict[int, tuple[int, bool]] = field(default_factory=dict)  # of batches that are not rebuilt

    def name_of(self, number: int) -> BatchName:
        return BatchName.unpack(self.name + bytes((number, self.ages[number])))

    @property
    def short(self) -> int:
        return self.held & ~self.decoded & (self.said_sealed.once | ~self.said_unsealed.once)


def head_in(raw: bytes) -> Head | None:
    """Parse a record of an index, or return None unless it is the head of a share."""
    if raw and raw[0] & KIND_BITS == SHARE:
        with suppress(Malformed):
            share = parse_share(page_log.blank_share(raw))
            name = page_log.name_in(raw)
            return Head(name, share.held, share.row, share.max_age_hours, share.coding.unknowns)
    return None


class Haul:
    """Chooses the shares that a flight fetches, decodes their pages, and adds the readings to the archive.

    - `hours_of` gives the hours whose readings a batch may hold, as far as the motes have shown.
    - `note_sealed_late` is called with each page that the archive lacks, and that was sealed by a later round
      than its own.
    """

    def __init__(
        self,
        survey: Survey,
        archive: Archive,
        hours_of: Callable[[BatchName], range] = BatchName.hours,
        note_sealed_late: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        self._note_sealed_late = note_sealed_late
        self.suspects: set[int] = set()
        self._hours_of = hours_of
        self._survey = survey
        self._archive = archive
        self._copied: dict[bytes, set[int]] = {}  # by page: the owners of the copies that the archive has
        self._next_try: dict[bytes, float] = {}  # by page: at so many sums its copies are decoded again
        self._pages: dict[bytes, _Page] = {}
        self._open: dict[bytes, _Page] = {}  # those that have a decoder
        self._periods: set[int] = set()  # of which it has the archive's batches
        self._half_decoded = defaultdict(list)  # by page: the batches that a former release left so
        for name in sorted(archive.names_of_codewords()):
            if name == _key_of(page_name := _page_of(name), _COPIES):
                self._copied[page_name] = {mote for mote, _ in archive.codewords(name)}
            elif name != _key_of(page_name) and survey.is_former:
                self._half_decoded[page_name].append(name)

    def _known(self, name: bytes) -> _Page | None:
        """What this flight or the archive knows of a page, or None.

        The archive's record is loaded only for the weeks of which motes list pages.
        """
        if (period := period_of(name)) not in self._periods:
            self._periods.add(period)
            for batch, is_sealed in self._archive.batches(period).items():
                page = self._page(_page_of(batch))
                page.rebuilt = page.decoded = page.rebuilt | 1 << batch.number
                page.marked_sealed |= is_sealed << batch.number
                page.ages[batch.number] = batch.max_age_hours
        return self._pages.get(name)

    def _page(self, name: bytes) -> _Page:
        return self._known(name) or self._pages.setdefault(name, _Page(name))

    def is_finished(self, name: bytes, has_voted_late: bool = False) -> bool:
        """Whether nothing more is needed of this page: each batch that any mote listed is decoded, and its
        fate known.

        A mote that `has_voted_late`, for pages of earlier rounds, may know that this one has sealed since
        others said that it had not.
        """
        if (page := self._known(name)) is None:
            return False
        unsealed = 0 if has_voted_late and page.is_open else page.said_unsealed.twice
        return not page.held & ~(page.rebuilt & (page.marked_sealed | unsealed))

    def is_decoded(self, name: bytes) -> bool:
        """Whether the archive has any batch of this page."""
        page = self._known(name)
        return page is not None and bool(page.rebuilt)

    def pages_with_shares(self) -> set[bytes]:
        """The pages of which the archive keeps shares, because it has yet to decode them in full."""
        names = self._archive.names_of_codewords()
        return {_page_of(name) for name in names if name == _key_of(_page_of(name))}

    def unlisted_pages(self) -> set[bytes]:
        """The pages of which the archive keeps shares, and which no mote has listed in this flight."""
        return self.pages_with_shares() - self._open.keys()

    def undecoded_open_pages(self) -> list[bytes]:
        """The pages that could not seal in their own rounds, and of which some batch is not decoded."""
        return [page.name for page in self._open.values() if page.is_open and page.held & ~page.decoded]

    def has_sealed(self, name: bytes) -> bool:
        page = self._known(name)
        return page is not None and bool(page.marked_sealed | page.said_sealed.twice)

    def sealed_pages(self) -> list[bytes]:
        """The pages that are known to have sealed, in the weeks of which motes have listed any."""
        return list(filter(self.has_sealed, list(self._pages)))

    def note(self, mote: int, heads: Iterable[Item], now_s: float) -> None:
        """Record which shares a mote holds, and what it has heard of their pages' outcomes."""
        held, sealed, outcomes = defaultdict[bytes, int](int), defaultdict[bytes, int](int), {}
        may_decode = set()
        for raw, marks in heads:
            if head := head_in(raw):
                page = self._page(head.page)
                if new := head.held & ~page.held:
                    page.ages = dict.fromkeys(_numbers_in(new), head.max_age_hours) | page.ages
                    page.held, page.unknowns = page.held | new, head.unknowns
                if not marks & UNSURE:
                    held[head.page] |= head.held
                    page.is_open |= bool(raw[0] & CANNOT_SEAL)
                    if marks & FLAGGED or raw[0] & CANNOT_SEAL:
                        sealed[head.page] |= head.held * bool(marks & FLAGGED)
            elif raw and raw[0] & KIND_BITS == OUTCOME and not marks & UNSURE:
                outcomes[page_log.name_in(raw)] = page_log.sealed_in(raw)
            elif page_log.is_copy(raw) and self._keep_copy(raw):
                may_decode.add(page_log.name_in(raw))
        for name in sorted(may_decode):
            self._decode_copies(name, at_any_cost=False)
        for name, batches in held.items():
            page = self._pages[name]
            told = sealed.get(name) or outcomes.get(name, sealed.get(name))
            settled = page.said_sealed.twice | (0 if told and page.is_open else page.said_unsealed.twice)
            witness = (
                mote,
                bool(told and page.is_open),
            )  # a mote may give its word before a late seal and after
            if told is not None and batches & ~settled and witness not in page.witnesses:
                page.witnesses.add(witness)
                page.said_sealed.add(batches & told)
                page.said_unsealed.add(batches & ~told)
                if page.said_sealed.twice:
                    page.sealed_by_s = min(page.sealed_by_s, now_s)
            if page.held & ~page.rebuilt:
                self._decoder_of(page)
            self._mark(page)

    def _keep_copy(self, copy: bytes) -> bool:
        """Keep a mote's copy of its neighbour's share, if that may add a reading.

        Return whether the page now has enough shares to be worth another attempt at decoding.
        """
        name, (owner, record) = page_log.name_in(copy), page_log.parse_copy(copy)
        page, share = self._known(name) or _Page(name), record[NAMED_BYTES:]
        if owner >= self._survey.motes or not batches_in(share) & ~page.rebuilt:
            return False
        self._archive.add_codeword(_key_of(name, _COPIES), owner, share)
        self._copied.setdefault(name, set()).add(owner)
        coding = parse_share(share).coding
        sums = len(self._copied[name].union(mote for mote, _ in page.given)) * coding.sums
        if is_due := sums >= self._next_try.get(name, coding.unknowns):
            self._next_try[name] = sums * _TRIED_AGAIN_AT
        return is_due

    def _decode_copies(self, name: bytes, at_any_cost: bool) -> None:
        archive, copies = self._archive, Copies(self._survey)
        copies.pages[name].update(archive.codewords(_key_of(name, _COPIES)))
        if copies.have_more_than(name, (self._known(name) or _Page(name)).rebuilt):
            found = copies.readings(name, archive.codewords(_key_of(name)), self.suspects, at_any_cost)
            archive.add_readings(Recovered(*describe_reading(raw), "pending", "") for raw in list(found))
        else:
            archive.drop_codewords(_key_of(name, _COPIES))
            del self._copied[name]

    def wanted(self, mote: int, listings: Iterable[Iterable[Item]]) -> list[list[int]]:
        """For each of a mote's listings, the indexes of the shares that are worth fetching.

        An honest mote has one share of a batch, so no visit takes more than two.
        """
        asked, wanted = defaultdict[bytes, _Tally](_Tally), list[list[int]]()
        for heads in listings:
            wanted.append([])
            for place, (raw, _) in enumerate(heads):
                if (
                    (head := head_in(raw))
                    and head.held & ~asked[head.page].twice
                    and self._wants(mote, head, raw)
                ):
                    asked[head.page].add(head.held)
                    wanted[-1].append(place)
        return wanted

    def _wants(self, mote: int, head: Head, raw: bytes) -> bool:
        """Whether the mote's share could help to decode anything that is still lacking."""
        if not (lacking := head.held & ~(page := self._page(head.page)).rebuilt):
            return False
        decoder = self._decoder_of(page)
        # The row tells only of a system that has this form, which a liar's need not.
        row = head.row if _form_of(raw) in page.forms else None
        return (mote, raw[NAMED_BYTES:]) not in page.given and bool(decoder.wanted(mote, lacking, row))

    def take(self, mote: int, record: bytes) -> None:
        page = self._page(page_log.name_in(record))
        if page.decoder:  # or else an earlier share of this reply has finished it
            self._archive.add_codeword(_key_of(page.name), mote, record[NAMED_BYTES:])
            self._add(page, mote, record[NAMED_BYTES:])
            self._solve(page)

    def finish(self) -> None:
        """Make a last, thorough search for the false shares in polluted pages, and decode what that frees.

        It repeats while it finds new suspects, since dropping their shares may free a page that was tried
        earlier.
        """
        suspects = -1
        while suspects < len(self.suspects):
            suspects = len(self.suspects)
            for page in list(self._open.values()):
                self._solve(page, at_any_cost=True)
        for name in sorted(self._copied):
            self._decode_copies(name, at_any_cost=True)

    def decode_what_is_kept(self, sealed: Iterable[BatchName]) -> None:
        """Decode the shares that are already in the archive, without any visit, as after a merge.

        `sealed` names the batches that are known to have sealed.
        """
        for batch in sealed:
            page = self._page(_page_of(batch))
            page.ages.setdefault(batch.number, batch.max_age_hours)
            page.said_sealed.twice = page.awaited = page.awaited | 1 << batch.number
        own = (one for one in self._archive.names_of_codewords() if one != _key_of(_page_of(one), _COPIES))
        for page in map(self._page, sorted(set(map(_page_of, own)))):
            self._decoder_of(page)
            if page.decoder and page.held:  # which another archive may have rebuilt
                self._close_if_rebuilt(page)
        self.finish()

    def lacks_a_sealed_batch(self) -> bool:
        return any(page.short & page.said_sealed.twice for page in self._open.values())

    def short_batches(self) -> Iterator[ShortBatch]:
        for page in self._open.values():
            if page.short and (decoder := page.decoder):
                batches = decoder.batches()
                for number in _numbers_in(page.short):
                    batch = batches.get(number)
                    rank = decoder.missing_rank(number) if batch else page.unknowns
                    sealed_by_s = page.sealed_by_s if page.said_sealed.twice >> number & 1 else inf
                    is_polluted = batch is not None and batch.is_polluted and len(batch.holders) > 1
                    yield ShortBatch(page.name_of(number), max(rank, 1), sealed_by_s, is_polluted)

    def has_heard_of(self, name: BatchName) -> bool:
        page = self._known(_page_of(name))
        return page is not None and bool(page.held >> name.number & 1)

    def is_called_sealed(self, name: BatchName) -> bool:
        """Whether at least one mote has said that this batch sealed."""
        page = self._known(_page_of(name))
        return page is not None and bool(page.said_sealed.once >> name.number & 1)

    def count_short(self) -> int:
        return sum((page.held & ~page.rebuilt).bit_count() for page in self._open.values())

    def ranks(self) -> dict[int, tuple[int, int]]:
        """The progress of decoding, by hour: how many independent sums of its pages are in hand, and how many
        are needed.
        """
        needed, missing = Counter[int](), Counter[int]()
        for page in self._pages.values():
            number = max(_numbers_in(page.held & ~page.rebuilt) or page.ages, default=None)
            for hour in () if number is None else page.name_of(number).hours():
                needed[hour] += page.unknowns or 1
                missing[hour] += page.decoder.missing_rank(number or 0) if page.decoder else 0
        return {hour: (max(rank - missing[hour], 0), rank) for hour, rank in needed.items()}

    def _decoder_of(self, page: _Page) -> PageDecoder:
        if decoder := page.decoder:
            return decoder
        decoder = page.decoder = PageDecoder(self._survey, page.name, self.suspects)
        self._open[page.name] = page
        for mote, share in self._archive.codewords(_key_of(page.name)):
            self._add(page, mote, share)
        for name in self._half_decoded.get(page.name, ()):
            for mote, share in shares_of_fetched(self._survey, name, self._archive.codewords(name)):
                self._add(page, mote, share)
        self._solve(page)
        return decoder

    def _add(self, page: _Page, mote: int, share: bytes) -> None:
        assert page.decoder
        raw = page_log.head_of(page_log.share_record(page.name, share, 0))
        page.given.add((mote, raw[NAMED_BYTES:]))
        page.forms.add(_form_of(raw))
        if new := page.decoder.add(mote, share) & ~page.held:
            page.ages = dict.fromkeys(_numbers_in(new), parse_share(share).max_age_hours) | page.ages
            page.held |= new

    def _solve(self, page: _Page, at_any_cost: bool = False) -> None:
        """Decode what can be decoded of a page.

        Readings are archived at once, since the flight may never land.
        """
        decoder, archive = page.decoder, self._archive
        if not decoder or not decoder.solve(at_any_cost):
            return
        for number, batch in decoder.batches().items():
            if page.rebuilt >> number & 1:
                continue
            self.suspects |= batch.polluters
            page.decoded = page.decoded & ~(1 << number) | batch.is_decoded << number
            if batch.is_decoded:
                archive.note_found(page.name_of(number))  # which may have had its name from a liar
                page.ages[number] = batch.name.max_age_hours
                page.awaited &= ~(1 << number)
            if decoder.settled >> number & 1:
                archive.add_batch(batch.name, _recovered(batch.readings, batch.name, False))
                page.rebuilt |= 1 << number
            elif batch.readings:
                is_sealed = batch.is_decoded and bool(page.said_sealed.twice >> number & 1)
                if page.kept.get(number) != (kept := (len(batch.readings), is_sealed)):
                    page.kept[number] = kept
                    archive.add_readings(_recovered(batch.readings, batch.name, is_sealed))
        self._mark(page)
        self._close_if_rebuilt(page)

    def _close_if_rebuilt(self, page: _Page) -> None:
        if not page.held & ~page.rebuilt:
            for name in _key_of(page.name), *self._half_decoded.get(page.name, ()):
                self._archive.drop_codewords(name)
            page.decoder, page.given, page.forms = None, set(), set()
            del self._open[page.name]

    def _mark(self, page: _Page) -> None:
        """Tell the archive which batches of this page have sealed, and which of those it still lacks."""
        sealed = page.said_sealed.twice
        for number in _numbers_in(sealed & page.rebuilt & ~page.marked_sealed):
            self._archive.seal_batch(page.name_of(number))
            page.marked_sealed |= 1 << number
        for number in _numbers_in(sealed & ~page.decoded & ~page.awaited):
            name = page.name_of(number)
            self._archive.note_lacking(name, self._hours_of(name))
            page.awaited |= 1 << number
            if page.is_open:
                self._note_sealed_late(page.name)


def _numbers_in(batches: int) -> list[int]:
    """The numbers of the batches whose bits are set in this bitmap, which may have any length."""
    return [number for number in range(batches.bit_length()) if batches >> number & 1]


def _key_of(page: bytes, kind: bytes = _ALL_BATCHES) -> BatchName:
    return BatchName.unpack(page + kind)


def _page_of(name: BatchName) -> bytes:
    return name.pack()[: page_log.PAGE_NAME_BYTES]


def _form_of(head: bytes) -> bytes:
    return page_log.with_row(head, b"")[NAMED_BYTES:]


def _recovered(readings: Iterable[bytes], name: BatchName, is_sealed: bool) -> list[Recovered]:
    batch = str(name)
    return [
        Recovered(*describe_reading(raw), "sealed" if is_sealed else "pending", batch) for raw in readings
    ]
