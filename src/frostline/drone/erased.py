"""Telling a mote which of the unsealed readings that it has erased have reached the archive.

A full mote may erase a reading that is *held*, which means that a quorum has stored it unsealed. It cannot
send that reading again, so the reading never seals if too many motes lack its page, as after a partition.
Once the drone says that it has the reading, the sensor need wait no longer (journal/no-top-ups.md).
"""

from bisect import bisect_left
from collections.abc import Callable
from contextlib import suppress

from frostline.drone.archive import Archive
from frostline.drone.notices import NoticeGate
from frostline.drone.visit_client import Dialogue, VisitClient
from frostline.errors import Malformed
from frostline.formats import erased
from frostline.formats.numbers import number_in, serial_of
from frostline.formats.reading import salt_of, stamp_s_of
from frostline.formats.visit import HAS_ERASED, ErasedNotice, ErasedRequest, in_pieces

_LISTINGS_MAX = 256  # of one mote in one visit, so that a captured one cannot keep the drone
_TRIES_MAX = 3  # of listings that the mote's flash fails

_Span = tuple[bytes, int, int]


class ErasedReadings:
    """Tells each mote, in one flight, which of its erased readings have come home.

    `is_decoded` says whether the archive has a page's readings.
    """

    def __init__(self, archive: Archive, is_decoded: Callable[[bytes], bool], gate: NoticeGate) -> None:
        self._archive = archive
        self._gate = gate
        self._is_decoded = is_decoded
        self._untold: dict[int, list[_Span]] = {}  # by mote: a page, and a span of serials
        self._pageless: dict[int, list[_Span]] = {}  # by mote: times, and a span of numbers
        self._told: dict[int, set[int]] = {}  # by mote: the serials of those that were home at its visit
        self._unread: set[int] = set()  # the motes whose flash would not give the whole list

    def settle(self, client: VisitClient) -> Dialogue[None]:
        """Ask the mote which held readings it has erased, and tell it which of them the archive has."""
        spans, self._pageless[client.mote] = yield from self._list(client)
        self._told[client.mote] = told = self._pageless_home(client.mote)
        home = self._home(client.mote, spans)
        pageless = [(b"", serial, serial + 1) for serial in told]
        packed = b"".join(erased.pack_span(*one) for one in _joined(home + pageless))
        if packed and self._gate.may_tell(client.mote):
            for some in in_pieces(packed, erased.NOTICE_BYTES_MAX):
                yield from client.fetch(ErasedNotice(some))
        self._untold[client.mote] = sorted(set(spans) - set(home))

    def lacking_pages(self) -> set[bytes]:
        """The pages that have erased readings which are not known to be in the archive."""
        return {page for spans in self._untold.values() for page, _, _ in spans}

    def _list(self, client: VisitClient) -> Dialogue[tuple[list[_Span], list[_Span]]]:
        """Fetch the mote's spans of erased readings: those with a page's name, and those with times."""
        found: tuple[list[_Span], list[_Span]] = [], []
        start = failures = 0
        with suppress(Malformed):
            for _ in range(_LISTINGS_MAX if client.freshness.marks & HAS_ERASED else 0):
                following, more = erased.parse_listing((yield from client.fetch(ErasedRequest(start))).raw)
                found[start >= erased.OF_HOST].extend(more)
                failures += following == erased.UNREAD
                if not following or failures == _TRIES_MAX:
                    break
                start = start if following == erased.UNREAD else following
        self._unread = self._unread - {client.mote} | ({client.mote} if failures == _TRIES_MAX else set())
        return found

    def with_news(self) -> list[int]:
        """The motes that should be visited again, since more of their erased readings have come home
        meanwhile, or since they could not list them.
        """
        return [
            mote
            for mote, spans in sorted(self._untold.items())
            if mote in self._unread or self._home(mote, spans) or self._pageless_home(mote) - self._told[mote]
        ]

    def _pageless_home(self, mote: int) -> set[int]:
        """The serials that the archive has, of those that the mote's daemon has listed with no page.

        A reading's time must fit as well as its number, since another boot may have used the same numbers.
        """
        if not (spans := self._pageless[mote]):
            return set()
        ids = (one.reading for one in self._archive.readings_of(mote))
        kept = sorted((number_in(salt := salt_of(one)), stamp_s_of(one), serial_of(salt)) for one in ids)
        home = set()
        for times, start, end in spans:
            earliest_s, latest_s = erased.parse_times(times)
            some = kept[bisect_left(kept, (start,)) : bisect_left(kept, (end,))]
            home |= {serial for _, at_s, serial in some if earliest_s <= at_s <= latest_s}
        return home

    def _home(self, mote: int, spans: list[_Span]) -> list[_Span]:
        """Those `spans` of a mote's erased readings whose page is decoded, and which the archive has in full.

        A span is a page's name and a range of serial numbers. The numbers alone would not do, since the mote
        may have used the same ones before its flash was replaced.
        """
        if not (decoded := [one for one in spans if self._is_decoded(one[0])]):
            return []
        serials = {serial_of(salt_of(one.reading)) for one in self._archive.readings_of(mote)}
        return [one for one in decoded if serials.issuperset(range(one[1], one[2]))]


def _joined(spans: list[_Span]) -> list[tuple[int, int]]:
    joined: list[tuple[int, int]] = []
    for start, end in sorted(one[1:] for one in spans):
        if joined and start <= joined[-1][1] and end - joined[-1][0] <= erased.SPAN_READINGS_MAX:
            joined[-1] = joined[-1][0], max(end, joined[-1][1])
        else:
            joined.append((start, end))
    return joined
